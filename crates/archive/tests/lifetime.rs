//! Every run of a shard's life with a bucket within small bounds, by the real rules and with each rule left out.
//!
//! `model.rs` checks the steps of one move, so a move is one step here. Two traces of a short-lived class move, expire and are
//! swept. The first may be kept, and revised to a long-lived class. Meanwhile a guide goes missing and a backup is made. At any moment the shard
//! may be abandoned, or restored from the backup or from the bucket.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Checker, Model, Property};

const TRACES: [usize; 2] = [0, 1];
/// Both traces are from time 0. These are the times at which the two classes expire.
const SHORT: u8 = 1;
const LONG: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// An expired part stays while the log has a later seal of one of its traces.
    SpareRevised,
    /// The leader looks again at what it must spare as it commits an expiry.
    LookAgain,
    /// A part whose guide is missing stays while a kept trace is found nowhere else.
    SpareUnread,
    /// A sweep waits until the bucket's record has the manifest and the marks that it goes by.
    SweepPublished,
    /// A backup ends with the manifest that its shard has by then.
    BackUpLastMove,
    /// A restore takes from the record the traces that have outlived their swept parts.
    Rescue,
    /// An abandoned shard goes on from the record.
    ResumeFromRecord,
    /// It does so after the positions of all seals in the parts, which may lie past the moved range.
    SkipPositions,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Part {
    /// Each trace's number of seals. A second seal raises its class.
    seals: BTreeMap<usize, u8>,
    last_position: u8,
}

impl Part {
    fn has_expired(&self, time: u8) -> bool {
        time >= if self.seals.values().any(|&seals| seals > 1) { LONG } else { SHORT }
    }

    fn with_only(&self, is_wanted: impl Fn(usize) -> bool) -> Option<Self> {
        let seals = BTreeMap::from_iter(self.seals.clone().into_iter().filter(|&(trace, _)| is_wanted(trace)));
        (!seals.is_empty()).then_some(Self { seals, ..*self })
    }
}

/// What a shard's replicas, its record and its backup each hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    /// By position, each seal's trace and number.
    log: BTreeMap<u8, (usize, u8)>,
    end: u8,
    through: u8,
    parts: BTreeSet<Part>,
    kept: BTreeSet<usize>,
}

impl Shard {
    /// The number of the trace's seals that can be read, or will be once a missing object is back.
    fn seals(&self, trace: usize, bucket: &BTreeSet<Part>) -> u8 {
        let moved = self.parts.intersection(bucket).filter_map(|part| part.seals.get(&trace).copied()).max();
        let later = self.log.range(self.through + 1..).map(|(_, seal)| *seal);
        later.fold(moved.unwrap_or(0), |count, seal| count + u8::from(seal == (trace, count + 1)))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    time: u8,
    live: Shard,
    record: Shard,
    bucket: BTreeSet<Part>,
    unread: Option<Part>,
    /// The parts that the leader has looked at and means to replace, and their replacements.
    expiry: Option<(BTreeSet<Part>, BTreeSet<Part>)>,
    /// With the seals that were acknowledged before it began, and whether it has ended.
    backup: Option<(Shard, [u8; 2], bool)>,
    acknowledged: [u8; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Revise,
    Keep,
    /// The traces with an entry up to this position move, with all their seals, and the log is released that far.
    Move(u8),
    Tick,
    Look,
    Expire,
    Publish,
    Sweep,
    LoseGuide,
    BeginBackup,
    EndBackup,
}

struct Life {
    without: Option<Rule>,
}

impl Life {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn expiry(&self, World { time, live, unread, bucket, .. }: &World) -> (BTreeSet<Part>, BTreeSet<Part>) {
        let is_revised = |trace| live.log.range(live.through + 1..).any(|(_, seal)| *seal == (trace, 2));
        let is_needed = |trace| live.kept.contains(&trace) || self.has(Rule::SpareRevised) && is_revised(trace);
        let read = bucket.iter().filter(|part| Some(*part) != unread.as_ref()).cloned().collect();
        let is_unfound = |trace| is_needed(trace) && live.seals(trace, &read) == 0;
        let spares_unread = self.has(Rule::SpareUnread) && TRACES.into_iter().any(is_unfound);
        let expired = live.parts.iter().filter(|part| part.has_expired(*time));
        let expired = BTreeSet::from_iter(expired.filter(|part| read.contains(part) || !spares_unread).cloned());
        let trimmed = expired.intersection(&read).filter_map(|part| part.with_only(is_needed)).collect();
        (expired, trimmed)
    }

    fn restored(&self, World { record, bucket, .. }: &World, backup: &Shard) -> Shard {
        let mut shard = backup.clone();
        shard.parts.retain(|part| bucket.contains(part) || record.parts.contains(part));
        let is_lacked = |trace| shard.seals(trace, bucket) == 0;
        let rescued = record.parts.iter().filter(|_| self.has(Rule::Rescue));
        let rescued = Vec::from_iter(rescued.filter_map(|part| Some((part, part.with_only(is_lacked)?))));
        // The restore writes a part with just those traces. The model lets their source stand for it.
        shard.parts.extend(rescued.into_iter().map(|(source, _)| source.clone()));
        shard
    }

    fn abandoned(&self, record: &Shard) -> Shard {
        let end = if self.has(Rule::SkipPositions) { record.end } else { record.through };
        if self.has(Rule::ResumeFromRecord) { Shard { end, ..record.clone() } } else { Shard::default() }
    }
}

impl World {
    /// Whether a shard has so many seals of each trace that is kept or has not expired.
    fn is_whole(&self, shard: &Shard, seals: [u8; 2], kept: &BTreeSet<usize>) -> bool {
        let is_owed = |trace: usize| kept.contains(&trace) || self.time < [LONG, SHORT, LONG][seals[trace] as usize];
        TRACES.into_iter().all(|trace| !is_owed(trace) || shard.seals(trace, &self.bucket) >= seals[trace])
    }

    fn has_all_published(&self, shard: &Shard) -> bool {
        self.is_whole(shard, TRACES.map(|trace| self.record.seals(trace, &self.record.parts)), &self.record.kept)
    }
}

impl Model for Life {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        let live = Shard { log: [(1, (0, 1)), (2, (1, 1))].into(), end: 2, ..Shard::default() };
        vec![World { live, acknowledged: [1, 1], ..World::default() }]
    }

    fn actions(&self, _: &World, events: &mut Vec<Event>) {
        use Event::*;
        events.extend([Revise, Keep, Move(2), Move(3), Tick, Look, Expire, Publish, Sweep]);
        events.extend([LoseGuide, BeginBackup, EndBackup]);
    }

    fn next_state(&self, before: &World, event: Event) -> Option<World> {
        let mut world = before.clone();
        let World { time, live, record, bucket, unread, expiry, backup, acknowledged } = &mut world;
        let read = bucket.iter().filter(|part| Some(*part) != unread.as_ref()).cloned().collect();
        match event {
            Event::Revise => {
                (live.seals(0, &read) == 1 && live.end == 2).then_some(())?;
                (live.end, acknowledged[0]) = (3, 2);
                live.log.insert(3, (0, 2));
            }
            Event::Keep => _ = (live.seals(0, &read) > 0).then(|| live.kept.insert(0))?,
            Event::Move(through) => {
                (expiry.is_none() && unread.is_none() && (live.through + 1..=live.end).contains(&through))
                    .then_some(())?;
                let seals = live.log.range(..=through).map(|(_, &(trace, _))| (trace, live.seals(trace, &read)));
                let all = Part { seals: seals.filter(|&(_, seals)| seals > 0).collect(), last_position: live.end };
                let former = live.parts.iter().filter_map(|part| part.with_only(|it| !all.seals.contains_key(&it)));
                let by_class = [1, 2].map(|seals| all.with_only(|trace| all.seals[&trace] == seals));
                live.parts = former.chain(by_class.into_iter().flatten()).collect();
                (live.through, live.log) = (through, live.log.split_off(&(through + 1)));
                bucket.extend(live.parts.iter().cloned());
            }
            Event::Tick => *time = Some(*time + 1).filter(|&time| time <= LONG)?,
            Event::Look => *expiry = Some(self.expiry(before)).filter(|(expired, trimmed)| expired != trimmed),
            Event::Expire => {
                let (expired, trimmed) = expiry.take()?;
                if !self.has(Rule::LookAgain) || self.expiry(before) == (expired.clone(), trimmed.clone()) {
                    live.parts.retain(|part| !expired.contains(part));
                    bucket.extend(trimmed.iter().cloned());
                    live.parts.extend(trimmed);
                }
            }
            Event::Publish => *record = Shard { log: BTreeMap::new(), ..live.clone() },
            Event::Sweep => {
                ((&record.parts, &record.kept) == (&live.parts, &live.kept) || !self.has(Rule::SweepPublished))
                    .then_some(())?;
                bucket.retain(|part| !part.has_expired(*time) || live.parts.contains(part));
            }
            Event::LoseGuide => *unread = live.parts.first().filter(|_| unread.is_none()).cloned(),
            Event::BeginBackup => *backup = backup.is_none().then(|| Some((live.clone(), *acknowledged, false)))?,
            Event::EndBackup => {
                let (copy, _, has_ended) = backup.as_mut().filter(|(_, _, has_ended)| !has_ended)?;
                // The copy gets a base in place of the entries that were released before it reached them.
                copy.log.retain(|position, _| live.log.contains_key(position));
                if self.has(Rule::BackUpLastMove) {
                    (copy.parts, copy.through) = (live.parts.clone(), live.through);
                }
                *has_ended = true;
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the shard has what it owes", |_, it: &World| {
                it.is_whole(&it.live, it.acknowledged, &it.live.kept)
            }),
            Property::always("a restore has what came before its backup", |life: &Self, it: &World| {
                let ended = it.backup.iter().filter(|(_, _, has_ended)| *has_ended);
                ended.into_iter().all(|(copy, seals, _)| it.is_whole(&life.restored(it, copy), *seals, &copy.kept))
            }),
            Property::always("the bucket has what was published", |_, it: &World| it.has_all_published(&it.record)),
            Property::always("an abandon loses only the log", |life: &Self, it: &World| {
                let shard = life.abandoned(&it.record);
                it.has_all_published(&shard) && shard.parts.iter().all(|part| part.last_position <= shard.end)
            }),
        ]
    }
}

#[test]
fn no_expiry_sweep_backup_or_abandon_loses_a_trace_that_is_owed() {
    let checker = Life { without: None }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    let expiry = [SpareRevised, LookAgain, SpareUnread, SweepPublished];
    for rule in expiry.into_iter().chain([BackUpLastMove, Rescue, ResumeFromRecord, SkipPositions]) {
        let checker = Life { without: Some(rule) }.checker().finish_when(stateright::HasDiscoveries::Any);
        let found = checker.spawn_bfs().join().discoveries().into_iter().next();
        let (broken, run) = found.unwrap_or_else(|| panic!("{rule:?} is not needed"));
        println!("without {rule:?}, it is not so that {broken}: {:?}", run.into_actions());
    }
}
