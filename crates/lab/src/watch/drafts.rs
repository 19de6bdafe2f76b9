//! Times how soon a trace is shown to a reader who takes drafts, as the page does.

use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;

use super::Subject;
use crate::load::{Key, Load};

const POLL: Duration = Duration::from_millis(40);
/// A trace that is not shown by then counts as shown then.
const PATIENCE_MS: u32 = 10_000;

#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct Shown {
    #[serde(skip)]
    pub after_ms: u32,
    settling: bool,
    revision: Option<u32>,
    complete: bool,
}

impl Shown {
    /// Whether a program could take it for an acknowledgement, though it is none.
    pub fn is_misleading(&self) -> bool {
        self.settling && (self.revision.is_some() || self.complete)
    }
}

pub async fn probe(subject: Arc<Subject>, key: Key, fired_ms: u32) -> Shown {
    let (api, trace) = (&subject.store_api, subject.schedule.request(key).trace);
    loop {
        let shown = subject.stores.ask(|store| async move { api.draft(&store, trace).await }).await.ok().flatten();
        let after_ms = subject.clock.ms().saturating_sub(fired_ms);
        if shown.is_some() || after_ms >= PATIENCE_MS {
            return Shown { after_ms, ..shown.unwrap_or_default() };
        }
        tokio::time::sleep(POLL).await;
    }
}
