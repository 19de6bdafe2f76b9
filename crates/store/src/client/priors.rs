//! Reading [`Prior`]s in batches.
//!
//! Thousands are wanted each second when hosts come back, and each call has a quorum confirm the shard's leader.

use std::sync::Arc;
use std::time::Duration;

use backtrail_api::Unavailable;
use backtrail_model::{Ticket, TraceId};
use backtrail_node::throttled;
use backtrail_wire::store::{Prior, StoreReply};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::sleep;

use super::Shared;
use crate::protocol::Request;
use crate::raft::Group;

/// A lone request leaves at once. Those that follow it wait up to this long, as a storm's seals do.
const PERIOD: Duration = Duration::from_millis(125);
/// The leader reads the blocks of so many traces at once.
const MOST_TRACES: usize = 64;

type Queue = UnboundedSender<(TraceId, Ticket)>;

impl Shared {
    pub(super) fn start_reading_priors(self: &Arc<Self>, shard: Group) -> Queue {
        let (queue, mut waiting) = unbounded_channel();
        let (shared, retries) = (self.clone(), queue.clone());
        self.spawn(async move {
            let mut batch = Vec::new();
            while waiting.recv_many(&mut batch, MOST_TRACES).await > 0 {
                shared.spawn(shared.clone().read_priors(shard, std::mem::take(&mut batch), retries.clone()));
                sleep(PERIOD).await;
            }
        });
        queue
    }

    async fn read_priors(self: Arc<Self>, shard: Group, batch: Vec<(TraceId, Ticket)>, retries: Queue) {
        let request = Request::Priors(shard, batch.iter().map(|&(trace, _)| trace).collect());
        let answers: Vec<Result<Option<Box<Prior>>, Unavailable>> = self.insist(shard, request, None).await;
        let mut replies = Vec::new();
        for ((trace, ticket), answer) in batch.into_iter().zip(answers) {
            match answer {
                Ok(prior) => replies.push(StoreReply::Prior { ticket, prior }),
                Err(error) => {
                    throttled!(warn, %trace, %error, "a stored trace was not read back; still trying");
                    retries.send((trace, ticket)).ok();
                }
            }
        }
        self.replies.send(replies).ok();
    }
}
