//! Keeps one link to each coordinator, by whichever way works.
//!
//! The agent dials its first addresses and those in the tier's table. Several may lead to one coordinator, which says
//! who it is before the link begins. A listed coordinator that has no link, or a stalled one, is also dialled through
//! another coordinator. A new connection replaces an open one only once it is known to work.
//!
//! A direct link that is mute is dialled again directly too. After a cut, TCP may wait for as long as the cut lasted before it
//! sends again, while a new connection works at once.
//!
//! A host on a relay falls silent whenever the relay does, so it stays there no longer than it must.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use backtrail_model::tier::Tier;
use backtrail_model::{HostId, Text};
use backtrail_node::{Backoff, Security, throttled};
use backtrail_wire::frame::Codec;
use backtrail_wire::link::ToAgent;
use futures::FutureExt;

use super::dial::{Attempt, Greeted, Way, after_old_link, dial, proven};
use super::link::Link;

/// The wait between attempts at one address doubles from the first to the second.
const REDIAL: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// The direct way's head start where there is no link: its first redial, and a handshake.
const HEAD_START: Duration = Duration::from_millis(250);
/// The time between relayed attempts, so that three fit in the 2 s promised for a pin.
const RELAY_EVERY_MS: u64 = 500;
/// The time between attempts that no trace waits for: a relay to a coordinator with no weight, which is most likely dead
/// or slow, and the way back from a relay. 2,000 hosts then cost their coordinators 400 handshakes a second at most.
const UNHURRIED_MS: u64 = 5_000;
/// A coordinator that stopped cleanly gets this long to restart before it is dialled through a relay. Its direct way worked to
/// the end, and a whole fleet's handshakes would reach its peers just as they carry its traces.
const RESTART_MS: u64 = 10_000;

pub enum Event {
    /// A link has opened, and takes the place of any earlier one.
    Up(backtrail_model::version::Version),
    Message(ToAgent),
    /// The link has ended, or there is none and an attempt has failed.
    Down,
}

struct Address {
    text: Text,
    /// It is from `--coordinators`.
    is_seed: bool,
    /// The coordinator that last answered there, or else the one that advertises it.
    leads_to: Option<HostId>,
    attempt: Option<Attempt>,
    backoff: Backoff,
    /// The wait before the next attempt.
    delay: Duration,
    /// The last attempt there did not open a connection.
    has_failed: bool,
}

impl Address {
    fn new(text: Text, is_seed: bool, leads_to: Option<HostId>) -> Self {
        let backoff = Backoff::new(REDIAL.0, REDIAL.1);
        Self { text, is_seed, leads_to, attempt: None, backoff, delay: Duration::ZERO, has_failed: false }
    }
}

/// A listed coordinator, and the attempts to reach it through another.
#[derive(Default)]
struct Member {
    id: HostId,
    has_weight: bool,
    attempt: Option<(Way, Attempt)>,
    tried_ms: u64,
    /// Until then it is taken to be restarting, unless it gets a link or its weight back.
    restarting_until_ms: u64,
    /// Chooses the next relay. It starts at random, so that a fleet spreads over them.
    turn: usize,
}

pub struct Mesh {
    security: Security,
    tier: Arc<Tier>,
    addresses: Vec<Address>,
    members: Vec<Member>,
    pub links: Vec<Link>,
    pub events: Vec<(HostId, Event)>,
    pub received_bytes: u64,
}

fn find(links: &[Link], id: HostId) -> Option<&Link> {
    links.iter().find(|link| link.id == id)
}

/// Whether a new connection by the direct way, or else by a relay, would be better than the coordinator's link.
fn is_wanted(link: Option<&Link>, is_direct: bool, now_ms: u64) -> bool {
    link.is_none_or(|link| match (is_direct, &link.way) {
        (true, Way::Direct(_)) => link.is_mute(now_ms),
        (true, Way::Relayed { .. }) => link.is_stalled(now_ms) || now_ms >= link.kept_until_ms,
        (false, _) => link.is_stalled(now_ms),
    })
}

/// The relay whose turn it is. One that carries the `stalled` way comes last, since its own link may not show yet that it
/// has stopped.
fn next_relay<'a>(mut relays: Vec<&'a Text>, stalled: Option<&Way>, turn: usize) -> Option<&'a Text> {
    if let Some(Way::Relayed { via, .. }) = stalled.filter(|_| relays.len() > 1) {
        relays.retain(|&relay| relay != via);
    }
    relays.get(turn % relays.len().max(1)).copied()
}

impl Mesh {
    pub fn new(seeds: &[String], security: &Security) -> Self {
        let (tier, members, links, events) = Default::default();
        let addresses = seeds.iter().map(|seed| Address::new(seed.into(), true, None)).collect();
        Self { security: security.clone(), tier, addresses, members, links, events, received_bytes: 0 }
    }

    /// Follows the table. A coordinator that it no longer lists keeps an open link, since it may have traces to finish.
    pub fn set_tier(&mut self, tier: &Arc<Tier>) {
        if Arc::ptr_eq(tier, &self.tier) {
            return;
        }
        self.tier = tier.clone();
        let is_listed = |text: &Text| tier.members.iter().any(|(identity, _)| identity.address == *text);
        self.addresses.retain(|address| address.is_seed || is_listed(&address.text));
        let mut former = std::mem::take(&mut self.members);
        for (identity, weight) in &tier.members {
            let id = identity.id();
            match self.addresses.iter_mut().find(|address| address.text == identity.address) {
                Some(address) => _ = address.leads_to.get_or_insert(id),
                None => self.addresses.push(Address::new(identity.address.clone(), false, Some(id))),
            }
            let known = former.iter().position(|member| member.id == id).map(|place| former.swap_remove(place));
            let turn = rand::random::<u16>().into();
            let member = known.unwrap_or(Member { id, turn, ..Member::default() });
            let has_weight = *weight > 0;
            let restarting_until_ms = if has_weight && !member.has_weight { 0 } else { member.restarting_until_ms };
            self.members.push(Member { has_weight, restarting_until_ms, ..member });
        }
    }

    /// Whether every coordinator that it knows of has a link.
    pub fn is_whole(&self) -> bool {
        self.addresses.iter().all(|address| address.leads_to.is_some_and(|id| find(&self.links, id).is_some()))
    }

    pub fn is_flushed(&self) -> bool {
        self.links.iter().all(|link| link.flushed)
    }

    /// Whether a relay has just been asked. The agent then takes no rest, since each step of the dial would wait for one, and so
    /// would each answer that the coordinator has been missing.
    pub fn is_rerouting(&self, now_ms: u64) -> bool {
        self.members.iter().any(|member| now_ms < member.tried_ms + RELAY_EVERY_MS)
    }

    pub fn relayed(&self) -> usize {
        self.links.iter().filter(|link| matches!(link.way, Way::Relayed { .. })).count()
    }

    /// Drops the link. The coordinator is dialled again after a while.
    pub fn hang_up(&mut self, id: HostId) {
        self.links.retain(|link| link.id != id);
    }

    /// Does what it can without waiting, and adds what happened to the events.
    pub fn poll(&mut self, context: &mut Context<'_>, codec: &mut Codec, now_ms: u64) {
        let Self { links, events, received_bytes, members, .. } = self;
        links.retain_mut(|link| {
            let id = link.id;
            let each = |message| events.push((id, Event::Message(message)));
            let Err(error) = link.poll(context, codec, received_bytes, now_ms, each) else { return true };
            throttled!(warn, coordinator = %link.name, %error, "the link to a coordinator ended");
            events.push((id, Event::Down));
            let has_stopped = link.is_draining && matches!(link.way, Way::Direct(_));
            if let Some(member) = members.iter_mut().find(|member| member.id == id && has_stopped) {
                member.restarting_until_ms = now_ms + RESTART_MS;
            }
            false
        });
        (0..self.addresses.len()).for_each(|place| self.poll_direct(context, place, now_ms));
        (0..self.members.len()).for_each(|place| self.poll_relayed(context, place, now_ms));
    }

    fn poll_direct(&mut self, context: &mut Context<'_>, place: usize, now_ms: u64) {
        let address = &mut self.addresses[place];
        let link = address.leads_to.and_then(|id| find(&self.links, id));
        if !is_wanted(link, true, now_ms) {
            address.attempt = None;
            // Only a coordinator that works with this agent earns a quick redial.
            if link.is_some_and(|link| link.is_welcome) && address.delay > REDIAL.0 {
                address.backoff.reset();
                address.delay = address.backoff.next_delay();
            }
            return;
        }
        let way = || Way::Direct(address.text.clone());
        let attempt = address.attempt.get_or_insert_with(|| {
            let attempt = dial(&self.security, way(), address.delay);
            if link.is_some_and(|link| matches!(link.way, Way::Direct(_))) { proven(attempt) } else { attempt }
        });
        let Poll::Ready(result) = attempt.poll_unpin(context) else { return };
        let way = way();
        (address.attempt, address.delay) = (None, address.backoff.next_delay());
        address.has_failed = result.is_err();
        // The next attempt has yet to be started.
        context.waker().wake_by_ref();
        match result {
            Ok(greeted) => {
                address.leads_to = Some(greeted.identity.id());
                self.take(greeted, way, now_ms);
            }
            Err(error) => self.note_failure(place, &error),
        }
    }

    fn note_failure(&mut self, place: usize, error: &io::Error) {
        let Address { text, leads_to, .. } = &self.addresses[place];
        // A first address may be that of a coordinator which has been removed.
        if self.links.is_empty() || leads_to.is_some_and(|id| self.tier.member(id).is_some()) {
            throttled!(warn, address = %text, %error, "cannot reach a coordinator");
        }
        self.events.extend(leads_to.filter(|&id| find(&self.links, id).is_none()).map(|id| (id, Event::Down)));
    }

    fn poll_relayed(&mut self, context: &mut Context<'_>, place: usize, now_ms: u64) {
        let member = &mut self.members[place];
        let link = find(&self.links, member.id);
        if link.is_some() {
            member.restarting_until_ms = 0;
        }
        if !is_wanted(link, false, now_ms) || now_ms < member.restarting_until_ms {
            member.attempt = None;
            return;
        }
        let every_ms = if member.has_weight { RELAY_EVERY_MS } else { UNHURRIED_MS };
        if member.attempt.is_none() && now_ms >= member.tried_ms + every_ms {
            let relays = self.links.iter().filter_map(|link| match &link.way {
                Way::Direct(address) if link.is_welcome && !link.is_stalled(now_ms) => Some(address),
                _ => None,
            });
            let Some(via) = next_relay(relays.collect(), link.map(|link| &link.way), member.turn) else { return };
            let way = Way::Relayed { to: member.id, via: via.clone() };
            let attempt = match link.map(|link| &link.way) {
                Some(Way::Direct(_)) => after_old_link(dial(&self.security, way.clone(), Duration::ZERO)),
                Some(Way::Relayed { .. }) => dial(&self.security, way.clone(), Duration::ZERO),
                None => dial(&self.security, way.clone(), HEAD_START),
            };
            member.attempt = Some((way, attempt));
            (member.tried_ms, member.turn) = (now_ms, member.turn + 1);
        }
        let Some(Poll::Ready(result)) = member.attempt.as_mut().map(|(_, attempt)| attempt.poll_unpin(context)) else {
            return;
        };
        // A coordinator that neither this host nor its relay can dial is down. A fleet's further handshakes would reach its
        // peers just as they take over its traces.
        let is_turned_away =
            |error: &io::Error| !matches!(error.kind(), ErrorKind::TimedOut | ErrorKind::ConnectionRefused);
        let has_failed = |address: &Address| address.has_failed && address.leads_to == Some(member.id);
        if link.is_none() && result.as_ref().is_err_and(is_turned_away) && self.addresses.iter().any(has_failed) {
            member.restarting_until_ms = now_ms + UNHURRIED_MS;
        }
        if let Some((greeted, (way, _))) = result.ok().zip(member.attempt.take()) {
            self.take(greeted, way, now_ms);
            // The direct way may be due.
            context.waker().wake_by_ref();
        }
    }

    fn take(&mut self, greeted: Greeted, way: Way, now_ms: u64) {
        let mut link = Link::new(greeted, way, now_ms);
        if is_wanted(find(&self.links, link.id), matches!(link.way, Way::Direct(_)), now_ms) {
            match &link.way {
                Way::Direct(address) => tracing::debug!(coordinator = %link.name, %address, "connected"),
                Way::Relayed { via, .. } => {
                    throttled!(warn, coordinator = %link.name, %via, "connected through a relay");
                    link.kept_until_ms = now_ms + self.redial(link.id);
                }
            }
            self.hang_up(link.id);
            self.events.push((link.id, Event::Up(link.version)));
            self.links.push(link);
        }
    }

    /// A relay has reached the coordinator. If the direct way could not be opened, the coordinator has most likely just
    /// started, so it is dialled again at once. A way that opened and then broke or stalled may do so again, and has to
    /// wait. Returns for how long.
    fn redial(&mut self, id: HostId) -> u64 {
        let mut wait_ms = UNHURRIED_MS;
        for address in self.addresses.iter_mut().filter(|address| address.has_failed && address.leads_to == Some(id)) {
            (address.attempt, address.delay, wait_ms) = (None, Duration::ZERO, 0);
        }
        wait_ms
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use backtrail_model::tier::{FULL_WEIGHT, Identity};
    use backtrail_node::{Listener, Role, Stream};
    use backtrail_wire::link::Opening;

    use super::*;

    #[test]
    fn a_relay_that_has_just_stalled_is_chosen_only_if_there_is_no_other() {
        let [paused, other] = ["paused", "other"].map(Text::from);
        let stalled = Way::Relayed { to: HostId(1), via: paused.clone() };
        assert!((0..2).all(|turn| next_relay(vec![&paused, &other], Some(&stalled), turn) == Some(&other)));
        assert_eq!(next_relay(vec![&paused], Some(&stalled), 0), Some(&paused));
    }

    /// A mesh with one coordinator, whose door the test works. The mesh's clock stands still.
    struct Rig {
        mesh: Mesh,
        door: Listener,
        identity: Identity,
        /// The coordinator's ends of the links, which must stay open.
        ends: Vec<Stream>,
    }

    impl Rig {
        fn new() -> Self {
            let security = Security::default();
            let door = security.listen(([127, 0, 0, 1], 0).into(), &[Role::Agent]).unwrap();
            let identity = Identity { name: "coordinator".into(), address: door.address().to_string().into() };
            let mut mesh = Mesh::new(&[], &security);
            mesh.set_tier(&Arc::new(Tier { version: 1, members: vec![(identity.clone(), FULL_WEIGHT)] }));
            Self { mesh, door, identity, ends: Vec::new() }
        }

        async fn greet(door: &Listener, identity: Option<&Identity>) -> Option<Stream> {
            let (mut stream, _) = door.accept().await.handshake().await.unwrap();
            stream.receive_greeting::<Opening>().await.unwrap();
            stream.send_greeting(identity?).await.unwrap();
            Some(stream)
        }

        /// Opens or turns away the mesh's next direct connection, and runs the mesh until it has noticed.
        async fn answer(&mut self, opens: bool) {
            self.mesh.events.clear();
            let mut codec = Codec::default();
            let noticed = poll_fn(|context| {
                self.mesh.poll(context, &mut codec, 0);
                if self.mesh.events.is_empty() { Poll::Pending } else { Poll::Ready(()) }
            });
            let both = futures::future::join(Self::greet(&self.door, opens.then_some(&self.identity)), noticed);
            let (end, ()) = tokio::time::timeout(Duration::from_secs(30), both).await.expect("the mesh dials");
            self.ends.extend(end);
        }

        /// Gives the mesh a link as if a relay had opened it.
        async fn relay(&mut self) {
            let dialled = dial(&Security::default(), Way::Direct(self.identity.address.clone()), Duration::ZERO);
            let (end, greeted) = futures::future::join(Self::greet(&self.door, Some(&self.identity)), dialled).await;
            self.ends.extend(end);
            self.mesh.take(greeted.unwrap(), Way::Relayed { to: self.identity.id(), via: "another".into() }, 0);
            assert_eq!(self.mesh.relayed(), 1);
        }
    }

    #[tokio::test]
    async fn a_relay_that_finds_a_restarted_coordinator_first_is_left_at_once() {
        let mut rig = Rig::new();
        rig.answer(false).await;
        rig.relay().await;
        rig.answer(true).await;
        assert_eq!((rig.mesh.links.len(), rig.mesh.relayed()), (1, 0));
    }

    #[tokio::test]
    async fn no_relay_is_asked_for_a_coordinator_that_is_restarting_cleanly() {
        for is_clean in [false, true] {
            let (mut rig, mut peer, mut codec) = (Rig::new(), Rig::new(), Codec::default());
            futures::future::join(rig.answer(true), peer.answer(true)).await;
            peer.mesh.links[0].is_welcome = true;
            rig.mesh.links.append(&mut peer.mesh.links);
            let mut last_frame = Vec::new();
            codec.encode(&[if is_clean { ToAgent::Draining } else { ToAgent::Pong }], false, &mut last_frame);
            tokio::io::AsyncWriteExt::write_all(&mut rig.ends.remove(0), &last_frame).await.unwrap();
            for (after_ms, is_asked) in [(0, !is_clean), (RESTART_MS, true)] {
                let now_ms = UNHURRIED_MS + after_ms;
                poll_fn(|context| {
                    rig.mesh.poll(context, &mut codec, now_ms);
                    if rig.mesh.links.len() == 1 { Poll::Ready(()) } else { Poll::Pending }
                })
                .await;
                assert_eq!(rig.mesh.members[0].attempt.take().is_some(), is_asked);
            }
        }
    }

    #[tokio::test]
    async fn a_coordinator_that_a_relay_cannot_dial_either_is_left_alone_for_a_while() {
        let (mut rig, mut peer, mut codec) = (Rig::new(), Rig::new(), Codec::default());
        futures::future::join(rig.answer(false), peer.answer(true)).await;
        peer.mesh.links[0].is_welcome = true;
        rig.mesh.links.append(&mut peer.mesh.links);
        let mut is_asking = |mesh: &mut Mesh, context: &mut Context<'_>, now_ms| {
            mesh.poll(context, &mut codec, now_ms);
            mesh.members[0].attempt.is_some()
        };
        let failed = poll_fn(|context| match is_asking(&mut rig.mesh, context, RELAY_EVERY_MS) {
            true => Poll::Pending,
            false => Poll::Ready(()),
        });
        futures::future::join(Rig::greet(&peer.door, None), failed).await;
        let context = &mut Context::from_waker(std::task::Waker::noop());
        let times = [2 * RELAY_EVERY_MS, RELAY_EVERY_MS + UNHURRIED_MS];
        assert_eq!(times.map(|now_ms| is_asking(&mut rig.mesh, context, now_ms)), [false, true]);
    }

    #[tokio::test]
    async fn a_mute_link_is_replaced_by_a_new_connection_but_only_by_one_that_answers() {
        let (mut rig, mut codec) = (Rig::new(), Codec::default());
        rig.answer(true).await;
        rig.mesh.links[0].send(&mut codec, &mut Default::default(), &mut Vec::new(), false, 1_000);
        rig.mesh.events.clear();
        let (mut pong, has_answered) = (Vec::new(), std::cell::Cell::new(false));
        codec.encode(&[ToAgent::Pong], false, &mut pong);
        let door = async {
            rig.ends.extend(Rig::greet(&rig.door, Some(&rig.identity)).await);
            while let Some(mut end) = Rig::greet(&rig.door, Some(&rig.identity)).await {
                has_answered.set(true);
                tokio::io::AsyncWriteExt::write_all(&mut end, &pong).await.unwrap();
                rig.ends.push(end);
            }
        };
        let noticed = poll_fn(|context| {
            rig.mesh.poll(context, &mut codec, 2_000);
            if rig.mesh.events.is_empty() { Poll::Pending } else { Poll::Ready(()) }
        });
        tokio::select! {
            () = door => unreachable!("the door stays open"),
            noticed = tokio::time::timeout(Duration::from_secs(30), noticed) => noticed.expect("the mesh dials"),
        }
        assert!(has_answered.get() && matches!(rig.mesh.events[..], [(_, Event::Up(_))]));
        assert!(!rig.mesh.links[0].is_stalled(2_000));
    }

    #[tokio::test]
    async fn a_coordinator_that_goes_on_after_a_pause_keeps_its_direct_link_though_a_relay_hears_it_first() {
        let (mut rig, mut peer, mut codec) = (Rig::new(), Rig::new(), Codec::default());
        futures::future::join(rig.answer(true), peer.answer(true)).await;
        rig.mesh.links[0].send(&mut codec, &mut Default::default(), &mut Vec::new(), false, 1_000);
        peer.mesh.links[0].is_welcome = true;
        rig.mesh.links.append(&mut peer.mesh.links);
        let mut pong = Vec::new();
        codec.encode(&[ToAgent::Pong], false, &mut pong);
        let resumed = async {
            let (mut relayed, _) = peer.door.accept().await.handshake().await.unwrap();
            assert!(matches!(relayed.receive_greeting().await.unwrap().1, Opening::Relay(_)));
            relayed.receive_greeting::<Opening>().await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
            relayed.send_greeting(&rig.identity).await.unwrap();
            tokio::time::sleep(Duration::from_millis(20)).await;
            tokio::io::AsyncWriteExt::write_all(&mut rig.ends[0], &pong).await.unwrap();
        };
        let polled = poll_fn(|context| {
            rig.mesh.poll(context, &mut codec, 2_000);
            Poll::<()>::Pending
        });
        tokio::select! { biased; () = resumed => {}, () = polled => {} }
        assert_eq!(rig.mesh.relayed(), 0);
    }

    #[tokio::test]
    async fn a_direct_way_that_opened_and_broke_waits_before_it_replaces_a_relay() {
        let mut rig = Rig::new();
        rig.answer(false).await;
        rig.answer(true).await;
        rig.mesh.hang_up(rig.identity.id());
        rig.relay().await;
        let is_due = |now_ms| is_wanted(rig.mesh.links.first(), true, now_ms);
        assert_eq!([UNHURRIED_MS - 1, UNHURRIED_MS].map(is_due), [false, true]);
    }
}
