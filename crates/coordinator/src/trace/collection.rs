//! One trace being collected: what arrives for it. [`super::decide`] chooses what happens next.

use backtrail_digest::Merger;
use backtrail_model::fetch::{fetch, fetch_end};
use backtrail_model::{Attempt, Cause, Class, Crumb, Epoch, HostId, Rank, TraceId, Trigger};
use backtrail_proof::{Facts, VisitId};
use backtrail_wire::facts;
use backtrail_wire::link::ToAgent;
use backtrail_wire::store::{AwaitedHosts, StoreRequest};

use super::exports::BeforeExport;
use super::grants::FIRST_ALLOWANCE;
use super::pace::Pace;
use super::seal::Sealed;
use super::skeleton::Base;
use super::spool::{CHUNK_BYTES, Spool};
use super::triggers::Triggers;
use super::walk::{Stream, Walk};
use super::{Common, Shared, USUAL};
use crate::admission::Admitted;
use crate::fleet::{Fleet, Revisit};
use crate::ids::HostIndex;
use crate::intake::{Arrival, Contents};
use crate::time::{LONG_AGO, NEVER, SILENCE, Time, millis};

/// The limits of one trace, over all its revisions.
const MAX_TRACE_BYTES: u64 = 8 << 30;
const MAX_FACTS: usize = 8_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Waiting for the store to say what it has of the trace. No further bytes are asked for meanwhile.
    Reading,
    Collecting,
    Sealing,
}

/// What a collection counts for in the limit on work in hand, in span bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Charge {
    pub all: u64,
    /// The part of it that was granted beyond the first allowances.
    pub bulk: u64,
}

#[derive(Debug)]
pub(crate) struct Collection {
    pub trace: TraceId,
    pub attempt: Attempt,
    pub phase: Phase,
    /// When an agent got the trigger, and when the trace's turn came.
    pub fired_at: Time,
    pub started_at: Time,
    /// No later than the oldest record that is known of was written.
    pub(super) born_at: Time,
    /// The same moment, erring late, once a piece has dated it.
    pub(super) began_by: Time,
    pub triggers: Triggers,
    pub walk: Walk,
    /// Crumbs that named no known host before the roster was read.
    pub(super) unplaced_crumbs: Vec<Crumb>,
    pub(super) facts: Facts,
    /// The facts' weight when they were last judged, and when it last grew.
    pub(super) weight: u64,
    pub(super) changed_at: Time,
    /// A host that has evicted stored records has sent newer ones, so its counts need not have grown.
    pub(super) has_uncounted_spans: bool,
    /// No earlier than the newest record was written, and its host.
    pub(super) last_records: Option<(Time, HostIndex)>,
    /// From when a first export is waited for: the newest record that no stock SDK exported. An export has had its own delay,
    /// and leaves the trace `unverified` in any case.
    pub(super) ended_by: Option<Time>,
    pub(super) digest: Merger,
    pub spool: Spool,
    /// Its rank when it first gave the store a chunk or a seal.
    pub written_as: Option<Rank>,
    /// Sorted visits whose spans need not be kept again.
    pub(super) whole: Vec<VisitId>,
    /// A host has begun a second stream since those were listed. Many may do so at once, so the next piece lists them.
    has_stale_whole: bool,
    pub base: Option<Box<Base>>,
    /// Something shows that the store has a revision.
    pub is_known_stored: bool,
    /// When the store was last asked what it has.
    pub read_at: Option<Time>,
    /// Judge the trace again even if nothing new has arrived.
    pub is_recheck: bool,
    /// What must be done again if this collection ends with no verdict stored.
    pub revisit: Option<Revisit>,
    /// One that came after it had begun, perhaps too late for its verdict. It is made once the collection has ended.
    pub next_revisit: Option<Revisit>,
    /// The search must be extended past this time, even if no record is that new.
    pub(super) search_until: Time,
    /// It is extended for a trigger that came after the watch.
    pub(super) is_sought_after_watch: bool,
    /// There was no room or no time to wait for a new stock SDK, so the trace takes a gap instead.
    pub(super) skips_export_wait: bool,
    pub(super) before_export: Option<BeforeExport>,
    /// The hosts that have evicted work which no revision has.
    pub(super) lost_late_work: Vec<HostIndex>,
    pub is_over_limit: bool,
    /// A host gave up its pin. Its stream has ended, so at most one more seal is made, of what is here.
    pub has_lost_pin: bool,
    /// The last round that the trace was asked about in, and an earlier one to use until that has settled.
    pub(super) round: Option<u64>,
    pub(super) round_before: Option<u64>,
    /// The last round that sent its fingerprint to every host. It only stood in any later one.
    pub(super) named_round: Option<u64>,
    /// A loss during the last round's watch has the trace judged again.
    pub(super) is_round_watched: bool,
    /// When the last call was made.
    pub(super) closing: Option<Time>,
    /// A request may go on for ever, so only one roll call begins after the deadline.
    pub(super) has_called_past_deadline: bool,
    /// Where no host that answered has any of it: the first of the silent hosts for which it stays open.
    pub awaited_hosts: AwaitedHosts,
    /// When its pins must next be made or renewed, if it is still waiting then.
    pub(super) hold_at: Time,
    pub(super) is_held: bool,
    /// No verdict can change what is done before this visit ends or this time comes.
    pub(super) awaited: Option<(VisitId, Time)>,
    pub(super) pace: Pace,
    pub sealed: Sealed,
    pub charge: Charge,
    /// It is in its part's line for grants.
    pub is_in_line: bool,
    pub wake_at: Time,
    pub is_dirty: bool,
    /// The last decision was to wait for pieces, and set a timer.
    pub(super) was_pulling: bool,
    /// The asks that no piece has answered yet, on any link.
    asks_open: u32,
}

impl Collection {
    /// The trace's turn has come. It asks no host before [`Self::start`].
    pub(crate) fn begin(admitted: Admitted, attempt: Attempt, shared: &Shared) -> Self {
        let Admitted { trace, fired_at, queued_at, is_known_stored, is_held, hold_at, revisit } = admitted;
        let mut new = Self {
            trace,
            attempt,
            phase: Phase::Reading,
            fired_at,
            started_at: shared.now,
            born_at: fired_at,
            began_by: NEVER,
            triggers: Triggers::new(),
            walk: Walk::default(),
            unplaced_crumbs: Vec::new(),
            facts: Facts::default(),
            weight: 0,
            changed_at: queued_at,
            has_uncounted_spans: false,
            last_records: None,
            ended_by: None,
            digest: Merger::default(),
            spool: Spool::default(),
            written_as: None,
            whole: Vec::new(),
            has_stale_whole: false,
            base: None,
            is_known_stored,
            read_at: None,
            is_recheck: revisit.is_some(),
            revisit,
            next_revisit: None,
            search_until: if revisit == Some(Revisit::Search) { shared.now } else { LONG_AGO },
            is_sought_after_watch: false,
            skips_export_wait: false,
            before_export: None,
            lost_late_work: Vec::new(),
            is_over_limit: false,
            has_lost_pin: false,
            round: None,
            round_before: None,
            named_round: None,
            is_round_watched: false,
            closing: None,
            has_called_past_deadline: false,
            awaited_hosts: Vec::new(),
            hold_at,
            is_held,
            awaited: None,
            pace: Pace::default(),
            sealed: Sealed::default(),
            charge: Charge::default(),
            is_in_line: false,
            wake_at: NEVER,
            is_dirty: false,
            was_pulling: false,
            asks_open: 0,
        };
        new.walk.reserve_usual();
        new.facts.visits.reserve(USUAL);
        new.facts.calls.reserve(USUAL);
        new
    }

    /// Call it once the trace has all that came while it waited. An origin that was told to wait counts on an ask.
    pub(crate) fn start(&mut self, shared: &mut Shared) {
        self.phase = Phase::Collecting;
        if self.is_known_stored || self.triggers.first.is_none() {
            self.read_store(shared);
        }
        self.ask_wanted(shared);
    }

    pub(crate) fn read_store(&mut self, shared: &mut Shared) {
        (self.phase, self.read_at) = (Phase::Reading, Some(shared.now));
        shared.output.to_store.push(StoreRequest::Prior { trace: self.trace, ticket: self.attempt.ticket });
    }

    pub(crate) fn add_trigger(&mut self, trigger: Trigger, cause: Cause, count: u32, shared: &mut Shared) {
        // Its pins were made for a lower rank, which hosts give up first.
        if trigger.rank() > self.triggers.rank() {
            self.hold_at = self.hold_at.min(shared.now);
        }
        self.triggers.add(trigger, cause, count, self.phase == Phase::Sealing);
        self.place_triggers(shared);
    }

    /// A rule's trigger shows its origin's part in the request, whoever passed it on. A manual or related one may be
    /// for any ID.
    pub(super) fn place_triggers(&mut self, shared: &mut Shared) {
        let fleet = &shared.common().fleet;
        while let Some((trigger, cause)) = self.triggers.unplaced.pop_if(|(trigger, _)| {
            trigger.id.host == HostId::API || fleet.find(trigger.id.host).is_some() || fleet.roster_version != 0
        }) {
            self.triggers.list(trigger, cause, fleet);
            let has_served = trigger.class != Class::Manual && !trigger.is_related();
            if let Some(origin) = fleet.find(trigger.id.host).filter(|_| has_served) {
                // The visit may have gone into an earlier pool than the trigger did.
                let lead = &mut self.stream(origin, shared).lead;
                [trigger.id.epoch, Epoch::default()].into_iter().for_each(|epoch| lead.name(epoch.tag()));
                self.visit(origin, shared);
            }
        }
    }

    pub(super) fn stream(&mut self, index: HostIndex, shared: &Shared) -> &mut Stream {
        let id = shared.fleet[index].id;
        let stream = self.walk.entry(index, id);
        stream.is_stored |= self.base.as_ref().is_some_and(|base| base.has_host(id));
        stream
    }

    /// An offer is answered with an ask, at the next decision. Otherwise it would be repeated. `holder` is the
    /// epoch tag of the pool that made it, if that held records.
    pub(crate) fn offered_by(&mut self, index: HostIndex, holder: Option<u32>, shared: &mut Shared) {
        let host = &shared.common().fleet[index];
        let is_closing = self.closing.is_some();
        let stream = self.stream(index, shared);
        // An open stream brings what is new unasked, so an offer on it says nothing more. A host repeats its offers on each
        // new link, and after the last call its answer to that says whether it has more.
        if let Some(epoch_tag) = holder
            && !stream.is_subscribed(host)
            && !(is_closing && stream.generation != 0)
        {
            stream.lead.claim(epoch_tag);
            if is_closing {
                stream.make_due();
            }
        }
        // An ask that is still on its way will do. Another would keep a slow host owing for ever.
        stream.is_offering |= !(stream.is_subscribed(host) && stream.asks_open() > 0);
        stream.is_wanted = true;
    }

    /// A pool says at a roll call that it holds records which it has not sent.
    pub(crate) fn hit(&mut self, index: HostIndex, epoch_tag: u32, shared: &mut Shared) {
        let host = &shared.common().fleet[index];
        self.renew_last_call(shared.common());
        let stream = self.stream(index, shared);
        stream.lead.claim(epoch_tag);
        stream.make_due();
        stream.is_wanted = true;
        if !(stream.is_subscribed(host) && stream.asks_open() > 0) {
            self.ask(index, shared);
        }
    }

    pub(crate) fn revisit(&mut self, revisit: Revisit) {
        self.next_revisit = self.next_revisit.max(Some(revisit));
    }

    pub(crate) fn lose_late_work(&mut self, index: HostIndex, shared: &Shared) {
        self.stream(index, shared).lead.evict();
        if !self.lost_late_work.contains(&index) {
            self.lost_late_work.push(index);
        }
    }

    pub(crate) fn has_stored_piece_of(&self, host: HostId) -> bool {
        self.base.as_ref().is_some_and(|base| base.has_host(host))
    }

    /// Whether the stored revision lacks nothing that hosts would stop offering once they were told that it is stored.
    pub(crate) fn owes_only_spans(&self) -> bool {
        self.base.as_ref().is_some_and(|base| base.class >= self.triggers.class)
            && self.lost_late_work.is_empty()
            && (self.triggers.manual.is_empty() || !self.triggers.has_unstored())
    }

    /// A trace that waited past its deadline with nothing to store needs a last call for what has now turned up.
    fn renew_last_call(&mut self, Common { fleet, now, .. }: &Common) {
        self.closing.take_if(|since| self.last_records.is_none() && fleet.is_overdue(*since + SILENCE, *now));
    }

    /// A first revision is refused whole. Late work that has arrived may be lost from its host next, so that is kept.
    pub(crate) fn outlives_a_pin(&self) -> bool {
        self.phase == Phase::Sealing || (self.phase == Phase::Collecting && self.base.is_some())
    }

    /// Whether another coordinator may not get all that this one has: a host that was asked has lost its link since, or
    /// the walk is over, and would have been sealed but for a wait in which any host can be lost.
    pub(crate) fn may_hold_only_copy(&self, fleet: &Fleet) -> bool {
        let has_lost_link = |stream: &Stream| {
            stream.generation != 0 && fleet[stream.host].link.as_ref().is_none_or(|it| it.opened_at > self.started_at)
        };
        self.facts.has_work() && (!self.was_pulling || self.walk.iter().any(has_lost_link))
    }

    /// Whether it has no revision, and outranks what a host or the store has found no room for.
    pub(crate) fn has_risen_above(&self, rank: Rank) -> bool {
        self.base.is_none() && rank < self.triggers.rank()
    }

    pub(crate) fn lose_pin(&mut self, index: HostIndex) {
        self.has_lost_pin = true;
        self.walk.get_mut(index).into_iter().for_each(Stream::lose_pin);
    }

    /// What the trace waits for may have changed.
    pub(crate) fn stop_awaiting(&mut self) {
        self.awaited = None;
        // Few roll calls follow the last call, and the seal is due as soon as one has settled.
        if self.closing.is_some() {
            self.pace.allow_one();
        }
    }

    /// Asks a host, or asks it again. One with no link is asked when it has one.
    pub(super) fn ask(&mut self, index: HostIndex, shared: &mut Shared) {
        let host = &shared.common().fleet[index];
        let allowance = if matches!(self.phase, Phase::Collecting | Phase::Sealing) { FIRST_ALLOWANCE } else { 0 };
        let Some(trigger) = self.triggers.for_asks().filter(|_| host.link.is_some()) else { return };
        let stream = self.stream(index, shared);
        let (is_second_stream, before) = (![0, host.generation].contains(&stream.generation), stream.asks_open());
        stream.count_ask(host, trigger.rank(), allowance);
        self.asks_open = stream.asks_open() + self.asks_open - before;
        shared.send(index, ToAgent::Ask { trace: self.trace, ticket: self.attempt.ticket, trigger, allowance });
        self.has_stale_whole |= is_second_stream;
    }

    /// Asks each host whose offer has no answer yet. Once the trace's turn has come, it also asks each wanted host that
    /// has no stream which may send, and each whose pin has a lower rank than a trace with no revision now has.
    pub(super) fn ask_wanted(&mut self, shared: &mut Shared) {
        let rank = self.triggers.for_asks().filter(|_| self.base.is_none()).map(|trigger| trigger.rank());
        let is_unasked = |stream: &&Stream| {
            let host = &shared.fleet[stream.host];
            let is_outranked = rank.is_some_and(|rank| stream.is_asked_below(rank));
            let may_send = stream.is_subscribed(host) && stream.allowed > 0 && !is_outranked;
            host.link.is_some()
                && (stream.is_offering || (stream.is_wanted && !may_send && self.phase == Phase::Collecting))
        };
        let hosts: Vec<HostIndex> = self.walk.iter().filter(is_unasked).map(|stream| stream.host).collect();
        hosts.into_iter().for_each(|host| self.ask(host, shared));
    }

    pub(crate) fn follow(&mut self, crumbs: &[Crumb], shared: &mut Shared) {
        for &crumb in crumbs {
            if self.walk.has_followed(crumb) {
                continue;
            }
            match shared.fleet.find(crumb.host) {
                Some(index) => {
                    self.stream(index, shared).lead.name(crumb.epoch_tag);
                    self.visit(index, shared);
                }
                None if shared.fleet.roster_version == 0 => self.unplaced_crumbs.push(crumb),
                None => {}
            }
        }
    }

    /// Adds a host to the walk, unless a stored revision has its piece: then only an obligation brings it in.
    fn visit(&mut self, index: HostIndex, shared: &mut Shared) {
        let stream = self.stream(index, shared);
        if !stream.is_stored
            && !std::mem::replace(&mut stream.is_wanted, true)
            && matches!(self.phase, Phase::Collecting | Phase::Sealing)
        {
            self.ask(index, shared);
        }
    }

    /// Returns whether the trace should be looked at. Most pieces are not a trace's last.
    pub(crate) fn add_piece(
        &mut self,
        index: HostIndex,
        Arrival { label: mut piece, facts, digest, spans }: Arrival,
        contents: &mut Contents,
        shared: &mut Shared,
    ) -> bool {
        let Common { fleet, now, .. } = shared.common();
        let host = &fleet[index];
        let Some(stream) = self.walk.get_mut(index).filter(|stream| stream.is_subscribed(host)) else { return false };
        if self.is_over_limit {
            return false;
        }
        let (before, epoch_tag) = (stream.asks_open(), host.info.epoch.tag());
        // An ask that crossed the loss of the pin has begun the stream again, and its records would be counted twice.
        if stream.has_lost_pin {
            stream.lose_pin();
            stream.lead.claim(epoch_tag);
            stream.has_evicted |= piece.evicted;
            return true;
        }
        // The host may have evicted what it claimed and forgotten that, which only its next roll call shows. Or the
        // claim was for another trace with the same fingerprint.
        if stream.is_claim_unmet(&piece) {
            self.changed_at = *now;
        }
        if std::mem::take(&mut self.has_stale_whole) {
            self.facts.tidy();
            self.whole = self.facts.whole_visits();
        }
        let pool = Crumb { host: host.id, epoch_tag };
        let ends_repeats = stream.is_repeating && !piece.is_repeat && piece.record_bytes > 0;
        stream.is_repeating = piece.is_repeat || stream.is_repeating && !ends_repeats;
        if ends_repeats && piece.evicted {
            self.facts.resume(pool, host.generation);
        }
        let (first_visit, first_call) = (self.facts.visits.len(), self.facts.calls.len());
        let crumbs = facts::read(&contents.bytes[facts.range()], pool, host.generation, &mut self.facts);
        // Facts that cannot be read are as lost as evicted ones, and the verdict must say so.
        piece.evicted |= crumbs.is_err();
        stream.count_piece(&piece, epoch_tag);
        stream.began_at_ms = piece.began_at_ms.or(stream.began_at_ms);
        let written_by = piece.newest_at_ms.map_or(*now, |at_ms| host.clock.latest(at_ms, *now));
        if piece.record_bytes > 0 {
            self.ended_by = self.ended_by.max(Some(if piece.longest_loose_ms > 0 { LONG_AGO } else { written_by }));
        }
        let is_stored = stream.is_stored;
        self.asks_open = self.asks_open + stream.asks_open() - before;
        self.is_known_stored |= piece.is_stored;
        if let Some(began_at_ms) = piece.began_at_ms {
            // A loose span reaches its host only once it has ended, and has waited in an exporter.
            let unseen =
                if piece.longest_loose_ms > 0 { millis(piece.longest_loose_ms) + host.export_delay() } else { 0 };
            let began_at = host.clock.earliest(began_at_ms, *now) - unseen;
            if !piece.evicted {
                self.began_by = self.began_by.min(host.clock.latest(began_at_ms, *now));
            }
            // Dating the stored records again, a little differently, must not undo the stored search.
            if !is_stored || host.clock.latest(began_at_ms, *now) - unseen < self.born_at {
                self.born_at = self.born_at.min(began_at);
            }
        }
        if piece.record_bytes > 0 {
            self.renew_last_call(shared.common());
            // Records from before a roll call need no other, since they tell of nothing that happened after it. A later
            // revision calls the roll all the same, unless its time is up, so that it is watched for a horizon of its own.
            let at = if self.base.is_none() || self.closing.is_some() { written_by } else { *now };
            self.last_records = self.last_records.filter(|&(last, _)| last > at).or(Some((at, index)));
        }
        let visits = &self.facts.visits[first_visit..];
        self.awaited.take_if(|(id, _)| {
            visits.iter().any(|visit| visit.id == *id && (visit.end.is_some() || visit.has_crashed))
        });
        self.digest.add(&contents.bytes[digest.range()]);
        for (id, group, places) in contents.spans[spans.range()].iter_mut().filter_map(Option::take) {
            let visit = VisitId { host: host.id, id };
            if self.base.as_mut().is_some_and(|base| base.reaches(visit, epoch_tag, group.count)) && piece.is_repeat {
                continue;
            }
            let group = (group, &contents.bytes[places.range()]);
            if let Some((group, bytes)) = Base::unstored(self.base.as_deref(), &self.whole, visit, group) {
                let newest_at = piece.newest_at_ms.map(|at_ms| host.clock.earliest(at_ms, *now));
                self.has_uncounted_spans |=
                    piece.evicted && self.base.as_ref().is_some_and(|base| newest_at > Some(base.as_of));
                self.spool.push(visit, group, &bytes, shared);
            }
        }
        let unanswered =
            self.facts.calls[first_call..].iter().filter(|call| call.reply.is_none_or(|it| it.replier.is_none()));
        let dialled: Vec<HostIndex> = unanswered.filter_map(|call| fleet.dialled_by(call.sent.as_ref()?)).collect();
        self.follow(&crumbs.unwrap_or_default(), shared);
        dialled.into_iter().for_each(|host| self.visit(host, shared));
        self.is_over_limit = self.bytes() > MAX_TRACE_BYTES || self.facts.len() > MAX_FACTS;
        if self.spool.buffered >= CHUNK_BYTES {
            self.spill(shared);
        }
        !(self.was_pulling && self.asks_open > 0) || piece.left > 0 || piece.is_stored || self.is_over_limit
    }

    /// Span bytes in this collection and in the revisions before it.
    pub(super) fn bytes(&self) -> u64 {
        self.spool.total + self.base.as_ref().map_or(0, |base| base.bytes)
    }

    pub(crate) fn spill(&mut self, shared: &mut Shared) {
        if self.phase == Phase::Collecting && self.spool.buffered > 0 {
            self.written_as.get_or_insert(self.triggers.rank());
            self.spool.spill(self.trace, self.attempt, self.triggers.class, shared);
        }
    }

    pub(crate) fn fetch_for_piece(&self, host: HostIndex) {
        self.walk.get(host).inspect(|&stream| fetch(stream));
        self.walk.fetch_end();
        fetch_end(&self.facts.visits);
        fetch_end(&self.facts.calls);
        self.spool.fetch_ends();
    }

    pub(crate) fn fetch_for_decision(&self) {
        fetch(self.walk.iter().as_slice());
        fetch(&self.facts.visits[..]);
        fetch(&self.facts.calls[..]);
        fetch(&self.triggers.notes[..]);
    }

    pub(crate) fn fetch_for_end(&self) {
        fetch(self.walk.iter().as_slice());
        fetch(&self.facts.calls[..]);
        self.spool.lent_to.as_deref().inspect(|&seal| fetch(seal));
    }
}
