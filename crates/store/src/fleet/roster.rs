//! The roster as coordinators get it.

use backtrail_model::{Epoch, HostId, HostInfo, HostStatus, RosterEntry};
use backtrail_wire::in_flight::OLDEST_LISTED_MS;
use backtrail_wire::link::HORIZON_MS;

use super::{DEPARTED_LISTED_MS, Fleet, Host, LONGEST_STEP_MS, MOST_EXCUSED_LISTED, MOST_EXPECTED_LISTED};

impl Fleet {
    /// The hosts that can have a part in a trace that is still being collected.
    pub(super) fn roster(&self) -> Vec<RosterEntry> {
        // A host is heard as it leaves.
        let heard_ms_ago = |host: &Host| self.at_least_ms_ago(host.heard_clock_ms);
        let dated = |host: &Host| RosterEntry {
            departed_ms_ago: heard_ms_ago(host),
            has_said_goodbye: host.has_said_goodbye(&self.books),
            has_left_for_good: host.has_left_for_good && host.has_said_goodbye(&self.books),
            status_sequence: host.status.sequence,
            listed_unix_ms: host.stay.listed_unix_ms,
            means_to_stay: host.status.means_to_stay,
            serving_pools: self.serving_pools(host),
            follows_goodbye: !host.lost.is_empty() && self.recent_losses(host).next().is_none(),
            ..host.entry()
        };
        let stand_in = |name: &str| RosterEntry {
            info: HostInfo { name: name.into(), ..HostInfo::default() },
            departed: true,
            ..RosterEntry::default()
        };
        let known = self.hosts.iter().filter(|(id, _)| !self.inventory.speaks_for(**id)).map(|(_, host)| host);
        let (expired, others): (Vec<&Host>, Vec<&Host>) = known.partition(|it| it.may_be_serving());
        let (mut expected, mut excused) = (self.expected_entries(), self.excused_entries());
        let mut declared = Vec::from_iter(expected.by_ref().take(MOST_EXPECTED_LISTED));
        declared.extend(excused.by_ref().take(MOST_EXCUSED_LISTED));
        let excused_ms_ago = excused.next().map(|entry| entry.departed_ms_ago).or(self.long_excused_ms_ago());
        let unlisted = expected.next().map(|_| RosterEntry { may_be_serving: true, ..stand_in(RosterEntry::OTHERS) });
        let (others, left): (Vec<_>, Vec<_>) = others.into_iter().partition(|it| heard_ms_ago(it) < DEPARTED_LISTED_MS);
        let left = left.into_iter().map(heard_ms_ago).chain(excused_ms_ago).min();
        let left = left.map(|departed_ms_ago| RosterEntry { departed_ms_ago, ..stand_in(RosterEntry::LEFT) });
        others.into_iter().chain(expired).map(dated).chain(declared).chain(unlisted).chain(left).collect()
    }

    /// As in [`RosterEntry::serving_pools`]. The fleet's clock stands still in an outage, so it cannot date a last report.
    fn serving_pools(&self, host: &Host) -> Vec<(Epoch, u64)> {
        let (id, listed_unix_ms) = (HostId::of(&host.info.name), host.stay.listed_unix_ms);
        // An agent that has said that it stops may have started again while no coordinator could hear it.
        let open_since = |status: &HostStatus, reported_unix_ms: u64| {
            let has_stopped = !status.means_to_stay && status.sequence > 0;
            reported_unix_ms.saturating_sub(if has_stopped { 0 } else { OLDEST_LISTED_MS })
        };
        let replaced = host.lost.iter().filter_map(|(epoch, status)| {
            let unknown = self.books.unknown((id, *epoch))?;
            let is_recent = self.synced_unix_ms.saturating_sub(unknown.to_unix_ms) < HORIZON_MS;
            is_recent.then(|| (*epoch, open_since(status, unknown.from_unix_ms.unwrap_or(listed_unix_ms))))
        });
        // A stay that only its keepers told of ends with a removal, though its host said goodbye.
        let has_left = host.has_said_goodbye(&self.books) || (host.deregistered && host.reported_unix_ms.is_none());
        let is_present = !has_left && self.at_least_ms_ago(host.heard_clock_ms) < HORIZON_MS;
        let present = (host.info.epoch, open_since(&host.status, host.reported_unix_ms.unwrap_or(self.synced_unix_ms)));
        replaced.chain(is_present.then_some(present)).collect()
    }

    /// The fleet's clock may be a step behind when it dates something.
    pub(super) fn at_least_ms_ago(&self, clock_ms: u64) -> u64 {
        self.clock_ms.saturating_sub(clock_ms + LONGEST_STEP_MS)
    }

    /// Never zero.
    pub(super) fn roster_version(&self) -> u64 {
        self.roster_changes + 1
    }
}
