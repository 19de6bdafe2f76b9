//! Visits that are open when their process dies.

use std::collections::HashMap;
use std::sync::mpsc;
use std::time::Duration;

use backtrail_sdk::{Inbound, Recorder, TraceId};

use crate::inputs::overwrite;
use crate::support::{AgentProcess, Seen, become_agent_if_asked, coordinator, eventually};

#[test]
fn visits_that_are_open_in_an_older_copy_fire_no_error() {
    become_agent_if_asked();
    let (folder, (sender, offers)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let coordinator = coordinator(Duration::ZERO, Default::default(), move |event| {
        if let Seen::Offer(trace, is_undecided) = event {
            _ = sender.send((trace, is_undecided));
        }
    });
    let start = || {
        let agent = AgentProcess::start(
            &["visits_that_are_open_in_an_older"],
            folder.path(),
            coordinator,
            &["--pool-size=1MiB"],
        );
        agent.wait_until_ready();
        agent
    };
    let (pool, copy) = (folder.path().join("pool"), folder.path().join("copy"));
    let recorder = Recorder::builder("rates").data_dir(folder.path()).build().unwrap();
    let visit = recorder.visit("quote", Inbound::default());
    // An agent has drained its rings by the time that it is ready.
    drop(start());
    overwrite(&pool, &copy);
    drop(visit);
    drop(start());
    overwrite(&copy, &pool);
    drop(start());
    let agent = start();
    let open = recorder.visit("quote", Inbound::default());
    drop(recorder);
    eventually("the process has ended", || agent.metric("rings") == 0.0);
    let fired = ["error", "slow"].map(|class| agent.metric(&format!("triggers_fired_total{{class=\"{class}\"}}")));
    assert_eq!(fired, [2.0, 0.0], "one crash, and one outcome that the copy lacks");
    let mut is_undecided = HashMap::new();
    while is_undecided.len() < 2 {
        is_undecided.extend([offers.recv_timeout(Duration::from_secs(60)).unwrap()]);
    }
    assert!(!is_undecided[&open.trace_id()] && is_undecided.values().any(|&it| it), "only the crash is an error");
    drop(open);
}

#[test]
fn a_death_fires_for_a_visit_that_has_been_quiet_since_its_pool_was_lost() {
    become_agent_if_asked();
    for loss in ["the pool", "the folder", "a full ring"] {
        let (sender, collected) = mpsc::channel();
        let coordinator = coordinator(Duration::ZERO, Default::default(), move |event| {
            if let Seen::Trace(trace, ..) = event {
                let _ = sender.send(trace);
            }
        });
        let parent = tempfile::tempdir().unwrap();
        let folder = parent.path().join("data");
        let start = || {
            let test = ["a_death_fires_for_a_visit_that_has_been_quiet"];
            let agent = AgentProcess::start(&test, &folder, coordinator, &["--pool-size=1MiB"]);
            agent.wait_until_ready();
            agent
        };
        let recorder = Recorder::builder("rates").data_dir(&folder).ring_bytes(64 << 10).build().unwrap();
        let filler = recorder.visit("filler", Inbound::default());
        if loss == "a full ring" {
            (0..2_000).for_each(|_| drop(filler.span("")));
        }
        let [open, ended] = [1, 2].map(|trace| recorder.visit(&"x".repeat(200), Inbound::root(TraceId::from(trace))));
        drop(start());
        drop((ended, filler));
        match loss {
            "the pool" => std::fs::remove_file(folder.join("pool")).unwrap(),
            "the folder" => {
                std::fs::rename(&folder, parent.path().join("lost")).unwrap();
                eventually("the ring is replaced", || !recorder.is_attached());
            }
            _ => {}
        }
        drop(recorder);
        let agent = start();
        eventually("the process has ended", || agent.metric("rings") == 0.0);
        assert_eq!(agent.metric("triggers_fired_total{class=\"error\"}"), 1.0, "{loss}");
        assert_eq!(collected.recv_timeout(Duration::from_secs(60)), Ok(TraceId::from(1)), "{loss}");
        drop(open);
    }
}
