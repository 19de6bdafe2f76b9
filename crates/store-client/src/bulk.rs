//! Calls that carry packs. Each has a connection to itself, and is sent again on another if it does not get through.
//!
//! One connection can crawl for many seconds while the others are fast. But a late answer may as well mean a slow disk
//! or a full network, where a second copy does harm. So a small probe follows a late call on its connection, and the
//! call is sent again only if the probe is unanswered and later calls do better. A call may arrive more than once.
//!
//! A narrow link is shared evenly by the connections that have bytes to send, so dozens of them would starve polls and
//! heartbeats. Only a few calls are therefore on their way to one node at a time. One that has arrived, as its answer
//! or its probe's shows, no longer counts, so a slow disk does not limit the calls that share its syncs.

use std::collections::{BTreeMap, VecDeque};
use std::future::pending;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};

use crate::addressee::Addressee;
use crate::protocol::Request;
use crate::rpc::{Dialer, Link, Message};

/// The calls that may be on their way to one node. One fills a link, and the others cover its round trips and losses.
const MOST_IN_TRANSIT: usize = 4;
/// A call of about one packet adds nothing to a link's queue, and does not wait for its turn.
const SMALL_BYTES: usize = 2 << 10;
/// A call is probed after this long, and the time that its bytes take at `SLOWEST_BYTES_PER_S`.
const PROBE_AFTER: Duration = Duration::from_millis(70);
const SLOWEST_BYTES_PER_S: f64 = 40e6;
/// While a probe is unanswered, its call is judged at these intervals.
const JUDGE_EVERY: Duration = Duration::from_millis(40);
/// With no later call to compare it with, a call gets this much longer for each copy that has been sent.
const LONE_PATIENCE: Duration = Duration::from_millis(400);
/// After a burst of copies, only one call in so many is sent again, which bounds the harm on a link that loses packets.
const CALLS_A_COPY: u32 = 3;
const BURST_OF_COPIES: u32 = 8;
/// Later calls may be waiting for the stuck one, and so never pay for its copy.
pub const FREE_COPY_AFTER: Duration = Duration::from_secs(2);
const DELIVERIES_KEPT: usize = 8;
/// A node that is slow to accept would only be made slower by more.
const MOST_DIALS: usize = 3;
const MOST_COPIES: usize = 4;
/// Further connections are closed once their calls are answered.
const MOST_IDLE: usize = 32;

pub struct Bulk {
    addressee: Arc<Addressee>,
    dialer: Dialer,
    state: Mutex<State>,
    was_reset: Notify,
    turns: Semaphore,
}

#[derive(Default)]
struct State {
    /// The last one used goes first, since it has the widest window.
    idle: Vec<Link>,
    deliveries: VecDeque<Journey>,
    /// When each call began that has not arrived yet, by its number.
    in_transit: BTreeMap<u64, Instant>,
    calls: u64,
    resent: u64,
    /// Each copy adds `CALLS_A_COPY`, and each call takes one off.
    debt: u32,
}

impl State {
    fn repay(&mut self) {
        self.debt = self.debt.saturating_sub(1);
    }

    fn can_afford_copy(&self) -> bool {
        self.debt < BURST_OF_COPIES * CALLS_A_COPY
    }

    fn count_copy(&mut self) {
        (self.resent, self.debt) = (self.resent + 1, self.debt + CALLS_A_COPY);
    }
}

/// Counts a call as in transit until it is dropped.
struct Transit<'a>(&'a Bulk, u64);

impl Drop for Transit<'_> {
    fn drop(&mut self) {
        self.0.state.lock().in_transit.remove(&self.1);
    }
}

/// A request's way to the other node, as far as it has got.
#[derive(Clone, Copy)]
struct Journey {
    began: Instant,
    took: Duration,
    bytes: usize,
}

impl Journey {
    fn probe_time(self) -> Duration {
        PROBE_AFTER + Duration::from_secs_f64(self.bytes as f64 / SLOWEST_BYTES_PER_S)
    }

    fn so_far(self) -> Self {
        Self { took: self.began.elapsed(), ..self }
    }

    fn is_stuck(self, deliveries: &VecDeque<Self>, copies: u32) -> bool {
        let outran = |other: &Self| {
            let larger_by = (self.bytes as f64 / other.bytes as f64).max(1.0);
            other.began > self.began && self.took > other.took.mul_f64(2.0 * larger_by)
        };
        let slowest = deliveries.iter().map(|other| other.took).max().unwrap_or_default();
        // In a long queue some calls are always twice as quick as others, and copies would lengthen it.
        (deliveries.iter().any(outran) && self.took > 2 * slowest)
            || self.took > self.probe_time() + 2 * slowest + LONE_PATIENCE * copies
    }
}

impl Bulk {
    pub fn new(addressee: &Arc<Addressee>, dialer: &Dialer) -> Self {
        Self {
            addressee: addressee.clone(),
            dialer: dialer.dialling_at_most(MOST_DIALS),
            state: <_>::default(),
            was_reset: Notify::new(),
            turns: Semaphore::new(MOST_IN_TRANSIT),
        }
    }

    /// How many copies have been sent after a first.
    pub fn resent(&self) -> u64 {
        self.state.lock().resent
    }

    pub fn has_free_turn(&self) -> bool {
        self.turns.available_permits() > 0
    }

    /// For how long the oldest call that has not arrived has been on its way, or waiting for its turn.
    pub fn backlog(&self) -> Duration {
        self.state.lock().in_transit.values().next().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// How long the last call took to arrive, if that was within `window`.
    pub fn last_transit(&self, window: Duration) -> Duration {
        let last = self.state.lock().deliveries.front().copied();
        last.filter(|last| last.began.elapsed() < last.took + window).map_or(Duration::ZERO, |last| last.took)
    }

    fn begin_transit(&self) -> Transit<'_> {
        let state = &mut *self.state.lock();
        state.calls += 1;
        state.in_transit.insert(state.calls, Instant::now());
        Transit(self, state.calls)
    }

    /// Fails the calls under way and closes every connection, unless a call has got through since then.
    pub fn reset_if_silent(&self, since: Instant) {
        let state = &mut *self.state.lock();
        if state.deliveries.front().is_none_or(|last| last.began + last.took < since) {
            state.idle.clear();
            self.was_reset.notify_waiters();
        }
    }

    /// The first answer to any copy. The other copies' connections are closed. `may_resend` is told for how long a copy has
    /// been stuck.
    pub async fn exchange(
        &self,
        request: Message,
        patience: Duration,
        may_resend: impl Fn(Duration) -> bool,
    ) -> io::Result<Message> {
        let (was_reset, is_stuck) = (self.was_reset.notified(), Notify::new());
        let report_stuck = |took| may_resend(took).then(|| is_stuck.notify_one()).is_some();
        self.state.lock().repay();
        let racing = async {
            let transit = self.begin_transit();
            let turn = if request.bytes() > SMALL_BYTES { self.turns.acquire().await.ok() } else { None };
            let turn = Mutex::new(Some((turn, transit)));
            let send = |copy: u32| self.send(&request, copy, patience, &report_stuck, || drop(turn.lock().take()));
            let mut copies = FuturesUnordered::from_iter([send(1)]);
            loop {
                tokio::select! {
                    biased;
                    Some(answer) = copies.next() => return answer,
                    () = is_stuck.notified(), if copies.len() < MOST_COPIES => {
                        self.state.lock().count_copy();
                        copies.push(send(copies.len() as u32 + 1));
                    }
                }
            }
        };
        tokio::select! {
            answer = timeout(patience, racing) => answer?,
            () = was_reset => Err(ErrorKind::ConnectionReset.into()),
        }
    }

    /// Calls `report_stuck` for as long as this copy is stuck, until it answers that another may be sent. Calls
    /// `report_arrival` if a probe shows that it has arrived.
    async fn send(
        &self,
        request: &Message,
        copy: u32,
        patience: Duration,
        report_stuck: impl Fn(Duration) -> bool,
        report_arrival: impl FnOnce(),
    ) -> io::Result<Message> {
        let link = self.state.lock().idle.pop().unwrap_or_else(|| Link::new(&self.addressee, &self.dialer));
        let journey = Journey { began: Instant::now(), took: Duration::ZERO, bytes: request.bytes() };
        let (mut is_delivered, mut was_stuck) = (false, false);
        let watching = async {
            sleep(journey.probe_time()).await;
            let mut probing = std::pin::pin!(link.exchange(Message::new(&Request::Answers(Vec::new()), []), patience));
            while timeout(JUDGE_EVERY, &mut probing).await.is_err() {
                let (state, journey) = (self.state.lock(), journey.so_far());
                let is_affordable = state.can_afford_copy() || journey.took > FREE_COPY_AFTER;
                if !was_stuck && is_affordable && journey.is_stuck(&state.deliveries, copy) {
                    drop(state);
                    was_stuck = report_stuck(journey.took);
                }
            }
            is_delivered = true;
            report_arrival();
            self.note_delivery(journey);
            pending().await
        };
        let answer = tokio::select! {
            biased;
            answer = link.exchange(request.clone(), patience) => answer?,
            never = watching => never,
        };
        if !is_delivered {
            self.note_delivery(journey);
        }
        let idle = &mut self.state.lock().idle;
        if !was_stuck && idle.len() < MOST_IDLE {
            idle.push(link);
        }
        Ok(answer)
    }

    fn note_delivery(&self, journey: Journey) {
        let deliveries = &mut self.state.lock().deliveries;
        deliveries.truncate(DELIVERIES_KEPT - 1);
        deliveries.push_front(journey.so_far());
    }
}

#[test]
fn a_call_is_stuck_if_later_ones_outrun_it_and_not_if_all_are_slow() {
    let (start, ms) = (Instant::now(), Duration::from_millis);
    let journey = |began, took, bytes| Journey { began: start + ms(began), took: ms(took), bytes };
    let is_stuck = |took, other| journey(100, took, 1 << 20).is_stuck(&[other].into(), 1);
    assert!(is_stuck(250, journey(200, 30, 1 << 20)));
    assert!(!is_stuck(250, journey(200, 30, 1 << 10)), "a much smaller call proves nothing");
    assert!(!is_stuck(250, journey(0, 30, 1 << 20)), "the network may have filled since");
    assert!(is_stuck(700, journey(0, 30, 1 << 20)));
    assert!(!is_stuck(3000, journey(200, 2000, 1 << 20)));
}

#[cfg(test)]
mod tests {
    use backtrail_node::{Listener, Role, Security};
    use futures::future::join_all;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::runtime::Handle;

    use super::*;
    use crate::rpc::serve;

    const CALLS: usize = 3 * MOST_IN_TRANSIT;

    /// A node to which `CALLS` packs are being sent, and then a call without one.
    fn called_node() -> Listener {
        let security = Security::new(None, Role::Store).unwrap();
        let listener = security.listen("127.0.0.1:0".parse().unwrap(), &[Role::Store]).unwrap();
        let bulk = Bulk::new(
            &Addressee::new(&listener.address().to_string(), true).into(),
            &Dialer::new(security, <_>::default()),
        );
        let packs = std::iter::repeat_n(Some(vec![0; 2 * SMALL_BYTES].into()), CALLS).chain([None]);
        tokio::spawn(async move {
            join_all(packs.map(|pack| bulk.exchange(Message::new(&(), pack), Duration::from_secs(3600), |_| false)))
                .await
        });
        listener
    }

    #[tokio::test]
    async fn packs_wait_while_a_few_are_on_their_way_and_a_small_call_passes_them() {
        let (listener, mut streams, mut parts) = (called_node(), Vec::new(), Vec::new());
        for _ in 0..=MOST_IN_TRANSIT {
            let (mut stream, mut greeting) = (listener.accept().await.handshake().await.unwrap().0, [0; 13]);
            stream.read_exact(&mut greeting).await.unwrap();
            // An empty address follows the greeting.
            stream.write_all(&[&greeting[..], &[0; 2]].concat()).await.unwrap();
            // The connection's purpose and the call's number come before the number of its parts.
            stream.read_exact(&mut [0; 9]).await.unwrap();
            parts.push(stream.read_u32_le().await.unwrap());
            streams.push(stream);
        }
        parts.sort_unstable();
        assert_eq!(parts, [vec![2], vec![3; MOST_IN_TRANSIT]].concat());
    }

    #[tokio::test]
    async fn packs_that_have_arrived_and_have_no_answer_hold_up_no_others() {
        let (listener, (arrived, mut arrivals)) = (called_node(), tokio::sync::mpsc::unbounded_channel());
        let answer = move |request: Message, _| {
            let is_pack = request.bytes() > SMALL_BYTES && arrived.send(()).is_ok();
            async move { if is_pack { pending().await } else { Ok(Message::answer((), [])) } }
        };
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await.handshake().await {
                let answer = answer.clone();
                tokio::spawn(async move {
                    serve(stream, <_>::default(), "", &Handle::current(), Vec::with_capacity, answer).await
                });
            }
        });
        for _ in 0..CALLS {
            timeout(Duration::from_secs(60), arrivals.recv()).await.expect("the next pack is sent");
        }
    }
}
