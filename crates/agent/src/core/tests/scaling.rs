//! The agent's work on one large trace follows its size. Each test counts steps at one size and at ten times that.

use backtrail_model::record::{LOOSE_VISIT, flag};
use backtrail_model::work::steps_of;

use super::relays::{EXPORTED, export, quote};
use super::*;

const TASKS: u64 = 1_000;
const POOL_BYTES: usize = 32 << 20;
const AUTOMATIC_ENTRY: u8 = flag::AUTOMATIC | flag::ENTRY;

#[track_caller]
fn assert_linear(steps: impl Fn(u64) -> u64) {
    let (few, many) = (steps(TASKS), steps(10 * TASKS));
    assert!(few > 0 && many <= 12 * few, "{few} steps, and {many} at ten times the size");
}

/// A worker that has done all of a trace's tasks but the last tenth.
fn worker(feed: Feed, tasks: u64) -> Rig {
    let mut rig = Rig::new(POOL_BYTES);
    let ends = (1..=tasks / 10 * 9).map(|task| [begin(1, task, AUTOMATIC_ENTRY), end(1, task)].concat());
    let open = (tasks / 10 * 9 + 1..=tasks).map(|task| begin(1, task, AUTOMATIC_ENTRY));
    rig.ingest(Batch { records: &ends.chain(open).collect::<Vec<_>>().concat(), ..Batch::new(feed) });
    rig
}

#[test]
fn a_death_inside_a_large_trace() {
    assert_linear(|tasks| {
        let mut rig = worker(PROCESS, tasks);
        let steps = steps_of(|| rig.ingest(Batch { closed: true, ..Batch::new(PROCESS) }));
        assert_eq!(rig.counts(Class::Error).fired, tasks / 10);
        steps
    });
}

#[test]
fn tasks_that_hang_inside_a_large_trace() {
    for feed in [PROCESS, Feed::Exporter { delay_ms: 1 }] {
        assert_linear(|tasks| {
            let mut rig = worker(feed, tasks);
            let steps = steps_of(|| rig.wait(HORIZON_MS / 2 + 2_000));
            assert_eq!(rig.counts(Class::Slow).fired, tasks / 10);
            steps
        });
    }
}

#[test]
fn many_visits_of_one_trace_that_are_open_at_once() {
    assert_linear(|tasks| {
        let mut rig = Rig::new(POOL_BYTES);
        let records: Vec<_> =
            (1..=tasks).map(|task| begin(1, task, 0)).chain((1..=tasks).map(|task| end(1, task))).collect();
        let steps = steps_of(|| rig.record(&records));
        assert!(!rig.agent.visits.is_running(id(1)));
        steps
    });
}

#[test]
fn replies_from_many_hosts_to_a_pinned_trace() {
    assert_linear(|tasks| {
        let mut rig = Rig::new(POOL_BYTES);
        rig.fire(1, Class::Error);
        let reply = |host| {
            let trail = [b"1", &Crumb::new(HostId(host), Epoch(1)).to_text()[..]].concat();
            record(1, 1, 0, Body::Reply { number: host as u32, trail: &trail })
        };
        let steps = steps_of(|| rig.record(&(1..=tasks / 4).chain(1..=tasks / 4).map(reply).collect::<Vec<_>>()));
        assert_eq!(rig.agent.pins.get(KEY.hash(id(1))).unwrap().learnt.crumbs.len() as u64, tasks / 4);
        steps
    });
}

#[test]
fn new_sources_beside_a_pinned_trace_that_grows() {
    assert_linear(|tasks| {
        let mut rig = Rig::new(POOL_BYTES);
        rig.fire(1, Class::Error);
        steps_of(|| {
            for round in 0..tasks / 100 {
                rig.record(&(0..1_000).map(|number| span(1, round * 1_000 + number, 200)).collect::<Vec<_>>());
                rig.wait(1_001);
                // Each takes over half of the table, so room is made for it.
                let sources = &[Source { resource: vec![round as u8; 300 << 10], ..source("pod") }];
                rig.agent.ingest(rig.now, &Batch { sources, ..Batch::new(Feed::Exporter { delay_ms: 1 }) });
            }
        })
    });
}

/// A stock SDK's client span of the job in trace 1, which does not say where its parent is.
fn jobs_call(number: u64) -> Vec<u8> {
    record(1, LOOSE_VISIT, flag::AUTOMATIC | flag::REPEATABLE, Body::Span(&quote(10 + number, 3, 7, &[])))
}

#[test]
fn a_long_jobs_spans_among_others_after_a_restart() {
    assert_linear(|tasks| {
        let mut rig = Rig::new(POOL_BYTES);
        export(&mut rig, &Vec::from_iter((0..tasks).map(jobs_call)));
        rig.wait(30_000);
        let mut rig = rig.restart();
        let served = |trace| record(trace, LOOSE_VISIT, EXPORTED, Body::Span(&quote(2, 2, 0, &[])));
        let later = Vec::from_iter((tasks..tasks + tasks / 20).flat_map(|number| [jobs_call(number), served(number)]));
        steps_of(|| export(&mut rig, &later))
    });
}

#[test]
fn a_long_jobs_calls_that_may_be_a_proxys() {
    assert_linear(|tasks| {
        let mut rig = Rig::new(POOL_BYTES);
        export(&mut rig, &Vec::from_iter((0..2 * tasks).map(jobs_call)));
        steps_of(|| {
            for number in 2 * tasks..2 * tasks + tasks / 100 {
                export(&mut rig, &[jobs_call(number)]);
                rig.wait(250);
            }
            rig.wait(30_000);
        })
    });
}
