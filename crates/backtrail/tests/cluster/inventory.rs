//! `backtrail inventory`, from the command line to a verdict.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use backtrail_sdk::{Class, Inbound, Reason};
use serde_json::json;

use crate::support::*;

#[test]
fn a_named_host_with_no_agent_is_in_every_trace_until_an_inventory_drops_it() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let flags = ["--hosts", "2", "--coordinators", "1", "--stores", "1", "--coordinator-flags", "--export-delay 0s"];
    let up = Up::start(dir.path(), &flags);
    let recorder = up.recorder("host-0");
    let declare = |names: &str| {
        let file = dir.path().join("hosts.txt");
        std::fs::write(&file, names).unwrap();
        up.ask(&["inventory", "--set", file.to_str().unwrap()])
    };
    // Coordinators learn of an inventory a moment after the store.
    let await_gaps = |hosts: &[&str]| {
        eventually(|| {
            let visit = recorder.visit("pay", Inbound::default());
            let id = visit.trace_id();
            visit.trigger(Class::Error, Reason::default());
            drop(visit);
            let trace = json(&eventually(|| get(&up.api(&format!("traces/{id}")), 200)));
            let listed: Vec<_> = trace["gaps"].as_array().unwrap().iter().map(|gap| &gap["host"]).collect();
            holds(json!(listed) == json!(hosts), &trace["gaps"])
        })
    };
    assert!(declare("").unwrap_err().contains("--confirm"));
    declare("host-0\nhost-1\n\nweb-7\n").unwrap();
    eventually(|| up.ask(&["inventory"]).and_then(|shown| holds(shown.contains("agents register: web-7"), shown)));
    assert!(up.ask(&["status"]).unwrap().contains("web-7"));
    await_gaps(&["web-7"]);
    declare("host-0\nhost-1\n").unwrap();
    await_gaps(&[]);
}

#[test]
fn a_confirmation_of_the_roster_waits_out_an_election_and_no_other_failure() {
    let confirm = |statuses: &'static [u16]| {
        let store = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", store.local_addr().unwrap());
        std::thread::spawn(move || {
            for (status, stream) in statuses.iter().zip(store.incoming()) {
                let (mut stream, mut request) = (BufReader::new(stream.unwrap()), Vec::new());
                while !request.ends_with(b"\r\n\r\n{}") {
                    assert!(stream.read_until(b'}', &mut request).unwrap() > 0);
                }
                let body = json!({"expected": [], "unlisted": [], "roster_confirmed": true}).to_string();
                let head = format!("HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}", body.len());
                write!(stream.get_mut(), "{head}\r\n\r\n{body}").unwrap();
            }
        });
        output(&mut backtrail(&["inventory", "--confirm-roster", "--url", &url]))
    };
    assert!(confirm(&[503, 503, 200]).unwrap().contains("The roster is confirmed."));
    let complaint = confirm(&[500]).unwrap_err();
    assert!(complaint.contains("500 Internal Server Error"), "{complaint}");
}
