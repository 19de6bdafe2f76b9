//! A deterministic simulation of a whole cluster. The agents, the coordinators and the store's decisions are the
//! product's own state machines. Applications, rings, links, clocks and faults are models, and one seed fixes them all.

mod agenda;
mod application;
mod bug;
mod cost;
#[cfg(test)]
mod cut_tests;
#[cfg(test)]
mod failover_tests;
#[cfg(test)]
mod hang_tests;
mod host;
mod network;
mod oracle;
#[cfg(test)]
mod outage_tests;
#[cfg(test)]
mod overload_tests;
#[cfg(test)]
mod own_word_tests;
#[cfg(test)]
mod pressure_tests;
mod recording;
mod scenario;
mod staging;
#[cfg(test)]
mod stay_tests;
mod store;
mod truth;
mod workload;
mod world;

use backtrail_model::tier::Identity;
use backtrail_model::{ClusterKey, HostId};
pub use bug::Bug;
pub use cost::{Cost, Load, Routes};
pub use oracle::{Check, Violation};
pub use scenario::Scenario;
pub use world::{Outcome, run};

const KEY: ClusterKey = ClusterKey(7);
/// A true wall clock's reading at time zero. Coordinators have one, and hosts do not.
const UNIX_US: u64 = 1_800_000_000 * agenda::SECOND;

fn host_name(host: usize) -> String {
    format!("host-{host}")
}

fn host_place(name: &str) -> Option<usize> {
    name.strip_prefix("host-")?.parse().ok()
}

fn service_name(service: usize) -> String {
    format!("service-{service}")
}

fn coordinator_identity(coordinator: usize) -> Identity {
    Identity { name: format!("coordinator-{coordinator}").into(), address: "".into() }
}

fn coordinator_id(coordinator: usize) -> HostId {
    coordinator_identity(coordinator).id()
}
