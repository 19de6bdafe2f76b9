//! One pinned trace: where its records are, who is waiting for them, and why it must stay.

use std::collections::BTreeSet;

use backtrail_model::record::Record;
use backtrail_model::work::step;
use backtrail_model::{Cause, Class, Crumb, Rank, Ticket, TraceId, Trigger, TriggerId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Now;
use super::bookmark::Bookmark;
use super::pin_redactor::PinRedactor;
use super::related::Linked;
use super::watch::LateLoss;
use crate::pool::Pool;

/// A pin lists at most this many other hosts. The coordinator finds any more in the records themselves.
const MOST_CRUMBS: usize = 4096;
/// This many crumbs are searched in a row, and the rest in a set.
const SCANNED_CRUMBS: usize = 16;
/// Enough for the pieces that follow a seal while it commits.
const MOST_PIECE_ENDS: usize = 256;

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
        Trigger { id, class: self.class, kind: self.cause.kind(), unix_us: self.unix_us }
    }

    /// How many triggers it stands for that have no outcome in the ledger.
    pub fn unsettled(&self) -> u32 {
        self.repeats.saturating_add(1).saturating_sub(self.settled)
    }
}

/// One extent of the piece.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    /// `None` once it was let go, past the limit for one pin.
    pub extent: Option<u64>,
    /// Its weight in the cold ring, if it is there only because it is pinned.
    pub carried: u32,
}

/// A part, and the bytes of the piece in that part. Neither redaction nor an eviction moves a record's place.
pub type Place = (u32, u32);

#[derive(Clone, Debug, Default)]
pub struct Subscription {
    pub link: u16,
    pub ticket: Ticket,
    pub asks: u32,
    /// The next record to send: its part, and the piece's bytes before it in that part.
    pub part: u32,
    pub offset: u32,
    /// The pin's `version` when everything had last been sent.
    pub caught_up: u64,
    /// Record bytes sent, after redaction.
    pub sent: u64,
    /// The bytes that those records take in the pool, where spans are shorter.
    pub read: u64,
    /// No piece with records is begun once `sent` has reached this.
    pub allowed: u64,
    /// For a running trace: `sent` and the place in the stream after each of its latest pieces.
    pub piece_ends: Vec<(u64, Place)>,
    pub crumbs_sent: u16,
    /// A piece must go out, even an empty one.
    pub owed: bool,
    /// It is in its link's queue.
    pub queued: bool,
    pub told_more: bool,
    /// A piece has been called a repeat.
    pub told_repeat: bool,
    pub told_evicted: bool,
}

impl Subscription {
    /// Stands for the ticket of a trace that waits its turn at the coordinator, and has none yet.
    pub const QUEUED: Ticket = Ticket(u64::MAX);

    /// About how many record bytes are still to be sent of a piece that takes `pool_bytes`.
    pub fn left(&self, pool_bytes: u64) -> u64 {
        let growth = self.sent.max(1) as f64 / self.read.max(1) as f64;
        (pool_bytes.saturating_sub(self.read) as f64 * growth) as u64
    }

    pub fn note_piece_end(&mut self) {
        if self.piece_ends.len() >= MOST_PIECE_ENDS {
            self.piece_ends.drain(..MOST_PIECE_ENDS / 2);
        }
        self.piece_ends.push((self.sent, (self.part, self.offset)));
    }

    /// A place up to which the stream's first `taken` bytes reach.
    pub fn place_after(&self, taken: u64) -> Place {
        let end = self.piece_ends.iter().rfind(|&&(sent, _)| sent <= taken).map(|&(_, place)| place);
        if taken >= self.sent { (self.part, self.offset) } else { end.unwrap_or_default() }
    }

    /// Takes a place in its link's queue, unless it has one or has used up its allowance.
    pub fn enqueue(&mut self) -> bool {
        self.sent < self.allowed && !std::mem::replace(&mut self.queued, true)
    }
}

/// The coordinator that the pin was last offered to.
#[derive(Clone, Copy, Debug)]
pub struct Offered {
    pub link: u16,
    pub at_ms: u64,
    /// How often the offer has been made again to this coordinator for want of an answer.
    pub repeats: u8,
    pub answered: bool,
}

#[derive(Debug)]
pub struct Pin {
    pub trace: TraceId,
    /// The highest rank that has asked for it, which decides its turn and when it is given up.
    pub rank: Rank,
    /// In the order of the stream.
    pub parts: SmallVec<[Part; 2]>,
    /// Where to start looking for an extent: parts reach the end of the ring roughly in order.
    pub hint: u32,
    /// Grows with each record. Zero while there is none.
    pub version: u64,
    /// About the piece's length in the pool.
    pub bytes: u64,
    /// The sum of its parts' weights.
    pub carried: usize,
    pub evicted: bool,
    /// Records were evicted before it was made, and the host was told that a revision has them.
    pub evicted_as_stored: bool,
    /// Records may have been evicted before it was made, stored or not. So a Begin that it holds may have lost its End.
    pub may_lack_ends: bool,
    pub crumbs: Vec<Crumb>,
    /// Those of `crumbs` after the first [`SCANNED_CRUMBS`].
    later_crumbs: BTreeSet<Crumb>,
    /// The sources that the records of the first `parts_read` parts name. See [`Pin::sources`].
    sources: BTreeSet<u32>,
    parts_read: u32,
    /// `crumbs` and the age may lack what the records from before the pin say. See [`Pin::read_up`].
    pub unread: bool,
    /// No later than its earliest record was written.
    pub began_at_ms: Option<u64>,
    pub pending: Vec<Pending>,
    pub linked: Linked,
    pub redactor: Option<Box<PinRedactor>>,
    /// From the last `Ask`, until a release.
    pub asked: Option<Trigger>,
    /// When the first of those asks came, or else when the pin was restored.
    pub asked_ms: u64,
    pub subscriptions: SmallVec<[Subscription; 1]>,
    pub offered: Option<Offered>,
    /// The link whose roll call holds it for a trace that waits its turn, and until when.
    pub held: Option<(u16, u64)>,
    /// When the last live subscriber vanished.
    pub orphaned_ms: Option<u64>,
    /// This host began the present collection, by offering its late work.
    pub is_late_origin: bool,
    /// It has records that no acknowledged revision is known to have.
    pub unstored: bool,
    /// When one of those came, if that is known: the first since the pin was made, or the
    /// first that the last revision surely lacks.
    pub unstored_at_ms: Option<u64>,
    pub late_loss: LateLoss,
    /// The place up to which an acknowledged revision has the stream.
    pub stored: Place,
    /// The same for the journal. It is made only while a visit is running.
    pub bookmark: Option<Bookmark>,
    /// When it was made, or last released.
    pub quiet_ms: u64,
    /// A coordinator has stored or refused it. Until then nobody may know of a running visit, so its offer does not wait.
    pub has_outcome: bool,
    /// Its trace may be stored. The watch that says the same ends after a horizon, and a running visit can outlast that.
    pub may_have_revision: bool,
    /// No `Late` offer is made before this time.
    pub hold_ms: u64,
    /// How many late offers in a row were answered `Unflagged`.
    pub denials: u8,
    /// It is kept only until its last subscription ends.
    pub ending: bool,
    /// Its share of the journal's budget.
    pub charge: usize,
    /// When it is next to be reviewed.
    pub due_ms: Option<u64>,
    pub touched: bool,
    pub unsaved: bool,
}

impl Pin {
    /// What a pin with no trigger counts for: at least the length of its journal entry.
    pub const BASE_CHARGE: usize = 72;

    pub fn new(trace: TraceId, now_ms: u64) -> Self {
        Self {
            trace,
            rank: Rank::Related,
            parts: SmallVec::new(),
            hint: 0,
            version: 0,
            bytes: 0,
            carried: 0,
            evicted: false,
            evicted_as_stored: false,
            may_lack_ends: false,
            crumbs: Vec::new(),
            later_crumbs: BTreeSet::new(),
            sources: BTreeSet::new(),
            parts_read: 0,
            unread: false,
            began_at_ms: None,
            pending: Vec::new(),
            linked: Linked::default(),
            redactor: None,
            asked: None,
            asked_ms: now_ms,
            subscriptions: SmallVec::new(),
            offered: None,
            held: None,
            orphaned_ms: None,
            is_late_origin: false,
            unstored: false,
            unstored_at_ms: None,
            late_loss: LateLoss::None,
            stored: Place::default(),
            bookmark: None,
            quiet_ms: now_ms,
            has_outcome: false,
            may_have_revision: false,
            hold_ms: 0,
            denials: 0,
            ending: false,
            charge: 0,
            due_ms: None,
            touched: false,
            unsaved: false,
        }
    }

    /// At least what a pending trigger adds to the entry.
    pub fn trigger_charge(cause: &Cause) -> usize {
        let texts = [&cause.rule, &cause.service, &cause.operation, &cause.error];
        let traces = cause.related.len() + usize::from(cause.related_to.is_some());
        48 + texts.iter().map(|text| text.len()).sum::<usize>() + traces * size_of::<TraceId>()
    }

    pub fn due_charge(&self) -> usize {
        let triggers: usize = self.pending.iter().map(|pending| Self::trigger_charge(&pending.cause)).sum();
        // An entry has pending triggers or the last Ask's, never both.
        (24 + triggers).max(Self::BASE_CHARGE)
    }

    pub fn raise_rank(&mut self, least: Rank) {
        let pending = self.pending.iter().map(|pending| pending.cause.rank(pending.class));
        self.rank = pending.chain(self.asked.map(|asked| asked.rank())).fold(self.rank.max(least), Rank::max);
    }

    /// Learns from the records that were there before the pin. Most pins never need it: their piece goes out whole,
    /// and the coordinator finds the crumbs in that.
    pub fn read_up(&mut self, pool: &mut Pool, now: Now) {
        if !std::mem::take(&mut self.unread) {
            return;
        }
        for place in 0..self.parts.len() {
            let Some(extent) = self.parts[place].extent else { continue };
            // Extents of spans alone name no host, so a giant trace is not decompressed for this.
            if place == 0 || pool.log.is_structural(extent) {
                let came_ms = pool.log.extent_ms(extent);
                let records = pool.log.read(&pool.memory, extent, self.trace);
                records.for_each(|(record, _)| self.learn(&record, came_ms, now));
            }
        }
    }

    /// Learns the hosts and the time that a record names. It came at `came_ms`.
    #[inline]
    pub fn learn(&mut self, record: &Record<'_>, came_ms: u64, now: Now) {
        self.raise_age(now.age_of(record, came_ms), now.ms);
        for crumb in record.crumbs() {
            let is_early = self.crumbs.iter().take(SCANNED_CRUMBS).inspect(step).any(|&known| known == crumb);
            let has_room = self.crumbs.len() < MOST_CRUMBS;
            if has_room && !is_early && (self.crumbs.len() < SCANNED_CRUMBS || self.later_crumbs.insert(crumb)) {
                self.crumbs.push(crumb);
            }
        }
    }

    /// The numbers of the sources that its records name. Only the last part can grow, so the others are read once.
    pub fn sources(&mut self, pool: &mut Pool) -> &BTreeSet<u32> {
        for extent in self.parts[self.parts_read as usize..].iter().filter_map(|part| part.extent) {
            let records = pool.log.read(&pool.memory, extent, self.trace).inspect(step).map(|(record, _)| record);
            self.sources.extend(records.filter(|record| record.body.has_source()).map(|record| record.header.source));
        }
        self.parts_read = self.parts.len().saturating_sub(1) as u32;
        &self.sources
    }

    pub fn raise_age(&mut self, age_ms: u64, now_ms: u64) {
        let began_at_ms = now_ms.saturating_sub(age_ms);
        self.began_at_ms = Some(self.began_at_ms.map_or(began_at_ms, |known| known.min(began_at_ms)));
    }

    pub fn subscription(&self, link: usize) -> Option<usize> {
        self.subscriptions.iter().position(|subscription| usize::from(subscription.link) == link)
    }

    pub fn part_of(&mut self, extent: u64) -> Option<&mut Part> {
        let mut places = (self.hint as usize..self.parts.len()).chain(0..self.hint as usize);
        self.hint = places.find(|&place| self.parts[place].extent == Some(extent))? as u32;
        Some(&mut self.parts[self.hint as usize])
    }
}
