//! A coordinator with no policy: it hands the proof whatever arrives, and may seal at any moment.

use backtrail_model::record::LOOSE_VISIT;
use backtrail_model::time::Micros;
use backtrail_model::{Crumb, HostId};
use backtrail_proof::{
    Answer, Begin, Call, CallId, Case, FRESH, Facts, Instant, Lead, Mark, Reply, RollCall, Search, Sent, Since,
    Verdict, Visit, VisitId,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Bug;
use crate::hosts::{Losses, Piece};
use crate::request::{Caller, HOSTS, Op, Record, Records, Request};

const OUTSIDE_SPAN: u64 = 7;
/// Later than every step, so that only the pieces date the request.
const TRIGGERED_AT: Instant = Instant(200);

/// For each host, the steps before which it lost a pool, as bits.
pub type PoolLosses = [u8; HOSTS];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Piece(usize, Piece, PoolLosses),
    Ask(Instant),
    /// A roll call in which the trace only stands.
    Close(Instant),
    Answer {
        host: usize,
        losses: Losses,
        is_hit: bool,
        is_unpinned: bool,
        has_nothing_new: bool,
    },
    /// Stores a revision, and starts a new collection that has yet to read it.
    Seal,
    ReadStore,
}

/// What the revisions so far have stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Stored {
    layers: Vec<Facts>,
    search: Option<Search>,
    leads: Vec<Lead>,
    born_at: Instant,
    changed_at: Instant,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Collector {
    /// The truth about what has arrived, in this revision or an earlier one. The proof never sees it.
    pub collected: Records,
    facts: Facts,
    pub leads: [Lead; HOSTS],
    born_at: Instant,
    changed_at: Instant,
    /// The first moment after the last roll call. The proof compares a fact's arrival with nothing else.
    now: Instant,
    pub roll: Option<RollCall>,
    named: Option<RollCall>,
    stored: Stored,
    /// The hosts of which the store is known to have a piece.
    is_stored: [bool; HOSTS],
    /// The hosts that have claimed what they could not pin.
    is_unpinned: [bool; HOSTS],
}

pub fn host_id(host: usize) -> HostId {
    HostId(host as u64 + 1)
}

/// All the calls of a visit share one span, so that they cannot be told apart by their parent.
fn span_of(visit: usize) -> u64 {
    100 + visit as u64
}

fn through_the_store<T: Serialize + DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes(&postcard::to_allocvec(value).unwrap()).unwrap()
}

impl Collector {
    pub fn new() -> Self {
        Self {
            collected: 0,
            facts: Facts::default(),
            leads: std::array::from_fn(|host| Lead::new(host_id(host))),
            born_at: TRIGGERED_AT,
            changed_at: Instant::START,
            now: Instant::START,
            roll: None,
            named: None,
            stored: Stored { born_at: TRIGGERED_AT, ..Stored::default() },
            is_stored: [false; HOSTS],
            is_unpinned: [false; HOSTS],
        }
    }

    pub fn judge(&self, request: &Request, bug: Option<Bug>) -> Verdict {
        let is_off_route = |_: HostId, calls: &[&Sent]| {
            let reaches = |&visit: &usize| calls.iter().any(|call| call.span == span_of(visit));
            bug == Some(Bug::RouteIsFalse) || request.routes.is_some_and(|callers| !callers.iter().any(reaches))
        };
        let look_back = Micros(if bug == Some(Bug::NoLookBack) { 0 } else { TRIGGERED_AT.0 });
        let case = Case {
            facts: &self.facts,
            changed_at: self.changed_at,
            born_at: self.born_at,
            began_by: self.born_at,
            newcomers_since: self.born_at,
            before_birth: Since { lost: self.born_at - 2 * look_back, forgot: self.born_at - look_back },
            began_inside: false,
            is_stock_entry_dated: false,
            earlier: self.stored.search.as_ref(),
            roll: self.roll.as_ref(),
            named: self.named.as_ref(),
            all_calls_direct: request.all_calls_direct,
            is_off_route: &is_off_route,
        };
        case.judge(self.leads.iter())
    }

    pub fn take(&mut self, input: Input, request: &Request, bug: Option<Bug>) {
        match input {
            Input::Piece(host, piece, pool_losses) => self.take_piece(host, piece, pool_losses, request, bug),
            Input::Ask(at) | Input::Close(at) => {
                self.named = self.roll.take().filter(|_| input == Input::Close(at));
                let roster = (0..HOSTS - usize::from(bug == Some(Bug::RosterLacksAHost))).map(host_id);
                (self.roll, self.now) = (Some(RollCall::new(at, roster)), at + Micros(1));
            }
            Input::Answer { host, losses, is_hit, is_unpinned, has_nothing_new } => {
                if is_hit && bug != Some(Bug::AnswerHidesRecords) {
                    self.is_unpinned[host] |= is_unpinned;
                    match is_unpinned && bug != Some(Bug::EvictedClaimCountsAsPin) {
                        true => self.leads[host].claim_unpinned(losses.epoch.into()),
                        false => self.leads[host].claim(losses.epoch.into()),
                    }
                }
                let told =
                    |at: Option<u8>, hidden_by| at.filter(|_| bug != Some(hidden_by)).map(|at| Instant(at.into()));
                let answer = Answer {
                    epoch_tag: losses.epoch.into(),
                    former_epoch_tags: (0..losses.epoch.into()).collect(),
                    pool_lost_at: told(losses.pool_lost_at, Bug::AnswerHidesLostPool),
                    first_pool_at: None,
                    dropped_at: told(losses.dropped_at, Bug::AnswerHidesDrop),
                    forgot_at: told(losses.forgot_at, Bug::AnswerHidesForgetting),
                    vanished_at: told(losses.vanished_at, Bug::AnswerHidesVanishing),
                    joined_at: None,
                    unbroken_since: None,
                    has_nothing_new,
                    has_said_goodbye: false,
                    has_stock_sdk: request.stock_host == Some(host) && bug != Some(Bug::AnswerHidesStockSdk),
                };
                self.roll.as_mut().expect("it was asked").hear(host_id(host), answer);
            }
            Input::Seal => self.seal(request, bug),
            Input::ReadStore => self.read_store(),
        }
    }

    fn seal(&mut self, request: &Request, bug: Option<Bug>) {
        let verdict = self.judge(request, bug);
        let mut layers = std::mem::take(&mut self.stored.layers);
        layers.push(through_the_store(&*self.facts.above(layers.len() as u32)));
        let is_kept = |lead: &&Lead| verdict.open.iter().any(|open| open.named_host() == Some(lead.host()));
        let mut stored = Stored {
            layers,
            search: through_the_store(&verdict.search),
            leads: self.leads.iter().filter(is_kept).map(through_the_store).collect(),
            born_at: self.born_at,
            changed_at: self.changed_at,
        };
        match bug {
            Some(Bug::RevisionDropsLeads) => stored.leads.clear(),
            Some(Bug::RevisionDropsDoubts) => stored.search.iter_mut().for_each(|search| search.doubts.clear()),
            _ => {}
        }
        *self = Self { collected: self.collected, now: self.now, stored, ..Self::new() };
    }

    fn read_store(&mut self) {
        let mut stored = Facts::default();
        for (layer, facts) in (1..).zip(&self.stored.layers) {
            stored.add_layer(layer, facts.clone());
            self.facts.add_layer(layer, facts.clone());
        }
        stored.tidy();
        self.facts.tidy();
        self.born_at = self.born_at.min(self.stored.born_at);
        self.changed_at = if self.facts.weight() > stored.weight() { self.now } else { self.stored.changed_at };
        for (lead, is_stored) in self.leads.iter_mut().zip(&mut self.is_stored) {
            *is_stored = stored.has_host(lead.host());
            if *is_stored {
                lead.excuse_eviction();
            }
            self.stored
                .leads
                .iter()
                .find(|old| old.host() == lead.host())
                .into_iter()
                .for_each(|&old| lead.absorb(old));
        }
        self.stored.leads.clear();
    }

    fn take_piece(&mut self, host: usize, piece: Piece, pool_losses: PoolLosses, request: &Request, bug: Option<Bug>) {
        let (lead, weight) = (&mut self.leads[host], self.facts.weight());
        // Only a later roll call shows whether a host whose claim comes to nothing has forgotten the trace.
        if std::mem::take(&mut self.is_unpinned[host]) && piece.records == 0 && !piece.has_evicted {
            self.changed_at = self.now;
        }
        match (piece.has_more && bug != Some(Bug::PieceHidesItsRest), bug) {
            (true, _) => lead.claim(piece.epoch.into()),
            (false, Some(Bug::NewPoolAnswersForOld)) => (0..=piece.epoch).for_each(|epoch| lead.read(epoch.into())),
            (false, _) => lead.read(piece.epoch.into()),
        }
        if piece.has_evicted && bug != Some(Bug::PieceHidesEviction) {
            if self.is_stored[host] { lead.evict_after_storing() } else { lead.evict() }
        }
        let delay = Micros((bug == Some(Bug::PieceIsDatedLate)).into());
        self.born_at = piece.began_at.map_or(self.born_at, |at| self.born_at.min(at + 100 * delay));
        self.collected |= piece.records;
        for record in request.list(piece.records) {
            self.read(record, piece, pool_losses, request, bug);
        }
        self.facts.tidy();
        if self.facts.weight() > weight && bug != Some(Bug::OldRollCallCounts) {
            self.changed_at = self.now;
        }
    }

    fn read(&mut self, record: &Record, piece: Piece, pool_losses: PoolLosses, request: &Request, bug: Option<Bug>) {
        let id = VisitId { host: host_id(request.hosts[record.visit]), id: record.visit as u64 + 1 };
        // A crumb names the pool that its host had when the other visit last did something.
        let mut crumb_of = |visit: usize| {
            let before = request.records.iter().rfind(|other| other.visit == visit && other.step < record.step);
            let (host, step) = (request.hosts[visit], before.expect("the visit has begun").step);
            let epoch_tag = (pool_losses[host] & ((2 << step) - 1)).count_ones();
            self.leads[host].name(epoch_tag);
            Crumb { host: host_id(host), epoch_tag }
        };
        let call_id = |visit, number| Some(CallId { span: span_of(visit), number });
        let mut visit = Visit { stream: u32::from(piece.stream) + 1, epoch_tag: piece.epoch.into(), ..Visit::new(id) };
        let mut call = Call { visit: id, number: 0, layer: FRESH, sent: None, reply: None };
        match record.op {
            Op::Begin(caller) => {
                let (parent_span, call, caller) = match caller {
                    Caller::None => (0, None, None),
                    Caller::Outside if bug == Some(Bug::OutsideParentIsIgnored) => (0, None, None),
                    Caller::Outside => (OUTSIDE_SPAN, None, None),
                    Caller::Forged(host) => {
                        self.leads[host].name(0);
                        let crumb = Crumb { host: host_id(host), epoch_tag: 0 };
                        (OUTSIDE_SPAN, Some(CallId { span: OUTSIDE_SPAN, number: 1 }), Some(crumb))
                    }
                    Caller::Call(from, number) => (span_of(from), call_id(from, number), Some(crumb_of(from))),
                    Caller::Stripped(from) => (span_of(from), None, None),
                    Caller::Through(from, number, hop) => (span_of(hop), call_id(from, number), Some(crumb_of(from))),
                };
                visit.begin = Some(Begin { parent_span, call, caller, is_receipt: false });
            }
            Op::Span => (visit.records, visit.spans) = (1, 1),
            Op::Send(number) | Op::Publish(number) => {
                let is_message = record.op == Op::Publish(number);
                (call.number, call.sent) =
                    (number, Some(Sent { span: span_of(record.visit), is_message, target: None }));
            }
            Op::Direct(number, replier) | Op::Proxied(number, replier) => {
                let is_direct = matches!(record.op, Op::Direct(..)) || bug == Some(Bug::ProxiedReplyIsDirect);
                let reply = Reply { has_trail: true, replier: Some(crumb_of(replier)), is_direct };
                (call.number, call.reply) = (number, Some(reply));
            }
            Op::Bare(number) => {
                (call.number, call.reply) = (number, Some(Reply { has_trail: false, replier: None, is_direct: false }));
            }
            Op::End => {
                let is_counted =
                    |other: &Record| other.visit == record.visit && !matches!(other.op, Op::Begin(_) | Op::End);
                let known = if bug == Some(Bug::EndCountsWhatArrived) { self.collected } else { Records::MAX };
                visit.end = Some((request.select(is_counted) & known).count_ones());
            }
            Op::Killed => visit.has_crashed = true,
            Op::Unseen => unreachable!("it writes no record"),
            Op::Export(parent) => {
                let (span, parent_span) = (span_of(record.visit), parent.map_or(0, span_of));
                let visit = VisitId { id: LOOSE_VISIT, ..id };
                return self.facts.marks.push(Mark {
                    visit,
                    hash: span,
                    span,
                    parent_span,
                    identity: None,
                    has_local_parent: false,
                    layer: FRESH,
                });
            }
        }
        if call.number != 0 {
            visit.records = 1;
            self.facts.calls.push(call);
        }
        self.facts.visits.push(visit);
    }
}
