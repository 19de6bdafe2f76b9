//! The folder in shared memory that holds a local cluster's pools and rings.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::Context;

const ROOT: &str = "/dev/shm";
const PREFIX: &str = "backtrail-up-";
/// A link to the cluster's folder on disk, by which on-call's commands find it from anywhere.
const LINK: &str = "cluster";

/// Locked while its `up` lives, and removed when dropped.
pub struct MemoryFolder {
    pub path: PathBuf,
    _lock: File,
}

impl MemoryFolder {
    /// Also frees the memory of this user's earlier clusters: those whose `up` was killed, and those that an
    /// application outlived, which makes its ring again.
    pub fn create(cluster_dir: &Path) -> anyhow::Result<Self> {
        for abandoned in own_folders().filter(|path| is_abandoned(path)) {
            fs::remove_dir_all(abandoned).ok();
        }
        let create = || {
            // It gets its real name only once it is locked, so that no other `up` takes it for abandoned.
            let private = fs::Permissions::from_mode(0o700);
            let fresh = tempfile::Builder::new().prefix(".backtrail-").permissions(private).tempdir_in(ROOT)?;
            let lock = File::open(&fresh)?;
            lock.lock()?;
            std::os::unix::fs::symlink(cluster_dir, fresh.path().join(LINK))?;
            let path = Path::new(ROOT).join(format!("{PREFIX}{:012x}", rand::random::<u64>() >> 16));
            fs::rename(&fresh, &path)?;
            std::io::Result::Ok(Self { path, _lock: lock })
        };
        create().with_context(|| format!("cannot make a folder in {ROOT} for the agents' pools"))
    }
}

impl Drop for MemoryFolder {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.path).ok();
    }
}

/// The folders of the clusters that this user is running.
pub fn running_clusters() -> Vec<PathBuf> {
    own_folders().filter(|path| !is_abandoned(path)).filter_map(|path| fs::read_link(path.join(LINK)).ok()).collect()
}

fn own_folders() -> impl Iterator<Item = PathBuf> {
    let is_own = |entry: &fs::DirEntry| {
        let user = rustix::process::geteuid().as_raw();
        let is_id = |id: &str| id.len() == 12 && id.bytes().all(|digit| digit.is_ascii_hexdigit());
        entry.file_name().to_string_lossy().strip_prefix(PREFIX).is_some_and(is_id)
            && entry.metadata().is_ok_and(|folder| folder.is_dir() && folder.uid() == user)
    };
    fs::read_dir(ROOT).into_iter().flatten().flatten().filter(is_own).map(|entry| entry.path())
}

fn is_abandoned(folder: &Path) -> bool {
    File::open(folder).is_ok_and(|folder| folder.try_lock_shared().is_ok())
}
