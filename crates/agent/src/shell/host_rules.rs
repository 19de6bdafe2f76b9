//! The rules in force: the host's own file, and the fleet's rules on top of it.
//!
//! The fleet's rules are kept beside the pool and where they outlast a reboot, so they apply before any coordinator answers.
//! A fleet that has set none counts as having empty ones, with the serial 0.

use std::path::PathBuf;

use backtrail_model::fleet_rules::{FleetRules, HeldRules};
use backtrail_node::certificates::write_private;
use backtrail_node::throttled;
use backtrail_rules::{Rules, RulesError};

use super::lineage_file::lasting_path;
use super::rules_file::RulesFile;
use crate::{Agent, Config};

const COPY: &str = "fleet-rules";

pub struct HostRules {
    file: Option<RulesFile>,
    own: Rules,
    /// With their serial.
    fleets: Option<(u64, Rules)>,
    copies: [PathBuf; 2],
}

fn parse(serial: u64, text: &str) -> Result<(u64, Rules), RulesError> {
    Ok((serial, if serial == 0 { Rules::default() } else { Rules::parse_fleets(text)? }))
}

fn read_copy(path: &PathBuf) -> Option<(u64, Rules)> {
    let copy = std::fs::read_to_string(path).ok()?;
    let (serial, text) = copy.strip_prefix("# ")?.split_once('\n')?;
    parse(serial.parse().ok()?, text).ok()
}

impl HostRules {
    pub fn open(config: &Config, name: &str) -> anyhow::Result<Self> {
        let open = |path| RulesFile::open(path, &config.data_dir, config.node.host_key_dir.as_deref());
        let (file, own) = config.rules.clone().map(open).transpose()?.unzip();
        let copies = [config.data_dir.join(COPY), lasting_path(config, COPY, name)];
        let fleets = copies.iter().filter_map(read_copy).max_by_key(|(serial, _)| *serial);
        Ok(Self { file, own: own.unwrap_or_default(), fleets, copies })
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

    pub fn take_fleets(&mut self, &FleetRules { serial, ref text }: &FleetRules, agent: &mut Agent) {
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
        for copy in &self.copies {
            if let Err(error) = write_private(copy, &format!("# {serial}\n{text}")) {
                tracing::warn!(error = format!("{error:#}"), "cannot keep a copy of the fleet's rules");
            }
        }
    }
}
