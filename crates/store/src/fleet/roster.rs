//! The roster as coordinators get it.

use backtrail_model::{HostInfo, RosterEntry};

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

    /// The fleet's clock may be a step behind when it dates something.
    pub(super) fn at_least_ms_ago(&self, clock_ms: u64) -> u64 {
        self.clock_ms.saturating_sub(clock_ms + LONGEST_STEP_MS)
    }

    /// Never zero.
    pub(super) fn roster_version(&self) -> u64 {
        self.roster_changes + 1
    }
}
