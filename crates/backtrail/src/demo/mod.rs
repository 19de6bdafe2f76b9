//! The demo: six HTTP services that quote for parcels, each a process that records through the SDK's layers.

mod instances;
mod services;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::routing::get;
use backtrail_sdk::Recorder;
use backtrail_sdk::tower::ServerLayer;
use rand::seq::IndexedRandom;

pub use self::instances::Instance;
pub use self::services::Service;
use crate::process;

/// The subcommand that runs one service.
pub const COMMAND: &str = "demo-service";
pub const GATEWAY_PORT: u16 = 7400;
const REQUESTS_PER_SECOND: u32 = 50;
/// With how many in a thousand parcels go there.
const DESTINATIONS: [(&str, u32); 6] =
    [("leeds", 400), ("bristol", 250), ("oslo", 170), ("lyon", 150), ("x", 15), (services::UNTARIFFED, 15)];

#[derive(clap::Args)]
pub struct Args {
    /// Its place in `Instance::ALL`
    #[arg(long)]
    instance: usize,
    #[arg(long)]
    http: SocketAddr,
    /// The agent's folder
    #[arg(long)]
    data_dir: PathBuf,
    /// The address of every instance that runs, in the same order
    #[arg(long, required = true, value_delimiter = ',')]
    services: Vec<SocketAddr>,
    /// A store node's web page
    #[arg(long)]
    page: String,
}

pub async fn serve(args: Args) -> anyhow::Result<()> {
    process::die_with_parent()?;
    ensure!(args.services.len() >= Instance::running(false).len(), "--services needs an address for each service");
    let instance = *Instance::ALL.get(args.instance).context("there is no such --instance")?;
    let recorder = Recorder::builder(instance.service.name()).attribute("service.version", instance.version());
    let recorder = recorder.data_dir(args.data_dir).ring_bytes(1 << 20).build()?;
    let layer = ServerLayer::new(recorder.clone()).listening_on(args.http);
    let layer = if instance.service == Service::Gateway { layer.edge() } else { layer };
    let ready = async move || match recorder.is_attached() {
        true => axum::http::StatusCode::OK,
        false => axum::http::StatusCode::SERVICE_UNAVAILABLE,
    };
    let app = services::routes(instance, args.services, args.page).layer(layer).route("/ready", get(ready));
    let listener =
        tokio::net::TcpListener::bind(args.http).await.with_context(|| format!("cannot listen on {}", args.http))?;
    // A service that died amid a request would rightly be flagged for it.
    let stop = process::stop_on(&[tokio::signal::unix::SignalKind::terminate()])?;
    Ok(axum::serve(backtrail_sdk::tower::Watched::new(listener), app)
        .with_graceful_shutdown(stop.cancelled_owned())
        .await?)
}

/// Plays the customers, for ever.
pub async fn send_traffic(gateway: String) -> anyhow::Result<()> {
    let client = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(5)).build()?;
    let mut ticks = tokio::time::interval(Duration::from_secs(1) / REQUESTS_PER_SECOND);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        let (to, _) = DESTINATIONS.choose_weighted(&mut rand::rng(), |(_, share)| *share)?;
        let request = client.get(format!("{gateway}/quote?to={to}&kg={}", rand::random_range(1..30))).send();
        tokio::spawn(async move { request.await?.bytes().await });
    }
}

pub fn instructions(gateway: &str, dir_flag: &str, victim: &str, pid: u32) -> String {
    format!(
        "The demo quotes for {REQUESTS_PER_SECOND} parcels a second, and a few quotes fail or are slow. Try this:\n\n  \
         curl '{gateway}/quote?to={}'   # fails, and gives its trace's ID and page\n  \
         backtrail trace ID{dir_flag}\n  \
         backtrail search --kinds{dir_flag}\n  \
         curl '{gateway}/quote?to=leeds&id=8812'   # succeeds, so nothing flags it\n  \
         backtrail trigger --attribute parcel.id=8812{dir_flag}\n  \
         kill -9 {pid}   # {victim}'s agent: new traces name it as a gap\n",
        services::UNTARIFFED,
    )
}
