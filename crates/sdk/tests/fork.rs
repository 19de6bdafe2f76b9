//! A process that forks. It is a program of its own, so that no other test's thread holds a lock at the fork.
#![allow(unsafe_code)]

mod common;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use backtrail_sdk::Inbound;
use common::Host;

#[test]
fn a_forked_child_has_its_own_ids_and_its_death_is_seen() {
    let mut host = Host::new("host-0");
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
