//! The Rust service of the cases that all languages share. plugins/cases/README.md says what it must do.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, Request, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use backtrail_sdk::tower::{ClientLayer, ServerLayer, Watched};
use backtrail_sdk::{InSpan, Inbound, Peer, Recorder, current, span};
use futures::{FutureExt, StreamExt, future, stream};
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use tokio::sync::Notify;
use tower::{Layer, ServiceExt};

static CLIENT: LazyLock<Client<HttpConnector, Body>> =
    LazyLock::new(|| Client::builder(TokioExecutor::new()).build_http());
static RELEASED: Notify = Notify::const_new();
static IS_TRACED: LazyLock<bool> = LazyLock::new(|| std::env::var("TRACING").as_deref() != Ok("none"));

async fn run(State(recorder): State<Recorder>, uri: Uri) -> Response {
    let plan = work(&uri.path()[1..]).await;
    let (step, rest) = plan.split_once('/').unwrap_or((plan, ""));
    let target = rest.to_owned();
    match step {
        "panic" => panic!("out of parcels"),
        "hang" => {
            println!("hanging");
            RELEASED.notified().await;
        }
        "missing" => return StatusCode::NOT_FOUND.into_response(),
        "stream" => return begun(RELEASED.notified().map(|()| Ok("."))).into_response(),
        "short" => return ([("content-length", "2")], begun(future::ok(""))).into_response(),
        "break" => return begun(future::err("out of parcels")).into_response(),
        "stall" => return Body::from_stream(stream::pending::<Part>()).into_response(),
        "release" => RELEASED.notify_one(),
        "call" => return call(target).await,
        "retry" => return call(target.clone()).then(|_| call(target)).await,
        "outlive" => drop(tokio::spawn(RELEASED.notified().then(|()| call(target)).in_span(span("work")))),
        "late" => {
            tokio::spawn(RELEASED.notified().then(|()| call(target).in_span(span("work"))).in_span(current()));
        }
        "publish" => {
            let message = span("publish").context().message(Peer { dialled: "", service: "" });
            return format!("{}/{}", message.traceparent().as_str(), message.tracestate().as_str()).into_response();
        }
        "consume" => {
            let (parent, state) = rest.split_once('/').unwrap_or_default();
            recorder.visit("consume", Inbound::new(parent, state).consumer()).fail("out of parcels");
        }
        _ => {}
    }
    let has_failed = matches!(step, "fail" | "outlive" | "late");
    if has_failed { StatusCode::INTERNAL_SERVER_ERROR } else { StatusCode::OK }.into_response()
}

/// Takes the benchmarks' steps, and returns the rest of the plan.
async fn work(mut plan: &str) -> &str {
    while let Some((step, rest)) = plan.split_once('/') {
        let counted = rest.split_once('/').and_then(|(count, rest)| Some((count.parse::<u64>().ok()?, rest)));
        plan = match (step, counted) {
            ("price", _) => {
                price(rest);
                rest
            }
            ("compute", Some((microseconds, rest))) => {
                compute(Duration::from_micros(microseconds));
                rest
            }
            ("wait", Some((milliseconds, rest))) => {
                tokio::time::sleep(Duration::from_millis(milliseconds)).await;
                rest
            }
            _ => break,
        };
    }
    plan
}

/// Spins. A pause between two looks at the clock is another's time, and does not count.
fn compute(mut left: Duration) {
    let mut last = Instant::now();
    while !left.is_zero() {
        let step = last.elapsed();
        last += step;
        if step < Duration::from_micros(10) {
            left = left.saturating_sub(step);
        }
    }
}

/// Makes a span like that of a query to a database.
fn price(parcel: &str) {
    if !*IS_TRACED {
        return;
    }
    let mut span = span("price the parcel");
    let texts = [
        ("parcel.id", parcel),
        ("parcel.service", "express"),
        ("db.system.name", "postgresql"),
        ("db.query.text", "SELECT cents FROM tariffs WHERE zone = $1 AND grams >= $2"),
        ("customer.tier", "gold"),
        ("currency", "EUR"),
    ];
    for (key, text) in texts {
        span.attribute(key, text);
    }
    for (key, number) in [("parcel.grams", parcel.len() as i64), ("zone", 4), ("cents", 1250), ("rows", 1)] {
        span.attribute(key, number);
    }
}

type Part = Result<&'static str, &'static str>;

/// A body with one byte, and then the rest.
fn begun(rest: impl Future<Output = Part> + Send + 'static) -> Body {
    Body::from_stream(stream::iter([Ok(".")]).chain(rest.into_stream()))
}

/// A unary gRPC method. The plan follows the message's prefix and its field's.
async fn run_rpc(recorder: State<Recorder>, message: Bytes) -> Response {
    let plan = format!("/{}", String::from_utf8_lossy(&message[7..]));
    let has_failed = run(recorder, plan.parse().expect("the cases give valid plans")).await.status().is_server_error();
    if has_failed { rpc_response(&[], 14) } else { rpc_response(&[0; 5], 0) }
}

fn rpc_response(messages: &'static [u8], status: u16) -> Response {
    let trailers = HeaderMap::from_iter([(HeaderName::from_static("grpc-status"), status.into())]);
    let body =
        Body::from_stream(stream::iter([Ok::<_, &str>(messages)])).with_trailers(future::ready(Some(Ok(trailers))));
    ([("content-type", "application/grpc")], Body::new(body)).into_response()
}

async fn call(target: String) -> Response {
    let request = Request::get(format!("http://{target}")).body(Body::empty()).expect("the cases give valid URLs");
    let answer = match *IS_TRACED {
        true => ClientLayer::new().layer(CLIENT.clone()).oneshot(request).await.map(|answer| answer.map(Body::new)),
        false => CLIENT.request(request).await.map(|answer| answer.map(Body::new)),
    };
    let Ok(answer) = answer else { return StatusCode::BAD_GATEWAY.into_response() };
    (answer.status(), answer.into_body().collect().await.unwrap_or_default().to_bytes()).into_response()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let recorder = Recorder::builder(&std::env::var("OTEL_SERVICE_NAME")?).build()?;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?;
    let layer = ServerLayer::new(recorder.clone()).listening_on(address);
    println!("listening {address} {address}");
    let unknown = async || rpc_response(&[], 12);
    let routes =
        axum::Router::new().route("/cases.Plans/Run", post(run_rpc)).route("/cases.Plans/{other}", post(unknown));
    let routes = routes.fallback(run).with_state(recorder);
    if !*IS_TRACED {
        return Ok(axum::serve(listener, routes).await?);
    }
    Ok(axum::serve(Watched::new(listener), routes.layer(layer)).await?)
}
