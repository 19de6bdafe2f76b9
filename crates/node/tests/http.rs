//! Who can make an HTTP request.

use std::path::{Path, PathBuf};

use axum::Router;
use axum::routing::any;
use backtrail_node::certificates::Authority;
use backtrail_node::{Node, NodeConfig, Role, api_client_config};
use reqwest::{Client, Method, RequestBuilder};
use tokio_util::sync::CancellationToken;

const API_TOKEN: &str = "the-token-that-reads-traces";
const READ_TOKEN: &str = "the-token-that-changes-nothing";
const METRICS_TOKEN: &str = "the-token-that-scrapes";

fn serve(config: &NodeConfig) -> (Node, u16) {
    let node = Node::new(config, Role::Store).unwrap();
    let server = node.serve_http(Router::new().route("/traces", any("spans")), CancellationToken::new()).unwrap();
    (node, server.address.port())
}

fn on_loopback() -> NodeConfig {
    NodeConfig { http: "127.0.0.1:0".parse().ok(), ..NodeConfig::default() }
}

fn everywhere(dir: &Path) -> NodeConfig {
    let file = |name: &str, token: &str| -> Option<PathBuf> {
        std::fs::write(dir.join(name), format!("{token}\r\n")).unwrap();
        Some(dir.join(name))
    };
    Authority::open_or_create(dir).unwrap().issue(Role::Store, None, &[], &dir.join("store")).unwrap();
    NodeConfig {
        http: "0.0.0.0:0".parse().ok(),
        tls_dir: Some(dir.join("store")),
        token_file: file("api", API_TOKEN),
        read_token_file: file("read", READ_TOKEN),
        metrics_token_file: file("metrics", METRICS_TOKEN),
        ..NodeConfig::default()
    }
}

async fn status(request: RequestBuilder) -> u16 {
    request.send().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn a_node_reports_its_readiness_and_metrics() {
    let (node, port) = serve(&on_loopback());
    let get = |path: &str| Client::builder().no_proxy().build().unwrap().get(format!("http://127.0.0.1:{port}{path}"));
    assert_eq!(status(get("/ready")).await, 503);
    node.set_ready(true);
    assert_eq!(status(get("/ready")).await, 200);

    let packs = node.metrics.gauge("packs", "Packs on disk.");
    node.metrics.on_scrape(move || packs.set(7));
    assert!(get("/metrics").send().await.unwrap().text().await.unwrap().contains("\nbacktrail_store_packs 7\n"));
}

#[tokio::test]
async fn a_page_of_another_origin_can_neither_read_nor_trigger() {
    let (_node, port) = serve(&on_loopback());
    let (own, client) = (format!("http://127.0.0.1:{port}"), Client::builder().no_proxy().build().unwrap());
    let cases: [(_, &[(&str, &str)], _); _] = [
        (Method::POST, &[], 200),
        (Method::POST, &[("origin", &own)], 200),
        (Method::POST, &[("origin", &own), ("sec-fetch-site", "same-origin")], 200),
        (Method::GET, &[("host", "localhost:9000")], 200),
        (Method::GET, &[("sec-fetch-site", "cross-site"), ("sec-fetch-dest", "document")], 200),
        (Method::POST, &[("sec-fetch-site", "cross-site"), ("sec-fetch-dest", "document")], 403),
        (Method::GET, &[("sec-fetch-site", "same-site"), ("sec-fetch-dest", "script")], 403),
        (Method::POST, &[("origin", "http://127.0.0.1:1")], 403),
        (Method::POST, &[("origin", "null")], 403),
        (Method::GET, &[("host", "rebound.example"), ("sec-fetch-site", "same-origin")], 403),
        (Method::GET, &[("host", "127.0.0.1.rebound.example")], 403),
    ];
    for (method, headers, expected) in cases {
        let request = client.request(method, format!("{own}/traces"));
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        assert_eq!(status(request).await, expected, "{headers:?}");
    }
}

#[test]
fn off_loopback_a_node_does_not_start_without_tls_and_a_token() {
    let dir = tempfile::tempdir().unwrap();
    let safe = everywhere(dir.path());
    for config in [NodeConfig { tls_dir: None, ..safe.clone() }, NodeConfig { token_file: None, ..safe.clone() }] {
        assert!(Node::new(&config, Role::Store).unwrap_err().to_string().contains("needs --tls-dir and --token-file"));
    }
    std::fs::write(dir.path().join("api"), "\n").unwrap();
    assert!(Node::new(&safe, Role::Store).is_err(), "an empty token would let everyone in");
}

#[tokio::test]
async fn off_loopback_only_the_api_token_over_https_reads_traces() {
    let dir = tempfile::tempdir().unwrap();
    let (node, port) = serve(&everywhere(dir.path()));
    node.set_ready(true);
    let trusting = |role| {
        let tls = api_client_config(&dir.path().join("ca.pem"), role).unwrap();
        Client::builder().no_proxy().use_preconfigured_tls(tls).build().unwrap()
    };
    let get = |path: &str| trusting(Role::Store).get(format!("https://127.0.0.1:{port}{path}"));
    for (path, expected) in [("/traces", [401, 401, 200]), ("/metrics", [401, 200, 200]), ("/ready", [200; 3])] {
        for (token, expected) in ["wrong", METRICS_TOKEN, API_TOKEN].into_iter().zip(expected) {
            assert_eq!(status(get(path).bearer_auth(token)).await, expected, "{path} {token}");
            assert_eq!(status(get(path).basic_auth("anyone", Some(token))).await, expected, "{path} {token}");
        }
    }
    assert_eq!(status(get("/traces")).await, 401);
    trusting(Role::Store).get(format!("http://127.0.0.1:{port}/ready")).send().await.unwrap_err();
    trusting(Role::Agent).get(format!("https://127.0.0.1:{port}/ready")).send().await.unwrap_err();
}

#[tokio::test]
async fn the_manuals_wait_for_a_node_ends_on_one_that_listens_beyond_loopback() {
    let dir = tempfile::tempdir().unwrap();
    let (node, port) = serve(&everywhere(dir.path()));
    node.set_ready(true);
    let (_, rest) = include_str!("../../../docs/backup.md").split_once("\nuntil ").unwrap();
    let check = rest.split_once(';').unwrap().0.replace(":7431", &format!(":{port}"));
    let run = move || std::process::Command::new("sh").args(["-c", &check]).env("no_proxy", "*").output().unwrap();
    let output = tokio::task::spawn_blocking(run).await.unwrap();
    assert_eq!(output.stdout, b"ready\n", "{output:?}");
}

#[tokio::test]
async fn a_client_that_stops_reading_is_disconnected() {
    const LENGTH: usize = 64 << 20;
    let app = Router::new().route("/large", any(async || vec![0u8; LENGTH]));
    let node = Node::new(&on_loopback(), Role::Store).unwrap();
    let address = node.serve_http(app, CancellationToken::new()).unwrap().address;
    let request = Client::builder().no_proxy().build().unwrap().get(format!("http://{address}/large"));
    let response = request.send().await.unwrap();
    // The paused clock jumps ahead whenever the server is blocked. It jumps twice in case the kernel took more meanwhile.
    tokio::time::pause();
    for _ in 0..2 {
        tokio::time::sleep(std::time::Duration::from_secs(40)).await;
    }
    tokio::time::resume();
    assert!(response.bytes().await.is_err());
}

#[tokio::test]
async fn a_client_that_stops_in_the_middle_of_a_body_is_refused() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let app = Router::new().route("/upload", any(async |body: String| body));
    let node = Node::new(&on_loopback(), Role::Store).unwrap();
    let address = node.serve_http(app, CancellationToken::new()).unwrap().address;
    let mut client = tokio::net::TcpStream::connect(address).await.unwrap();
    let head = format!("POST /upload HTTP/1.1\r\nHost: {address}\r\nContent-Length: 9\r\nExpect: 100-continue\r\n\r\n");
    client.write_all(head.as_bytes()).await.unwrap();
    // The server's go-ahead shows that it waits for the body.
    client.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
    tokio::time::pause();
    tokio::time::sleep(std::time::Duration::from_secs(40)).await;
    tokio::time::resume();
    let mut answer = String::new();
    let closed = tokio::time::timeout(std::time::Duration::from_secs(20), client.read_to_string(&mut answer));
    closed.await.expect("the server closes the connection").unwrap();
    assert!(answer.starts_with("HTTP/1.1 400"), "{answer}");
}

#[test]
fn a_metrics_token_without_an_api_token_is_refused() {
    let command = <NodeConfig as clap::Args>::augment_args(clap::Command::new("node"));
    let parse = |flags: &[&str]| command.clone().no_binary_name(true).try_get_matches_from(flags).is_ok();
    assert!(parse(&["--metrics-token-file=m", "--token-file=t"]) && !parse(&["--metrics-token-file=m"]));
}

#[tokio::test]
async fn the_read_token_opens_only_reads_even_for_a_trusted_user() {
    let dir = tempfile::tempdir().unwrap();
    let config = NodeConfig { http: on_loopback().http, trust_own_user: true, ..everywhere(dir.path()) };
    let (port, client) = (serve(&config).1, Client::builder().no_proxy().build().unwrap());
    let request = |method, path: &str| client.request(method, format!("http://127.0.0.1:{port}{path}"));
    // This node has no other route, so a 404 means that the request was let in.
    for (method, path, expected) in [
        (Method::GET, "/traces", 200),
        (Method::HEAD, "/traces", 200),
        (Method::POST, "/api/v1/bulk/status", 404),
        (Method::POST, "/api/v1/bulk/traces?revision=latest", 404),
        (Method::PUT, "/api/v1/bulk/traces", 403),
        (Method::POST, "/api/v1/triggers?/api/v1/bulk/status", 403),
        (Method::POST, "/api/v1/fleet/removals", 403),
        (Method::PUT, "/api/v1/inventory", 403),
        (Method::DELETE, "/traces", 403),
    ] {
        assert_eq!(status(request(method.clone(), path).bearer_auth(READ_TOKEN)).await, expected, "{method} {path}");
    }
    assert_eq!(status(request(Method::POST, "/traces")).await, 200);
    assert_eq!(status(request(Method::POST, "/traces").bearer_auth("wrong")).await, 401);
    assert_eq!(status(request(Method::GET, "/traces").header("host", "rebound.example")).await, 401);
    assert_eq!(status(request(Method::GET, "/sign-in")).await, 401);
    assert!(Node::new(&NodeConfig { read_token_file: config.token_file.clone(), ..config }, Role::Store).is_err());
}
