//! Sending large answers within a memory budget, whatever the clients do.
//!
//! An answer reserves its memory before it reads any span, and a task of its own feeds the connection in small slices.
//! So a client that stops reading holds only a few slices itself. When another answer needs the memory, the task ends
//! and frees the rest.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::body::Body;
use backtrail_node::throttled;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use crate::Unavailable;

/// The memory of one [`Budget`]. It holds four traces of a million spans.
const BUDGET_BYTES: u64 = 256 << 20;
/// An answer up to this size is made before its status is sent, so that a failure can still change the status.
const WHOLE_ANSWER_BYTES: usize = 1 << 20;
const SLICE_BYTES: usize = 64 << 10;
/// A client that has not taken one slice in this time has stalled.
const STALLED_AFTER: Duration = Duration::from_secs(1);
/// How often a waiting answer looks for clients that have stalled since it began to wait.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// A waiting answer holds its trace's gaps and triggers, so their number is bounded too. The oldest gives up first.
const MOST_WAITING: usize = 64;

/// The receiver of one answer.
#[derive(Default)]
pub(crate) struct Client {
    /// Since when a slice has been ready and not taken.
    blocked_since: Mutex<Option<Instant>>,
    evicted: CancellationToken,
}

impl Client {
    fn blocked_since(&self) -> MutexGuard<'_, Option<Instant>> {
        self.blocked_since.lock().expect("no holder panics")
    }
}

/// Memory that answers share. The newest waiter is served first, so a crowd of earlier clients that will never read
/// cannot keep a new one waiting.
#[derive(Default)]
pub(crate) struct Budget {
    claims: Mutex<Claims>,
    changed: Notify,
}

/// Both maps are by order of arrival.
#[derive(Default)]
struct Claims {
    arrivals: u64,
    waiting: BTreeMap<u64, Claim>,
    granted: BTreeMap<u64, Claim>,
    granted_bytes: u64,
}

struct Claim {
    bytes: u64,
    client: Arc<Client>,
}

impl Claims {
    fn remove(&mut self, arrival: u64) {
        self.waiting.remove(&arrival);
        self.granted_bytes -= self.granted.remove(&arrival).map_or(0, |claim| claim.bytes);
    }

    /// Grants waiting claims, newest first, and evicts stalled clients for the first one that does not fit.
    fn settle(&mut self) -> bool {
        let waiting = self.waiting.len();
        while let Some(newest) = self.waiting.last_entry() {
            let excess = (self.granted_bytes + newest.get().bytes).saturating_sub(BUDGET_BYTES);
            if excess > 0 {
                self.evict(excess);
                break;
            }
            let (arrival, claim) = newest.remove_entry();
            self.granted_bytes += claim.bytes;
            self.granted.insert(arrival, claim);
        }
        if self.waiting.len() > MOST_WAITING {
            self.waiting.pop_first();
        }
        self.waiting.len() < waiting
    }

    /// Evicts the longest stalled clients until they hold `bytes`. Those still being evicted count towards it.
    fn evict(&self, mut bytes: u64) {
        let stalled_since = |claim: &Claim| claim.client.blocked_since().filter(|at| at.elapsed() >= STALLED_AFTER);
        let mut stalled: Vec<_> =
            self.granted.values().filter_map(|claim| Some((stalled_since(claim)?, claim))).collect();
        stalled.sort_by_key(|&(since, _)| since);
        for (_, claim) in stalled {
            if bytes > 0 {
                claim.client.evicted.cancel();
                bytes = bytes.saturating_sub(claim.bytes);
            }
        }
    }
}

/// A claim on a budget, which dropping gives up.
pub(crate) struct Reservation {
    budget: Arc<Budget>,
    arrival: u64,
    client: Arc<Client>,
}

impl Reservation {
    /// Gives back what it has, and waits in its old place until the budget has `bytes`.
    pub async fn renew(&self, bytes: u64) -> Result<(), Unavailable> {
        {
            let mut claims = self.budget.claims();
            claims.remove(self.arrival);
            claims.waiting.insert(self.arrival, Claim { bytes: bytes.min(BUDGET_BYTES), client: self.client.clone() });
        }
        let deadline = Instant::now() + LONGEST_WAIT;
        loop {
            let changed = self.budget.changed.notified();
            let (is_granted, is_waiting) = {
                let mut claims = self.budget.claims();
                self.budget.settle(&mut claims);
                (claims.granted.contains_key(&self.arrival), claims.waiting.contains_key(&self.arrival))
            };
            if is_granted {
                return Ok(());
            } else if !is_waiting || Instant::now() >= deadline {
                return Err(Unavailable("this node is busy sending other large answers: try again".into()));
            }
            timeout(STALL_CHECK_INTERVAL, changed).await.ok();
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut claims = self.budget.claims();
        claims.remove(self.arrival);
        self.budget.settle(&mut claims);
    }
}

impl Budget {
    fn claims(&self) -> MutexGuard<'_, Claims> {
        self.claims.lock().expect("no holder panics")
    }

    fn settle(&self, claims: &mut Claims) {
        if claims.settle() {
            self.changed.notify_waiters();
        }
    }

    /// Waits until the budget has `bytes` for an answer to `client`.
    pub async fn reserve(self: &Arc<Self>, client: &Arc<Client>, bytes: u64) -> Result<Reservation, Unavailable> {
        let arrival = {
            let mut claims = self.claims();
            claims.arrivals += 1;
            claims.arrivals
        };
        let reservation = Reservation { budget: self.clone(), arrival, client: client.clone() };
        reservation.renew(bytes).await?;
        Ok(reservation)
    }
}

/// A response body that cannot be taken for whole unless it is. It keeps `reservation` until the last slice has left.
pub(crate) async fn body(
    client: Arc<Client>,
    reservation: impl Into<Arc<Reservation>>,
    pieces: impl Stream<Item = Result<Vec<u8>, Unavailable>> + Send + 'static,
) -> Result<Body, Unavailable> {
    let reservation = reservation.into();
    let (mut pieces, mut first) = (pieces.fuse().boxed(), Vec::new());
    while first.len() <= WHOLE_ANSWER_BYTES {
        match pieces.try_next().await? {
            Some(piece) if first.is_empty() => first = piece,
            Some(piece) => first.extend_from_slice(&piece),
            None if first.len() <= SLICE_BYTES => return Ok(first.into()),
            None => break,
        }
    }
    let (sender, receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        let pieces = stream::iter([Ok(first)]).chain(pieces);
        match client.evicted.run_until_cancelled(feed(&client, pieces, &sender)).await {
            Some(Ok(())) => {}
            Some(Err(error)) => tracing::warn!(%error, "an answer was cut short"),
            None => throttled!(warn, "an answer was cut short: its client had stalled, and others were waiting"),
        }
        drop(reservation);
    });
    Ok(Body::from_stream(stream::try_unfold(receiver, async |mut receiver| match receiver.recv().await {
        Some(Slice::Bytes(bytes)) => Ok(Some((bytes, receiver))),
        Some(Slice::End) => Ok(None),
        None => Err(Unavailable("the answer was cut short".into())),
    })))
}

enum Slice {
    Bytes(Vec<u8>),
    /// Without it, the connection is broken.
    End,
}

/// Sends the pieces as slices, each a copy so that it keeps no piece alive.
///
/// A failure breaks the connection, but a proxy may hide that. So each piece's last byte is held back until the next
/// piece is ready, and an answer that fails stops inside a protobuf field or a frame.
async fn feed(
    client: &Client,
    mut pieces: impl Stream<Item = Result<Vec<u8>, Unavailable>> + Unpin,
    sender: &mpsc::Sender<Slice>,
) -> Result<(), Unavailable> {
    let is_sent = async |slice: Slice| {
        *client.blocked_since() = Some(Instant::now());
        let sent = sender.send(slice).await;
        *client.blocked_since() = None;
        sent.is_ok()
    };
    let mut slice = Vec::new();
    while let Some(piece) = pieces.try_next().await? {
        let Some((last, rest)) = piece.split_last() else { continue };
        for bytes in rest.chunks(SLICE_BYTES) {
            slice.extend_from_slice(bytes);
            if !is_sent(Slice::Bytes(std::mem::take(&mut slice))).await {
                return Ok(());
            }
        }
        slice.push(*last);
    }
    if is_sent(Slice::Bytes(slice)).await {
        is_sent(Slice::End).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// An answer of 3 MiB that takes a quarter of the budget. `alive` counts those that still hold their pieces.
    async fn answer(budget: &Arc<Budget>, alive: &Arc<()>) -> Result<Body, Unavailable> {
        let (client, alive) = (Arc::default(), alive.clone());
        let reservation = budget.reserve(&client, BUDGET_BYTES / 4).await?;
        let pieces = stream::iter(0..3).map(move |_| Ok(vec![Arc::strong_count(&alive) as u8; 1 << 20]));
        body(client, reservation, pieces).await
    }

    async fn length(body: Body) -> Option<usize> {
        axum::body::to_bytes(body, usize::MAX).await.ok().map(|bytes| bytes.len())
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_stalled_clients_is_bounded_and_delays_a_reader_by_one_stall() {
        let (budget, alive) = (Arc::<Budget>::default(), Arc::new(()));
        let crowd = join_all((0..200).map(|_| answer(&budget, &alive)));
        let reader = async {
            tokio::time::sleep(STALLED_AFTER / 2).await;
            assert_eq!(Arc::strong_count(&alive) - 1, 4 + MOST_WAITING);
            let body = timeout(STALLED_AFTER, answer(&budget, &alive)).await.unwrap().unwrap();
            assert_eq!(length(body).await, Some(3 << 20));
        };
        let (crowd, ()) = tokio::join!(crowd, reader);
        assert_eq!(Arc::strong_count(&alive) - 1, 4);
        let first = crowd.into_iter().flatten().next().unwrap();
        assert_eq!(length(first).await, None, "an evicted answer ended as if it were whole");
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_keeps_its_answer_while_it_reads_or_nobody_waits() {
        let (budget, alive) = (Arc::<Budget>::default(), Arc::new(()));
        let paused = answer(&budget, &alive).await.unwrap();
        tokio::time::sleep(LONGEST_WAIT).await;
        assert_eq!(length(paused).await, Some(3 << 20));

        let read_slowly = async || {
            let slices = answer(&budget, &alive).await.unwrap().into_data_stream();
            let count = async |sum, slice: bytes::Bytes| {
                tokio::time::sleep(STALLED_AFTER / 10).await;
                Ok(sum + slice.len())
            };
            slices.try_fold(0, count).await.unwrap()
        };
        assert_eq!(join_all((0..8).map(|_| read_slowly())).await, [3 << 20; 8]);
    }
}
