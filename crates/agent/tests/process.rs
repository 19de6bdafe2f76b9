//! The agent as a real process, fed by the real SDK and over OTLP.

mod support;

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use backtrail_model::record::{Body, Header, Record, flag, records};
use backtrail_model::tier::{Identity, Tier};
use backtrail_ring::{Lane, Writer};
use backtrail_sdk::{Class, Inbound, Reason, Recorder, TraceId};
use backtrail_wire::frame::Codec;
use backtrail_wire::link::ToAgent;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use support::{ALWAYS_SLOW, AgentProcess, Seen, become_agent_if_asked, coordinator, eventually};

const REASON: Reason<'_> = Reason { operation: "", error: "" };

fn recorder(data_dir: &std::path::Path) -> Recorder {
    Recorder::builder("rates").data_dir(data_dir).automatic_triggers(false).build().unwrap()
}

fn request(recorder: &Recorder, trace: TraceId, note: &str) {
    let mut visit = recorder.visit("GET /", Inbound::root(trace));
    visit.attribute("note", note);
    visit.span("child").attribute("filler", "x".repeat(400).as_str());
}

fn spans(stream: &[u8]) -> usize {
    records(stream).filter(|record| matches!(record.unwrap().0.body, Body::Span(_))).count()
}

fn terminate(agent: &mut AgentProcess) {
    kill_process(Pid::from_child(&agent.child), Signal::TERM).unwrap();
    assert!(agent.child.wait().unwrap().success());
}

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
    for round in Vec::from_iter(1..=FLAGGED).chunks(100) {
        let agent = start(mute.local_addr().unwrap());
        eventually("the agent runs", || agent.request("GET", "/metrics").is_some());
        for &trace in round {
            request(&recorder, trace.into(), "n");
            recorder.trigger(trace.into(), Class::Error, REASON);
        }
        std::thread::sleep(Duration::from_micros(random.random_range(0..60_000)));
    }
    let agent = start(coordinator(Duration::ZERO, Default::default(), move |event| {
        if let Seen::Trace(trace, stream, evicted) = event {
            seen.lock().unwrap().insert(trace, (spans(stream), evicted));
        }
    }));
    agent.wait_until_ready();
    let outcomes = || ["triggers_stored_total", "triggers_refused_total"].map(|name| agent.metric(name));
    eventually("every trigger has an outcome", || outcomes().iter().sum::<f64>() >= FLAGGED as f64);
    let ([stored, refused], collected) = (outcomes(), collected.lock().unwrap());
    assert_eq!([stored + refused, agent.metric("triggers_fired_total")], [FLAGGED as f64; 2]);
    assert!(refused > 0.0 && stored > 0.0 && collected.len() == stored as usize, "{stored} stored");
    assert!(collected.values().all(|&(spans, evicted)| spans == 2 || evicted));
}

#[test]
fn a_stop_keeps_the_pool_and_only_leaving_says_goodbye() {
    become_agent_if_asked();
    const THIS_TEST: &[&str] = &["a_stop_keeps_the_pool"];
    let (folder, trace, (sender, events)) = (tempfile::tempdir().unwrap(), TraceId::from(7), mpsc::channel());
    let coordinator = coordinator(Duration::ZERO, Default::default(), move |event| match event {
        Seen::Trace(trace, stream, _) => sender.send(Some((trace, spans(stream)))).unwrap(),
        Seen::Goodbye => sender.send(None).unwrap(),
        Seen::Offer(..) | Seen::Progress | Seen::Status => {}
    });
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    let start = |coordinator| AgentProcess::start(THIS_TEST, folder.path(), coordinator, &["--pool-size=1MiB"]);
    let mut agent = start(mute.local_addr().unwrap());
    eventually("the agent serves", || agent.request("GET", "/api/v1/crumb").is_some());
    assert_eq!(agent.request("GET", "/ready").unwrap().0, 503, "an open port is not yet a coordinator");
    let (crumb, recorder) = (agent.request("GET", "/api/v1/crumb"), recorder(folder.path()));
    request(&recorder, trace, "n");
    assert!(recorder.trigger(trace, Class::Slow, REASON));
    eventually("the trace is pinned", || agent.request("GET", "/api/v1/pins/7").unwrap().0 == 200);
    assert_eq!(["8", "xyz"].map(|id| agent.request("GET", &format!("/api/v1/pins/{id}")).unwrap().0), [404, 400]);
    assert_eq!(folder.path().join("pool").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(!start(coordinator).child.wait().unwrap().success(), "a second agent is refused");
    terminate(&mut agent);

    let mut agent = start(coordinator);
    assert_eq!(events.recv().unwrap(), Some((trace, 2)));
    assert_eq!(agent.request("GET", "/api/v1/crumb"), crumb);
    eventually("the trigger has its outcome", || agent.metric("triggers_stored_total") == 1.0);
    terminate(&mut agent);

    std::fs::remove_file(folder.path().join("pool")).unwrap();
    let mut agent = start(coordinator);
    agent.wait_until_ready();
    assert_ne!(agent.request("GET", "/api/v1/crumb"), crumb);
    request(&recorder, 9.into(), "n");
    assert!(recorder.trigger(9.into(), Class::Slow, REASON));
    assert_eq!(agent.request("POST", "/api/v1/leave").unwrap().0, 202);
    assert!(agent.child.wait().unwrap().success());
    assert_eq!([events.recv().unwrap(), events.recv().unwrap()], [Some((9.into(), 2)), None]);
}

/// The traces that a coordinator has collected when the host says goodbye, which it is told to just after `work`.
fn collected_before_goodbye(this_test: &str, work: impl FnOnce(&Path)) -> Vec<TraceId> {
    become_agent_if_asked();
    let (folder, (sender, events)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let coordinator = coordinator(Duration::ZERO, Default::default(), move |event| match event {
        Seen::Trace(trace, ..) => sender.send(Some(trace)).unwrap(),
        Seen::Goodbye => sender.send(None).unwrap(),
        Seen::Offer(..) | Seen::Progress | Seen::Status => {}
    });
    let mut agent = AgentProcess::start(&[this_test], folder.path(), coordinator, &["--pool-size=1MiB"]);
    agent.wait_until_ready();
    work(folder.path());
    assert_eq!(agent.request("POST", "/api/v1/leave").unwrap().0, 202);
    assert!(agent.child.wait().unwrap().success());
    events.iter().map_while(|trace| trace).collect()
}

#[test]
fn a_host_that_leaves_just_after_its_application_has_died_fires_the_crash() {
    let die = |data_dir: &Path| {
        let _no_spawning = support::SPAWNING.lock().unwrap_or_else(std::sync::PoisonError::into_inner);
        let writer = Writer::create(data_dir, 1 << 20, &Default::default()).unwrap();
        let (header, mut begin) = (Header { trace: 7.into(), visit: 1, source: 0, flags: flag::AUTOMATIC }, Vec::new());
        let body = Body::Begin { start_unix_ns: 1, parent_span: 0, start_boot_ms: 0, trail: b"", operation: b"op" };
        Record { header, body }.append_to(&mut begin);
        writer.append(&Lane::default(), &begin, 1);
        writer.open_visit(&writer.take_visit_slot().unwrap(), header.trace, header.visit);
    };
    // A regular check for deaths can come in time by chance.
    (0..3).for_each(|_| assert_eq!(collected_before_goodbye("a_host_that_leaves_just_after_its_app", die), [7.into()]));
}

#[test]
fn a_host_that_leaves_just_after_its_first_request_waits_for_the_threshold() {
    let run_job = |data_dir: &Path| {
        let recorder = Recorder::builder(ALWAYS_SLOW).data_dir(data_dir).build().unwrap();
        // The first report leaves at once, and the next a second later.
        for (trace, name) in [(7, "import"), (8, "export")] {
            std::thread::sleep(Duration::from_millis(300));
            let _visit = recorder.visit(name, Inbound::root(trace.into()));
            std::thread::sleep(Duration::from_millis(5));
        }
    };
    assert_eq!(collected_before_goodbye("a_host_that_leaves_just_after_its_first", run_job).len(), 2);
}

#[test]
fn the_rules_file_is_reloaded_and_a_bad_one_leaves_the_old_rules() {
    become_agent_if_asked();
    const THIS_TEST: &[&str] = &["the_rules_file_is_reloaded"];
    let (folder, (sender, leaks)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let coordinator = coordinator(Duration::ZERO, Default::default(), move |event| {
        if let Seen::Trace(_, stream, _) = event {
            sender.send(stream.windows(6).any(|text| text == b"secret")).unwrap();
        }
    });
    let (rules, recorder) = (folder.path().join("rules.toml"), recorder(folder.path()));
    let flags = ["--pool-size=1MiB", &format!("--rules={}", rules.display())];
    let start = || AgentProcess::start(THIS_TEST, folder.path(), coordinator, &flags);
    assert!(!start().child.wait().unwrap().success(), "it does not start without its rules");
    std::fs::write(&rules, "redact = [\"note\"]").unwrap();
    let agent = start();
    agent.wait_until_ready();
    for (trace, text, rejected, leaked) in [(1, "redact = oops", 1.0, false), (2, "redact = [\"other\"]", 0.0, true)] {
        std::fs::write(&rules, text).unwrap();
        eventually("the file has been read", || agent.metric("rules_rejected") == rejected);
        request(&recorder, trace.into(), "secret");
        assert!(recorder.trigger(trace.into(), Class::Error, REASON));
        assert_eq!(leaks.recv().unwrap(), leaked);
    }
}

fn text(key: &str, text: &str) -> Value {
    json!({"key": key, "value": {"stringValue": text}})
}

fn span(trace: u64, id: u64, attribute: Value) -> Value {
    json!({"traceId": format!("{trace:032x}"), "spanId": format!("{id:016x}"), "kind": 2, "attributes": [attribute]})
}

/// A request from a pod with a resource of 1 KB, with each span in a scope of its own.
fn from_pod(pod: u64, spans: impl IntoIterator<Item = Value>) -> Value {
    let attributes = [text("service.instance.id", &pod.to_string()), text("k8s.pod.labels", &"x".repeat(1_000))];
    let scopes = spans
        .into_iter()
        .enumerate()
        .map(|(scope, span)| json!({"scope": {"name": scope.to_string()}, "spans": [span]}));
    json!({"resourceSpans": [{"resource": {"attributes": attributes}, "scopeSpans": Vec::from_iter(scopes)}]})
}

#[test]
fn a_failure_is_collected_whole_after_many_pods_have_come_and_gone() {
    become_agent_if_asked();
    let (folder, (sender, traces)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let coordinator = coordinator(Duration::ZERO, Default::default(), move |event| {
        if let Seen::Trace(trace, stream, evicted) = event {
            sender.send((trace, records(stream).count(), evicted)).unwrap();
        }
    });
    let agent = AgentProcess::start(&["a_failure_is_collected"], folder.path(), coordinator, &["--pool-size=64MiB"]);
    agent.wait_until_ready();
    for pod in 1..=400 {
        let status = |id| text("http.response.status_code", if (pod, id) == (400, 10) { "503" } else { "200" });
        assert_eq!(agent.export(&from_pod(pod, (1..=10).map(|id| span(pod, id, status(id))))), json!({}));
    }
    assert_eq!(agent.metric("dropped_records_total"), 0.0);
    assert_eq!(traces.recv_timeout(Duration::from_secs(60)), Ok((TraceId::from(400), 10, false)));
}

#[test]
fn a_host_with_a_stock_sdk_serves_on_when_its_machine_shuts_down() {
    become_agent_if_asked();
    let (folder, (sender, events)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let coordinator = coordinator(Duration::ZERO, Default::default(), move |event| {
        if !matches!(event, Seen::Offer(..) | Seen::Progress | Seen::Status) {
            sender.send(matches!(event, Seen::Trace(..))).unwrap();
        }
    });
    let mut agent =
        AgentProcess::start(&["a_host_with_a_stock_sdk"], folder.path(), coordinator, &["--pool-size=8MiB"]);
    agent.wait_until_ready();
    let request = |trace, status| from_pod(1, [span(trace, 1, text("http.response.status_code", status))]);
    agent.export(&request(1, "200"));
    kill_process(Pid::from_child(&agent.child), Signal::USR1).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    assert!(agent.child.try_wait().unwrap().is_none(), "it left while the SDK could still serve");
    agent.export(&request(2, "503"));
    assert_eq!(events.recv_timeout(Duration::from_secs(60)), Ok(true), "the failure is collected, before any goodbye");
}

#[test]
fn a_span_that_the_pool_cannot_take_is_reported_as_a_partial_success() {
    become_agent_if_asked();
    let (folder, coordinator) = (tempfile::tempdir().unwrap(), coordinator(Duration::ZERO, Default::default(), |_| {}));
    let agent = AgentProcess::start(&["a_span_that_the_pool"], folder.path(), coordinator, &["--pool-size=64MiB"]);
    agent.wait_until_ready();
    let spans = [8 << 20, 10].map(|len| span(1, len, text("body", &"x".repeat(len as usize))));
    let answer = &agent.export(&from_pod(1, spans))["partialSuccess"];
    assert_eq!(answer["rejectedSpans"], "1");
    assert!(answer["errorMessage"].as_str().unwrap().contains("--pool-size"), "{answer}");
    assert_eq!(["otlp_accepted_spans_total", "otlp_rejected_spans_total"].map(|name| agent.metric(name)), [1.0; 2]);
}

#[test]
fn the_pool_and_each_ring_hold_all_their_memory_from_the_start() {
    become_agent_if_asked();
    let (folder, coordinator) = (tempfile::tempdir().unwrap(), coordinator(Duration::ZERO, Default::default(), |_| {}));
    let reserved =
        |path: &std::path::Path| path.metadata().map(|file| (file.len(), file.blocks() * 512 >= file.len())).unwrap();
    // A pool with holes, as an earlier version left it.
    std::fs::File::create(folder.path().join("pool")).unwrap().set_len(8 << 20).unwrap();
    for mebibytes in [8, 16, 4] {
        let size = format!("--pool-size={mebibytes}MiB");
        let agent = AgentProcess::start(&["the_pool_and_each_ring"], folder.path(), coordinator, &[&size]);
        agent.wait_until_ready();
        assert_eq!(reserved(&folder.path().join("pool")), (mebibytes << 20, true));
    }
    let _recorder = recorder(folder.path());
    let ring = folder.path().join("rings").read_dir().unwrap().next().unwrap().unwrap();
    assert!(reserved(&ring.path()).1);
}

#[test]
fn the_agents_wake_ups_do_not_preempt_requests() {
    become_agent_if_asked();
    const THIS_TEST: &[&str] = &["the_agents_wake_ups"];
    /// The place of the scheduling policy among the fields that follow a thread's name.
    const POLICY: usize = 38;
    let (folder, coordinator) = (tempfile::tempdir().unwrap(), coordinator(Duration::ZERO, Default::default(), |_| ()));
    let agent = AgentProcess::start(THIS_TEST, folder.path(), coordinator, &["--pool-size=1MiB"]);
    agent.wait_until_ready();
    let threads = std::fs::read_dir(format!("/proc/{}/task", agent.child.id())).unwrap();
    let mut stats = threads.filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("stat")).ok());
    let batch = libc::SCHED_BATCH.to_string();
    assert!(stats.any(|stat| stat.rsplit(") ").next().unwrap().split(' ').nth(POLICY) == Some(&batch)));
}

#[test]
fn a_busy_agent_does_not_rest_between_the_steps_of_a_relayed_dial() {
    become_agent_if_asked();
    const THIS_TEST: &[&str] = &["a_busy_agent_does_not_rest"];
    let (folder, door) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let hung = TcpListener::bind("127.0.0.1:0").unwrap();
    let agent = AgentProcess::start(THIS_TEST, folder.path(), door.local_addr().unwrap(), &["--pool-size=1MiB"]);
    let ((mut link, _), mut codec) = (door.accept().unwrap(), Codec::default());
    support::greet(&mut link, &mut codec).unwrap();
    link.set_nodelay(true).unwrap();
    let peer = Identity { name: "peer".into(), address: hung.local_addr().unwrap().to_string().into() };
    let mut messages = vec![
        ToAgent::Welcome,
        ToAgent::Rules(Default::default()),
        ToAgent::Tier(Tier { version: 1, members: vec![(peer, 100)] }.into()),
    ];
    // So many frames make the agent rest for 50 ms after each turn.
    std::thread::spawn(move || {
        let mut frame = Vec::new();
        while link.write_all(&std::mem::take(&mut frame)).is_ok() {
            codec.encode(&std::mem::replace(&mut messages, vec![ToAgent::Pong]), false, &mut frame);
            std::thread::sleep(Duration::from_millis(10));
        }
    });
    // An agent that has just had an export still takes exports as it rests, and nothing else.
    let export = || agent.export(&from_pod(1, [span(1, 1, text("note", "n"))]));
    let greets_before_it_takes_exports = |mut relayed: &TcpStream| {
        (0..3).for_each(|_| _ = export());
        relayed.set_nonblocking(true).unwrap();
        relayed.read_exact(&mut [0]).is_ok()
    };
    export();
    // A dial that a stall of the machine has outdated does not keep the agent awake, so not every dial counts.
    let mut in_a_row = 0;
    eventually("four dials in a row go on with no rest", || {
        in_a_row = if greets_before_it_takes_exports(&door.accept().unwrap().0) { in_a_row + 1 } else { 0 };
        in_a_row == 4
    });
}

#[test]
fn an_agent_that_restarts_after_a_bad_edit_keeps_its_last_good_rules() {
    become_agent_if_asked();
    const THIS_TEST: &[&str] = &["an_agent_that_restarts_after_a_bad_edit"];
    let (folder, (sender, streams)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let coordinator = coordinator(Duration::ZERO, Default::default(), move |event| {
        if let Seen::Trace(_, stream, _) = event {
            sender.send(String::from_utf8_lossy(stream).into_owned()).unwrap();
        }
    });
    let start = |name: &str, text: &str| {
        let path = folder.path().join(name);
        std::fs::write(&path, text).unwrap();
        let flags = ["--pool-size=1MiB", &format!("--rules={}", path.display())];
        AgentProcess::start(THIS_TEST, folder.path(), coordinator, &flags)
    };
    start("rules.toml", "redact = ['note']").wait_until_ready();
    assert!(!start("other.toml", "[[rule]").child.wait().unwrap().success(), "no good rules were ever in that file");

    let agent = start("rules.toml", "[[rule]");
    agent.wait_until_ready();
    assert_eq!(agent.metric("rules_rejected"), 1.0);
    let (recorder, trace) = (recorder(folder.path()), TraceId::from(7));
    request(&recorder, trace, "secret");
    assert!(recorder.trigger(trace, Class::Error, REASON));
    let stream = streams.recv().unwrap();
    assert!(stream.contains("[redacted]") && !stream.contains("secret"));
}

#[test]
fn failures_that_a_plug_in_says_it_has_dropped_are_counted_once() {
    become_agent_if_asked();
    let (folder, coordinator) = (tempfile::tempdir().unwrap(), coordinator(Duration::ZERO, Default::default(), |_| {}));
    let agent =
        AgentProcess::start(&["failures_that_a_plug_in_says"], folder.path(), coordinator, &["--pool-size=1MiB"]);
    agent.wait_until_ready();
    for trace in [1, 1, 2] {
        let stamp = serde_json::json!({"key": "backtrail.visit", "value": {"stringValue": "dropped 3"}});
        let note =
            serde_json::json!({"traceId": format!("{trace:032x}"), "spanId": "f".repeat(16), "attributes": [stamp]});
        agent.export(&serde_json::json!({"resourceSpans": [{"scopeSpans": [{"spans": [note]}]}]}));
    }
    assert_eq!(agent.metric("triggers_refused_total"), 6.0);
}

#[test]
fn a_superseded_agent_goes_on_though_a_request_to_it_is_half_sent() {
    become_agent_if_asked();
    let (folder, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let coordinator = listener.local_addr().unwrap();
    let mut agent =
        AgentProcess::start(&["a_superseded_agent_goes_on"], folder.path(), coordinator, &["--pool-size=1MiB"]);
    let (mut link, mut codec, mut frame) = (listener.accept().unwrap().0, Codec::default(), Vec::new());
    let mut half_sent = TcpStream::connect(agent.http).unwrap();
    half_sent.write_all(b"GET /rea").unwrap();
    let first = agent.request("GET", "/api/v1/crumb").unwrap();
    support::greet(&mut link, &mut codec).unwrap();
    codec.encode(&[ToAgent::Superseded], false, &mut frame);
    link.write_all(&frame).unwrap();
    eventually("it has a new epoch", || {
        assert_eq!(agent.child.try_wait().unwrap(), None);
        agent.request("GET", "/api/v1/crumb").is_some_and(|crumb| crumb != first)
    });
}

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

const WHOLE_FOLDER: &[&str] = &["pool", "progress", "progress-twin"];

/// Whether an agent keeps its epoch when these files are copied before it records a request, and each copy is then put
/// back by `restore(copy, file)`.
fn keeps_its_epoch_with_older(files: &[&str], restore: fn(&Path, &Path), this_test: &str) -> bool {
    keeps_its_epoch(files, restore, Witness::None, this_test)
}

/// Who has heard of the pool's lost part, when an agent starts on the copies.
#[derive(PartialEq)]
enum Witness {
    None,
    Coordinator,
    Store,
}

fn keeps_its_epoch(files: &[&str], restore: fn(&Path, &Path), witness: Witness, this_test: &str) -> bool {
    become_agent_if_asked();
    let (folder, reports) = (tempfile::tempdir().unwrap(), Arc::new(AtomicUsize::new(0)));
    let (store, is_store) = (Arc::<support::HeardOf>::default(), witness == Witness::Store);
    let [witnessing, other] = [store.clone(), if is_store { store.clone() } else { Arc::default() }].map(|store| {
        let reports = reports.clone();
        support::coordinator_of(store, Duration::ZERO, Default::default(), move |event| {
            let is_report = matches!((event, is_store), (Seen::Progress, false) | (Seen::Status, true));
            reports.fetch_add(is_report.into(), Ordering::Relaxed);
        })
    });
    let run = |trace: u128| {
        let coordinator = if trace < 3 || witness == Witness::Coordinator { witnessing } else { other };
        let reports_awaited = match (trace, &witness) {
            (2, Witness::Coordinator) => 3,
            (2, Witness::Store) => 1,
            _ => 0,
        };
        let reports_before = reports.load(Ordering::Relaxed);
        let agent = AgentProcess::start(&[this_test], folder.path(), coordinator, &["--pool-size=1MiB"]);
        agent.wait_until_ready();
        let (before, recorder) = (agent.metric("triggers_stored_total"), recorder(folder.path()));
        request(&recorder, trace.into(), "n");
        assert!(recorder.trigger(trace.into(), Class::Error, REASON));
        eventually("the trace is stored", || agent.metric("triggers_stored_total") > before);
        let enough = reports_awaited + if is_store { reports_before } else { reports.load(Ordering::Relaxed) };
        eventually("the coordinator has heard of it", || reports.load(Ordering::Relaxed) >= enough);
        agent.request("GET", "/api/v1/crumb").unwrap()
    };
    let first = run(1);
    let pairs: Vec<_> =
        files.iter().map(|name| folder.path().join(name)).map(|it| (it.with_extension("old"), it)).collect();
    pairs.iter().for_each(|(copy, file)| overwrite(file, copy));
    assert_eq!(run(2), first);
    pairs.iter().for_each(|(copy, file)| restore(copy, file));
    if !is_store {
        store.lock().unwrap().clear();
    }
    run(3) == first
}

#[test]
fn a_write_of_progress_that_a_kill_has_cut_short_keeps_the_epoch() {
    // The kernel has dated the change, and copied nothing.
    let tear = |_: &Path, file: &Path| {
        let bytes = std::fs::read(file).unwrap();
        std::thread::sleep(Duration::from_millis(50));
        std::fs::write(file, bytes).unwrap();
    };
    for name in &WHOLE_FOLDER[1..] {
        assert!(keeps_its_epoch_with_older(&[name], tear, "a_write_of_progress_that_a_kill"));
    }
}

fn overwrite(from: &Path, to: &Path) {
    std::fs::copy(from, to).unwrap();
}

#[test]
fn an_older_copy_of_the_pool_takes_a_new_epoch() {
    assert!(!keeps_its_epoch_with_older(&["pool"], overwrite, "an_older_copy_of_the_pool"));
}

#[test]
fn an_older_copy_that_overwrites_the_whole_folder_takes_a_new_epoch() {
    assert!(!keeps_its_epoch_with_older(WHOLE_FOLDER, overwrite, "an_older_copy_that_overwrites"));
}

#[test]
fn an_older_copy_that_is_moved_in_takes_a_new_epoch() {
    let rename = |from: &Path, to: &Path| std::fs::rename(from, to).unwrap();
    assert!(!keeps_its_epoch_with_older(WHOLE_FOLDER, rename, "an_older_copy_that_is_moved_in"));
}

#[test]
fn an_older_pool_without_its_progress_takes_a_new_epoch() {
    let pool_alone = |from: &Path, to: &Path| {
        overwrite(from, to);
        WHOLE_FOLDER[1..].iter().for_each(|name| std::fs::remove_file(to.with_file_name(name)).unwrap());
    };
    assert!(!keeps_its_epoch_with_older(&["pool"], pool_alone, "an_older_pool_without"));
}

/// In a snapshot, the time in `progress` still agrees with the kernel's.
fn as_a_snapshot(from: &Path, to: &Path) {
    let mut bytes = std::fs::read(from).unwrap();
    if to.ends_with("pool") {
        return overwrite(from, to);
    }
    // It is written in place, since truncating waits for the disk.
    let file = std::fs::File::options().write(true).open(to).unwrap();
    eventually("the times agree", || {
        let now_us = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as i64;
        bytes[24..].copy_from_slice(&now_us.to_le_bytes());
        file.write_all_at(&bytes, 0).unwrap();
        let written = file.metadata().unwrap();
        (written.ctime() * 1_000_000 + written.ctime_nsec() / 1_000).abs_diff(now_us) < 15_000
    });
}

#[test]
fn a_restored_snapshot_of_the_machine_takes_a_new_epoch() {
    assert!(!keeps_its_epoch(WHOLE_FOLDER, as_a_snapshot, Witness::Coordinator, "a_restored_snapshot_of_the"));
}

#[test]
fn a_restored_snapshot_is_noticed_though_the_coordinators_have_restarted() {
    assert!(!keeps_its_epoch(WHOLE_FOLDER, as_a_snapshot, Witness::Store, "a_restored_snapshot_is_noticed_though_the"));
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: only another machine")]
fn known_issue_a_restored_snapshot_is_noticed_with_no_witness() {
    let is_kept = keeps_its_epoch(WHOLE_FOLDER, as_a_snapshot, Witness::None, "is_noticed_with_no_witness");
    assert!(!is_kept, "KNOWN ISSUE: only another machine can tell a restored snapshot from a restart");
}

/// A file stands in for the device.
#[test]
fn a_restore_that_the_hypervisor_tells_of_takes_a_new_epoch() {
    become_agent_if_asked();
    let (folder, coordinator) = (tempfile::tempdir().unwrap(), coordinator(Duration::ZERO, Default::default(), |_| {}));
    let device = tempfile::NamedTempFile::new().unwrap();
    let set = |offset, word: u64| device.as_file().write_all_at(&word.to_le_bytes(), offset).unwrap();
    let (flags, generation) = (24, 104);
    let start = || {
        let flags = ["--pool-size=1MiB", &format!("--vmclock={}", device.path().display())];
        let agent = AgentProcess::start(&["a_restore_that_the_hypervisor"], folder.path(), coordinator, &flags);
        agent.wait_until_ready();
        agent
    };
    let crumb = |agent: &AgentProcess| agent.request("GET", "/api/v1/crumb");
    set(flags, 1 << 8);
    set(generation, 1);
    let first = crumb(&start());
    let agent = start();
    assert_eq!(crumb(&agent), first);

    set(generation, 2);
    eventually("it takes a new epoch", || ![&None, &first].contains(&&crumb(&agent)));
    let second = crumb(&agent);
    drop(agent);
    assert_eq!(crumb(&start()), second);

    set(generation, 3);
    assert_ne!(crumb(&start()), second);
}

#[test]
fn a_change_of_mode_while_the_agent_runs_keeps_the_epoch() {
    become_agent_if_asked();
    let (folder, coordinator) = (tempfile::tempdir().unwrap(), coordinator(Duration::ZERO, Default::default(), |_| {}));
    let _recorder = recorder(folder.path());
    let run = || {
        let mut agent = AgentProcess::start(&["a_change_of_mode"], folder.path(), coordinator, &["--pool-size=1MiB"]);
        agent.wait_until_ready();
        let crumb = agent.request("GET", "/api/v1/crumb").unwrap();
        std::thread::sleep(Duration::from_millis(200));
        for name in WHOLE_FOLDER {
            std::fs::set_permissions(folder.path().join(name), std::fs::Permissions::from_mode(0o600)).unwrap();
        }
        terminate(&mut agent);
        crumb
    };
    assert_eq!(run(), run());
}
