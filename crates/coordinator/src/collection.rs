//! One trace being collected: what arrives for it. [`crate::decide`] chooses what happens next.

use backtrail_model::{
    Attempt, Cause, Class, Crumb, Gap, GapReason, HostId, Text, TraceId, Trigger, TriggerId, TriggerNote,
};
use backtrail_wire::link::{INITIAL_ALLOWANCE, ToAgent};
use backtrail_wire::store::{Prior, StoreRequest};

use crate::credit::bulk_window;
use crate::evidence::{Call, End, Evidence, STORED_STREAM, ServiceId, Visit, VisitId};
use crate::fleet::{Fleet, HostIndex};
use crate::headline::Title;
use crate::inbound::{Digest, Facts};
use crate::roll::Audience;
use crate::room::Room;
use crate::shared::{Effect, Shared};
use crate::skeleton::Skeleton;
use crate::spool::{CHUNK_BYTES, Spool};
use crate::time::{LAST_CALL, NEVER, Time, WALK_LIMIT, millis};
use crate::verdict::Signature;
use crate::walk::{Asked, Walk};
use backtrail_model::fetch::{fetch, fetch_end};

/// A revision lists this many triggers, and beyond them only the first of a higher class.
const MAX_TRIGGERS_LISTED: usize = 32;
/// The limits of one trace, over all its revisions.
pub(crate) const MAX_TRACE_BYTES: u64 = 8 << 30;
pub(crate) const MAX_FACTS: usize = 8_000_000;
pub(crate) const MAX_REVISIONS: u32 = 256;
/// Allows for an agent's error in a piece's age.
const AGE_MARGIN: Time = millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Waiting for the store to say what it has of the trace. No further host is asked meanwhile.
    Reading,
    Collecting,
    Sealing,
}

/// What a collection counts as when new ones are admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// It waits for its request or a silent host.
    Waiting,
    /// It is young, and its hosts are answering.
    Pulling,
    /// It waits for the collection tier.
    Backlog,
    /// It is work on a trace that is already stored, which is never a reason to refuse a new one.
    Late,
}

/// The latest stored revision.
#[derive(Debug)]
pub(crate) struct Base {
    pub revision: u32,
    pub skeleton: Skeleton,
    pub gaps: Vec<Gap>,
    /// Sorted.
    pub hosts: Vec<HostId>,
}

/// The last roll call that the trace was put on.
#[derive(Debug)]
pub(crate) struct Rolled {
    pub round: u64,
    pub at: Time,
    pub audience: Audience,
    /// Of the open edges at the time; `None` where the round was called only to pin the trace.
    pub signature: Option<Signature>,
    /// Something has happened since that the round cannot have covered.
    pub is_outdated: bool,
    /// The request was running at the last call, so no further round can make this revision complete.
    pub is_last: bool,
}

/// What a seal in flight will have settled.
#[derive(Debug, Default)]
pub(crate) struct Sealed {
    pub class: Option<Class>,
    pub is_complete: bool,
    pub is_partial: bool,
    /// A commit after this shows that the trace stood in a queue.
    pub prompt_until: Time,
    /// The silent hosts that its gaps name, each with whether the evidence names it too.
    pub absent: Vec<(HostIndex, bool)>,
    /// The services whose hosts were the only ones waited for, if another did not answer the roll call.
    pub narrowed_to: Vec<ServiceId>,
}

#[derive(Debug)]
pub(crate) struct Collection {
    pub trace: TraceId,
    pub attempt: Attempt,
    pub phase: Phase,
    /// When an agent got the trigger. Every delay counts from here.
    pub start: Time,
    /// No record that is still to be found is older than this.
    pub born: Time,
    /// The request had surely begun by then. A host that is slow to answer moves `born` back, and this not at all.
    pub begun_by: Time,
    /// When the first host was asked.
    pub asked_at: Time,
    /// The trigger that asks carry; `None` until the trace is known to be flagged.
    pub first: Option<Trigger>,
    pub class: Class,
    pub notes: Vec<TriggerNote>,
    /// From an orphaned pin, before this coordinator had met its origin.
    nameless_trigger: Option<Trigger>,
    /// The origins of triggers that came only from orphaned pins, until they are known and asked.
    pub origins: Vec<HostId>,
    /// The triggers from the query API that wait for this collection.
    pub manual: Vec<TriggerId>,
    pub walk: Walk,
    pub evidence: Evidence,
    pub title: Option<Box<Title>>,
    pub spool: Spool,
    /// Sorted visits whose spans need not be kept again.
    whole: Vec<VisitId>,
    pub base: Option<Box<Base>>,
    pub has_read_store: bool,
    /// When the store was last asked. The age in its answer was true at some later moment.
    read_at: Time,
    /// Judge the trace again even if nothing new has arrived.
    pub is_recheck: bool,
    pub is_over_limit: bool,
    /// Some stream waits for an allowance.
    is_held_back: bool,
    /// A host gave up its pin while the seal was in flight. Its stream has ended, so no further seal can be made.
    pub has_lost_pin: bool,
    /// How long before its trigger the origin's last loose span ended: time already spent in an SDK's queue.
    pub export_lag: Option<Time>,
    pub rolled: Option<Rolled>,
    /// When the hosts in doubt were last asked again.
    pub confirmed_at: Option<Time>,
    /// No verdict can change what is done before this visit ends or this time comes.
    pub awaited: Option<(VisitId, Time)>,
    pub sealed: Sealed,
    pub wake_at: Time,
    pub is_dirty: bool,
    /// The last decision was to wait for pieces, and set a timer.
    pub was_pulling: bool,
    /// The asks that no piece has answered yet, on any link.
    asks_open: u32,
    pub standing: Standing,
}

/// The stream will soon need an allowance.
fn is_large(asked: &Asked) -> bool {
    asked.received >= INITIAL_ALLOWANCE / 2
}

impl Collection {
    pub(crate) fn new(trace: TraceId, attempt: Attempt, start: Time, room: Room) -> Self {
        Self {
            trace,
            attempt,
            phase: Phase::Collecting,
            start,
            born: start,
            begun_by: start,
            asked_at: NEVER,
            first: None,
            class: Class::Slow,
            notes: room.notes,
            nameless_trigger: None,
            origins: Vec::new(),
            manual: Vec::new(),
            walk: Walk::new(room.asked),
            evidence: Evidence { visits: room.visits, calls: room.calls, marks: Vec::new() },
            title: None,
            spool: Spool::new(room.spooled),
            whole: Vec::new(),
            base: None,
            has_read_store: false,
            read_at: start,
            is_recheck: false,
            is_over_limit: false,
            is_held_back: false,
            has_lost_pin: false,
            export_lag: None,
            rolled: None,
            confirmed_at: None,
            awaited: None,
            sealed: Sealed::default(),
            wake_at: NEVER,
            is_dirty: false,
            was_pulling: false,
            asks_open: 0,
            standing: Standing::Waiting,
        }
    }

    pub(crate) fn into_room(mut self: Box<Self>) -> Room {
        let (asked, spooled) = (self.walk.take_room(), self.spool.take_room());
        Room { asked, spooled, visits: self.evidence.visits, calls: self.evidence.calls, notes: self.notes }.cleared()
    }

    pub(crate) fn set_standing(&mut self, standing: Standing, shared: &mut Shared) {
        let (former, stats) = (std::mem::replace(&mut self.standing, standing), &mut shared.stats);
        for (count, counted) in [
            (&mut stats.pulling, Standing::Pulling),
            (&mut stats.backlog, Standing::Backlog),
            (&mut stats.late_work, Standing::Late),
        ] {
            *count = *count + u64::from(standing == counted) - u64::from(former == counted);
        }
        if (former == Standing::Backlog) != (standing == Standing::Backlog) {
            shared.defer(Effect::Backlog { trace: self.trace, has_joined: standing == Standing::Backlog });
        }
    }

    pub(crate) fn read_store(&mut self, shared: &mut Shared) {
        (self.phase, self.read_at) = (Phase::Reading, shared.now);
        shared.output.to_store.push(StoreRequest::Prior { trace: self.trace, ticket: self.attempt.ticket });
    }

    pub(crate) fn add_trigger(&mut self, trigger: Trigger, cause: Cause, fleet: &Fleet) {
        self.first.get_or_insert(trigger);
        let host = match fleet.find(trigger.id.host) {
            Some(origin) => fleet[origin].info.name.clone(),
            None if trigger.id.host == HostId::API => Text::const_new("api"),
            None => return self.nameless_trigger = Some(trigger),
        };
        self.add_note(TriggerNote { host, class: trigger.class, unix_us: trigger.unix_us, cause });
    }

    /// A trigger shows its origin's part in the request as its own offer would, whoever passed it on.
    pub(crate) fn ask_origins(&mut self, shared: &mut Shared) {
        for id in std::mem::take(&mut self.origins) {
            match shared.fleet.find(id) {
                Some(origin) if self.visit_host(origin, false, shared) => self.walk.entry(origin).has_claimed = true,
                None if shared.fleet.roster_version == 0 => self.origins.push(id),
                _ => {}
            }
        }
    }

    /// Lists the trigger whose origin was not known when it came.
    pub(crate) fn name_trigger(&mut self, fleet: &Fleet) {
        if let Some(Trigger { id, class, unix_us, .. }) = self.nameless_trigger.take() {
            let host = fleet.find(id.host).map_or(Text::const_new("unknown"), |origin| fleet[origin].info.name.clone());
            self.add_note(TriggerNote { host, class, unix_us, cause: Cause::default() });
        }
    }

    fn add_note(&mut self, note: TriggerNote) {
        let same =
            |known: &TriggerNote| (known.unix_us, known.class, &known.host) == (note.unix_us, note.class, &note.host);
        let class = note.class;
        match self.notes.iter().position(same) {
            // An orphaned pin's offer knows the trigger but not its cause.
            Some(place) if self.notes[place].cause == Cause::default() => self.notes[place] = note,
            None if self.notes.len() < MAX_TRIGGERS_LISTED || class > self.class => self.notes.push(note),
            _ => {}
        }
        self.class = self.class.max(class);
    }

    /// Asks a host, or asks it again. One with no link is asked when it has one.
    pub(crate) fn ask(&mut self, index: HostIndex, shared: &mut Shared) {
        self.ask_for(index, false, shared);
    }

    /// Whether a trigger that fired at this time came too late to hold the seal.
    pub(crate) fn is_late_trigger(&self, fired_at: Time) -> bool {
        fired_at >= self.start + LAST_CALL && fired_at >= self.asked_at + WALK_LIMIT
    }

    pub(crate) fn ask_for(&mut self, index: HostIndex, is_late_work: bool, shared: &mut Shared) {
        let host = &shared.fleet[index];
        let is_stored = self.base.as_ref().is_some_and(|base| base.hosts.binary_search(&host.id).is_ok());
        // A host that still owes an earlier answer, or has a new link, may have older records too.
        let is_late_work =
            is_late_work && self.walk.get(index).is_none_or(|asked| asked.is_current(host) || asked.is_trailing(host));
        let asked = self.walk.entry(index);
        asked.is_stored |= is_stored;
        let Some(first) = self.first.filter(|_| host.link.is_some() && self.phase != Phase::Reading) else { return };
        let is_second_stream = asked.generation != 0 && asked.generation != host.generation;
        self.asks_open -= asked.asks_open();
        asked.count_ask(host, is_late_work, shared.now);
        self.asked_at = self.asked_at.min(shared.now);
        self.asks_open += asked.asks_open();
        shared.send(index, ToAgent::Ask { trace: self.trace, ticket: self.attempt.ticket, trigger: first });
        if is_second_stream {
            self.list_whole_visits();
        }
    }

    /// Asks a host unless an answer that is still to come will do.
    pub(crate) fn refresh(&mut self, index: HostIndex, shared: &mut Shared) {
        let host = &shared.fleet[index];
        if self.walk.get(index).is_none_or(|asked| !asked.is_subscribed(host) || asked.is_current(host)) {
            self.ask(index, shared);
        }
    }

    fn list_whole_visits(&mut self) {
        self.evidence.tidy();
        self.whole = self.evidence.whole_visits();
    }

    pub(crate) fn follow(&mut self, crumbs: &[Crumb], is_late_work: bool, shared: &mut Shared) {
        for &crumb in crumbs {
            let hosts = self.walk.len();
            if !self.walk.has_followed(crumb)
                && let Some(index) = shared.fleet.find(crumb.host)
                && self.visit_host(index, is_late_work, shared)
            {
                // A host that was only dialled may have answered before its visit began.
                if self.walk.len() == hosts
                    && self.walk.get(index).is_some_and(|asked| !asked.is_named() && asked.received == 0)
                {
                    self.ask_for(index, is_late_work, shared);
                }
                self.walk.note_followed(index, crumb);
            }
        }
    }

    /// Adds a host to the walk, unless a stored revision has its piece: then only a gap brings it in.
    fn visit_host(&mut self, index: HostIndex, is_late_work: bool, shared: &mut Shared) -> bool {
        if self.walk.get(index).is_none() {
            if self.base.as_ref().is_some_and(|base| base.hosts.binary_search(&shared.fleet[index].id).is_ok()) {
                return false;
            }
            self.ask_for(index, is_late_work, shared);
        }
        true
    }

    /// Whether deciding can wait for another piece or the timer. Most pieces are not a trace's last.
    pub(crate) fn is_still_pulling(&self) -> bool {
        self.was_pulling && self.asks_open > 0 && !self.is_over_limit
    }

    pub(crate) fn fetch_for_piece(&self, host: HostIndex) {
        self.walk.get(host).inspect(|&asked| fetch(asked));
        self.walk.fetch_end();
        fetch_end(&self.evidence.visits);
        fetch_end(&self.evidence.calls);
        self.spool.fetch_ends();
    }

    pub(crate) fn fetch_for_decision(&self) {
        fetch(self.walk.iter().as_slice());
        fetch(&self.evidence.visits[..]);
        fetch(&self.evidence.calls[..]);
        fetch(&self.notes[..]);
        self.title.as_deref().inspect(|&title| fetch(title));
    }

    pub(crate) fn fetch_for_end(&self) {
        fetch(self.walk.iter().as_slice());
        fetch(&self.evidence.calls[..]);
        fetch(&self.notes[..]);
        self.spool.lent_to.as_deref().inspect(|&seal| fetch(seal));
    }

    pub(crate) fn add_piece(&mut self, index: HostIndex, digest: Digest, facts: &mut Facts, shared: &mut Shared) {
        let host = &shared.fleet[index];
        let Some(asked) = self.walk.get_mut(index).filter(|asked| asked.is_subscribed(host)) else { return };
        if self.is_over_limit {
            return;
        }
        // A revision's own account of its doubt leaves out the time that its seal took to commit.
        let is_in_doubt = |base: &Base| base.gaps.iter().any(|gap| gap.reason != GapReason::Running);
        let is_settled = asked.is_stored && !self.base.as_deref().is_some_and(is_in_doubt);
        if digest.age_ms > 0 && !is_settled {
            // An exporter can bring the oldest records after the first answer.
            let measured_at = if asked.is_unanswered() { asked.first_asked_at } else { shared.now };
            self.born = self.born.min(measured_at - millis(digest.age_ms) - AGE_MARGIN);
        }
        // A loose span reaches its host only once it has ended.
        if digest.longest_loose_ms > 0 {
            self.born = self.born.min(shared.now - millis(digest.age_ms) - millis(digest.longest_loose_ms));
        }
        if !digest.evicted {
            self.begun_by = self.begun_by.min(shared.now - millis(digest.age_ms));
        }
        // Past the last call, the hosts that are named by records written during the collection do not hold the seal.
        let is_late_work = shared.now >= self.start + LAST_CALL
            && (asked.has_streamed() || shared.now - millis(digest.age_ms) > self.asked_at);
        if !is_late_work {
            asked.stop_trailing();
        }
        self.asks_open -= asked.asks_open();
        asked.count_piece(&digest);
        self.asks_open += asked.asks_open();
        let (stream, epoch_tag) = (host.generation, host.info.epoch.tag());
        if let Some(first) = self.first.filter(|first| first.id.host == host.id && digest.loose_end_unix_ns > 0) {
            let lag = first.unix_us.saturating_sub(digest.loose_end_unix_ns / 1000).min(NEVER as u64) as Time;
            self.export_lag = Some(self.export_lag.map_or(lag, |known| known.min(lag)));
        }
        let visits = &facts.visits[digest.visits.range()];
        self.awaited.take_if(|(id, _)| visits.iter().any(|visit| visit.id == *id && visit.end != End::Open));
        self.evidence.visits.extend(visits.iter().map(|visit| Visit { stream, epoch_tag, ..*visit }));
        self.evidence.marks.extend_from_slice(&facts.marks[digest.marks.range()]);
        Title::keep_better(&mut self.title, digest.title);
        for spans in &mut facts.spans[digest.spans.range()] {
            if let Some((visit, group)) = spans.take_if(|(visit, _)| self.whole.binary_search(visit).is_err()) {
                self.spool.push(visit, group, shared);
            }
        }
        self.follow(&facts.crumbs[digest.crumbs.range()], is_late_work, shared);
        for call in &mut facts.calls[digest.calls.range()] {
            let unanswered = call.sent.as_ref().filter(|_| call.reply.is_none_or(|reply| reply.replier.is_none()));
            if let Some(host) = unanswered.and_then(|sent| shared.fleet.dialled_by(sent)) {
                self.visit_host(host, is_late_work, shared);
            }
            self.evidence.calls.push(Call { sent: call.sent.take(), ..*call });
        }
        self.is_over_limit = self.bytes() > MAX_TRACE_BYTES || self.evidence.len() > MAX_FACTS;
        if self.spool.buffered >= CHUNK_BYTES {
            self.spill(shared);
        }
        if is_large(self.walk.entry(index)) {
            self.allow(index, self.stream_window(shared), shared);
        }
    }

    /// The share of the trace's window for each stream that may need one.
    fn stream_window(&self, shared: &Shared) -> u64 {
        let streams = self.walk.iter().filter(|asked| is_large(asked) || asked.has_more || asked.is_unanswered());
        INITIAL_ALLOWANCE.max(bulk_window(shared.fleet) / streams.count().max(1) as u64)
    }

    /// Lets a host send more, unless this one trace is far ahead of the store.
    fn allow(&mut self, index: HostIndex, window: u64, shared: &mut Shared) {
        let asked = self.walk.entry(index);
        // A stream arrives in bursts. With steps of half a window, only one step would be under way in a round trip.
        if asked.received + window - window / 8 <= asked.allowed {
            return;
        }
        if self.spool.held() > bulk_window(shared.fleet) {
            self.is_held_back = true;
        } else if asked.is_subscribed(&shared.fleet[index]) && !self.is_over_limit {
            asked.allowed = asked.received + window;
            shared.defer(Effect::Allowed { host: index, sent: asked.received, ahead: window });
            shared.send(index, ToAgent::Allow { trace: self.trace, ticket: self.attempt.ticket, bytes: asked.allowed });
        }
    }

    /// Goes on with the streams that were held back.
    pub(crate) fn resume(&mut self, shared: &mut Shared) {
        if std::mem::take(&mut self.is_held_back) {
            if self.spool.buffered >= CHUNK_BYTES {
                self.spill(shared);
            }
            let hosts: Vec<HostIndex> =
                self.walk.iter().filter(|asked| is_large(asked)).map(|asked| asked.host).collect();
            let window = self.stream_window(shared);
            hosts.into_iter().for_each(|host| self.allow(host, window, shared));
        }
    }

    /// Span bytes in this collection and in the revisions before it.
    pub(crate) fn bytes(&self) -> u64 {
        self.spool.total + self.base.as_ref().map_or(0, |base| base.skeleton.bytes)
    }

    pub(crate) fn spill(&mut self, shared: &mut Shared) {
        if self.phase == Phase::Collecting && self.spool.buffered > 0 {
            self.spool.spill(self.trace, self.attempt, self.class, shared);
        }
    }

    /// Builds on a stored revision. Returns false if no later one can be made.
    pub(crate) fn build_on(&mut self, prior: Prior, shared: &mut Shared) -> bool {
        let Some((skeleton, mut stored, sealed)) = Skeleton::decode(&prior.skeleton) else { return false };
        if prior.revision >= MAX_REVISIONS || skeleton.bytes > MAX_TRACE_BYTES {
            return false;
        }
        (self.first, self.awaited) = (Some(skeleton.first), None);
        // What a running host had yet to send may prove to be stored already.
        self.is_recheck |= prior.gaps.iter().any(|gap| gap.reason == GapReason::Running);
        let ours = std::mem::replace(&mut self.notes, prior.triggers);
        self.class = skeleton.class;
        ours.into_iter().for_each(|note| self.add_note(note));
        Title::keep_better(&mut self.title, skeleton.title.clone());
        // The store dates a revision by its commit, which an outage can put long after its seal.
        let committed_at = self.read_at - millis(prior.age_ms);
        let sealed_at =
            sealed.filter(|sealed| sealed.sealer == self.attempt.sealer).map_or(committed_at, |sealed| sealed.at);
        self.born = self.born.min(sealed_at - millis(skeleton.doubt_ms));
        self.begun_by = self.begun_by.min(shared.now - millis(prior.age_ms) - millis(skeleton.age_ms));

        let (whole, hosts) = (stored.whole_visits(), stored.hosts().into_vec());
        self.spool.drop_stored(|visit| whole.binary_search(&visit).is_ok(), shared);
        // An earlier base's facts are among this one's, and must not be added to them.
        self.evidence.visits.retain(|visit| visit.stream != STORED_STREAM);
        self.evidence.visits.append(&mut stored.visits);
        self.evidence.calls.append(&mut stored.calls);
        self.evidence.marks.append(&mut stored.marks);
        self.list_whole_visits();

        for asked in self.walk.iter_mut() {
            asked.is_stored = hosts.binary_search(&shared.fleet[asked.host].id).is_ok();
            asked.evicted &= !asked.is_stored;
        }
        for suspect in &skeleton.suspects {
            let Some(index) = shared.fleet.find(suspect.host) else { continue };
            let asked = self.walk.entry(index);
            suspect.epoch_tags.iter().for_each(|&tag| asked.name_epoch(tag));
            asked.evicted |= suspect.evicted;
        }
        self.base = Some(Box::new(Base { revision: prior.revision, skeleton, gaps: prior.gaps, hosts }));
        true
    }
}
