//! One service of a chain. `GET /work/{a}/{b}/{c}/{status}` does its share of the work, and calls the next.

use std::hint::black_box;
use std::time::Instant;

use axum::Router;
use axum::body::Body;
use axum::extract::Path;
use axum::http::{Request, StatusCode, Uri};
use axum::routing::get;
use axum::serve::ListenerExt;
use backtrail_sdk::tower::{ClientLayer, ServerLayer};
use backtrail_sdk::{Recorder, span};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tower::{Layer, ServiceExt};

use crate::workload::{Workload, fill};
use crate::{ON, SERVICES};

/// A fixed number of steps, so that time taken by anything else on the core is not counted as work done.
fn work(steps: u64) -> u64 {
    (0..steps).fold(1u64, |state, step| black_box((state ^ step).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)))
}

pub fn steps_per_us() -> f64 {
    const STEPS: u64 = 200_000;
    let time = |_| {
        let start = Instant::now();
        black_box(work(STEPS));
        start.elapsed()
    };
    STEPS as f64 / (0..100).map(time).min().unwrap().as_secs_f64() / 1e6
}

pub fn client() -> Client<HttpConnector, Body> {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    Client::builder(TokioExecutor::new()).build(connector)
}

/// Prints its three addresses, and serves until its standard input ends.
#[tokio::main]
pub async fn serve(place: usize, data_dir: &str, callee: &[String]) {
    let recorder = Recorder::builder(SERVICES[place]).data_dir(data_dir).build().unwrap();
    let workload = &*Box::leak(Box::new(Workload::new(rand::random())));
    let many_cores = crate::cluster::cores().len() > 1;
    let mut addresses = Vec::new();
    for side in 0..3 {
        let (callee, plain) = (callee.get(side).cloned(), client());
        let traced = ClientLayer::new().service(SERVICES.get(place + 1).unwrap_or(&"")).direct().layer(plain.clone());
        let handler = async move |Path(numbers): Path<[u64; 4]>, uri: Uri| {
            // With the layers' own, a visit has 3.67 spans on average.
            for name in ["parse", "compute"] {
                let mut span = (side == ON).then(|| span(name));
                let steps = if name == "compute" { numbers[place] } else { 0 };
                // While a worker computes, tokio may leave its sockets unpolled though other cores are idle.
                let result = match steps > 0 && many_cores {
                    true => tokio::task::spawn_blocking(move || work(steps)).await.unwrap(),
                    false => work(steps),
                } ^ rand::random::<u64>();
                // Traced or not, a handler has just worked with the values that it records.
                let values = workload.values(result as usize);
                black_box((values.numbers, values.texts.iter().flat_map(|text| text.bytes().step_by(31)).max()));
                span.iter_mut().for_each(|span| fill(span, values));
            }
            let Some(callee) = callee else { return StatusCode::from_u16(numbers[3] as u16).unwrap() };
            let request = Request::get(format!("http://{callee}{uri}")).body(Body::empty()).unwrap();
            match side {
                ON => traced.oneshot(request).await.unwrap().status(),
                _ => plain.oneshot(request).await.unwrap().status(),
            }
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut router = Router::new().route("/work/{a}/{b}/{c}/{status}", get(handler));
        if side == ON {
            router = router.layer(ServerLayer::new(recorder.clone()).listening_on(address));
        }
        let listener = listener.tap_io(|connection| connection.set_nodelay(true).unwrap());
        tokio::spawn(axum::serve(listener, router.with_state::<()>(()).into_make_service()).into_future());
        addresses.push(address.to_string());
    }
    println!("{}", addresses.join(" "));
    let _ = tokio::io::stdin().read(&mut [0]).await;
    println!("{}", recorder.dropped_records());
}
