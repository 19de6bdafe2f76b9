//! What a store node keeps on disk.

mod chain;
mod dates;
mod decrees;
pub mod index;
pub mod log;
#[cfg(test)]
mod log_tests;
mod recent;
mod record;
mod scan;
mod segment;
pub mod small;
mod stand_in;
mod writer;

use std::fs::{DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, PermissionsExt};
use std::path::Path;

use backtrail_api::direct;
pub use record::pack_buffer;
use rustix::fs::Mode;
pub use segment::is_device_error;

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

/// Closes a data folder and the node's files in it to other users, and every file that this process makes from now on.
/// The mask is the only way to reach the files of the index's library.
pub fn make_private(data_dir: &Path) -> io::Result<()> {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    let is_shared = Mode::from_raw_mode(data_dir.metadata()?.permissions().mode()).contains(Mode::SVTX);
    for child in std::fs::read_dir(data_dir)? {
        let child = child?;
        let name = child.file_name().to_string_lossy().into_owned();
        if name.starts_with("group-") || ["cluster", "search", "time"].contains(&&*name) {
            close_to_others(&child.path())?;
        }
    }
    // A sticky folder, such as /tmp, belongs to everyone.
    if is_shared { Ok(()) } else { std::fs::set_permissions(data_dir, Permissions::from_mode(0o700)) }
}

fn close_to_others(path: &Path) -> io::Result<()> {
    let metadata = path.symlink_metadata()?;
    if !metadata.is_symlink() && metadata.permissions().mode() & 0o077 != 0 {
        std::fs::set_permissions(path, Permissions::from_mode(if metadata.is_dir() { 0o700 } else { 0o600 }))?;
    }
    if metadata.is_dir() {
        std::fs::read_dir(path)?.try_for_each(|child| close_to_others(&child?.path()))
    } else {
        Ok(())
    }
}

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Removes a file or a whole folder, if it is there.
pub fn remove(path: &Path) -> io::Result<()> {
    match if path.is_dir() { std::fs::remove_dir_all(path) } else { std::fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Finds out by trying whether a log in this folder could take so many bytes, durably. Free space does not tell of quotas,
/// of a lack of inodes, of a file system that has become read-only, or of a device that fails its syncs.
pub fn check_writable(dir: &Path, bytes: usize) -> io::Result<()> {
    create_dir(dir)?;
    let (path, mut pages) = (dir.join("probe.log"), record::Pages::default());
    let zeros = pages.first(bytes.max(PROBE_BYTES).next_multiple_of(record::PAGE));
    let written =
        segment::open(&path, true).and_then(|file| file.write_all_at(zeros, 0).and_then(|()| file.sync_data()));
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
