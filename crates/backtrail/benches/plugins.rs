//! The CPU and latency that the plug-ins add to a Flask and a Node service that do nothing but take a request and make a call.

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

const FIGURES: [&str; 4] = ["µs of CPU a request", "µs median", "µs p99", "requests/s"];
/// With these, neither language instruments anything.
const UNTRACED: [(&str, &str); 2] = [("NODE_OPTIONS", ""), ("OTEL_PYTHON_DISABLED_INSTRUMENTATIONS", "*")];
const ROUNDS: usize = 7;
const ROUND: Duration = Duration::from_secs(5);

/// Sends requests, one at a time and at most `rate` a second, from the Rust service through `service` and back.
/// Returns the [`FIGURES`], and the last trace's ID.
async fn run(rust: &str, service: &Service, rate: u32) -> ([f64; FIGURES.len()], String) {
    let (client, url) = (cluster::client(), format!("http://{rust}/{}/{rust}/ok", service.address));
    let pid = service.process.id().to_string();
    let (cpu, start, mut latencies_us) = (cpu_seconds(&pid), Instant::now(), Vec::new());
    let mut schedule = tokio::time::interval(Duration::from_secs(1) / rate);
    let mut echo = serde_json::Value::Null;
    while start.elapsed() < ROUND {
        schedule.tick().await;
        let sent = Instant::now();
        echo = client.get(&url).send().await.unwrap().error_for_status().unwrap().json().await.unwrap();
        latencies_us.push(sent.elapsed().as_micros());
    }
    let id = echo["traceparent"].as_str().and_then(|parent| parent.get(3..35)).unwrap_or_default().into();
    latencies_us.sort_unstable();
    let [median, p99] = [50, 99].map(|percent| latencies_us[latencies_us.len() * percent / 100] as f64);
    let requests = latencies_us.len() as f64;
    ([(cpu_seconds(&pid) - cpu) * 1e6 / requests, median, p99, requests / start.elapsed().as_secs_f64()], id)
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let cluster = Cluster::up(&[]);
    let rust = services::rust(&cluster).await;
    let languages: [(_, Start, _); 2] = [("Flask", Service::flask, 100), ("Node", Service::node, 250)];
    for (language, start, rate) in languages {
        // The second stock service shows the noise.
        let kinds = [
            ("plug-in", Sdk::WithPlugin),
            ("stock", Sdk::Stock),
            ("stock again", Sdk::Stock),
            ("untraced", Sdk::Stock),
        ];
        let mut runs = kinds.map(|(name, sdk)| {
            let settings: &[_] = if name == "untraced" { &UNTRACED } else { &[("OTEL_TRACES_EXPORTER", "otlp")] };
            (name, sdk, start(&cluster, sdk, settings), Vec::new())
        });
        for round in 0..=ROUNDS {
            // All at once, so that each sees the same machine.
            futures::future::join_all(runs.iter_mut().map(async |(_, sdk, service, costs)| {
                let (figures, id) = run(&rust, service, rate).await;
                costs.extend((round > 0).then_some(figures));
                if round == ROUNDS && *sdk == Sdk::WithPlugin {
                    let trigger = cluster::client().post(cluster.field("store-0", "http") + "/api/v1/triggers");
                    trigger.json(&serde_json::json!({"trace_id": id})).send().await.unwrap();
                    // The stock services share this host, so it cannot vouch that nothing is missing.
                    let trace = cluster.stored(&id).await;
                    let mut details =
                        trace["gaps"].as_array().unwrap().iter().map(|gap| gap["detail"].as_str().unwrap());
                    assert!(details.all(|detail| detail.starts_with("has an SDK that keeps no counts")), "{trace}");
                }
            }))
            .await;
        }
        for (name, _, _, costs) in runs {
            let describe = |(place, unit)| {
                format!("{} {unit}", summary(costs.iter().map(|round: &[f64; 4]| round[place]).collect()))
            };
            println!(
                "{language}, {name}: {}",
                Vec::from_iter(FIGURES.into_iter().enumerate().map(describe)).join(", ")
            );
        }
    }
}
