//! Which hosts run each service, or lately did. The roster alone will not do: a host's services are lost with its pool.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{RwLock, RwLockReadGuard};

use backtrail_model::{HostId, Text};
use foldhash::HashMap;

use super::route::LATELY;
use crate::fleet::{Fleet, Host};
use crate::time::{Instant, Micros, millis};

const SHORTEST_REST: Micros = millis(100);
/// A refresh takes about a thousandth of this for each service of each host.
const REST_PER_ENTRY: Micros = Micros(50);

#[derive(Debug)]
struct Instance {
    listed_at: Instant,
    is_stock: bool,
}

type Services = HashMap<Text, BTreeMap<HostId, Instance>>;

#[derive(Debug, Default)]
pub(super) struct Directory {
    services: RwLock<Services>,
    refresh_at: AtomicI64,
}

impl Directory {
    /// Reads the roster again, if that is due.
    pub fn refresh(&self, fleet: &Fleet, now: Instant) {
        let is_due = || now.0 >= self.refresh_at.load(Relaxed);
        let lock = is_due().then(|| self.services.write().expect("no holder panics"));
        let Some(mut services) = lock.filter(|_| is_due()) else { return };
        let may_serve = |host: &&Host| host.departure.as_ref().is_none_or(|departure| now - departure.at < LATELY);
        let mut entries = 0;
        for host in fleet.iter().map(|(_, host)| host).filter(may_serve) {
            for service in &host.info.services {
                let instance = Instance { listed_at: now, is_stock: host.info.uncounted };
                services.entry(service.clone()).or_default().insert(host.id, instance);
            }
        }
        services.retain(|_, hosts| {
            hosts.retain(|_, instance| now - instance.listed_at < LATELY);
            entries += hosts.len() as i64;
            !hosts.is_empty()
        });
        self.refresh_at.store((now + SHORTEST_REST.max(entries * REST_PER_ENTRY)).0, Relaxed);
    }

    pub fn has(&self, service: &str) -> bool {
        self.read().contains_key(service)
    }

    /// Gives each of the service's hosts, and whether it has a stock SDK.
    pub fn each_host(&self, service: &str, mut visit: impl FnMut(HostId, bool)) {
        self.read().get(service).into_iter().flatten().for_each(|(&host, instance)| visit(host, instance.is_stock));
    }

    fn read(&self) -> RwLockReadGuard<'_, Services> {
        self.services.read().expect("no holder panics")
    }
}
