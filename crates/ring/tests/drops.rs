//! A full ring names the traces whose records it drops, or else says that it cannot.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use backtrail_model::record::{self, Body, Header, Record, flag};
use backtrail_model::{Epoch, Source, TraceId};
use backtrail_ring::{Lane, Rings, Writer};
use tempfile::tempdir;

const RING_BYTES: usize = 1 << 20;
/// One for each 256 bytes of the ring.
const SLOTS: u128 = 4096;

fn span(trace: u128, flags: u8) -> Vec<u8> {
    let (header, mut bytes) = (Header { trace: trace.into(), visit: 1, source: 0, flags }, Vec::new());
    Record { header, body: Body::Span(&[7; 96]) }.append_to(&mut bytes);
    bytes
}

fn append(writer: &Writer, trace: u128) -> bool {
    writer.append(&Lane::default(), &span(trace, 0), 1)
}

/// Its last record, of trace 1, is dropped.
fn fill(writer: &Writer) {
    while append(writer, 1) {}
}

fn open(folder: &Path) -> Rings {
    Rings::open(folder, "host", Epoch(1), 0).unwrap()
}

fn pair(folder: &Path) -> (Writer, Rings) {
    (Writer::create(folder, RING_BYTES, &Source::default()).unwrap(), open(folder))
}

/// The traces that have lost records, or `None` if any trace may have.
fn read(rings: &mut Rings, kept: &mut BTreeSet<TraceId>) -> Option<BTreeSet<TraceId>> {
    let mut named = Some(BTreeSet::new());
    rings.drain(Instant::now(), 1, |batch| {
        kept.extend(record::records(batch.records).map(|record| record.unwrap().0.header.trace));
        if batch.dropped_records > 0 {
            named = batch.dropped_traces.map(|traces| traces.iter().copied().collect());
        }
    });
    named
}

fn drain(rings: &mut Rings) -> Option<BTreeSet<TraceId>> {
    let named = read(rings, &mut BTreeSet::new());
    rings.commit();
    named
}

fn ids(traces: impl IntoIterator<Item = u128>) -> Option<BTreeSet<TraceId>> {
    Some(traces.into_iter().map(TraceId::from).collect())
}

#[test]
fn each_overflow_names_its_own_traces_however_many_records_each_loses() {
    for create in [Writer::create, Writer::create_sparse] {
        let folder = tempdir().unwrap();
        let (writer, mut rings) = (create(folder.path(), RING_BYTES, &Source::default()).unwrap(), open(folder.path()));
        for shift in [0, 64, 100, 0] {
            let traces = (2..SLOTS * 3 / 4).map(|number| number << shift);
            fill(&writer);
            (0..3).flat_map(|_| traces.clone()).for_each(|trace| assert!(!append(&writer, trace)));
            assert_eq!(drain(&mut rings), ids(traces.chain([1])));
        }
    }
}

#[test]
fn every_record_of_an_append_is_named_wherever_its_parts_are_cut() {
    let folder = tempdir().unwrap();
    let (writer, mut rings) = pair(folder.path());
    let both = [span(2, 0), span(3, 0)].concat();
    for cut in [0, 10, 128, 140, 256] {
        fill(&writer);
        writer.append_parts::<2, 0, 2>(&Lane::default(), || [], [&both[..cut], &both[cut..]], 2);
        assert_eq!(drain(&mut rings), ids([1, 2, 3]));
    }
}

#[test]
fn a_drop_that_cannot_be_named_concerns_every_trace_and_the_next_is_named_again() {
    let too_many = |writer: &Writer| (2..2 * SLOTS).for_each(|trace| _ = append(writer, trace));
    let with_links = |writer: &Writer| _ = writer.append(&Lane::default(), &span(2, flag::LINKS), 1);
    let miscounted = |writer: &Writer| _ = writer.append(&Lane::default(), &[span(2, 0), span(3, 0)].concat(), 1);
    for lose in [too_many, with_links, miscounted, Writer::count_lost_record] {
        let folder = tempdir().unwrap();
        let (writer, mut rings) = pair(folder.path());
        fill(&writer);
        lose(&writer);
        append(&writer, 4);
        assert_eq!(drain(&mut rings), None);
        fill(&writer);
        assert_eq!(drain(&mut rings), ids([1]));
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE")]
fn known_issue_a_dropped_span_with_links_leaves_unrelated_traces_out_of_doubt() {
    let folder = tempdir().unwrap();
    let (writer, mut rings) = pair(folder.path());
    fill(&writer);
    assert!(!writer.append(&Lane::default(), &span(2, flag::LINKS), 1));
    assert!(drain(&mut rings).is_some(), "KNOWN ISSUE: the ring does not name the traces that the span links to");
}

#[test]
fn a_drop_that_a_writer_of_0_8_0_has_counted_concerns_every_trace() {
    /// The header's count of dropped records, which is all that such a writer changes.
    const COUNT_AT: u64 = 384 + 3 * 8;
    let folder = tempdir().unwrap();
    let (writer, mut rings) = pair(folder.path());
    let file = std::fs::File::options().write(true).open(writer.path().unwrap()).unwrap();
    file.write_all_at(&5_u64.to_ne_bytes(), COUNT_AT).unwrap();
    assert_eq!((writer.dropped_records(), drain(&mut rings)), (5, None));
}

#[test]
fn an_agent_that_dies_before_its_commit_leaves_the_drops_to_the_next() {
    for is_named in [true, false] {
        let folder = tempdir().unwrap();
        let (writer, mut rings) = pair(folder.path());
        fill(&writer);
        writer.append(&Lane::default(), &span(2, if is_named { 0 } else { flag::LINKS }), 1);
        read(&mut rings, &mut BTreeSet::new());
        drop(rings);
        assert_eq!(drain(&mut open(folder.path())), ids([1, 2]).filter(|_| is_named));
    }
}

#[test]
fn every_trace_that_threads_write_is_kept_or_named_while_the_agent_reads() {
    let folder = tempdir().unwrap();
    let (writer, mut rings) = pair(folder.path());
    for round in 0..20 {
        let (mut seen, traces) = (BTreeSet::new(), round * SLOTS + 2..round * SLOTS + SLOTS / 8);
        let mut read_once = || {
            let named = read(&mut rings, &mut seen).unwrap();
            seen.extend(named);
            rings.commit();
        };
        fill(&writer);
        std::thread::scope(|scope| {
            let write = || traces.clone().for_each(|trace| _ = append(&writer, trace));
            let threads = [(); 4].map(|()| scope.spawn(write));
            while !threads.iter().all(|thread| thread.is_finished()) {
                read_once();
            }
        });
        read_once();
        assert_eq!(Some(seen), ids(traces.chain([1])));
    }
}
