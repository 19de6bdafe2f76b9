//! Matches calls to visits. This part of the proof needs only the evidence, and nothing about the hosts' state.

use std::borrow::Cow;

use backtrail_model::{Crumb, HostId};
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::evidence::{Begin, Call, CallId, End, Evidence, Sent, Visit};
use crate::room::USUAL;

/// One call, and what was found of its receivers.
#[derive(Debug)]
pub(crate) struct Edge<'a> {
    pub call: &'a Call,
    pub sent: &'a Sent,
    /// Some visit or span came from this call.
    pub is_matched: bool,
    /// It was matched by a parent span that other calls share.
    pub is_guessed: bool,
    /// The host that replied has no visit from this call.
    pub missing_replier: Option<Crumb>,
    /// Crumbs prove that the call had exactly one receiver, and that its visit is here.
    pub is_closed: bool,
    /// The call reached a visit of the service that it named, with no other hop between.
    pub reached_service: bool,
    /// Its receiver's parent is a span that the caller did not make, so an SDK without trails lies between.
    pub passed_stranger: bool,
    /// The caller is done with it, so no retry of it can still begin.
    pub is_settled: bool,
}

#[derive(Debug)]
pub(crate) struct Shape<'a> {
    pub visits: Cow<'a, [Visit]>,
    pub edges: SmallVec<[Edge<'a>; USUAL]>,
    /// The visits whose caller is not here. A root has no caller, and is not among them.
    pub orphans: Vec<Begin>,
    /// The parent of each orphan and loose span, with the child's host. Sorted.
    pub bare_parents: Vec<(u64, HostId)>,
    /// Those parents that nothing here accounts for.
    pub outside_parents: Vec<u64>,
    /// A hop that leaves no crumbs lies somewhere in the trace, or a trail was stripped.
    pub has_blind_hop: bool,
    pub has_root: bool,
}

impl<'a> Shape<'a> {
    /// `evidence` must be tidy.
    pub(crate) fn of(evidence: &'a Evidence) -> Self {
        let visits = evidence.best_visits();
        let has_ended = |call: &Call| {
            visits.binary_search_by_key(&call.visit, |visit| visit.id).is_ok_and(|place| visits[place].end != End::Open)
        };
        let mut edges = SmallVec::with_capacity(evidence.calls.len());
        edges.extend(evidence.calls.iter().filter_map(|call| {
            let sent = call.sent.as_ref()?;
            Some(Edge {
                call,
                sent,
                is_matched: false,
                is_guessed: false,
                missing_replier: call.reply.and_then(|reply| reply.replier),
                is_closed: false,
                reached_service: false,
                passed_stranger: false,
                is_settled: sent.message || call.reply.is_some() || has_ended(call),
            })
        }));
        edges.sort_unstable_by_key(Edge::id);
        let mut shape = Self {
            visits,
            edges,
            orphans: Vec::new(),
            bare_parents: Vec::new(),
            outside_parents: Vec::new(),
            has_blind_hop: false,
            has_root: false,
        };
        let bare_parents = shape.match_trails();
        if !bare_parents.is_empty() || evidence.loose().next().is_some() {
            shape.match_parents(evidence, bare_parents);
        }
        shape
    }

    pub(crate) fn has_outside_parent(&self) -> bool {
        !self.outside_parents.is_empty()
    }

    /// Matches each visit to the call that its trail names. Returns the parent and host of those that have no such call.
    fn match_trails(&mut self) -> Vec<(u64, HostId)> {
        let mut bare_parents = Vec::new();
        for visit in self.visits.iter() {
            let Some(begin) = visit.begin else { continue };
            if begin.parent_span == 0 {
                self.has_root = true;
                continue;
            }
            let Some(place) = begin.call.and_then(|id| self.edges.binary_search_by_key(&id, Edge::id).ok()) else {
                self.orphans.push(begin);
                bare_parents.push((begin.parent_span, visit.id.host));
                continue;
            };
            let edge = &mut self.edges[place];
            let is_adjacent = begin.parent_span == edge.sent.span;
            let is_replier = edge.missing_replier.is_some_and(|replier| replier.host == visit.id.host);
            let is_direct = edge.call.reply.is_some_and(|reply| reply.direct);
            edge.is_closed = !edge.is_matched && is_adjacent && is_replier && is_direct && !edge.sent.message;
            edge.is_matched = true;
            edge.missing_replier.take_if(|_| is_replier);
            edge.reached_service |= is_adjacent && edge.sent.service == Some(begin.service);
            edge.passed_stranger |= !is_adjacent;
            self.has_blind_hop |= !is_adjacent;
        }
        bare_parents
    }

    /// Matches by parent span alone. Calls that share a span cannot be told apart, so they are matched by number.
    fn match_parents(&mut self, evidence: &Evidence, mut parents: Vec<(u64, HostId)>) {
        // A visit with no trail can stand for one reply from its host: to a call of its parent span, or to any call
        // if its parent made none, since a hop may lie between.
        let mut spare_visits = HashMap::<(Option<u64>, HostId), usize>::default();
        for visit in self.visits.iter() {
            if let Some(Begin { parent_span: parent @ 1.., call: None, .. }) = visit.begin {
                let is_caller = self.edges.binary_search_by_key(&parent, |edge| edge.sent.span).is_ok();
                *spare_visits.entry((is_caller.then_some(parent), visit.id.host)).or_default() += 1;
            }
        }
        let mut take_visit =
            |key| spare_visits.get_mut(&key).filter(|left| **left > 0).map(|left| *left -= 1).is_some();
        parents.extend(evidence.loose().map(|mark| (mark.parent_span, mark.visit.host)));
        let mut spans: Vec<u64> = evidence.marks.iter().map(|mark| mark.span).collect();
        spans.sort_unstable();
        parents.sort_unstable();
        for run in parents.chunk_by(|a, b| a.0 == b.0) {
            let parent = run[0].0;
            if parent == 0 {
                self.has_root = true;
                continue;
            }
            self.has_blind_hop = true;
            let first = self.edges.partition_point(|edge| edge.sent.span < parent);
            let count = self.edges[first..].partition_point(|edge| edge.sent.span == parent);
            let siblings = &mut self.edges[first..first + count];
            // Answered calls take the receivers first: they are known to have had one.
            let is_elsewhere = |replier: Crumb| run.binary_search(&(parent, replier.host)).is_err();
            siblings.sort_by_key(|edge| (edge.call.reply.is_none(), edge.missing_replier.is_some_and(is_elsewhere)));
            for edge in siblings.iter_mut().filter(|edge| !edge.is_matched).take(run.len()) {
                (edge.is_matched, edge.is_guessed) = (true, count > 1);
                edge.missing_replier
                    .take_if(|replier| take_visit((Some(parent), replier.host)) || take_visit((None, replier.host)));
            }
            if count == 0 && spans.binary_search(&parent).is_err() {
                self.outside_parents.push(parent);
            }
        }
        self.bare_parents = parents;
    }
}

impl Edge<'_> {
    fn id(&self) -> CallId {
        CallId { span: self.sent.span, number: self.call.number }
    }
}
