//! The pool's file.

use std::fs::{DirBuilder, File, Permissions, TryLockError};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rustix::fs::{FallocateFlags, OFlags};

use crate::Memory;

/// An agent that was killed holds its lock until the kernel has taken its memory apart.
const LOCK_ATTEMPTS: u32 = 200;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

pub async fn open(data_dir: &Path, size: u64) -> anyhow::Result<Memory> {
    DirBuilder::new().recursive(true).mode(0o700).create(data_dir).context("cannot make the folder")?;
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
    let file = options.open(data_dir.join("pool")).context("cannot open the pool")?;
    ensure!(file.metadata()?.uid() == rustix::process::geteuid().as_raw(), "the pool belongs to another user");
    lock(&file).await?;
    file.set_permissions(Permissions::from_mode(0o600))?;
    reserve(&file, size)?;
    Memory::map(file).context("cannot map the pool")
}

/// Sizes the file and takes all its pages now. A page that the file system could not supply later, because a neighbour
/// had filled it, would kill the agent with SIGBUS. After an error the old pool is as it was.
fn reserve(file: &File, size: u64) -> anyhow::Result<()> {
    let old_size = file.metadata()?.len();
    if let Err(error) = rustix::io::retry_on_intr(|| rustix::fs::fallocate(file, FallocateFlags::empty(), 0, size)) {
        file.set_len(old_size)?;
        let space = rustix::fs::fstatvfs(file)?;
        let room = space.f_bavail.saturating_mul(space.f_frsize).saturating_add(file.metadata()?.blocks() * 512);
        bail!(
            "cannot reserve {} MiB for the pool where there is room for {} MiB ({error}): \
             free or enlarge the file system, or lower --pool-size",
            size >> 20,
            room >> 20
        );
    }
    if ![0, size].contains(&old_size) {
        tracing::warn!(old = old_size, new = size, "--pool-size has changed, so the old pool is discarded");
    }
    Ok(file.set_len(size)?)
}

async fn lock(file: &File) -> anyhow::Result<()> {
    for _ in 0..LOCK_ATTEMPTS {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => tokio::time::sleep(LOCK_PAUSE).await,
            locked => return locked.context("cannot lock the pool"),
        }
    }
    bail!("another agent is using it")
}
