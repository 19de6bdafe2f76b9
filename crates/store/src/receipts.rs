//! Receipts: what each replica has promised its group, kept outside the data folder, in memory that outlives the process.
//!
//! A disk cannot show that it is current, so a replica that starts has to [hear](crate::handshake) every other voter. A
//! receipt is written after each sync and before the answer that depends on it, and is not copied or rolled back with the
//! disk. So a disk that has all of its receipt has forgotten nothing, and its replica may go on as if it had been paused.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use backtrail_node::throttled;
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};

use crate::generation::Generation;
use crate::lineage::Lineages;
use crate::node::{WallClock, boot_id};
use crate::raft::{Group, Leader, LogId, node_id};

/// Each group has this much of the file.
const SLOT_BYTES: usize = 256;
/// An older receipt proves nothing: the node may have run on another machine since, or its machine may have gone back to
/// a snapshot of its memory.
const VALID_FOR: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// Whom the replica's synced vote is for.
    pub vote: Option<Leader>,
    /// The same, or the vote that is being synced. The disk may have either.
    pub next_vote: Option<Leader>,
    /// The last synced entry.
    pub last: Option<LogId>,
    /// A replica that is still catching up backs no log that ends before this.
    pub floor: Option<LogId>,
    pub generation: Generation,
}

/// A receipt, with the boot in which it was written, the boot clock and the wall clock at that moment, and its process.
type Slot = (String, i64, u64, u64, Receipt);

pub struct Receipts {
    file: Option<File>,
    node: u64,
    process: u64,
    lineages: Mutex<Lineages>,
    lineage_file: Option<File>,
    boot_id: String,
    clock: WallClock,
    /// Of the replicas that have joined their groups in this process.
    issued: Mutex<BTreeMap<Group, Receipt>>,
}

impl Receipts {
    /// Without its file a node is as safe, and hears every voter at each start.
    pub fn open(run_dir: &Path, address: &str, process: u64, clock: WallClock) -> Self {
        let node = node_id(address);
        let [file, lineage_file] = ["", "-lineages"].map(|suffix| {
            let path = run_dir.join(format!("backtrail-store-{node:016x}{suffix}"));
            let file = open_own(&path).inspect_err(|error| {
                let cost = "so after a crash this node must hear every other voter";
                tracing::warn!(path = %path.display(), %error, "cannot keep receipts in --run-dir, {cost}");
            });
            file.ok()
        });
        let lineages = lineage_file.as_ref().and_then(read_lineages).unwrap_or_default().into();
        let (file, issued) = (file.filter(|_| lineage_file.is_some()), <_>::default());
        let receipts = Self { file, node, process, lineages, lineage_file, boot_id: boot_id(), clock, issued };
        receipts.note_process(address, process);
        receipts
    }

    /// Returns the node's lineage. Call it before the process gets an answer that lets it rejoin a group.
    pub fn note_process(&self, address: &str, process: u64) -> Vec<u64> {
        let (node, mut lineages) = (node_id(address), self.lineages.lock());
        if lineages.note(node, process)
            && let Some(file) = &self.lineage_file
        {
            self.write(file, &postcard::to_stdvec(&*lineages).expect("numbers can be encoded"), 0);
        }
        lineages.of(node).into()
    }

    /// The group's last receipt, if it was still valid this long ago. A snapshot takes this machine's clock and files back
    /// with it, so other machines must bear it out: by their time, and by the lineages that they have `seen` of this node.
    pub fn read(&self, group: Group, ago: Duration, unix_us: u64, seen: &[&[u64]]) -> Option<Receipt> {
        let mut bytes = [0; SLOT_BYTES];
        self.file.as_ref()?.read_exact_at(&mut bytes, offset(group)).ok()?;
        let (boot_id, written_us, written_unix_us, writer, receipt): Slot = postcard::from_bytes(&bytes).ok()?;
        let steady_age_us: u64 = (self.clock.steady_us() - written_us).try_into().ok()?;
        let age = Duration::from_micros(steady_age_us.max(unix_us.saturating_sub(written_unix_us)));
        let is_last = seen.iter().all(|seen| self.lineages.lock().accounts_for(self.node, writer, seen));
        (is_last && !boot_id.is_empty() && boot_id == self.boot_id && age < VALID_FOR + ago).then_some(receipt)
    }

    /// Call it before the replica takes any part in Raft.
    pub fn begin(&self, group: Group, receipt: Receipt) {
        self.issued.lock().insert(group, receipt);
        self.update(group, |_| {});
    }

    pub fn update(&self, group: Group, change: impl FnOnce(&mut Receipt)) {
        let mut issued = self.issued.lock();
        let Some((receipt, file)) = issued.get_mut(&group).zip(self.file.as_ref()) else { return };
        change(receipt);
        let mut bytes = [0; SLOT_BYTES];
        let slot = (&self.boot_id, self.clock.steady_us(), self.clock.unix_us(), self.process, *receipt);
        postcard::to_slice(&slot, &mut bytes).expect("a receipt fits its slot");
        self.write(file, &bytes, offset(group));
    }

    fn write(&self, file: &File, bytes: &[u8], offset: u64) {
        if let Err(error) = file.write_all_at(bytes, offset) {
            // The former receipts would vouch for a disk that lacks what is about to be acknowledged.
            let is_withdrawn = self.file.as_ref().is_none_or(|receipts| receipts.set_len(0).is_ok());
            throttled!(warn, %error, is_withdrawn, "cannot write a receipt in --run-dir");
        }
    }
}

fn read_lineages(mut file: &File) -> Option<Lineages> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).ok()?;
    postcard::from_bytes(&bytes).ok()
}

fn offset(group: Group) -> u64 {
    u64::from(group) * SLOT_BYTES as u64
}

/// Other users can write in `/dev/shm`, and must not be able to plant a receipt or a link.
fn open_own(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
    let found = file.metadata()?;
    let is_own = found.is_file() && found.nlink() == 1 && found.uid() == rustix::process::geteuid().as_raw();
    is_own.then_some(file).ok_or_else(|| io::Error::other("the file is not this user's own"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::log_id;

    #[test]
    fn a_receipt_is_read_only_at_its_address_in_its_boot_and_within_a_minute() {
        let (dir, clock) = (tempfile::tempdir().unwrap(), WallClock::default());
        let open = |address| Receipts::open(dir.path(), address, u64::MAX, clock.clone());
        let longest = Some(log_id(u64::MAX, u64::MAX, u64::MAX));
        let (vote, generation) = (longest.map(|id| id.leader_id), Generation::of(u64::MAX));
        let receipt = Receipt { vote, next_vote: vote, last: longest, floor: longest, generation };
        open("a:1").begin(3, receipt);
        assert_eq!([2, 3, 4].map(|group| open("a:1").read(group, Duration::ZERO, 0, &[])), [None, Some(receipt), None]);
        assert_eq!(open("b:1").read(3, Duration::ZERO, 0, &[]), None);
        assert_eq!(Receipts { boot_id: "another".into(), ..open("a:1") }.read(3, Duration::ZERO, 0, &[]), None);
        assert_eq!(open("a:1").read(3, Duration::ZERO, clock.unix_us() + 61_000_000, &[]), None);
        clock.set_skipped(61);
        assert_eq!([0, 61].map(|ago| open("a:1").read(3, Duration::from_secs(ago), 0, &[])), [None, Some(receipt)]);
    }

    #[test]
    fn a_link_in_the_files_place_is_not_followed() {
        let dir = tempfile::tempdir().unwrap();
        let (target, link) = (dir.path().join("target"), dir.path().join("link"));
        std::fs::write(&target, "kept").unwrap();
        std::os::unix::fs::symlink(&target, &link).unwrap();
        assert!(open_own(&link).is_err());
    }
}
