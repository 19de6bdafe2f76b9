//! Hosts and coordinators that start, stop and lose what they hold.

use backtrail_coordinator::{Coordinator, Intake, LinkId, Settings};
use backtrail_model::{ClusterKey, HostId, HostInfo, Rank, Source};
use backtrail_wire::link::{Goodbye, Hello, Lineage, Losses, ToCoordinator};
use backtrail_wire::store::Succession;

use super::{Rig, TRACE};

impl Rig {
    pub fn start(&mut self, host: usize) {
        self.links += 1;
        self.hosts[host].info.uncounted |= self.hosts[host].info.export_delay_ms > 0;
        self.hosts[host].link = Some((LinkId(self.links), Intake::default()));
        self.hosts[host].restorer = Default::default();
        let (info, key_check) = (self.hosts[host].info.clone(), ClusterKey::default().check());
        let source = Box::new(Source {
            host: info.name.clone(),
            service: info.services.first().cloned().unwrap_or_default(),
            ..Source::default()
        });
        let (pool_made_at_ms, stock_services) = (self.hosts[host].pool_born_ms, info.services.clone());
        let copy_ends_at_ms = self.hosts[host].copy_ends_at_ms;
        let lineage = self.hosts[host].lineage.unwrap_or(Lineage::Unbroken);
        let hello = Hello {
            info,
            key_check,
            pool_made_at_ms,
            horizon_ms: self.hosts[host].horizon_ms.unwrap_or(60_000),
            stock_services,
            unfit: None,
            copy_ends_at_ms,
            lineage,
            keeps_stays: true,
            awaits_rules: self.hosts[host].awaits_rules,
            takes_noted_holds: false,
            has_true_answers: !self.hosts[host].is_old,
            rules_serial: self.hosts[host].rules_serial,
        };
        self.send(host, ToCoordinator::Hello(Box::new(hello)));
        self.send(host, ToCoordinator::Stays(self.hosts[host].kept_stays.clone()));
        self.send(host, ToCoordinator::Source { number: 0, source, is_local: false });
    }

    pub fn kill(&mut self, host: usize) {
        let (link, _) = self.hosts[host].link.take().unwrap();
        self.hosts[host].stream = None;
        self.hosts[host].unread.clear();
        self.hosts[host].has_alert = false;
        self.core.handle_link_closed(self.now(), link);
    }

    pub fn say_goodbye(&mut self, host: usize, fingerprints: Vec<u8>, losses: Losses) {
        let (fingerprints, has_kept_watches) = (fingerprints.into(), !self.hosts[host].has_full_watch_table);
        let sent_at_ms = self.now_ms - self.hosts[host].pong_age_ms;
        let is_powering_off = self.hosts[host].is_powering_off;
        let goodbye = Goodbye {
            fingerprints,
            losses,
            has_kept_watches,
            sent_at_ms,
            status_sequence: 0,
            is_powering_off,
            was_followed: false,
        };
        self.send(host, ToCoordinator::Goodbye(Box::new(goodbye)));
    }

    pub fn list_as_departed(&mut self, host: usize, departed: bool) {
        let name = &self.hosts[host].info.name;
        self.roster.iter_mut().find(|entry| entry.info.name == *name).unwrap().departed = departed;
        self.roster_version += 1;
    }

    /// The host ends its pin and its stream, for want of room at that rank.
    pub fn give_up(&mut self, host: usize, rank: Rank) {
        self.hosts[host].stream = None;
        self.send(host, ToCoordinator::GaveUp { trace: TRACE, rank });
    }

    pub fn lose_pool(&mut self, host: usize) {
        self.kill(host);
        let state = &mut self.hosts[host];
        (state.records, state.oldest_ms, state.pool_born_ms) = (Vec::new(), None, self.now_ms);
        state.info.epoch.0 += 1;
        state.cursors.clear();
        self.start(host);
    }

    /// Restarts the host's agent with another registration.
    pub fn describe(&mut self, host: usize, change: impl FnOnce(&mut HostInfo)) {
        self.kill(host);
        change(&mut self.hosts[host].info);
        self.start(host);
    }

    pub fn step_clock(&mut self, host: usize, ahead_us: u64) {
        (self.hosts[host].wall_ahead_us, self.hosts[host].stepped_ms) = (ahead_us, self.now_ms);
    }

    pub fn evict(&mut self, host: usize) {
        self.hosts[host].records.clear();
        self.hosts[host].has_evicted = true;
    }

    /// The host loses the records that its stream has yet to bring, and says so.
    pub fn evict_unsent(&mut self, host: usize) {
        let state = &mut self.hosts[host];
        state.records.truncate(state.stream.map_or(0, |(_, _, sent)| sent));
        (state.has_evicted, state.withholds_pieces) = (true, false);
        self.send_piece(host);
    }

    pub fn replace_coordinator(&mut self) {
        self.replace_coordinator_with(Settings::default());
    }

    /// Makes the coordinator the heir of the last five minutes. `away` has hosts, each with the time since when.
    pub fn inherit(&mut self, away: &[(usize, u64)]) {
        let away_since_unix_ms = away.iter().map(|&(host, ms)| (HostId::of(&self.hosts[host].info.name), ms)).collect();
        let since_unix_ms = self.now_ms.saturating_sub(300_000);
        let (id, last_syncs_unix_ms) = (self.now_ms, self.last_syncs_ms.clone().into_iter().collect());
        self.succession =
            Some(Succession { id, since_unix_ms, away_since_unix_ms, last_syncs_unix_ms, ..<_>::default() });
    }

    pub fn replace_coordinator_with(&mut self, settings: Settings) {
        self.start_coordinator(settings);
        self.run(1500);
    }

    /// Has the hosts dial a new coordinator, and lets no time pass.
    pub fn start_coordinator(&mut self, settings: Settings) {
        self.core = Coordinator::new(Settings { sealer: self.now_ms, export_delay: self.export_delay, ..settings });
        for host in 0..self.hosts.len() {
            if self.hosts[host].link.is_some() {
                self.hosts[host].stream = None;
                self.start(host);
            }
        }
    }
}
