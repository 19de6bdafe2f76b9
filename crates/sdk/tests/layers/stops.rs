//! Requests that are dropped by their server, and by their client.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::mpsc;

use axum::Router;
use axum::body::Body;
use axum::http::{Request, Response};
use axum::routing::get;
use backtrail_model::ending::Ending;
use backtrail_sdk::Class;
use backtrail_sdk::tower::ServerLayer;
use futures::{StreamExt, stream};
use tokio::runtime::{Builder, Runtime};
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Channel, Server};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;
use tower::ServiceExt;

use crate::common::Host;
use crate::{listen, serve, tree_of};

fn runtimes() -> [Runtime; 2] {
    [&mut Builder::new_current_thread(), Builder::new_multi_thread().worker_threads(2)]
        .map(|builder| builder.enable_all().build().unwrap())
}

fn fired(host: &mut Host) -> Vec<Class> {
    host.drain().triggers.iter().map(|fired| fired.class).collect()
}

/// Gives the client's end, once the handler has begun or the stream's first bytes have come.
async fn open_request(host: &Host, is_stream: bool) -> TcpStream {
    let (started, has_started) = mpsc::channel();
    let handler = async move || {
        started.send(()).unwrap();
        if !is_stream {
            std::future::pending::<()>().await;
        }
        Body::from_stream(stream::iter([Ok::<_, String>("first")]).chain(stream::pending()))
    };
    let mut client = TcpStream::connect(serve(host, Router::new().route("/", get(handler))).await).unwrap();
    let ask = move || {
        client.write_all(b"GET / HTTP/1.1\r\nhost: x\r\n\r\n").unwrap();
        has_started.recv().unwrap();
        client.read_exact(&mut vec![0; is_stream.into()]).unwrap();
        client
    };
    tokio::task::spawn_blocking(ask).await.unwrap()
}

#[test]
fn a_request_that_is_dropped_with_its_runtime_has_failed() {
    for is_stream in [false, true] {
        for runtime in runtimes() {
            let mut host = Host::new("host-0");
            let _client = runtime.block_on(open_request(&host, is_stream));
            drop(runtime);
            assert_eq!(fired(&mut host), [Class::Error]);
        }
    }
}

#[test]
fn a_stream_that_its_client_leaves_has_not_failed() {
    for runtime in runtimes() {
        let mut host = Host::new("host-0");
        drop(runtime.block_on(open_request(&host, true)));
        assert_eq!(runtime.block_on(tree_of(&mut host, 1)), "GET /\n  http send\n");
        assert_eq!((host.endings(), fired(&mut host)), (vec![Ending::Answered], vec![]));
    }
}

#[test]
fn a_grpc_stream_that_is_dropped_with_its_runtime_has_failed() {
    let (mut host, [clients, servers]) = (Host::new("host-0"), runtimes());
    let (listener, address) = servers.block_on(listen());
    let (_reporter, health) = tonic_health::server::health_reporter();
    let server = Server::builder().layer(ServerLayer::new(host.recorder.clone())).add_service(health);
    servers.spawn(server.serve_with_incoming(TcpIncoming::from(listener)));
    let mut stream = clients.block_on(async {
        let channel = Channel::from_shared(format!("http://{address}")).unwrap().connect_lazy();
        let mut stream = HealthClient::new(channel).watch(HealthCheckRequest::default()).await.unwrap().into_inner();
        stream.message().await.unwrap();
        stream
    });
    drop(servers);
    assert!(clients.block_on(stream.message()).is_err());
    assert_eq!(fired(&mut host), [Class::Error]);
}

#[tokio::test]
async fn a_rust_request_whose_task_its_server_aborts_is_aborted() {
    let mut host = Host::new("host-0");
    let router = Router::new().route("/", get(std::future::pending::<()>));
    let connection =
        tokio::spawn(router.layer(ServerLayer::new(host.recorder.clone())).oneshot(Request::<Body>::default()));
    tokio::task::yield_now().await;
    connection.abort();
    connection.await.unwrap_err();
    assert_eq!((host.drain().endings(), fired(&mut host)), (vec![Ending::Aborted], vec![]));
}

#[tokio::test]
async fn a_body_is_aborted_only_if_it_is_dropped_midway() {
    for (frames_read, ending) in [(0, Ending::Answered), (1, Ending::Aborted), (3, Ending::Answered)] {
        let mut host = Host::new("host-0");
        let parts = async || Body::from_stream(stream::iter(["first", "last"].map(Ok::<_, String>)));
        let router = Router::new().route("/", get(parts)).layer(ServerLayer::new(host.recorder.clone()));
        let body = router.oneshot(Request::<Body>::default()).await.unwrap().into_body();
        body.into_data_stream().take(frames_read).count().await;
        assert_eq!(host.drain().endings(), [ending]);
    }
}

#[tokio::test]
async fn a_response_that_hyper_refuses_is_no_success_and_one_that_owes_no_body_is() {
    let (length, chunked) = (("content-length", "5"), ("transfer-encoding", "chunked"));
    for (method, status, headers, text, ending) in [
        ("GET", 200, vec![chunked, length], "hello", Ending::Aborted),
        ("GET", 200, vec![chunked, length], "", Ending::Aborted),
        ("GET", 200, vec![length, ("content-length", "6")], "hello", Ending::Aborted),
        ("GET", 200, vec![("content-length", "5.0")], "hello", Ending::Aborted),
        ("GET", 102, vec![], "hello", Ending::Aborted),
        ("GET", 102, vec![], "", Ending::Aborted),
        ("GET", 200, vec![length], "hello", Ending::Answered),
        ("GET", 200, vec![("content-length", "0")], "hello", Ending::Answered),
        ("GET", 101, vec![], "hello", Ending::Answered),
        ("GET", 204, vec![], "hello", Ending::Answered),
        ("GET", 304, vec![], "hello", Ending::Answered),
        ("HEAD", 200, vec![length], "hello", Ending::Answered),
        ("HEAD", 200, vec![chunked, length], "", Ending::Answered),
        ("HEAD", 200, vec![length, chunked], "", Ending::Aborted),
        ("GET", 304, vec![chunked, length], "", Ending::Answered),
        ("CONNECT", 200, vec![], "hello", Ending::Answered),
    ] {
        let (mut host, case) = (Host::new("host-0"), format!("{method} {status} {headers:?} {text}"));
        let answer = async move || {
            let head = headers.iter().fold(Response::builder(), |head, &(name, value)| head.header(name, value));
            let parts = Body::from_stream(stream::iter([Ok::<_, String>(text)]));
            head.status(status).body(if text.is_empty() { Body::empty() } else { parts }).unwrap()
        };
        let mut client = TcpStream::connect(serve(&host, Router::new().fallback(answer)).await).unwrap();
        write!(client, "{method} / HTTP/1.1\r\nhost: x\r\n\r\n").unwrap();
        tree_of(&mut host, 1).await;
        assert_eq!(host.endings(), [ending], "{case}");
    }
}
