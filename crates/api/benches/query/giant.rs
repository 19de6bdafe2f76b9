//! Reading a trace of a million spans.

use std::time::Instant;

use backtrail_model::{Chunk, Headline, Seal};
use backtrail_wire::store::StoreRequest;

use crate::cluster::Cluster;
use crate::workload::Workload;

const SPANS: u64 = 1_000_000;
const CHUNKS: u64 = 500;

pub async fn run(cluster: &Cluster, seed: u64) {
    let (mut workload, mut links) = (Workload::new(!seed), crate::Links::default());
    let seal = workload.seal(0);
    let Seal { trace, attempt, class, .. } = seal;
    let traces_a_chunk = SPANS / CHUNKS / seal.headline.spans;
    for index in 0..CHUNKS {
        let spans =
            (0..traces_a_chunk).flat_map(|part| workload.seal(index * traces_a_chunk + part).spans.to_otlp()).collect();
        let spans = links.send(Seal { spans, ..seal.clone() }).spans;
        cluster.write(StoreRequest::Chunk(Chunk { trace, attempt, class, index: index as u32, spans })).await;
    }
    cluster.drain().await;
    let headline = Headline { spans: SPANS, ..seal.headline };
    cluster.write(StoreRequest::Seal(Seal { chunks: CHUNKS as u32, headline, ..seal }.into())).await;
    cluster.drain().await;

    for (name, path, mark) in
        [("JSON", "", &b"\"traceId\""[..]), ("protobuf", "?format=protobuf", &trace.0), ("outline", "/outline", b"")]
    {
        let (before, started) = (cluster.resident_mib(), Instant::now());
        let mut response = reqwest::get(format!("{}/api/v1/traces/{trace}{path}", cluster.urls[0])).await.unwrap();
        let (mut pieces, mut peak) = (Vec::new(), before);
        while let Some(piece) = response.chunk().await.unwrap() {
            pieces.push(piece);
            if pieces.len().is_multiple_of(32) {
                peak = peak.max(cluster.resident_mib());
            }
        }
        let (elapsed, body) = (started.elapsed(), pieces.concat());
        let spans = match name {
            "outline" => serde_json::from_slice::<serde_json::Value>(&body).unwrap()["spans"].as_array().unwrap().len(),
            _ => body.windows(mark.len()).filter(|window| window[0] == mark[0] && *window == mark).count(),
        };
        assert_eq!(spans as u64, SPANS);
        println!(
            "a million spans as {name}: {} MB in {elapsed:.2?}; the node grew by {} MiB",
            body.len() / 1_000_000,
            peak - before
        );
    }
}
