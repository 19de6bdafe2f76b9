//! Calls that carry packs. Each has a connection to itself, and is sent again on another if it does not get through.
//!
//! On a network that drops packets, one connection can crawl for many seconds while a new one is fast. A late answer
//! may as well mean a slow disk, so a small probe follows the call on its connection, and only an unanswered probe
//! has the call sent again. A call may therefore arrive more than once.

use std::future::pending;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::protocol::Request;
use crate::rpc::{Dialer, Link, Message};

/// A call is probed after this long, and the time that its bytes take at `SLOWEST_BYTES_PER_S`. The probe gets this
/// long too, and twice what probes have lately taken: where every connection is slow, more copies would only add load.
const PATIENCE: Duration = Duration::from_millis(70);
const SLOWEST_BYTES_PER_S: f64 = 40e6;
const MOST_COPIES: usize = 4;
/// Further connections are closed once their calls are answered.
const MOST_IDLE: usize = 32;

pub struct Bulk {
    address: String,
    dialer: Dialer,
    state: Mutex<State>,
    was_reset: Notify,
}

#[derive(Default)]
struct State {
    /// The last one used goes first, since it has the widest window.
    idle: Vec<Link>,
    /// A moving mean over all calls, in which one that needed no probe counts as zero.
    probe_time: Duration,
    resent: u64,
}

impl Bulk {
    pub fn new(address: &str, dialer: &Dialer) -> Self {
        Self { address: address.into(), dialer: dialer.clone(), state: <_>::default(), was_reset: Notify::new() }
    }

    /// How many copies have been sent after a first.
    pub fn resent(&self) -> u64 {
        self.state.lock().resent
    }

    /// Fails the calls under way, and closes every connection.
    pub fn reset(&self) {
        self.state.lock().idle.clear();
        self.was_reset.notify_waiters();
    }

    /// The first answer to any copy. The other copies' connections are closed.
    pub async fn exchange(
        &self,
        request: Message,
        patience: Duration,
        may_resend: impl Fn() -> bool,
    ) -> io::Result<Message> {
        let (was_reset, is_stuck) = (self.was_reset.notified(), Notify::new());
        let racing = async {
            let mut copies = FuturesUnordered::from_iter([self.send(&request, patience, &is_stuck)]);
            loop {
                tokio::select! {
                    biased;
                    Some(answer) = copies.next() => return answer,
                    () = is_stuck.notified(), if copies.len() < MOST_COPIES => {
                        if may_resend() {
                            self.state.lock().resent += 1;
                            copies.push(self.send(&request, patience, &is_stuck));
                        }
                    }
                }
            }
        };
        tokio::select! {
            answer = timeout(patience, racing) => answer?,
            () = was_reset => Err(ErrorKind::ConnectionReset.into()),
        }
    }

    async fn send(&self, request: &Message, patience: Duration, is_stuck: &Notify) -> io::Result<Message> {
        let link = self.state.lock().idle.pop().unwrap_or_else(|| Link::new(&self.address, &self.dialer));
        let (mut probe, mut was_stuck) = (Probe { bulk: self, sent: None, answered: None }, false);
        let watching = async {
            sleep(PATIENCE + Duration::from_secs_f64(request.bytes() as f64 / SLOWEST_BYTES_PER_S)).await;
            let probe_patience = PATIENCE + 2 * self.state.lock().probe_time;
            let mut probing = std::pin::pin!(link.exchange(Message::new(&Request::Answers(Vec::new()), []), patience));
            probe.sent = Some(Instant::now());
            if timeout(probe_patience, &mut probing).await.is_err() {
                was_stuck = true;
                is_stuck.notify_one();
                probing.await.ok();
            }
            probe.answered = Some(Instant::now());
            pending().await
        };
        let answer = tokio::select! {
            biased;
            answer = link.exchange(request.clone(), patience) => answer?,
            never = watching => never,
        };
        let idle = &mut self.state.lock().idle;
        if !was_stuck && idle.len() < MOST_IDLE {
            idle.push(link);
        }
        Ok(answer)
    }
}

/// Counts a call's wait for its probe, however the call ends.
struct Probe<'a> {
    bulk: &'a Bulk,
    sent: Option<Instant>,
    answered: Option<Instant>,
}

impl Drop for Probe<'_> {
    fn drop(&mut self) {
        let took = self.sent.map_or(Duration::ZERO, |sent| self.answered.unwrap_or_else(Instant::now) - sent);
        let mean = &mut self.bulk.state.lock().probe_time;
        *mean = (*mean * 15 + took) / 16;
    }
}
