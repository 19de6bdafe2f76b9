//! Agents that are killed at random moments, under load.

use std::collections::HashMap;
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use backtrail_sdk::Class;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::inputs::{REASON, recorder, request, spans};
use crate::support::{AgentProcess, Seen, become_agent_if_asked, coordinator, eventually};

#[test]
fn kills_at_random_moments_lose_and_duplicate_no_span_and_no_trigger() {
    become_agent_if_asked();
    const THIS_TEST: &[&str] = &["kills_at_random_moments"];
    let (folder, collected) = (tempfile::tempdir().unwrap(), Arc::new(Mutex::new(HashMap::new())));
    let seen = collected.clone();
    let coordinator = coordinator(Duration::from_millis(2), Default::default(), move |event| {
        if let Seen::Trace(trace, stream, evicted) = event {
            seen.lock().unwrap().entry(trace).or_insert_with(Vec::new).push((spans(stream), evicted));
        }
    });
    let start = || AgentProcess::start(THIS_TEST, folder.path(), coordinator, &["--pool-size=16MiB"]);
    let (recorder, done, mut random) = (recorder(folder.path()), AtomicBool::new(false), SmallRng::seed_from_u64(1));
    // On a busy machine no agent may store anything before its kill, so the pool must have room to pin every round's triggers.
    let allowed = Mutex::new(0);
    let flagged = std::thread::scope(|scope| {
        let load = scope.spawn(|| {
            let mut flagged = 0;
            while !done.load(Ordering::Relaxed) {
                if flagged < *allowed.lock().unwrap() {
                    flagged += 1;
                    (0..10).for_each(|place| request(&recorder, (flagged * 10 + place).into(), "n"));
                    assert!(recorder.trigger((flagged * 10).into(), Class::Error, REASON));
                }
                std::thread::sleep(Duration::from_millis(1));
            }
            flagged
        });
        for round in 0..60 {
            *allowed.lock().unwrap() += 130;
            let agent = start();
            if round % 3 > 0 {
                agent.wait_until_ready();
            }
            std::thread::sleep(Duration::from_micros(random.random_range(0..40_000)));
        }
        done.store(true, Ordering::Relaxed);
        load.join().unwrap()
    });
    let agent = start();
    agent.wait_until_ready();
    let outcomes = || agent.metric("triggers_stored_total") + agent.metric("triggers_refused_total");
    eventually("every trigger has an outcome", || outcomes() >= flagged as f64);
    assert_eq!(agent.metric("triggers_refused_total"), 0.0, "of {flagged}");
    let totals = ["triggers_fired_total", "triggers_stored_total", "pins", "dropped_records_total"];
    assert_eq!(totals.map(|name| agent.metric(name)), [flagged as f64, flagged as f64, 0.0, 0.0]);
    let collected = collected.lock().unwrap();
    assert_eq!(collected.len() as u128, flagged);
    assert!(collected.values().flatten().all(|&outcome| outcome == (2, false)));
}

#[test]
fn kills_with_a_full_table_of_pins_leave_every_trigger_stored_or_refused() {
    become_agent_if_asked();
    const FLAGGED: u128 = 3_000;
    let (folder, collected) = (tempfile::tempdir().unwrap(), Arc::new(Mutex::new(HashMap::new())));
    let (seen, mute) = (collected.clone(), TcpListener::bind("127.0.0.1:0").unwrap());
    let start = |to| AgentProcess::start(&["kills_with_a_full_table"], folder.path(), to, &["--pool-size=2MiB"]);
    let (recorder, mut random) = (recorder(folder.path()), SmallRng::seed_from_u64(1));
    let collecting = coordinator(Duration::from_millis(2), Default::default(), move |event| {
        if let Seen::Trace(trace, stream, evicted) = event {
            seen.lock().unwrap().entry(trace).or_insert_with(Vec::new).push((spans(stream), evicted));
        }
    });
    for round in Vec::from_iter(1..=FLAGGED).chunks(100) {
        let agent = start(mute.local_addr().unwrap());
        eventually("the agent runs", || agent.request("GET", "/metrics").is_some());
        eventually("it has read the earlier rounds", || agent.metric("triggers_fired_total") >= (round[0] - 1) as f64);
        for &trace in round {
            request(&recorder, trace.into(), "n");
            recorder.trigger(trace.into(), Class::Error, REASON);
        }
        std::thread::sleep(Duration::from_micros(random.random_range(0..60_000)));
    }
    // Each of these agents is killed as soon as one more of its pinned traces has been collected.
    let collections = || collected.lock().unwrap().values().map(Vec::len).sum::<usize>();
    for _ in 0..5 {
        let (before, agent) = (collections(), start(collecting));
        agent.wait_until_ready();
        eventually("a trace is collected", || collections() > before || agent.metric("pins") == 0.0);
    }
    let agent = start(collecting);
    agent.wait_until_ready();
    let outcomes = || ["triggers_stored_total", "triggers_refused_total"].map(|name| agent.metric(name));
    eventually("every trigger has an outcome", || outcomes().iter().sum::<f64>() >= FLAGGED as f64);
    let ([stored, refused], collected) = (outcomes(), collected.lock().unwrap());
    assert_eq!([stored + refused, agent.metric("triggers_fired_total")], [FLAGGED as f64; 2]);
    assert!(refused > 0.0 && stored > 0.0 && collected.len() == stored as usize, "{stored} stored");
    assert!(collected.values().flatten().all(|&outcome| outcome == (2, false)));
}
