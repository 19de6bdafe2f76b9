//! From facts and witnesses to the obligations that are still open.

use backtrail_model::trail::is_marked;
use backtrail_model::{Crumb, Doubt, Epoch, HostId};
use foldhash::HashSet;

use crate::facts::{Facts, Sent};
use crate::lead::Lead;
use crate::obligation::Obligation;
use crate::roll_call::{RollCall, Since};
use crate::search::{MOST_LISTED, Search};
use crate::shape::{Edge, Shape};
use crate::{Closing, Instant, Start};

/// Everything that a verdict depends on.
#[derive(Clone, Copy)]
pub struct Case<'a> {
    /// Tidy.
    pub facts: &'a Facts,
    /// When the latest of them became known.
    pub changed_at: Instant,
    /// No later than the oldest record among them was written.
    pub born_at: Instant,
    /// The entry is a stock SDK's span, which by its own start began no sooner than `born_at`.
    pub is_stock_entry_dated: bool,
    /// When the request is known to have begun by. It is compared only with the making of a pool, which takes far longer
    /// than the error of either date.
    pub began_by: Instant,
    /// Takes that moment's place where nothing dates the request, if it is earlier.
    pub newcomers_since: Instant,
    /// How long before that record a loss counts where the request has no root here. The shorter look at what hosts have
    /// forgotten serves only where a parent from outside is all that is missing. If a part inside the fleet is missing
    /// too, nothing dates the request, and the search goes back for ever.
    pub before_birth: Since,
    /// The trace's ID was made inside the fleet, so no parent is from outside.
    pub began_inside: bool,
    /// The search of the revision that this one builds on.
    pub earlier: Option<&'a Search>,
    /// The latest roll call that had the trace in it.
    pub roll: Option<&'a RollCall>,
    /// Where the trace only stood in that one: the earlier roll call that named it.
    pub named: Option<&'a RollCall>,
    /// The operator's word that every call is traced, and that a direct reply comes from its call's only receiver.
    pub all_calls_direct: bool,
    /// The operator's word that none of these calls can reach the stock SDKs of this host.
    pub is_off_route: &'a dyn Fn(HostId, &[&Sent]) -> bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// Empty exactly when the trace is complete.
    pub open: Vec<Obligation>,
    /// `None` where all calls are declared direct and crumbs close every edge, so that no other host can have had a part.
    pub search: Option<Search>,
    /// The losses that can explain what a named host lacks. The search may reach further back.
    pub since: Option<Since>,
    /// What the search has taken for the request's start.
    pub start: Start,
}

impl Case<'_> {
    pub fn judge<'l>(&self, leads: impl Iterator<Item = &'l Lead> + Clone) -> Verdict {
        let shape = Shape::of(self.facts);
        let mut open: Vec<Obligation> =
            shape.visits.iter().filter(|visit| !visit.is_whole()).map(|&visit| Obligation::Visit(visit)).collect();
        let has_entry = shape.has_root && shape.orphans.is_empty() && shape.outside_parents.is_empty();
        let has_loose_spans = self.facts.loose().next().is_some();
        // The facts form one tree that accounts for every host in it, so what a trail names no longer matters. No record
        // shows a call that no SDK saw, so only the operator's word can stand in for the roll call.
        let is_closed = self.all_calls_direct
            && open.is_empty()
            && has_entry
            && !has_loose_spans
            && shape.edges.iter().all(|edge| edge.is_closed);
        for lead in leads.clone() {
            open.extend(lead.unread().map(Obligation::Unread));
            if lead.has_evicted() && !(is_closed && self.facts.has_host(lead.host())) {
                open.push(Obligation::Evicted(lead.host()));
            }
        }
        if is_closed && open.is_empty() {
            return Verdict::default();
        }

        let (since, new_hosts) = self.owe_callers_and_callees(&shape, leads.clone(), &mut open);
        open.extend(shape.missing_spans(self.facts).into_iter().map(|(span, host)| Obligation::Span(span, host)));
        if !shape.has_root && shape.outside_parents.is_empty() {
            open.push(Obligation::Entry);
        }
        // An answer that claims what its host may forget is no "no". Until a piece or a later roll call by name has settled the
        // claim, the search counts that host as unheard, so its next answer must vouch for the whole request.
        let is_outdated = self.named.or(self.roll).is_none_or(|roll| roll.asked_at() < self.changed_at);
        let may_forget = leads.clone().filter(|lead| lead.may_forget && !lead.has_evicted() && !lead.may_have_evicted);
        let unheard = may_forget.filter(|lead| lead.unread().is_some() || is_outdated).map(Lead::host);
        // With all else accounted for, a further visit can only have come from one of the open edges.
        let only_edges_are_open = open.is_empty()
            && unheard.clone().next().is_none()
            && has_entry
            && !has_loose_spans
            && shape.missing_hops.is_empty();
        let mut stock_hosts: Vec<HostId> = self.facts.loose().map(|mark| mark.visit.host).collect();
        stock_hosts.dedup();
        open.extend(stock_hosts.into_iter().map(Obligation::Counts));

        let evicting = leads.filter(|lead| lead.may_have_evicted).map(Lead::host);
        let (mut search, start) =
            self.search_strangers(&shape, (since, new_hosts), evicting, only_edges_are_open, &mut open);
        search.count_as_unheard(unheard);
        open.extend((search.until < self.changed_at).then_some(Obligation::RollCall));
        open.extend(search.doubts.iter().map(|&(host, doubt)| Obligation::NoMore(host, doubt)));
        open.extend(search.has_many_stock_sdks.then_some(Obligation::NoMoreFromStockSdks));
        Verdict { open, search: Some(search), since: Some(since), start }
    }

    fn may_be_of_any_age(&self, shape: &Shape<'_>, open: &[Obligation]) -> bool {
        // An exporter can hold a span for as long as its agent is away, so the span's arrival alone does not date the request.
        (!shape.has_root && (may_hide_entry(shape, open) || shape.lacks_a_sender()))
            || (!self.is_stock_entry_dated && self.facts.has_stock_entry())
    }

    /// Adds the visits and calls that trails and replies point to, and that are missing. Returns the losses that can explain
    /// those, and the hosts that may have lost one with a pool that no coordinator knew.
    fn owe_callers_and_callees<'l>(
        &self,
        shape: &Shape<'_>,
        leads: impl Iterator<Item = &'l Lead> + Clone,
        open: &mut Vec<Obligation>,
    ) -> (Since, Vec<HostId>) {
        let absent = leads.clone().flat_map(Lead::named).filter(|crumb| !self.facts.has_host(crumb.host));
        let callers = shape.orphans.iter().filter_map(|begin| begin.caller);
        open.extend(shape.unknown_callers().map(Obligation::UnknownCaller));
        // Behind a hop that replaces the parent ID and drops the trail, only the trace's ID shows that a caller is missing.
        if self.began_inside && !shape.has_root {
            let bare = shape.orphans.iter().filter(|begin| begin.call.is_none()).map(|begin| begin.parent_span);
            let parents = bare.chain(self.facts.loose().map(|mark| mark.parent_span));
            let is_replaced = |span: &u64| !is_marked(*span) && shape.outside_parents.binary_search(span).is_ok();
            open.extend(parents.filter(is_replaced).map(Obligation::UnknownCaller));
        }
        let is_from_outside =
            !shape.outside_parents.is_empty() && callers.clone().chain(absent.clone()).next().is_none();
        let since = match (shape.has_root, is_from_outside && open.is_empty()) {
            (true, _) => Since::at(self.born_at),
            (false, true) => self.before_birth,
            (false, false) => Since::at(self.before_birth.lost),
        };
        let fresh_roll = self.roll.filter(|roll| roll.asked_at() >= self.changed_at);
        let evicting = leads.clone().filter(|lead| lead.may_have_evicted).map(Lead::host);
        // An answer leaves out the evictions that its host remembers, since a piece tells of those.
        let is_evicting =
            |host| evicting.clone().any(|it| it == host) || self.earlier.is_some_and(|it| it.evicting.contains(&host));
        let is_owned =
            |&crumb: &Crumb| !fresh_roll.is_some_and(|roll| roll.disowns(crumb, since)) || is_evicting(crumb.host);
        // A host may have lost a pool before any coordinator knew of it. A crumb that its first known pool disowns may be
        // from that one. So may a visit that nothing names, if the known pool is younger than the request.
        let is_of_unknown_pool = |crumb: &Crumb| {
            let answer = self.roll.and_then(|roll| roll.answer(crumb.host));
            let names_a_pool = crumb.epoch_tag != Epoch::default().tag();
            names_a_pool
                && answer.is_some_and(|it| it.epoch_tag != crumb.epoch_tag && it.first_pool_at >= Some(since.lost))
        };
        let named = callers.clone().chain(absent.clone()).filter(is_of_unknown_pool).map(|crumb| crumb.host);
        let new_hosts: Vec<HostId> = named.collect();
        open.extend(shape.edges.iter().filter_map(missing_receiver));
        // A request that began here can have had a live pool's crumb only from that pool's own host.
        let is_live = |crumb: &Crumb| {
            self.roll.and_then(|roll| roll.answer(crumb.host)).is_some_and(|answer| answer.epoch_tag == crumb.epoch_tag)
        };
        open.extend(
            callers.filter(|crumb| is_owned(crumb) || (shape.has_root && is_live(crumb))).map(Obligation::Caller),
        );
        // An ID that was made inside the fleet has one root, so a pool that has lost nothing since then had no part.
        let is_dated = self.began_inside && shape.has_root && self.facts.loose().next().is_none();
        let had_no_part = |crumb: &Crumb| {
            let answer = fresh_roll.and_then(|roll| roll.answer(crumb.host)).filter(|_| is_dated && is_live(crumb));
            answer.is_some_and(|it| it.loss(since).is_none() && !it.has_stock_sdk) && !is_evicting(crumb.host)
        };
        open.extend(absent.filter(|crumb| is_owned(crumb) && !had_no_part(crumb)).map(Obligation::Named));
        // A marked parent is inside the fleet whatever its crumb says: the roster may have forgotten that host or pool.
        let disowned = shape.orphans.iter().filter(|begin| begin.caller.is_some_and(|crumb| !is_owned(&crumb)));
        let is_lost = |span: &u64| is_marked(*span) && shape.outside_parents.binary_search(span).is_ok();
        open.extend(disowned.map(|begin| begin.parent_span).filter(is_lost).map(Obligation::UnknownCaller));
        (since, new_hosts)
    }

    /// The search for visits that nothing names. It reaches further back where nothing dates the request.
    fn search_strangers(
        &self,
        shape: &Shape<'_>,
        (since, mut new_hosts): (Since, Vec<HostId>),
        evicting: impl Iterator<Item = HostId>,
        only_edges_are_open: bool,
        open: &mut Vec<Obligation>,
    ) -> (Search, Start) {
        // A stock SDK marks no span, so a parent that seems to be from outside may be one that it dropped. A
        // broker that replaces the parent ID can likewise hide a sender of any age.
        let has_stock_sdks = self.roll.is_some_and(|roll| roll.stock_hosts().next().is_some());
        let lacks_caller = !shape.has_root && may_hide_entry(shape, open);
        let is_undated = (!shape.has_root && has_stock_sdks) || self.may_be_of_any_age(shape, open);
        let lists_all = is_undated && self.roll.is_none_or(|roll| roll.losses() <= MOST_LISTED);
        open.extend((is_undated && !lists_all).then_some(Obligation::NoMoreFromThePast));
        // A trace with no record is stored only for a host that the evidence names, and nothing dates it either.
        let is_stored_empty =
            !self.facts.has_work() && (self.earlier.is_some() || open.iter().any(|it| it.named_host().is_some()));
        // A stock SDK's entry is known to have begun only by its export, which may be seconds too late.
        let began_by = if is_undated || is_stored_empty || self.facts.has_stock_entry() {
            self.began_by.min(self.newcomers_since)
        } else {
            self.began_by
        };
        let lacks_a_part = open.iter().any(is_missing_part);
        let start = Start { by: began_by, earliest: self.began_by.min(self.born_at) };
        let closing = self.closing().filter(|_| !lacks_a_part);
        new_hosts.extend(self.roll.into_iter().flat_map(|roll| start.young_hosts(roll, closing)));
        let mut search = self.search(if lists_all { Since::EVER } else { since }, lacks_a_part);
        search.doubts.extend(new_hosts.iter().map(|&host| (host, Doubt::Crashed)));
        search.doubt_for_good(evicting);
        if only_edges_are_open && self.routes_answer_all(&search, shape) {
            (search.doubts, search.has_many_stock_sdks) = (Vec::new(), false);
        }
        // What came before the records that are here may have been in a pool that no coordinator knew, on any host.
        if lists_all && (lacks_caller || is_stored_empty) {
            let is_unlisted = |host: &HostId| search.doubts.binary_search_by_key(host, |doubt| doubt.0).is_err();
            let first_pools = self.roll.into_iter().flat_map(|roll| roll.first_pools_since(Instant::MIN));
            let hosts: Vec<HostId> = first_pools.filter(is_unlisted).collect();
            open.extend((!hosts.is_empty()).then_some(Obligation::NoEarlierPool(hosts)));
        }
        (search, start)
    }

    fn closing(&self) -> Option<Closing<'_>> {
        Some(Closing { named: self.named?, last: self.roll? })
    }

    fn search(&self, since: Since, lacks_a_part: bool) -> Search {
        let mut search = match self.earlier {
            Some(earlier) if earlier.reaches_back_to(since) => earlier.clone().narrowed_to(since),
            Some(earlier) => Search { since, until: Instant::MIN, ..earlier.clone() },
            None => Search::new(since),
        };
        if let Some(closing) = self.closing().filter(|_| search.until < self.changed_at) {
            search.clear_silent(closing.named);
            search.extend(closing.named);
            search.close(closing, lacks_a_part);
        } else if let Some(roll) = self.roll {
            search.clear_silent(roll);
            if search.until < self.changed_at {
                search.extend(roll);
            }
        }
        search
    }

    /// Whether the only doubts are of stock SDKs that no open edge can reach. Routes cannot answer for some hosts alone:
    /// a host that stays in doubt may have served the request, and made calls that are not known.
    fn routes_answer_all(&self, search: &Search, shape: &Shape<'_>) -> bool {
        if search.doubts.is_empty() && !search.has_many_stock_sdks {
            return false;
        }
        let calls: Vec<&Sent> = shape.edges.iter().filter(|edge| !edge.is_closed).map(|edge| edge.sent).collect();
        let is_off_route = |host| (self.is_off_route)(host, &calls);
        // An earlier revision kept no list of its many hosts, and they may not be those of this roll call.
        let has_list = !self.earlier.is_some_and(|earlier| earlier.has_many_stock_sdks);
        search.doubts.iter().all(|&(host, doubt)| doubt == Doubt::NoCounts && is_off_route(host))
            && (!search.has_many_stock_sdks
                || (has_list && self.roll.is_some_and(|roll| roll.stock_hosts().all(is_off_route))))
    }
}

/// Whether anything that is owed may come before every record that is here. A missing callee explains its own host's crumb.
/// If some visit came from outside, that callee also explains the calls that its host made.
fn may_hide_entry(shape: &Shape<'_>, open: &[Obligation]) -> bool {
    let callees = open.iter().filter(|it| matches!(it, Obligation::Receiver { .. }));
    let callees: HashSet<HostId> = callees.filter_map(Obligation::named_host).collect();
    let mut bare = shape.orphans.iter().filter(|begin| begin.call.is_none() && begin.caller.is_none());
    let has_entry = bare.any(|begin| shape.outside_parents.binary_search(&begin.parent_span).is_ok());
    open.iter().any(|obligation| match obligation {
        Obligation::Named(crumb) => !callees.contains(&crumb.host),
        Obligation::Caller(crumb) => !(has_entry && callees.contains(&crumb.host)),
        other => other.may_hide_entry(),
    })
}

/// Whether the obligation is for a part of the request that any host may have had, even one that has only just joined.
fn is_missing_part(obligation: &Obligation) -> bool {
    use Obligation::{Caller, Entry, Named, Receiver, Span, UnknownCaller};
    matches!(obligation, Entry | Caller(_) | UnknownCaller(_) | Named(_) | Receiver { .. } | Span(..))
}

/// A call that ended with no trail in its reply may have left the fleet, so the roll call alone answers for it.
fn missing_receiver(edge: &Edge<'_>) -> Option<Obligation> {
    let had_receiver = edge.call.reply.is_none_or(|reply| reply.has_trail);
    (edge.missing_replier.is_some() || (had_receiver && !edge.is_matched)).then(|| Obligation::Receiver {
        caller: edge.call.visit.host,
        sent: edge.sent.clone(),
        is_answered: edge.call.reply.is_some(),
        is_ambiguous: edge.is_ambiguous,
        replier: edge.missing_replier,
    })
}
