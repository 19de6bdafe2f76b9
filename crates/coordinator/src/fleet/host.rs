//! One host: who it is, whether it answers, and what its word is worth.

use std::collections::{BTreeSet, VecDeque};

use backtrail_model::{Epoch, HostId, HostInfo, RosterEntry, Text};
use backtrail_proof::Answer;
use backtrail_wire::link::{Goodbye, Lineage, Losses, OFFER_WINDOW, RollAnswer, ToAgent};
use backtrail_wire::repeats::Abridger;
use backtrail_wire::store::SettledGoodbye;

use super::PROMPT;
use super::clock::RemoteClock;
use super::closing::{Alerts, Standing};
use super::inherited::Replay;
use super::looks::Watching;
use super::unkept::Duty;
use crate::ids::LinkId;
use crate::time::{DEADLINE, DELIVERY, Instant, LONG_AGO, Micros, NEVER, SILENCE, STALL, millis};

/// How long a stock SDK stays in doubt after a shutdown's goodbye. Nothing shows that it has exited, and an idle one may serve
/// until its machine is off. That takes up to two minutes, and a trigger may come a [`HORIZON`](crate::time::HORIZON) later.
const AFTER_GOODBYE: Micros = millis(180_000);

/// An operator can remove only a host that has been silent for longer than this.
const REMOVED_IF_UNHEARD_FOR: Micros = millis(5_000);
const LOST_EPOCHS_KEPT: usize = 8;
/// A boot clock may stand still for this long, as in a live migration. Restoring a snapshot takes longer.
const LONGEST_STANDSTILL: Micros = millis(2000);

#[derive(Clone, Debug)]
pub(crate) struct Link {
    pub id: LinkId,
    /// When each unanswered ping was sent.
    pub pings: VecDeque<Instant>,
    pub opened_at: Instant,
    pub heard_at: Instant,
    /// The offers that it has made.
    offers: u64,
    /// How long the last ping took, and when it was answered.
    pub round_trip: Micros,
    pub ponged_at: Instant,
    /// When it last answered a ping, but not promptly.
    slow_at: Instant,
    /// The rounds that it has been sent and has not answered.
    pub rounds: VecDeque<SentRound>,
    pub(super) alerts: Alerts,
    pub(super) abridger: Abridger,
    /// How many lost entries this coordinator had declared when it last told the host of them.
    pub losses_told: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct SentRound {
    pub number: u64,
    pub bytes: usize,
    pub at: Instant,
    /// Where the pool has answered the round before: the time from which it is asked again.
    pub look_since: Option<Instant>,
    pub standing: Standing,
}

impl Link {
    pub(super) fn new(id: LinkId, now: Instant) -> Self {
        let (pings, rounds) = Default::default();
        Self {
            id,
            pings,
            opened_at: now,
            heard_at: now,
            offers: 0,
            round_trip: Micros::ZERO,
            ponged_at: now,
            slow_at: LONG_AGO,
            rounds,
            alerts: Alerts::default(),
            abridger: Abridger::default(),
            losses_told: 0,
        }
    }

    /// Counts offers that the core has taken. Returns the message that moves the agent's window, if one is due.
    pub(crate) fn count_offers(&mut self, count: u32) -> Option<ToAgent> {
        let quarters = |offers| offers / (OFFER_WINDOW / 4);
        let before = self.offers;
        self.offers += u64::from(count);
        (quarters(self.offers) > quarters(before)).then_some(ToAgent::OffersRead(self.offers))
    }

    pub(super) fn is_long_unheard(&self, now: Instant) -> bool {
        now - self.heard_at > REMOVED_IF_UNHEARD_FOR
    }

    /// Whether the host has lately been slow to answer, or has been heard while it was.
    pub(super) fn is_heard_slowly(&self, now: Instant) -> bool {
        let is_behind = self.pings.front().is_some_and(|&sent| self.heard_at - sent >= PROMPT);
        now - if is_behind { self.heard_at } else { self.slow_at } <= DEADLINE
    }
}

/// How a host left the roster.
#[derive(Clone, Debug, Default)]
pub(crate) struct Departure {
    /// [`NEVER`](crate::time::NEVER) while nothing but silence says that it has left, so that every request is in doubt.
    pub at: Instant,
    /// When this coordinator learnt of it.
    pub(super) known_at: Instant,
    /// From its goodbye, if this coordinator had one.
    pub farewell: Option<Box<Goodbye>>,
    /// It said goodbye, though perhaps to another coordinator.
    pub is_orderly: bool,
    /// As in that goodbye.
    pub is_powering_off: bool,
    /// That of its pool's last status before it left.
    pub(super) status_sequence: u64,
    /// The store has yet to learn of the stay that it ends, and would take the goodbye for a stale one.
    pub(super) is_unregistered: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Host {
    pub id: HostId,
    pub info: HostInfo,
    pub stock_services: Vec<Text>,
    /// As in its `Hello`.
    pub(super) unfit: Option<Vec<(Text, Text)>>,
    /// How a gap names those services.
    pub(crate) uncounted_names: Text,
    /// How long it watches a stored trace, once it has said.
    pub horizon: Option<Micros>,
    /// Every other pool that is known of. Until `info` is registered, one of them may prove to be the live one.
    pub lost_epochs: Vec<Epoch>,
    /// When it last sent a checkpoint, having been told of every lost entry.
    pub(super) knew_losses_at: Instant,
    /// As in its `Hello`.
    pub copy_ends_at_ms: Option<u64>,
    /// A pool whose lineage is [`Lineage::Unbroken`].
    pub(super) unbroken_epoch: Option<Epoch>,
    /// The pools that the store's roster shows as lost, which never come back, and the one that it shows as live.
    pub barred_epochs: Vec<Epoch>,
    pub(super) stored_epoch: Option<Epoch>,
    /// The roster shows that it has left or been removed.
    pub(super) is_listed_as_left: bool,
    /// Epochs have no order. Once this many more pings are answered, `info`'s pool is known to have outlived the
    /// stored one, or its departure.
    pub(super) pongs_wanted: usize,
    pub departure: Option<Departure>,
    /// A pool whose predecessor said goodbye, and the latest that an earlier one can have been lost without.
    pub(super) after_goodbye: Option<(Epoch, Option<Instant>)>,
    /// A pool whose predecessor was still in the fleet, as far as this coordinator knew.
    pub(super) abrupt_epoch: Option<Epoch>,
    /// The services of the lost pools that this coordinator knew, and when it last learnt of one that it never knew.
    pub lost_services: BTreeSet<Text>,
    pub unknown_pool_at: Option<Instant>,
    /// When it was last heard before it expired, until the traces of that time have been read back.
    pub(super) silent_since: Option<Instant>,
    /// The store's roster has `info`.
    pub(super) is_registered: bool,
    /// Neither the roster nor a link has it, so its place is free once no trace refers to it.
    pub(super) is_forgotten: bool,
    /// Apart, since it changes with every frame, and other cores read the rest.
    pub link: Option<Box<Link>>,
    /// Counts the host's links from one, and so names each one's streams.
    pub generation: u32,
    /// The pool that was on the latest of them.
    pub(super) linked_epoch: Option<Epoch>,
    /// A pool, and the last transaction that it told of.
    pub progress: Option<(Epoch, u64)>,
    /// A pool whose clock has lost time. Its machine may have been restored from a snapshot, and lack what it ran meanwhile.
    pub(super) rewound_epoch: Option<Epoch>,
    /// The sequence number of the stored pool's last status, when the roster was read.
    pub(super) stored_sequence: u64,
    pub(super) down_since: Instant,
    /// The start of a silence that was overdue while other hosts answered promptly. No later trouble here excuses that silence.
    pub(super) own_silence: Option<Instant>,
    /// When this coordinator first knew of it.
    pub(super) admitted_at: Instant,
    /// When its present pool, in its present stay, first dialled this coordinator and was sent every watched round.
    pub(super) met_at: Option<Instant>,
    /// When its last link that has answered was opened. It may have said goodbye to others before then.
    pub(super) welcomed_at: Option<Instant>,
    /// The store may lack the stay that this coordinator has met.
    pub(super) is_unlisted: bool,
    /// As in the roster.
    pub(super) listed_unix_ms: u64,
    /// Its agent can be a [keeper](super::newcomers).
    pub(super) keeps_stays: bool,
    /// As in its last `Hello`.
    pub(super) has_true_answers: bool,
    pub clock: RemoteClock,
    pub(super) pool_made_at_ms: u64,
    /// When this coordinator first heard of a pool with that date, which the pool is therefore older than.
    pub(super) pool_heard_at: Option<(Epoch, Instant)>,
    /// No earlier than the last drop that any of its answers has told of.
    pub(super) dropped_at: Option<Instant>,
    /// No earlier than its last answer's [`RollAnswer::overlooked_at_ms`].
    pub(super) overlooked_at: Option<Instant>,
    /// As its last answer's [`RollAnswer::unstored_at_ms`], and the same of the pool that it last lost.
    pub(super) unstored_at: Option<Instant>,
    pub(super) lost_unstored_at: Option<Instant>,
    /// By its last answer.
    pub is_short_of_pins: bool,
    pub is_crowded: bool,
    /// No earlier than a consumer there last dropped links to messages that it took.
    pub dropped_links_at: Option<Instant>,
    /// Its cursor in the log of roll calls: the rounds that it has yet to be sent.
    pub(super) rounds_unsent: BTreeSet<u64>,
    pub(super) watching: Watching,
    /// An earlier pool had a stock SDK, and this one has yet to show that it knows.
    pub(super) is_owed_exporters: bool,
    /// Its pool has itself said that it has a stock SDK.
    pub(super) has_told_of_exporters: bool,
    /// How far it has got with the rounds of coordinators that have died.
    pub(super) replay: Replay,
}

impl Host {
    /// Since when the host has owed an answer without being heard.
    pub(crate) fn quiet_since(&self) -> Option<Instant> {
        match &self.link {
            Some(link) => link.pings.front().map(|&sent| sent.max(link.heard_at)),
            None => Some(self.down_since),
        }
    }

    /// Whether the agent on its link alerts for every record that follows its answer to a round, even one that a piece has carried.
    pub(crate) fn has_true_answers(&self) -> bool {
        self.has_true_answers && self.link.is_some()
    }

    /// Whether it is still in its [own silence](Self::own_silence).
    pub(super) fn is_silent_by_itself(&self) -> bool {
        self.own_silence.is_some() && self.own_silence == self.quiet_since()
    }

    /// Whether its answers keep coming, however late they are.
    pub(crate) fn is_heard(&self, now: Instant) -> bool {
        self.link.is_some() && self.quiet_since().is_none_or(|since| now - since < SILENCE)
    }

    /// When it last lost or replaced its link, as a host does that goes to a relay or back.
    pub(crate) fn link_changed_at(&self) -> Instant {
        self.link.as_ref().map_or(self.down_since, |link| link.opened_at)
    }

    /// Until when the answer that it owes on an open link may only be stalled. A round that is still queued for it has no ping yet.
    pub(crate) fn stalled_until(&self) -> Option<Instant> {
        let link = self.link.as_ref()?;
        Some(*link.pings.front().or(link.rounds.front().map(|sent| &sent.at))? + STALL)
    }

    /// Whether it may only be stalled, and was heard shortly before it was asked.
    pub(crate) fn has_just_stalled(&self, asked_at: Instant, now: Instant) -> bool {
        self.stalled_until() > Some(now) && self.link.as_ref().is_some_and(|link| link.heard_at > asked_at - STALL)
    }

    /// Whether it has sent nothing since well before the oldest ping that it owes.
    pub(crate) fn was_idle_until_asked(&self) -> bool {
        self.link
            .as_ref()
            .is_some_and(|link| link.pings.front().is_some_and(|&sent| sent - link.heard_at > SILENCE / 2))
    }

    /// Whether it has not been heard since then, and owes nothing that would show it to be silent.
    pub(crate) fn is_idle_since(&self, time: Instant) -> bool {
        self.link.as_deref().is_some_and(|link| link.pings.is_empty() && link.heard_at < time)
    }

    /// Empty where they are not all known.
    pub(crate) fn all_stock_services(&self) -> &[Text] {
        if self.is_owed_exporters { &[] } else { &self.stock_services }
    }

    /// Whether it is in the roster, or only silence has taken it out.
    pub(crate) fn may_return(&self) -> bool {
        self.departure.as_ref().is_none_or(|departure| departure.at == NEVER)
    }

    pub(super) fn has_said_goodbye(&self) -> bool {
        self.departure.as_ref().is_some_and(|departure| departure.is_orderly)
    }

    /// No later than it left, unless only the roster says when.
    pub(crate) fn left_at(&self, now: Instant) -> Option<Instant> {
        let Departure { at, farewell, .. } = self.departure.as_ref()?;
        let said_at = farewell.as_ref().map(|goodbye| self.clock.earliest(goodbye.sent_at_ms, now).instant());
        // An agent says goodbye only to a coordinator that has welcomed it.
        Some(said_at.map_or(*at, |said_at| said_at.max(self.met_at.max(self.welcomed_at).unwrap_or(LONG_AGO)).min(*at)))
    }

    /// Whether the roster shows that its pool has reported since the departure that is known here. It may have left again.
    pub(super) fn has_been_back(&self, entry: &RosterEntry) -> bool {
        self.info.epoch == entry.info.epoch
            && self.departure.as_ref().is_some_and(|known| known.status_sequence < entry.status_sequence)
    }

    /// The store's roster is the newer word.
    pub(super) fn take_back_departure(&mut self) {
        (self.departure, self.linked_epoch, self.met_at, self.is_registered) = (None, None, None, true);
        self.watching.duty = Duty::Present;
    }

    pub(crate) fn has_lost(&self, epoch_tag: u32) -> bool {
        epoch_tag != self.info.epoch.tag() && self.lost_epochs.iter().any(|epoch| epoch.tag() == epoch_tag)
    }

    pub(crate) fn export_delay(&self) -> Micros {
        millis(self.info.export_delay_ms.into())
    }

    /// Looks at a pong that has yet to be taken. Returns whether it is the first sign that the pool may have gone back.
    pub(crate) fn note_standstill(&mut self, sent_at_ms: u64, now: Instant) -> bool {
        let pinged_at = self.link.as_ref().and_then(|link| link.pings.front());
        pinged_at.is_some_and(|&at| self.clock.lost_by(at, sent_at_ms, now) > LONGEST_STANDSTILL)
            && self.rewound_epoch.replace(self.info.epoch) != Some(self.info.epoch)
    }

    /// Whether its pool can vouch for nothing until it has taken a new epoch.
    pub(crate) fn is_rewound(&self) -> bool {
        self.rewound_epoch == Some(self.info.epoch)
    }

    /// Tells a pool of the host how far it had got. No pool has got as far as a rewound one is told, so that takes a new epoch.
    pub(crate) fn heard_of(&self, epoch: Epoch) -> Option<ToAgent> {
        let told = self.progress.filter(|&(told_by, _)| told_by == epoch).map(|(_, transaction)| transaction);
        let transaction = if self.rewound_epoch == Some(epoch) { u64::MAX } else { told? };
        Some(ToAgent::HeardOf { transaction })
    }

    pub(crate) fn take_pong(&mut self, sent_at_ms: u64, woke_at: Instant, now: Instant) {
        let Some(link) = &mut self.link else { return };
        let Some(pinged_at) = link.pings.pop_front() else { return };
        (link.ponged_at, self.welcomed_at) = (now, Some(link.opened_at));
        link.round_trip = now - pinged_at.max(woke_at);
        if link.round_trip >= PROMPT {
            link.slow_at = now;
        }
        self.clock.note_pong(pinged_at, sent_at_ms, now);
        self.pongs_wanted = self.pongs_wanted.saturating_sub(1);
    }

    /// Tells a pool of the host that the store has it, and which of its reports.
    pub(super) fn last_report(&self, epoch: Epoch) -> Option<ToAgent> {
        (self.stored_epoch == Some(epoch)).then_some(ToAgent::Reported { sequence: self.stored_sequence })
    }

    /// Whether the store has yet to take the pool that is on the link, and would drop its reports.
    pub(crate) fn is_joining(&self) -> bool {
        (self.link.is_some() || self.has_left_unregistered())
            && self.stored_epoch != Some(self.info.epoch)
            && !self.barred_epochs.contains(&self.info.epoch)
    }

    pub(crate) fn should_register(&self) -> bool {
        (!self.is_registered && self.departure.is_none() && self.pongs_wanted == 0) || self.has_left_unregistered()
    }

    /// The last pool that it has lost, if the store's roster has never had that.
    pub(crate) fn unregistered_pool(&self) -> Option<(HostId, Epoch)> {
        let is_unknown = |epoch: &&Epoch| self.is_registered && !self.barred_epochs.contains(epoch);
        self.lost_epochs.last().filter(is_unknown).map(|&epoch| (self.id, epoch))
    }

    /// Whether its goodbye waits for its registration. A pool that may be older than the stored one can only follow one that has left.
    pub(crate) fn has_left_unregistered(&self) -> bool {
        self.departure.as_ref().is_some_and(|departure| departure.is_unregistered)
            && (self.pongs_wanted == 0 || self.is_listed_as_left)
            && !self.barred_epochs.contains(&self.info.epoch)
    }

    pub(super) fn take_lineage(&mut self, lineage: Lineage, now: Instant) {
        self.unbroken_epoch = (lineage == Lineage::Unbroken).then_some(self.info.epoch);
        let Lineage::Lost(epoch) = lineage else { return };
        // If that pool said goodbye, it has run again since.
        (self.abrupt_epoch, self.after_goodbye) = (Some(self.info.epoch), None);
        if self.lose(epoch) {
            self.unknown_pool_at = Some(now);
        }
    }

    /// Returns whether that is news.
    pub(super) fn lose(&mut self, epoch: Epoch) -> bool {
        let is_news = epoch != self.info.epoch && epoch != Epoch::default() && !self.lost_epochs.contains(&epoch);
        if is_news {
            self.lost_epochs.push(epoch);
            self.after_goodbye = None;
            self.lost_epochs.drain(..self.lost_epochs.len().saturating_sub(LOST_EPOCHS_KEPT));
        }
        is_news
    }

    /// No earlier than it last lost a pool that may have had late work. One that says goodbye has handed that over.
    pub(super) fn crashed_at(&self, now: Instant) -> Option<Instant> {
        let after_goodbye = self.after_goodbye.filter(|&(epoch, _)| epoch == self.info.epoch);
        after_goodbye.map_or_else(|| self.pool_lost_at(now), |(_, earlier)| earlier)
    }

    /// No earlier than it last lost a pool.
    pub(super) fn pool_lost_at(&self, now: Instant) -> Option<Instant> {
        (!self.lost_epochs.is_empty()).then(|| self.pool_made_by(now))
    }

    pub(super) fn pool_made_by(&self, now: Instant) -> Instant {
        let heard_at = self.pool_heard_at.filter(|&(epoch, _)| epoch == self.info.epoch).map_or(now, |(_, at)| at);
        self.clock.latest(self.pool_made_at_ms, now).instant().min(heard_at)
    }

    pub(crate) fn note_answer(&mut self, answer: &RollAnswer, now: Instant) {
        self.is_short_of_pins = answer.is_short_of_pins;
        self.unstored_at = answer.unstored_at_ms.map(|at_ms| self.clock.earliest(at_ms, now).instant());
        self.overlooked_at = answer.overlooked_at_ms.map(|at_ms| self.clock.latest(at_ms, now).instant());
        self.dropped_links_at = answer.dropped_links_at_ms.map(|at_ms| self.clock.latest(at_ms, now).instant());
        self.dropped_at = answer.losses.dropped_at_ms.map(|at_ms| self.clock.latest(at_ms, now).instant());
    }

    /// No earlier than it last lost records that name no trace: with its pool, by a drop, or by vanishing.
    pub(crate) fn lost_at(&self, now: Instant) -> Option<Instant> {
        let told_at_goodbye = self
            .departure
            .as_ref()
            .and_then(|left| Some(self.clock.latest(left.farewell.as_ref()?.losses.dropped_at_ms?, left.at).instant()));
        self.pool_lost_at(now).max(self.dropped_at).max(told_at_goodbye).max(self.vanished_at())
    }

    /// An early bound on when it first had a pool, if that is the present one and its clock is known.
    pub(crate) fn first_pool_made_at(&self, now: Instant) -> Option<Instant> {
        let made_at = self.clock.earliest(self.pool_made_at_ms, now).instant();
        (self.lost_epochs.is_empty() && self.clock.is_measured() && !self.clock.is_blurred()).then_some(made_at)
    }

    /// By when it is known to have had a pool.
    pub(super) fn known_since(&self, now: Instant) -> Instant {
        self.clock.latest(self.pool_made_at_ms, now).instant().min(self.admitted_at)
    }

    /// Its goodbye, if that lists traces whose late work it may have overlooked.
    pub(crate) fn careless_goodbye(&self) -> Option<&Goodbye> {
        self.departure.as_ref()?.farewell.as_deref().filter(|goodbye| !goodbye.has_kept_watches)
    }

    /// Its goodbye, as one that has kept the watches of these processes.
    pub(crate) fn settled_goodbye(&self, sealers: Vec<u64>) -> Option<SettledGoodbye> {
        let status_sequence = self.departure.as_ref()?.status_sequence;
        Some(SettledGoodbye { host: self.id, epoch: self.info.epoch, status_sequence, sealers })
    }

    /// When it left the roster, if it did so without a goodbye.
    pub(crate) fn vanished_at(&self) -> Option<Instant> {
        self.departure.as_ref().filter(|departure| !departure.is_orderly).map(|departure| departure.at)
    }

    /// The witness that its answer to a roll call gives.
    pub(super) fn answer(&self, losses: Losses, now: Instant) -> Answer {
        let date = |host_ms| self.clock.latest(host_ms, now).instant();
        Answer {
            epoch_tag: self.info.epoch.tag(),
            former_epoch_tags: self.lost_epochs.iter().map(|epoch| epoch.tag()).collect(),
            pool_lost_at: self.pool_lost_at(now),
            first_pool_at: self.lost_epochs.is_empty().then(|| self.known_since(now)),
            unbroken_since: (self.unbroken_epoch == Some(self.info.epoch)).then(|| date(0)),
            dropped_at: losses.dropped_at_ms.map(date),
            forgot_at: losses.forgot_at_ms.map(date),
            vanished_at: None,
            // Another coordinator may have learnt of the host later, but it must hear from the store to deliver a trace.
            joined_at: Some(self.admitted_at + DELIVERY),
            has_stock_sdk: self.info.uncounted,
            has_nothing_new: false,
            has_said_goodbye: self.has_said_goodbye(),
        }
    }

    /// The witness that stands in for a host that has left. What a stock SDK had yet to export went with it.
    pub(super) fn answer_in_absence(&self, departure: &Departure, asked_at: Instant) -> Answer {
        match &departure.farewell {
            Some(goodbye) if !self.info.uncounted => self.answer(goodbye.losses, departure.at),
            _ => Answer {
                pool_lost_at: None,
                first_pool_at: None,
                vanished_at: Some(departure.at),
                has_stock_sdk: self.info.uncounted
                    && departure.is_powering_off
                    && asked_at < departure.at + AFTER_GOODBYE,
                ..self.answer(Losses::default(), departure.at)
            },
        }
    }
}
