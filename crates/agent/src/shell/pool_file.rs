//! The pool's file.

use std::fs::{DirBuilder, File, Permissions, TryLockError};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rustix::fs::OFlags;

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
    // A page that the file system cannot supply would kill the agent when it is first written.
    let (space, held) = (rustix::fs::fstatvfs(&file)?, file.metadata()?);
    let room = space.f_bavail.saturating_mul(space.f_frsize).saturating_add(held.blocks() * 512);
    ensure!(
        space.f_blocks == 0 || room >= size,
        "the pool needs {} MiB and there is room for {} MiB: enlarge the file system or lower --pool-size",
        size >> 20,
        room >> 20
    );
    if held.len() != size {
        if held.len() > 0 {
            tracing::warn!(old = held.len(), new = size, "--pool-size has changed, so the old pool is discarded");
        }
        file.set_len(0)?;
        file.set_len(size)?;
    }
    Memory::map(file).context("cannot map the pool")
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
