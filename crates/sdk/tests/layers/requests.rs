//! What the tower layers record of requests, calls and bodies.

use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderMap, Request, Response, StatusCode};
use axum::routing::get;
use backtrail_model::record::Body as Record;
use backtrail_sdk::tower::{ClientLayer, ServerLayer};
use backtrail_sdk::{Class, InSpan, Inbound, REPLY_HEADER, span, with_current};
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;
use tower::{Layer, ServiceExt};

use crate::common::{Host, show};
use crate::{common, fetch, listen, serve, tree_of};

#[tokio::test]
async fn a_failure_two_hops_deep_fires_once_at_the_entry_and_no_trail_leaves() {
    let (mut front, mut back) = (Host::new("host-0"), Host::new("host-0"));
    let tariff = async || {
        with_current(|span| _ = span.attribute("zone", 3));
        StatusCode::SERVICE_UNAVAILABLE
    };
    let behind = serve(&back, Router::new().route("/tariff/{zone}", get(tariff))).await;
    let url = format!("http://user:secret@{behind}/tariff/3?key=secret");
    let quote = async move || fetch(ClientLayer::new().service("tariffs"), url.clone()).await.unwrap();
    let entry = serve(&front, Router::new().route("/quote", get(quote))).await;

    let client = Client::builder(TokioExecutor::new()).build_http::<Body>();
    let response = client.get(format!("http://{entry}/quote").parse().unwrap()).await.unwrap();
    assert!(response.status() == 503 && !response.headers().contains_key(REPLY_HEADER));
    assert_eq!(tree_of(&mut front, 1).await, "GET /quote !Service Unavailable\n  GET tariffs !Service Unavailable\n");
    assert_eq!(tree_of(&mut back, 1).await, "GET /tariff/{zone} !Service Unavailable\n");
    assert_eq!((front.triggers.len(), back.triggers.len(), front.replies()), (1, 0, vec![true]));
    assert_eq!(back.spans()[0].parent_span_id, front.spans()[1].span_id);
    assert_eq!(
        show(&back.spans()[0].attributes),
        "http.request.method='GET' url.path='/tariff/3' http.route='/tariff/{zone}' url.scheme='http' zone=3 \
         http.response.status_code=503 error.type='503'"
    );
    assert!(show(&front.spans()[1].attributes).contains(&format!("url.full='http://{behind}/tariff/3' ")));
    let Record::Call { dialled, service, .. } = front.records()[1].body else { panic!() };
    assert_eq!((dialled, service), (behind.to_string().as_bytes(), &b"tariffs"[..]));
    assert!(!format!("{:?}", front.spans()).contains("secret"));
}

#[tokio::test]
async fn a_reply_is_direct_only_with_proof_or_a_declaration() {
    let (mut caller, near, far) = (Host::new("host-0"), Host::new("host-0"), Host::new("host-1"));
    let router = Router::new().route("/", get(async || "")).route("/via", get(async || [("via", "1.1 proxy")]));
    let (near_address, far_address) = (serve(&near, router.clone()).await, serve(&far, router).await);
    for (layer, url, direct) in [
        (ClientLayer::new(), format!("http://{near_address}/"), true),
        (ClientLayer::new(), format!("http://{near_address}/via"), false),
        (ClientLayer::new().proxied(), format!("http://{near_address}/"), false),
        (ClientLayer::new(), format!("http://{far_address}/"), false),
        (ClientLayer::new().direct(), format!("http://{far_address}/"), true),
    ] {
        fetch(layer, url.clone()).in_span(caller.recorder.visit("op", Inbound::default())).await.unwrap();
        assert_eq!(caller.drain().replies(), [direct], "{url}");
        caller.forget();
    }
}

#[tokio::test]
async fn an_address_without_a_port_has_that_of_its_scheme() {
    let mut host = Host::new("host-0");
    for (url, header, direct) in [
        ("http://user@rates/", "server", true),
        ("https://rates/", "server", false),
        ("http://rates/", "x-envoy-upstream-service-time", false),
    ] {
        let reply = async |_| {
            Response::builder().header(REPLY_HEADER, "1BBBBBBBBBBBB.rates:80").header(header, 1).body(Body::empty())
        };
        let call = ClientLayer::new().layer(tower::service_fn(reply)).oneshot(Request::get(url).body(()).unwrap());
        call.in_span(host.recorder.visit("op", Inbound::default())).await.unwrap();
        assert_eq!(host.drain().replies(), [direct], "{url} {header}");
        host.forget();
    }
}

#[tokio::test]
async fn header_lines_are_joined_and_a_wildcard_listener_gives_its_host_name() {
    let mut host = Host::new("host-7");
    let layer = ServerLayer::new(host.recorder.clone()).listening_on("0.0.0.0:8080".parse().unwrap());
    let request = || {
        Request::get("/")
            .header("traceparent", "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01")
            .header("tracestate", "rojo=1")
            .header("user-agent", "curl/8")
            .header("tracestate", common::TRAIL)
    };
    let ask = async |layer: ServerLayer| -> HeaderMap {
        let router = Router::new().route("/", get(async || [(REPLY_HEADER, "1CCCCCCCCCCCC")])).layer(layer);
        router.oneshot(request().body(Body::empty()).unwrap()).await.unwrap().headers().clone()
    };
    assert!(ask(layer.clone()).await[REPLY_HEADER].to_str().unwrap().ends_with(".host-7:8080"));
    assert!(!ask(layer.edge()).await.contains_key(REPLY_HEADER));
    let spans = host.drain().spans();
    assert_eq!(spans.iter().map(|span| &*span.trace_state).collect::<Vec<_>>(), ["rojo=1"; 2]);
    assert!(show(&spans[0].attributes).contains("user_agent.original='curl/8'"));
}

#[tokio::test]
async fn panics_and_broken_streams_fail_the_visit_and_a_cancelled_one_is_slow() {
    let mut host = Host::new("host-0");
    let (started, mut has_started) = tokio::sync::mpsc::channel(1);
    let streams = |last: Result<&'static str, &'static str>| {
        get(async move || Body::from_stream(stream::iter([Ok("first"), last]).inspect(|_| drop(span("part")))))
    };
    let router = Router::new()
        .route("/panic", get(async || -> () { panic!("on purpose") }))
        .route("/stream", streams(Ok("last")))
        .route("/broken", streams(Err("disk gone")))
        .route(
            "/hang",
            get(async move || futures::future::join(started.send(()), std::future::pending::<()>()).await.1),
        );
    let address = serve(&host, router).await;
    for (path, tree, fires) in [
        ("panic", "GET /panic !panicked\n", &[Class::Error][..]),
        ("stream", "GET /stream\n  part\n  part\n", &[]),
        ("broken", "GET /broken !disk gone\n  part\n  part\n", &[Class::Error]),
        ("missing/7", "GET\n", &[]),
        ("hang", "GET /hang\n", &[Class::Slow]),
    ] {
        let client = Client::builder(TokioExecutor::new()).build_http::<Body>();
        let url = format!("http://{address}/{path}").parse().unwrap();
        tokio::select! {
            _ = async move { client.get(url).await.ok()?.into_body().collect().await.ok() } => {}
            _ = has_started.recv() => {}
        }
        assert_eq!(tree_of(&mut host, 1).await, tree);
        assert_eq!(Vec::from_iter(host.triggers.iter().map(|fired| fired.class)), fires);
        host.forget();
    }
}

#[tokio::test]
async fn a_panic_that_an_outer_layer_catches_is_no_cancellation() {
    let mut host = Host::new("host-0");
    let handler =
        tower::service_fn(async |_: Request<Body>| -> Result<Response<Body>, String> { panic!("on purpose") });
    let response = ServerLayer::new(host.recorder.clone()).layer(handler).oneshot(Request::default());
    assert!(futures::FutureExt::catch_unwind(std::panic::AssertUnwindSafe(response)).await.is_err());
    assert_eq!(Vec::from_iter(host.drain().triggers.iter().map(|fired| fired.class)), [Class::Error]);
}

#[tokio::test]
async fn a_call_that_is_cancelled_has_no_reply_and_is_no_error() {
    let mut host = Host::new("host-0");
    let (_silent, address) = listen().await;
    let request =
        tokio::time::timeout(Duration::from_millis(20), fetch(ClientLayer::new(), format!("http://{address}/")));
    assert!(request.in_span(host.recorder.visit("op", Inbound::default())).await.is_err());
    assert_eq!((&*tree_of(&mut host, 1).await, host.replies()), ("op\n  GET\n", vec![]));
    assert!(show(&host.spans()[1].attributes).ends_with("backtrail.cancelled=true") && host.triggers.is_empty());
}

#[tokio::test]
async fn a_refused_connection_reached_nobody_and_one_that_breaks_may_have() {
    let mut host = Host::new("host-0");
    let unlistening = tokio::net::TcpSocket::new_v4().unwrap();
    unlistening.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let url = format!("http://{}", unlistening.local_addr().unwrap());
    let channel = tonic::transport::Channel::from_shared(url.clone()).unwrap().connect_lazy();
    let calls = async {
        assert!(fetch(ClientLayer::new(), url).await.is_none());
        HealthClient::new(ClientLayer::new().layer(channel)).check(HealthCheckRequest::default()).await.unwrap_err();
    };
    calls.in_span(host.recorder.visit("op", Inbound::default())).await;
    assert_eq!(host.drain().replies(), [false; 2]);
    assert!(host.spans()[1..].iter().all(|span| show(&span.attributes).ends_with("error.type='ConnectionRefused'")));

    host.forget();
    let (listener, address) = listen().await;
    tokio::spawn(async move { listener.accept().await.unwrap().0.readable().await });
    let call = fetch(ClientLayer::new(), format!("http://{address}/"));
    assert!(call.in_span(host.recorder.visit("op", Inbound::default())).await.is_none());
    assert!(host.drain().replies().is_empty());
}

#[tokio::test]
async fn a_stream_says_once_that_its_response_has_begun() {
    let mut host = Host::new("host-0");
    let events = get(async || Body::from_stream(stream::pending::<Result<&str, &str>>()));
    let router = Router::new().route("/events", events).layer(ServerLayer::new(host.recorder.clone()));
    let mut body = router.oneshot(Request::get("/events").body(Body::empty()).unwrap()).await.unwrap().into_body();
    for _ in 0..2 {
        assert!(futures::poll!(body.frame()).is_pending());
    }
    let records = host.drain().records();
    let spans =
        records.iter().filter_map(|record| if let Record::Span(span) = record.body { Some(span) } else { None });
    assert_eq!(Vec::from_iter(spans.map(backtrail_rules::begins_response)), [true]);
}

#[tokio::test]
async fn a_server_keeps_its_handlers_error_type_and_gives_the_first_clients_scheme() {
    let mut host = Host::new("host-0");
    let fails = async || {
        with_current(|span| _ = span.attribute("error.type", "OutOfStock"));
        StatusCode::INTERNAL_SERVER_ERROR
    };
    let router = Router::new().fallback(fails).layer(ServerLayer::new(host.recorder.clone()));
    let request = Request::builder().method("PURGE").uri("/").header("x-forwarded-proto", "https");
    router.oneshot(request.body(Body::empty()).unwrap()).await.unwrap();
    assert_eq!(
        show(&host.drain().spans()[0].attributes),
        "http.request.method='_OTHER' http.request.method_original='PURGE' url.path='/' url.scheme='https' \
         error.type='OutOfStock' http.response.status_code=500"
    );
}

#[tokio::test]
async fn grpc_statuses_are_read_from_headers_and_trailers() {
    let (mut caller, mut server) = (Host::new("host-0"), Host::new("host-0"));
    let (listener, address) = listen().await;
    let (_reporter, health) = tonic_health::server::health_reporter();
    let layer = ServerLayer::new(server.recorder.clone()).listening_on(address);
    let incoming = tonic::transport::server::TcpIncoming::from(listener);
    tokio::spawn(tonic::transport::Server::builder().layer(layer).add_service(health).serve_with_incoming(incoming));
    let channel = tonic::transport::Channel::from_shared(format!("http://{address}")).unwrap().connect().await.unwrap();
    let mut client = HealthClient::new(ClientLayer::new().dialled(address.to_string().parse().unwrap()).layer(channel));
    let calls = async {
        client.check(HealthCheckRequest::default()).await.unwrap();
        client.check(HealthCheckRequest { service: "unknown".into() }).await.unwrap_err();
    };
    calls.in_span(caller.recorder.visit("op", Inbound::default())).await;
    let check = "grpc.health.v1.Health/Check";
    assert_eq!(tree_of(&mut caller, 1).await, format!("op\n  {check}\n  {check} !NOT_FOUND\n"));
    assert_eq!(tree_of(&mut server, 2).await, format!("{check}\n{check}\n"));
    let attributes = show(&server.spans()[0].attributes);
    assert!(attributes.starts_with(&format!("rpc.system.name='grpc' rpc.method='{check}' ")), "{attributes}");
    assert!(attributes.ends_with("rpc.response.status_code='OK'") && !attributes.contains("http."), "{attributes}");
    assert_eq!(caller.replies(), [true, true]);

    server.forget();
    let fails_late = tower::service_fn(async |_: Request<Body>| {
        let trailers = HeaderMap::from_iter([("grpc-status".parse().unwrap(), "13".parse().unwrap())]);
        Ok::<_, String>(Response::new(Body::from("part").with_trailers(async { Some(Ok(trailers)) })))
    });
    let request = Request::post("/a.B/C").header("content-type", "application/grpc").body(Body::empty()).unwrap();
    let response = ServerLayer::new(server.recorder.clone()).layer(fails_late).oneshot(request).await.unwrap();
    response.into_body().collect().await.unwrap();
    assert_eq!((&*tree_of(&mut server, 1).await, server.triggers.len()), ("a.B/C !INTERNAL\n", 1));
}

#[tokio::test]
async fn an_outsiders_trail_neither_silences_a_failure_nor_earns_a_reply_trail() {
    let mut host = Host::new("host-0");
    let router = Router::new().fallback(async || StatusCode::INTERNAL_SERVER_ERROR);
    let request = Request::get("/").header("traceparent", common::TRACEPARENT);
    let request = request.header("tracestate", "bt=100f067aa0ba902b71.BBBBBBBBBBBBforgedxx").body(Body::empty());
    let response = router.layer(ServerLayer::new(host.recorder.clone())).oneshot(request.unwrap()).await.unwrap();
    assert_eq!((response.headers().get(REPLY_HEADER), host.drain().triggers.len()), (None, 1));
}

#[tokio::test]
async fn a_second_traceparent_line_does_not_cut_a_callee_off_from_its_trace() {
    let (front, mut back) = (Host::new("host-0"), Host::new("host-1"));
    let visit = front.recorder.visit("op", Inbound::default());
    let call = visit.call(backtrail_sdk::Peer::default());
    let request = Request::get("/").header("traceparent", common::TRACEPARENT);
    let request = request.header("traceparent", call.traceparent().as_str());
    let request = request.header("tracestate", call.tracestate().as_str()).body(Body::empty());
    let router = Router::new().fallback(async || "").layer(ServerLayer::new(back.recorder.clone()));
    assert!(router.oneshot(request.unwrap()).await.unwrap().headers().contains_key(REPLY_HEADER));
    assert_eq!(back.drain().records()[0].header.trace, visit.trace_id());
}

/// A body of so many bytes, one at a time, none of which has to wait.
fn ready_bytes(count: usize) -> Body {
    Body::from_stream(stream::iter((0..count).map(|_| Ok::<_, std::io::Error>("x"))))
}

#[tokio::test]
async fn a_body_that_ends_before_its_length_fails_its_request() {
    for (method, bytes, failures) in [("GET", 2, 1), ("GET", 3, 0), ("HEAD", 0, 0)] {
        let mut host = Host::new("host-0");
        let answer =
            move |_| std::future::ready(Response::builder().header("content-length", 3).body(ready_bytes(bytes)));
        let server = ServerLayer::new(host.recorder.clone()).layer(tower::service_fn(answer));
        let request = Request::builder().method(method).body(Body::empty()).unwrap();
        server.oneshot(request).await.unwrap().into_body().collect().await.unwrap();
        assert_eq!(host.drain().triggers.len(), failures, "{method} {bytes}");
    }
}

#[tokio::test]
async fn a_download_that_its_client_reads_slowly_shows_that_it_has_begun() {
    let mut host = Host::new("host-0");
    let answer = async |_| Response::builder().body(ready_bytes(3));
    let server = ServerLayer::new(host.recorder.clone()).layer(tower::service_fn(answer));
    let mut body = server.oneshot(Request::new(Body::empty())).await.unwrap().into_body();
    body.frame().await.unwrap().unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    body.collect().await.unwrap();
    assert_eq!(tree_of(&mut host, 1).await.matches("http send").count(), 1);
}

#[tokio::test]
async fn a_whole_body_that_is_shorter_than_its_length_fails_its_request() {
    let mut host = Host::new("host-0");
    let answer = async |_| Response::builder().header("content-length", 3).body(Body::from("xx"));
    let server = ServerLayer::new(host.recorder.clone()).layer(tower::service_fn(answer));
    server.oneshot(Request::new(Body::empty())).await.unwrap().into_body().collect().await.unwrap();
    assert_eq!(host.drain().triggers.len(), 1);
}

#[tokio::test]
async fn a_download_that_its_client_pauses_at_once_shows_that_it_has_begun() {
    let mut host = Host::new("host-0");
    let parts = || stream::repeat_with(|| Ok::<_, std::io::Error>(vec![0; 200 << 10]));
    let answer = move |_| std::future::ready(Response::builder().body(Body::from_stream(parts())));
    let server = ServerLayer::new(host.recorder.clone()).layer(tower::service_fn(answer));
    server.oneshot(Request::new(Body::empty())).await.unwrap().into_body().frame().await.unwrap().unwrap();
    assert_eq!(tree_of(&mut host, 1).await.matches("http send").count(), 1);
}
