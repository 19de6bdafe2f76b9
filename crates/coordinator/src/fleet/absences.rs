//! Stored traces that [rulings](crate::rulings) cannot settle, and that are to be judged again one by one.
//!
//! A returning host offers what it holds of the last minutes' rounds by itself. Revisits bring its "no", its word that it
//! has evicted the trace, and its pieces of older traces. They take the room that no other trace wants.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use backtrail_model::ruling::Decree;
use backtrail_model::{Awaits, Crumb, Doubt, HostId, RosterEntry, TraceId};
use backtrail_wire::link::ToAgent;
use backtrail_wire::store::Watched;
use foldhash::HashSet;

use super::inherited::watch_began_by;
use super::running::Running;
use super::{Fleet, Host, RemoteClock};
use crate::time::{DEADLINE, DELIVERY, Instant, Micros, SILENCE};

/// At 16 bytes each, 64 MB. Further traces keep their gaps, unless those of hosts that have expired can make way.
pub(super) const MOST_TRACES: usize = 4_000_000;
/// The hosts that have left whose traces are remembered. Most never return.
const MOST_DEPARTED: usize = 1024;
/// Past this many inherited traces, [futile](Absences::take_inherited) revisits get one in so many places.
const LONG_INHERITANCE: usize = 50_000;
const FUTILE_SHARE: usize = 16;
/// A revisit that could not be made is tried again after this long.
const RETRY: Micros = SILENCE.times(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Revisit {
    /// Ask the hosts that were silent.
    Silent,
    /// Extend the search to the present, since some host may have lost work that came during the watch.
    Search,
}

#[derive(Debug, Default)]
struct Waiting {
    traces: Vec<TraceId>,
    /// Since when some of the hosts have been back, though not all.
    partly_back_since: Option<Instant>,
}

/// The traces of one reading whose last seal so far waits for something.
#[derive(Debug, Default)]
pub(super) struct Unsettled {
    for_hosts: BTreeSet<TraceId>,
    /// Each with the end of its watch.
    for_exports: BTreeMap<TraceId, u64>,
}

#[derive(Debug, Default)]
pub(crate) struct Absences {
    /// By the hosts that they wait for, sorted. The traces of one storm share a few such lists.
    waiting: BTreeMap<Box<[HostId]>, Waiting>,
    /// The lists of one host that has left the fleet, which it may join again.
    departed: BTreeMap<HostId, Vec<TraceId>>,
    /// Newest last, and taken from there: hosts are likeliest to hold those still.
    due: Vec<TraceId>,
    /// For each kind of revisit: the traces, with the time from which each may be made, in order. A search may end a wrong
    /// `complete`, so searches have a bound of their own, and are not counted in `len`.
    timed: [VecDeque<(Instant, TraceId)>; 2],
    /// The searches that found no room.
    pub dropped_searches: u64,
    /// The same without the times. Each of a trace's hosts may ask for the same revisit.
    put_off: HashSet<(TraceId, Revisit)>,
    len: usize,
    /// The traces that dead coordinators sealed without some host. They have a bound of their own.
    inherited: BTreeSet<TraceId>,
    /// The hosts that have been silent ever since those were read.
    still_silent: Vec<HostId>,
    /// The traces that were sealed before a first export was due, by when they are to be judged again. Their gap is true, so
    /// they are not counted in `len`.
    unwaited: BTreeSet<(Instant, TraceId)>,
    pub running: Running,
}

impl Absences {
    pub(crate) fn remember(&mut self, hosts: Box<[HostId]>, traces: impl AsRef<[TraceId]>) {
        let kept = &traces.as_ref()[..traces.as_ref().len().min(MOST_TRACES.saturating_sub(self.len))];
        if !kept.is_empty() {
            self.waiting.entry(hosts).or_default().traces.extend(kept);
            self.len += kept.len();
        }
    }

    /// Has the revisit made after a short wait, unless the same one has yet to begin.
    pub(crate) fn put_off(&mut self, trace: TraceId, revisit: Revisit, now: Instant) {
        let is_search = revisit == Revisit::Search;
        if MOST_TRACES <= if is_search { self.searches() } else { self.len } {
            self.dropped_searches += u64::from(is_search && !self.put_off.contains(&(trace, revisit)));
        } else if self.put_off.insert((trace, revisit)) {
            self.timed[revisit as usize].push_back((now + RETRY, trace));
            self.len += usize::from(!is_search);
        }
    }

    pub(crate) fn searches(&self) -> usize {
        self.timed[Revisit::Search as usize].len()
    }

    /// Takes up to `most` revisits of one kind that were put off, and whose time has come.
    pub(crate) fn take_timed(&mut self, revisit: Revisit, now: Instant, most: usize) -> Vec<(TraceId, Revisit)> {
        let timed = std::iter::from_fn(|| self.timed[revisit as usize].pop_front_if(|(at, _)| *at <= now));
        let taken = Vec::from_iter(timed.take(most).map(|(_, trace)| (trace, revisit)));
        taken.iter().for_each(|revisit| _ = self.put_off.remove(revisit));
        taken
    }

    /// The end of a running visit may be among the records that the decree says a host has lost.
    pub(crate) fn note_decree(&mut self, decree: &Decree) {
        let lossy: BTreeSet<_> = decree.rulings.iter().filter_map(|ruling| ruling.change.added()).collect();
        self.judge_running(|pool| lossy.contains(&(pool.host, Doubt::Evicted)));
    }

    /// Only its pool offers the end of a running visit, so once that is gone nothing else would change the gap.
    fn note_lost_pools(&mut self, fleet: &Fleet) {
        self.judge_running(|pool| {
            fleet.get(pool.host).is_none_or(|host| host.has_lost(pool.epoch_tag) || host.departure.is_some())
        });
    }

    /// Makes due the traces with a running visit in the chosen pools.
    fn judge_running(&mut self, is_chosen: impl Fn(Crumb) -> bool) {
        let traces = self.running.take(is_chosen);
        self.len += traces.len();
        self.due.extend(traces);
    }

    pub(crate) fn await_export(&mut self, trace: TraceId, until: Instant) {
        self.unwaited.insert((until, trace));
        if self.unwaited.len() > MOST_TRACES {
            self.unwaited.pop_first();
        }
    }

    /// Takes up to `most` traces that were to be judged again during that time, oldest first.
    pub(crate) fn take_exported(
        &mut self,
        during: Range<Instant>,
        most: usize,
    ) -> impl Iterator<Item = (TraceId, Revisit)> {
        let due =
            self.unwaited.extract_if((during.start, TraceId::default())..(during.end, TraceId::default()), |_| true);
        due.take(most).map(|(_, trace)| (trace, Revisit::Silent))
    }

    /// Takes the next of the dead coordinators' seals, in the order of their commits.
    pub(super) fn note_inherited(&mut self, Watched { trace, watch, gone, .. }: &Watched, unsettled: &mut Unsettled) {
        let Unsettled { for_hosts, for_exports } = unsettled;
        gone.iter().for_each(|&host| self.remember([host].into(), [*trace]));
        match watch.awaits == Awaits::Host {
            true => self.inherited.len() + for_hosts.len() < MOST_TRACES && for_hosts.insert(*trace),
            false => for_hosts.remove(trace),
        };
        match watch.awaits == Awaits::Export {
            true => for_exports.insert(*trace, watch.until_unix_s),
            false => for_exports.remove(trace),
        };
    }

    /// A seal does not say here which hosts it waits for, so its trace is due at once. If they are still silent, that revisit
    /// remembers them.
    pub(super) fn inherit(&mut self, mut unsettled: Unsettled, fleet: &Fleet, store_clock: RemoteClock, now: Instant) {
        let due = |(trace, until_unix_s)| (watch_began_by(until_unix_s, store_clock, now) + DEADLINE, trace);
        self.unwaited.extend(unsettled.for_exports.into_iter().map(due));
        self.inherited.append(&mut unsettled.for_hosts);
        let silent = fleet.iter().filter(|(_, host)| host.departure.is_none() && fleet.is_silent(host, now));
        self.still_silent = silent.map(|(_, host)| host.id).collect();
    }

    /// A dead host is in doubt in every seal. While it stays silent, nearly every revisit of a long list would find just that,
    /// and cost a read and a roll call that a storm cannot spare.
    fn take_inherited(&mut self, fleet: &Fleet, now: Instant, most: usize) -> impl Iterator<Item = TraceId> {
        self.still_silent.retain(|&id| fleet.get(id).is_some_and(|host| fleet.is_silent(host, now)));
        let is_futile = !self.still_silent.is_empty() && self.inherited.len() > LONG_INHERITANCE && fleet.is_storm();
        std::iter::from_fn(|| self.inherited.pop_last()).take(if is_futile { most / FUTILE_SHARE } else { most })
    }

    /// Takes up to `most` revisits of traces whose silent hosts may answer now.
    pub(crate) fn take_due(&mut self, fleet: &mut Fleet, now: Instant, most: usize) -> Vec<(TraceId, Revisit)> {
        self.note_returns(fleet, now);
        self.note_lost_pools(fleet);
        self.ping_doubtful(fleet, now);
        self.make_room(fleet);
        let mut taken = self.take_timed(Revisit::Silent, now, most.div_ceil(2));
        let due = self.due.drain(self.due.len().saturating_sub(most - taken.len())..);
        taken.extend(due.map(|trace| (trace, Revisit::Silent)));
        self.len -= taken.len();
        taken.extend(self.take_inherited(fleet, now, most - taken.len()).map(|trace| (trace, Revisit::Silent)));
        taken
    }

    /// A list is due when all its hosts are back. When only some are, it waits a while for the others, so that a crowd
    /// which returns one by one does not cost each trace a revision for each host.
    fn note_returns(&mut self, fleet: &Fleet, now: Instant) {
        let is_back = |host: &Host| {
            let is_prompt = host.link.is_some() && !was_slow(host, fleet, now);
            is_prompt && host.departure.is_none() && host.rounds_unsent.is_empty() && !fleet.is_silent(host, now)
        };
        self.waiting.retain(|hosts, waiting| {
            let awaited = || hosts.iter().filter_map(|&id| fleet.get(id)).filter(|host| host.may_return());
            let is_any_back = awaited().any(is_back);
            waiting.partly_back_since = is_any_back.then(|| waiting.partly_back_since.unwrap_or(now));
            let are_all_back = || awaited().filter(|host| host.departure.is_none()).all(is_back);
            if waiting.partly_back_since.is_some_and(|since| now - since >= DELIVERY / 2 || are_all_back()) {
                self.due.append(&mut waiting.traces);
            } else if awaited().next().is_none() {
                let traces = std::mem::take(&mut waiting.traces);
                match hosts[..] {
                    [host] if !is_stand_in(host) => self.departed.entry(host).or_default().extend(traces),
                    _ => self.len -= traces.len(),
                }
            }
            !waiting.traces.is_empty()
        });
        let rejoined = self.departed.extract_if(.., |&id, _| fleet.get(id).is_some_and(is_back));
        self.due.extend(rejoined.flat_map(|(_, traces)| traces));
    }

    /// The last round trip of a host that has just resumed includes its absence, and on a quiet cluster no other follows.
    fn ping_doubtful(&self, fleet: &mut Fleet, now: Instant) {
        for &id in self.waiting.keys().flatten().chain(self.departed.keys()) {
            let is_doubtful = |&index: &_| was_slow(&fleet[index], fleet, now) && fleet[index].is_idle_since(now);
            if let Some(index) = fleet.find(id).filter(is_doubtful) {
                fleet.send(index, ToAgent::Ping);
            }
        }
    }

    /// Every trace lists a dead host until it is removed. The oldest of those make way for hosts that are likelier to return.
    fn make_room(&mut self, fleet: &Fleet) {
        let is_full = self.len >= MOST_TRACES - MOST_TRACES / 8;
        while (is_full || self.departed.len() > MOST_DEPARTED)
            && let Some((_, traces)) = self.departed.pop_first()
        {
            self.len -= traces.len();
        }
        if self.len < MOST_TRACES - MOST_TRACES / 8 {
            return;
        }
        let has_expired = |&id: &HostId| fleet.get(id).is_none_or(|host| host.departure.is_some());
        for (_, waiting) in self.waiting.iter_mut().filter(|(hosts, _)| hosts.iter().all(has_expired)) {
            self.len -= waiting.traces.drain(..waiting.traces.len() / 2).len();
            waiting.traces.shrink_to_fit();
        }
    }
}

fn is_stand_in(id: HostId) -> bool {
    id == HostId::of(RosterEntry::LEFT)
}

fn was_slow(host: &Host, fleet: &Fleet, now: Instant) -> bool {
    host.link.as_ref().is_some_and(|link| fleet.is_overdue(now - link.round_trip, now))
}

#[test]
fn a_revisit_that_many_hosts_ask_for_is_made_once_and_again_only_if_asked_for_afterwards() {
    let (mut absences, trace) = (Absences::default(), TraceId::default());
    for now in [Instant::START, Instant::START + DELIVERY] {
        (0..5).for_each(|_| absences.put_off(trace, Revisit::Search, now));
        assert_eq!(absences.take_timed(Revisit::Search, now + RETRY, 100), [(trace, Revisit::Search)]);
    }
}
