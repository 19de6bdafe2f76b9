use backtrail_model::TraceId;
use backtrail_model::trail::TrailKey;
use http_body_util::{BodyExt, Full};
use serde_json::json;

use crate::harness::*;

const SPANS: &str = include_str!("everything.json");

#[tokio::test]
async fn only_a_listed_token_adds_spans_or_gets_the_key_for_trails() {
    let (file, hidden) = (tempfile::NamedTempFile::new().unwrap(), backtrail_node::Token::generate());
    std::fs::write(&file, format!("\u{feff}a-token-in-plain-text\r\n\r\n{}\r\n", hidden.digest())).unwrap();
    let intake = Harness::with_tokens(Some(file.path().into())).await;
    let answers = async |token: Option<&str>| {
        let shown = token.map(|token| format!("Bearer {token}"));
        let headers =
            |first| Vec::from_iter([first].into_iter().chain(shown.as_deref().map(|it| ("authorization", it))));
        let export = intake.post(&headers(JSON), SPANS).await.status;
        let crumb = intake.send("GET", "/api/v1/crumb", &headers(JSON), Full::default().boxed()).await.status;
        let grpc = headers(("content-type", "application/grpc"));
        let call = intake.send("POST", GRPC_PATH, &grpc, Full::from(vec![0; 5]).boxed()).await;
        (
            export,
            crumb,
            call.headers["grpc-status"].to_str().unwrap().parse().unwrap(),
            !intake.take_records().is_empty(),
        )
    };
    let (taken, refused) = ((200, 200, 0, true), (401, 401, 16, false));
    assert_eq!(answers(Some("a-token-in-plain-text")).await, taken);
    assert_eq!(answers(Some(hidden.reveal())).await, taken);
    for wrong in [None, Some("some-other-token-altogether"), Some(&hidden.digest())] {
        assert_eq!(answers(wrong).await, refused, "{wrong:?}");
    }
    std::fs::write(&file, "the-token-that-came-next").unwrap();
    assert_eq!(answers(Some("the-token-that-came-next")).await, taken);
    assert_eq!(answers(Some(hidden.reveal())).await, refused);
}

#[tokio::test]
async fn a_refused_span_shows_an_exporter_only_if_the_fleet_has_signed_its_trace() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "a-token-in-plain-text").unwrap();
    let (intake, mut batches) = Harness::bind(Some(file.path().into())).await;
    let signature = String::from_utf8(TrailKey([7; 16]).sign(TraceId::from(1)).into()).unwrap();
    let spans = [1, 2].map(|trace| {
        let (trace, state) =
            (format!("{trace:032x}"), format!("a=b, bt=100f067aa0ba902b71.MMrUKKYJq8AB{signature},c=d"));
        json!({"traceId": trace, "spanId": "00f067aa0ba902b8", "traceState": state, "status": {"code": 2}})
    });
    let request = json!({"resourceSpans": [{"scopeSpans": [{"spans": spans}]}]});
    assert_eq!(intake.post(&[JSON], request.to_string()).await.status, 401);
    let batch = batches.try_recv().expect("the agent is told");
    assert_eq!(Vec::from_iter(batch.rejected.iter().map(|it| (it.header.trace, it.outline.len()))), [(1.into(), 0)]);
    assert_eq!((batch.of_strangers, batch.records), (vec![2.into()], vec![]));
}
