//! Small files that hold one value, twice over, so that a flipped bit costs nothing.
//!
//! ```text
//! file  copy, copy
//! copy  checksum of the rest: xxh3, u64 LE; version: u8; the value in postcard
//! ```

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

/// The version of every file under the data folder.
pub const VERSION: u8 = 1;

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    let content = crate::encode(&(VERSION, value));
    [&xxh3_64(&content).to_le_bytes()[..], &content].concat().repeat(2)
}

/// Replaces the file atomically and durably.
pub fn save<T: Serialize>(path: &Path, value: &T) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&encode(value))?;
    file.sync_data()?;
    std::fs::rename(draft, path)?;
    super::sync_parent(path)
}

/// `None` if there is no such file. Damage to both copies is [`ErrorKind::InvalidData`].
pub fn load<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let (first, second) = bytes.split_at(bytes.len() / 2);
    let copies = [first, second].into_iter().filter_map(<[u8]>::split_first_chunk);
    let mut intact = copies.filter(|(checksum, content)| u64::from_le_bytes(**checksum) == xxh3_64(content));
    let damaged = || io::Error::new(ErrorKind::InvalidData, format!("{} is damaged", path.display()));
    match intact.next().and_then(|(_, content)| content.split_first()).ok_or_else(damaged)? {
        (&VERSION, value) => postcard::from_bytes(value).map(Some).map_err(|_| damaged()),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_one_flipped_bit_is_survived_and_a_cut_file_is_called_damaged() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let whole = encode(&(7u64, "seven"));
        for bit in 0..whole.len() * 8 {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&file, &bytes).unwrap();
            assert_eq!(load(file.path()).unwrap(), Some((7u64, "seven".to_string())));
        }
        for len in 0..whole.len() {
            std::fs::write(&file, &whole[..len]).unwrap();
            assert_eq!(load::<u64>(file.path()).unwrap_err().kind(), ErrorKind::InvalidData);
        }
    }
}
