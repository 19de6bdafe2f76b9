//! Raising the cluster version, as the leader of the fleet's group.
//!
//! A raise takes two layouts. The first *requires* the version, so an older program refuses each folder that has saved it. The
//! second, which follows by itself once every member has saved the first, has the version written. So no older program ever
//! opens a log that holds an entry which it cannot read.

use backtrail_api::{FleetHost, SILENT_AFTER_MS, Unavailable};
use backtrail_model::version::{Build, Version};

use super::Context;
use crate::layout::Layout;
use crate::raft::Note;

/// A refusal names this many nodes, and counts the rest.
const MOST_NAMED: usize = 10;

impl Context {
    /// The inner error is a refusal.
    pub(super) async fn require_version(&self, version: Version) -> Result<Result<(), String>, Unavailable> {
        let replica = self.fleet_replica()?;
        replica.barrier().await?;
        let _changing = self.changing_layout.lock().await;
        let mut next = self.draft(&replica)?;
        if next.required_version >= version {
            return Ok(Ok(()));
        }
        let hosts = replica.fleet.lock().fleet.view(self.now_us() / 1000).hosts;
        let obstacles = self.obstacles(version, &next, &hosts);
        if !obstacles.is_empty() {
            let (named, others) = obstacles.split_at(obstacles.len().min(MOST_NAMED));
            let others = if others.is_empty() { String::new() } else { format!("; and {} more", others.len()) };
            return Ok(Err(format!("not every node is ready for version {version}: {}{others}", named.join("; "))));
        }
        next.required_version = version;
        replica.propose(&Note::Layout(next)).await.map(Ok)
    }

    /// A line for each node that may lack the version. A silent host is none, since an older agent still works after a raise.
    fn obstacles(&self, version: Version, layout: &Layout, hosts: &[FleetHost]) -> Vec<String> {
        let if_older = |role: &str, name: &str, Build { release, format_version, .. }: &Build| {
            (*format_version < version).then(|| format!("{role} {name} runs {release}, with version {format_version}"))
        };
        let store = |address: &String| match self.view.peer(address).fresh() {
            Some(status) => if_older("store node", &status.name, &status.build),
            None => Some(format!("store node {address} does not answer, so start it or remove it")),
        };
        let stores = layout.members.keys().filter(|address| !layout.is_abandoned(address)).filter_map(store);
        let coordinators = self.notes.coordinators();
        let coordinators = coordinators.iter().filter_map(|(name, _, build)| if_older("coordinator", name, build));
        let is_up =
            |host: &&FleetHost| !host.entry.departed && host.report_age_ms.is_some_and(|ms| ms < SILENT_AFTER_MS);
        let agent = |host: &FleetHost| if_older("agent", &host.entry.info.name, host.status.build.as_ref()?);
        stores.chain(coordinators).chain(hosts.iter().filter(is_up).filter_map(agent)).collect()
    }
}
