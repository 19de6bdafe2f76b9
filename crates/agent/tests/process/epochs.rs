//! When an agent keeps its epoch, and when it takes a new one.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use backtrail_sdk::Class;
use backtrail_wire::frame::Codec;
use backtrail_wire::link::ToAgent;

use crate::inputs::{REASON, overwrite, recorder, request, terminate};
use crate::support::{self, AgentProcess, Seen, become_agent_if_asked, coordinator, eventually};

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
