//! Replicas that die or hang behind a real nginx, which retries on another. Stored spans are held against their logs.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;

use axum::body::Bytes;
use axum::routing::{get, post};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::cluster::support::{self, Process, eventually, holds};
use crate::cluster::{Cluster, client, gaps, list, span_ids_on};
use crate::services::{self, Language, Sdk, Service};

const PAIRS: [(Language, Language); 2] = [(Language::Python, Language::Node), (Language::Node, Language::Python)];

/// `then` is `die`, `hang`, `exit` or a status to answer with.
fn replica(cluster: &Cluster, language: Language, host: &str, then: &str) -> Service {
    Service::replica(language, Sdk::WithPlugin, &cluster.field(host, "otlp_http"), &[("THEN", then)])
}

struct Nginx {
    address: String,
    _process: Process,
    _folder: tempfile::TempDir,
}

impl Nginx {
    /// It tries `first`, and then `second` if that fails or is silent for two seconds.
    fn start(first: &Service, second: &Service) -> Self {
        let address = format!("{}:15480", support::unused_host());
        let (folder, first, second) = (tempfile::tempdir().unwrap(), &first.address, &second.address);
        let buffers = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|kind| format!("{kind}_temp_path .;"));
        let config = format!(
            "daemon off; master_process off; pid nginx.pid; events {{}}
             http {{
               access_log off; {}
               upstream replicas {{ server {first} max_fails=0; server {second} backup; }}
               server {{ listen {address}; location / {{ proxy_pass http://replicas; proxy_read_timeout 2s; }} }}
             }}",
            buffers.concat()
        );
        std::fs::write(folder.path().join("nginx.conf"), config).unwrap();
        // Debian puts it in a folder that only root has on the path.
        let mut nginx = Command::new("nginx");
        nginx.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()));
        let process = Process::start(nginx.args(["-e", "error.log", "-c", "nginx.conf", "-p"]).arg(folder.path()));
        eventually(|| TcpStream::connect(&address).map_err(|error| error.to_string()));
        Self { address, _process: process, _folder: folder }
    }
}

/// Returns the trace ID that `receiver` logs for the request, and the status if there is an answer.
async fn request(path: &str, receiver: &Service) -> (String, Option<u16>) {
    let earlier = receiver.traces().len();
    let status = client().get(format!("http://{path}")).send().await.ok().map(|response| response.status().as_u16());
    (logged_trace(receiver, earlier), status)
}

fn logged_trace(service: &Service, place: usize) -> String {
    eventually(|| service.traces().get(place).cloned().ok_or_else(|| "the replica has logged no span".into()))
}

#[track_caller]
fn assert_spans_are_logged(trace: &Value, host: &str, service: &Service, count: usize) {
    let id = trace["trace_id"].as_str().unwrap();
    eventually(|| holds(service.span_ids(id).len() == count, format!("{host} logged {:?}", service.span_ids(id))));
    assert_eq!(span_ids_on(trace, host), Vec::from_iter(service.span_ids(id)), "{host}: {}", trace["gaps"]);
}

fn rules(trace: &Value) -> BTreeSet<String> {
    let describe =
        |trigger: &Value| format!("{} {}", trigger["rule"].as_str().unwrap(), trigger["host"].as_str().unwrap());
    list(trace, "triggers").map(describe).collect()
}

#[tokio::test]
async fn a_killed_worker_is_in_revision_1_with_its_query_though_the_proxy_hid_its_death() {
    let cluster = Cluster::up(&[]);
    let caller = services::rust(&cluster).await;
    for ((dies, serves), status) in PAIRS.into_iter().zip([500, 200]) {
        let first = replica(&cluster, dies, "host-0", "die");
        let second = replica(&cluster, serves, "host-1", &status.to_string());
        let nginx = Nginx::start(&first, &second);
        // gunicorn replaces its worker, so the later requests meet processes that were forked after a death.
        for _ in 0..if dies == Language::Python { 3 } else { 1 } {
            let (id, answer) = request(&format!("{caller}/{}/", nginx.address), &second).await;
            assert_eq!(answer, Some(status));
            let trace = cluster.stored(&id).await;
            assert_eq!((&trace["complete"], gaps(&trace)), (&false.into(), vec!["crashed host-0".to_owned()]));
            assert_spans_are_logged(&trace, "host-0", &first, 1);
            assert_spans_are_logged(&trace, "host-1", &second, 2);
            // With a 200 from the retry, only the death can have flagged the request.
            assert!(status == 500 || rules(&trace) == ["crash host-0".to_owned()].into(), "{}", trace["triggers"]);
        }
    }
}

#[tokio::test]
async fn a_worker_that_lives_and_dies_while_its_agent_is_down_is_reported_when_that_is_back() {
    let cluster = Cluster::up(&[]);
    support::end(cluster.up.named("host-0"), Signal::KILL);
    let (endpoint, data_dir) = (cluster.field("host-0", "otlp_http"), cluster.field("host-0", "data_dir"));
    let mut deaths = Vec::new();
    for (language, _) in PAIRS {
        let settings = [("THEN", "die"), ("BACKTRAIL_DATA_DIR", &data_dir)];
        let service = Service::replica(language, Sdk::WithPlugin, &endpoint, &settings);
        let (id, answer) = request(&service.address, &service).await;
        assert_eq!(answer, None);
        deaths.push((id, service));
    }
    let node = cluster.up.named("host-0").clone();
    let _agent = tokio::task::spawn_blocking(move || Process::restart(&node)).await.unwrap();
    for (id, service) in deaths {
        let trace = cluster.stored(&id).await;
        assert_eq!((gaps(&trace), rules(&trace)), (vec!["crashed host-0".into()], ["crash host-0".into()].into()));
        assert_spans_are_logged(&trace, "host-0", &service, 1);
    }
}

/// Has each worker end its second job and die. Once an agent is back, only its first job has crashed.
async fn assert_quiet_jobs_crash(cluster: &Cluster, mut workers: [Service; 2]) {
    for worker in &mut workers {
        kill_process(Pid::from_child(&worker.process), Signal::USR2).unwrap();
        worker.process.wait().unwrap();
    }
    let node = cluster.up.named("host-0").clone();
    let _agent = tokio::task::spawn_blocking(move || Process::restart(&node)).await.unwrap();
    let path = |worker, job| format!("/api/v1/traces/{}", logged_trace(worker, job));
    for worker in &workers {
        let trace = cluster.wait_for(&path(worker, 0), |_| true).await;
        assert_eq!((&trace["complete"], rules(&trace)), (&false.into(), ["crash host-0".into()].into()));
        assert!(gaps(&trace).contains(&"crashed host-0".into()), "{}", trace["gaps"]);
        assert_eq!(trace["triggers"][0]["service"], "rates");
    }
    for worker in &workers {
        assert_eq!(cluster.get("store-0", &path(worker, 1)).await.status(), 404);
    }
}

#[tokio::test]
async fn a_death_fires_for_a_quiet_visit_though_the_agents_folder_was_emptied() {
    let cluster = Cluster::up(&[]);
    let workers = PAIRS.map(|(language, _)| replica(&cluster, language, "host-0", "idle"));
    support::end(cluster.up.named("host-0"), Signal::KILL);
    let data_dir = PathBuf::from(cluster.field("host-0", "data_dir"));
    std::fs::remove_file(data_dir.join("pool")).unwrap();
    let files = || std::fs::read_dir(data_dir.join("rings")).unwrap().map(|entry| entry.unwrap().path());
    let removed = Vec::from_iter(files());
    removed.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    // An empty ring also takes each old name.
    let spools = || {
        files()
            .filter(|path| !removed.contains(path))
            .filter(|path| path.extension().is_some_and(|extension| extension == "spool" || extension == "ring"))
            .count()
    };
    eventually(|| holds(spools() == workers.len(), "the workers have not made their files again"));
    assert_quiet_jobs_crash(&cluster, workers).await;
}

#[tokio::test]
async fn a_death_fires_for_a_quiet_visit_that_began_and_died_in_a_full_spool() {
    let cluster = Cluster::up(&[]);
    support::end(cluster.up.named("host-0"), Signal::KILL);
    let (endpoint, data_dir) = (cluster.field("host-0", "otlp_http"), cluster.field("host-0", "data_dir"));
    let settings = [("THEN", "flood"), ("BACKTRAIL_DATA_DIR", &data_dir)];
    let workers = PAIRS.map(|(language, _)| Service::replica(language, Sdk::WithPlugin, &endpoint, &settings));
    assert_quiet_jobs_crash(&cluster, workers).await;
}

#[tokio::test]
async fn a_job_that_fails_in_a_full_ring_is_stored_with_its_span_and_a_gap() {
    let cluster = Cluster::up(&[]);
    support::end(cluster.up.named("host-0"), Signal::KILL);
    let (endpoint, data_dir) = (cluster.field("host-0", "otlp_http"), cluster.field("host-0", "data_dir"));
    let settings = [("FLOODS_FIRST", "1"), ("THEN", "exit"), ("BACKTRAIL_DATA_DIR", &data_dir)];
    let worker = Service::replica(Language::Python, Sdk::WithPlugin, &endpoint, &settings);
    let (id, node) = (logged_trace(&worker, 0), cluster.up.named("host-0").clone());
    let _agent = tokio::task::spawn_blocking(move || Process::restart(&node)).await.unwrap();
    let trace = cluster.wait_for(&format!("/api/v1/traces/{id}"), |_| true).await;
    assert_eq!((&trace["complete"], rules(&trace)), (&false.into(), ["failed host-0".into()].into()));
    assert_spans_are_logged(&trace, "host-0", &worker, 1);
}

#[tokio::test]
async fn a_worker_that_exits_right_after_its_work_loses_nothing() {
    let cluster = Cluster::up(&[]);
    for (language, _) in PAIRS {
        let service = replica(&cluster, language, "host-0", "exit");
        let trace = cluster.stored(&logged_trace(&service, 0)).await;
        assert_eq!(trace["complete"], true, "{language:?}: {}", trace["gaps"]);
        assert_spans_are_logged(&trace, "host-0", &service, 1);
    }
}

/// Passes OTLP on to the agent, and names a rings folder that is not there, as it is in a container with no mount.
async fn hide_folder(agent: String) -> String {
    let introduction: Value = client().get(format!("{agent}/api/v1/crumb")).send().await.unwrap().json().await.unwrap();
    let introduction = introduction.to_string().replace(introduction["rings"].as_str().unwrap(), "/not/mounted");
    let export = async move |headers: axum::http::HeaderMap, body: Bytes| {
        let request = client().post(format!("{agent}/v1/traces")).header("content-type", &headers["content-type"]);
        request.body(body).send().await.unwrap().status()
    };
    let routes =
        axum::Router::new().route("/api/v1/crumb", get(async || introduction)).route("/v1/traces", post(export));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    endpoint
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_without_the_folder_is_collected_and_its_host_is_in_doubt_behind_a_proxy() {
    for (hidden, mounted) in PAIRS {
        let cluster = Cluster::up(&[]);
        let (caller, endpoint) =
            (services::rust(&cluster).await, hide_folder(cluster.field("host-0", "otlp_http")).await);
        let [serves, dies] =
            ["500", "die"].map(|then| Service::replica(hidden, Sdk::WithPlugin, &endpoint, &[("THEN", then)]));
        let (id, _) = request(&serves.address, &serves).await;
        assert_spans_are_logged(&cluster.stored(&id).await, "host-0", &serves, 2);

        let second = replica(&cluster, mounted, "host-1", "500");
        let nginx = Nginx::start(&dies, &second);
        let (id, _) = request(&format!("{caller}/{}/", nginx.address), &second).await;
        let trace = cluster.stored(&id).await;
        assert_spans_are_logged(&trace, "host-1", &second, 2);
        assert!(gaps(&trace).iter().any(|gap| gap.ends_with("host-0")), "{hidden:?}: {}", trace["gaps"]);
    }
}

#[tokio::test]
async fn a_stock_replica_that_hangs_on_its_first_query_keeps_the_retried_request_from_being_complete() {
    let cluster = Cluster::up(&["--agent-flags", "--otlp-export-delay 200ms"]);
    let (caller, endpoint) = (services::rust(&cluster).await, cluster.field("host-0", "otlp_http"));
    let stock = |then| {
        Service::replica(Language::Node, Sdk::Stock, &endpoint, &[("THEN", then), ("OTEL_BSP_SCHEDULE_DELAY", "200")])
    };
    let (healthy, hangs) = (stock("500"), stock("hang"));
    // The agent learns of a stock SDK from its first export.
    let (id, _) = request(&healthy.address, &healthy).await;
    cluster.wait_for(&format!("/api/v1/traces/{id}"), |_| true).await;

    let second = replica(&cluster, Language::Python, "host-1", "500");
    let nginx = Nginx::start(&hangs, &second);
    let (id, _) = request(&format!("{caller}/{}/", nginx.address), &second).await;
    let trace = cluster.stored(&id).await;
    assert_spans_are_logged(&trace, "host-1", &second, 2);
    assert_eq!((&trace["complete"], gaps(&trace)), (&false.into(), vec!["unverified host-0".to_owned()]));
}
