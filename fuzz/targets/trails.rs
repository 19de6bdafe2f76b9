//! Any three header values, on three lines. The SDK must send only valid headers, and record a whole visit.
#![no_main]

use std::sync::{LazyLock, Mutex};
use std::time::Instant;

use backtrail_model::Epoch;
use backtrail_model::record::{Body, records};
use backtrail_model::trail::{Crumbs, KEY_FILE, SentSecond, Trail, TrailKey, sent_second};
use backtrail_ring::{RINGS_FOLDER, Rings};
use backtrail_sdk::{Inbound, Peer, Recorder, Route};

static HOST: LazyLock<(Recorder, Mutex<Rings>)> = LazyLock::new(|| {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/target/rings");
    let folder = std::path::Path::new(folder).join(std::process::id().to_string());
    std::fs::create_dir_all(folder.join(RINGS_FOLDER)).unwrap();
    std::fs::write(folder.join(RINGS_FOLDER).join(KEY_FILE), TrailKey([7; 16]).to_string()).unwrap();
    let recorder = Recorder::builder("fuzz").data_dir(&folder).ring_bytes(1 << 20).build().unwrap();
    (recorder, Mutex::new(Rings::open(&folder, "host", Epoch(1), 0).unwrap()))
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut lines = bytes.splitn(3, |&byte| byte == b'\n');
    let [tracestate, reply, traceparent] = [(); 3].map(|()| lines.next());
    let traceparent = traceparent.unwrap_or(b"00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01");
    let visit = HOST.0.visit("op", Inbound::new(traceparent, tracestate.unwrap_or_default()));
    let call = visit.call(Peer::default());
    let (parent, state) = (call.traceparent(), call.tracestate());
    assert!(state.as_bytes().iter().all(|byte| matches!(byte, b' '..=b'~')));
    let members: Vec<_> = state.as_str().split(',').collect();
    assert!(members.len() <= 32 && members.iter().all(|member| member.matches('=').count() == 1));
    assert_eq!(Trail::parse(&members[0].as_bytes()[3..]).unwrap().span, visit.span_id());

    let callee = HOST.0.visit("op", Inbound::new(&parent, &state));
    assert!(callee.trace_id() == visit.trace_id() && callee.reply_trail("").is_some());
    call.replied(reply.unwrap_or_default(), Route::Dialled("10.0.0.7:8080"));
    assert!(visit.reply_trail("").is_none_or(|trail| Crumbs::of_reply(trail.as_bytes()).nearest().is_some()));
    drop((callee, visit));

    let (mut rings, mut count) = (HOST.1.lock().unwrap(), 0);
    rings.drain(Instant::now(), 1, |batch| {
        for (record, _) in records(batch.records).map(Result::unwrap) {
            // Whatever trail the SDK accepts, a coordinator must be able to read.
            if let Body::Begin { trail: trail @ [_, ..], .. } = record.body {
                assert_eq!(sent_second(trail), SentSecond::of(Trail::parse(trail).unwrap().number));
            }
            count += 1;
        }
    });
    rings.commit();
    assert_eq!(count, 8);
});
