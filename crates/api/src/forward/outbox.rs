//! One shard's requests that the backend has not taken, and when to send the next. It reads no clock.
//!
//! A failure alone does not show whether the backend or the request is at fault. A *lone failure* does: the backend has
//! taken another request since this one last failed. Only lone failures of a single span make forwarding give it up.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use backtrail_node::Backoff;
use bytes::Bytes;

use super::backend::Failure;
use super::request::halves;

/// New requests are read from the store only while fewer bytes than this wait.
const MOST_WAITING_BYTES: usize = 8 << 20;
/// Finding one bad span in a request takes about this many failures, so only a longer run of them slows sending down.
const FAILURES_WITHOUT_PAUSE: u32 = 16;
/// Where the answer does not blame the data, a request is halved after this many lone failures, and a span is given up
/// after the second number. A backend that fails nine requests in ten does not reach that by chance.
const LONE_FAILURES_TO_HALVE: u32 = 3;
const LONE_FAILURES_TO_GIVE_UP: u32 = 200;

/// The oldest commit that a request has spans of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Origin {
    pub position: u64,
    pub committed_unix_us: u64,
}

pub(super) struct Request {
    pub body: Bytes,
    origin: Origin,
    /// How many requests the backend had taken from this node when this one last failed.
    taken_at_failure: Option<u64>,
    lone_failures: u32,
    backoff: Backoff,
}

impl Request {
    pub fn new(body: Bytes, origin: Origin) -> Self {
        Self { body, origin, taken_at_failure: None, lone_failures: 0, backoff: new_backoff() }
    }
}

pub(super) fn new_backoff() -> Backoff {
    Backoff::new(Duration::from_millis(100), Duration::from_secs(10))
}

pub(super) struct Outbox {
    /// Each with when it is due.
    waiting: VecDeque<(Instant, Request)>,
    /// Nothing is sent before this.
    pub paused_until: Instant,
    /// The failures since the backend last took a request, and how many it had taken by then.
    failures_in_a_row: u32,
    taken_before_them: u64,
    backoff: Backoff,
}

impl Outbox {
    pub fn new(now: Instant) -> Self {
        let (waiting, backoff) = (VecDeque::new(), new_backoff());
        Self { waiting, paused_until: now, failures_in_a_row: 0, taken_before_them: 0, backoff }
    }

    pub fn has_room(&self) -> bool {
        self.waiting.iter().map(|(_, request)| request.body.len()).sum::<usize>() < MOST_WAITING_BYTES
    }

    pub fn oldest(&self) -> Option<Origin> {
        self.waiting.iter().map(|(_, request)| request.origin).min()
    }

    /// The requests take turns, so that one which always fails holds up no other.
    pub fn take_due(&mut self, now: Instant) -> Option<Request> {
        let place = self.waiting.iter().position(|&(due_at, _)| due_at <= now)?;
        self.waiting.remove(place).map(|(_, request)| request)
    }

    /// Keeps a request that failed, whole or in halves, or says that its one span is given up. `taken` counts the
    /// requests that the backend has taken from this node.
    #[must_use]
    pub fn gives_up(&mut self, mut request: Request, failure: &Failure, taken: u64, now: Instant) -> bool {
        let is_lone = request.taken_at_failure.replace(taken).is_some_and(|before| before < taken);
        request.lone_failures += u32::from(is_lone);
        if std::mem::replace(&mut self.taken_before_them, taken) < taken {
            self.failures_in_a_row = 0;
            self.backoff.reset();
        }
        self.failures_in_a_row += 1;
        if !is_lone && (!failure.blames_data || self.failures_in_a_row > FAILURES_WITHOUT_PAUSE) {
            self.paused_until = now + self.backoff.next_delay().max(failure.retry_after);
        }
        let is_suspect = failure.blames_data || request.lone_failures >= LONE_FAILURES_TO_HALVE;
        if let Some(both) = is_suspect.then(|| halves(&request.body)).flatten() {
            self.waiting.extend(both.map(|body| (now, Request::new(body, request.origin))));
            return false;
        }
        let is_hopeless = is_lone && (failure.blames_data || request.lone_failures >= LONE_FAILURES_TO_GIVE_UP);
        if !is_hopeless {
            self.waiting.push_back((now + request.backoff.next_delay().max(failure.retry_after), request));
        }
        is_hopeless
    }
}

#[test]
fn a_span_is_given_up_only_while_the_backend_takes_others() {
    let failures_until_given_up = |blames_data, takes_others: bool| {
        let (mut now, origin) = (Instant::now(), Origin { position: 1, committed_unix_us: 1 });
        let (mut outbox, mut request) = (Outbox::new(now), Some(Request::new(Bytes::new(), origin)));
        let failure = Failure { why: String::new(), blames_data, retry_after: Duration::ZERO };
        (1..=1000).find(|&round| {
            now += Duration::from_secs(60);
            let request = request.take().or_else(|| outbox.take_due(now)).unwrap();
            outbox.gives_up(request, &failure, if takes_others { round } else { 0 }, now)
        })
    };
    assert_eq!([true, false].map(|blames_data| failures_until_given_up(blames_data, false)), [None, None]);
    assert_eq!([true, false].map(|blames_data| failures_until_given_up(blames_data, true)), [Some(2), Some(201)]);
}
