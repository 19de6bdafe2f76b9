//! Small files that hold one value, twice over, so that a flipped bit costs nothing.
//!
//! ```text
//! file  copy, copy
//! copy  checksum of the rest: xxh3, u64 LE; version: u8; the value in postcard
//! ```

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

/// The version of the data folder's format.
pub const VERSION: u8 = 4;
/// Files from this version on differ only in `cluster`.
const OLDEST_VERSION: u8 = 2;

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    let content = crate::encode(&(VERSION, value));
    [&xxh3_64(&content).to_le_bytes()[..], &content].concat().repeat(2)
}

/// Replaces the file atomically and durably.
pub fn save<T: Serialize>(path: &Path, value: &T) -> io::Result<()> {
    replace(path, &encode(value))
}

/// As [`save`], for a value that says something of its own file.
pub fn save_with<T: Serialize>(path: &Path, value: impl FnOnce(&Metadata) -> T) -> io::Result<()> {
    replace_with(path, |file| file.write_all(&encode(&value(&file.metadata()?))))
}

fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_with(path, |file| file.write_all(bytes))
}

fn replace_with(path: &Path, write: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    write(&mut file)?;
    file.sync_data()?;
    std::fs::rename(draft, path)?;
    super::sync_parent(path)
}

/// `None` if there is no such file. It changes nothing, and damage to both copies is [`ErrorKind::InvalidData`].
pub fn load<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    load_bytes(path)?.map(|(_, value)| postcard::from_bytes(&value).map_err(|_| damaged(path))).transpose()
}

fn damaged(path: &Path) -> io::Error {
    let advice = "only if another node has a current replica, remove its folder to have it rebuilt";
    io::Error::new(ErrorKind::InvalidData, format!("{} is damaged: {advice}", path.display()))
}

/// An intact copy in the file, and whether the other one is the same.
fn read_copy(path: &Path) -> io::Result<Option<(Vec<u8>, bool)>> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let (first, second) = bytes.split_at(bytes.len() / 2);
    let is_intact =
        |copy: &&[u8]| copy.split_first_chunk().is_some_and(|(sum, rest)| u64::from_le_bytes(*sum) == xxh3_64(rest));
    let copy = [first, second].into_iter().find(is_intact).ok_or_else(|| damaged(path))?;
    Ok(Some((copy.into(), first == second)))
}

/// Rewrites a file that has one damaged copy. If that fails, as on a full disk, the good copy goes on serving.
pub fn mend(path: &Path) {
    if let Ok(Some((copy, false))) = read_copy(path) {
        replace(path, &copy.repeat(2)).ok();
    }
}

/// As [`load`], but gives the file's version and its value's bytes.
pub fn load_bytes(path: &Path) -> io::Result<Option<(u8, Vec<u8>)>> {
    let Some((copy, _)) = read_copy(path)? else { return Ok(None) };
    match copy[8..].split_first().ok_or_else(|| damaged(path))? {
        (&version @ OLDEST_VERSION..=VERSION, value) => Ok(Some((version, value.into()))),
        (version, _) => Err(io::Error::new(
            ErrorKind::Unsupported,
            format!("{} is in disk format {version}, and this node reads format {VERSION}", path.display()),
        )),
    }
}

/// For a file whose content can be had again elsewhere: damage counts as absence.
pub fn load_or_forget<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    match load(path) {
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(None),
        result => result,
    }
}

/// Empties a file that is on a bad sector, so that it counts as damaged. A disk that cannot read a new file either says
/// nothing about this one.
pub fn give_up_if_unreadable(path: &Path) -> io::Result<()> {
    if !std::fs::read(path).is_err_and(|error| super::is_device_error(&error)) {
        return Ok(());
    }
    let probe = path.with_extension("probe");
    let readable = save(&probe, &()).and_then(|()| load::<()>(&probe));
    super::remove(&probe).and(readable)?;
    // The disk may have begun to work just now.
    if std::fs::read(path).is_ok() { Ok(()) } else { replace(path, &[]) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_is_mended_and_a_cut_file_is_called_damaged() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let whole = encode(&(7u64, "seven"));
        for bit in (0..whole.len() * 8).step_by(3) {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&file, &bytes).unwrap();
            assert_eq!(load(file.path()).unwrap(), Some((7u64, "seven".to_string())));
            assert_eq!(std::fs::read(&file).unwrap(), bytes);
            mend(file.path());
            assert_eq!(std::fs::read(&file).unwrap(), whole);
        }
        for len in 0..whole.len() {
            std::fs::write(&file, &whole[..len]).unwrap();
            assert_eq!(load::<u64>(file.path()).unwrap_err().kind(), ErrorKind::InvalidData);
        }
    }
}
