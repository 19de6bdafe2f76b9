//! Tells agents whether the requests above their [suspects](backtrail_wire::ancestry) were healthy.
//!
//! A suspect is no trace: it has no ticket, takes no place in the queue, and never reaches the store. It waits until the
//! exports are due, and then has up to three *looks*, which end at the first that proves anything:
//!
//! | look | asks | when |
//! | --- | --- | --- |
//! | [`Stage::Usual`] | The hosts that usually have its operation's ancestors | The exports are due |
//! | [`Stage::Wide`] | Every host | At once after that |
//! | [`Stage::Last`] | Every host, if the request may still have been running | As late as the promised 10 s allow |
//!
//! An export delay that leaves no time for that [puts off](lateness) all three.

mod census;
mod chain;
mod lists;
mod upstream;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use backtrail_model::{Class, Epoch, Fingerprint, HostId, TraceId, Trigger, TriggerId};
use backtrail_wire::ancestry::{
    ANSWERED_MS, Finding, FromHost, Health, HeldTrigger, PRESUMING_VERSION, Position, Suspect, ToHost,
};
use backtrail_wire::fingerprints::Fingerprints;
use backtrail_wire::link::ToAgent;
use foldhash::{HashMap, HashSet};

use self::census::Census;
use self::chain::Tree;
use self::lists::Lists;
use self::upstream::Upstream;
use crate::fleet::Fleet;
use crate::ids::HostIndex;
use crate::time::{HORIZON, Instant, LAST_CALL, LONGEST_ROUND_INTERVAL, Micros, STALL, millis, next_beat};
use crate::trace::Common;

const BEAT: Micros = LONGEST_ROUND_INTERVAL;
/// A trace that fires after a look at this time still gets its last call on time.
const LATEST_FIRST_LOOK: Micros = LAST_CALL.minus(BEAT).minus(BEAT);
const LAST_LOOK: Micros = millis(ANSWERED_MS).minus(millis(600));
/// In about 150 MB. Further suspects are answered at once, as unproven.
const MOST_CASES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Usual,
    Wide,
    Last,
}

#[derive(Debug)]
struct Case {
    suspect: Suspect,
    origin: HostId,
    epoch: Epoch,
    /// Of the origin's link. On any other link it has sent the suspect again.
    generation: u32,
    came_at: Instant,
    stage: Stage,
    /// The list in which hosts witness its trigger.
    list: Option<u64>,
}

impl Case {
    fn key(&self) -> (HostId, u32, u64) {
        (self.origin, self.generation, self.suspect.number)
    }

    fn fingerprint(&self) -> Fingerprint {
        Fingerprint(self.suspect.fingerprint)
    }
}

#[derive(Debug)]
struct Look {
    asked_at: Instant,
    cases: Vec<Case>,
    trees: HashMap<u64, Tree>,
    awaited: BTreeSet<HostId>,
    /// Some host is within reach and could not be asked.
    is_partial: bool,
}

/// A trigger that is not dismissed, and whose agent may never fire it.
#[derive(Debug)]
pub(crate) struct Orphan {
    pub trace: TraceId,
    pub trigger: Trigger,
    pub fired_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Ancestry {
    /// The hosts that answer looks, each with that link's generation.
    ready: BTreeMap<HostId, u32>,
    /// By the beat of their next look.
    waiting: BTreeMap<Instant, Vec<Case>>,
    looks: BTreeMap<u64, Look>,
    next_look: u64,
    cases: usize,
    /// The origin, link and number of each suspect with a trigger that has yet to fire.
    unfired: HashSet<(HostId, u32, u64)>,
    /// For readers, how many triggers each trace may yet get. One that was not dismissed counts until its offer has come.
    pending: HashMap<TraceId, u32>,
    /// Those that were not dismissed, each with when its offer has come. The origin may be lost before it fires.
    firing: VecDeque<(Instant, Case)>,
    lists: Lists,
    /// As in [`ToHost::CalledFromInside`].
    false_entries: BTreeSet<u32>,
    findings: BTreeMap<HostId, Vec<Finding>>,
    upstream: Upstream,
    census: Census,
    beat_at: Instant,
    pub suspects: u64,
    pub wide_looks: u64,
}

impl Ancestry {
    pub(crate) fn is_pending(&self, trace: TraceId) -> bool {
        self.pending.contains_key(&trace)
    }

    pub(crate) fn take(&mut self, host: HostIndex, message: FromHost, common: &mut Common) {
        let (id, generation) = (common.fleet[host].id, common.fleet[host].generation);
        match message {
            FromHost::Ready => {
                self.ready.insert(id, generation);
                self.lists.greeting().into_iter().for_each(|message| _ = self.send(id, message, &mut common.fleet));
            }
            FromHost::Suspects(suspects) => suspects.into_iter().for_each(|it| self.open(host, it, common)),
            FromHost::Census(tallies) => tallies.into_iter().for_each(|it| self.census.add(id, it, common.now)),
            FromHost::Fired(numbers) => {
                numbers.into_iter().for_each(|number| _ = self.unfired.remove(&(id, generation, number)))
            }
            FromHost::Outlines { look, outlines } => {
                let Some(look) = self.looks.get_mut(&look).filter(|look| look.awaited.contains(&id)) else { return };
                look.awaited.remove(&id);
                for outline in outlines {
                    if let Some(tree) = look.trees.get_mut(&outline.fingerprint) {
                        tree.add(id, outline);
                    }
                }
            }
        }
    }

    fn open(&mut self, host: HostIndex, suspect: Suspect, common @ Common { fleet, now, .. }: &Common) {
        let host = &fleet[host];
        self.suspects += 1;
        if self.cases >= MOST_CASES || suspect.fingerprint >> (8 * Fingerprint::BYTES) != 0 {
            let finding =
                Finding { number: suspect.number, health: Health::Unproven, position: None, is_presumed: false };
            return self.findings.entry(host.id).or_default().push(finding);
        }
        if let Some(HeldTrigger { trace, .. }) = suspect.trigger {
            self.unfired.insert((host.id, host.generation, suspect.number));
            *self.pending.entry(trace).or_default() += 1;
        }
        let list =
            suspect.trigger.map(|_| self.lists.enter(Fingerprint(suspect.fingerprint), !suspect.is_usually_inner));
        let came_at = *now - millis(suspect.waited_ms.into());
        let stage = if suspect.is_usually_inner { Stage::Usual } else { Stage::Wide };
        let (origin, epoch, generation) = (host.id, host.info.epoch, host.generation);
        self.cases += 1;
        self.wait(
            Case { suspect, origin, epoch, generation, came_at, stage, list },
            came_at + export_delay(common).min(LATEST_FIRST_LOOK) + lateness(common),
        );
    }

    fn wait(&mut self, case: Case, until: Instant) {
        self.waiting.entry(next_beat(until - Micros(1), BEAT)).or_default().push(case);
    }

    pub(crate) fn tick(&mut self, common: &mut Common) -> Vec<Orphan> {
        let (now, mut orphans) = (common.now, Vec::new());
        let is_beat = now >= self.beat_at;
        let has_ended = |_: &u64, look: &mut Look| {
            let is_out_of_reach = |&id: &HostId| common.fleet.get(id).is_none_or(|host| host.link.is_none());
            look.awaited.is_empty()
                || is_beat && (common.fleet.is_overdue(look.asked_at, now) || look.awaited.iter().all(is_out_of_reach))
        };
        for (_, look) in Vec::from_iter(self.looks.extract_if(.., has_ended)) {
            // A host counts as silent only while it owes a pong.
            for host in Vec::from_iter(look.awaited.iter().filter_map(|&id| common.fleet.find(id))) {
                common.fleet.send(host, ToAgent::Ping);
            }
            self.conclude(look, common);
        }
        for (id, findings) in std::mem::take(&mut self.findings) {
            let fires = findings.iter().any(|finding| finding.health != Health::Healthy);
            self.send(id, ToHost::Findings(findings), &mut common.fleet);
            common.fleet.find(id).filter(|_| fires).into_iter().for_each(|host| common.fleet.send(host, ToAgent::Ping));
        }
        if is_beat {
            self.beat_at = next_beat(now, BEAT);
            self.adopt_unfired(common, &mut orphans);
            self.beat(common);
        }
        orphans
    }

    fn adopt_unfired(&mut self, common: &Common, orphans: &mut Vec<Orphan>) {
        for (_, case) in &self.firing {
            if self.unfired.contains(&case.key())
                && let Some(orphan) = orphan(case, common)
            {
                self.unfired.remove(&case.key());
                orphans.push(orphan);
            }
        }
    }

    fn beat(&mut self, common: &mut Common) {
        let now = common.now;
        while let Some((_, case)) = self.firing.pop_front_if(|(until, _)| *until <= now) {
            match self.has_fired(&case) || is_in_its_origins_hands(&case, common) {
                true => self.close(&case),
                false => self.firing.push_back((now + STALL, case)),
            }
        }
        self.upstream.forget_old(now);
        self.ready.retain(|&id, _| common.fleet.find(id).is_some());
        let mut news =
            self.lists.news(common.store_clock.remote_us(now, now), lateness(common).0.unsigned_abs().div_ceil(1000));
        if !self.false_entries.is_empty() {
            news.push(ToHost::CalledFromInside(std::mem::take(&mut self.false_entries).into_iter().collect()));
        }
        for message in news {
            self.ready.keys().for_each(|&id| _ = self.send(id, message.clone(), &mut common.fleet));
        }
        let (mut usual, mut wide) = (Vec::new(), Vec::new());
        for (_, cases) in Vec::from_iter(self.waiting.extract_if(..=now, |_, _| true)) {
            for mut case in cases {
                if self.has_fired(&case) {
                    self.close(&case);
                    continue;
                }
                if case.stage == Stage::Usual && !self.upstream.will_do(case.suspect.operation) {
                    case.stage = Stage::Wide;
                }
                if case.stage == Stage::Usual { &mut usual } else { &mut wide }.push(case);
            }
        }
        self.look_at_usual_hosts(usual, common);
        let (chosen, strays) = self.census.due(export_delay(common), now);
        self.look_at_all_hosts(wide, chosen, common);
        strays.into_iter().for_each(|(id, strays)| _ = self.send(id, ToHost::Strays(strays), &mut common.fleet));
    }

    fn has_fired(&self, case: &Case) -> bool {
        case.suspect.trigger.is_some() && !self.unfired.contains(&case.key())
    }

    fn look_at_usual_hosts(&mut self, mut cases: Vec<Case>, common: &mut Common) {
        cases.sort_by_key(|case| case.suspect.operation);
        let mut by_host: BTreeMap<HostId, Vec<Fingerprint>> = BTreeMap::new();
        for alike in cases.chunk_by(|one, other| one.suspect.operation == other.suspect.operation) {
            for host in self.upstream.hosts(alike[0].suspect.operation) {
                by_host.entry(host).or_default().extend(alike.iter().map(Case::fingerprint));
            }
        }
        self.look(cases, &[], by_host.into_iter().map(|(host, traces)| (host, sorted(traces))).collect(), common);
    }

    /// The look also takes in the traces that the census has `chosen`, for their false entries.
    fn look_at_all_hosts(&mut self, cases: Vec<Case>, chosen: Vec<Fingerprint>, common: &mut Common) {
        let traces = Vec::from_iter(cases.iter().map(Case::fingerprint).chain(chosen.iter().copied()));
        if !traces.is_empty() {
            self.wide_looks += traces.len() as u64;
            let traces = sorted(traces);
            self.look(cases, &chosen, common.fleet.iter().map(|(_, host)| (host.id, traces.clone())).collect(), common);
        }
    }

    fn look(
        &mut self,
        cases: Vec<Case>,
        chosen: &[Fingerprint],
        asks: Vec<(HostId, Fingerprints)>,
        common: &mut Common,
    ) {
        if cases.is_empty() && chosen.is_empty() {
            return;
        }
        let (Common { fleet, now, .. }, number) = (common, self.next_look);
        let traces = cases.iter().map(Case::fingerprint).chain(chosen.iter().copied());
        let trees = traces.map(|trace| (trace.0, Tree::default())).collect();
        let mut look = Look { asked_at: *now, cases, trees, awaited: BTreeSet::new(), is_partial: !fleet.has_roster() };
        for (id, traces) in asks {
            if !is_within_reach(id, fleet, *now) {
                continue;
            }
            match self.send(id, ToHost::Look { number, traces }, fleet) {
                true => drop(look.awaited.insert(id)),
                false => look.is_partial = true,
            }
        }
        self.next_look += 1;
        self.looks.insert(number, look);
    }

    /// Returns whether the host has a link that takes such messages.
    fn send(&self, id: HostId, message: ToHost, fleet: &mut Fleet) -> bool {
        let ready =
            fleet.find(id).filter(|&index| fleet.link_of(index).is_some_and(|it| self.ready.get(&id) == Some(&it)));
        ready.inspect(|&index| fleet.send(index, ToAgent::Ancestry(Box::new(message)))).is_some()
    }

    fn conclude(&mut self, mut look: Look, common: &Common) {
        let Common { fleet, now, .. } = common;
        look.trees.values_mut().for_each(Tree::close);
        self.false_entries.extend(look.trees.values().flat_map(Tree::false_entries));
        let has_all = !look.is_partial && !look.awaited.iter().any(|&id| is_within_reach(id, fleet, *now));
        for mut case in look.cases {
            let (tree, suspect) = (&look.trees[&case.suspect.fingerprint], case.suspect);
            let has_said = has_all && case.stage != Stage::Usual;
            let chain = tree.climb(&suspect, has_said);
            let is_open = chain.health == Health::Unproven && chain.lacks_parent;
            let is_placed = suspect.trigger.is_none() && chain.position == Position::Inner;
            let last_at = case.came_at + LAST_LOOK + lateness(common);
            // An entry's own failure must not wait, and the parent of an operation that may be one is not looked for again.
            let may_be_running = suspect.is_usually_inner || chain.position != Position::Outside;
            match case.stage {
                Stage::Usual if is_open && !is_placed => {
                    case.stage = Stage::Wide;
                    self.wait(case, *now);
                    continue;
                }
                Stage::Wide if is_open && !is_placed && may_be_running && *now < last_at => {
                    case.stage = Stage::Last;
                    self.list_again(&mut case);
                    self.wait(case, last_at - BEAT);
                    continue;
                }
                _ => {}
            }
            if case.stage != Stage::Usual || !chain.lacks_parent {
                self.upstream.learn(suspect.operation, &chain, *now);
            }
            // A host that is out of reach may have the parent only if it has had such ancestors before.
            let is_sure = chain.position != Position::Outside
                || !chain.hosts.is_empty()
                || has_said
                    && !tree.is_cut()
                    && self.upstream.hosts(suspect.operation).all(|id| is_heard_or_gone(id, fleet, *now));
            let (health, position) = (chain.health, is_sure.then_some(chain.position));
            let is_heard = is_within_reach(case.origin, fleet, *now)
                && fleet.get(case.origin).is_some_and(|host| host.generation == case.generation);
            if is_heard {
                self.findings.entry(case.origin).or_default().push(Finding {
                    number: suspect.number,
                    health,
                    position,
                    is_presumed: chain.is_presumed,
                });
            }
            let is_owed = |it: HeldTrigger| health != Health::Healthy || chain.is_presumed && it.class == Class::Error;
            if !suspect.trigger.is_some_and(is_owed) {
                self.close(&case);
                continue;
            }
            // A presumed error is pending until its origin has reported it. No witness need store it once that has been told.
            match health == Health::Healthy && is_heard {
                true => case.list.take().into_iter().for_each(|list| self.lists.leave(list)),
                false => self.list_again(&mut case),
            }
            self.firing.push_back((*now + STALL, case));
        }
    }

    /// It stays open after the rest of its list, whose dismissed requests would be stored if this coordinator were lost.
    fn list_again(&mut self, case: &mut Case) {
        if let Some(former) = case.list {
            self.lists.leave(former);
            case.list = Some(self.lists.enter(case.fingerprint(), false));
        }
    }

    fn close(&mut self, case: &Case) {
        self.cases -= 1;
        case.list.into_iter().for_each(|list| self.lists.leave(list));
        let Some(HeldTrigger { trace, .. }) = case.suspect.trigger else { return };
        self.unfired.remove(&case.key());
        let count = self.pending.get_mut(&trace).expect("each suspect with a trigger is counted");
        *count -= 1;
        if *count == 0 {
            self.pending.remove(&trace);
        }
    }
}

fn export_delay(Common { settings, fleet, .. }: &Common) -> Micros {
    fleet.export_delay().max(Micros::from(settings.export_delay) * 9 / 10)
}

/// How much later than [`LATEST_FIRST_LOOK`] the exports are due. An earlier look would take a parent that is still in its
/// SDK for one outside the fleet. The agents of an earlier version would not wait.
fn lateness(common: &Common) -> Micros {
    let due = if common.cluster_version >= PRESUMING_VERSION { export_delay(common) } else { Micros(0) };
    due.max(LATEST_FIRST_LOOK).minus(LATEST_FIRST_LOOK)
}

fn sorted(mut traces: Vec<Fingerprint>) -> Fingerprints {
    traces.sort_unstable();
    traces.dedup();
    Fingerprints::packed(&traces)
}

fn is_within_reach(id: HostId, fleet: &Fleet, now: Instant) -> bool {
    fleet.get(id).is_some_and(|host| host.link.is_some() && !fleet.is_silent(host, now))
}

fn is_heard_or_gone(id: HostId, fleet: &Fleet, now: Instant) -> bool {
    is_within_reach(id, fleet, now) || fleet.get(id).is_none_or(|host| !host.may_return())
}

fn is_in_its_origins_hands(case: &Case, Common { fleet, now, .. }: &Common) -> bool {
    is_within_reach(case.origin, fleet, *now) && fleet.get(case.origin).is_some_and(|it| it.info.epoch == case.epoch)
}

/// `None` while the origin's pool is within reach, and so fires by itself. A coordinator that hears hardly any host is
/// more likely cut off itself. It waits for them, since it would otherwise store every error that a request survived.
fn orphan(case: &Case, common @ Common { fleet, store_clock, now, .. }: &Common) -> Option<Orphan> {
    let HeldTrigger { trace, class, kind, rule } = case.suspect.trigger?;
    let waits = case.suspect.is_usually_inner && fleet.is_mostly_mute(*now) && *now < case.came_at + HORIZON / 2;
    if waits || is_in_its_origins_hands(case, common) {
        return None;
    }
    let id = TriggerId { host: case.origin, epoch: case.epoch, sequence: case.suspect.number };
    let trigger = Trigger { id, class, kind, unix_us: store_clock.remote_us(case.came_at, *now), rule };
    Some(Orphan { trace, trigger, fired_at: case.came_at })
}
