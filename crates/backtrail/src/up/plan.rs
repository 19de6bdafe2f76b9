//! Gives each node of a local cluster its addresses, folders and command.

use std::fmt::Display;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, ensure};
use backtrail_model::HostId;
use backtrail_node::Role;
use backtrail_node::certificates::Authority;
use serde::{Deserialize, Serialize};

use super::Args;
use super::manifest::{Entry, Manifest, read_json, write_json};
use super::ports::Ports;
use crate::credentials;
use crate::demo::{self, Instance, Service};

/// A small cluster's coordinators and store nodes need less warm memory than the default.
const WARM_KIB_PER_HOST: u64 = 512;

const IDENTITY_FILE: &str = "identity.json";
const IDENTITY_VERSION: u32 = 1;
const DEFAULT_STORES: u16 = 3;

/// What must stay the same for a folder's stored traces to be served again.
#[derive(Serialize, Deserialize)]
struct Identity {
    version: u32,
    cluster_key: String,
    stores: Vec<SocketAddr>,
}

pub struct Planner<'a> {
    args: &'a Args,
    dir: &'a Path,
    program: String,
    identity: Identity,
    /// Holds the ports for as long as the cluster runs.
    ports: Ports,
}

impl<'a> Planner<'a> {
    /// Reads the cluster's identity from `dir`, or founds a new cluster there.
    pub fn new(args: &'a Args, dir: &'a Path) -> anyhow::Result<Self> {
        let program = std::env::current_exe()?.to_str().context("this program's path is not UTF-8")?.into();
        let mut ports = Ports::new(HostId::of(dir.to_str().context("the folder's path is not UTF-8")?).0)?;
        let identity = match dir.join(IDENTITY_FILE).exists() {
            true => resume(dir, args, &mut ports)?,
            false => found(dir, args, args.stores.unwrap_or(DEFAULT_STORES), &mut ports)?,
        };
        if args.tls {
            let authority = Authority::open_or_create(&dir.join("tls"))?;
            for role in Role::ALL {
                authority.refresh(role, None, &[], &dir.join("tls").join(role.name()))?;
            }
            credentials::write_missing(&dir.join("tls"))?;
        }
        Ok(Self { args, dir, program, identity, ports })
    }

    pub fn plan(&mut self, memory: &Path) -> anyhow::Result<Manifest> {
        let stores: Vec<_> =
            (0..self.identity.stores.len()).map(|index| self.store(index, memory)).collect::<Result<_, _>>()?;
        let coordinators: Vec<_> =
            (0..self.args.coordinators).map(|index| self.coordinator(index)).collect::<Result<_, _>>()?;
        let addresses = list(coordinators.iter().flat_map(|coordinator| &coordinator.listen));
        let agents: Vec<_> =
            (0..self.args.hosts).map(|index| self.agent(index, memory, &addresses)).collect::<Result<_, _>>()?;
        let demo = if self.args.demo { self.demo(&agents, &stores[0].http)? } else { Vec::new() };
        Ok(Manifest { pid: std::process::id(), nodes: [agents, coordinators, stores].concat(), demo })
    }

    /// The services take the hosts in turn, and a further instance takes the host after the last one's.
    fn demo(&mut self, agents: &[Entry], page: &str) -> anyhow::Result<Vec<Entry>> {
        let instances = Instance::running(self.args.incidents);
        let addresses = instances.iter().map(|it| self.port(demo::GATEWAY_PORT, it.service == Service::Gateway));
        let addresses: Vec<_> = addresses.collect::<Result<_, _>>()?;
        let plan = |(place, instance): (usize, &Instance)| {
            let agent = &agents[(instance.service as usize + instance.number) % agents.len()];
            let data_dir = agent.data_dir.as_ref().expect("an agent has a folder").display();
            let flags: [(_, &dyn Display); _] = [
                ("--instance", &place),
                ("--data-dir", &data_dir),
                ("--services", &list(&addresses)),
                ("--page", &page),
            ];
            let process = self.process(demo::COMMAND, &instance.name(), addresses[place], &flags);
            Entry { host: Some(agent.name.clone()), ..process }
        };
        Ok(instances.iter().enumerate().map(plan).collect())
    }

    /// The default cluster's first nodes get the ports that the documents name.
    fn port(&mut self, usual: u16, is_first: bool) -> anyhow::Result<SocketAddr> {
        self.ports.usual(usual, is_first && self.args.dir.is_none())
    }

    fn store(&mut self, index: usize, memory: &Path) -> anyhow::Result<Entry> {
        let (listen, data_dir) = (self.identity.stores[index], self.dir.join(store_name(index)));
        let http = self.port(Role::Store.default_http_port(), index == 0)?;
        let flags: [(_, &dyn Display); _] = [
            ("--listen", &listen),
            ("--advertise", &listen),
            ("--data-dir", &data_dir.display()),
            ("--run-dir", &memory.display()),
            ("--peers", &list(&self.identity.stores)),
        ];
        let node = self.node(Role::Store, index, store_name(index), http, &flags);
        Ok(Entry { listen: Some(listen.to_string()), data_dir: Some(data_dir), ..node })
    }

    fn coordinator(&mut self, index: u16) -> anyhow::Result<Entry> {
        let (listen, http) = (self.ports.next()?, self.ports.next()?);
        let flags: [(_, &dyn Display); _] =
            [("--listen", &listen), ("--advertise", &listen), ("--stores", &list(&self.identity.stores))];
        let node = self.node(Role::Coordinator, index.into(), format!("coordinator-{index}"), http, &flags);
        Ok(Entry { listen: Some(listen.to_string()), ..node })
    }

    fn agent(&mut self, index: u16, memory: &Path, coordinators: &str) -> anyhow::Result<Entry> {
        let (name, http) = (format!("host-{index}"), self.ports.next()?);
        let (grpc, otlp_http) = (self.port(4317, index == 0)?, self.port(4318, index == 0)?);
        let data_dir = memory.join(&name);
        let flags: [(_, &dyn Display); _] = [
            ("--data-dir", &data_dir.display()),
            ("--pool-size", &self.args.pool_size),
            ("--coordinators", &coordinators),
            ("--otlp-grpc", &grpc),
            ("--otlp-http", &otlp_http),
        ];
        let mut node = self.node(Role::Agent, index.into(), name, http, &flags);
        if let Some(rules) = &self.args.rules {
            node.command.extend(["--rules".into(), std::path::absolute(rules)?.display().to_string()]);
        }
        Ok(Entry { data_dir: Some(data_dir), otlp_grpc: Some(url(grpc)), otlp_http: Some(url(otlp_http)), ..node })
    }

    fn node(&self, role: Role, index: usize, name: String, http: SocketAddr, flags: &[(&str, &dyn Display)]) -> Entry {
        let tls_dir = self.dir.join("tls").join(role.name()).display().to_string();
        let mut all: Vec<(&str, &dyn Display)> = vec![("--name", &name), ("--cluster-key", &self.identity.cluster_key)];
        all.extend(self.args.tls.then_some(("--tls-dir", &tls_dir as _)));
        let [api_token, read_token] =
            credentials::FOLDERS.map(|(folder, file)| format!("{}/tls/{folder}/{file}", self.dir.display()));
        let has_tokens = self.args.tls && role == Role::Store;
        if has_tokens {
            all.extend([("--token-file", &api_token as _), ("--read-token-file", &read_token as _)]);
        }
        let zone = zone_of(self.args, index);
        all.extend(zone.as_ref().map(|zone| ("--zone", zone as _)));
        let warm_memory = format!("{}KiB", u64::from(self.args.hosts) * WARM_KIB_PER_HOST);
        all.extend((role != Role::Agent).then_some(("--warm-memory", &warm_memory as _)));
        let mut node = self.process(role.name(), &name, http, &[&all, flags].concat());
        node.command.extend(has_tokens.then(|| "--trust-own-user".into()));
        let extra = [&self.args.agent_flags, &self.args.coordinator_flags, &self.args.store_flags][role as usize];
        node.command.extend(extra.iter().flat_map(|words| &words.0).cloned());
        Entry { zone, ..node }
    }

    fn process(&self, role: &str, name: &str, http: SocketAddr, flags: &[(&str, &dyn Display)]) -> Entry {
        let mut command = vec![self.program.clone(), role.into(), "--http".into(), http.to_string()];
        command.extend(flags.iter().flat_map(|(flag, value)| [flag.to_string(), value.to_string()]));
        let log = self.dir.join("logs").join(format!("{name}.log"));
        Entry { role: role.into(), name: name.into(), command, http: url(http), log, ..Entry::default() }
    }
}

/// Only a new cluster's stores are bootstrapped. A store whose folder is removed later has lost its disk, and must
/// not vote as if it had never been asked to keep anything.
fn found(dir: &Path, args: &Args, stores: u16, ports: &mut Ports) -> anyhow::Result<Identity> {
    let stores: Vec<_> = (0..stores).map(|_| ports.next_lasting()).collect::<Result<_, _>>()?;
    let addresses: Vec<_> = stores.iter().map(ToString::to_string).collect();
    let zones = addresses.iter().cloned().zip((0..).map_while(|index| zone_of(args, index))).collect();
    for (index, address) in addresses.iter().enumerate() {
        let data_dir = dir.join(store_name(index));
        ensure!(
            !data_dir.exists(),
            "{} is there without {IDENTITY_FILE}: remove it or choose another --dir",
            data_dir.display()
        );
        backtrail_store::bootstrap_in_zones(&data_dir, address, &addresses, &zones, backtrail_store::DEFAULT_SHARDS)?;
    }
    let identity =
        Identity { version: IDENTITY_VERSION, cluster_key: format!("{:016x}", rand::random::<u64>()), stores };
    write_json(&dir.join(IDENTITY_FILE), &identity)?;
    Ok(identity)
}

fn resume(dir: &Path, args: &Args, ports: &mut Ports) -> anyhow::Result<Identity> {
    let identity: Identity = read_json(&dir.join(IDENTITY_FILE))?;
    let (shown, count) = (dir.display(), identity.stores.len());
    ensure!(identity.version == IDENTITY_VERSION, "{shown} was made by another release: choose another --dir");
    ensure!(
        args.stores.is_none_or(|stores| usize::from(stores) == count),
        "{shown} holds a cluster of {count} store nodes: leave --stores out, or choose another --dir"
    );
    if !(0..count).any(|index| dir.join(store_name(index)).exists()) {
        return found(dir, args, count as u16, ports);
    }
    for address in &identity.stores {
        ports.take(address.port()).with_context(|| {
            format!(
                "a store node in {shown} needs {address}, which is in use: stop what uses it, or choose another --dir"
            )
        })?;
    }
    Ok(identity)
}

/// The zone of a role's node with this index.
fn zone_of(args: &Args, index: usize) -> Option<String> {
    args.zones.map(|zones| format!("zone-{}", index % usize::from(zones)))
}

fn store_name(index: usize) -> String {
    format!("store-{index}")
}

fn url(address: SocketAddr) -> String {
    format!("http://{address}")
}

fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(",")
}
