//! The usual settling trace, whose seal holds all its evidence.
//!
//! It takes a further trigger, commits and releases its hosts without becoming a [`Collection`] again.

use std::sync::Arc;

use backtrail_model::ruling::Filing;
use backtrail_model::{Cause, Crumb, HostId, Ticket, Trigger, TriggerNote};
use backtrail_wire::facts;
use backtrail_wire::link::{Offer, OfferReason, Outcome, ToAgent};
use backtrail_wire::store::StoreRequest;
use backtrail_wire::uplink::Label;

use super::collection::{Collection, History};
use super::dates::Dates;
use super::filing::Filer;
use super::finished::{Body, Finished, Stage};
use super::grants::FIRST_ALLOWANCE;
use super::skeleton::pieces_and_facts;
use super::spool::Spool;
use super::triggers::Triggers;
use super::walk::Drained;
use super::{Effect, Shared};
use crate::fleet::Fleet;
use crate::ids::HostIndex;
use crate::time::{Instant, Micros, millis};

/// A trigger is dated by its offer's arrival, so one that seems up to this much older than the first need not be.
const DATING_ERROR: Micros = millis(200);

#[derive(Debug)]
pub(super) struct Packed {
    history: History,
    /// Without the notes, which the seal has.
    triggers: Triggers,
    /// Sorted by their hosts' IDs.
    pub streams: Box<[Drained]>,
    pub spool: Spool,
    /// Of the seal's skeleton.
    pub head_len: usize,
}

impl Packed {
    pub(super) fn new(collection: Collection, head_len: usize) -> Self {
        let Collection { history, mut triggers, walk, spool, evidence, .. } = collection;
        (triggers.notes, triggers.unplaced) = Default::default();
        let streams = walk.drained(|host| evidence.facts.has_host(host));
        Self { history, triggers, streams, spool, head_len }
    }

    /// The collection as it was when it settled, but for its phase and its rounds. The seal still has its spans.
    pub(super) fn unpack(self, dates: Dates) -> Box<Collection> {
        let Self { history, mut triggers, streams, spool, head_len } = self;
        let seal = spool.lent_to.as_deref().expect("a finished trace has its seal");
        let mut collection = Box::new(Collection::new(seal.trace, seal.attempt, dates));
        let (evidence, nobody) = (&mut collection.evidence, Crumb { host: HostId(0), epoch_tag: 0 });
        let (digests, facts) = pieces_and_facts(&seal.skeleton[head_len..]).expect("this process wrote the skeleton");
        facts::read(facts, nobody, 0, &mut evidence.facts).expect("this process wrote the skeleton");
        let generation = |host| streams[streams.partition_point(|stream| stream.id < host)].generation;
        evidence.facts.visits.iter_mut().for_each(|visit| visit.stream = generation(visit.id.host));
        evidence.weight = evidence.facts.weight();
        evidence.digest = digests.to_vec().into();
        triggers.notes = seal.triggers.clone();
        (collection.history, collection.triggers) = (history, triggers);
        collection.walk.restore(&streams);
        collection.spool = spool;
        collection
    }

    /// The place of the stream that is on this link.
    fn subscribed(&self, (host, generation): (HostIndex, u32)) -> Option<usize> {
        self.streams.iter().position(|stream| (stream.host, stream.generation) == (host, generation))
    }

    fn has_visit(&self, host: HostId) -> bool {
        self.streams.iter().any(|stream| stream.id == host && stream.has_visit)
    }

    /// Lists and counts a trigger in the seal. Returns the trigger for asks, or `None` if the seal needs another headline.
    fn list(&mut self, fired: Option<(Trigger, Cause, u32)>, fleet: &Fleet) -> Option<Trigger> {
        let seal = Arc::make_mut(self.spool.lent_to.as_mut().expect("a finished trace has its seal"));
        let main = TriggerNote::main(&seal.triggers, &seal.gaps).cloned();
        self.triggers.notes = std::mem::take(&mut seal.triggers);
        if let Some((trigger, cause, count)) = fired {
            self.triggers.count_in(trigger, &cause, count, false);
            self.triggers.list(trigger, cause, fleet);
        }
        let for_asks = self.triggers.for_asks();
        seal.triggers = std::mem::take(&mut self.triggers.notes);
        (seal.trigger_count, seal.stored_by) = (self.triggers.count_after(0, false), self.triggers.stored_by());
        // A headline reads only the main trigger, unless the entry has no response.
        for_asks.filter(|_| {
            TriggerNote::main(&seal.triggers, &seal.gaps) == main.as_ref() && seal.headline.response_ns.is_some()
        })
    }
}

impl Finished {
    /// Takes an offer from the link of this host and generation, if it can change neither the verdict nor the headline.
    /// Otherwise the trace must be reopened and given the offer.
    ///
    /// Records need no offer to be found here: a subscribed host sends them unasked, or claims them at the closing round.
    pub(crate) fn take_offer(
        &mut self,
        (ticket, link): (Ticket, (HostIndex, u32)),
        offer: &Offer,
        fired_at: Instant,
        shared: &mut Shared,
    ) -> bool {
        let dates = Dates { fired_at: self.dates.fired_at.min(fired_at), ..self.dates };
        let keeps_its_times = match self.stage {
            Stage::Committing => false,
            _ if dates.fired_at == self.dates.fired_at => true,
            Stage::Closing(_) => false,
            Stage::Waiting => {
                let earliest = (self.dates.fired_at - DATING_ERROR).max(dates.began_by.instant());
                fired_at >= earliest && dates.last_call() >= self.terms.due_at
            }
        };
        let Body::Packed(packed) = &mut self.body else { return false };
        let Some(place) = packed.subscribed(link).filter(|_| keeps_its_times) else { return false };
        let fired = match offer.reason {
            OfferReason::Fired { trigger, ref cause, repeats } => {
                Some((trigger, cause.clone(), repeats.saturating_add(1)))
            }
            OfferReason::Orphaned { trigger, ref cause } => {
                Some((trigger, cause.clone().unwrap_or_else(|| Cause::forgotten(trigger)), 0))
            }
            OfferReason::Late => None,
            OfferReason::LateAndLost => return false,
        };
        let trigger = offer.reason.trigger();
        let mut named = offer.crumbs.iter().map(|crumb| crumb.host).chain(trigger.map(|it| it.id.host));
        if !named.all(|host| packed.has_visit(host)) || trigger.is_some_and(|it| it.rank() > self.rank) {
            return false;
        }
        let Some(for_asks) = packed.list(fired, &shared.fleet).filter(|it| it.rank() == self.rank) else {
            return false;
        };
        self.dates = dates;
        packed.history.is_recheck |= trigger.is_none();
        let stream = &mut packed.streams[place];
        // The host repeats an offer until an ask answers it.
        if stream.answered >= stream.asks {
            stream.asks += 1;
            let ask = ToAgent::Ask {
                trace: self.trace,
                ticket,
                trigger: for_asks,
                allowance: FIRST_ALLOWANCE,
                links: Box::default(),
            };
            shared.defer(Effect::Send(stream.host, stream.generation, ask));
        }
        true
    }

    /// Takes a piece from the link of this host and generation, if it only answers an ask.
    pub(crate) fn take_empty_piece(&mut self, link: (HostIndex, u32), piece: &Label) -> bool {
        let Body::Packed(packed) = &mut self.body else { return false };
        let has_news = piece.record_bytes > 0 || !super::walk::is_plain(piece);
        let place = packed.subscribed(link).filter(|_| !has_news);
        place.map(|place| packed.streams[place].answered = piece.asks).is_some()
    }

    /// Sends the seal to the store, if the trace is packed. Its search has reached `until`, and found nothing more.
    pub(crate) fn commit(&mut self, until: Instant, shared: &mut Shared) -> bool {
        let Body::Packed(Packed { history, streams, spool, .. }) = &mut self.body else { return false };
        let clearance = self.terms.clearance.as_mut().expect("only a trace that is clear is packed");
        let filer = Filer {
            trace: self.trace,
            rolls: self.rolls,
            was_closed: false,
            is_revisit: history.revisit.is_some(),
            has_host: &|id, _| streams.iter().any(|stream| stream.id == id),
        };
        let seal = spool.lent_to.as_mut().expect("a finished trace has its seal");
        let cohort = filer.file((clearance.since, until), seal, &mut clearance.sealed, shared);
        Arc::make_mut(seal).filing = Filing { cohort, heeded: 0 };
        shared.await_confirmation(seal.attempt.ticket, self.rolls.footing(until, shared.common()));
        shared.output.to_store.push(StoreRequest::Seal(Arc::clone(seal)));
        history.written_as.get_or_insert(self.rank);
        (clearance.sealed.sent_at, self.stage) = (shared.now, Stage::Committing);
        true
    }

    /// Whether [`Self::release`] does all that the commit of its seal calls for.
    pub(crate) fn may_release(&self, now: Instant) -> bool {
        let Body::Packed(Packed { history, triggers, .. }) = &self.body else { return false };
        let is_awaited = history.next_revisit.is_some() || !triggers.manual.is_empty();
        self.is_committing()
            && !is_awaited
            && self.terms.clearance.as_ref().is_ok_and(|it| !it.sealed.was_slow_to_commit(now))
    }

    /// Ends a trace whose seal the store has committed. Returns the length of its spans as OTLP.
    pub(crate) fn release(self, ticket: Ticket, shared: &mut Shared) -> u64 {
        let (Body::Packed(mut packed), Stage::Committing, Ok(clearance)) =
            (self.body, self.stage, self.terms.clearance)
        else {
            panic!("the trace has committed while it was packed")
        };
        let (sealed, first) = (clearance.sealed, packed.triggers.first.map(|first| first.id));
        sealed.count_commit(
            packed.spool.lent_to.as_deref().expect("a finished trace has its seal"),
            &self.dates,
            shared,
        );
        packed.spool.close(shared);
        for &Drained { id, host, generation, received, .. } in &packed.streams {
            let (by, taken) = (first.filter(|first| first.host == id), received.into());
            let outcome = Outcome::Stored { class: sealed.class, by, taken };
            packed.triggers.release((self.trace, ticket), (id, host, generation), outcome, shared);
        }
        sealed.plan_revisits(self.trace, shared);
        packed.spool.total
    }
}
