//! A writer and a reader on real files, through restarts, deaths and damage.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use backtrail_model::record::{self, Body, Header, Record, flag};
use backtrail_model::{Class, Crumb, Epoch, HostId, Source};
use backtrail_ring::{Firing, Lane, RINGS_FOLDER, Rings, Unreadable, Writer};
use rand::prelude::*;
use tempfile::tempdir;

fn writer(folder: &Path, ring_bytes: usize) -> Writer {
    Writer::create(folder, ring_bytes, &Source { service: "rates".into(), ..Source::default() }).unwrap()
}

/// Appends a record that is known by its number, and whose content follows from it.
fn append(writer: &Writer, lane: &Lane, number: u64, len: usize) -> bool {
    let (header, mut bytes) = (Header { trace: 1.into(), visit: number, source: 0, flags: 0 }, Vec::new());
    Record { header, body: Body::Span(&vec![number as u8; len]) }.append_to(&mut bytes);
    writer.append(lane, &bytes, 1)
}

fn fire(writer: &Writer, class: Class, number: u64) -> bool {
    writer.fire(&Firing {
        trace: 1.into(),
        class,
        unix_us: number,
        rule: b"rule",
        operation: b"op",
        error: b"\xff",
        related: &[],
    })
}

fn ring_files(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder.join(RINGS_FOLDER)).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Seen {
    records: Vec<u64>,
    triggers: Vec<u64>,
    dropped: u64,
    dropped_triggers: [u64; 3],
    corrupt: bool,
    closed: usize,
}

struct Agent {
    rings: Rings,
    now: Instant,
}

impl Agent {
    fn new(folder: &Path, epoch: u64, committed: u64) -> Self {
        Self { rings: Rings::open(folder, "host-0", Epoch(epoch), committed).unwrap(), now: Instant::now() }
    }

    fn read(&mut self, sequence: u64, seen: &mut Seen) -> bool {
        let drained = self.rings.drain(self.now, sequence, |batch| {
            for (record, _) in record::records(batch.records).map(Result::unwrap) {
                assert!((record.header.source as usize) < batch.sources.len());
                let number = record.header.visit;
                let sound = matches!(record.body, Body::Span(bytes) if bytes.iter().all(|&byte| byte == number as u8));
                seen.records.push(if sound { number } else { u64::MAX });
            }
            seen.triggers.extend(batch.triggers.iter().map(|fired| fired.unix_us));
            seen.dropped += batch.dropped_records;
            (0..3).for_each(|class| seen.dropped_triggers[class] += batch.dropped_triggers[class]);
            seen.corrupt |= batch.corrupt;
            seen.closed += usize::from(batch.closed);
        });
        drained.again
    }

    /// Drains and commits, late enough that writers are checked for life.
    fn audit(&mut self) -> Seen {
        let mut seen = Seen::default();
        self.now += Duration::from_secs(1);
        self.read(1, &mut seen);
        self.rings.commit();
        seen.records.sort_unstable();
        seen
    }
}

#[test]
fn either_side_may_start_first_and_a_dead_ring_is_read_then_removed() {
    let folder = tempdir().unwrap();
    let early = writer(folder.path(), 64 << 10);
    append(&early, &Lane::default(), 1, 10);
    assert_eq!(fs::metadata(&ring_files(folder.path())[0]).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(Crumb::from_text(&early.crumb()), None);
    let mut agent = Agent::new(folder.path(), 5, 0);
    assert_eq!(Crumb::from_text(&early.crumb()), Some(Crumb::new(HostId::of("host-0"), Epoch(5))));
    assert!(early.host_name().eq("host-0".bytes()));
    assert_eq!(agent.audit(), Seen { records: vec![1], ..Seen::default() });

    // Many rings come within one tick of the folder's time stamp.
    for number in 2..50 {
        let late = writer(folder.path(), 64 << 10);
        append(&late, &Lane::default(), number, 10);
        let mut seen = Seen::default();
        agent.read(1, &mut seen);
        assert_eq!(seen.records, [number]);
    }
    append(&early, &Lane::default(), 50, 10);
    drop(early);
    assert_eq!(agent.audit(), Seen { records: vec![50], closed: 49, ..Seen::default() });
    assert!(ring_files(folder.path()).is_empty() && agent.rings.is_empty());
}

#[test]
fn a_parked_chunk_is_read_without_an_audit() {
    let folder = tempdir().unwrap();
    let (writer, mut agent) = (writer(folder.path(), 64 << 10), Agent::new(folder.path(), 1, 0));
    (0..2).for_each(|_| assert_eq!(agent.audit(), Seen::default()));
    append(&writer, &Lane::default(), 1, 10);
    fire(&writer, Class::Slow, 2);
    let mut seen = Seen::default();
    agent.read(1, &mut seen);
    assert_eq!((seen.records, seen.triggers), (vec![1], vec![2]));
}

#[test]
fn a_lane_outlives_the_rings_that_it_wrote_to() {
    let (folder, lane) = (tempdir().unwrap(), Lane::default());
    let mut agent = Agent::new(folder.path(), 1, 0);
    // Each new ring is likely to get the addresses of an earlier one.
    for number in 0..20 {
        let writer = writer(folder.path(), 1 << (16 + number % 3));
        assert!((0..3).all(|_| append(&writer, &lane, number, 10)));
        drop(writer);
        assert_eq!(agent.audit(), Seen { records: vec![number; 3], closed: 1, ..Seen::default() });
    }
}

#[test]
fn a_flood_of_records_and_slow_triggers_leaves_room_for_errors() {
    let folder = tempdir().unwrap();
    let (writer, mut agent) = (writer(folder.path(), 64 << 10), Agent::new(folder.path(), 1, 0));
    let lane = Lane::default();
    let records = (0..1000).filter(|&number| append(&writer, &lane, number, 96)).count();
    let slow = (0..1000).filter(|&number| fire(&writer, Class::Slow, number)).count();
    assert!(records * 128 > 56 << 10 && fire(&writer, Class::Error, 0) && fire(&writer, Class::Manual, 0));
    let seen = agent.audit();
    assert_eq!((seen.records.len(), seen.dropped), (records, 1000 - records as u64));
    assert_eq!((seen.triggers.len(), seen.dropped_triggers), (slow + 2, [1000 - slow as u64, 0, 0]));
    assert!(append(&writer, &lane, 7, writer.max_append() - record::HEADER_LEN));
    assert_eq!(agent.audit().records, [7]);
}

#[test]
fn everything_arrives_exactly_once_wherever_the_agent_is_killed() {
    for seed in 0..40 {
        let (folder, mut random) = (tempdir().unwrap(), SmallRng::seed_from_u64(seed));
        let writers = [(); 2].map(|()| writer(folder.path(), 64 << 10));
        let (mut expected, mut pool, mut committed, mut number) = (Seen::default(), Seen::default(), 0, 0);
        let (mut agent, lane) = (Agent::new(folder.path(), 1, 0), Lane::default());
        for round in (0..100).rev() {
            let (mut stored, mut sequence) = (pool.clone(), committed);
            for _ in 0..random.random_range(1..3) {
                for _ in 0..random.random_range(0..60) {
                    number += 1;
                    let writer = writers.choose(&mut random).unwrap();
                    let len = random.random_range(0..20_000) >> random.random_range(0..8);
                    match random.random_ratio(1, 5) {
                        true if fire(writer, Class::Error, number) => expected.triggers.push(number),
                        true => expected.dropped_triggers[1] += 1,
                        false if append(writer, &lane, number, len) => expected.records.push(number),
                        false => expected.dropped += 1,
                    }
                }
                sequence += 1;
                agent.now += Duration::from_millis(random.random_range(0..300));
                agent.read(sequence, &mut stored);
            }
            let steps = if round == 0 { 3 } else { random.random_range(0..5) };
            if steps >= 1 {
                (pool, committed) = (stored, sequence);
            }
            if steps >= 2 {
                agent.rings.commit();
            }
            if steps < 3 {
                drop(agent);
                agent = Agent::new(folder.path(), 1, committed);
            }
        }
        pool.records.sort_unstable();
        pool.triggers.sort_unstable();
        assert!(expected.dropped > 0);
        assert_eq!(pool, expected, "seed {seed}");
    }
}

#[test]
fn concurrent_records_arrive_whole_once_and_before_what_follows_them() {
    let folder = tempdir().unwrap();
    let (writer, mut agent) = (writer(folder.path(), 256 << 10), Agent::new(folder.path(), 1, 0));
    let (stop, mut all) = (AtomicBool::new(false), std::collections::HashSet::new());
    let write = |thread: u64| {
        // Changing lanes puts consecutive records in different chunks.
        let (lanes, mut number) = ([(); 3].map(|()| Lane::default()), thread << 32);
        while !stop.load(Ordering::Relaxed) {
            if append(&writer, &lanes[number as usize % 3], number, number as usize % 700) {
                number += 1;
            }
            thread::yield_now();
        }
        number - (thread << 32)
    };
    let mut take = |agent: &mut Agent| {
        let mut seen = Seen::default();
        agent.now += Duration::from_millis(50);
        let again = agent.read(1, &mut seen);
        agent.rings.commit();
        let new = !seen.corrupt && seen.records.iter().all(|&number| number != u64::MAX && all.insert(number));
        let ordered = again || seen.records.iter().all(|&number| number as u32 == 0 || all.contains(&(number - 1)));
        (new && ordered, all.len() as u64)
    };
    let (sound, written) = thread::scope(|scope| {
        let threads: Vec<_> = (0..4).map(|thread| scope.spawn(move || write(thread))).collect();
        let (sound, _) =
            std::iter::repeat_with(|| take(&mut agent)).find(|&(sound, len)| !sound || len > 100_000).unwrap();
        stop.store(true, Ordering::Relaxed);
        (sound, threads.into_iter().map(|thread| thread.join().unwrap()).sum::<u64>())
    });
    assert!(sound);
    assert_eq!(take(&mut agent), (true, written));
}

#[test]
fn a_truncated_ring_kills_neither_side_and_is_replaced() {
    for len in [0, 4096, 70_000] {
        let folder = tempdir().unwrap();
        let victim = writer(folder.path(), 1 << 20);
        let file = File::options().write(true).open(&ring_files(folder.path())[0]).unwrap();
        let (neighbour, mut agent) = (writer(folder.path(), 64 << 10), Agent::new(folder.path(), 1, 0));
        let lane = Lane::default();
        append(&victim, &lane, 1, 10);
        file.set_len(len).unwrap();
        append(&victim, &lane, 2, 10);
        append(&neighbour, &lane, 3, 10);
        assert_eq!(agent.audit(), Seen { records: vec![3], corrupt: true, ..Seen::default() });
        victim.maintain(Instant::now()).unwrap();
        append(&victim, &lane, 4, 10);
        assert_eq!(agent.audit(), Seen { records: vec![4], dropped: 1, corrupt: true, ..Seen::default() });
        assert_eq!(agent.audit().closed, 1);
        assert_eq!((agent.audit(), agent.rings.len()), (Seen::default(), 2));
    }
}

/// The agent takes the end of a ring for the death of the visits that began in it.
#[test]
fn a_replaced_ring_ends_only_after_the_visits_that_began_in_it() {
    let harms: [fn(&Path); 2] = [|ring| fs::remove_file(ring).unwrap(), |ring| fs::write(ring, "").unwrap()];
    for harm in harms {
        let (folder, start) = (tempdir().unwrap(), Instant::now());
        let (writer, mut agent) = (writer(folder.path(), 1 << 20), Agent::new(folder.path(), 1, 0));
        let slot = writer.take_visit_slot().unwrap();
        writer.open_visit(&slot, 7.into(), 1);
        harm(&ring_files(folder.path())[0]);
        let mut closed_after = |seconds| {
            writer.maintain(start + Duration::from_secs(seconds)).unwrap();
            agent.audit().closed + agent.audit().closed
        };
        assert_eq!([0, 60].map(&mut closed_after), [0, 0]);
        writer.end_visit(&slot);
        writer.open_visit(&slot, 7.into(), 2);
        assert_eq!([61, 120].map(closed_after), [0, 1]);
    }
}

/// An agent that starts takes a ring that has vanished for the death of the visits that began in it.
#[test]
fn the_next_agent_finds_a_removed_ring_until_its_visits_have_ended() {
    let (folder, start) = (tempdir().unwrap(), Instant::now());
    let writer = writer(folder.path(), 1 << 20);
    let (slot, ring) = (writer.take_visit_slot().unwrap(), ring_files(folder.path()).remove(0));
    writer.open_visit(&slot, 7.into(), 1);
    let remove = || {
        fs::remove_file(&ring).unwrap();
        writer.maintain(start).unwrap();
        assert!(ring.exists());
    };
    append(&writer, &Lane::default(), 1, 10);
    remove();
    let mut agent = Agent::new(folder.path(), 1, 0);
    remove();
    assert_eq!(agent.audit(), Seen { records: vec![1], ..Seen::default() });
    writer.end_visit(&slot);
    writer.maintain(start + Duration::from_secs(60)).unwrap();
    assert_eq!((agent.audit(), ring.exists()), (Seen { closed: 1, ..Seen::default() }, false));
}

#[test]
fn what_was_unread_when_the_folder_was_removed_reaches_the_next_agent() {
    for old_agent_lives in [false, true] {
        let folder = tempdir().unwrap();
        let data_dir = folder.path().join("agent");
        let (writer, lane) = (writer(&data_dir, 64 << 10), Lane::default());
        append(&writer, &lane, 1, 10);
        let mut agent = Agent::new(&data_dir, 1, 0);
        agent.audit();
        let agent = old_agent_lives.then_some(agent);
        fs::remove_dir_all(&data_dir).unwrap();
        append(&writer, &lane, 2, 10);
        append(&writer, &lane, 3, 1 << 20);
        fire(&writer, Class::Error, 4);
        (0..2).for_each(|_| writer.maintain(Instant::now()).unwrap());
        assert_eq!(Crumb::from_text(&writer.crumb()), Some(Crumb { host: HostId::of("host-0"), epoch_tag: 0 }));
        assert!(!writer.is_greeted());
        let seen = agent.unwrap_or_else(|| Agent::new(&data_dir, 2, 0)).audit();
        assert_eq!(seen, Seen { records: vec![2], triggers: vec![4], dropped: 1, ..Seen::default() });
    }
}

#[test]
fn random_damage_harms_only_its_own_ring() {
    let mut noticed = 0;
    for seed in 0..400 {
        let (folder, mut random) = (tempdir().unwrap(), SmallRng::seed_from_u64(seed));
        let victim = writer(folder.path(), 64 << 10);
        let file = File::options().write(true).open(&ring_files(folder.path())[0]).unwrap();
        let (neighbour, lane) = (writer(folder.path(), 64 << 10), Lane::default());
        let mut agent = Agent::new(folder.path(), 1, 0);
        for round in 0..6 {
            for number in 0..100 {
                append(&victim, &lane, number, random.random_range(0..300));
                fire(&victim, Class::Slow, number);
            }
            for _ in 0..random.random_range(1..30) {
                let place = [0..1200, 0..9000, 16_384..16_420, 65_536..131_000].choose(&mut random).unwrap().clone();
                let bytes = (random.random::<u64>() >> random.random_range(0..64)).to_le_bytes();
                file.write_at(&bytes[..random.random_range(1..=8)], random.random_range(place)).unwrap();
            }
            if random.random_ratio(1, 3) {
                drop(agent);
                agent = Agent::new(folder.path(), 1, u64::MAX);
            }
            append(&neighbour, &lane, 7_000_000 + round, 10);
            let seen = agent.audit();
            assert!(seen.records.contains(&(7_000_000 + round)), "seed {seed}");
            noticed += usize::from(seen.corrupt);
            victim.maintain(Instant::now()).unwrap();
        }
    }
    assert!(noticed > 1200, "{noticed}");
}

#[test]
fn files_that_are_no_rings_are_reported_once_and_removed() {
    let folder = tempdir().unwrap();
    let mut agent = Agent::new(folder.path(), 1, 0);
    let rings = folder.path().join(RINGS_FOLDER);
    fs::write(rings.join("0000000000000001.ring"), b"short").unwrap();
    fs::write(rings.join("0000000000000002.ring"), vec![7; 128 << 10]).unwrap();
    fs::create_dir(rings.join("0000000000000003.ring")).unwrap();
    fs::write(rings.join("notes.txt"), b"kept").unwrap();
    assert_eq!(agent.audit(), Seen { corrupt: true, closed: 2, ..Seen::default() });
    assert_eq!((agent.audit(), ring_files(folder.path()).len()), (Seen::default(), 2));
}

#[test]
fn a_crash_loop_without_an_agent_leaves_few_rings_and_counts_the_rest() {
    let folder = tempdir().unwrap();
    for number in 0..100 {
        let writer = writer(folder.path(), 64 << 10);
        append(&writer, &Lane::default(), number, 10);
        fire(&writer, Class::Error, number);
    }
    let seen = Agent::new(folder.path(), 1, 0).audit();
    assert_eq!((seen.closed, seen.records.len(), seen.triggers.len()), (33, 33, 33));
    assert_eq!((seen.dropped, seen.dropped_triggers), (67, [0, 67, 0]));
}

#[test]
fn a_removed_ring_counts_the_requests_for_which_its_agent_would_have_fired() {
    const REQUEST: u8 = flag::AUTOMATIC | flag::ENTRY | flag::TOP;
    // An OTLP span whose status is an error.
    const FAILED: &[u8] = &[15 << 3 | 2, 2, 3 << 3, 2];
    let spans = [(REQUEST, FAILED), (REQUEST, &[]), (flag::AUTOMATIC, FAILED), (REQUEST | flag::CANCELLED, &[])];
    let folder = tempdir().unwrap();
    for _ in 0..43 {
        let writer = writer(folder.path(), 64 << 10);
        for (trace, (flags, span)) in (1..).zip(spans) {
            let (header, mut bytes) = (Header { trace: trace.into(), visit: 1, source: 0, flags }, Vec::new());
            Record { header, body: Body::Span(span) }.append_to(&mut bytes);
            assert!(writer.append(&Lane::default(), &bytes, 1));
        }
    }
    let dropped = Agent::new(folder.path(), 1, 0).audit().dropped_triggers;
    assert_eq!([Class::Error, Class::Slow, Class::Manual].map(|class| dropped[class as usize]), [10, 10, 0]);
}

#[test]
fn slices_free_room_as_they_go_and_end_with_the_triggers_and_losses_of_their_snapshot() {
    let folder = tempdir().unwrap();
    let (writer, mut agent) = (writer(folder.path(), 1 << 20), Agent::new(folder.path(), 1, 0));
    let (lane, mut numbers) = (Lane::default(), Vec::new());
    // Some are longer than a slice.
    let written =
        (0..).take_while(|&number| append(&writer, &lane, number, [90, 700, 5_000][number as usize % 3])).count();
    assert!(fire(&writer, Class::Slow, 7));
    for slice in 1.. {
        let (mut bytes, mut told) = (0, (0, 0));
        let drained = agent.rings.drain_slice(agent.now, slice, 4_096, |batch| {
            numbers.extend(record::records(batch.records).map(|record| record.unwrap().0.header.visit));
            (bytes, told) = (batch.records.len(), (batch.triggers.len(), batch.dropped_records));
            assert!(!batch.corrupt);
        });
        agent.rings.commit();
        assert!(bytes <= 3 * 4_096, "{bytes}");
        if slice == 20 {
            assert!(drained.partway && append(&writer, &lane, 1 << 20, 5_000));
        }
        assert_eq!(told, if drained.partway { (0, 0) } else { (1, 1) });
        if !drained.partway {
            break;
        }
    }
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(0..written as u64));
    assert_eq!(agent.audit().records, [1 << 20]);
}

#[test]
fn a_ring_of_another_version_is_reported_for_as_long_as_its_writer_lives() {
    let folder = tempdir().unwrap();
    let _writer = writer(folder.path(), 64 << 10);
    File::options().write(true).open(&ring_files(folder.path())[0]).unwrap().write_all_at(&[1], 7).unwrap();
    let (mut rings, mut told) = (Agent::new(folder.path(), 1, 0).rings, Vec::new());
    for hours in 0..2 {
        let now = Instant::now() + Duration::from_secs(3600 * hours);
        rings.drain(now, 1, |batch| told.push((batch.corrupt, batch.unreadable)));
    }
    assert_eq!(told, [(true, Some(Unreadable::Version)); 2]);
}

#[test]
fn a_half_made_ring_is_removed_once_its_maker_is_dead_whatever_its_date() {
    let folder = tempdir().unwrap();
    fs::create_dir(folder.path().join(RINGS_FOLDER)).unwrap();
    let (now, day) = (SystemTime::now(), Duration::from_secs(86_400));
    let [(live, maker), (dead, _)] = [("1.new", now - day), ("2.new", now + day)].map(|(name, date)| {
        let path = folder.path().join(RINGS_FOLDER).join(name);
        let file = File::create(&path).unwrap();
        file.set_len(1 << 16).and_then(|()| file.set_modified(date)).unwrap();
        (path, file)
    });
    maker.lock().unwrap();
    Agent::new(folder.path(), 1, 0);
    assert_eq!([live.exists(), dead.exists()], [true, false]);
}

#[test]
fn a_ring_that_the_agent_may_not_open_is_read_once_it_may() {
    let folder = tempdir().unwrap();
    let writer = writer(folder.path(), 64 << 10);
    assert!(append(&writer, &Lane::default(), 7, 10));
    let allow = |mode| fs::set_permissions(&ring_files(folder.path())[0], fs::Permissions::from_mode(mode)).unwrap();
    allow(0);
    // Root may open anything, so this thread gives that up.
    let mut capabilities = rustix::thread::capabilities(None).unwrap();
    capabilities.effective = rustix::thread::CapabilitySet::empty();
    rustix::thread::set_capabilities(None, capabilities).unwrap();
    let (mut agent, mut told) = (Agent::new(folder.path(), 1, 0), None);
    agent.rings.drain(Instant::now(), 1, |batch| told = batch.unreadable);
    assert_eq!(told, Some(Unreadable::Permission));
    allow(0o600);
    assert_eq!(agent.audit().records, [7]);
}

#[test]
fn a_malformed_or_oversized_table_of_templates_is_reported_as_a_loss() {
    // One slot, with a constant of 30,000 bytes, and then edits of it that change nothing.
    let long = [&[0, 0, 5 << 3 | 2, 0, 0, 0xb0, 0xea, 1][..], &[b'x'; 30_000]].concat();
    for (copies, last, corrupt) in [(30, &[1][..], false), (40, &[1], true), (0, &[99], true), (0, &[0, 99], true)] {
        let folder = tempdir().unwrap();
        let (writer, mut agent) = (writer(folder.path(), 4 << 20), Agent::new(folder.path(), 1, 0));
        let definitions = std::iter::once(&long[..]).chain(std::iter::repeat_n(&[1][..], copies)).chain([last]);
        definitions.for_each(|definition| writer.add_template(definition).unwrap());
        assert_eq!(agent.audit().corrupt, corrupt, "{copies} copies and {last:?}");
    }
}

#[test]
fn errors_take_the_slow_lane_and_no_slow_trigger_is_taken_while_they_are_refused() {
    let folder = tempdir().unwrap();
    let (writer, mut agent) = (writer(folder.path(), 64 << 10), Agent::new(folder.path(), 1, 0));
    let lane = Lane::default();
    while append(&writer, &lane, 1, 0) {}
    let errors = (0..100).filter(|&number| fire(&writer, Class::Error, number)).count();
    let slow =
        Firing { trace: 1.into(), class: Class::Slow, unix_us: 0, rule: b"", operation: b"", error: b"", related: &[] };
    assert!(!writer.fire(&slow));
    let manual = (0..100).filter(|&number| fire(&writer, Class::Manual, number)).count();
    assert_eq!(errors, 2 * manual);
    agent.audit();
    assert!(writer.fire(&slow));
}

/// Fills a ring of 64 KiB, and returns how many of the errors it refused and how many of those it then named.
fn refused_and_named(errors: u64) -> (u64, u64) {
    let folder = tempdir().unwrap();
    let (writer, mut agent) = (writer(folder.path(), 64 << 10), Agent::new(folder.path(), 1, 0));
    let lane = Lane::default();
    while append(&writer, &lane, 1, 0) {}
    let refused = (0..errors).filter(|&number| !fire(&writer, Class::Error, number)).count() as u64;
    let (mut counted, mut named) = (0, 0);
    for sequence in 1..20 {
        writer.maintain(agent.now).unwrap();
        agent.rings.drain(agent.now, sequence, |batch| {
            counted += batch.dropped_triggers[Class::Error as usize];
            named += batch.triggers.iter().filter(|fired| fired.is_refusal()).count() as u64;
        });
        agent.rings.commit();
    }
    assert!(refused > 0 && counted == refused);
    (refused, named)
}

#[test]
fn refused_triggers_are_named_once_the_agent_reads_again() {
    let (refused, named) = refused_and_named(200);
    assert_eq!(named, refused);
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: refusals past the bound are only counted")]
fn known_issue_every_refused_trigger_is_named() {
    let (refused, named) = refused_and_named(400);
    assert_eq!(named, refused, "KNOWN ISSUE: refusals past the bound are only counted");
}

#[test]
fn the_backlog_is_what_a_drain_then_finds() {
    let folder = tempdir().unwrap();
    let (writer, lane) = (writer(folder.path(), 1 << 20), Lane::new());
    let mut agent = Agent::new(folder.path(), 1, 0);
    for records in [1, 500, 0, 3] {
        assert!((1..=records).all(|number| append(&writer, &lane, number, 968)));
        assert_eq!(agent.rings.backlog().bytes as u64, 1_000 * records);
        assert_eq!(agent.audit().records.len() as u64, records);
    }
}

#[test]
fn after_a_truncation_and_a_restart_a_death_is_told_first_by_the_ring_that_lists_the_visits() {
    let folder = tempdir().unwrap();
    let writer = writer(folder.path(), 1 << 20);
    writer.open_visit(&writer.take_visit_slot().unwrap(), 7.into(), 1);
    fs::File::create(ring_files(folder.path()).remove(0)).unwrap();
    writer.maintain(Instant::now()).unwrap();
    let mut agent = Agent::new(folder.path(), 1, 0);
    assert_eq!((agent.audit().closed, agent.rings.len()), (0, 2));
    drop(writer);
    assert_eq!([agent.audit().closed, agent.audit().closed], [1, 1]);
}
