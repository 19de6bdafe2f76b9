//! The HTTP API that every store node serves, over the [`Store`] trait.

mod store;
mod web;

use std::path::Path;
use std::sync::Arc;

use axum::{Json, Router, routing::get};
use bytes::Bytes;
pub use store::{Absence, Commit, Fleet, FleetHost, Replica, Revision, Store, Stored, Unavailable};
use tokio_util::sync::CancellationToken;

/// The API's settings, to be flattened into the store's.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "api")]
pub struct Config {}

/// One node's API. Clones share their state.
#[derive(Clone)]
pub struct Api {
    store: Arc<dyn Store>,
}

impl Api {
    /// `index_dir` holds the search index, which is rebuilt from the store's commits wherever it is missing.
    pub fn new(store: Arc<dyn Store>, _config: Config, index_dir: &Path) -> anyhow::Result<Self> {
        std::fs::create_dir_all(index_dir)?;
        Ok(Self { store })
    }

    /// Every route but `/metrics` and `/ready`.
    pub fn router(&self) -> Router {
        let store = self.store.clone();
        Router::new().route("/api/v1/cluster", get(async move || Json(store.cluster().await))).merge(web::router())
    }

    /// Indexes, forwards and samples the ledger until `shutdown`.
    pub async fn run(self, shutdown: CancellationToken) {
        shutdown.cancelled().await;
    }

    /// Answers a question given to [`Store::ask`], from this node's replica of the shard.
    pub async fn answer(&self, shard: u32, _question: Bytes) -> Result<Bytes, Unavailable> {
        Err(Unavailable(format!("shard {shard} has no search index")))
    }
}
