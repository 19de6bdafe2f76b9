//! Learns where calls lead, so that each seal can list its [open calls](backtrail_model::open_calls).
//!
//! A *route* is a calling service and the name that it dialled. What is learned here only ranks `unverified` traces.
//! A route that no coordinator has learned, or that is forgotten, is *new*: a call on it with no receiver may be on any host.

mod callers;
mod deliveries;
mod directory;
mod lessons;
mod route;
mod stock_calls;
mod table;

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use backtrail_digest::Digest;
use backtrail_model::open_calls::{HostTag, OpenCall, OpenCalls};
use backtrail_model::{Doubt, Gap, GapReason, HostId, Site, SpanBuffer, Text};
use backtrail_proof::{Facts, Obligation, Target};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::callers::Callers;
use self::deliveries::Delivery;
use self::directory::Directory;
use self::lessons::Unsaved;
use self::route::{Census, Copies, LATELY, Route};
use self::table::Table;
use crate::fleet::Fleet;
use crate::time::{Instant, Micros};

/// A seal lists so many open calls, and one more that stands for the rest.
const MOST_LISTED: usize = 12;
/// A call that may lead to more hosts than this may lead to any.
const MOST_HOSTS: usize = 256;

/// A trace as it is sealed.
pub(crate) struct Sighting<'a> {
    /// Tidy.
    pub facts: &'a Facts,
    pub digest: &'a Digest,
    /// The spans that no earlier revision has. `None` if some have gone to the store in chunks.
    pub spans: Option<&'a SpanBuffer>,
    pub open: &'a [Obligation],
    pub gaps: &'a [Gap],
    /// A seal is made before it settles, so a stock SDK may still hold spans for most of this time.
    pub export_delay: Micros,
    /// Those of the revision that the seal builds on.
    pub earlier: Option<&'a OpenCalls>,
    /// The facts of that revision could not be read.
    pub lacks_facts: bool,
}

impl Sighting<'_> {
    fn doubts(&self) -> impl Iterator<Item = (HostId, Doubt)> {
        self.open.iter().filter_map(|it| if let Obligation::NoMore(host, why) = *it { Some((host, why)) } else { None })
    }

    /// The hosts that could not have shown a receiver. A stock SDK usually does show one.
    fn blind_spots(&self) -> impl Iterator<Item = HostId> {
        self.doubts().filter(|&(_, cause)| cause != Doubt::NoCounts).map(|(host, _)| host)
    }

    /// Whether the trace has every receiver, but for those on the hosts in doubt.
    fn is_whole(&self) -> bool {
        self.gaps.iter().all(|gap| gap.reason == GapReason::Unverified && !gap.awaits_export())
    }
}

/// What a coordinator has learned. Many threads may use it at once.
#[derive(Debug, Default)]
pub(crate) struct Routes {
    routes: Table<Route>,
    /// By a route and the service of one of its receivers.
    copies: Table<Copies>,
    /// By the service that is called.
    callers: Table<Callers>,
    directory: Directory,
    unsaved: Unsaved,
    /// Most calls have one direct reply from their one receiver. Those are looked up only until this time, which moves
    /// on whenever such a call is seen with a second receiver.
    direct_calls_copied_until: AtomicI64,
}

impl Routes {
    /// Learns from a trace, and lists its calls that may have a receiver which it lacks.
    pub(crate) fn open_calls(&self, trace: &Sighting<'_>, fleet: &Fleet, now: Instant) -> OpenCalls {
        self.directory.refresh(fleet, now);
        let is_unknown = trace.lacks_facts || trace.open.contains(&Obligation::Entry);
        let Some(stock_calls) = stock_calls::of(trace).filter(|_| !is_unknown) else { return OpenCalls(None) };
        let mut survey = Survey { known: self, trace, fleet, now, open: stock_calls::still_open(trace, &stock_calls) };
        let wants_direct = now.0 < self.direct_calls_copied_until.load(Relaxed);
        deliveries::each(trace.facts, &stock_calls, wants_direct, |delivery| survey.add(&delivery));
        survey.add_missing_callers();
        let mut open = survey.open;
        open.sort_by_key(|call| call.is_received);
        if let Some(&OpenCall { is_received, .. }) = open.get(MOST_LISTED) {
            let rest = open.split_off(MOST_LISTED);
            open.push(bounded(OpenCall {
                is_received,
                may_reach_any_host: rest.iter().any(|call| call.may_reach_any_host),
                may_reach_stock_sdk: rest.iter().any(|call| call.may_reach_stock_sdk),
                hosts: rest.into_iter().flat_map(|call| call.hosts).collect(),
                ..OpenCall::default()
            }));
        }
        OpenCalls(Some(open.into()))
    }
}

fn bounded(mut call: OpenCall) -> OpenCall {
    call.hosts.sort_unstable();
    call.hosts.dedup();
    if call.hosts.len() > MOST_HOSTS {
        (call.hosts, call.may_reach_any_host) = (Vec::new(), true);
    }
    call
}

fn hash(seed: u64, text: &str) -> u64 {
    xxh3_64_with_seed(text.as_bytes(), seed)
}

/// One trace's pass over the routes.
struct Survey<'a> {
    known: &'a Routes,
    trace: &'a Sighting<'a>,
    fleet: &'a Fleet,
    now: Instant,
    open: Vec<OpenCall>,
}

impl<'a> Survey<'a> {
    fn add(&mut self, delivery: &Delivery<'_>) {
        let caller = self.service_at(delivery.caller);
        let received = Census::of(delivery.receivers.iter().map(|it| self.service_at((it.host, it.parent_span))));
        // A sum, since calls that cannot be told apart have no order.
        let key = delivery.targets().map(|target| self.key_of(caller, target)).fold(0, u64::wrapping_add);
        let call = OpenCall { span: delivery.span, caller: caller.into(), ..OpenCall::default() };
        let is_copied = delivery.receivers.len() > delivery.calls.len();
        if !delivery.is_direct() {
            self.add_unreceived(delivery, key, &received, &call);
        } else if is_copied {
            self.known.learn_of_direct_copy(self.now);
        }
        let mut further = SmallVec::<[Text; 2]>::new();
        for service in received.services() {
            if !delivery.is_direct() && service != caller {
                self.known.learn_caller(service, caller);
            }
            self.known.copies.update(hash(key, service), is_copied, |copies| {
                if is_copied {
                    copies.learn(hash(key, service), &received, &self.known.unsaved, self.now);
                }
                copies.renew(&received, self.now, |service| self.is_partly_unseen(service));
                further.extend(copies.beyond(&received).cloned());
            });
        }
        for service in further {
            if !self.open.iter().any(|listed| listed.callee == service && listed.is_received) {
                self.open.push(bounded(self.leading_to(service, OpenCall { is_received: true, ..call.clone() })));
            }
        }
    }

    /// Learns where the route leads, and lists the delivery if one of its calls may have no receiver in the trace.
    fn add_unreceived(&mut self, delivery: &Delivery<'_>, key: u64, received: &Census, call: &OpenCall) {
        let is_short = delivery.receivers.len() < delivery.calls.len();
        let learned = self.known.routes.update(key, true, |route| {
            route.learn(key, received, self.trace, &self.known.unsaved, self.now);
            // Of calls that cannot be told apart, one may have two receivers and another none.
            (is_short || delivery.calls.len() > 1).then(|| route.clone())
        });
        let Some(mut route) = learned.flatten() else { return };
        let named: SmallVec<[Site; 2]> = delivery.targets().flatten().map(|target| self.resolve(target)).collect();
        let is_nameless = named.iter().any(|site| site.service.is_empty());
        let may_reach_any_host = is_short && (is_nameless || route.may_lead_anywhere(self.now));
        let services = named.iter().map(|site| &*site.service);
        route.receivers.raise_to(&Census::of(services.filter(|name| self.known.directory.has(name))));

        let call = OpenCall { may_reach_stock_sdk: true, may_reach_any_host, ..call.clone() };
        let dialled = named.iter().filter(|site| !site.host.is_empty()).map(|site| HostId::of(&site.host));
        let mut hosts: Vec<HostTag> = dialled.filter(|_| is_short).map(HostTag::from).collect();
        let lacking: SmallVec<[&Text; 2]> = route.receivers.beyond(received).collect();
        if !may_reach_any_host {
            let unheard = route.unheard().filter(|_| is_short);
            let doubted = self.trace.doubts().take_while(|_| !lacking.is_empty());
            let may_have_served = |&(host, cause): &(HostId, Doubt)| {
                self.has_unknown_services(host) || (cause == Doubt::Crashed && self.may_have_lost(host, &lacking))
            };
            hosts.extend(unheard.chain(doubted.filter(may_have_served).map(|(host, _)| host)).map(HostTag::from));
            if hosts.is_empty() && lacking.is_empty() {
                return;
            }
        }
        let mut call = lacking.iter().fold(OpenCall { hosts, ..call }, |call, &it| self.leading_to(it.clone(), call));
        if lacking.len() != 1 {
            let mut names = named.iter().map(|site| &site.service);
            call.callee = names.clone().find(|name| !received.has(name)).or(names.next()).cloned().unwrap_or_default();
        }
        self.open.push(bounded(call));
    }

    /// Adds a service's hosts to the call. One whose hosts are not known may run anywhere.
    fn leading_to(&self, service: Text, mut call: OpenCall) -> OpenCall {
        let listed = call.hosts.len();
        self.known.directory.each_host(&service, |host, is_stock| {
            call.hosts.push(host.into());
            call.may_reach_stock_sdk |= is_stock;
        });
        call.may_reach_any_host |= call.hosts.len() == listed;
        OpenCall { callee: service, ..call }
    }

    /// The service of the visit that runs on a host under a parent span, or an empty name.
    fn service_at(&self, (host, parent_span): (HostId, u64)) -> &'a str {
        let Some(host) = self.fleet.get(host) else { return "" };
        let only = host.info.services.first().filter(|_| host.info.services.len() == 1);
        self.trace.digest.service_under(parent_span, &host.info.name).or(only.map(Text::as_str)).unwrap_or("")
    }

    /// Of a host's own address only the port counts, or each caller would have a route to each host.
    fn key_of(&self, caller: &str, target: Option<&Target>) -> u64 {
        let Some(Target { dialled, service }) = target else { return hash(0, caller) };
        let port = || dialled.rsplit_once(':').map_or("", |(_, port)| port);
        let (seed, dialled) = if self.fleet.host_at(dialled).is_some() { (1, port()) } else { (2, &**dialled) };
        [caller, dialled, service].into_iter().fold(seed, hash)
    }

    /// The service and the host that a call names, as far as the roster knows them. Otherwise the service is its own name.
    fn resolve(&self, Target { dialled, service }: &Target) -> Site {
        let mut site = Site { service: dialled.clone(), ..Site::default() };
        self.fleet.name_callee(&mut site, None);
        match self.fleet.services.named(service) {
            Some(known) => site.service = known.clone(),
            None if site.service == dialled && !service.is_empty() => site.service = service.clone(),
            None => {}
        }
        site
    }

    fn has_unknown_services(&self, host: HostId) -> bool {
        let host = self.fleet.get(host);
        host.is_none_or(|it| it.info.services.is_empty() || it.info.uncounted && it.all_stock_services().is_empty())
    }

    /// Whether a pool that the host has lost may have had one of these services, which need not be back yet.
    fn may_have_lost(&self, host: HostId, services: &[&Text]) -> bool {
        self.fleet.get(host).is_some_and(|host| {
            host.unknown_pool_at > Some(self.now - LATELY) || services.iter().any(|&it| host.lost_services.contains(it))
        })
    }

    fn is_partly_unseen(&self, service: &str) -> bool {
        let mut is_found = false;
        self.known.directory.each_host(service, |host, _| is_found |= self.trace.blind_spots().any(|it| it == host));
        is_found
    }
}
