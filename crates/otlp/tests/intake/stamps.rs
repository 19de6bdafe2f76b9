//! The attribute in which plug-ins carry their records.

use backtrail_model::record::{Body, flag, records};
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;

use crate::harness::*;

fn stamped(id: u64, stamp: &str) -> Span {
    Span { attributes: vec![text("a", "1"), text("backtrail.visit", stamp), text("z", "2")], ..span(id) }
}

fn stripped(id: u64) -> Span {
    Span { attributes: vec![text("a", "1"), text("z", "2")], ..span(id) }
}

#[tokio::test]
async fn a_stamp_becomes_records_and_leaves_the_span() {
    let intake = Harness::start().await;
    let note = stamped(9, "1 2a note 700\ncall message 3 2  \n.");
    let root = "1 2a entry 700\nbegin entry 1000/4294967303 ff  GET /a b\ncall request 2 1 h:80 rates\nreply direct 1 1x\nend 4\n.";
    intake.post(&[PROTOBUF], request([note, stamped(1, root)])).await;
    let batch = intake.take().remove(0);
    assert_eq!(batch.export_delay_ms, 700);
    let span = Span { trace_id: vec![], ..stripped(1) }.encode_to_vec();
    let kept: Vec<_> = records(&batch.records).map(|record| record.unwrap().0).collect();
    assert!(kept.iter().all(|record| record.header.visit == 0x2a));
    let begin =
        Body::Begin { start_unix_ns: 1000, parent_span: 0xff, start_boot_ms: 7, trail: b"", operation: b"GET /a b" };
    assert_eq!(
        kept.iter().map(|record| (record.header.flags & !flag::REPEATABLE, record.body)).collect::<Vec<_>>(),
        [
            (flag::MESSAGE, Body::Call { span: 3, number: 2, dialled: b"", service: b"" }),
            (flag::AUTOMATIC | flag::ENTRY, begin),
            (flag::AUTOMATIC | flag::ENTRY | flag::TOP, Body::Span(&span)),
            (0, Body::Call { span: 2, number: 1, dialled: b"h:80", service: b"rates" }),
            (flag::DIRECT, Body::Reply { number: 1, trail: b"1x" }),
            (0, Body::End { records: 4 }),
        ]
    );
}

#[tokio::test]
async fn a_cut_or_unknown_stamp_leaves_a_loose_span() {
    let intake = Harness::start().await;
    for stamp in ["1 2a span 700\nend 1", "2 2a span 700\n.", "1 0 span 700\n.", "1 2a span 700\nend 1\nnew 1\n."] {
        intake.post(&[PROTOBUF], request([stamped(1, stamp)])).await;
        let batch = intake.take().remove(0);
        let span = Span { trace_id: vec![], ..stripped(1) }.encode_to_vec();
        let kept: Vec<_> = records(&batch.records).map(|record| record.unwrap().0).collect();
        assert!(kept.iter().map(|record| (record.header.visit, record.body)).eq([(0, Body::Span(&span))]), "{stamp}");
    }
}

#[tokio::test]
async fn counted_spans_that_are_sent_again_in_other_batches_are_dropped() {
    let intake = Harness::start().await;
    for ids in [&[1, 2][..], &[2, 3, 1, 4, 4], &[3]] {
        let spans = ids.iter().map(|&id| stamped(id, "1 2a span 700\n."));
        assert_eq!(intake.post(&[PROTOBUF], request(spans)).await.status, 200);
    }
    assert!(intake.take_spans().into_iter().map(|(_, span)| span).eq([1, 2, 3, 4].map(stripped)));
}

#[tokio::test]
async fn the_sdks_copy_of_a_span_is_accepted_and_never_reaches_the_agent() {
    let intake = Harness::start().await;
    assert_eq!(intake.post(&[PROTOBUF], request([stamped(1, "copy")])).await.body, "");
    assert_eq!(intake.take(), []);
}

#[tokio::test]
async fn a_loose_span_with_a_local_parent_is_an_entry_only_if_its_plugin_says_so() {
    let intake = Harness::start().await;
    let child = |stamp| Span { parent_span_id: vec![7; 8], kind: 1, ..stamped(1, stamp) };
    intake.post(&[PROTOBUF], request([child("entry"), child("other")])).await;
    let batch = intake.take().remove(0);
    let headers = records(&batch.records).map(|record| record.unwrap().0.header);
    assert!(headers.map(|header| (header.visit, header.flags & flag::ENTRY)).eq([(0, flag::ENTRY), (0, 0)]));
}
