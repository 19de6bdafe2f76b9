//! Starts a fleet of light hosts: real agents' decisions and links, many to a process.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use backtrail_node::Role;

use super::saboteur::Saboteur;
use crate::cluster::{Node, beside_the_lab, eventually, free_address};

/// A process has one thread, and these must not fill it.
const HOSTS_IN_A_PROCESS: usize = 100;
const PATIENCE: Duration = Duration::from_secs(120);

/// Every host but the first is light, and takes its flags from the first. A process's hosts are all in one zone.
pub async fn start(saboteur: &mut Saboteur<'_>) -> Result<()> {
    let zones: BTreeSet<&str> = saboteur.nodes.iter().flatten().filter_map(|node| node.flag("--zone")).collect();
    let zones = Vec::from_iter(zones.into_iter().map(String::from));
    let mut hosts = std::mem::take(&mut saboteur.nodes[Role::Agent as usize]);
    let processes = hosts.len().div_ceil(HOSTS_IN_A_PROCESS).next_multiple_of(zones.len().max(1));
    let folders = hosts[0].data_dir.as_ref().and_then(|dir| dir.parent()).context("an agent has no folder")?.to_owned();
    let program = beside_the_lab("backtrail-light-hosts")?.display().to_string();
    for number in 0..processes {
        let own = Vec::from_iter((1..hosts.len()).filter(|host| host % processes == number));
        if own.is_empty() {
            continue;
        }
        let command = std::iter::once(&program).chain(&hosts[0].command[2..]).cloned().collect();
        let (name, http) = (format!("light-hosts-{number}"), free_address()?);
        let mut process = Node { name, command, ..hosts[0].clone() };
        process.set_flag("--http", &http);
        process.set_flag("--data-dir", &folders.display().to_string());
        process.set_flag("--hosts", &Vec::from_iter(own.iter().map(|&host| &hosts[host].name[..])).join(","));
        if !zones.is_empty() {
            process.set_flag("--zone", &zones[number % zones.len()]);
        }
        saboteur.start(&mut process)?;
        for &host in &own {
            let host = &mut hosts[host];
            (host.pid, host.http) = (process.pid, format!("http://{http}/hosts/{}", host.name));
            process.flag("--zone").into_iter().for_each(|zone| host.set_flag("--zone", zone));
        }
        for host in own.iter().map(|&host| &hosts[host]) {
            let is_over = || async { !process.is_running() || saboteur.api.is_ready(&host.http).await };
            let is_ready = eventually(PATIENCE, is_over).await && process.is_running();
            ensure!(is_ready, "{} has no link:\n{}", host.name, saboteur.site.last_words(&process.name));
        }
    }
    saboteur.nodes[Role::Agent as usize] = hosts;
    saboteur.await_all_ready().await
}
