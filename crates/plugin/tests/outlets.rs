//! What a plug-in's ring does when it is full, removed, emptied or left behind.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use backtrail_model::record::{Body, records};
use backtrail_model::{Class, Epoch, Source};
use backtrail_plugin::{Attributes, Finished, Ids, Kind, Origin, Outlet, Place, Role, Scope, Start, Trail};
use backtrail_ring::{RINGS_FOLDER, Rings};
use tempfile::TempDir;

/// Sizes of spans and how many of each, which leave no room in a ring, and none in its reserve.
const FILL_RING: [(usize, u64); 4] = [(1 << 20, 48), (1 << 15, 1024), (1 << 10, 2048), (0, 4096)];
const FILL_RESERVE: [(usize, u64); 2] = [(1 << 15, 128), (0, 1024)];

struct Process {
    data_dir: TempDir,
    origin: Arc<Origin>,
    outlet: Arc<Outlet>,
}

/// What an agent finds.
#[derive(Default)]
struct Found {
    span_sources: Vec<Source>,
    /// The trace of each span, and of each End.
    spans: Vec<u128>,
    ends: Vec<u128>,
    dropped: u64,
    triggers: Vec<(u128, Class)>,
    open_at_death: Vec<u128>,
}

fn origin(scope: &str) -> Arc<Origin> {
    let long = "x".repeat(2000);
    let resource = [("service.name", "rates".into()), ("process.command_line", (&long).into())];
    Origin::new(&resource, "", Scope { name: scope, ..Scope::default() }).into()
}

impl Process {
    fn new() -> Self {
        let (data_dir, origin) = (tempfile::tempdir().unwrap(), origin("test"));
        Self { outlet: Outlet::shared(data_dir.path(), &origin).unwrap().into(), data_dir, origin }
    }

    fn start(&self, trace: u128) -> Place {
        let (ids, kind) = (Ids { trace: trace.into(), ..Ids::default() }, Some(Kind::Server));
        let start = Start {
            ids,
            name: "GET",
            kind,
            unix_ns: 1,
            origin: &self.origin,
            takes_request: true,
            trail: Trail::default(),
        };
        Place::start(&start, None, &mut || Some(self.outlet.clone()))
    }

    fn end(&self, place: Place, attributes: Attributes<'_>) {
        place.record(&Finished { id: place.ids.span, name: "GET", attributes, ..Finished::default() }, &self.origin);
    }

    /// Returns the number of records written.
    fn flood(&self, sizes: &[(usize, u64)], code: i64) -> u64 {
        for &(size, count) in sizes {
            for number in 0..count {
                let bytes = vec![number as u8; size];
                self.end(self.start(1), &[("bytes", bytes.as_slice().into()), ("http.status_code", code.into())]);
            }
        }
        sizes.iter().map(|(_, count)| 3 * count).sum()
    }

    fn ring(&self) -> PathBuf {
        fs::read_dir(self.data_dir.path().join(RINGS_FOLDER)).unwrap().next().unwrap().unwrap().path()
    }

    fn die(self) -> Found {
        drop(self.outlet);
        let (mut rings, mut found) =
            (Rings::open(self.data_dir.path(), "host", Epoch(1), 0).unwrap(), Found::default());
        rings.drain(Instant::now(), 1, |batch| {
            for (record, _) in records(batch.records).flatten() {
                let trace = u128::from_be_bytes(record.header.trace.0);
                match record.body {
                    Body::Templated { .. } => {
                        found.span_sources.push(batch.sources[record.header.source as usize].clone());
                        found.spans.push(trace);
                    }
                    Body::End { .. } => found.ends.push(trace),
                    _ => {}
                }
            }
            found.dropped += batch.dropped_records;
            found.triggers.extend(batch.triggers.iter().map(|fired| (u128::from_be_bytes(fired.trace.0), fired.class)));
            found.open_at_death.extend(batch.open_visits.iter().map(|(trace, _)| u128::from_be_bytes(trace.0)));
        });
        found.triggers.sort();
        found
    }
}

#[test]
fn a_full_ring_keeps_room_for_the_spans_and_ends_of_requests_that_fire() {
    let process = Process::new();
    process.flood(&FILL_RING, 200);
    for code in [200, 503] {
        let large = vec![code as u8; 3 << 20];
        process.end(process.start(code as u128), &[("http.status_code", code.into()), ("bytes", large[..].into())]);
    }
    let cancelled = process.start(7);
    cancelled.marks().role = Role::Cancelled;
    process.end(cancelled, &[]);
    process.end(process.start(8), &[]);
    let mut found = process.die();
    for traces in [&mut found.spans, &mut found.ends] {
        traces.retain(|&trace| trace != 1);
        assert_eq!(traces, &[503, 7]);
    }
    assert_eq!(found.triggers, [], "the agent judges the spans that it gets");
}

#[test]
fn a_full_ring_counts_its_drops_and_still_fires_for_failures_and_a_death() {
    let process = Process::new();
    let written = process.flood(&FILL_RING, 200) + process.flood(&FILL_RESERVE, 500);
    // A span that is smaller than the flood's last might still fit.
    let padding = ("padding", [0u8; 256][..].into());
    for code in [200, 503] {
        process.end(process.start(code as u128), &[("http.status_code", code.into()), padding]);
    }
    let cancelled = process.start(7);
    cancelled.marks().role = Role::Cancelled;
    process.end(cancelled, &[padding]);
    process.start(9);
    let mut found = process.die();
    // Only the flood's trace fails more than once.
    found.triggers.dedup_by(|next, last| next == last && next.0 == 1);
    assert!((10..written).contains(&found.dropped), "{}", found.dropped);
    assert_eq!(found.triggers, [(1, Class::Error), (7, Class::Slow), (503, Class::Error)]);
    assert_eq!(found.open_at_death, [9]);
}

#[test]
fn a_removed_ring_is_replaced_with_its_records_and_its_open_visits() {
    let process = Process::new();
    let [ended, ends_later, _] = [1, 2, 3].map(|trace| process.start(trace));
    process.end(ended, &[]);
    fs::remove_file(process.ring()).unwrap();
    process.outlet.maintain().unwrap();
    process.end(ends_later, &[]);
    let found = process.die();
    assert_eq!((found.span_sources.len(), found.dropped, found.open_at_death), (2, 0, vec![3]));
}

#[test]
fn an_emptied_ring_is_replaced_and_counts_as_a_loss() {
    let process = Process::new();
    process.end(process.start(1), &[]);
    fs::File::create(process.ring()).unwrap();
    process.outlet.maintain().unwrap();
    process.end(process.start(2), &[]);
    let found = process.die();
    assert_eq!((found.span_sources.len(), found.dropped), (1, 1));
}

#[test]
fn a_quiet_process_takes_little_memory_and_many_that_no_agent_has_read_are_kept() {
    let mut process = Process::new();
    process.end(process.start(1), &[]);
    assert!(process.ring().metadata().unwrap().blocks() * 512 < 8 << 20);
    for trace in 2..=40 {
        process.outlet = Outlet::shared(process.data_dir.path(), &process.origin).unwrap().into();
        process.end(process.start(trace), &[]);
    }
    let found = process.die();
    assert_eq!((found.span_sources.len(), found.dropped), (40, 0));
}

#[test]
fn hundreds_of_scopes_share_a_large_resource_and_further_ones_lose_no_span() {
    let mut process = Process::new();
    for number in 0..2000 {
        process.origin = origin(&format!("application.module{number}"));
        process.end(process.start(1), &[]);
    }
    let sources = process.die().span_sources;
    assert!(sources.len() == 2000 && sources.iter().all(|source| source.resource.len() > 2000));
    assert!(sources[..500].windows(2).all(|pair| pair[0].scope != pair[1].scope));
}
