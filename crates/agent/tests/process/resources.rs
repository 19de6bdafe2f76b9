//! What the agent takes from its machine: memory, and turns on the CPU.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use backtrail_model::tier::{Identity, Tier};
use backtrail_wire::frame::Codec;
use backtrail_wire::link::ToAgent;

use crate::inputs::{from_pod, recorder, span, text};
use crate::support::{self, AgentProcess, become_agent_if_asked, coordinator, eventually};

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
