//! Keeps each pool's last checkpoint, and tells the other hosts when a pool's checkpoints stop or resume. See
//! [`backtrail_wire::in_flight`].

use std::collections::{BTreeMap, VecDeque};

use backtrail_model::{Crumb, Fingerprint, HostId, RosterEntry, Text};
use backtrail_wire::in_flight::{
    Checkpoint, FoundEntry, LostEntries, LostEntry, MOST_OPEN, OLDEST_LISTED_MS, REMEMBERED_MS,
};
use backtrail_wire::link::{HORIZON_MS, ToAgent};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};

use super::{Fleet, Host, RemoteClock, StoreStep};
use crate::ids::HostIndex;
use crate::time::{Instant, Micros, NEVER, SILENCE, millis};

/// A pool is lost after this many of the usual waits for an answer. A killed agent is back sooner, and so is a host that
/// has turned to a relay.
const WAITS: i64 = 4;
/// A coordinator that gets no checkpoint from any host for this long may be cut off itself, and counts every silence afresh.
const LONGEST_LULL: Micros = SILENCE.times(2);
/// A host is told of the losses since this long before it was last up to date, since its agent may still have been in doubt.
const TOLD_FOR: Micros = millis(70_000);
/// The losses of this long share [`MOST_TOLD`].
const SHARED_FOR: Micros = millis(30_000);
/// A loss can be retracted for this long, which is longer than any host remembers it.
const KEPT_FOR: Micros = millis(REMEMBERED_MS + 10_000);
/// So many are kept for longer, for the hosts that are away.
const MOST_KEPT: usize = 4096;
/// The fingerprints in all the losses that are told, each of which goes to every host. One loss takes at most [`SHARE`] of the room left.
const MOST_TOLD: usize = 1 << 17;
const SHARE: usize = 16;
const OLDEST_LISTED: Micros = millis(OLDEST_LISTED_MS);

/// A pool's last checkpoint.
#[derive(Debug, Default)]
struct Tracked {
    /// The link on which `open` was built up.
    generation: u32,
    received_at: Instant,
    /// A late bound on when the checkpoint was sent.
    sent_at: Instant,
    /// An early bound on when the oldest unlisted open request began.
    unlisted_since: Instant,
    /// The same with those for which the list had no room.
    omitted_since: Instant,
    /// Each with an early bound on when it began.
    open: HashMap<Fingerprint, Instant>,
    has_consumers: bool,
    name: Text,
    /// When the clock in its calls' numbers read zero.
    booted_at: Option<Instant>,
    /// Its loss has been declared. It is kept while its link lasts, since further checkpoints on that carry only changes.
    is_lost: bool,
    /// Its agent has stopped on purpose, so its silence is no loss.
    has_stopped: bool,
    /// It has never been heard here, and the store's last word is that its agent stopped.
    follows_stop: bool,
}

impl Tracked {
    /// The oldest `count` fingerprints, and an early bound on when any other open request began.
    fn oldest(&self, count: usize) -> (Bytes, Instant) {
        let mut all = Vec::from_iter(self.open.iter().map(|(&fingerprint, &since)| (since, fingerprint)));
        all.sort_unstable();
        let mut open = Vec::new();
        all.iter().take(count).for_each(|(_, fingerprint)| fingerprint.append_to(&mut open));
        (open.into(), all.get(count).map_or(self.omitted_since, |&(since, _)| since.min(self.omitted_since)))
    }
}

#[derive(Debug)]
struct Loss {
    crumb: Crumb,
    declared_at: Instant,
    heard_at: Instant,
    unlisted_since: Instant,
    omitted_since: Instant,
    open: Bytes,
    has_consumers: bool,
    name: Text,
    booted_at: Option<Instant>,
    standing: Standing,
    follows_stop: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    Lost,
    /// The pool has been heard again, so no further host is told of this loss.
    Retracted,
    /// The news that the pool has been heard again, for the hosts that were told of its loss.
    Found,
    /// The news that its agent has stopped, and that this coordinator has heard no later one.
    Stopped,
}

#[derive(Debug, Default)]
pub(crate) struct EntryTracker {
    tracked: BTreeMap<Crumb, Tracked>,
    /// The pools that have been heard or expected.
    known: HashSet<Crumb>,
    /// The recent losses and retractions, oldest first, and how many there have ever been.
    losses: VecDeque<Loss>,
    declared: u64,
    /// When the last checkpoint came, and since when they have come with no lull.
    received_at: Instant,
    receiving_since: Instant,
}

impl EntryTracker {
    /// `None` says that the agent is stopping on purpose.
    pub(crate) fn take(&mut self, host: &mut Host, checkpoint: Option<Checkpoint>, now: Instant) {
        let crumb = Crumb::new(host.id, host.info.epoch);
        self.known.insert(crumb);
        let Some(Checkpoint { sent_at_ms, unlisted_ms, toggled, omitted_ms, has_consumers, has_true_numbers }) =
            checkpoint
        else {
            let sent_at = self.tracked.get(&crumb).map_or(now, |last| last.sent_at);
            self.tracked.insert(crumb, Tracked { received_at: now, sent_at, has_stopped: true, ..Tracked::default() });
            return self.retract(crumb, now, now);
        };
        if host.link.as_ref().is_some_and(|link| link.losses_told == self.declared) {
            host.knew_losses_at = now;
        }
        if now - std::mem::replace(&mut self.received_at, now) > LONGEST_LULL {
            self.receiving_since = now;
        }
        let is_new = !self.tracked.contains_key(&crumb);
        // A checkpoint that a cut had held up shows no life since, so the next one retracts the loss again.
        if self.tracked.get(&crumb).is_none_or(|last| last.is_lost || last.received_at - last.sent_at > LONGEST_LULL) {
            self.retract(crumb, host.clock.latest(sent_at_ms, now).instant(), now);
        }
        let tracked = self.tracked.entry(crumb).or_default();
        (tracked.received_at, tracked.sent_at) = (now, host.clock.latest(sent_at_ms, now).instant());
        // A clock that is not measured yet has no early bound.
        let earliest = host.clock.earliest(sent_at_ms, now).instant().max(tracked.sent_at - SILENCE);
        if std::mem::replace(&mut tracked.generation, host.generation) != host.generation || is_new {
            (tracked.open, tracked.omitted_since) = (HashMap::default(), earliest - OLDEST_LISTED);
        }
        for fingerprint in Fingerprint::read_all(&toggled) {
            // Arrivals may come before departures, so the list needs room for both.
            if tracked.open.remove(&fingerprint).is_none() && tracked.open.len() < 2 * MOST_OPEN {
                tracked.open.insert(fingerprint, tracked.omitted_since);
            }
        }
        (tracked.is_lost, tracked.has_stopped, tracked.follows_stop) = (false, false, false);
        tracked.has_consumers |= has_consumers;
        tracked.name.clone_from(&host.info.name);
        tracked.booted_at = has_true_numbers.then(|| tracked.sent_at - millis(sent_at_ms));
        tracked.unlisted_since = earliest - millis(unlisted_ms.into());
        tracked.omitted_since = earliest - millis(omitted_ms.max(unlisted_ms).into());
    }

    /// Takes a roster. A pool of it that this coordinator never hears may have been lost with its last checkpoint, which only other
    /// coordinators had. Its loss is then told [blind](LostEntry::is_blind), so every coordinator comes to tell every loss.
    pub(crate) fn expect(
        &mut self,
        roster: &[RosterEntry],
        fleet: &Fleet,
        (clock, step): (RemoteClock, StoreStep),
        now: Instant,
    ) {
        let mut listed = HashSet::default();
        for entry in roster {
            let id = HostId::of(&entry.info.name);
            let date = |unix_ms| clock.earliest(step.earliest(unix_ms), now).instant();
            let dated = entry.serving_pools.iter().map(|&(epoch, unix_ms)| (epoch, date(unix_ms)));
            // A store of 0.8.0 dates no pool. Only a goodbye shows that a host's requests had ended, and a removal does not.
            let may_serve = entry.means_to_stay && !entry.has_said_goodbye && entry.departed_ms_ago < HORIZON_MS;
            let undated = may_serve.then(|| (entry.info.epoch, now - millis(entry.departed_ms_ago) - OLDEST_LISTED));
            for (epoch, omitted_since) in dated.chain(undated) {
                let crumb = Crumb::new(id, epoch);
                listed.insert(crumb);
                if self.known.insert(crumb) && fleet.get(id).is_none_or(|host| host.linked_epoch != Some(epoch)) {
                    let name = entry.info.name.clone();
                    let blind = Tracked { received_at: now, sent_at: now, unlisted_since: NEVER, ..Tracked::default() };
                    let follows_stop = epoch == entry.info.epoch && !entry.means_to_stay && entry.status_sequence > 0;
                    self.tracked.insert(crumb, Tracked { omitted_since, name, follows_stop, ..blind });
                }
            }
            if entry.has_said_goodbye {
                let crumb = Crumb::new(id, entry.info.epoch);
                self.tracked.extract_if(crumb..=crumb, |_, last| last.unlisted_since == NEVER).for_each(drop);
            }
        }
        let is_of_fleet = |crumb: &Crumb| {
            let host = fleet.get(crumb.host);
            host.is_some_and(|host| host.info.epoch.tag() == crumb.epoch_tag || host.has_lost(crumb.epoch_tag))
        };
        self.known.retain(|crumb| listed.contains(crumb) || is_of_fleet(crumb));
    }

    fn retract(&mut self, crumb: Crumb, heard_at: Instant, now: Instant) {
        let is_stale =
            |loss: &Loss| loss.standing == Standing::Found && loss.declared_at - loss.heard_at > LONGEST_LULL;
        let is_open = |loss: &&mut Loss| {
            loss.crumb == crumb && (matches!(loss.standing, Standing::Lost | Standing::Stopped) || is_stale(loss))
        };
        let Some(loss) = self.losses.iter_mut().find(is_open) else { return };
        loss.standing = Standing::Retracted;
        let (open, name) = Default::default();
        let found = Loss { declared_at: now, heard_at, open, name, standing: Standing::Found, ..*loss };
        self.losses.push_back(found);
        self.declared += 1;
    }

    pub(crate) fn tick(&mut self, fleet: &mut Fleet, now: Instant) {
        while self.losses.len() > MOST_KEPT
            && self.losses.pop_front_if(|loss| now - loss.declared_at > KEPT_FOR).is_some()
        {}
        if now - self.received_at <= LONGEST_LULL {
            self.declare_losses(fleet, now);
        }
        if !self.losses.is_empty() {
            self.tell_hosts(fleet, now);
        }
    }

    fn declare_losses(&mut self, fleet: &Fleet, now: Instant) {
        // A checkpoint can be queued behind bulk, which is a sign of life too.
        let heard_at = |crumb: &Crumb, at: Instant| {
            let host = fleet.get(crumb.host).filter(|host| host.info.epoch.tag() == crumb.epoch_tag);
            host.and_then(|host| host.link.as_ref()).map_or(at, |link| link.heard_at.max(at))
        };
        let is_long_ago = |at: Instant| now >= fleet.after_waits(at.max(self.receiving_since), WAITS);
        let is_newly_lost = |(crumb, last): &(&Crumb, &mut Tracked)| {
            !last.is_lost && is_long_ago(last.received_at) && is_long_ago(heard_at(crumb, last.received_at))
        };
        let recent = self.losses.iter().rev().take_while(|loss| now - loss.declared_at <= SHARED_FOR);
        let mut told: usize = recent.map(|loss| loss.open.len() / Fingerprint::BYTES).sum();
        for (&crumb, last) in self.tracked.iter_mut().filter(is_newly_lost) {
            last.is_lost = true;
            let count = last.open.len().min((MOST_TOLD - told) / SHARE);
            let (open, omitted_since) = last.oldest(count);
            (told, self.declared) = (told + count, self.declared + 1);
            self.losses.push_back(Loss {
                crumb,
                declared_at: now,
                heard_at: if last.has_stopped { last.sent_at } else { heard_at(&crumb, last.sent_at) },
                unlisted_since: last.unlisted_since,
                omitted_since,
                open,
                has_consumers: last.has_consumers,
                name: last.name.clone(),
                booted_at: last.booted_at,
                follows_stop: last.follows_stop,
                standing: if last.has_stopped { Standing::Stopped } else { Standing::Lost },
            });
        }
        let has_link = |crumb: &Crumb, generation| {
            fleet.get(crumb.host).is_some_and(|host| host.link.is_some() && host.generation == generation)
        };
        self.tracked.retain(|crumb, last| !last.is_lost || has_link(crumb, last.generation));
    }

    /// Sends each link the losses that it has not had, once its host's clock is measured.
    fn tell_hosts(&self, fleet: &mut Fleet, now: Instant) {
        let is_owed = |host: &Host| host.link.as_ref().is_some_and(|link| link.losses_told < self.declared);
        let owed: Vec<HostIndex> = fleet.iter().filter(|(_, host)| is_owed(host)).map(|(index, _)| index).collect();
        let mut newest = BTreeMap::new();
        for index in owed {
            let at_ms = fleet[index].clock.remote_us(now, now) / 1000;
            let since = fleet[index].knew_losses_at - TOLD_FOR;
            let Some(link) = fleet[index].link.as_mut().filter(|_| at_ms > 0) else { continue };
            let untold = self.declared - std::mem::replace(&mut link.losses_told, self.declared);
            let unknown = self.losses.len() - self.losses.partition_point(|loss| loss.declared_at < since);
            let count = unknown.min(untold as usize);
            let news = newest.entry(count).or_insert_with(|| self.newest(count, now));
            if !news.entries.is_empty() || !news.found.is_empty() {
                fleet.send(index, ToAgent::LostEntries(LostEntries { at_ms, ..news.clone() }));
            }
        }
    }

    fn newest(&self, count: usize, now: Instant) -> LostEntries {
        let age_ms = |at: Instant| ((now - at) / millis(1)).max(0).try_into().unwrap_or(u32::MAX);
        let mut told = 0;
        let describe = |loss: &Loss| {
            told += loss.open.len() / Fingerprint::BYTES;
            let fits = told <= MOST_TOLD || loss.open.is_empty();
            LostEntry {
                crumb: loss.crumb,
                silent_ms: age_ms(loss.heard_at),
                unlisted_ms: age_ms(loss.unlisted_since),
                open: if fits { loss.open.clone() } else { Bytes::new() },
                omitted_ms: age_ms(if fits { loss.omitted_since } else { loss.unlisted_since - OLDEST_LISTED }),
                has_consumers: loss.has_consumers,
                name: loss.name.clone(),
                clock_ms: loss.booted_at.and_then(|at| ((now - at) / millis(1)).try_into().ok()),
            }
        };
        let with = |standing| self.losses.iter().rev().take(count).filter(move |loss| loss.standing == standing);
        let found = with(Standing::Found).chain(with(Standing::Stopped)).map(|loss| FoundEntry {
            crumb: loss.crumb,
            silent_ms: age_ms(loss.heard_at),
            has_stopped: loss.standing == Standing::Stopped,
        });
        let stopped = with(Standing::Lost).filter(|loss| loss.follows_stop).map(|loss| FoundEntry {
            crumb: loss.crumb,
            silent_ms: age_ms(loss.omitted_since),
            has_stopped: true,
        });
        LostEntries {
            at_ms: 0,
            entries: with(Standing::Lost).map(describe).collect(),
            found: found.chain(stopped).collect(),
        }
    }
}
