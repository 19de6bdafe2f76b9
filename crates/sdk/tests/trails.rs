//! The published trail vectors, and mutations of them.

mod common;

use backtrail_model::record::{Body, flag};
use backtrail_model::trail::{Crumbs, Trail, began_inside, call_number, first_visit_id, sent_second};
use backtrail_model::{Crumb, Epoch};
use backtrail_sdk::{Inbound, Peer, Route};
use common::Host;
use rand::prelude::*;
use serde_json::Value;

fn vectors(list: &str) -> (Host, Vec<Value>) {
    let all: Value = serde_json::from_str(include_str!("../../../docs/trail-vectors.json")).unwrap();
    assert_eq!(all["key"], common::KEY.to_string());
    let key = (list != "down").then_some(common::KEY);
    let host = Host::with_key(text(&all["host"]), Epoch(all["epoch"].as_u64().unwrap()), key, |builder| builder);
    let vectors = all[list].as_array().unwrap().clone();
    assert!(!vectors.is_empty());
    (host, vectors)
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn with_trail() -> Inbound<'static> {
    Inbound::new(common::TRACEPARENT, common::TRAIL)
}

#[test]
fn going_down() {
    let (mut host, vectors) = vectors("down");
    for vector in vectors {
        let name = text(&vector["name"]);
        let visit = host.recorder.visit("op", Inbound::new(text(&vector["traceparent"]), text(&vector["tracestate"])));
        let call = visit.call(Peer::default());
        let (trace, span) = (visit.trace_id().to_string(), format!("{:016x}", visit.span_id()));
        let records = host.drain().records();
        let Body::Begin { parent_span, trail, .. } = records[0].body else { panic!("{name}") };
        assert_eq!(trail, text(&vector["trail"]).as_bytes(), "{name}");
        assert!(records[0].header.flags & flag::ENTRY != 0 && visit.reply_trail("").is_none(), "{name}");
        if vector["trace_id"].is_null() {
            assert!(parent_span == 0 && !text(&vector["traceparent"]).to_lowercase().contains(&trace), "{name}");
        } else {
            assert_eq!(format!("{parent_span:016x}"), vector["parent"], "{name}");
            let expected = format!("00-{}-{span}-{}", text(&vector["trace_id"]), text(&vector["flags"]));
            assert_eq!(call.traceparent().as_str(), expected, "{name}");
        }
        // The SDK chooses its own span IDs and numbers.
        let given = format!("{}{:x}.", text(&vector["span"]), vector["number"].as_u64().unwrap());
        let Body::Call { number, .. } = records[1].body else { panic!("{name}") };
        let expected = text(&vector["tracestate_out"]).replace(&given, &format!("{span}{number:x}."));
        assert_eq!(call.tracestate().as_str(), expected, "{name}");
        drop((call, visit));
        host.forget();
    }
}

#[test]
fn a_calls_number_has_its_count_and_the_second_in_which_it_was_sent() {
    let (host, vectors) = vectors("numbers");
    for vector in vectors {
        let [count, boot_ms, number] = ["count", "boot_ms", "number"].map(|key| vector[key].as_u64().unwrap());
        assert_eq!(u64::from(call_number(count as u32, boot_ms / 1_000)), number, "{}", vector["name"]);
    }
    let (visit, boot_ms) =
        (host.recorder.visit("op", with_trail()), || backtrail_ring::boot_clock().as_millis() as u64);
    // The SDK's clock follows the boot clock closely, but not exactly.
    let (before_ms, call, after_ms) = (boot_ms() - 100, visit.call(Peer::default()), boot_ms() + 100);
    let sent = sent_second(&call.tracestate().as_str().as_bytes()["bt=".len()..]).unwrap();
    assert!(sent.age_ms(after_ms) < after_ms - before_ms + 1_000);
}

#[test]
fn a_new_traces_id_names_its_entrys_pool() {
    let (host, vectors) = vectors("entries");
    for vector in vectors {
        let crumb = Crumb::from_text(text(&vector["crumb"]).as_bytes().try_into().unwrap());
        let random = u128::from_str_radix(text(&vector["random"]), 16).unwrap().into();
        let named = common::KEY.name_entry(random, crumb.map_or(0, |crumb| crumb.epoch_tag));
        assert_eq!(named.to_string(), vector["trace_id"], "{}", vector["name"]);
    }
    assert_eq!(common::KEY.entry_of(host.recorder.visit("op", Inbound::default()).trace_id()), 0x12_3456);
}

#[test]
fn signatures() {
    let (mut host, vectors) = vectors("signed");
    for vector in vectors {
        let (name, is_signed) = (text(&vector["name"]), vector["signed"] == true);
        let traceparent = format!("00-{}-00f067aa0ba902b7-01", text(&vector["trace_id"]));
        let visit = host.recorder.visit("op", Inbound::new(&traceparent, &format!("bt={}", text(&vector["trail"]))));
        assert_eq!(host.drain().records()[0].header.flags & flag::ENTRY == 0, is_signed, "{name}");
        assert_eq!(visit.reply_trail("").is_some(), is_signed, "{name}");
        assert!(visit.call(Peer::default()).tracestate().as_str().ends_with(text(&vector["signature"])), "{name}");
        drop(visit);
        host.forget();
    }
}

#[test]
fn a_signed_trail_stays_within_125_characters_however_deep_the_call() {
    let host = Host::new("host-0");
    let (mut traceparent, mut tracestate) = (String::new(), String::new());
    for _ in 0..12 {
        let visit = host.recorder.visit("op", Inbound::new(&traceparent, &tracestate));
        assert_eq!(visit.reply_trail("").is_some(), !tracestate.is_empty());
        let call = visit.call(Peer::default());
        (traceparent, tracestate) = (call.traceparent().as_str().into(), call.tracestate().as_str().into());
        assert!(tracestate.len() <= 125, "{tracestate}");
    }
}

#[test]
fn a_cached_replys_trail_is_not_this_calls() {
    let mut host = Host::new("host-0");
    let visit = host.recorder.visit("op", Inbound::default());
    let (miss, hit) = (visit.span("miss").call(Peer::default()), visit.span("hit").call(Peer::default()));
    let callee = host.recorder.visit("op", Inbound::new(&miss.traceparent(), &miss.tracestate()));
    let reply = callee.reply_trail("10.0.0.7:80").unwrap();
    for call in [miss, hit] {
        call.replied(&reply, Route::Unknown);
    }
    let has_trail = |body| if let Body::Reply { trail, .. } = body { Some(!trail.is_empty()) } else { None };
    assert_eq!(Vec::from_iter(host.drain().records().iter().filter_map(|it| has_trail(it.body))), [true, false]);
}

#[test]
fn a_trail_names_its_call_record() {
    let mut host = Host::new("host-0");
    let visit = host.recorder.visit("op", Inbound::default());
    for _ in 0..5000 {
        host.forget();
        let tracestate = visit.call(Peer::default()).tracestate();
        let trail = Trail::parse(&tracestate.as_bytes()[3..]).unwrap();
        let call = Body::Call { span: trail.span, number: trail.number, dialled: b"", service: b"" };
        assert_eq!(host.drain().records()[0].body, call);
    }
}

#[test]
fn coming_back() {
    let (host, vectors) = vectors("back");
    for vector in vectors {
        let visit = host.recorder.visit("op", with_trail());
        for reply in vector["replies"].as_array().unwrap() {
            visit.call(Peer::default()).replied(text(reply), Route::Unknown);
        }
        assert_eq!(
            visit.reply_trail(text(&vector["address"])).unwrap().as_str(),
            vector["reply"],
            "{}",
            vector["name"]
        );
    }
}

#[test]
fn direct_replies() {
    let (mut host, vectors) = vectors("direct");
    for vector in vectors {
        let visit = host.recorder.visit("op", Inbound::default());
        visit.call(Peer::default()).replied(text(&vector["reply"]), Route::Dialled(text(&vector["dialled"])));
        assert_eq!(host.drain().replies(), [vector["direct"].as_bool().unwrap()], "{}", vector["name"]);
        host.forget();
    }
}

#[test]
fn a_new_trace_has_no_random_flag() {
    let host = Host::new("host-0");
    assert!(
        host.recorder.visit("op", Inbound::default()).call(Peer::default()).traceparent().as_str().ends_with("-01")
    );
}

#[test]
fn through_a_hop_that_meddles_with_the_parent() {
    let (mut host, vectors) = vectors("hops");
    for vector in vectors {
        let (name, inbound) = (text(&vector["name"]), [&vector["traceparent"], &vector["tracestate"]].map(text));
        let visit = host.recorder.visit("op", Inbound::new(inbound[0], inbound[1]));
        let trace = visit.trace_id().to_string();
        assert!(
            vector["trace_id"] == trace || (vector["trace_id"].is_null() && !inbound[0].contains(&trace)),
            "{name}"
        );
        let expected = vector["reply"].as_str().map(|reply| reply.replace("TRACE", &trace));
        assert_eq!(visit.reply_trail("").map(|reply| reply.as_str().to_owned()), expected, "{name}");
        let begin = host.drain().records()[0];
        let has_trail = matches!(begin.body, Body::Begin { trail: [_, ..], .. });
        let passes_it_on = visit.call(Peer::default()).tracestate().as_str().contains("BBBBBBBBBBBB");
        let is_inner = begin.header.flags & flag::ENTRY == 0;
        assert_eq!([is_inner, has_trail, passes_it_on], [vector["signed"] == true; 3], "{name}");
        assert_eq!(
            host.recorder.visit("op", Inbound::new(inbound[0], inbound[1]).from_outside()).reply_trail(""),
            None
        );
        drop(visit);
        host.forget();
    }
}

#[test]
fn a_stray_reply_counts_only_from_another_trace() {
    let (mut host, other_fleet) = (Host::new("host-0"), Host::with_key("host-1", Epoch(1), None, |builder| builder));
    let visit = host.recorder.visit("op", Inbound::default());
    for is_restarted in [true, false] {
        let call = visit.call(Peer::default());
        let parent = if is_restarted { common::TRACEPARENT.into() } else { call.traceparent().as_str().to_owned() };
        let reply = other_fleet.recorder.visit("op", Inbound::new(&parent, &call.tracestate())).reply_trail("");
        call.replied(&reply.unwrap(), Route::Unknown);
    }
    let has_trail = |body| if let Body::Reply { trail, .. } = body { Some(!trail.is_empty()) } else { None };
    assert_eq!(Vec::from_iter(host.drain().records().iter().filter_map(|it| has_trail(it.body))), [true, false]);
}

#[test]
fn a_trail_from_outside_is_ignored() {
    let mut host = Host::new("host-0");
    let visit = host.recorder.visit("op", with_trail().from_outside());
    assert_eq!(visit.reply_trail(""), None);
    assert!(!visit.call(Peer::default()).tracestate().as_str().contains("BBBB"));
    assert_ne!(host.drain().records()[0].header.flags & flag::ENTRY, 0);
}

#[test]
fn mutated_headers_never_panic_and_never_make_a_bad_header() {
    let ((mut host, replies), mut down) = (vectors("direct"), vectors("down").1);
    // Each vector comes with the fleet's signature too, so that visits are inner ones and have reply trails.
    for mut vector in down.clone().into_iter().filter(|vector| vector["trail"].is_string()) {
        let signature = common::KEY.sign(text(&vector["trace_id"]).parse().unwrap());
        let (trail, signature) = (text(&vector["trail"]), str::from_utf8(&signature).unwrap());
        vector["tracestate"] = text(&vector["tracestate"]).replacen(trail, &format!("{trail}{signature}"), 1).into();
        down.push(vector);
    }
    let mut reply_trails = 0;
    let mut random = SmallRng::seed_from_u64(1);
    let mut mutate = |value: &Value| {
        let mut bytes = text(value).repeat(*[1, 1, 1, 1, 1, 40].choose(&mut random).unwrap()).into_bytes();
        for _ in 0..random.random_range(0..3) {
            let at = random.random_range(0..=bytes.len());
            let byte = if random.random() { random.random() } else { *b",=. -0fA".choose(&mut random).unwrap() };
            let end = bytes.len().min(at + random.random_range(0..3));
            bytes.splice(at..end, vec![byte; random.random_range(0..3)]);
        }
        bytes
    };
    for round in 0..30_000 {
        let vector = &down[round % down.len()];
        let (traceparent, tracestate) = (mutate(&vector["traceparent"]), mutate(&vector["tracestate"]));
        let visit = host.recorder.visit("op", Inbound::new(&traceparent, &tracestate));
        let call = visit.call(Peer::default());
        let sent = call.tracestate();
        assert!(sent.as_bytes().iter().all(|byte| matches!(byte, b' '..=b'~')), "{sent}");
        let members: Vec<_> = sent.as_str().split(',').collect();
        assert!(members.len() <= 32 && members[0].len() < 128, "{sent}");
        assert!(members.iter().all(|member| member.matches('=').count() == 1), "{sent}");
        assert_eq!(Trail::parse(&members[0].as_bytes()[3..]).unwrap().span, visit.span_id());
        call.replied(&mutate(&replies[round % replies.len()]["reply"]), Route::Dialled("10.0.0.7:8080"));
        assert!(sent.as_bytes().len() <= 512 && members[0].as_bytes().ends_with(&common::KEY.sign(visit.trace_id())));
        reply_trails += usize::from(visit.reply_trail("").is_some());
        assert!(visit.reply_trail("").is_none_or(|trail| Crumbs::of_reply(trail.as_bytes()).nearest().is_some()));
        drop(visit);
        assert_eq!((host.drain().whole_visits(), host.spans().len()), (1, 1));
        host.forget();
    }
    assert!(reply_trails > 1_000, "{reply_trails}");
}

#[test]
fn only_a_trace_that_begins_here_has_a_marked_id() {
    let host = Host::new("host-0");
    let id = |inbound| host.recorder.visit("op", inbound).trace_id();
    let (first, second) = (id(Inbound::default()), id(Inbound::default()));
    assert!(began_inside(first) && began_inside(second) && first != second);
    assert!(!began_inside(id(with_trail())));
}

#[test]
fn only_the_root_that_made_a_trace_id_takes_its_visit_id_from_that() {
    let mut host = Host::new("host-0");
    let trace = host.recorder.visit("first", Inbound::default()).trace_id();
    drop(host.recorder.visit("retry", Inbound::root(trace)));
    let mut visits = Vec::from_iter(host.drain().records().iter().map(|record| record.header.visit));
    visits.dedup();
    assert_eq!(Vec::from_iter(visits.into_iter().map(|id| id == first_visit_id(trace))), [true, false]);
}
