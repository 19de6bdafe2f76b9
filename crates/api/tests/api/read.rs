//! Revisions, span sets, streaming and bulk reads.

use backtrail_api::Absence;
use backtrail_model::{Class, GapReason, HostId, Refusal, RefusalReason, Seal, SpanGroup, TraceId};
use opentelemetry_proto::tonic::trace::v1::{Span, TracesData};
use prost::Message;
use serde_json::{Value, json};

use crate::memory::SHARDS;
use crate::support::*;

fn named(host: &str, spans: &[(u64, &str)]) -> SpanGroup {
    group(host, "gateway", spans.iter().map(|&(id, name)| span(id, 0, name)))
}

fn bulky(chunk: u64) -> SpanGroup {
    let padded = |id| Span { attributes: vec![text("padding", &"x".repeat(400))], ..span(id, 0, "bulk") };
    group("host-0", "gateway", (chunk * 2000 + 1..=chunk * 2000 + 2000).map(padded))
}

#[tokio::test]
async fn a_late_span_leaves_revision_one_as_it_was() {
    let node = Node::start().await;
    let gaps = vec![gap("host-1", GapReason::Running, 1)];
    node.put(&[Seal { gaps, ..seal(1, 0, vec![named("host-0", &[(1, "early")])]) }]);
    let mut first = node.ok("/api/v1/traces/1").await;
    assert_eq!((&first["complete"], &first["verdict"]), (&json!(false), &json!("partial")));
    let gap =
        json!({"host": "host-1", "reason": "running", "detail": "a detail", "parent_span_id": "0000000000000001"});
    assert_eq!(first["gaps"], json!([gap]));
    assert_eq!(first["triggers"][0]["time"], "2027-01-15T08:00:00.000000Z");

    node.put(&[seal(1, 1, vec![named("host-1", &[(2, "late")])]), seal(1, 1, vec![named("host-2", &[(3, "loser")])])]);
    first["latest_revision"] = json!(2);
    assert_eq!(node.ok("/api/v1/traces/1").await, first);
    let latest = node.ok("/api/v1/traces/1?revision=latest").await;
    assert_eq!(
        (names(&latest), &latest["complete"], &latest["revision"]),
        (vec!["early", "late"], &json!(true), &json!(2))
    );
    assert_eq!(node.ok("/api/v1/traces/1?revision=2").await, latest);
    for missing in [0, 3] {
        let (status, body) = node.get(&format!("/api/v1/traces/1?revision={missing}")).await;
        assert_eq!((status, &body["state"], &body["latest_revision"]), (404, &json!("no_such_revision"), &json!(2)));
    }
    node.store.state().lacks_quorum = true;
    assert_eq!(
        (node.get("/api/v1/traces/1?revision=2").await.0, node.get("/api/v1/traces/1?revision=3").await.0),
        (200, 503)
    );
    assert_eq!(node.get("/api/v1/traces/1?revision=latest").await.0, 503);
}

#[tokio::test]
async fn resent_spans_appear_once_and_spans_that_share_an_id_all_appear() {
    let node = Node::start().await;
    let mut by_another_agent = named("host-0", &[(2, "b")]);
    std::sync::Arc::make_mut(&mut by_another_agent.source).host = "host-9".into();
    let first = seal(1, 0, vec![named("host-0", &[(3, "c"), (1, "a"), (1, "a's twin"), (3, "c")]), by_another_agent]);
    node.put_chunked(first, [named("host-0", &[(1, "a"), (2, "b")]), named("host-0", &[(2, "b")])]);
    let mut of_another_service = named("host-1", &[(4, "d")]);
    of_another_service.source = source("host-1", "another").into();
    let resent = [named("host-0", &[(1, "a's twin"), (4, "d")]), named("host-1", &[(4, "d")])];
    node.put(&[seal(1, 1, [&resent[..], &[of_another_service]].concat())]);

    assert_eq!(names(&node.ok("/api/v1/traces/1").await), ["a", "b", "c", "a's twin"]);
    assert_eq!(names(&node.ok("/api/v1/traces/1?revision=2").await), ["a", "b", "c", "a's twin", "d", "d"]);
    assert_eq!(names(&node.ok("/api/v1/traces/1?span=1").await), ["a", "a's twin"]);
}

#[tokio::test]
async fn an_id_is_found_however_it_was_typed() {
    let node = Node::start().await;
    node.put(&[seal(0xab54, 0, vec![named("host-0", &[(1, "a")])])]);
    let full = format!("{:032x}", 0xab54);
    for typed in ["ab54", "000000000000AB54", &format!("00-{full}-00f067aa0ba902b7-01")] {
        assert_eq!(node.ok(&format!("/api/v1/traces/{typed}")).await["trace_id"], full);
        assert_eq!(node.ok(&format!("/jaeger/api/traces/{typed}")).await["data"][0]["traceID"], full);
        assert_eq!(node.fetch(&format!("/tempo/api/traces/{typed}")).await.status(), 200);
    }
    for bad in ["xyz", "0", "1?revision=first", "1?revison=2", "1?limit=-1", "1?format=xml"] {
        let (status, body) = node.get(&format!("/api/v1/traces/{bad}")).await;
        assert!(status == 400 && body["error"].is_string(), "{bad}: {body}");
    }
}

#[tokio::test]
async fn an_absent_trace_says_why_and_an_unreachable_one_is_never_absent() {
    let node = Node::start().await;
    let refusal = Refusal { trace: 3.into(), class: Class::Manual, reason: RefusalReason::NotFound, host: HostId::API };
    let absences = [(2, Absence::Pending), (3, Absence::Refused(refusal)), (4, Absence::Expired)];
    node.store.state().absences.extend(absences.map(|(trace, absence)| (trace.into(), absence)));
    for (trace, state) in (1..).zip(["unknown", "pending", "refused", "expired"]) {
        let (status, body) = node.get(&format!("/api/v1/traces/{trace}")).await;
        assert_eq!((status, &body["state"]), (404, &json!(state)));
    }
    let refused = node.get("/api/v1/traces/3").await.1;
    assert_eq!((&refused["reason"], &refused["host"]), (&json!("not_found"), &json!("api")));

    node.store.state().down.insert(TraceId::from(1).shard(SHARDS));
    for path in ["/api/v1/traces/1", "/jaeger/api/traces/1", "/jaeger/api/v3/traces/1", "/tempo/api/v2/traces/1"] {
        assert_eq!(node.fetch(path).await.status(), 503, "{path}");
    }
}

#[tokio::test]
async fn a_large_trace_is_streamed_paged_and_outlined() {
    let node = Node::start().await;
    node.put_chunked(seal(1, 0, vec![bulky(0)]), (0..6).map(bulky));
    assert_eq!(node.fetch("/api/v1/traces/1").await.content_length(), None);
    let whole = node.ok("/api/v1/traces/1").await;
    let all = spans_in(&whole["resourceSpans"]);
    assert_eq!((all.len(), decoded_spans(node.protobuf("1").await).len()), (12_000, 12_000));

    for (offset, limit, more) in
        [(0, 0, true), (1999, 2, true), (11_998, 2, false), (11_999, 5, false), (20_000, 1, false)]
    {
        let page = node.ok(&format!("/api/v1/traces/1?offset={offset}&limit={limit}")).await;
        assert_eq!(spans_in(&page["resourceSpans"]), all.iter().copied().skip(offset).take(limit).collect::<Vec<_>>());
        assert_eq!(page["more_spans"], more);
    }
    let outline = node.ok("/api/v1/traces/1/outline?offset=4999&limit=1").await;
    assert_eq!(outline["spans"], json!([[all[4999]["spanId"], "", 0, "bulk", 0, 4_000_000, 5000, 0]]));
    assert_eq!(outline["sources"], json!([{"service": "gateway", "host": "host-0"}]));
}

#[tokio::test]
async fn impossible_times_give_no_duration() {
    let node = Node::start().await;
    let times = [(START_NS, START_NS - 1), (START_NS, 0), (0, START_NS)];
    let timed =
        |(id, (start, end))| Span { start_time_unix_nano: start, end_time_unix_nano: end, ..span(id, 0, "odd") };
    node.put(&[seal(1, 0, vec![group("host-0", "gateway", (1..).zip(times).map(timed))])]);
    let outline = node.ok("/api/v1/traces/1/outline").await;
    let shown: Value = items(&outline["spans"]).map(|row| json!([row[5], row[6]])).collect();
    assert_eq!(shown, json!([[-1_000_000, null], [-1_000_000, null], [null, null]]));
    for span in items(&node.ok("/jaeger/api/traces/1").await["data"][0]["spans"]) {
        assert!(span["duration"] == 0 && span["startTime"] != 0 && span["warnings"][0].is_string(), "{span}");
    }
}

/// What arrives before the stream breaks, which it must.
async fn broken(mut response: reqwest::Response) -> Vec<u8> {
    let mut bytes = Vec::new();
    loop {
        match response.chunk().await {
            Ok(piece) => bytes.extend(piece.expect("the answer ended as if whole")),
            Err(_) => return bytes,
        }
    }
}

#[tokio::test]
async fn a_read_that_fails_never_looks_whole() {
    let node = Node::start().await;
    let positions = node.put_chunked(seal(1, 0, Vec::new()), (0..30).map(bulky));
    node.store.state().lost = [positions[0]].into();
    assert_eq!(node.get("/api/v1/traces/1").await.0, 503);

    node.store.state().lost = [positions[29]].into();
    let json = broken(node.fetch("/api/v1/traces/1").await).await;
    assert!(json.len() > 1 << 20 && serde_json::from_slice::<Value>(&json).is_err());
    let protobuf = broken(node.fetch("/api/v1/traces/1?format=protobuf").await).await;
    assert!(TracesData::decode(&protobuf[..]).is_err());
}

#[tokio::test]
async fn bulk_reads_answer_for_each_id_in_order() {
    let node = Node::start().await;
    let partial = |trace| Seal {
        gaps: vec![gap("host-1", GapReason::Evicted, 0)],
        ..seal(trace, 0, vec![named("h", &[(1, "a")])])
    };
    node.put(&[partial(1), partial(2), seal(2, 1, vec![named("h", &[(2, "b")])])]);
    let lost = node.put_chunked(seal(4, 0, Vec::new()), [named("h", &[(1, "c")])]);
    node.store.state().lost.extend(lost);
    let post = async |path: &str, body: Vec<u8>| {
        node.client.post(format!("{}{path}", node.url)).body(body).send().await.unwrap()
    };
    let ids: Vec<u8> = [4, 3, 2, 1].into_iter().flat_map(|id| TraceId::from(id).0).collect();

    assert_eq!(post("/api/v1/bulk/status", ids.clone()).await.bytes().await.unwrap()[..], [1, 1, 0, 0, 2, 1, 1, 0]);
    assert_eq!(post("/api/v1/bulk/status", ids[1..].into()).await.status(), 400);
    assert_eq!(post("/api/v1/bulk/status", ids.repeat(1025)).await.status(), 400);
    let request = node.client.post(format!("{}/api/v1/bulk/status", node.url)).json(&json!({"trace_ids": ["2", "3"]}));
    let status: Value = request.send().await.unwrap().json().await.unwrap();
    assert_eq!(items(&status["traces"][0]["revisions"]).map(|r| &r["complete"]).collect::<Vec<_>>(), [false, true]);
    assert_eq!(status["traces"][1]["state"], "absent");

    let bytes = post("/api/v1/bulk/traces?revision=latest", ids).await.bytes().await.unwrap();
    let (mut rest, mut frames) = (&bytes[..], Vec::new());
    while let Some(&[kind, a, b, c, d]) = rest.split_off(..5) {
        let frame = rest.split_off(..u32::from_le_bytes([a, b, c, d]) as usize).unwrap();
        frames.push(match kind {
            1 => serde_json::from_slice::<Value>(frame)
                .map(|head| format!("{} {}", head["revision"], head["state"]))
                .unwrap(),
            2 => decoded_spans(TracesData::decode(frame).unwrap()).remove(0).name,
            _ => String::from_utf8(frame.into()).unwrap(),
        });
    }
    assert_eq!(frames, ["1 null", "the pack is lost", "null \"unknown\"", "2 null", "a", "b", "1 null", "a"]);
}

#[tokio::test]
async fn a_block_that_is_being_read_ahead_does_not_stall_an_earlier_trace() {
    let node = Node::start().await;
    let same_shard: Vec<u64> = (1..).filter(|&id| TraceId::from(u128::from(id)).shard(SHARDS) == 0).take(2).collect();
    let shared = node.put(&same_shard.iter().map(|&id| seal(id, 0, vec![named("h", &[(1, "a")])])).collect::<Vec<_>>());
    node.put(&[seal(same_shard[0], 1, Vec::new())]);
    node.store.state().slow = shared;
    let ids: Vec<u8> = same_shard.iter().flat_map(|&id| u128::from(id).to_be_bytes()).collect();
    let request = node.client.post(format!("{}/api/v1/bulk/traces?revision=latest", node.url)).body(ids);
    assert_eq!(request.timeout(std::time::Duration::from_secs(20)).send().await.unwrap().status(), 200);
}

#[tokio::test]
async fn clients_that_stop_reading_a_large_trace_keep_nobody_from_it() {
    let node = Node::start().await;
    // Random padding makes each entry a large block, and the answer more than the sockets can buffer.
    let padded = |id| {
        let attributes = vec![text("padding", &format!("{:x?}", rand::random::<[u128; 2]>()))];
        opentelemetry_proto::tonic::trace::v1::Span { attributes, ..span(id, 0, "step") }
    };
    let mut groups = (0..6).map(|part| group("h", "s", (1..=10_000).map(|id| padded(part * 10_000 + id))));
    let mut seal = seal(1, 0, vec![groups.next().unwrap()]);
    seal.headline.spans = 60_000;
    node.put_chunked(seal, groups);
    let mut stalled = Vec::new();
    for _ in 0..24 {
        stalled.push(node.fetch("/api/v1/traces/1").await);
    }
    assert_eq!(decoded_spans(node.protobuf("1").await).len(), 60_000);
    assert!(stalled.iter().all(|response| response.status() == 200));
    assert!(stalled.remove(0).bytes().await.is_err(), "the longest stalled client was not cut off");
}

#[tokio::test]
async fn a_later_revision_that_lacks_records_says_that_its_span_count_is_approximate() {
    let node = Node::start().await;
    let reasons = [GapReason::Evicted, GapReason::Running, GapReason::Evicted, GapReason::Crashed];
    for ((reason, is_approximate), base) in reasons.into_iter().zip([false, false, true, true]).zip(0..) {
        let mut seal = seal(1, base, vec![named("host-0", &[(1 + u64::from(base), "a")])]);
        seal.gaps = vec![gap("host-0", reason, 0)];
        node.put(&[seal]);
        let read = node.ok("/api/v1/traces/1?revision=latest").await;
        assert_eq!(read["span_count_is_approximate"] == true, is_approximate, "{read}");
    }
}

#[tokio::test]
async fn a_read_counts_the_triggers_and_says_when_there_may_be_more() {
    use backtrail_model::TriggerCount;
    let node = Node::start().await;
    let cases = [(8, None, 8, true), (32, Some(40), 40, false), (8, Some(32), 32, false)];
    for ((listed, fired, count, may_have_more), trace) in cases.into_iter().zip(1..) {
        let mut seal = seal(trace, 0, vec![named("host-0", &[(1, "a")])]);
        seal.triggers = vec![seal.triggers[0].clone(); listed];
        let exact = |fired| TriggerCount::Exact(vec![([0; 8], fired)]);
        seal.trigger_count = fired.map_or(TriggerCount::UNCOUNTED, exact);
        node.put(&[seal]);
        let read = node.ok(&format!("/api/v1/traces/{trace}")).await;
        assert_eq!((&read["trigger_count"], &read["may_have_more_triggers"]), (&count.into(), &may_have_more.into()));
    }
    let mut seal = seal(9, 0, vec![named("host-0", &[(1, "a")])]);
    (seal.trigger_count, seal.gaps) = (TriggerCount::default(), vec![gap("host-1", GapReason::Crashed, 0)]);
    node.put(&[seal]);
    assert_eq!(node.ok("/api/v1/traces/9").await["may_have_more_triggers"], true);
}
