//! The states of one request's world, and every move between them.
//!
//! No move is ever forced. So a host that has a piece to send or a roll call to answer may be silent for any time.

use std::rc::Rc;

use backtrail_proof::Verdict;
use foldhash::HashMap;

use crate::collector::{Collector, Input, PoolLosses, host_id};
use crate::hosts::Host;
use crate::request::{HOSTS, Op, Records, Request, moment};
use crate::{ANY, Bug, Scope};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub steps: u8,
    pub now: u8,
    pub hosts: [Host; HOSTS],
    pool_losses: PoolLosses,
    /// A place in [`World::collectors`].
    pub collector: u32,
    pub revisions: u8,
    roll_calls: u8,
    faults: u8,
    silences: u8,
    overlaps: u8,
    /// The collection has moved since the request last did, and has not been sealed.
    is_collecting: bool,
    /// The hosts that have lost anything since the request began.
    pub is_harmed: [bool; HOSTS],
}

#[derive(Clone, Copy, Debug)]
pub enum Move {
    /// The request takes its next step, and a full ring drops these records of it.
    Step(Records),
    Send(usize, Records),
    /// A roll call, which all but these hosts, as bits, answer at once.
    Ask(u8),
    Answer(usize),
    Seal,
    /// The same, but no host hears that its piece is stored.
    SealUnheard,
    /// The same, and the next collection gets this host's piece before it has read the store.
    SealThenSend(usize),
    LosePool(usize),
    Vanish(usize),
    Evict(usize, Records),
    Forget(usize),
    Reconnect(usize),
    /// The host sends a piece that is already stored.
    Repeat(usize),
}

pub struct World {
    pub request: Request,
    pub scope: Scope,
    pub bug: Option<Bug>,
    /// Many states share a collector, so each is kept, moved and judged once.
    pub collectors: Vec<(Rc<Collector>, Verdict)>,
    places: HashMap<Rc<Collector>, u32>,
    successors: HashMap<(u32, Input), u32>,
    /// The host and the records of each step.
    steps: Vec<(usize, Records)>,
}

impl World {
    pub fn new(request: Request, scope: Scope, bug: Option<Bug>) -> Self {
        let step = |step| {
            let first = request.records.iter().find(|record| record.step == step).expect("no step is empty");
            (request.hosts[first.visit], request.select(|record| record.step == step && record.op != Op::Unseen))
        };
        let steps = (0..request.steps).map(step).collect();
        let (collectors, places, successors) = Default::default();
        let mut world = Self { request, scope, bug, collectors, places, successors, steps };
        world.place(Collector::new());
        world
    }

    fn place(&mut self, collector: Collector) -> u32 {
        *self.places.entry(Rc::new(collector)).or_insert_with_key(|collector| {
            self.collectors.push((Rc::clone(collector), collector.judge(&self.request, self.bug)));
            self.collectors.len() as u32 - 1
        })
    }

    fn tell(&mut self, state: &mut State, input: Input) {
        state.is_collecting = self.scope.overlaps != ANY;
        let key = (state.collector, input);
        state.collector = self.successors.get(&key).copied().unwrap_or_else(|| {
            let mut collector = Collector::clone(&self.collectors[state.collector as usize].0);
            collector.take(input, &self.request, self.bug);
            let place = self.place(collector);
            self.successors.insert(key, place);
            place
        });
    }

    pub fn moves(&self, state: &State, moves: &mut Vec<Move>) {
        let (collector, verdict) = &self.collectors[state.collector as usize];
        let may_fail = state.faults < self.scope.faults;
        let (done, to_come) = self.steps.split_at(state.steps.into());
        if let Some(&(_, records)) = to_come.first()
            && (!state.is_collecting || state.overlaps < self.scope.overlaps)
        {
            moves.push(Move::Step(0));
            let single = (0..Records::BITS).map(|place| 1 << place & records).filter(|&one| one != 0 && one != records);
            moves.extend(single.chain([records]).filter(|&dropped| may_fail && dropped != 0).map(Move::Step));
        }
        if state.steps > 0 && state.roll_calls < self.scope.roll_calls {
            moves.extend(
                (0..1u8 << HOSTS)
                    .filter(|late| late.count_ones() <= (self.scope.silences - state.silences).into())
                    .map(Move::Ask),
            );
        }
        let is_last = state.revisions + 1 == self.scope.revisions;
        let may_seal = !is_last && collector.collected != 0 && (collector.roll.is_some() || verdict.open.is_empty());
        let may_revise = may_seal && may_fail;
        moves.extend(may_seal.then_some(Move::Seal));
        moves.extend(may_revise.then_some(Move::SealUnheard));
        for (index, host) in state.hosts.iter().enumerate() {
            let is_awaited = collector.roll.as_ref().is_some_and(|roll| roll.awaits(host_id(index)));
            moves.extend(is_awaited.then_some(Move::Answer(index)));
            if host.losses.vanished_at.is_some() {
                continue;
            }
            let unsent = host.unsent();
            if host.has_news() || collector.leads[index].unread().is_some() {
                moves.push(Move::Send(index, unsent));
            }
            moves.extend((host.evicted != 0 && !host.is_pinned).then_some(Move::Forget(index)));
            if !may_fail {
                continue;
            }
            moves.extend((unsent != 0 && !host.has_news()).then_some(Move::Repeat(index)));
            moves.extend(prefixes(unsent).map(|part| Move::Send(index, part)));
            moves.extend((may_revise && host.held | host.evicted != 0).then_some(Move::SealThenSend(index)));
            moves.extend((host.sent != 0 || host.is_covered).then_some(Move::Reconnect(index)));
            moves.extend((state.pool_losses[index] >> state.steps == 0).then_some(Move::LosePool(index)));
            // A host outside the roster is beyond the proof, so one that has left it serves no more.
            moves.extend((host.held != 0 && to_come.iter().all(|step| step.0 != index)).then_some(Move::Vanish(index)));
            let oldest = done.iter().map(|step| step.1 & host.held).find(|&records| records != 0);
            moves.extend(oldest.map(|records| Move::Evict(index, records)));
            moves.extend(oldest.filter(|&records| records != host.held).map(|_| Move::Evict(index, host.held)));
        }
    }

    pub fn after(&mut self, mut state: State, next: Move) -> State {
        let mut harm = None;
        match next {
            Move::Step(dropped) => {
                state.overlaps += u8::from(std::mem::take(&mut state.is_collecting));
                let (index, records) = self.steps[usize::from(state.steps)];
                (state.now, state.steps) = (moment(state.steps).0 as u8, state.steps + 1);
                state.hosts[index].write(records & !dropped);
                if dropped != 0 {
                    (state.hosts[index].losses.dropped_at, harm) = (Some(state.now), Some(index));
                }
            }
            Move::Send(index, records) => {
                state.faults += u8::from(records != state.hosts[index].unsent());
                self.send(&mut state, index, records);
            }
            Move::Repeat(index) => {
                state.faults += 1;
                return self.after(state, Move::Send(index, state.hosts[index].unsent()));
            }
            Move::Ask(late) => {
                (state.now, state.roll_calls) = (state.now + 2, state.roll_calls + 1);
                state.silences += if self.scope.silences == ANY { 0 } else { late.count_ones() as u8 };
                let asked_at = backtrail_proof::Instant((state.now - 1).into());
                let is_closing = self.scope.closes && state.roll_calls == 2;
                self.tell(&mut state, if is_closing { Input::Close(asked_at) } else { Input::Ask(asked_at) });
                let prompt = (0..HOSTS).filter(|index| late >> index & 1 == 0);
                return prompt.fold(state, |state, index| self.after(state, Move::Answer(index)));
            }
            Move::Answer(index) => self.answer(&mut state, index),
            Move::Seal | Move::SealUnheard | Move::SealThenSend(_) => {
                self.tell(&mut state, Input::Seal);
                state.hosts.iter_mut().for_each(|host| host.release(matches!(next, Move::Seal)));
                (state.revisions, state.roll_calls) = (state.revisions + 1, 0);
                state.faults += u8::from(!matches!(next, Move::Seal));
                if let Move::SealThenSend(index) = next {
                    let records = state.hosts[index].unsent();
                    self.send(&mut state, index, records);
                }
                self.tell(&mut state, Input::ReadStore);
                state.is_collecting = false;
            }
            Move::LosePool(index) => {
                state.hosts[index].lose_pool(state.now);
                state.pool_losses[index] |= 1 << state.steps;
                harm = Some(index);
            }
            Move::Vanish(index) => {
                state.hosts[index].vanish(state.now);
                harm = Some(index);
            }
            Move::Evict(index, records) => {
                state.hosts[index].evict(records);
                harm = Some(index);
            }
            Move::Forget(index) => state.hosts[index].forget(&self.request),
            Move::Reconnect(index) => {
                state.hosts[index].reconnect(self.bug);
                state.faults += 1;
            }
        }
        if let Some(index) = harm {
            state.faults += 1;
            state.is_harmed[index] |= state.steps > 0 || !self.request.has_root();
        }
        state
    }

    fn answer(&mut self, state: &mut State, index: usize) {
        let host = &mut state.hosts[index];
        let is_covered = std::mem::replace(&mut host.is_covered, self.scope.closes && state.roll_calls == 1);
        let has_alert = std::mem::take(&mut host.has_alert) && self.bug != Some(Bug::AlertIsLost);
        let (losses, is_hit) = (host.losses, if is_covered { has_alert } else { host.has_news() });
        // A host that has evicted all of a trace remembers only its hash, and cannot pin that.
        let is_unpinned = is_hit && !is_covered && host.held == 0;
        host.is_pinned |= is_hit && !is_unpinned;
        let has_nothing_new = is_covered && (!has_alert || self.bug == Some(Bug::AlertingHostMayForget));
        self.tell(state, Input::Answer { host: index, losses, is_hit, is_unpinned, has_nothing_new });
    }

    fn send(&mut self, state: &mut State, index: usize, records: Records) {
        let piece = state.hosts[index].send(records, &self.request);
        let input = Input::Piece(index, piece, state.pool_losses);
        self.tell(state, input);
    }
}

/// Each way to send some of these records first, and the rest later.
fn prefixes(records: Records) -> impl Iterator<Item = Records> {
    let places = (0..Records::BITS).filter(move |place| records >> place & 1 == 1);
    places.skip(1).map(move |place| records & ((1 << place) - 1))
}
