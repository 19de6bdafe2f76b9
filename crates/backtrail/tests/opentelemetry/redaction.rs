//! Redaction, from the agent's OTLP port to the store's files and every API.

use std::path::Path;

use serde_json::{Value, json};

use crate::cluster::{Cluster, gaps, spans};
use crate::inputs::{new_id, now_ns, request, span, tags, with};

const MARKER: &str = "xqzmarker";

fn cluster(rules: &Path, text: &str) -> Cluster {
    std::fs::write(rules, text).unwrap();
    Cluster::up(&["--stores", "1", "--rules", rules.to_str().unwrap(), "--agent-flags", "--otlp-export-delay 0s"])
}

fn files_with_marker(path: &Path) -> Vec<String> {
    if let Ok(entries) = std::fs::read_dir(path) {
        return entries.flatten().flat_map(|entry| files_with_marker(&entry.path())).collect();
    }
    let has_marker = std::fs::read(path).is_ok_and(|bytes| memchr::memmem::find(&bytes, MARKER.as_bytes()).is_some());
    Vec::from_iter(has_marker.then(|| path.display().to_string()))
}

/// A plug-in's failed request, whose one call went to `dialled` and got no answer.
fn request_with_call(id: &str, dialled: &str) -> [Value; 2] {
    let call = format!("1 7f span 0\ncall request 2 1 {dialled} \n.");
    let call = tags(json!({"backtrail.visit": call, "server.address": dialled, "http.request.method": "GET"}));
    let entry = format!("1 7f entry 0\nbegin entry {} 0  work\nend 3\n.", now_ns());
    [
        with(span(id, 2), json!({"kind": 3, "attributes": call, "status": {"code": 2}})),
        with(span(id, 1), json!({"attributes": tags(json!({"backtrail.visit": entry}))})),
    ]
}

#[tokio::test]
async fn a_redacted_value_is_in_no_answer_and_no_file_of_the_store() {
    let dir = tempfile::tempdir().unwrap();
    let rules = r#"redact = ["user.*", "größe", "server.*", "http.*", "service.name", "exception.message"]"#;
    let cluster = cluster(&dir.path().join("rules.toml"), rules);
    let ids @ [nested, outside, inside, by_code] = &[(); 4].map(|()| new_id());
    let hidden = tags(json!({"user": {"email": MARKER}, "GRÖSSE": MARKER}));
    let thrown = json!([{"name": "exception", "attributes": tags(json!({"exception.message": MARKER}))}]);
    let status = json!({"code": 2, "message": format!("no account for {MARKER}")});
    let answered = tags(json!({"http.request.method": "GET", "http.response.status_code": 503, "peer.service": "pay"}));
    let all = [
        &[with(span(nested, 1), json!({"attributes": hidden, "events": thrown, "status": status}))][..],
        &request_with_call(outside, &format!("{MARKER}.example:443")),
        &request_with_call(inside, "host-1:80"),
        &[with(span(by_code, 2), json!({"kind": 3, "attributes": answered})), span(by_code, 1)],
    ];
    cluster.send("host-0", request(MARKER, &all.concat())).await;

    let mut paths = Vec::from(
        ["/api/v1/kinds", "/api/v1/fleet", "/api/v1/thresholds", "/api/v1/traces", "/jaeger/api/services"]
            .map(String::from),
    );
    for id in ids {
        cluster.stored(id).await;
        paths.extend(
            ["/api/v1/traces/", "/jaeger/api/traces/", "/tempo/api/v2/traces/"].map(|path| format!("{path}{id}")),
        );
        paths.push(format!("/api/v1/traces/{id}/outline"));
    }
    for path in paths {
        let answer = cluster.get("store-0", &path).await.error_for_status().unwrap().text().await.unwrap();
        assert!(!answer.contains(MARKER), "{path}: {answer}");
    }
    assert_eq!(files_with_marker(Path::new(&cluster.field("store-0", "data_dir"))), [""; 0]);

    // What was hidden still decides the verdict and the cause.
    let inside = cluster.stored(inside).await;
    assert!(gaps(&inside).contains(&"unanswered host-1".into()), "{}", inside["gaps"]);
    assert_eq!((&inside["cause"]["basis"], &inside["cause"]["host"]), (&"missing".into(), &"host-1".into()));
    assert_eq!(cluster.stored(outside).await["cause"]["basis"], "missing");
    let cause = &cluster.stored(by_code).await["cause"];
    assert_eq!((&cause["basis"], &cause["span_id"]), (&"failure".into(), &"0000000000000002".into()));
}

#[tokio::test]
async fn a_change_of_rules_between_revisions_doubles_no_span() {
    let (dir, id) = (tempfile::tempdir().unwrap(), new_id());
    let rules = dir.path().join("rules.toml");
    let cluster = cluster(&rules, "# none");
    let twin = span(&id, 2);
    let twin = |size: u64| with(twin.clone(), json!({"attributes": tags(json!({"user.email": "jo@", "size": size}))}));
    cluster.send("host-0", request("shop", &[twin(1), twin(2), span(&id, 1)])).await;
    assert_eq!(spans(&cluster.stored(&id).await).len(), 3);

    std::fs::write(&rules, r#"redact = ["user.email", "service.name"]"#).unwrap();
    loop {
        let probe = new_id();
        cluster.send("host-0", request("shop", &[span(&probe, 1)])).await;
        if cluster.stored(&probe).await.to_string().contains("[redacted]") {
            break;
        }
    }
    cluster.send("host-0", request("shop", &[span(&id, 3)])).await;
    let latest = cluster.latest_with(&id, 4).await;
    assert_eq!((spans(&latest).len(), &latest["span_count"]), (4, &4.into()));
}
