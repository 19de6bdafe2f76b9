//! The fleet as the API shows it.

use backtrail_api::FleetHost;
use backtrail_model::{HostStatus, Ledger, RosterEntry};

use super::Fleet;
use super::account::{add, close};
use super::books::API;
use super::refused::Origin;

impl Fleet {
    pub fn view(&self, unix_ms: u64) -> backtrail_api::Fleet {
        let hosts = self.hosts.iter().map(|(&id, host)| {
            let ledger = self.books.correct((id, host.info.epoch), host.status.ledger);
            let ledger = if host.expired { close(ledger) } else { ledger };
            let lost = host.lost.iter().map(|(epoch, status)| close(self.books.correct((id, *epoch), status.ledger)));
            let is_declared = self.inventory.is_expected(id);
            let report_age_ms = host.reported_unix_ms.map(|reported| unix_ms.saturating_sub(reported));
            // The fleet's clock runs only while coordinators sync.
            let listened_ms = if host.has_departed() { u64::MAX } else { self.clock_ms - host.heard_clock_ms };
            FleetHost {
                abrupt_losses: host.abrupt_losses,
                entry: RosterEntry {
                    is_declared,
                    may_be_serving: is_declared || host.may_be_serving(),
                    ..host.entry()
                },
                status: HostStatus { ledger, ..host.status.clone() },
                lost: lost.fold(host.retired, add),
                unknown: host.pools().filter_map(|(epoch, _)| self.books.unknown((id, epoch))).collect(),
                report_age_ms,
                deaf_ms: report_age_ms.unwrap_or(0).saturating_sub(listened_ms),
            }
        });
        // A pool can store a trace and die before it is registered.
        let unlisted = self.books.accounts.iter().filter(|(origin, _)| !self.is_listed(**origin));
        let mut view = backtrail_api::Fleet {
            hosts: hosts.collect(),
            forgotten: unlisted.map(|(_, account)| account.correct(Ledger::default())).fold(self.forgotten, add),
            api: self.books.correct(API, self.api),
            unregistered_pools: self.unregistered_pools(unix_ms).collect(),
            lost_traces: self.books.lost_traces,
            rules: self.rules.clone(),
            ..backtrail_api::Fleet::default()
        };
        self.show_inventory(&mut view);
        view
    }

    pub(super) fn is_listed(&self, (id, epoch): Origin) -> bool {
        (id, epoch) == API || self.hosts.get(&id).is_some_and(|host| host.pools().any(|(pool, _)| pool == epoch))
    }
}

#[test]
fn time_in_which_no_coordinator_synced_is_no_silence_of_a_host() {
    use backtrail_model::{Epoch, HostId, HostInfo};
    use backtrail_wire::store::{HostReport, Sync};

    let info = HostInfo { name: "a".into(), epoch: Epoch(1), ..HostInfo::default() };
    let report = HostReport {
        host: HostId::of("a"),
        epoch: info.epoch,
        status: HostStatus::default(),
        open: Default::default(),
        unix_ms: 1000,
    };
    let mut fleet = Fleet::default();
    fleet.sync(&Sync { registered: vec![info], statuses: vec![report], ..Sync::default() }, 1000);
    let ages = |fleet: &Fleet, unix_ms| fleet.view(unix_ms).hosts.pop().map(|it| (it.report_age_ms, it.deaf_ms));
    assert_eq!(ages(&fleet, 61_000), Some((Some(60_000), 60_000)));
    (61..=81).for_each(|second| fleet.sync(&Sync::default(), second * 1000));
    assert_eq!(ages(&fleet, 81_000), Some((Some(80_000), 58_000)));
}
