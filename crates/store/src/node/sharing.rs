//! Making sure that the nodes have one bucket. Settings cannot show that, since one path may be another folder on each machine.

use std::sync::Arc;
use std::time::Duration;

use backtrail_api::Unavailable;
use backtrail_archive::FIRST_VERSION;
use backtrail_node::throttled;
use futures::future::join_all;
use tokio::time::sleep;

use super::Context;
use super::store::PATIENCE;
use crate::protocol::{Inner, Request};
use crate::rpc::Message;
use crate::view::Peer;

/// A network file system may show a new file late, so a node gives up only after so many looks.
const LOOKS: usize = 5;
const PAUSE: Duration = Duration::from_secs(1);

impl Context {
    pub(super) async fn has_object(&self, path: &str) -> Result<Option<bool>, Unavailable> {
        let Some(own) = &self.bucket else { return Ok(None) };
        Ok(Some(own.bucket.has(path).await?))
    }

    /// Whether the node finds the object in its bucket. `None` if it has no bucket, or cannot tell.
    pub async fn finds_object(&self, peer: &Arc<Peer>, path: &str) -> Option<bool> {
        let request = Message::new(&Request::from(Inner::HasObject(path.into())), []);
        peer.while_live(peer.questions.call(request, PATIENCE)).await.ok()?.0
    }

    /// Returns why this node must stop, if what it writes to its bucket is in none of those of the nodes that ran before it.
    /// The others go on, so one wrong setting stops only its own node, and an outage of the bucket stops none.
    pub(super) async fn until_bucket_is_foreign(&self) -> String {
        let Some(own) = &self.bucket else { return std::future::pending().await };
        let (path, mut misses) = (format!("probes/{:016x}", self.view.process), 0);
        loop {
            sleep(PAUSE).await;
            let Some(layout) = self.view.layout() else { continue };
            if layout.cluster_version < FIRST_VERSION {
                throttled!(warn, "nothing moves to the bucket until `backtrail stores raise-version`");
                continue;
            }
            let mut others = self.view.live();
            others.retain(|(_, it)| it.address != self.address && layout.members.contains_key(&it.address));
            let is_older = |uptime_ms| Duration::from_millis(uptime_ms) + PAUSE >= self.started.elapsed();
            others.retain(|(_, status)| is_older(status.uptime_ms));
            if let Err(error) = own.bucket.write_record(&path, FIRST_VERSION, &self.address).await {
                throttled!(warn, bucket = own.location, %error, "cannot write to the bucket");
                continue;
            }
            let answers = join_all(others.iter().map(|(peer, _)| self.finds_object(peer, &path))).await;
            own.bucket.remove_record(&path).await.ok();
            let lacking = others.iter().zip(&answers).filter(|(_, answer)| **answer == Some(false));
            let lacking = Vec::from_iter(lacking.map(|((_, status), _)| &*status.address)).join(", ");
            if answers.contains(&Some(true)) || lacking.is_empty() && self.started.elapsed() > PAUSE * LOOKS as u32 {
                return std::future::pending().await;
            }
            misses += usize::from(!lacking.is_empty());
            if misses == LOOKS {
                let advice = "give every store node the same bucket, and a folder only if they all share it";
                return format!("what this node writes to {} does not show at {lacking}: {advice}", own.location);
            }
        }
    }
}
