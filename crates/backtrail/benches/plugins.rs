//! The CPU that the plug-ins add to a Flask and a Node service that do nothing but take a request and make a call.

#![allow(dead_code)]

#[path = "../tests/opentelemetry/cluster.rs"]
mod cluster;
mod measure;
#[path = "../tests/opentelemetry/packages.rs"]
mod packages;
#[path = "../tests/opentelemetry/services.rs"]
mod services;

use std::time::{Duration, Instant};

use cluster::Cluster;
use measure::{cpu_seconds, summary};
use services::{Sdk, Service};

type Start = fn(&Cluster, Sdk, &[(&str, &str)]) -> Service;

const ROUNDS: usize = 7;
const ROUND: Duration = Duration::from_secs(5);

/// Sends requests, one at a time and at most `rate` a second, from the Rust service through `service` and back.
/// Returns the µs of CPU a request, the rate achieved, and the last trace's ID.
async fn run(rust: &str, service: &Service, rate: u32) -> (f64, f64, String) {
    let (client, url) = (cluster::client(), format!("http://{rust}/{}/{rust}/ok", service.address));
    let pid = service.process.id().to_string();
    let (cpu, start, mut requests) = (cpu_seconds(&pid), Instant::now(), 0.0);
    let mut schedule = tokio::time::interval(Duration::from_secs(1) / rate);
    let mut echo = serde_json::Value::Null;
    while start.elapsed() < ROUND {
        schedule.tick().await;
        echo = client.get(&url).send().await.unwrap().error_for_status().unwrap().json().await.unwrap();
        requests += 1.0;
    }
    let id = echo["traceparent"].as_str().unwrap()[3..35].into();
    ((cpu_seconds(&pid) - cpu) * 1e6 / requests, requests / start.elapsed().as_secs_f64(), id)
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let cluster = Cluster::up(&[]);
    let rust = services::rust(&cluster).await;
    let languages: [(_, Start, _); 2] = [("Flask", Service::flask, 100), ("Node", Service::node, 250)];
    for (language, start, rate) in languages {
        // The second stock service shows the noise, and the third what the plug-in's export delay alone costs.
        let kinds = [
            ("plug-in", Sdk::WithPlugin, "200"),
            ("stock", Sdk::Stock, "5000"),
            ("stock again", Sdk::Stock, "5000"),
            ("stock, 200 ms delay", Sdk::Stock, "200"),
        ];
        let mut runs = kinds.map(|(name, sdk, delay)| {
            let settings = [("OTEL_TRACES_EXPORTER", "otlp"), ("OTEL_BSP_SCHEDULE_DELAY", delay)];
            (name, sdk, start(&cluster, sdk, &settings[..]), Vec::new())
        });
        for round in 0..=ROUNDS {
            // All at once, so that each sees the same machine.
            futures::future::join_all(runs.iter_mut().map(async |(_, sdk, service, costs)| {
                let (cost, achieved, id) = run(&rust, service, rate).await;
                costs.extend((round > 0).then_some((cost, achieved)));
                if round == ROUNDS && *sdk == Sdk::WithPlugin {
                    let trigger = cluster::client().post(cluster.field("store-0", "http") + "/api/v1/triggers");
                    trigger.json(&serde_json::json!({"trace_id": id})).send().await.unwrap();
                    assert_eq!(cluster.stored(&id).await["complete"], true);
                }
            }))
            .await;
        }
        for (name, _, _, costs) in runs {
            let (costs, rates) = costs.into_iter().unzip();
            println!("{language}, {name}: {} µs of CPU a request, at {} requests/s", summary(costs), summary(rates));
        }
    }
}
