//! The agent's side of its links: which coordinators are alive, and which owns a trace.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use backtrail_model::tier::{FULL_WEIGHT, RELIEVED_AFTER_MS, Tier, claim};
use backtrail_model::version::Version;
use backtrail_model::{HostId, Rank, TraceId};
use backtrail_wire::link::{RollCall, Share, Shares, ToAgent, ToCoordinator};

use super::pin::{Offered, Pin, Subscription};
use super::window::Window;
use super::{Agent, Now};

const PING_AFTER_MS: u64 = 300;
/// Only a large fleet's beat is longer.
const USUAL_BEAT_MS: u64 = 100;
/// A host that was only asked leaves failing over to the trace's origin, and most traces are released by then.
const PING_SUBSCRIBER_AFTER_MS: u64 = 1_000;
pub const SILENT_AFTER_MS: u64 = 400;
/// A starting agent waits this long for a trace's owner to connect before it turns to the next coordinator.
const STARTING_MS: u64 = 300;
/// A dead coordinator's heir takes over at least the seals that are younger than this.
const INHERITED_FOR_MS: u64 = 240_000;

#[derive(Debug, Default)]
pub struct Link {
    pub id: HostId,
    /// From the table in force; zero if that does not list it.
    pub weight: u8,
    /// Since when it has had none, if it had some on this connection.
    weightless_ms: Option<u64>,
    /// Set once it has had none for [`RELIEVED_AFTER_MS`], while a live coordinator has some. It may be unable to release anything.
    relieved_ms: Option<u64>,
    /// The version of the last table that came on this connection.
    tier_version: u64,
    pub up: bool,
    pub up_since_ms: u64,
    /// Until then, or until its `Welcome`, it is offered nothing.
    pub welcome_due_ms: Option<u64>,
    /// What its last checkpoint listed.
    pub listing: super::checkpoints::Listing,
    has_ended: bool,
    /// Since when it has not answered a ping. It outlasts a reconnection, which a paused process also accepts.
    silent_ms: Option<u64>,
    /// When its last silence ended.
    pub woke_ms: Option<u64>,
    pub lateness: super::patience::Lateness,
    pub draining: bool,
    /// The time between its coordinator's frames. It outlasts the connection.
    pub beat_ms: u64,
    pub shares: Shares,
    pub window: Window,
    /// Its socket is full, so no further records are queued ahead of answers.
    pub is_congested: bool,
    /// Until then, a large piece expects a further allowance.
    pub streaming_until_ms: u64,
    /// Subscriptions and unanswered offers.
    pub outstanding: usize,
    /// The pins whose last offer was to it, answered or not.
    offers: usize,
    /// Since the coordinator was last heard, a status report has gone out, or a loss has come to depend on its vote.
    pub unconfirmed: bool,
    /// When it was last heard, or had nothing to say.
    quiet_ms: u64,
    pinged_ms: Option<u64>,
    /// The generation of each source as this link knows it, or zero.
    pub sources_sent: Vec<u32>,
    /// Subscriptions with records to send, by rank.
    pub turns: [VecDeque<u64>; Rank::ALL.len()],
    /// The pins whose subscriptions are owed a piece, which waits neither for an allowance nor for room on the link. By rank.
    pub owed: [VecDeque<u64>; Rank::ALL.len()],
    /// Its coordinator takes an answer for the end of every piece that is owed, as 0.8.0 does.
    pub needs_pieces_first: bool,
    /// The roll calls and pings that the next [`Agent::advance`] answers.
    pub roll_calls: Vec<RollCall>,
    pub pings: usize,
    pub restorer: backtrail_wire::repeats::Restorer,
    /// For the next answer to a roll call.
    pub alerts: std::collections::BTreeSet<backtrail_model::Fingerprint>,
    /// As in [`backtrail_wire::ancestry`].
    pub takes_suspects: bool,
    /// Its lists of suspects, and when it last told of them or was asked for a sign of life.
    pub standing: backtrail_wire::ancestry::Standing,
    pub standing_ms: u64,
    /// It can be sent [`ToCoordinator::Spare`].
    pub knows_spares: bool,
    /// Its coordinator is of 0.8.0 and runs with `--notes`, so it leaves out of its roll calls traces that this host has.
    pub is_narrowed: bool,
    pub out: Vec<ToCoordinator>,
}

impl Link {
    pub fn is_live(&self) -> bool {
        self.up && self.silent_ms.is_none()
    }

    /// Whether the connection that came up at that time is still open.
    pub fn is_as_of(&self, up_since_ms: u64) -> bool {
        self.up && self.up_since_ms == up_since_ms
    }

    pub fn silent_since_ms(&self) -> Option<u64> {
        self.silent_ms.filter(|_| self.up)
    }

    /// Since when it has been silent or has had no weight.
    pub fn in_doubt_since_ms(&self) -> Option<u64> {
        self.silent_ms.into_iter().chain(self.weightless_ms).min()
    }

    fn set_weight(&mut self, weight: u8, now_ms: u64) {
        if std::mem::replace(&mut self.weight, weight) != weight {
            self.weightless_ms = (weight == 0).then_some(now_ms);
        }
    }

    fn is_expected(&self) -> bool {
        self.offers > 0 || self.unconfirmed
    }

    /// Starts the silence afresh if nothing was expected of the coordinator until now.
    pub fn begin_expecting(&mut self, now_ms: u64) {
        if !self.is_expected() {
            self.quiet_ms = now_ms;
        }
    }

    fn silence_due_ms(&self, patience_ms: u64) -> Option<u64> {
        let wait_ms = if self.is_expected() { PING_AFTER_MS } else { PING_SUBSCRIBER_AFTER_MS };
        let ping_ms = (self.outstanding > 0 || self.unconfirmed).then_some(self.quiet_ms + wait_ms);
        self.pinged_ms.map(|pinged_ms| pinged_ms + SILENT_AFTER_MS + patience_ms).or(ping_ms).filter(|_| self.is_live())
    }

    fn has_work(&self) -> bool {
        let has_any = |queues: &[VecDeque<u64>]| queues.iter().any(|queue| !queue.is_empty());
        has_any(&self.owed) || !self.is_congested && has_any(&self.turns)
    }
}

#[derive(Debug)]
pub struct Links {
    links: Vec<Link>,
    tier: Arc<Tier>,
    pub started_ms: u64,
    unread_for_ms: u64,
    /// As in [`super::first_rules`].
    pub awaits_rules: bool,
}

impl Deref for Links {
    type Target = [Link];

    fn deref(&self) -> &[Link] {
        &self.links
    }
}

impl DerefMut for Links {
    fn deref_mut(&mut self) -> &mut [Link] {
        &mut self.links
    }
}

impl Links {
    pub fn new(coordinators: &[HostId], now_ms: u64) -> Self {
        let links = coordinators.iter().map(|&id| Link { id, ..Link::default() }).collect();
        Self { links, tier: Arc::default(), started_ms: now_ms, unread_for_ms: 0, awaits_rules: false }
    }

    pub fn starting_until_ms(&self, now_ms: u64) -> Option<u64> {
        Some(self.started_ms + STARTING_MS).filter(|&until_ms| now_ms < until_ms)
    }

    /// The best of the coordinators that are live or still connecting. A draining one comes last, after one that
    /// [has lost](Self::has_lost) its traces. Among the rest, one that is collecting `pin` or has its offer comes first: a
    /// refusal from a second would end the triggers that the first is storing. Otherwise a trace that its owner does not want goes
    /// to the best coordinator with room.
    pub fn owner(&self, trace: TraceId, pin: Option<&Pin>, now_ms: u64) -> Option<usize> {
        self.owner_at(pin.map_or(Rank::Slow, |pin| pin.rank), trace, pin, now_ms)
    }

    /// An error that its owner would refuse may also go to a coordinator that sheds only slow traces.
    pub fn owner_at(&self, own_rank: Rank, trace: TraceId, pin: Option<&Pin>, now_ms: u64) -> Option<usize> {
        let starting = self.starting_until_ms(now_ms).is_some();
        let usable = self.iter().enumerate().filter(|(_, link)| link.is_live() || starting && !link.has_ended);
        let rank = |&(place, link): &(usize, &Link)| {
            let is_collecting = pin.is_some_and(|pin| pin.subscription(place).is_some());
            let has_offer = pin.and_then(|pin| pin.offered).is_some_and(|offered| usize::from(offered.link) == place);
            (!link.draining, !self.has_lost(link, trace), is_collecting, has_offer, claim(trace, link.id, link.weight))
        };
        let best = usable.clone().max_by_key(rank)?;
        if best.1.shares.wanted.has(trace) || matches!(rank(&best), (_, _, true, ..) | (.., true, _)) {
            return Some(best.0);
        }
        let is_refused_error = own_rank == Rank::Error && !best.1.shares.errors.has(trace);
        let has_room = |link: &Link| {
            link.shares.can_relieve(best.1.shares, trace) || is_refused_error && link.shares.errors >= Share::ALL
        };
        let roomy = usable.filter(|(_, link)| has_room(link) && link.weight > 0 && !link.draining);
        Some(roomy.max_by_key(rank).unwrap_or(best).0)
    }

    /// The trace's best coordinator apart from this one, among those that are live and have room. Weights are left out:
    /// one that is cut off from the store has none, and can still pin.
    pub fn idle_besides(&self, place: usize, trace: TraceId) -> Option<usize> {
        let is_idle = |&(other, link): &(usize, &Link)| {
            other != place && link.is_live() && !link.draining && link.shares.has_room()
        };
        let rank = |&(_, link): &(usize, &Link)| (link.weight > 0, claim(trace, link.id, FULL_WEIGHT));
        self.iter().enumerate().filter(is_idle).max_by_key(rank).map(|(other, _)| other)
    }

    /// It is draining, and another coordinator can take its offers.
    pub fn is_passed_over(&self, link: &Link) -> bool {
        link.draining && self.iter().any(|other| other.is_live() && !other.draining)
    }

    /// It is out of touch with the store or the hosts while another is not, or it cannot keep the trace while another has room.
    pub fn has_lost(&self, link: &Link, trace: TraceId) -> bool {
        let mut others = self.iter().filter(|other| other.is_live() && !other.draining && other.weight > 0);
        match link.weight {
            // In a starved tier every sync is late, and each coordinator loses its weight in turn.
            0 => others.next().is_some() && self.patience_ms() == 0,
            _ => !link.shares.kept.has(trace) && others.any(|other| other.shares.can_relieve(link.shares, trace)),
        }
    }

    /// A subscriber that the pin can count on for its release.
    pub fn live_subscriber(&self, pin: &Pin) -> Option<u16> {
        let is_fit = |link: &Link| link.is_live() && link.relieved_ms.is_none();
        pin.subscriptions.iter().map(|subscription| subscription.link).find(|&link| is_fit(&self[usize::from(link)]))
    }

    /// The one way to change a pin's offer, which keeps the links' counts right.
    pub fn set_offered(&mut self, pin: &mut Pin, offered: Option<Offered>, now_ms: u64) {
        if let Some(Offered { link, answered, .. }) = offered {
            let link = &mut self[usize::from(link)];
            link.begin_expecting(now_ms);
            (link.offers, link.outstanding) = (link.offers + 1, link.outstanding + usize::from(!answered));
        }
        if let Some(Offered { link, answered, .. }) = std::mem::replace(&mut pin.offered, offered) {
            let link = &mut self[usize::from(link)];
            (link.offers, link.outstanding) = (link.offers - 1, link.outstanding - usize::from(!answered));
        }
    }

    /// Takes a pin that has left the table out of the links' counts.
    pub fn detach(&mut self, pin: &mut Pin) {
        self.set_offered(pin, None, 0);
        pin.subscriptions.drain(..).for_each(|subscription| self[usize::from(subscription.link)].outstanding -= 1);
    }

    /// Queues each subscription that has records to send, or news that must not wait for its turn.
    pub fn schedule(&mut self, hash: u64, pin: &mut Pin) {
        let may_send = !self.awaits_rules;
        for subscription in pin.subscriptions.iter_mut().filter(|it| it.ticket != Subscription::QUEUED) {
            let link = &mut self[usize::from(subscription.link)];
            let has_more = subscription.caught_up != pin.records.version;
            if has_more && may_send && subscription.enqueue() {
                link.turns[pin.rank as usize].push_back(hash);
            }
            let has_crumbs = usize::from(subscription.crumbs_sent) < pin.learnt.crumbs.len();
            subscription.owed |= has_more && (has_crumbs || !subscription.told_more);
            subscription.owed |= pin.records.evicted && !subscription.told_evicted;
            link.owed[pin.rank as usize].extend(subscription.owed.then_some(hash));
        }
    }

    pub fn deadline_ms(&self, now_ms: u64) -> Option<u64> {
        let patience_ms = self.patience_ms();
        self.iter()
            .filter_map(|link| if link.has_work() { Some(now_ms) } else { link.silence_due_ms(patience_ms) })
            .min()
    }
}

impl Agent {
    /// The number of the link to a coordinator. It holds while that link is up or the coordinator is listed, and may
    /// then go to another.
    pub fn link_to(&mut self, id: HostId) -> usize {
        let Links { links, tier, .. } = &mut self.links;
        if let Some(place) = links.iter().position(|link| link.id == id) {
            return place;
        }
        let link = Link { id, weight: tier.weight(id), ..Link::default() };
        let is_vacant = |link: &Link| link.has_ended && !link.up && tier.member(link.id).is_none();
        let Some(place) = links.iter().position(is_vacant) else {
            links.push(link);
            return links.len() - 1;
        };
        links[place] = link;
        place
    }

    /// The table of coordinators that is in force.
    pub fn tier(&self) -> &Arc<Tier> {
        &self.links.tier
    }

    pub fn set_tier(&mut self, tier: Arc<Tier>) {
        if tier != self.links.tier {
            self.links.tier = tier.clone();
            self.links.iter_mut().for_each(|link| link.set_weight(tier.weight(link.id), self.now.ms));
            tier.members.iter().for_each(|(identity, _)| _ = self.link_to(identity.id()));
            self.pins.touch_offered_soon();
        }
    }

    pub(super) fn relieve_coordinators(&mut self) {
        let has_relief =
            self.links.iter().any(|link| link.is_live() && link.weight > 0) && self.links.patience_ms() == 0;
        for link in self.links.iter_mut().filter(|link| link.up) {
            let due_ms = link.weightless_ms.unwrap_or(link.up_since_ms) + RELIEVED_AFTER_MS;
            let is_relieved = has_relief && link.weight == 0 && due_ms <= self.now.ms;
            if link.relieved_ms.is_some() != is_relieved {
                link.relieved_ms = is_relieved.then_some(self.now.ms);
                if link.outstanding > 0 {
                    self.pins.touch_all();
                }
            }
        }
    }

    /// Takes a table unless another open link has brought a newer one. So a cluster that starts afresh, with whatever
    /// clock, is believed.
    pub(super) fn receive_tier(&mut self, link: usize, tier: Arc<Tier>) {
        self.links[link].tier_version = tier.version;
        if self.links.iter().all(|other| other.tier_version <= tier.version) {
            self.set_tier(tier);
        }
    }

    /// A connection has opened. It takes the place of any earlier one.
    pub fn link_up(&mut self, now: Now, link: usize) {
        self.judge.timings.ask_again();
        if self.links[link].up {
            self.link_down(now, link);
        }
        self.now = now;
        self.announce();
        self.await_welcome(link);
        let hello = self.hello();
        let link = &mut self.links[link];
        (link.up, link.up_since_ms, link.quiet_ms) = (true, now.ms, now.ms);
        link.out.push(hello);
        link.out.extend(self.reports.stays.message(now.ms));
        link.out.extend(self.stopping.is_some().then_some(ToCoordinator::Checkpoint(None)));
        if link.silent_ms.is_some() {
            link.silent_ms = Some(now.ms);
            link.out.push(ToCoordinator::Ping);
        }
        self.offer_old_running_visits();
        self.pins.touch_all();
    }

    /// Says which version the link that has just come up speaks, if that may not be the newest.
    pub fn set_link_version(&mut self, link: usize, version: Version) {
        self.links[link].needs_pieces_first = version.0 < 13;
    }

    /// Only a coordinator that knows of a running visit can say so when this pool is lost. The one that knew may have gone,
    /// and its heir reads only the last minutes' seals.
    fn offer_old_running_visits(&mut self) {
        for pin in self.pins.all.values_mut().filter(|pin| !pin.revisions.unstored && !pin.ending && pin.held.is_none())
        {
            let is_old = pin.learnt.began_at_ms.is_some_and(|at_ms| at_ms + INHERITED_FOR_MS < self.now.ms);
            pin.revisions.unstored = is_old && self.visits.is_running(pin.trace);
        }
    }

    /// A connection has ended, or an attempt at one has failed.
    pub fn link_down(&mut self, now: Now, link: usize) {
        self.now = now;
        let Link { id, weight, silent_ms, up, lateness, beat_ms, .. } = self.links[link];
        if up {
            for pin in self.pins.all.values_mut() {
                pin.lose_subscription(link);
                pin.offered.take_if(|offered| usize::from(offered.link) == link);
                pin.informed.remove(link);
                pin.revisions.late_loss.forget_offer(link);
            }
            self.reports.link_lost(link);
            self.offer_old_running_visits();
        }
        if up || !self.links[link].has_ended {
            self.pins.touch_all();
        }
        self.links[link] = Link { id, weight, silent_ms, lateness, beat_ms, has_ended: true, ..Link::default() };
    }

    /// By how much the longest beat exceeds the one that the timers for pins allow for.
    pub(super) fn extra_beat_ms(&self) -> u64 {
        self.links.iter().map(|link| link.beat_ms.saturating_sub(USUAL_BEAT_MS)).max().unwrap_or(0)
    }

    /// False once the agent has ended the link because of a message on it. The caller then hangs up.
    pub fn is_linked(&self, link: usize) -> bool {
        self.links[link].up
    }

    /// How long a connected coordinator has been silent. Its subscriptions keep their pins until the caller hangs up.
    pub fn silent_for_ms(&self, link: usize) -> Option<u64> {
        self.links[link].silent_since_ms().map(|since_ms| self.now.ms.saturating_sub(since_ms))
    }

    /// The same, or how long a relieved coordinator has kept pins here.
    pub fn useless_for_ms(&self, link: usize) -> Option<u64> {
        let relieved_ms = self.links[link].relieved_ms.filter(|_| self.links[link].outstanding > 0);
        self.silent_for_ms(link).or(relieved_ms.map(|since_ms| self.now.ms.saturating_sub(since_ms)))
    }

    /// Says whether the link has output that its socket has not taken. Returns whether that frees records to be sent.
    pub fn set_congested(&mut self, link: usize, is_congested: bool) -> bool {
        let link = &mut self.links[link];
        std::mem::replace(&mut link.is_congested, is_congested) && link.has_work()
    }

    /// Whether a large trace is being pulled, so that its next allowance should find the agent awake.
    pub fn is_streaming(&self) -> bool {
        self.links.iter().any(|link| self.now.ms < link.streaming_until_ms)
    }

    /// Notes a sign of life. A coordinator that can send but not receive goes on pinging, calling the
    /// roll and passing on tables, so those are none. Returns whether the link is up.
    pub(super) fn heard(&mut self, place: usize, message: &ToAgent) -> bool {
        let link = &mut self.links[place];
        use ToAgent::{Beat, Busy, Full, Ping, RollCall, Shares, Shedding, Tier};
        if link.up
            && !matches!(
                message,
                Ping | RollCall(_) | Tier(_) | Busy(_) | Full(_) | Shedding(_) | Shares(_) | Beat { .. }
            )
        {
            (link.quiet_ms, link.pinged_ms, link.unconfirmed) = (self.now.ms, None, false);
            link.lateness.note_answer(!link.shares.has_room() && !link.shares.is_at_ease, self.now.ms);
            if link.silent_ms.take().is_some() {
                link.woke_ms = Some(self.now.ms);
                self.pins.touch_all();
            }
        }
        link.up
    }

    /// Says how long before the next [`Agent::advance`] the links were last read. No coordinator is silent for that time.
    pub fn set_unread_for(&mut self, ms: u64) {
        self.links.unread_for_ms = ms;
    }

    /// The last [`Agent::advance`] took until then, and its pings could leave no sooner.
    pub fn note_pings_left(&mut self, at_ms: u64) {
        let pings = self.links.iter_mut().flat_map(|link| &mut link.pinged_ms);
        pings.filter(|pinged_ms| **pinged_ms == self.now.ms).for_each(|pinged_ms| *pinged_ms = at_ms);
    }

    pub(super) fn check_silence(&mut self) {
        let (now_ms, read_ms) = (self.now.ms, self.now.ms - self.links.unread_for_ms);
        let patience_ms = self.links.patience_ms();
        for (place, link) in self.links.iter_mut().enumerate() {
            if link.silence_due_ms(patience_ms).is_none_or(|due_ms| read_ms < due_ms) {
                continue;
            }
            if link.pinged_ms.is_none() {
                link.pinged_ms = Some(now_ms);
                link.lateness.note_ping(now_ms);
                link.out.push(ToCoordinator::Ping);
            } else {
                link.silent_ms = Some(now_ms);
                self.pins.touch_all();
                self.reports.link_lost(place);
            }
        }
    }
}
