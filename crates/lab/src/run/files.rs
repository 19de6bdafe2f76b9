//! Damage to the files of the lab's own cluster.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::random::Random;

/// Smaller files hold no spans.
const LARGE_FILE: u64 = 32 << 10;

/// Every file under `dir` with its length. One that a running node removes meanwhile is left out.
pub fn files(dir: &Path) -> Vec<(PathBuf, u64)> {
    let of_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => files(&entry.path()),
        metadata => metadata.map(|metadata| (entry.path(), metadata.len())).into_iter().collect(),
    };
    fs::read_dir(dir).into_iter().flatten().flatten().flat_map(of_entry).collect()
}

pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    for (path, _) in files(from) {
        let target = to.join(path.strip_prefix(from).map_err(io::Error::other)?);
        target.parent().map(fs::create_dir_all).transpose()?;
        fs::copy(path, target)?;
    }
    Ok(())
}

fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(path)
}

/// Returns the number of bits flipped: one in each large file.
pub fn flip_bits(dir: &Path, random: &mut Random) -> usize {
    let mut flip = |(path, len): &(PathBuf, u64)| {
        let (file, mut byte, place) = (open(path)?, [0], len / 4 + random.bits() % (len / 2));
        file.read_exact_at(&mut byte, place)?;
        file.write_all_at(&[byte[0] ^ 1 << random.below(8)], place)
    };
    files(dir).iter().filter(|file| file.1 >= LARGE_FILE && flip(file).is_ok()).count()
}

/// Overwrites each ring under an agent's data directory with noise, apart from its header.
pub fn corrupt_rings(data_dir: &Path, random: &mut Random) -> io::Result<()> {
    files(&data_dir.join("rings")).into_iter().try_for_each(|(path, len)| {
        let kept = len.min(64 << 10);
        let noise: Vec<u8> = (0..(len - kept) / 8).flat_map(|_| random.bits().to_le_bytes()).collect();
        open(&path)?.write_all_at(&noise, kept)
    })
}

pub fn truncate_rings(data_dir: &Path) -> io::Result<()> {
    files(&data_dir.join("rings")).into_iter().try_for_each(|(path, _)| open(&path)?.set_len(4096))
}
