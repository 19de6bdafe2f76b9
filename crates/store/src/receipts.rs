//! Receipts: what each replica has promised its group, kept outside the data folder, in memory that outlives the process.
//!
//! A disk cannot show that it is current, so a replica that starts has to [hear](crate::handshake) every other voter. A
//! receipt is written after each sync and before the answer that depends on it, and is not copied or rolled back with the
//! disk. So a disk that has all of its receipt has forgotten nothing, and its replica may go on as if it had been paused.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_node::{VmClock, throttled};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};

use crate::generation::Generation;
use crate::lineage::{Lineages, Witnesses};
use crate::node::{WallClock, boot_id};
use crate::raft::{Group, Leader, LogId, node_id};

/// Each group has this much of the file.
const SLOT_BYTES: usize = 512;
const LINEAGE_SUFFIX: &str = "-lineages";
const PREFIX: &str = "backtrail-receipts-";
/// An older receipt proves nothing: the node may have run on another machine since, or its machine may have gone back to
/// a snapshot of its memory.
const VALID_FOR: Duration = Duration::from_secs(60);
/// A node that was last heard this long before another is probably silent, and is no witness.
const NODES_WITHIN: Duration = Duration::from_secs(5);
/// The same for a coordinator. It is shorter, so that one which was lost together with a node soon leaves the tie to the others.
const COORDINATORS_WITHIN: Duration = Duration::from_secs(2);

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

/// A receipt, with the boot in which it was written, the boot clock and the wall clock at that moment, its process, and
/// its [witnesses](crate::lineage).
type Slot = (String, i64, u64, u64, Witnesses, Receipt);

pub struct Receipts {
    file: Option<File>,
    node: u64,
    process: u64,
    lineages: Mutex<Lineages>,
    /// It has this node's own lineage.
    lineage_file: Option<File>,
    witnesses: Mutex<Witnesses>,
    /// By process, the coordinators that have heard this one: when each last called, and the lineage that it has seen of this node.
    coordinators: Mutex<BTreeMap<u64, (Instant, Vec<u64>)>>,
    /// With the count of the machine's restores, if it has had any.
    boot_id: String,
    machine: Arc<VmClock>,
    clock: WallClock,
    /// Of the replicas that have joined their groups in this process.
    issued: Mutex<BTreeMap<Group, Receipt>>,
}

impl Receipts {
    /// Without its file a node is as safe, and hears every voter at each start.
    pub fn open(run_dir: &Path, address: &str, process: u64, clock: WallClock, machine: Arc<VmClock>) -> Self {
        let node = node_id(address);
        let [file, lineage_file] = ["", LINEAGE_SUFFIX].map(|suffix| {
            let path = run_dir.join(format!("{PREFIX}{node:016x}{suffix}"));
            let file = open_own(&path).inspect_err(|error| {
                let cost = "so after a crash this node must hear every other voter";
                tracing::warn!(path = %path.display(), %error, "cannot keep receipts in --run-dir, {cost}");
            });
            file.ok()
        });
        remove_lapsed(run_dir);
        let lineages =
            Lineages::with_own(node, lineage_file.as_ref().and_then(read_lineage).unwrap_or_default()).into();
        let (file, (issued, witnesses, coordinators)) = (file.filter(|_| lineage_file.is_some()), <_>::default());
        let mut boot_id = boot_id();
        if machine.generation > 0 && !boot_id.is_empty() {
            boot_id += &format!("{:x}", machine.generation);
        }
        let receipts = Self {
            file,
            node,
            process,
            lineages,
            lineage_file,
            witnesses,
            coordinators,
            boot_id,
            machine,
            clock,
            issued,
        };
        receipts.note_process(address, process);
        receipts
    }

    /// Returns the node's lineage. Call it before the process gets an answer that lets it rejoin a group.
    pub fn note_process(&self, address: &str, process: u64) -> Vec<u64> {
        let (node, mut lineages) = (node_id(address), self.lineages.lock());
        if lineages.note(node, process)
            && node == self.node
            && let Some(file) = &self.lineage_file
        {
            self.write(file, &postcard::to_stdvec(lineages.of(node)).expect("numbers can be encoded"), 0);
        }
        lineages.of(node).into()
    }

    /// A coordinator's word counts only once it knows this process, and so would name it to a later one.
    pub fn note_coordinator(&self, coordinator: u64, seen: &[u64]) {
        if seen.last() == Some(&self.process) {
            let mut coordinators = self.coordinators.lock();
            coordinators.retain(|_, (called, _)| called.elapsed() < VALID_FOR);
            coordinators.insert(coordinator, (Instant::now(), seen.into()));
        }
    }

    /// The group's last receipt, if it was still valid this long ago, and the witnesses that have run since they heard its writer.
    ///
    /// A snapshot takes this machine's clock and files back with it, so other machines must bear the receipt out: by their
    /// time, and by the lineage that each has `seen` of this node.
    pub fn read(
        &self,
        group: Group,
        ago: Duration,
        unix_us: u64,
        seen: &[(u64, &[u64])],
    ) -> Option<(Receipt, BTreeSet<u64>)> {
        let (.., writer, witnesses, receipt) = self.recent(group, ago, unix_us)?;
        let coordinators = self.coordinators.lock();
        let by_coordinators = coordinators.iter().map(|(coordinator, (_, seen))| (*coordinator, &seen[..]));
        let seen: Vec<_> = seen.iter().copied().chain(by_coordinators).collect();
        let testifying: BTreeSet<_> = seen.iter().filter(|(_, seen)| seen.contains(&writer)).map(|it| it.0).collect();
        let is_last = witnesses.is_quorum(|witness| testifying.contains(witness))
            && seen.iter().all(|(_, seen)| self.lineages.lock().accounts_for(self.node, writer, seen));
        is_last.then_some((receipt, testifying))
    }

    /// What this machine last wrote to the group's log. That needs no witness, since it lets no replica vote.
    pub fn last_written(&self, group: Group, ago: Duration) -> Option<Receipt> {
        Some(self.recent(group, ago, self.clock.unix_us())?.5)
    }

    fn recent(&self, group: Group, ago: Duration, unix_us: u64) -> Option<Slot> {
        let mut bytes = [0; SLOT_BYTES];
        self.file.as_ref()?.read_exact_at(&mut bytes, offset(group)).ok()?;
        let slot: Slot = postcard::from_bytes(&bytes).ok()?;
        let (boot_id, written_us, written_unix_us, ..) = &slot;
        let steady_age_us: u64 = (self.clock.steady_us() - written_us).try_into().ok()?;
        let age = Duration::from_micros(steady_age_us.max(unix_us.saturating_sub(*written_unix_us)));
        let is_same_run = !boot_id.is_empty() && *boot_id == self.boot_id && !self.machine.shows_restore();
        (is_same_run && age < VALID_FOR + ago).then_some(slot)
    }

    /// For the receipts from now on, given when each node was last heard. A node that is starved or cut off just before it is
    /// killed hears nobody, and keeps the witnesses that it had.
    pub fn set_witnesses(&self, nodes: impl IntoIterator<Item = (Instant, u64)>) {
        let nodes: Vec<_> = nodes.into_iter().filter(|(_, node)| *node != self.node).collect();
        let latest = nodes.iter().map(|(heard, _)| *heard).max();
        let lately = |mut all: Vec<(Instant, u64)>, within: Duration| {
            all.sort_unstable_by_key(|&(heard, _)| Reverse(heard));
            all.into_iter().take_while(move |&(heard, _)| Some(heard + within) > latest).map(|(_, witness)| witness)
        };
        let coordinators = self.coordinators.lock().iter().map(|(process, (called, _))| (*called, *process)).collect();
        *self.witnesses.lock() = Witnesses::new(lately(nodes, NODES_WITHIN), lately(coordinators, COORDINATORS_WITHIN));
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
        let witnesses = &*self.witnesses.lock();
        let slot = (&self.boot_id, self.clock.steady_us(), self.clock.unix_us(), self.process, witnesses, *receipt);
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

fn read_lineage(mut file: &File) -> Option<Vec<u64>> {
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
    let file = is_own.then_some(file).ok_or_else(|| io::Error::other("the file is not this user's own"))?;
    file.lock_shared().map(|()| file)
}

/// Removes the files that no process has open, and whose receipts are too old to prove anything.
fn remove_lapsed(run_dir: &Path) {
    let files = run_dir.read_dir().into_iter().flatten().flatten();
    for path in files.filter(|file| file.file_name().to_string_lossy().starts_with(PREFIX)).map(|file| file.path()) {
        let (mut lineage, modified) = (path.clone().into_os_string(), path.metadata().and_then(|it| it.modified()));
        lineage.push(LINEAGE_SUFFIX);
        if modified.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > VALID_FOR))
            && let Ok(file) = open_own(&path)
            && file.try_lock().is_ok()
        {
            std::fs::remove_file(lineage).and_then(|()| std::fs::remove_file(path)).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::log_id;

    fn machine() -> Arc<VmClock> {
        VmClock::open(Path::new("")).into()
    }

    #[test]
    fn a_receipt_is_read_only_at_its_address_in_its_boot_and_within_a_minute() {
        let (dir, clock) = (tempfile::tempdir().unwrap(), WallClock::default());
        let open = |address| Receipts::open(dir.path(), address, u64::MAX, clock.clone(), machine());
        let longest = Some(log_id(u64::MAX, u64::MAX, u64::MAX));
        let (vote, generation) = (longest.map(|id| id.leader_id), Generation::of(u64::MAX));
        let receipt = Receipt { vote, next_vote: vote, last: longest, floor: longest, generation };
        let (writer, seen) = (open("a:1"), [(u64::MAX, &[u64::MAX][..])]);
        (1..99).for_each(|number| writer.note_coordinator(u64::MAX - number, &[u64::MAX]));
        writer.set_witnesses([(Instant::now(), u64::MAX); 99]);
        writer.begin(3, receipt);
        let read = |receipts: Receipts, group, ago, unix_us| {
            receipts.read(group, Duration::from_secs(ago), unix_us, &seen).map(|(receipt, _)| receipt)
        };
        assert_eq!([2, 3, 4].map(|group| read(open("a:1"), group, 0, 0)), [None, Some(receipt), None]);
        assert_eq!(read(open("b:1"), 3, 0, 0), None);
        assert_eq!(read(Receipts { boot_id: "another".into(), ..open("a:1") }, 3, 0, 0), None);
        assert_eq!(read(open("a:1"), 3, 0, clock.unix_us() + 61_000_000), None);
        assert_eq!(writer.read(3, Duration::ZERO, 0, &[(u64::MAX, &[])]), None, "the witness has restarted");
        clock.set_skipped(61);
        assert_eq!([0, 61].map(|ago| read(open("a:1"), 3, ago, 0)), [None, Some(receipt)]);
    }

    #[test]
    fn a_start_removes_only_the_files_of_nodes_that_ended_over_a_minute_ago() {
        let dir = tempfile::tempdir().unwrap();
        let open = |address| Receipts::open(dir.path(), address, 1, WallClock::default(), machine());
        let files = || BTreeSet::from_iter(dir.path().read_dir().unwrap().map(|file| file.unwrap().path()));
        std::fs::write(dir.path().join("other"), "").unwrap();
        let (_paused, kept) = (open("paused:1"), files());
        drop(open("ended:1"));
        let lapsed = &files() - &kept;
        files().iter().for_each(|path| File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap());
        ["just-ended:1", "new:1"].into_iter().for_each(|address| drop(open(address)));
        assert!(files().is_superset(&kept) && files().is_disjoint(&lapsed) && files().len() == 7, "{:?}", files());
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
