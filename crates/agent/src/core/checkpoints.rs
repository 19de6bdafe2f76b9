//! Tells the coordinators which requests are in flight at this host's entries, in case the host is lost. See
//! [`backtrail_wire::in_flight`].

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use backtrail_model::Fingerprint;
use backtrail_model::trail::SentSecond;
use backtrail_wire::in_flight::{Checkpoint, MOST_OPEN};
use backtrail_wire::link::ToCoordinator;

use super::Agent;

/// A link gets at most one checkpoint in this time.
const INTERVAL_MS: u64 = 200;
/// A request is listed once it has been open this long, so most never are.
const LISTED_AFTER_MS: u64 = 200;
/// The longest that a Begin waits in a ring or a spool, and in a plug-in that exports over OTLP.
const DRAIN_LAG_MS: u64 = 100;
const EXPORT_LAG_MS: u64 = 1_000;
/// A call's record comes within this time of the second in its number, if its process has the agent's clock.
const CLOCK_SLACK_MS: u64 = 3_000;

/// The requests that had been open for [`LISTED_AFTER_MS`] at `made_ms`.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    made_ms: u64,
    open: Arc<BTreeSet<Fingerprint>>,
    /// As in [`Checkpoint::omitted_ms`].
    omitted_ms: u32,
}

#[derive(Debug, Default)]
pub struct Checkpoints {
    /// Links that get a checkpoint in the same millisecond share it.
    latest: Listing,
    /// When the record of this host's latest call came.
    pub called_ms: Option<u64>,
    /// As in [`Checkpoint::has_consumers`].
    pub has_consumers: bool,
    /// When a call last came whose number has a time by some other clock.
    misdated_ms: Option<u64>,
}

impl Checkpoints {
    #[inline]
    pub fn note_call(&mut self, number: u32, now_ms: u64) {
        self.called_ms = Some(now_ms);
        if SentSecond::of(number).is_some_and(|sent| sent.age_ms(now_ms + 1_000) > 1_000 + CLOCK_SLACK_MS) {
            self.misdated_ms = Some(now_ms);
        }
    }
}

impl Agent {
    /// Adds a checkpoint to a link's output, unless it has just had one. Call it whenever a frame is about to leave.
    pub fn add_checkpoint(&mut self, link: usize) {
        let now_ms = self.now.ms;
        let is_due = self.links[link].up && now_ms >= self.links[link].listing.made_ms + INTERVAL_MS;
        if !is_due || self.stopping.is_some() {
            return;
        }
        let has_exporter = self.totals.loose_ms.is_some_and(|ms| now_ms < ms + self.settings.horizon_ms);
        let lag_ms = if has_exporter { EXPORT_LAG_MS } else { DRAIN_LAG_MS };
        if self.checkpoints.latest.made_ms != now_ms {
            self.checkpoints.latest = self.list_open_requests(lag_ms);
        }
        let unlisted_ms = (LISTED_AFTER_MS + lag_ms) as u32;
        let (link, mut toggled) = (&mut self.links[link], Vec::new());
        let former = std::mem::replace(&mut link.listing, self.checkpoints.latest.clone());
        former.open.symmetric_difference(&link.listing.open).for_each(|one| one.append_to(&mut toggled));
        let (omitted_ms, has_consumers) = (link.listing.omitted_ms, self.checkpoints.has_consumers);
        let has_true_numbers = self.checkpoints.misdated_ms.is_none_or(|ms| ms + self.settings.horizon_ms < now_ms);
        let checkpoint = Checkpoint {
            sent_at_ms: now_ms,
            unlisted_ms,
            toggled: toggled.into(),
            omitted_ms,
            has_consumers,
            has_true_numbers,
        };
        link.out.push(ToCoordinator::Checkpoint(Some(checkpoint)));
    }

    /// If there are too many, the oldest are listed, which leaves the shortest time in doubt. Those that may have ended come last.
    fn list_open_requests(&mut self, lag_ms: u64) -> Listing {
        let (now_ms, key) = (self.now.ms, self.settings.key);
        let entries = self
            .visits
            .open_entries()
            .map(|(trace, visit)| (visit.doubted_ms.is_some(), Reverse(now_ms.saturating_sub(visit.since_ms)), trace));
        let mut listed = Vec::from_iter(entries.filter(|&(_, Reverse(age_ms), _)| age_ms >= LISTED_AFTER_MS));
        if listed.len() > MOST_OPEN {
            listed.select_nth_unstable(MOST_OPEN);
        }
        let omitted = listed.iter().skip(MOST_OPEN).map(|&(_, Reverse(age_ms), _)| age_ms + lag_ms);
        let omitted_ms = omitted.max().unwrap_or(0).try_into().unwrap_or(u32::MAX);
        let open = listed.into_iter().take(MOST_OPEN).map(|(.., trace)| key.fingerprint(trace));
        Listing { made_ms: now_ms, open: Arc::new(open.collect()), omitted_ms }
    }
}
