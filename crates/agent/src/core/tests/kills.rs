//! The agent is killed in the middle of each of its writes to the pool, and its pool is damaged at random.

use std::collections::BTreeMap;

use super::*;

/// One transaction of a seeded workload, as a ring would hand it over again after a kill.
struct Step {
    records: Vec<(u64, Vec<u8>)>,
    triggers: Vec<Fired>,
    stores: Option<u64>,
}

/// Enough for several laps of the smallest pool, with large records, and with steps larger than the hot slots.
fn workload(seed: u64) -> Vec<Step> {
    let mut random = SmallRng::seed_from_u64(seed);
    let step = |step: u64| {
        let count = if step % 16 == 15 { 60 } else { random.random_range(0..12) };
        let mut record = |number| {
            let trace = 1 + step + random.random_range(0..4);
            let len = if random.random_ratio(1, 25) { 6_000 } else { random.random_range(10..1_500) };
            (trace, span(trace, step << 8 | number, len))
        };
        let records = (0..count).map(&mut record).collect();
        let triggers = Vec::from_iter(step.is_multiple_of(8).then(|| fired(step + 1, Class::Error)));
        Step { records, triggers, stores: (step % 16 == 12).then(|| step - 3) }
    };
    (0..64).map(step).collect()
}

fn play(rig: &mut Rig, step: &Step, receipt: u64) {
    let records: Vec<u8> = step.records.iter().flat_map(|(_, bytes)| bytes).copied().collect();
    let sources = [source("rates")];
    rig.agent.ingest(
        rig.now,
        &Batch { sources: &sources, records: &records, triggers: &step.triggers, ..Batch::new(PROCESS) },
    );
    if let Some(trace) = step.stores {
        rig.agent.receive(rig.now, 0, ToAgent::Release { trace: id(trace), ticket: None, outcome: Outcome::Closed });
    }
    rig.agent.set_receipt(receipt);
    rig.advance();
    rig.now.ms += 100;
}

/// The pool has exactly the first `done` steps: pinned traces whole, and others whole or marked as evicted.
fn check(rig: &mut Rig, done: &[Step]) {
    let mut expected = BTreeMap::<u64, Vec<u8>>::from_iter((1..70).map(|trace| (trace, Vec::new())));
    done.iter()
        .flat_map(|step| &step.records)
        .for_each(|(trace, bytes)| expected.get_mut(trace).unwrap().extend(bytes));
    let flagged: Vec<TraceId> = done.iter().flat_map(|step| &step.triggers).map(|fired| fired.trace).collect();
    let closed: Vec<u64> = done.iter().filter_map(|step| step.stores).collect();
    let counts = Counts { fired: flagged.len() as u64, merged: closed.len() as u64, ..Counts::default() };
    assert_eq!(rig.counts(Class::Error), counts);
    for (trace, bytes) in expected {
        let pinned = flagged.contains(&id(trace)) && !closed.contains(&trace);
        assert_eq!(rig.is_pinned(trace), pinned, "trace {trace}");
        let (stream, evicted) = rig.pull(1, trace);
        let (got, wanted) = (sorted_records(&stream), sorted_records(&bytes));
        assert!(got.windows(2).all(|pair| pair[0] != pair[1]), "trace {trace} has a duplicate");
        assert!(got.iter().all(|record| wanted.contains(record)), "trace {trace} has an uncommitted record");
        assert!(got == wanted || evicted && !pinned, "trace {trace} lost a record");
        assert!(!(pinned && evicted), "trace {trace}");
        rig.release(1, trace, Outcome::Refused { class: Class::Slow, reason: RefusalReason::Overload });
    }
}

pub fn copy_of(bytes: &[u8]) -> Memory {
    let mut memory = Memory::anonymous(bytes.len()).unwrap();
    memory.write(0, bytes);
    memory
}

#[test]
fn a_kill_during_any_write_loses_and_duplicates_nothing() {
    let steps = workload(1);
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let mut kills = 0;
    for (place, step) in steps.iter().enumerate() {
        let (before, now) = (rig.agent.pool.memory.read(0, MIN_POOL_BYTES).to_vec(), rig.now);
        for write in 1.. {
            let mut victim = Rig::open(copy_of(&before), now);
            // One step before, so that the kill finds an open block that has committed records.
            victim.record(&[span(1 << 20, 0, 30)]);
            let fuse = &mut victim.agent.pool.memory.fuse;
            fuse.blows_at = fuse.writes + write;
            play(&mut victim, step, place as u64 + 1);
            let Some(remains) = victim.agent.pool.memory.fuse.remains.take() else { break };
            let mut heir = Rig::open(copy_of(&remains), victim.now);
            assert_eq!(heir.agent.replaced(), None);
            let done = heir.agent.receipt() as usize;
            assert!(done == place || done == place + 1);
            if write % 2 == 0 && done == place {
                play(&mut heir, step, place as u64 + 1);
                heir = heir.restart();
            }
            let done = heir.agent.receipt() as usize;
            assert_eq!(heir.pull(2, 1 << 20).0, span(1 << 20, 0, 30));
            check(&mut heir, &steps[..done]);
            kills += 1;
        }
        play(&mut rig, step, place as u64 + 1);
    }
    assert!(kills > 3_000 && rig.agent.status().evicting, "{kills}");
}

#[test]
fn a_transaction_that_laps_the_whole_pool_is_undone_too() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[span(1, 0, 300), span(2, 0, 300)]);
    rig.fire(1, Class::Error);
    let flood: Vec<u8> =
        (1..3_000).flat_map(|number| span(if number % 100 == 1 { 1 } else { 3 }, number, 300)).collect();
    rig.agent.ingest(rig.now, &Batch { sources: &[source("rates")], records: &flood, ..Batch::new(PROCESS) });
    rig = rig.restart();
    assert_eq!([rig.pull(0, 1), rig.pull(0, 2)], [(span(1, 0, 300), false), (vec![], true)]);
}

#[test]
fn a_pool_is_kept_only_by_the_same_host_in_the_same_boot() {
    let others = [Settings { name: "other".into(), ..settings(5) }, Settings { boot: 1, ..settings(5) }];
    for settings in others {
        let rig = Rig::new(MIN_POOL_BYTES);
        let (epoch, rig) = (rig.agent.epoch(), rig.restart());
        assert_eq!(rig.agent.epoch(), epoch);
        let agent = Agent::open(settings, rig.agent.into_memory(), rig.now);
        assert_eq!((agent.replaced(), agent.epoch()), (Some(Unusable::Foreign), Epoch(5)));
    }
}

#[test]
fn a_damaged_pool_never_panics_and_is_replaced_when_the_damage_shows() {
    let (steps, mut rig) = (workload(2), Rig::new(MIN_POOL_BYTES));
    steps.iter().zip(1..).for_each(|(step, receipt)| play(&mut rig, step, receipt));
    let (sound, mut random) = (rig.agent.pool.memory.read(0, MIN_POOL_BYTES).to_vec(), SmallRng::seed_from_u64(3));
    let mut replaced = 0;
    for round in 0..1_500 {
        let mut damaged = sound.clone();
        for _ in 0..3 {
            damaged[random.random_range(0..[1_100, 4_000, MIN_POOL_BYTES][round % 3])] = random.random();
        }
        let mut heir = Rig::open(copy_of(&damaged), rig.now);
        assert_eq!(heir.agent.replaced().is_some(), heir.agent.epoch() != rig.agent.epoch());
        replaced += usize::from(heir.agent.replaced().is_some());
        heir.fill(40_000);
        heir.record(&[span(1 << 20, 0, 100)]);
        // The damage may have changed the old source, which gives this one another number.
        assert_eq!(heir.pull(0, 1 << 20).0[8..], span(1 << 20, 0, 100)[8..]);
    }
    assert!(replaced > 200, "{replaced}");
}

#[test]
fn mangled_batches_never_panic_and_never_reach_another_trace() {
    let (mut rig, mut random) = (Rig::new(1 << 20), SmallRng::seed_from_u64(4));
    rig.record(&[span(1 << 20, 0, 100)]);
    rig.fire(1 << 20, Class::Manual);
    for round in 0..20_000 {
        let mut records = [begin(1, round, 3), span(1, round, 40), end(1, round)].concat();
        let place = random.random_range(0..records.len());
        records[place] = random.random();
        rig.ingest(Batch { records: &records, ..Batch::new(PROCESS) });
        rig.sent.clear();
    }
    rig = rig.restart();
    assert_eq!(rig.pull(0, 1 << 20), (span(1 << 20, 0, 100), false));
}

#[test]
fn a_pinned_request_whose_hang_falls_due_while_no_agent_runs_fires_once() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.receive(0, ToAgent::ClusterVersion(Version::NEWEST));
    rig.record(&[begin(1, 1, backtrail_model::record::flag::AUTOMATIC | backtrail_model::record::flag::ENTRY)]);
    rig.store(1, Class::Slow, None);
    rig.wait(HORIZON_MS / 2 - 3_000);
    for _ in 0..2 {
        rig.now.ms += 6_000;
        rig = rig.restart();
        rig.wait(4_000);
        assert_eq!(rig.counts(Class::Slow).fired, 1);
    }
}
