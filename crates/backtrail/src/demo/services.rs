//! What each of the demo's services does.
//!
//! ```text
//! gateway ─┬─ addresses
//!          ├─ routing ── depots, twice
//!          └─ rates ──── customs, for a parcel that goes abroad
//! ```

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{Request, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use backtrail_sdk::tower::ClientLayer;
use backtrail_sdk::{span, with_current};
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use rand::seq::IteratorRandom;
use serde::Deserialize;
use serde_json::json;
use tower::{Layer, ServiceExt};

use super::instances::{Fault, Instance};

/// Customs has no tariff table for this destination, so every quote to it fails.
pub const UNTARIFFED: &str = "atlantis";
const DOMESTIC: [&str; 2] = ["leeds", "bristol"];
const DEPOT_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq)]
pub enum Service {
    Gateway,
    Addresses,
    Routing,
    Depots,
    Rates,
    Customs,
}

impl Service {
    pub fn name(self) -> &'static str {
        ["gateway", "addresses", "routing", "depots", "rates", "customs"][self as usize]
    }

    fn path(self) -> &'static str {
        ["/quote", "/validate", "/route", "/capacity", "/price", "/duty"][self as usize]
    }
}

pub fn routes(instance: Instance, addresses: Vec<SocketAddr>, page: String) -> Router {
    let (service, started) = (instance.service, Instant::now());
    let handle = async move |State(peers): State<Arc<Peers>>, Query(parcel): Query<Parcel>| {
        with_current(|span| {
            span.attribute("parcel.to", &*parcel.to).attribute("parcel.kg", parcel.kg);
            span.attribute("parcel.id", parcel.id).attribute("parcel.country", parcel.country());
        });
        let result = match service {
            Service::Gateway => gateway(&peers, &parcel).await,
            Service::Addresses => addresses_check(&parcel).await,
            Service::Routing => routing(&peers, &parcel, instance.is_slow(started.elapsed())).await,
            Service::Depots => depots().await,
            Service::Rates => rates(&peers, &parcel, instance.fault == Some(Fault::BadDeploy)).await,
            Service::Customs => customs(&parcel).await,
        };
        respond(result, (service == Service::Gateway).then_some(&peers.page))
    };
    let client = Client::builder(TokioExecutor::new()).build_http();
    Router::new().route(service.path(), get(handle)).with_state(Arc::new(Peers { client, addresses, page }))
}

#[derive(Deserialize)]
struct Parcel {
    to: String,
    #[serde(default)]
    kg: u16,
    #[serde(default = "new_parcel_id")]
    id: u32,
}

fn new_parcel_id() -> u32 {
    rand::random_range(10_000_000..100_000_000)
}

impl Parcel {
    fn country(&self) -> &'static str {
        match &*self.to {
            "oslo" => "NO",
            "lyon" => "FR",
            to if DOMESTIC.contains(&to) => "GB",
            _ => "ZZ",
        }
    }
}

/// A cost in cents, or why there is none.
type Outcome = Result<u32, (StatusCode, String)>;

fn respond(outcome: Outcome, page: Option<&String>) -> Response {
    let (status, mut body) = match outcome {
        Ok(cents) => (StatusCode::OK, json!({"cents": cents})),
        Err((status, message)) => {
            if status.is_server_error() {
                with_current(|span| _ = span.fail(&message));
            }
            (status, json!({"error": message}))
        }
    };
    let Some(page) = page else { return (status, Json(body)).into_response() };
    let trace = with_current(|span| span.trace_id());
    body["trace_id"] = trace.to_string().into();
    body["trace_page"] = format!("{page}/trace/{trace}").into();
    (status, [("content-type", "application/json")], format!("{body:#}\n")).into_response()
}

struct Peers {
    client: Client<HttpConnector, Body>,
    addresses: Vec<SocketAddr>,
    page: String,
}

impl Peers {
    async fn call(&self, service: Service, parcel: &Parcel) -> Outcome {
        let call = async {
            let serving = Instance::ALL.iter().zip(&self.addresses).filter(|(it, _)| it.service == service);
            let (_, address) = serving.choose(&mut rand::rng()).expect("every service has an instance");
            let url = format!("http://{address}{}?id={}", service.path(), parcel.id);
            let url = reqwest::Url::parse_with_params(&url, [("to", &parcel.to), ("kg", &parcel.kg.to_string())])?;
            let client = ClientLayer::new().service(service.name()).direct().layer(self.client.clone());
            let answer = client.oneshot(Request::get(url.as_str()).body(Body::empty())?).await?;
            let (status, body) = (answer.status(), answer.into_body().collect().await?.to_bytes());
            anyhow::Ok((status, serde_json::from_slice::<serde_json::Value>(&body)?))
        };
        match call.await {
            Ok((StatusCode::OK, body)) => Ok(body["cents"].as_u64().unwrap_or(0) as u32),
            Ok((status, body)) if status.is_client_error() => {
                Err((status, body["error"].as_str().unwrap_or("").into()))
            }
            Ok((StatusCode::GATEWAY_TIMEOUT, _)) => Err((StatusCode::GATEWAY_TIMEOUT, "upstream timed out".into())),
            _ => Err((StatusCode::BAD_GATEWAY, "upstream failed".into())),
        }
    }
}

async fn gateway(peers: &Peers, parcel: &Parcel) -> Outcome {
    peers.call(Service::Addresses, parcel).await?;
    let (haulage, price) = tokio::join!(peers.call(Service::Routing, parcel), peers.call(Service::Rates, parcel));
    let cents = haulage? + price?;
    query("INSERT quotes", 2).await;
    Ok(cents)
}

async fn addresses_check(parcel: &Parcel) -> Outcome {
    // The customer's mistake is no failure of the service, so nothing flags it.
    if parcel.to.len() < 3 {
        return Err((StatusCode::BAD_REQUEST, "no such place".into()));
    }
    query("SELECT postcodes", 2).await;
    if rand::random_bool(0.008) {
        query("reload postcode cache", 150).await;
    }
    Ok(0)
}

async fn routing(peers: &Peers, parcel: &Parcel, is_slow: bool) -> Outcome {
    query("SELECT lanes", if is_slow { 800 } else { 3 }).await;
    let depot = || tokio::time::timeout(DEPOT_TIMEOUT, peers.call(Service::Depots, parcel));
    let (Ok(origin), Ok(destination)) = tokio::join!(depot(), depot()) else {
        return Err((StatusCode::GATEWAY_TIMEOUT, "a depot did not answer in time".into()));
    };
    Ok(origin? + destination?)
}

async fn depots() -> Outcome {
    query("SELECT slots", if rand::random_bool(0.002) { 700 } else { 4 }).await;
    Ok(150)
}

async fn rates(peers: &Peers, parcel: &Parcel, is_bad_deploy: bool) -> Outcome {
    if is_bad_deploy && parcel.country() == "NO" {
        return Err((StatusCode::INTERNAL_SERVER_ERROR, "unknown currency: NOK".into()));
    }
    // An error that is handled flags nothing either.
    if rand::random_bool(0.1) {
        span("GET rate cache").fail("connection reset");
        query("SELECT rates", 4).await;
    }
    let duty = if DOMESTIC.contains(&&*parcel.to) { 0 } else { peers.call(Service::Customs, parcel).await? };
    Ok(400 + 35 * u32::from(parcel.kg) + duty)
}

async fn customs(parcel: &Parcel) -> Outcome {
    query("SELECT agreements", 3).await;
    let mut lookup = span("load tariff table");
    work(5).await;
    if parcel.to == UNTARIFFED {
        let message = format!("no tariff table for {UNTARIFFED}");
        lookup.event(
            "exception",
            &[("exception.type", "MissingTariff".into()), ("exception.message", (&*message).into())],
        );
        lookup.fail(&message);
        return Err((StatusCode::INTERNAL_SERVER_ERROR, message));
    }
    Ok(12 * u32::from(parcel.kg))
}

/// Stands for a database's work.
async fn query(name: &str, typical_ms: u64) {
    let mut span = span(name);
    span.attribute("db.system.name", "postgresql").attribute("db.response.returned_rows", rand::random_range(1..40));
    work(typical_ms).await;
}

async fn work(typical_ms: u64) {
    tokio::time::sleep(Duration::from_millis(typical_ms).mul_f64(rand::random_range(0.5..1.5))).await;
}
