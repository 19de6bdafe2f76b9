//! The watch for late work. It fails closed: a seal gets the gap of each host that is not shown to have kept its watch.
//!
//! A [`Watcher`] has a list of watches in the order of their ends, and one [`Cursor`] in that list for each host. A coordinator has two
//! watchers. [Its own rounds](super::rounds) fill one, and [the seals of the dead](super::inherited) fill the other. Each of those is a
//! [`Source`]: it tells hosts of the watches, and says which watches a host can still owe anything to.
//!
//! | the host | the watches from its cursor on |
//! | --- | --- |
//! | has no room for one, or has not vouched for it after its end | It is [asked again](looks). |
//! | loses records or its pool | Get a gap for that loss, if they had begun. |
//! | leaves the roster | Get its gap, unless its [goodbye](departures) shows that they need none. |
//! | does not answer | Get its gap, once a silent host would have expired. |

mod departures;
mod looks;

use std::collections::VecDeque;
use std::ops::Range;

use backtrail_model::{Class, Fingerprint, HostId, RosterEntry, TraceId};
use backtrail_proof::{Cursor, Told};
use backtrail_wire::store::EXPIRE_MS;
use foldhash::HashMap;

pub(super) use self::departures::Duty;
pub(super) use self::looks::{BYTES_AT_ONCE, LOOK_EVERY};
use super::{Fleet, Host};
use crate::rulings::{Batch, Loss, Lost, Rulings};
use crate::time::{DELIVERY, Instant, LONG_AGO, Micros, millis};

/// How long after a watch has ended a host may still vouch for it, in its answer to some later round.
pub(super) const TIME_TO_VOUCH: Micros = millis(3000);
/// How long after a watch a host may take to answer for it. One that no coordinator hears has expired by then.
const TIME_TO_ANSWER: Micros = Micros(millis(EXPIRE_MS).0 + DELIVERY.0);

/// The traces of one process's round that are watched for the same time.
#[derive(Debug, Default)]
pub(super) struct Watch {
    pub sealer: u64,
    pub round: u64,
    pub during: Range<Instant>,
    pub filing: Filing,
    /// Both by class.
    pub fingerprints: [Vec<u8>; Class::ALL.len()],
    pub traces: [Vec<TraceId>; Class::ALL.len()],
    /// The traces that only [stand](super::closing) in the round. An earlier watch asks about them, and they are filed under this one.
    pub standing: Vec<TraceId>,
    /// The places of the later watches under which its traces are filed.
    pub closed_by: Vec<u64>,
    /// Its sealer took notes, and so kept it in most hosts' place.
    pub is_by_notes: bool,
}

/// How a gap reaches the seals of a watch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Filing {
    /// By a ruling on this batch.
    Batch(u64),
    /// Its traces had no roll call, so only their own hosts watch them. They are among the sealer's [unfiled](crate::rulings) ones.
    #[default]
    Unasked,
    /// No ruling can name them, so they are judged again. That was last done at this time, which takes in every earlier loss.
    Rejudged(Instant),
}

impl Watch {
    pub(super) fn add(&mut self, trace: TraceId, fingerprint: Fingerprint, class: Class) {
        fingerprint.append_to(&mut self.fingerprints[class as usize]);
        self.traces[class as usize].push(trace);
    }

    pub(super) fn traces(&self) -> impl Iterator<Item = TraceId> {
        self.traces.iter().flatten().copied()
    }
}

/// Where a watcher's watches come from.
pub(super) trait Source {
    fn told(&self, host: &Host, watch: &Watch) -> Told;

    /// Whether a loss that is no later than that must be ruled on here.
    fn is_owed(&self, host: &Host, watch: &Watch, lost_at: Instant) -> bool;
}

/// What a watcher needs for one step.
pub(super) struct Turn<'a> {
    source: &'a dyn Source,
    rulings: &'a mut Rulings,
    now: Instant,
}

impl<'a> Turn<'a> {
    pub(super) fn new(source: &'a dyn Source, rulings: &'a mut Rulings, now: Instant) -> Self {
        Self { source, rulings, now }
    }
}

/// What one host has done of the watches.
#[derive(Debug)]
struct Post {
    cursor: Cursor,
    /// By [`Lost`], the place before which the watches have had that gap, where they need it.
    ruled: [u64; Lost::KINDS],
    /// As when the host was last reviewed.
    duty: Duty,
    term: u32,
    /// The host was only expected during these, so their seals list it.
    listed: Range<u64>,
    looks: looks::Looks,
}

#[derive(Debug, Default)]
pub(crate) struct Watcher {
    /// The place of the first of `watches`.
    first: u64,
    watches: VecDeque<Watch>,
    /// The watches before this place have ended, and hosts have had their time to vouch.
    ended: u64,
    posts: HashMap<HostId, Post>,
    /// When it read the watches from the store, if it did.
    inherited_at: Option<Instant>,
    /// The round of its last call.
    last_round: u64,
    next_look_at: Instant,
    /// The traces to judge again, for the caller to take.
    pub doubted: Vec<TraceId>,
}

impl Watcher {
    /// Its calls follow that round.
    pub(super) fn new(last_round: u64) -> Self {
        Self { last_round, ..Self::default() }
    }

    /// Starts afresh on the watches of the dead, none of which any host has passed.
    pub(super) fn inherit(&mut self, watches: Vec<Watch>, now: Instant) {
        let (doubted, inherited_at) = (std::mem::take(&mut self.doubted), Some(now));
        *self = Self { watches: watches.into(), inherited_at, doubted, ..Self::new(self.last_round) };
    }

    /// Returns its place.
    pub(super) fn push(&mut self, watch: Watch) -> u64 {
        self.watches.push_back(watch);
        self.end() - 1
    }

    pub(super) fn watches(&self) -> &VecDeque<Watch> {
        &self.watches
    }

    fn end(&self) -> u64 {
        self.first + self.watches.len() as u64
    }

    pub(super) fn get(&self, place: u64) -> Option<&Watch> {
        self.watches.get(place.checked_sub(self.first)? as usize)
    }

    pub(super) fn get_mut(&mut self, place: u64) -> Option<&mut Watch> {
        self.watches.get_mut(place.checked_sub(self.first)? as usize)
    }

    /// The place of the first watch for which this fails.
    pub(super) fn place_after(&self, is_before: impl Fn(&Watch) -> bool) -> u64 {
        self.first + self.watches.partition_point(is_before) as u64
    }

    pub(super) fn first_watched_at(&self, time: Instant) -> u64 {
        self.place_after(|watch| watch.during.end < time)
    }

    pub(super) fn first_begun_after(&self, time: Instant) -> u64 {
        self.place_after(|watch| watch.during.start <= time)
    }

    /// The first watch that the host has not passed.
    pub(super) fn next_of(&self, host: &Host) -> u64 {
        self.posts.get(&host.id).map_or(self.first, |post| post.cursor.next())
    }

    /// The first watch that is not over for every host.
    pub(super) fn first_open(&self) -> Option<&Watch> {
        let posts = self.posts.values().filter(|post| post.duty != Duty::Over);
        self.get(posts.map(|post| post.cursor.at_risk()).fold(self.ended, u64::min).max(self.first))
    }

    /// When the first watch began that has ended, and that the host has yet to answer for.
    pub(super) fn awaits_since(&self, host: &Host, source: &dyn Source, now: Instant) -> Option<Instant> {
        let post = self.posts.get(&host.id).filter(|post| post.duty != Duty::Over)?;
        let watch = self.get(post.cursor.next()).filter(|_| post.cursor.next() < self.ended)?;
        (!post.listed.contains(&post.cursor.next()) && source.is_owed(host, watch, now)).then_some(watch.during.start)
    }

    /// Whether the host keeps an ended watch open for its late work.
    pub(super) fn awaits_late_work_of(&self, host: &Host) -> bool {
        self.posts.get(&host.id).is_some_and(|post| post.cursor.at_risk() < post.cursor.next().min(self.ended))
    }

    /// Lends out the host's post, so that both it and the watcher can change.
    fn with_post<R>(&mut self, host: &Host, change: impl FnOnce(&mut Self, &mut Post) -> R) -> R {
        let known = self.posts.remove(&host.id);
        let has_returned =
            |post: &Post| post.duty == Duty::Over && (host.duty() != Duty::Over || post.term != host.term);
        let is_new = known.is_none();
        let mut post = known.filter(|post| !has_returned(post)).unwrap_or_else(|| {
            // It may be one of the many that were expected.
            let others =
                self.posts.get(&HostId::of(RosterEntry::OTHERS)).filter(|it| is_new && it.duty == Duty::Expected);
            let next = if is_new && self.inherited_at.is_some() { self.first } else { self.ended };
            let cursor = Cursor::at(others.map_or(next, |others| others.cursor.next().min(next)));
            let listed = others.map_or(0..0, |others| others.listed.start..self.ended);
            let (ruled, looks) = Default::default();
            Post { cursor, ruled, duty: Duty::Present, term: host.term, listed, looks }
        });
        post.term = host.term;
        let result = change(self, &mut post);
        self.posts.insert(host.id, post);
        result
    }

    pub(super) fn tick(&mut self, fleet: &mut Fleet, turn: &mut Turn<'_>) {
        self.ended = self.first_watched_at(turn.now - TIME_TO_VOUCH);
        // An heir gives its hosts time to dial.
        let is_patient = self.inherited_at.is_some_and(|at| turn.now - at <= 2 * DELIVERY);
        let overdue = if is_patient { 0 } else { self.first_watched_at(turn.now - TIME_TO_ANSWER) };
        self.posts.retain(|&id, _| fleet.find(id).is_some());
        self.plan_looks(fleet, turn.now);
        for index in fleet.indices() {
            let host = &fleet[index];
            let calls = self.with_post(host, |watcher, post| {
                watcher.follow_duty(post, host, turn);
                watcher.rule_on_losses(post, host, turn);
                watcher.give_up(post, overdue, host, turn);
                watcher.look(post, host, turn.source, turn.now)
            });
            calls.into_iter().for_each(|call| fleet.send(index, call));
        }
    }

    /// Drops the watches before this place. Each host that has yet to answer for one is its gap.
    pub(super) fn drop_before(&mut self, place: u64, fleet: &Fleet, turn: &mut Turn<'_>) {
        for (_, host) in fleet.iter() {
            if self.next_of(host) < place {
                self.with_post(host, |watcher, post| watcher.give_up(post, place, host, turn));
            }
        }
        self.watches.drain(..place.saturating_sub(self.first) as usize);
        self.first = self.first.max(place);
        self.ended = self.ended.max(self.first);
    }

    fn give_up(&mut self, post: &mut Post, before: u64, host: &Host, turn: &mut Turn<'_>) {
        if post.duty != Duty::Over {
            let places = (post.cursor.next()..before).filter(|place| !post.listed.contains(place));
            self.doubt(places, host, (Lost::Contact, turn.now), turn);
        }
        post.cursor.skip_to(before);
        if post.listed.contains(&post.cursor.next()) {
            post.cursor.skip_to(post.listed.end.min(self.ended));
        }
    }

    /// Nothing dates a loss until the host's clock is measured and its pool has answered, so no cursor moves before then.
    fn rule_on_losses(&mut self, post: &mut Post, host: &Host, turn: &mut Turn<'_>) {
        if post.duty == Duty::Present && host.clock.is_measured() && host.watching.answered_at > LONG_AGO {
            host.losses(turn.now).for_each(|loss| _ = self.rule(post, host, loss, turn));
            // Its last answer would have told of a drop during a watch that had ended.
            let ruled = &mut post.ruled[Lost::Dropped as usize];
            *ruled = self.first_watched_at(host.watching.answered_at).max(*ruled);
            post.cursor.hold_from(host.unstored_at.map(|at| self.first_watched_at(at)));
        }
    }

    /// Gives a loss to the watches that it concerns and that have not had its like. Returns whether there were any.
    fn rule(&mut self, post: &mut Post, host: &Host, (lost, at): (Lost, Instant), turn: &mut Turn<'_>) -> bool {
        let from = if lost == Lost::Dropped { post.cursor.next() } else { post.cursor.at_risk() };
        let (ruled, end) = (&mut post.ruled[lost as usize], self.first_begun_after(at));
        let places = from.max(std::mem::replace(ruled, end.max(*ruled)))..end;
        self.doubt(places.filter(|place| !post.listed.contains(place)), host, (lost, at), turn)
    }

    /// Gives the seals of these watches the host's gap. Returns whether any needed it.
    pub(super) fn doubt(
        &mut self,
        places: impl IntoIterator<Item = u64>,
        host: &Host,
        (lost, at): (Lost, Instant),
        turn: &mut Turn<'_>,
    ) -> bool {
        let mut is_any_owed = false;
        for place in places {
            let Some(watch) = place.checked_sub(self.first).and_then(|it| self.watches.get_mut(it as usize)) else {
                continue;
            };
            if self.inherited_at.is_none() {
                turn.rulings.unfiled.note_loss(watch.round, host.id);
            }
            if watch.during.start > at || !turn.source.is_owed(host, watch, at) {
                continue;
            }
            is_any_owed = true;
            match watch.filing {
                Filing::Batch(number) => {
                    let batch = Batch { sealer: watch.sealer, number, asked_at: watch.during.start };
                    let loss = Loss { host: host.info.name.clone(), lost, at };
                    turn.rulings.doubt(batch, &loss, watch.traces().chain(watch.standing.iter().copied()));
                }
                Filing::Rejudged(judged_at) if judged_at < at.min(turn.now) => {
                    self.doubted.extend(watch.traces());
                    watch.filing = Filing::Rejudged(turn.now);
                }
                Filing::Rejudged(_) | Filing::Unasked => {}
            }
        }
        is_any_owed
    }

    /// These watches, and those under which their traces are filed.
    pub(super) fn with_closing(&self, places: impl IntoIterator<Item = u64>) -> std::collections::BTreeSet<u64> {
        let closing = |place| self.get(place).into_iter().flat_map(|watch| watch.closed_by.iter().copied());
        places.into_iter().flat_map(|place| closing(place).chain([place])).collect()
    }
}

impl Filing {
    pub(super) fn of(batch: Option<u64>) -> Self {
        batch.map_or(Self::Rejudged(LONG_AGO), Self::Batch)
    }
}
