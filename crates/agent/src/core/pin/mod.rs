//! One pinned trace: where its records are, who is waiting for them, and why it must stay.

mod bookmark;
mod phase;
mod records;
mod saved;
mod subscription;

use std::num::NonZeroU64;

use backtrail_model::{Cause, Class, Rank, TraceId, Trigger, TriggerId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::bookmark::Bookmark;
pub use self::phase::{Phase, Timer};
use self::records::{Learnt, Records};
pub use self::records::{Part, Place};
pub use self::saved::{AskedPin, Doubts, SavedPin};
pub use self::subscription::Subscription;
use super::pin_redactor::PinRedactor;
use super::related::Linked;
use super::watch::LateLoss;

/// A trigger that fired here, and has no outcome yet or is in no revision yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pending {
    pub sequence: u64,
    pub class: Class,
    pub unix_us: u64,
    pub since_ms: u64,
    /// Further triggers of this class, past a pin's limit, which end with this one.
    pub repeats: u32,
    /// How many of the `1 + repeats` triggers the ledger already has as stored or merged.
    pub settled: u32,
    pub cause: Cause,
    #[serde(skip)]
    pub offered: bool,
    /// How many of the `1 + repeats` triggers the revision of the next release counts.
    #[serde(skip)]
    pub covered: u32,
}

impl Pending {
    pub fn trigger(&self, id: TriggerId) -> Trigger {
        Trigger::of(id, self.class, &self.cause, self.unix_us)
    }

    /// How many triggers it stands for that have no outcome in the ledger.
    pub fn unsettled(&self) -> u32 {
        self.repeats.saturating_add(1).saturating_sub(self.settled)
    }
}

/// The coordinator that the pin was last offered to.
#[derive(Clone, Copy, Debug)]
pub struct Offered {
    pub link: u16,
    pub at_ms: u64,
    /// How often the offer has been made again to this coordinator for want of an answer.
    pub repeats: u8,
    /// How often it has left a coordinator whose link was still open.
    pub moves: u8,
    pub answered: bool,
}

/// The links whose coordinators have been sent all of a pin's offers, and have released nothing since. Links past the 64th
/// are never among them, which costs only a repeated offer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Informed(u64);

impl Informed {
    pub fn has(self, link: usize) -> bool {
        self.0.unbounded_shr(link as u32) & 1 == 1
    }

    pub fn add(&mut self, link: usize) {
        self.0 |= 1u64.unbounded_shl(link as u32);
    }

    pub fn remove(&mut self, link: usize) {
        self.0 &= !1u64.unbounded_shl(link as u32);
    }

    pub fn clear(&mut self) {
        self.0 = 0;
    }
}

/// A coordinator has taken the trace up, and has not released it.
#[derive(Clone, Copy, Debug)]
pub struct Asked {
    /// From the last ask.
    pub trigger: Trigger,
    /// When the first ask came, or else when the pin was restored.
    pub since_ms: u64,
    /// When the last live subscriber vanished.
    pub orphaned_ms: Option<u64>,
    /// When a coordinator that does not subscribe last said that the trace waits its turn there, or zero.
    pub queued_ms: u64,
}

impl Asked {
    pub fn new(trigger: Trigger, since_ms: u64) -> Self {
        Self { trigger, since_ms, orphaned_ms: None, queued_ms: 0 }
    }
}

/// A roll call keeps the pin for a trace that waits its turn at the coordinator on this link.
#[derive(Clone, Copy, Debug)]
pub struct Hold {
    pub link: u16,
    pub until_ms: u64,
}

/// What the host knows of the trace's revisions.
#[derive(Debug, Default)]
pub struct Revisions {
    /// The trace may be stored, so the pin [owes](Pin::owes_late_work) its records to a revision. Watches end on time, and this
    /// does not: only a coordinator that has read the store clears it.
    pub may_exist: bool,
    /// The pin has records that no acknowledged revision is known to have.
    pub unstored: bool,
    /// When one of those came, if that is known: the first since the pin was made, or the first that the last revision
    /// surely lacks.
    pub unstored_at_ms: Option<u64>,
    pub late_loss: LateLoss,
    /// The last revision has a visit here that had not ended, and so a gap for this host.
    pub shows_running: bool,
    /// The place up to which an acknowledged revision has the stream.
    pub stored: Place,
    /// The same for the journal. It is made only while a visit is running.
    pub bookmark: Option<Box<Bookmark>>,
}

/// When the pin may be offered as late work.
#[derive(Debug, Default)]
pub struct LateOffers {
    pub not_before_ms: u64,
    /// Its last release, once a coordinator has stored or refused it. Until then no coordinator may know of a running visit,
    /// so its offer does not wait.
    pub released_ms: Option<u64>,
    /// How many of them in a row were answered `Unflagged`.
    pub denials: u8,
    /// One of them began the present collection.
    pub is_origin: bool,
}

/// The table's own account of the pin.
#[derive(Debug, Default)]
pub struct Listing {
    /// Its share of the journal's budget.
    pub charge: u32,
    /// When it is next to be reviewed.
    pub due_ms: Option<NonZeroU64>,
    /// It is among the table's pins that have an offer or a trigger.
    pub is_on_offer: bool,
    pub touched: bool,
    pub unsaved: bool,
}

#[derive(Debug)]
pub struct Pin {
    pub trace: TraceId,
    /// The highest rank that has asked for it, which decides its turn and when it is given up.
    pub rank: Rank,
    pub records: Records,
    pub learnt: Learnt,
    pub linked: Option<Box<Linked>>,
    pub redactor: Option<Box<PinRedactor>>,
    /// From here to `ending`, the fields decide its [`Phase`].
    pub pending: Vec<Pending>,
    pub subscriptions: SmallVec<[Subscription; 1]>,
    pub asked: Option<Asked>,
    pub held: Option<Hold>,
    pub revisions: Revisions,
    /// It is kept only until its last subscription ends.
    pub ending: bool,
    pub offered: Option<Offered>,
    pub informed: Informed,
    pub late: LateOffers,
    pub listing: Listing,
}

impl Pin {
    /// What a pin with no trigger counts for: at least the length of its journal entry.
    pub const BASE_CHARGE: usize = AskedPin::LEN + 3;

    pub fn new(trace: TraceId) -> Self {
        Self {
            trace,
            rank: Rank::Related,
            records: Records::default(),
            learnt: Learnt::default(),
            linked: None,
            redactor: None,
            pending: Vec::new(),
            subscriptions: SmallVec::new(),
            asked: None,
            held: None,
            revisions: Revisions::default(),
            ending: false,
            offered: None,
            informed: Informed::default(),
            late: LateOffers::default(),
            listing: Listing::default(),
        }
    }

    /// Whether the host knows of no trigger for it that awaits an outcome.
    pub fn is_late_work(&self) -> bool {
        self.pending.is_empty() && self.asked.is_none()
    }

    /// Whether a stored trace may lack records of the pin, or the end of a visit. Such a pin ends only as stored, closed,
    /// unflagged or [put off](super::watch::PutOff). No refusal ends it, since a coordinator refuses without reading the store.
    pub fn owes_late_work(&self, is_running: impl FnOnce() -> bool) -> bool {
        self.revisions.may_exist && (self.revisions.unstored || is_running())
    }

    /// Ends a subscription that will get no release. Its coordinator may have stored what it pulled.
    pub fn lose_subscription(&mut self, link: usize) {
        if let Some(place) = self.subscription(link) {
            self.revisions.may_exist |= self.subscriptions.remove(place).ticket != Subscription::QUEUED;
        }
    }

    /// At least what a pending trigger adds to the entry.
    pub fn trigger_charge(cause: &Cause) -> usize {
        let texts = [&cause.rule, &cause.service, &cause.operation, &cause.error, &cause.silent_host];
        let traces = cause.related.len() + usize::from(cause.related_to.is_some());
        let text_bytes: usize = texts.iter().map(|text| text.len() + text.len() / 128).sum();
        39 + cause.threshold_ns.map_or(0, |_| 7) + text_bytes + traces * size_of::<TraceId>()
    }

    pub fn due_charge(&self) -> usize {
        let triggers: usize = self.pending.iter().map(|pending| Self::trigger_charge(&pending.cause)).sum();
        // An entry has pending triggers or the last Ask's, never both.
        (19 + triggers).max(Self::BASE_CHARGE)
    }

    pub fn raise_rank(&mut self, least: Rank) {
        let pending = self.pending.iter().map(|pending| pending.cause.rank(pending.class));
        self.rank = pending.chain(self.asked.map(|asked| asked.trigger.rank())).fold(self.rank.max(least), Rank::max);
    }

    /// Whether the link has been sent every record, and word of every eviction. A pin whose records are all evicted has none
    /// to send, and only its piece says so.
    pub fn has_told_all(&self, link: usize) -> bool {
        self.subscription(link).map(|place| &self.subscriptions[place]).is_some_and(|it| {
            let has_evicted = self.records.evicted || self.records.evicted_as_stored;
            let is_untold = it.owed || it.ticket == Subscription::QUEUED || it.told_evicted != self.records.evicted;
            it.caught_up == self.records.version && !(has_evicted && is_untold)
        })
    }

    pub fn subscription(&self, link: usize) -> Option<usize> {
        self.subscriptions.iter().position(|subscription| usize::from(subscription.link) == link)
    }
}
