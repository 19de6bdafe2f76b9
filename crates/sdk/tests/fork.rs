//! A process that forks. It is a program of its own, so that no other test's thread holds a lock at the fork.
#![allow(unsafe_code)]

mod common;

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use backtrail_sdk::{Class, Inbound, Reason};
use common::Host;

/// One test forks at a time, since a child would share the other's rings.
static TURN: Mutex<()> = Mutex::new(());

#[test]
fn a_child_that_records_nothing_does_not_hide_its_parents_end_and_can_still_fire() {
    let (_turn, mut host) = (TURN.lock(), Host::new("host-0"));
    let (mut wait, mut go) = std::io::pipe().unwrap();
    // SAFETY: the child uses only the pipe and the recorder, and exits without unwinding.
    let child = unsafe { libc::fork() };
    if child == 0 {
        drop(go);
        let _ = wait.read(&mut [0]);
        host.recorder.trigger(7.into(), Class::Error, Reason::default());
        // SAFETY: as above.
        unsafe { libc::_exit(0) };
    }
    drop(std::mem::take(&mut host.recorder));
    assert!(host.drain().closed);
    go.write_all(&[0]).unwrap();
    // SAFETY: the child is this test's.
    assert_eq!(unsafe { libc::waitpid(child, std::ptr::null_mut(), 0) }, child);
    assert_eq!(host.drain().triggers.len(), 1);
}

#[test]
fn a_forked_child_has_its_own_ids_and_its_death_is_seen() {
    let (_turn, mut host) = (TURN.lock(), Host::new("host-0"));
    drop(host.recorder.visit("start-up", Inbound::default()));
    for _ in 0..2 {
        // SAFETY: the child uses only the recorder, and exits without unwinding.
        unsafe {
            match libc::fork() {
                0 => {
                    let _open = host.recorder.visit("request", Inbound::default());
                    libc::_exit(0);
                }
                child => assert_eq!(libc::waitpid(child, std::ptr::null_mut(), 0), child),
            }
        }
    }
    let deadline = Instant::now() + Duration::from_secs(20);
    while !host.drain().closed && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(20));
    }
    let traces = BTreeSet::from_iter(host.records().iter().map(|record| record.header.trace.0));
    assert_eq!((traces.len(), host.closed), (3, true));
}
