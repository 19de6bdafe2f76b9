//! Reading [`Prior`]s in batches.
//!
//! Thousands are wanted each second when hosts come back, and each call has a quorum confirm the shard's leader.

use std::sync::Arc;
use std::time::Duration;

use backtrail_model::{Ticket, TraceId};
use backtrail_node::throttled;
use backtrail_wire::store::{Prior, StoreReply};
use tokio::sync::Semaphore;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::sleep;

use super::Shared;
use crate::Group;
use crate::protocol::{Request, Unread};

/// A lone request leaves at once. Those that follow it wait up to this long, as a storm's seals do, or until they fill a batch.
const PERIOD: Duration = Duration::from_millis(125);
/// The leader reads the blocks of so many traces at once.
const MOST_TRACES: usize = 64;
/// A shard's further batches wait here, where they cannot time out and be sent again.
const BATCHES_IN_FLIGHT: usize = 4;

/// A collection has at most one read outstanding, so the coordinator's own limit on traces bounds the queue.
type Queue = UnboundedSender<(TraceId, Ticket)>;

impl Shared {
    pub(super) fn start_reading_priors(self: &Arc<Self>, shard: Group) -> Queue {
        let (queue, waiting) = unbounded_channel();
        let (shared, retries) = (self.clone(), queue.clone());
        let flights = Arc::new(Semaphore::new(BATCHES_IN_FLIGHT));
        self.spawn(in_batches(waiting, move |batch| {
            let (flights, reading) = (flights.clone(), shared.clone().read_priors(shard, batch, retries.clone()));
            shared.spawn(async move {
                let _flight = flights.acquire().await;
                reading.await
            })
        }));
        queue
    }

    async fn read_priors(self: Arc<Self>, shard: Group, batch: Vec<(TraceId, Ticket)>, retries: Queue) {
        let request = Request::Priors(shard, batch.iter().map(|&(trace, _)| trace).collect());
        let answers: Vec<Result<Option<Box<Prior>>, Unread>> = self.insist(shard, request, None).await;
        let (mut replies, mut failed) = (Vec::new(), Vec::new());
        for ((trace, ticket), answer) in batch.into_iter().zip(answers) {
            match answer {
                Ok(prior) => replies.push(StoreReply::Prior { ticket, prior }),
                Err(Unread::Lost) => replies.push(StoreReply::PriorLost(ticket)),
                Err(Unread::InBucket(error)) => {
                    throttled!(info, %trace, %error, "a moved trace's next revision waits for the bucket");
                    replies.push(StoreReply::PriorLater(ticket));
                }
                Err(Unread::Unavailable(error)) => {
                    throttled!(warn, %trace, %error, "a stored trace was not read back; still trying");
                    failed.push((trace, ticket));
                }
            }
        }
        self.replies.send(replies).ok();
        if !failed.is_empty() {
            sleep(PERIOD).await;
            failed.into_iter().for_each(|request| _ = retries.send(request));
        }
    }
}

async fn in_batches<T>(mut waiting: UnboundedReceiver<T>, mut send: impl FnMut(Vec<T>)) {
    let mut batch = Vec::new();
    while waiting.recv_many(&mut batch, MOST_TRACES).await > 0 {
        send(std::mem::take(&mut batch));
        if waiting.len() < MOST_TRACES {
            sleep(PERIOD).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn full_batches_do_not_wait() {
    let ((queue, waiting), began, mut sent_after) = (unbounded_channel(), tokio::time::Instant::now(), Vec::new());
    (0..=100 * MOST_TRACES).for_each(move |number| queue.send(number).unwrap());
    in_batches(waiting, |_| sent_after.push(began.elapsed())).await;
    assert_eq!(sent_after[99..], [Duration::ZERO, PERIOD]);
}
