//! The threads that serve the links, each a fixed share of them.
//!
//! Waking a thread costs more than a frame does. So a lane rests until the core's next frames, and then takes all
//! that has come. It writes a whole flush itself, with no task or channel for each link.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::Thread;
use std::time::Duration;

use backtrail_model::fetch::fetch;
use backtrail_node::{Incoming, throttled};
use backtrail_wire::link::ToAgent;
use foldhash::HashMap;
use smallvec::SmallVec;
use tokio::sync::mpsc;
use tokio::task::{LocalSet, spawn_local, unconstrained, yield_now};

use super::door::Door;
use super::driver::{Event, Inbox};
use super::link::{Link, Traffic, hand_over};
use super::strain::Strain;
use crate::{LinkAction, LinkId};

enum Order {
    Serve(LinkId, Box<Incoming>),
    /// The core awaits the answer to a link's frame before it sends many more, which bounds these.
    Act(Vec<(LinkId, LinkAction)>),
}

/// The lanes and their links end when the last clone is dropped.
#[derive(Clone)]
pub(super) struct Lanes {
    lanes: Vec<(mpsc::UnboundedSender<Order>, Thread)>,
    /// A lane that gets no frames to write rests for this long.
    rest_us: Arc<AtomicU64>,
}

impl Lanes {
    pub(super) fn start(
        count: usize,
        inbox: &Arc<Inbox>,
        door: &Door,
        traffic: &Traffic,
        strain: &mut Strain,
    ) -> std::io::Result<Self> {
        let rest_us = Arc::<AtomicU64>::default();
        let start = |_| {
            let rests = strain.add_thread();
            let (ended, core, rest_us) = (rests.clone(), Arc::clone(inbox), Arc::clone(&rest_us));
            let rest = move || {
                hand_over(&core);
                rests.begin();
                std::thread::park_timeout(Duration::from_micros(rest_us.load(Relaxed)));
            };
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let runtime = builder.enable_all().on_thread_park(rest).on_thread_unpark(move || ended.end()).build()?;
            let ((sender, orders), inbox, traffic) = (mpsc::unbounded_channel(), Arc::clone(inbox), traffic.clone());
            let door = door.clone();
            let run = move || {
                let lane = Rc::new(Lane { links: RefCell::default(), inbox, door, traffic });
                LocalSet::new().block_on(&runtime, lane.run(orders));
            };
            std::thread::Builder::new().name("links".into()).spawn(run).map(|lane| (sender, lane.thread().clone()))
        };
        Ok(Self { lanes: (0..count).map(start).collect::<Result<_, _>>()?, rest_us })
    }

    fn place(&self, link: LinkId) -> usize {
        link.0 as usize % self.lanes.len()
    }

    pub(super) fn serve(&self, link: LinkId, incoming: Incoming) {
        self.lanes[self.place(link)].0.send(Order::Serve(link, Box::new(incoming))).ok();
    }

    /// The next call is expected after `step`.
    pub(super) fn act(&self, step: Duration, actions: impl Iterator<Item = (LinkId, LinkAction)>) {
        self.rest_us.store(step.as_micros() as u64 * 5 / 4, Relaxed);
        let mut shares: SmallVec<[_; 8]> = self.lanes.iter().map(|_| Vec::new()).collect();
        actions.for_each(|action| shares[self.place(action.0)].push(action));
        for ((lane, thread), share) in self.lanes.iter().zip(shares).filter(|(_, share)| !share.is_empty()) {
            lane.send(Order::Act(share)).ok();
            thread.unpark();
        }
    }

    /// Ready if a lane has failed.
    pub(super) async fn stopped(&self) {
        futures::future::select_all(self.lanes.iter().map(|(lane, _)| Box::pin(lane.closed()))).await;
    }
}

struct Lane {
    links: RefCell<HashMap<LinkId, Rc<RefCell<Link>>>>,
    inbox: Arc<Inbox>,
    door: Door,
    traffic: Traffic,
}

impl Lane {
    async fn run(self: Rc<Self>, mut orders: mpsc::UnboundedReceiver<Order>) {
        while let Some(order) = orders.recv().await {
            match order {
                Order::Serve(id, incoming) => drop(spawn_local(Rc::clone(&self).serve(id, *incoming))),
                Order::Act(actions) => {
                    // The runtime would otherwise refuse a task's 129th write.
                    unconstrained(async { self.act_on_all(actions) }).await;
                    hand_over(&self.inbox);
                    yield_now().await;
                }
            }
        }
    }

    fn act_on_all(&self, actions: Vec<(LinkId, LinkAction)>) {
        let mut actions = actions.into_iter();
        while let Some((id, action)) = actions.next() {
            if let Some((_, LinkAction::Send(next))) = actions.as_slice().first() {
                fetch(&next[..]);
            }
            self.act(id, action);
        }
    }

    fn act(&self, id: LinkId, action: LinkAction) {
        let links = self.links.borrow();
        let Some(link) = links.get(&id) else { return };
        match action {
            LinkAction::Send(messages) => {
                if let Some(ToAgent::Rejected(reason)) = messages.first() {
                    throttled!(warn, %reason, "rejected an agent");
                }
                link.borrow_mut().send(messages);
            }
            LinkAction::Close => link.borrow_mut().close(Ok(())),
        }
    }

    async fn serve(self: Rc<Self>, id: LinkId, incoming: Incoming) {
        let Ok((stream, peer)) = incoming.handshake_here().await else { return };
        let address = peer.address;
        let admitted = self.door.admit(stream).await.inspect_err(|error| {
            throttled!(warn, %address, error = %format!("{error:#}"), "turned an agent's connection away");
        });
        let Ok(Some((stream, version))) = admitted else { return };
        let link = Rc::new(RefCell::new(Link::new(id, stream, version, peer, self.traffic.clone())));
        self.links.borrow_mut().insert(id, Rc::clone(&link));
        self.inbox.push(Event::Opened(id));
        let _open = Open(&self, id);
        if let Err(error) = Link::serve(&link, &self.inbox).await {
            throttled!(warn, %address, error = %format!("{error:#}"), "an agent's link ended");
        }
    }
}

/// Closes a link however its task ends.
struct Open<'a>(&'a Lane, LinkId);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.links.borrow_mut().remove(&self.1);
        hand_over(&self.0.inbox);
        self.0.inbox.push(Event::Closed(self.1));
    }
}
