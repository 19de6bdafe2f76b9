//! The log against a model, through reopening, torn writes and flipped bits.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use openraft::{EntryPayload, LogIdOptionExt};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::log::{Base, Limits, Log, ReadError};
use super::segment;
use crate::raft::{Command, Entry, Vote, founding_entry, log_id, membership_of, node_id};

fn open(dir: &Path) -> Log {
    Log::open(dir, Limits { bytes: 40_000, age: Duration::MAX }, File::open(dir).unwrap().into()).unwrap()
}

fn entry(term: u64, index: u64, len: usize) -> Entry {
    let command = Command { unix_us: index, note: "note".into(), pack: vec![index as u8; len].into() };
    Entry { log_id: log_id(term, 1, index), payload: EntryPayload::Normal(command) }
}

fn flip(dir: &Path, first: u64, offset: usize) {
    let mut bytes = std::fs::read(segment::path(dir, first)).unwrap();
    bytes[offset] ^= 4;
    std::fs::write(segment::path(dir, first), bytes).unwrap();
}

#[tokio::test]
async fn any_mix_of_appends_truncations_purges_and_restarts_reads_back() {
    for seed in 0..10 {
        let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
        let (mut log, mut model, mut first, mut term) = (open(dir.path()), Vec::<Entry>::new(), 0, 1);
        for _ in 0..40 {
            let somewhere = random.random_range(first..=model.len());
            match random.random_range(0..6) {
                0 => {
                    log.truncate(somewhere as u64).await.unwrap();
                    model.truncate(somewhere);
                    term += 1;
                }
                1 if somewhere > first => {
                    let last = model[somewhere - 1].log_id;
                    log.save_base(Base { last: Some(last), ..Base::default() }).unwrap();
                    log.purge(last);
                    log.remove_purged_segments().unwrap();
                    first = somewhere;
                }
                2 => {
                    log.close().await;
                    log = open(dir.path());
                }
                _ => {
                    let new =
                        (model.len() as u64..).take(3).map(|index| entry(term, index, random.random_range(0..9000)));
                    let new: Vec<_> = new.collect();
                    model.extend(new.clone());
                    log.append(new, || {});
                }
            }
            log.flush().await.unwrap();
            assert_eq!(log.last(), model.last().map(|entry| entry.log_id), "seed {seed}");
            for (expected, index) in model.iter().zip(0..).skip(first) {
                assert_eq!(&log.read(index..index + 2).unwrap()[0], expected, "seed {seed}");
                assert!(log.read_recent(index..index + 1).is_none_or(|recent| recent == [expected.clone()]));
            }
            let wanted =
                Vec::from_iter((first..=model.len()).filter(|index| index % 5 > 0).map(|it| (it as u64, 1 << 20)));
            let pack = |&(index, _): &(u64, _)| Some(Command::of(model.get(index as usize)?)?.pack.clone());
            assert_eq!(log.read_packs_once(&wanted), Vec::from_iter(wanted.iter().map(pack)), "seed {seed}");
        }
    }
}

#[tokio::test]
async fn packs_are_read_a_few_at_a_time_and_only_if_they_are_worth_their_bytes() {
    let dir = tempfile::tempdir().unwrap();
    let log = open(dir.path());
    log.append((0..6).map(|index| entry(1, index, 400_000)).collect::<Vec<_>>(), || {});
    log.close().await;
    let packs = open(dir.path())
        .read_packs_once(&[0, 1, 2, 3, 4, 5].map(|index| (index, [500_000, 300_000][usize::from(index == 1)])));
    assert_eq!(
        Vec::from_iter(packs.iter().map(|pack| Some(pack.as_ref()?[399_999]))),
        [Some(0), None, Some(2), Some(3)]
    );
}

#[tokio::test]
async fn a_bad_record_is_cut_off_if_it_may_be_torn_and_otherwise_kept_for_repair() {
    let dir = tempfile::tempdir().unwrap();
    let (log, entries) = (open(dir.path()), (0..6).map(|index| entry(1, index, 1000)).collect::<Vec<_>>());
    log.append(entries.clone(), || {});
    log.set_committed(Some(entries[2].log_id));
    log.close().await;
    flip(dir.path(), 0, 4096 + 500);
    flip(dir.path(), 0, 4 * 4096 + 500);

    let log = open(dir.path());
    assert_eq!((log.committed().index(), log.last().index()), (Some(2), Some(3)));
    assert_eq!(log.read(0..4).unwrap(), entries[..1]);
    assert_eq!(log.read(1..4), Err(ReadError::Damaged(entries[1].log_id)));
    assert!(log.repair(&entries[1]).unwrap());
    assert_eq!(log.read(0..4).unwrap(), entries[..4]);
}

#[tokio::test]
async fn the_old_entries_end_at_the_first_young_one_and_a_date_from_the_future_holds_none_up() {
    let dir = tempfile::tempdir().unwrap();
    let log = open(dir.path());
    for (unix_us, index) in [0, 10, 0, 9999, 20, 40, 5, 9999, 0].into_iter().zip(0..) {
        let command = Command { unix_us, note: "note".into(), pack: vec![0; 12_000].into() };
        log.append(vec![Entry { log_id: log_id(1, 1, index), payload: EntryPayload::Normal(command) }], || {});
        log.flush().await.unwrap();
    }
    log.set_committed(Some(log_id(1, 1, 3)));
    assert_eq!(log.last_older(0, 50, 100), Some(2), "only committed entries expire");
    log.set_committed(log.last());
    assert_eq!([10, 11, 21, 41].map(|before_us| log.last_older(0, before_us, 100)), [None, Some(2), Some(4), Some(6)]);
    assert_eq!((log.last_older(6, 50, 100), log.last_older(0, 10_000, 20_000)), (None, Some(8)));
}

#[tokio::test]
async fn a_membership_that_was_heard_outlives_a_restart_until_the_log_has_passed_it() {
    let dir = tempfile::tempdir().unwrap();
    let (alone, grown) =
        (founding_entry(log_id(0, 0, 0), &["a".into()]), founding_entry(log_id(1, 1, 5), &["a".into(), "b".into()]));
    let (log, heard) = (open(dir.path()), membership_of(&grown).unwrap());
    log.remember(heard.clone()).unwrap();
    log.append(vec![alone.clone()], || {});
    log.close().await;
    let log = open(dir.path());
    assert_eq!(log.testimony().membership, heard);
    log.append(vec![entry(2, 1, 0)], || {});
    assert_eq!(Some(log.testimony().membership), membership_of(&alone));
}

/// A log of one node, or of three, whose entries after the first take two pages each. All are committed.
async fn committed_log(dir: &Path, nodes: &[String]) -> Vec<Entry> {
    let founding = founding_entry(log_id(1, 1, 0), nodes);
    let (log, entries) = (open(dir), [founding].into_iter().chain((1..5).map(|index| entry(1, index, 5000))));
    let entries: Vec<_> = entries.collect();
    log.append(entries.clone(), || {});
    log.set_committed(log.last());
    log.close().await;
    entries
}

fn open_as_a(dir: &Path) -> Log {
    let limits = Limits { bytes: u64::MAX, age: Duration::MAX };
    let holder = super::log::Holder { node: node_id("a"), is_sole_member: false };
    Log::open_for(Some(holder), dir, limits, File::open(dir).unwrap().into()).unwrap()
}

fn zero(dir: &Path, bytes: std::ops::Range<usize>) {
    let mut file = std::fs::read(segment::path(dir, 0)).unwrap();
    file[bytes].fill(0);
    std::fs::write(segment::path(dir, 0), file).unwrap();
}

#[tokio::test]
async fn a_lost_header_leaves_a_hole_that_can_be_repaired() {
    let dir = tempfile::tempdir().unwrap();
    let entries = committed_log(dir.path(), &["a", "b", "c"].map(String::from)).await;
    zero(dir.path(), 3 * 4096..3 * 4096 + 512);
    let log = open_as_a(dir.path());
    assert_eq!(log.read(2..5), Err(ReadError::Damaged(entries[2].log_id)));
    assert_eq!(log.read(3..5).unwrap(), entries[3..]);
    assert!(!log.repair(&entry(1, 2, 9000)).unwrap() && log.repair(&entries[2]).unwrap());
    assert_eq!(log.read(0..5).unwrap(), entries);
}

#[tokio::test]
async fn only_a_replica_that_has_others_cuts_its_log_at_entries_whose_ids_are_lost() {
    for (nodes, zeroed, last) in [("abc", 1..4, 0), ("a", 1..4, 4), ("a", 7..9, 4)] {
        let dir = tempfile::tempdir().unwrap();
        let entries = committed_log(dir.path(), &nodes.chars().map(String::from).collect::<Vec<_>>()).await;
        zero(dir.path(), zeroed.start * 4096..zeroed.end * 4096);
        for _ in 0..2 {
            let log = open_as_a(dir.path());
            assert_eq!((log.last().index(), log.committed().index()), (Some(last), Some(last)));
            assert!(last == 0 || log.read(3..4).unwrap() == entries[3..4]);
            log.close().await;
        }
    }
}

/// The folder is copied at the instant of the acknowledgement, before the log has been told of any commit. A learner of a
/// sole voter may have entries that the voter loses.
#[tokio::test]
async fn a_lone_node_keeps_what_follows_a_damaged_record_among_its_last_writes() {
    for (nodes, zeroed, last) in [("a", 3, 4), ("a", 7, 4), ("abc", 3, 1), ("b", 3, 1)] {
        let [dir, crashed] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (log, leader) = (open_as_a(dir.path()), node_id(&nodes[..1]));
        let nodes: Vec<_> = nodes.chars().map(String::from).collect();
        log.save_vote(Vote::new_committed(1, leader)).await.unwrap();
        let packs = (1..5).map(|index| Entry { log_id: log_id(1, leader, index), ..entry(1, index, 5000) });
        let entries: Vec<_> = [founding_entry(log_id(1, leader, 0), &nodes)].into_iter().chain(packs).collect();
        let (from, to) = (dir.path().to_owned(), crashed.path().to_owned());
        log.append(entries.clone(), move || {
            let files = std::fs::read_dir(from).unwrap().flatten();
            files.for_each(|file| _ = std::fs::copy(file.path(), to.join(file.file_name())).unwrap());
        });
        log.close().await;
        zero(crashed.path(), zeroed * 4096..zeroed * 4096 + 512);
        let log = open_as_a(crashed.path());
        assert_eq!(log.last(), Some(entries[last].log_id));
        assert_eq!(log.committed(), (nodes == ["a"]).then_some(entries[last].log_id));
        assert!(last == 1 || log.read(3..4).unwrap() == entries[3..4]);
    }
}

/// Entry 2 has pages 3 and 4, and the last entry has pages 7 and 8.
#[tokio::test]
async fn a_lone_node_that_has_lost_its_mark_keeps_what_follows_a_damaged_record() {
    for (page, damaged) in [(3, 2), (4, 2), (7, 4), (8, 4)] {
        let dir = tempfile::tempdir().unwrap();
        let entries = committed_log(dir.path(), &["a".into()]).await;
        std::fs::remove_file(dir.path().join("committed")).unwrap();
        zero(dir.path(), page * 4096..page * 4096 + 512);
        for _ in 0..2 {
            let log = open_as_a(dir.path());
            assert_eq!(log.last(), Some(entries[4].log_id), "page {page}");
            assert_eq!(log.read(damaged..5), Err(ReadError::Damaged(entries[damaged as usize].log_id)));
            assert_eq!(log.read(3..4).unwrap(), entries[3..4]);
            log.close().await;
        }
    }
}

#[tokio::test]
async fn a_damaged_membership_is_made_again_from_the_table() {
    let dir = tempfile::tempdir().unwrap();
    let entries = committed_log(dir.path(), &["a".into()]).await;
    open_as_a(dir.path()).close().await;
    flip(dir.path(), 0, 130);
    assert_eq!(open_as_a(dir.path()).stand_in(entries[0].log_id).as_ref(), Some(&entries[0]));
}

#[tokio::test]
async fn expired_segments_are_freed_where_there_is_no_room_for_the_base() {
    let dir = tempfile::tempdir().unwrap();
    let entries = committed_log(dir.path(), &["a".into()]).await;
    let (log, draft) = (open(dir.path()), dir.path().join("base.new"));
    let base = Base { last: Some(entries[4].log_id), ..Base::default() };
    std::os::unix::fs::symlink("/dev/full", &draft).unwrap();
    log.shed(base.clone()).unwrap_err();
    assert_eq!(segment::path(dir.path(), 0).metadata().unwrap().len(), 0);
    std::fs::remove_file(draft).unwrap();
    log.shed(base.clone()).unwrap();
    assert_eq!((segment::list(dir.path()).unwrap(), open(dir.path()).last()), (vec![], base.last));
}

#[tokio::test]
async fn a_backlog_is_split_into_segments_by_its_dates() {
    let dir = tempfile::tempdir().unwrap();
    let limits = Limits { bytes: u64::MAX, age: Duration::from_secs(3600) };
    let log = Log::open(dir.path(), limits, File::open(dir.path()).unwrap().into()).unwrap();
    let dated = |(minutes, index): (u64, u64)| {
        let command = Command { unix_us: minutes * 60_000_000, ..Command::default() };
        Entry { log_id: log_id(1, 1, index), payload: EntryPayload::Normal(command) }
    };
    log.append([0, 1000, 1060, 0, 1061, 1100, 2000].into_iter().zip(0..).map(dated).collect(), || {});
    log.flush().await.unwrap();
    assert_eq!(segment::list(dir.path()).unwrap(), [0, 4, 6]);
}

#[test]
fn a_folder_whose_files_take_writes_but_no_sync_is_not_writable() {
    let dir = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("/dev/null", dir.path().join("probe.log")).unwrap();
    super::check_writable(dir.path(), 0).unwrap_err();
    super::check_writable(dir.path(), 0).unwrap();
}

#[tokio::test]
async fn a_lost_vote_is_at_least_for_the_last_entrys_leader() {
    let dir = tempfile::tempdir().unwrap();
    committed_log(dir.path(), &["a".into()]).await;
    assert_eq!(open(dir.path()).vote(), Some(Vote::new(1, 1)));
}
