//! What must be true of every verdict, and the search that tries it in every state.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use backtrail_proof::{Instant, Obligation};
use foldhash::HashSet;
use foldhash::quality::FixedState;

use crate::collector::host_id;
use crate::request::{Expected, HOSTS, Op, Records, moment};
use crate::world::{Move, State, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    /// The trace is complete, and a visit that began before the stated time is not whole.
    FalseComplete,
    /// Such a visit ran on a host that no open obligation names.
    HostNotNamed,
    /// The trace is complete only as of a time before some of its own records, which says too little.
    StaleComplete,
    /// Direct calls tie all the visits together, all are here, and something is still owed.
    ClosedIsIncomplete,
    /// No host has lost anything, and yet all their pieces and answers leave something owed.
    CannotComplete,
}

#[derive(Debug, Default)]
pub struct Report {
    pub states: u64,
    /// The states in which the trace is complete, by the number of revisions stored before.
    pub complete: [u64; 3],
    /// The first violation, and the shortest way to it.
    pub violation: Option<(Violation, String)>,
}

/// The truth about one visit.
struct TrueVisit {
    host: usize,
    began_at: Instant,
    /// `None` if it never ends.
    records: Option<Records>,
}

pub fn explore(mut world: World) -> Report {
    let request = world.request.clone();
    let true_visit = |(visit, &host)| {
        let has_end =
            request.select(|record| record.visit == visit && matches!(record.op, Op::End | Op::Export(_))) != 0;
        let records = has_end.then(|| request.select(|record| record.visit == visit && record.op != Op::Unseen));
        TrueVisit { host, began_at: moment(request.first(visit).step), records }
    };
    let visits: Vec<TrueVisit> = request.hosts.iter().enumerate().map(true_visit).collect();
    let (mut report, mut seen, mut moves) = (Report::default(), HashSet::default(), Vec::new());
    // For each state that was found, the state before it and which of that one's moves led here.
    let mut ways: Vec<(u32, u8)> = vec![(0, 0)];
    let mut queue = VecDeque::from([State::default()]);
    while let Some(state) = queue.pop_front() {
        let place = report.states as u32;
        report.states += 1;
        report.complete[usize::from(state.revisions)] += u64::from(is_complete(&world, &state));
        if let Some(violation) = check_truth(&world, &state, &visits).or_else(|| check_progress(&mut world, state)) {
            report.violation = Some((violation, describe(&mut world, &ways, place)));
            break;
        }
        world.moves(&state, &mut moves);
        for (choice, next) in (0..).zip(moves.drain(..)) {
            let next = world.after(state, next);
            if seen.insert(FixedState::default().hash_one(next)) {
                ways.push((place, choice));
                queue.push_back(next);
            }
        }
    }
    report
}

fn is_complete(world: &World, state: &State) -> bool {
    world.collectors[state.collector as usize].1.open.is_empty()
}

fn check_truth(world: &World, state: &State, visits: &[TrueVisit]) -> Option<Violation> {
    let (collector, verdict) = &world.collectors[state.collector as usize];
    // A verdict that needed no search speaks for all time.
    let as_of = verdict.search.as_ref().map_or(Instant::MAX, |search| search.until);
    let is_whole = |visit: &TrueVisit| visit.records.is_some_and(|records| records & !collector.collected == 0);
    let is_named = |host| {
        verdict.open.iter().any(|open| match *open {
            Obligation::NoMore(named, _) | Obligation::Counts(named) => named == host,
            _ => open.named_host() == Some(host),
        })
    };
    let unnamed = |visit: &TrueVisit| visit.began_at < as_of && !is_whole(visit) && !is_named(host_id(visit.host));
    if visits.iter().any(unnamed) {
        return Some(if verdict.open.is_empty() { Violation::FalseComplete } else { Violation::HostNotNamed });
    }
    let newest = world.request.list(collector.collected).last();
    if verdict.open.is_empty() && newest.is_some_and(|record| as_of <= moment(record.step)) {
        return Some(Violation::StaleComplete);
    }
    let is_all_here = || {
        let is_read =
            |visit: &TrueVisit| !state.is_harmed[visit.host] && collector.leads[visit.host].unread().is_none();
        visits.iter().all(|visit| is_whole(visit) && is_read(visit)) && state.hosts.iter().all(|host| !host.has_news())
    };
    (world.bug.is_none() && world.request.expected == Expected::Closed && !verdict.open.is_empty() && is_all_here())
        .then_some(Violation::ClosedIsIncomplete)
}

/// However the collection has gone so far, it ends complete once every host has sent its piece and answered. A planted
/// bug is not excused by failing here: it must show in a false verdict.
fn check_progress(world: &mut World, mut state: State) -> Option<Violation> {
    if world.bug.is_some()
        || world.request.expected == Expected::Incomplete
        || state.steps < world.request.steps
        || state.is_harmed.contains(&true)
    {
        return None;
    }
    let closes = world.scope.closes;
    for host in 0..HOSTS {
        state = world.after(state, Move::Send(host, state.hosts[host].unsent()));
    }
    state = world.after(state, Move::Ask(0));
    // An alert may be for a record that has been sent since, which the next piece shows.
    for host in (0..HOSTS).filter(|_| closes) {
        state = world.after(state, Move::Send(host, 0));
    }
    (!is_complete(world, &state)).then_some(Violation::CannotComplete)
}

fn describe(world: &mut World, ways: &[(u32, u8)], place: u32) -> String {
    let places = std::iter::successors(Some(place), |&place| Some(ways[place as usize].0));
    let choices: Vec<u8> = places.take_while(|&place| place != 0).map(|place| ways[place as usize].1).collect();
    let (mut state, mut path) = (State::default(), Vec::new());
    for &choice in choices.iter().rev() {
        let mut moves = Vec::new();
        world.moves(&state, &mut moves);
        path.push(moves[usize::from(choice)]);
        state = world.after(state, moves[usize::from(choice)]);
    }
    format!("{}: {path:?} gives {:?}", world.request.name, world.collectors[state.collector as usize].1)
}
