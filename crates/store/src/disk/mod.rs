//! What a store node keeps on disk.

mod dates;
mod direct;
pub mod index;
pub mod log;
#[cfg(test)]
mod log_tests;
mod record;
mod segment;
pub mod small;
mod writer;

use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

pub use record::pack_buffer;

/// Enough for a vote, a table and a few small entries.
const PROBE_BYTES: usize = 64 << 10;

/// Makes a folder that only its owner can enter, durably.
pub fn create_dir(dir: &Path) -> io::Result<()> {
    if dir.is_dir() {
        return Ok(());
    }
    let dir = std::path::absolute(dir)?;
    dir.parent().map_or(Ok(()), create_dir)?;
    DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
    sync_parent(&dir)
}

/// Removes a file or a whole folder, if it is there.
pub fn remove(path: &Path) -> io::Result<()> {
    match if path.is_dir() { std::fs::remove_dir_all(path) } else { std::fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Finds out by trying whether files can be written in a folder. Free space does not tell of quotas, of a lack of
/// inodes, or of a file system that has become read-only.
pub fn check_writable(dir: &Path) -> io::Result<()> {
    create_dir(dir)?;
    let path = dir.join("probe");
    let written = std::fs::write(&path, vec![0; PROBE_BYTES]);
    written.and(remove(&path))
}

fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

/// The bytes of the files in a folder and below, but for log segments, which are counted as they are written.
pub fn bytes_beside_logs(dir: &Path) -> u64 {
    let children = std::fs::read_dir(dir).into_iter().flatten().flatten();
    let size = |child: std::fs::DirEntry| match child.metadata() {
        _ if child.path().extension().is_some_and(|extension| extension == "log") => 0,
        Ok(metadata) if metadata.is_dir() => bytes_beside_logs(&child.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    children.map(size).sum()
}
