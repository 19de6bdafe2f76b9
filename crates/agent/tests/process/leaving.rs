//! Stops, goodbyes and shutdowns.

use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use backtrail_model::record::{Body, Header, Record, flag};
use backtrail_ring::{Lane, Writer};
use backtrail_sdk::{Class, Inbound, Recorder, TraceId};
use rustix::process::{Pid, Signal, kill_process};

use crate::inputs::{REASON, from_pod, recorder, request, span, spans, terminate, text};
use crate::support::{self, ALWAYS_SLOW, AgentProcess, Seen, become_agent_if_asked, coordinator, eventually};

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
