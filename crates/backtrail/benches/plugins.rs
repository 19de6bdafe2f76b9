//! The CPU that the plug-ins add to a Flask and a Node service that do nothing but take a request and make a call.

#![allow(dead_code)]

#[path = "../tests/opentelemetry/cluster.rs"]
mod cluster;
mod measure;
#[path = "../tests/opentelemetry/packages.rs"]
mod packages;
#[path = "../tests/opentelemetry/services.rs"]
mod services;

use std::time::Duration;

use cluster::Cluster;
use measure::{cpu_seconds, summary};
use services::{Sdk, Service};

const ROUNDS: usize = 7;
const ROUND: Duration = Duration::from_secs(5);

/// Sends requests at a fixed rate, from the Rust service through `service` and back. Returns µs of CPU a request,
/// and the last trace's ID.
async fn run(rust: &str, service: &Service, rate: u32) -> (f64, String) {
    let (client, url) = (cluster::client(), format!("http://{rust}/{}/{rust}/ok", service.address));
    let (cpu, requests) = (cpu_seconds(&service.process.id().to_string()), rate * ROUND.as_secs() as u32);
    let mut schedule = tokio::time::interval(Duration::from_secs(1) / rate);
    let mut echo = serde_json::Value::Null;
    for _ in 0..requests {
        schedule.tick().await;
        echo = client.get(&url).send().await.unwrap().error_for_status().unwrap().json().await.unwrap();
    }
    let cpu = cpu_seconds(&service.process.id().to_string()) - cpu;
    (cpu * 1e6 / f64::from(requests), echo["traceparent"].as_str().unwrap()[3..35].into())
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let cluster = Cluster::up(&[]);
    let rust = services::rust(&cluster).await;
    let settings = [("OTEL_TRACES_EXPORTER", "otlp")];
    let languages: [(_, fn(&_, _, &_) -> _, _); 2] = [("Flask", Service::flask, 200), ("Node", Service::node, 1000)];
    for (language, start, rate) in languages {
        // The second stock service shows how much of a difference is noise.
        let kinds = [("stock", Sdk::Stock), ("plug-in", Sdk::WithPlugin), ("stock again", Sdk::Stock)];
        let mut runs = kinds.map(|(name, sdk)| (name, sdk, start(&cluster, sdk, &settings[..]), Vec::new()));
        for round in 0..=ROUNDS {
            // All at once, so that each sees the same machine.
            futures::future::join_all(runs.iter_mut().map(async |(_, sdk, service, costs)| {
                let (cost, id) = run(&rust, service, rate).await;
                costs.extend((round > 0).then_some(cost));
                if round == ROUNDS && *sdk == Sdk::WithPlugin {
                    let trigger = cluster::client().post(cluster.field("store-0", "http") + "/api/v1/triggers");
                    trigger.json(&serde_json::json!({"trace_id": id})).send().await.unwrap();
                    assert_eq!(cluster.stored(&id).await["complete"], true);
                }
            }))
            .await;
        }
        for (name, _, _, costs) in runs {
            println!("{language} at {rate} requests/s, {name}: {} µs of CPU a request", summary(costs));
        }
    }
}
