//! One hop in each language. `/a/b` calls `a` with `/b`; the last hop fails, and echoes its headers.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, mpsc};

use axum::body::Body;
use axum::http::{HeaderMap, Request, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use backtrail_sdk::Recorder;
use backtrail_sdk::tower::{ClientLayer, ServerLayer};
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use tower::{Layer, ServiceExt};

use crate::cluster::{Cluster, PATIENCE};
use crate::packages::{PACKAGES, app};

#[derive(Clone, Copy, PartialEq)]
pub enum Sdk {
    Stock,
    WithPlugin,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Language {
    Python,
    Node,
}

impl Language {
    fn command(self, program: &str, sdk: Sdk, endpoint: &str) -> Command {
        let launcher = PACKAGES.python.join("bin/opentelemetry-instrument");
        let mut command = Command::new(if self == Self::Python { launcher } else { "node".into() });
        command.env_clear().envs(std::env::vars().filter(|(name, _)| ["PATH", "HOME"].contains(&name.as_str())));
        command.env("OTEL_EXPORTER_OTLP_ENDPOINT", endpoint).env("OTEL_TRACES_EXPORTER", "otlp,console");
        command.env("OTEL_METRICS_EXPORTER", "none").env("OTEL_LOGS_EXPORTER", "none");
        // A plug-in must not find an agent that happens to run on this machine.
        command.env("BACKTRAIL_DATA_DIR", "/no/agent");
        if self == Self::Python {
            command.arg(PACKAGES.python.join("bin/python")).arg(app(&format!("{program}.py")));
            command.env("PYTHONUNBUFFERED", "1");
            command.envs((sdk == Sdk::WithPlugin).then_some(("OTEL_PYTHON_DISTRO", "backtrail")));
        } else {
            command.arg(app(&format!("{program}.js"))).current_dir(&PACKAGES.node);
            let plugin = if sdk == Sdk::WithPlugin { "--require backtrail-opentelemetry " } else { "" };
            command
                .env("NODE_OPTIONS", format!("{plugin}--require @opentelemetry/auto-instrumentations-node/register"));
            // The other detectors call the clouds' metadata services.
            command.env("OTEL_NODE_RESOURCE_DETECTORS", "env,process");
        }
        command
    }
}

/// A Flask or Node process.
pub struct Service {
    pub address: String,
    pub process: Child,
    printed: Arc<Mutex<Vec<String>>>,
}

impl Service {
    /// On host-0, exporting by gRPC.
    pub fn flask(cluster: &Cluster, sdk: Sdk, settings: &[(&str, &str)]) -> Self {
        let mut command = Language::Python.command("app", sdk, &cluster.field("host-0", "otlp_grpc"));
        Self::start(command.env("OTEL_SERVICE_NAME", "flask").envs(settings.iter().copied()))
    }

    /// On host-1, exporting by HTTP.
    pub fn node(cluster: &Cluster, sdk: Sdk, settings: &[(&str, &str)]) -> Self {
        let mut command = Language::Node.command("app", sdk, &cluster.field("host-1", "otlp_http"));
        Self::start(command.env("OTEL_SERVICE_NAME", "node").envs(settings.iter().copied()))
    }

    /// A replica of one service, which keeps a log of its own.
    pub fn replica(language: Language, sdk: Sdk, endpoint: &str, settings: &[(&str, &str)]) -> Self {
        let mut command = language.command("replica", sdk, endpoint);
        command.env("OTEL_SERVICE_NAME", "rates").env("OTEL_TRACES_EXPORTER", "otlp");
        Self::start(command.envs(settings.iter().copied()))
    }

    fn start(command: &mut Command) -> Self {
        let mut process = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let mut service = Self { address: String::new(), process, printed: Arc::default() };
        let (printed, (sender, listening)) = (service.printed.clone(), mpsc::channel());
        std::thread::spawn(move || {
            for line in lines.map_while(Result::ok) {
                match line.strip_prefix("listening ") {
                    Some(address) => _ = sender.send(address.to_owned()),
                    None => printed.lock().unwrap().push(line),
                }
            }
        });
        service.address = listening.recv_timeout(PATIENCE).unwrap_or_else(|_| panic!("{command:?} did not start"));
        service
    }

    /// The trace's span IDs according to the SDK's console exporter or a replica's log, which owe nothing to Backtrail.
    pub fn span_ids(&self, trace: &str) -> BTreeSet<String> {
        let (mut ids, mut in_trace) = (BTreeSet::new(), false);
        for line in self.printed.lock().unwrap().iter().map(|line| line.trim()) {
            if let Some(id) = line.strip_prefix("span ").and_then(|ids| ids.strip_prefix(trace)) {
                ids.insert(id.trim().to_owned());
            } else if line.starts_with("\"trace_id\":") || line.starts_with("traceId:") {
                in_trace = line.contains(trace);
            } else if let Some(id) = line.strip_prefix("\"span_id\": \"0x").or(line.strip_prefix("id: '")) {
                ids.extend(in_trace.then(|| id[..16].to_owned()));
            }
        }
        ids
    }

    /// The trace IDs in a replica's log, in order.
    pub fn traces(&self) -> Vec<String> {
        let printed = self.printed.lock().unwrap();
        let mut ids: Vec<_> =
            printed.iter().filter_map(|line| Some(line.strip_prefix("span ")?[..32].into())).collect();
        ids.dedup();
        ids
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

pub fn recorder(cluster: &Cluster, host: &str) -> Recorder {
    Recorder::builder("rust").data_dir(cluster.field(host, "data_dir")).build().unwrap()
}

/// On host-2, with the Rust SDK. As the last hop it succeeds if its path is `/ok`. Returns its address.
pub async fn rust(cluster: &Cluster) -> String {
    async fn hop(uri: Uri, headers: HeaderMap) -> Response {
        if matches!(uri.path(), "/" | "/ok") {
            let [traceparent, tracestate] = ["traceparent", "tracestate"].map(|name| headers.get(name)?.to_str().ok());
            let echo = serde_json::json!({"traceparent": traceparent, "tracestate": tracestate});
            let status = if uri.path() == "/" { StatusCode::INTERNAL_SERVER_ERROR } else { StatusCode::OK };
            return (status, echo.to_string()).into_response();
        }
        let client = ClientLayer::new().layer(Client::builder(TokioExecutor::new()).build_http());
        let answer = client.oneshot(Request::get(format!("http:/{uri}")).body(Body::empty()).unwrap()).await.unwrap();
        (answer.status(), answer.into_body().collect().await.unwrap().to_bytes()).into_response()
    }
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let layer = ServerLayer::new(recorder(cluster, "host-2")).listening_on(address);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(hop).layer(layer)).into_future());
    address.to_string()
}
