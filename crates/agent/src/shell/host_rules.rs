//! The rules in force: the host's own file, and the fleet's rules on top of it.
//!
//! The fleet's rules are kept beside the pool and where they outlast a reboot, so they apply before any coordinator answers.
//! A fleet that has set none counts as having empty ones, with the serial 0. A copy ends with a line that names its cluster, and
//! another cluster's copy is ignored.

use std::path::PathBuf;

use backtrail_model::ClusterKey;
use backtrail_model::fleet_rules::{FleetRules, HeldRules};
use backtrail_node::certificates::write_private;
use backtrail_node::throttled;
use backtrail_rules::{Rules, RulesError};

use super::lineage_file::lasting_path;
use super::rules_file::RulesFile;
use crate::{Agent, Config};

const COPY: &str = "fleet-rules";
const CLUSTER: &str = "\n# cluster ";

pub struct HostRules {
    file: Option<RulesFile>,
    own: Rules,
    /// With their serial.
    fleets: Option<(u64, Rules)>,
    copies: [PathBuf; 2],
    /// The check of the cluster's key, as a copy has it.
    cluster: String,
}

fn parse(serial: u64, text: &str) -> Result<(u64, Rules), RulesError> {
    Ok((serial, if serial == 0 { Rules::default() } else { Rules::parse_fleets(text)? }))
}

/// A copy that names no cluster is of 0.8.0, and counts as this cluster's.
fn read_copy(path: &PathBuf, cluster: &str) -> Option<FleetRules> {
    let copy = std::fs::read_to_string(path).ok()?;
    let (serial, text) = copy.strip_prefix("# ")?.split_once('\n')?;
    let is_check = |(_, check): &(&str, &str)| u64::from_str_radix(check, 16).is_ok();
    let (text, of) = text.rsplit_once(CLUSTER).filter(is_check).unwrap_or((text, cluster));
    let rules = FleetRules { serial: serial.parse().ok()?, text: text.into() };
    (of == cluster && parse(rules.serial, text).is_ok()).then_some(rules)
}

impl HostRules {
    pub fn open(config: &Config, name: &str, key: ClusterKey) -> anyhow::Result<Self> {
        let open = |path| RulesFile::open(path, &config.data_dir, config.node.host_key_dir.as_deref());
        let (file, own) = config.rules.clone().map(open).transpose()?.unzip();
        let (copies, cluster) =
            ([config.data_dir.join(COPY), lasting_path(config, COPY, name)], format!("{:016x}", key.check()));
        let kept = copies.iter().filter_map(|path| read_copy(path, &cluster)).max_by_key(|rules| rules.serial);
        let fleets = kept.as_ref().and_then(|rules| parse(rules.serial, &rules.text).ok());
        let rules = Self { file, own: own.unwrap_or_default(), fleets, copies, cluster };
        kept.inspect(|kept| rules.keep(kept));
        Ok(rules)
    }

    fn keep(&self, FleetRules { serial, text }: &FleetRules) {
        for copy in &self.copies {
            if let Err(error) = write_private(copy, &format!("# {serial}\n{text}{CLUSTER}{}", self.cluster)) {
                tracing::warn!(error = format!("{error:#}"), "cannot keep a copy of the fleet's rules");
            }
        }
    }

    pub fn held(&self) -> HeldRules {
        HeldRules {
            fleet_serial: self.fleets.as_ref().map_or(0, |(serial, _)| *serial),
            own: self.file.as_ref().map(|file| file.good_hash),
            is_own_rejected: self.file.as_ref().is_some_and(|file| file.is_rejected),
        }
    }

    pub fn apply(&self, agent: &mut Agent) {
        match &self.fleets {
            Some((0, _)) => agent.take_fleets_rules(self.own.clone()),
            Some((_, fleets)) => agent.take_fleets_rules(self.own.with_fleets(fleets)),
            None => {
                agent.set_rules(self.own.clone());
                agent.await_fleets_rules();
            }
        }
        agent.report_rules(self.held());
    }

    /// Reads the host's own file again, if it has changed.
    pub fn reload(&mut self, agent: &mut Agent) {
        match self.file.as_mut().and_then(RulesFile::reload) {
            Some(Ok(own)) => {
                self.own = own;
                self.apply(agent);
                tracing::info!("the rules were reloaded");
            }
            Some(Err(error)) => {
                agent.report_rules(self.held());
                tracing::error!("the old rules stay in force: {error:#}");
            }
            None => {}
        }
    }

    pub fn take_fleets(&mut self, rules: &FleetRules, agent: &mut Agent) {
        let &FleetRules { serial, ref text } = rules;
        if self.fleets.as_ref().is_some_and(|(held, _)| serial <= *held) {
            return;
        }
        match parse(serial, text) {
            Ok(fleets) => self.fleets = Some(fleets),
            Err(error) => {
                return throttled!(error, serial, %error, "cannot read the fleet's rules, so the old ones stay");
            }
        }
        self.apply(agent);
        if serial > 0 {
            tracing::info!(target: "backtrail::audit", serial, "the fleet's rules have changed");
        }
        self.keep(rules);
    }
}

#[test]
fn a_copy_counts_only_in_its_own_cluster_and_one_that_names_none_in_any() {
    let (folder, text) = (tempfile::tempdir().unwrap(), "redact = ['card']\n# cluster of tills\n");
    let (copies, kept) = (["a", "b"].map(|name| folder.path().join(name)), FleetRules { serial: 7, text: text.into() });
    let rules = HostRules { file: None, own: Rules::default(), fleets: None, copies, cluster: "0a".into() };
    rules.keep(&kept);
    assert_eq!(["0a", "0b"].map(|cluster| read_copy(&rules.copies[0], cluster)), [Some(kept.clone()), None]);
    std::fs::write(&rules.copies[0], format!("# 7\n{text}")).unwrap();
    assert_eq!(read_copy(&rules.copies[0], "0b"), Some(kept));
}
