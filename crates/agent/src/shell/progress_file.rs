//! How far the pool has got, kept outside it. An older copy of the pool has the same epoch, and nothing else shows that it
//! lacks records for which its host has vouched.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use backtrail_node::throttled;
use rustix::fs::OFlags;

use crate::Agent;

/// The file holds the pool's epoch, and then the number of a transaction that it has committed.
pub struct ProgressFile {
    file: File,
    written: [u64; 2],
}

impl ProgressFile {
    pub fn open(data_dir: &Path) -> std::io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let (file, mut words) = (options.open(data_dir.join("progress"))?, [[0; 8]; 2]);
        file.set_len(size_of_val(&words) as u64)?;
        file.read_exact_at(words.as_flattened_mut(), 0)?;
        Ok(Self { file, written: words.map(u64::from_le_bytes) })
    }

    /// Whether the agent's pool had once got further than it has now.
    pub fn is_ahead_of(&self, agent: &Agent) -> bool {
        let [epoch, transaction] = self.written;
        epoch == agent.epoch().0 && transaction > agent.transaction()
    }

    pub fn update(&mut self, agent: &Agent) {
        let words = [agent.epoch().0, agent.transaction()];
        if std::mem::replace(&mut self.written, words) != words
            && let Err(error) = self.file.write_all_at(words.map(u64::to_le_bytes).as_flattened(), 0)
        {
            throttled!(warn, %error, "cannot note the pool's progress, so an older copy of the pool would go unnoticed");
        }
    }
}
