//! How far the pool has got, kept outside it. An older copy of the pool has the same epoch, and nothing else shows that it
//! lacks records for which its host has vouched.
//!
//! This file may be copied with the pool. So it also holds its own inode and time of change, which no copy can keep: one
//! that is moved in has another inode, and one that is written over it has a later time.
//!
//! A kill can end a write after the kernel has dated it, and so make the file look like a copy. It is therefore kept
//! twice, and either original will do.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use backtrail_node::VmClock;
use backtrail_node::throttled;
use rustix::fs::OFlags;

use crate::Agent;

/// The kernel dates a change by a clock that is up to one tick, or 10 ms, behind.
const TIME_SLACK_US: u64 = 20_000;

pub struct ProgressFile {
    /// One that is no original comes first, so that the other is not written until there are two.
    twins: [Twin; 2],
    pub machine: VmClock,
}

/// The file holds four words: the pool's [timeline](ProgressFile::timeline), the number of a transaction that it has committed, and then its own inode
/// and time of change in microseconds.
struct Twin {
    file: File,
    inode: u64,
    /// The timeline and the transaction, unless the file is new or a copy.
    written: Option<[u64; 2]>,
}

impl ProgressFile {
    pub fn open(data_dir: &Path, machine: VmClock) -> io::Result<Self> {
        let mut twins = [Twin::open(&data_dir.join("progress"))?, Twin::open(&data_dir.join("progress-twin"))?];
        twins.sort_by_key(|twin| twin.written.is_some());
        Ok(Self { twins, machine })
    }

    /// It changes with the pool's epoch, and with each restore of the machine that its hypervisor tells of.
    fn timeline(&self, agent: &Agent) -> u64 {
        agent.epoch().0 ^ self.machine.generation
    }

    /// Whether the agent's pool is known to have got no further than it has now.
    pub fn vouches_for(&self, agent: &Agent) -> bool {
        let mut originals = self.twins.iter().filter_map(|twin| twin.written).peekable();
        originals.peek().is_some()
            && originals
                .all(|[timeline, transaction]| timeline == self.timeline(agent) && transaction <= agent.transaction())
    }

    /// Writes the files again, since a change of their mode or owner makes them look like copies.
    pub fn rewrite(&self) {
        for twin in &self.twins {
            twin.written.into_iter().for_each(|progress| twin.write_or_warn(progress));
        }
    }

    pub fn update(&mut self, agent: &Agent) {
        let progress = [self.timeline(agent), agent.transaction()];
        for twin in &mut self.twins {
            if twin.written.replace(progress) != Some(progress) {
                twin.write_or_warn(progress);
            }
        }
    }
}

impl Twin {
    fn open(path: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let (file, mut words) = (options.open(path)?, [[0; 8]; 4]);
        let is_whole = file.read_at(words.as_flattened_mut(), 0)? == size_of_val(&words);
        let ([timeline, transaction, inode, unix_us], found) = (words.map(u64::from_le_bytes), file.metadata()?);
        let is_original = is_whole && inode == found.ino() && changed_us(&found).abs_diff(unix_us) <= TIME_SLACK_US;
        Ok(Self { file, inode: found.ino(), written: is_original.then_some([timeline, transaction]) })
    }

    fn write_or_warn(&self, progress: [u64; 2]) {
        if let Err(error) = self.write(progress) {
            throttled!(warn, %error, "cannot note the pool's progress");
        }
    }

    /// A write that a pause or a step of the clock has misdated is made again.
    fn write(&self, [timeline, transaction]: [u64; 2]) -> io::Result<()> {
        let mut unix_us = super::now().unix_us;
        for _ in 0..3 {
            self.file
                .write_all_at([timeline, transaction, self.inode, unix_us].map(u64::to_le_bytes).as_flattened(), 0)?;
            let guess_us = std::mem::replace(&mut unix_us, changed_us(&self.file.metadata()?));
            if guess_us.abs_diff(unix_us) <= TIME_SLACK_US {
                break;
            }
        }
        Ok(())
    }
}

fn changed_us(file: &Metadata) -> u64 {
    (file.ctime() * 1_000_000 + file.ctime_nsec() / 1_000) as u64
}
