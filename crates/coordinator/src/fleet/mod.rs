//! The hosts, as one coordinator sees them.

mod absences;
mod clock;
mod closing;
mod contacts;
mod currency;
mod host;
mod inherited;
mod latecomers;
mod links;
mod looks;
mod lost_entries;
mod newcomers;
mod outboxes;
mod patience;
mod repeats;
mod roster;
mod rounds;
mod running;
mod services;
mod store_step;
mod uncounted;
mod unkept;

use backtrail_model::conceal::without_port;
use backtrail_model::{HostId, Site, Text};
use backtrail_proof::Sent;
use backtrail_wire::link::ToAgent;
use foldhash::HashMap;

pub(crate) use self::absences::{Absences, Revisit};
pub(crate) use self::clock::RemoteClock;
pub(crate) use self::currency::Footing;
use self::host::Link;
pub(crate) use self::host::{Departure, Host};
pub(crate) use self::inherited::Inherited;
pub(crate) use self::latecomers::Latecomers;
pub use self::links::LinkAction;
pub(crate) use self::links::Links;
pub(crate) use self::lost_entries::EntryTracker;
pub(crate) use self::newcomers::Newcomers;
pub(crate) use self::rounds::{Entrant, Hit, Round, Rounds};
pub(crate) use self::store_step::StoreStep;
use crate::ids::HostIndex;
use crate::snapshot::{Cow, Private};
use crate::time::{DEADLINE, Instant, LAST_CALL, Micros, SILENCE, STALL, millis};

/// Hosts get their frames at this many moments of the flush interval, chosen by their ID. So an agent wakes once for all
/// its coordinators, and no queue in the network gets a whole fleet's frames at once.
const PHASES: usize = 32;
/// A host is silent only once it has taken this many times as long as the quickest quarter of the fleet.
const OUTLIER: i64 = 4;
/// A quicker answer is prompt.
const PROMPT: Micros = SILENCE.over(OUTLIER);
/// While some host answers promptly, one that sends nothing counts as no slower than this, which doubles the usual wait.
const MOST_FOR_MUTE_HOSTS: Micros = SILENCE.times(2).over(OUTLIER);
/// While only the store answers, the wait grows up to the deadline. With no bound, a later revision would wait for ever.
const MOST_IF_ALL_ARE_MUTE: Micros = DEADLINE.over(OUTLIER);
/// An idle host whose clock was measured only by slow answers is pinged again after this long.
const REMEASURE_AFTER: Micros = SILENCE.times(5);
/// Other hosts' traces should be stored within 2.5 s of a death. That leaves this for an answer that queues, after two waits and
/// a round's way to the hosts.
const QUEUED_ANSWER: Micros = millis(400);
/// A host counts against this coordinator's weight only after so many waits, by when a stall has passed or a relay has
/// taken over. In a small fleet one late host would otherwise move every trace to another coordinator.
const WAITS_OUT_OF_REACH: i64 = 3;
/// So many traces in hand are about 200 a second, which is a tenth of what a coordinator may always judge again.
const TRACES_IN_A_STORM: u64 = 1000;

#[derive(Clone, Debug, Default)]
pub(crate) struct Fleet {
    /// A vacant place has the ID zero.
    hosts: Vec<Cow<Host>>,
    vacant: Vec<HostIndex>,
    contacts: Cow<Vec<contacts::Contact>>,
    by_id: Cow<HashMap<HostId, HostIndex>>,
    /// `None` where several hosts claim the address.
    by_address: Cow<HashMap<Text, Option<HostIndex>>>,
    /// Those of every host.
    pub services: Cow<services::Services>,
    /// The longest that a stock SDK on any host may hold a span.
    export_delay: Micros,
    /// The last three are out of date.
    has_changed: bool,
    /// Zero until the store's roster has been read. Before that no roll call proves anything.
    pub roster_version: u64,
    pub currency: Cow<currency::Currency>,
    /// The end of this process's last stall or of its hosts' first time to dial, or when it read an old goodbye, until the
    /// roster has been read again. Hosts may have joined meanwhile.
    pub stalled_at: Option<Instant>,
    /// The same without this process's stalls. A round that was called before one is of the whole fleet all the same.
    doubted_at: Option<Instant>,
    /// Silence counts only from then, since before that this coordinator was stalled, cut off or just started.
    listening_since: Instant,
    /// The same for trouble that is known to be this coordinator's own. Only that moves a first revision's deadline.
    troubled_until: Instant,
    /// Until then a host may hold a trigger for a peer that is starting too, and that the store cannot ask yet.
    denies_from: Instant,
    /// When the store last answered a sync.
    pub store_heard_at: Instant,
    /// The store fell silent while no host was prompt, and none has been since.
    is_isolated: bool,
    /// When this process last went on after a pause. An answer that was sent before then may have been lost with its link.
    pub resumed_at: Instant,
    /// When its last [stall](crate::admission::RunningClock) ended. No round trip counts the time before.
    pub woke_at: Instant,
    /// The hosts that began the fleet, each soon after the one before, were all known before then.
    pub founded_by: Instant,
    /// How long the quickest quarter of the hosts take to answer.
    quick_round_trip: Micros,
    /// The same without the silence of hosts that send nothing, unless the trouble may be here.
    pub heard_round_trip: Micros,
    patience: Cow<patience::Patience>,
    /// See [`Self::is_storm`].
    is_storm: bool,
    storm_until: Instant,
    /// The coordinator may have no time to collect traces twice.
    pub keeps_waits: bool,
    /// A link gets at most one frame in this time.
    flush_interval: Micros,
    pub outboxes: Private<outboxes::Outboxes>,
}

impl std::ops::Index<HostIndex> for Fleet {
    type Output = Host;

    fn index(&self, index: HostIndex) -> &Host {
        &self.hosts[index as usize]
    }
}

impl std::ops::IndexMut<HostIndex> for Fleet {
    fn index_mut(&mut self, index: HostIndex) -> &mut Host {
        &mut self.hosts[index as usize]
    }
}

impl Fleet {
    pub(crate) fn find(&self, id: HostId) -> Option<HostIndex> {
        self.by_id.get(&id).copied()
    }

    pub(crate) fn get(&self, id: HostId) -> Option<&Host> {
        self.find(id).map(|index| &self[index])
    }

    /// Whether a roll call of these hosts is one of the whole fleet.
    pub(crate) fn has_roster(&self) -> bool {
        self.roster_version != 0 && self.stalled_at.is_none()
    }

    /// Whether a tally that has been begun is still one of the whole fleet.
    pub(crate) fn trusts_tallies(&self) -> bool {
        self.roster_version != 0 && self.doubted_at.is_none()
    }

    /// The roster may have lacked a host for some time. No roll call proves anything until a sync from after `until` is answered.
    pub(crate) fn doubt_roster(&mut self, until: Instant) {
        self.stalled_at = self.stalled_at.max(Some(until));
        self.doubted_at = self.stalled_at;
    }

    /// Returns whether the sync, which was sent then, has ended a wait for the roster.
    pub(crate) fn note_synced(&mut self, sent_at: Instant) -> bool {
        self.doubted_at.take_if(|at| sent_at >= *at);
        self.stalled_at.take_if(|at| sent_at >= *at).is_some()
    }

    /// Whether the hosts have had their time to dial this coordinator, and so to offer what they have.
    pub(crate) fn is_listening(&self, now: Instant) -> bool {
        self.roster_version != 0 && self.listening_since.max(self.denies_from) <= now
    }

    pub(crate) fn len(&self) -> usize {
        self.by_id.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (HostIndex, &Host)> {
        (0..).zip(self.hosts.iter().map(|host| &**host)).filter(|(_, host)| host.id != HostId::API)
    }

    fn indices(&self) -> Vec<HostIndex> {
        self.iter().map(|(index, _)| index).collect()
    }

    /// The one host that a dialled `name`, `ip` or either with `:port` stands for.
    pub(crate) fn dialled_by(&self, sent: &Sent) -> Option<HostIndex> {
        self.host_at(&sent.target.as_ref()?.dialled)
    }

    pub(crate) fn host_at(&self, address: &str) -> Option<HostIndex> {
        self.by_address.get(address).or_else(|| self.by_address.get(without_port(address))).copied().flatten()
    }

    /// Names a site that is known only by the address that was dialled, if the roster tells what serves there: the
    /// address is a service's own name, as in `rates:8000` and `rates.prod.svc:80`, or a host that has just one service.
    /// The service that an `earlier` revision found for the call stands, since a host's services are lost with its pool.
    pub(crate) fn name_callee(&self, site: &mut Site, earlier: Option<&Site>) {
        if let Some(service) = self.services.named(&site.service) {
            site.service = service.clone();
            return;
        }
        let earlier = earlier.filter(|it| it.span == site.span && self.is_address(site) && !self.is_address(it));
        let labels: Vec<&str> = without_port(&site.service).split('.').collect();
        let named = match labels[..] {
            [name] => self.services.named(name),
            [name, namespace, "svc", ..] => {
                self.services.named(&backtrail_model::service::full_name(namespace, name)).or(self.services.named(name))
            }
            _ => None,
        };
        let host = self.host_at(&site.service).map(|index| &self[index].info);
        let only = host.and_then(|host| host.services.first().filter(|_| host.services.len() == 1));
        if let Some(host) = host {
            site.host = host.name.clone();
        }
        if let Some(service) = earlier.map(|it| &it.service).or(named).or(only) {
            site.service = service.clone();
        }
    }

    fn is_address(&self, Site { service, host, .. }: &Site) -> bool {
        service == host || without_port(service) != service.as_str() || self.host_at(service).is_some()
    }

    pub(crate) fn export_delay(&self) -> Micros {
        self.export_delay
    }

    /// Whether an answer that has been owed since then is overdue. When most hosts are slow the cause is more likely
    /// here, so the wait grows with theirs. Trouble here that delays only a few links can still be blamed on their hosts.
    pub(crate) fn is_overdue(&self, owed_since: Instant, now: Instant) -> bool {
        now >= self.overdue_at(owed_since)
    }

    pub(crate) fn overdue_at(&self, owed_since: Instant) -> Instant {
        self.after_waits(owed_since, self.patience.waits(self.usual_wait()))
    }

    /// When a sound host will have answered what was asked then, if none of its packets was lost. It leaves out the
    /// patience that congestion brings, which would take seals past their deadline.
    pub(crate) fn prompt_by(&self, asked_at: Instant) -> Instant {
        asked_at.max(self.troubled_until).max(self.woke_at) + self.last_wait() / OUTLIER
    }

    /// When a first revision stops waiting for the answers to its last call. The silence of hosts does not put that off,
    /// however many they are.
    pub(crate) fn last_call_ends(&self, asked_at: Instant) -> Instant {
        asked_at.max(self.troubled_until) + self.last_wait()
    }

    /// Whether hosts are being given longer only because most of them send nothing, or have lost their links together.
    pub(crate) fn is_mostly_mute(&self, now: Instant) -> bool {
        self.last_call_ends(now - SILENCE) < self.after_waits(now - SILENCE, 1)
    }

    /// No host is blamed for its silence before then, and no deadline counts that time.
    pub(crate) fn excuse_until(&mut self, time: Instant) {
        (self.listening_since, self.troubled_until) = (self.listening_since.max(time), self.troubled_until.max(time));
    }

    /// Most answers have come during a stall, so a wait that it has cut short gets only half its time again.
    pub(crate) fn note_stall(&mut self, now: Instant) {
        self.woke_at = now;
        self.excuse_until(now - SILENCE / 2);
    }

    /// Every host has dialled, so no more time is allowed for that.
    fn end_excuse(&mut self, now: Instant) {
        (self.listening_since, self.troubled_until) = (self.listening_since.min(now), self.troubled_until.min(now));
    }

    fn last_wait(&self) -> Micros {
        SILENCE.max(OUTLIER * self.heard_round_trip)
    }

    /// Takes the traces in hand, and how much later than usual the busy hosts answer. A coordinator that `crawls` has too few
    /// answers to show more than that they queue, and so few traces that it can afford the longest wait.
    pub(crate) fn note_delay(&mut self, traces: u64, delay: Micros, crawls: bool, now: Instant) {
        // A storm's last traces are as late as the rest.
        if traces >= TRACES_IN_A_STORM {
            self.storm_until = now + DEADLINE;
        }
        self.is_storm = now < self.storm_until;
        let delay = if crawls && !self.is_storm { SILENCE } else { delay };
        self.patience.note_delay(delay, self.is_storm, now);
    }

    /// On a narrow link the busiest hosts queue behind their own bytes, and lose packets, while the others are still
    /// quick. So a coordinator whose busy hosts stay late suspects itself first.
    pub(crate) fn is_congested(&self) -> bool {
        self.patience.is_congested()
    }

    /// Whether it has too many traces to judge them all again.
    pub(crate) fn is_storm(&self) -> bool {
        self.is_storm
    }

    /// Whether it is congested in a storm, and so spares itself every verdict and roll call that it can. That delays no seal.
    pub(crate) fn is_behind(&self) -> bool {
        self.is_storm && self.is_congested()
    }

    /// Whether its busy hosts have lately stayed very late, in a storm.
    /// A seal that gave up on answers then would be read back and made again, which would make the next ones later still.
    /// See journal/late-coordinators.md.
    pub(crate) fn is_overloaded(&self) -> bool {
        self.is_storm && self.patience.is_far_behind()
    }

    /// When a round stops waiting for a host that has sent nothing since then, however congested this coordinator is.
    pub(crate) fn given_up_at(&self, quiet_since: Instant) -> Instant {
        self.after_waits(quiet_since, patience::CONGESTED_WAITS.0) + QUEUED_ANSWER
    }

    /// Whether the host's answer may only be queued: it is being heard, or this coordinator is congested and has heard it
    /// after `since`.
    pub(crate) fn may_be_queued(&self, id: HostId, since: Instant, now: Instant) -> bool {
        let is_congested = |host: &Host| self.is_congested() && host.quiet_since() > Some(since);
        self.get(id).is_some_and(|host| host.link.is_some() && (!self.is_silent(host, now) || is_congested(host)))
    }

    /// When so many of the usual waits for an answer will have passed.
    pub(crate) fn after_waits(&self, since: Instant, waits: i64) -> Instant {
        since.max(self.listening_since) + waits * self.usual_wait()
    }

    pub(crate) fn usual_wait(&self) -> Micros {
        SILENCE.max(OUTLIER * self.quick_round_trip)
    }

    pub(crate) fn is_silent(&self, host: &Host, now: Instant) -> bool {
        match host.quiet_since() {
            // No answer of a host that has long had no link can be queued here, so congestion does not excuse it.
            Some(since) if host.link.is_none() && now - since >= LAST_CALL => now >= self.after_waits(since, 1),
            since => since.is_some_and(|since| self.is_overdue(since, now)),
        }
    }

    /// Whether nothing shows that a host which owes an answer is out of reach. On a narrow link one host's packets can be lost again
    /// and again, so its silence shows nothing if this coordinator has been congested all the while. A storm has round trips enough for
    /// [`Self::is_silent`] to allow for that.
    pub(crate) fn may_only_be_late(&self, host: &Host, now: Instant) -> bool {
        let Some(link) = host.link.as_ref().filter(|_| host.departure.is_none() && !host.is_silent_by_itself()) else {
            return false;
        };
        let may_be_held_up_here =
            host.quiet_since().is_some_and(|since| self.patience.is_congested_since(since + SILENCE));
        !self.is_silent(host, now) || now - link.heard_at < STALL || (may_be_held_up_here && !self.is_storm)
    }

    /// When a seal gives up on a visit that a silent host has.
    pub(crate) fn waits_for_visit_until(&self, host: &Host, now: Instant) -> Instant {
        host.quiet_since().unwrap_or(now).max(self.resumed_at) + LAST_CALL
    }

    /// Whether rounds have waited long enough for a host that sends nothing. Congestion adds little to that wait, which holds
    /// up every trace. A trace that names the host, and a later revision, wait on by themselves.
    pub(crate) fn holds_up_no_round(&self, host: &Host, now: Instant) -> bool {
        self.is_silent(host, now) || host.quiet_since().is_some_and(|since| now >= self.given_up_at(since))
    }

    /// The hosts that have a link and are within reach. Coordinators are weighed by it, so it leaves out the patience that
    /// congestion brings: that would keep dead hosts in one's count, and take the weight from the others.
    pub(crate) fn answering(&self, now: Instant) -> usize {
        let is_late = |host: &Host| {
            let Some(since) = host.quiet_since() else { return false };
            now >= self.after_waits(since, WAITS_OUT_OF_REACH)
                || (host.is_silent_by_itself() && now >= since + WAITS_OUT_OF_REACH * SILENCE)
        };
        self.iter().filter(|(_, host)| host.link.is_some() && !is_late(host)).count()
    }

    /// Whether a quarter of the hosts have lately answered late.
    pub(crate) fn are_many_heard_slowly(&self, now: Instant) -> bool {
        let slow = self.hosts.iter().filter_map(|host| host.link.as_deref()).filter(|link| link.is_heard_slowly(now));
        4 * slow.count() >= self.len()
    }

    /// The share of this coordinator's messages that go to hosts which will soon be short of pins.
    pub(crate) fn crowded_share(&self, now: Instant) -> f64 {
        let (mut crowded, mut all) = (0, 0);
        for (host, outbox) in self.hosts.iter().zip(&self.outboxes.by_host) {
            all += outbox.traffic;
            crowded += if host.is_crowded && !self.is_silent(host, now) { outbox.traffic } else { 0 };
        }
        crowded as f64 / all.max(1) as f64
    }

    /// Queues a message, unless the host has no link.
    pub(crate) fn send(&mut self, index: HostIndex, message: ToAgent) {
        self.outboxes.send(index, self.hosts[index as usize].generation, message);
    }

    pub(crate) fn broadcast(&mut self, message: &ToAgent) {
        self.indices().into_iter().for_each(|index| self.send(index, message.clone()));
    }

    /// Links that all close within a second were more likely reset on this side, so their hosts get a stall's time to dial again.
    pub(crate) fn note_reset(&mut self, now: Instant) {
        let since = now - SILENCE;
        if self.iter().any(|(_, host)| host.link.as_ref().is_some_and(|link| link.opened_at < since)) {
            return;
        }
        let closed = self.iter().filter(|(_, host)| host.generation > 0 && host.down_since >= since);
        let (count, is_any_down) =
            closed.fold((0, false), |(count, any), (_, host)| (count + 1, any || host.link.is_none()));
        if count > 1 && is_any_down && self.listening_since < since {
            self.listening_since = now + SILENCE;
        }
    }

    fn note_own_silences(&mut self, now: Instant) {
        let is_news = |host: &Host| {
            let is_linked = host.link.is_some() && host.departure.is_none();
            is_linked && !host.is_silent_by_itself() && !self.may_only_be_late(host, now)
        };
        for index in Vec::from_iter(self.iter().filter(|(_, host)| is_news(host)).map(|(index, _)| index)) {
            self[index].own_silence = self[index].quiet_since();
        }
    }

    /// Measures the hosts' round trips, counting an unanswered ping at its age. Returns the upper quartile by traffic,
    /// because a full link or thread delays the busiest hosts long before the median one, and most traces cross them.
    /// While some host is late, the idle ones are pinged, to tell its trouble from this coordinator's. So is one whose clock
    /// is badly known.
    pub(crate) fn measure(&mut self, now: Instant) -> Option<Micros> {
        let (mut all, mut heard, mut in_use, mut is_any_late) = (Vec::new(), Vec::new(), Vec::new(), false);
        let is_prompt = |link: &Link| link.round_trip < PROMPT && now - link.ponged_at <= SILENCE;
        let is_cut_off = !self.hosts.iter().filter_map(|host| host.link.as_deref()).any(is_prompt);
        self.is_isolated = is_cut_off && (self.is_isolated || now - self.store_heard_at > SILENCE);
        let is_troubled = self.is_isolated || (is_cut_off && self.are_many_heard_slowly(now));
        for (host, outbox) in self.hosts.iter().zip(&self.outboxes.by_host) {
            let Some(link) = host.link.as_deref() else { continue };
            let owed = link.pings.front().map(|&sent| now - sent.max(self.listening_since).max(self.woke_at));
            let round_trip = link.round_trip.max(owed.unwrap_or_default());
            let is_idle = owed.is_none() && now - link.heard_at > SILENCE;
            // A link that has not been pinged lately has only an old round trip to show.
            let is_in_use = (now - link.ponged_at <= SILENCE || owed.is_some()) && !self.is_silent(host, now);
            // A host that has sent nothing since its ping may be dead, so it shows no more delay here than the others do.
            let is_mute = link.pings.front().is_some_and(|&sent| sent >= link.heard_at);
            all.push(match (is_idle, is_mute && !is_troubled) {
                (true, _) => Micros::ZERO,
                (false, true) if is_cut_off => round_trip.min(MOST_IF_ALL_ARE_MUTE),
                (false, true) => round_trip.min(link.round_trip.max(MOST_FOR_MUTE_HOSTS)),
                (false, false) => round_trip,
            });
            heard.push(if is_idle || (is_mute && !is_troubled) { Micros::ZERO } else { round_trip });
            // A lost zone's hosts are over a quarter of the traffic, and must not cut the limit as their work arrives here.
            let most = if is_mute { link.round_trip.max(self.quick_round_trip) } else { round_trip };
            in_use.extend(is_in_use.then_some((round_trip.min(most), outbox.traffic.max(1))));
            is_any_late |= owed > Some(PROMPT);
        }
        let needs_ping = |host: &Host| {
            (is_any_late && host.is_idle_since(now - SILENCE / 2))
                || (host.clock.is_blurred() && host.is_idle_since(now - REMEASURE_AFTER))
        };
        let idle: Vec<_> = self.iter().filter(|(_, host)| needs_ping(host)).map(|(index, _)| index).collect();
        idle.into_iter().for_each(|index| self.send(index, ToAgent::Ping));
        let (former_wait, former_last_wait) = (self.usual_wait(), self.last_wait());
        self.quick_round_trip = quantile(&mut all, 4).unwrap_or_default();
        self.heard_round_trip = quantile(&mut heard, 4).unwrap_or_default();
        // A cut on this side has just healed. The first hosts to answer must not make the others overdue for its length.
        if 2 * self.usual_wait() <= former_wait {
            self.listening_since = self.listening_since.max(now);
        }
        if 2 * self.last_wait() <= former_last_wait {
            self.excuse_until(now);
        }
        if !is_cut_off {
            self.note_own_silences(now);
        }
        self.outboxes.age_traffic();
        upper_quartile(&mut in_use)
    }
}

/// The value that a quarter of the weight is at or above. The greatest never counts by itself, unless it is alone.
fn upper_quartile(samples: &mut [(Micros, usize)]) -> Option<Micros> {
    samples.sort_unstable_by_key(|&(value, _)| std::cmp::Reverse(value));
    let (total, mut above) = (samples.iter().map(|&(_, weight)| weight).sum::<usize>(), 0);
    let place = samples.iter().position(|&(_, weight)| {
        above += weight;
        4 * above >= total
    });
    samples.get(place?.max(1)).or(samples.first()).map(|&(value, _)| value)
}

/// The value that one in `parts` of the samples are below.
fn quantile(samples: &mut [Micros], parts: usize) -> Option<Micros> {
    let place = samples.len().checked_sub(1)? / parts;
    Some(*samples.select_nth_unstable(place).1)
}

#[test]
fn a_few_busy_hosts_set_the_round_trip_but_one_alone_does_not() {
    let with = |busy: &[(Micros, usize)]| upper_quartile(&mut [busy, &[(Micros(20), 3); 100]].concat());
    assert_eq!(with(&[(Micros(900), 40); 4]), Some(Micros(900)));
    assert_eq!(with(&[(Micros(900), 3); 20]), Some(Micros(20)));
    assert_eq!(with(&[(Micros(900), 1000)]), Some(Micros(20)));
}
