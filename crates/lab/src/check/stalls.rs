//! When the lab froze hosts and coordinators for moments, which decides the time that a host had to run.

use std::collections::BTreeMap;
use std::ops::Range;

/// A host is `unreachable` after 2 s of silence, and a quiet link carries a ping every 750 ms.
const SILENCING_MS: u32 = 2_000 - 750;
/// A seal waits no longer for a host.
const SEAL_MS: u32 = 20_000;

/// Each node's stalls, in milliseconds of the load.
#[derive(Clone, Debug, Default)]
pub struct Stalls {
    pub hosts: BTreeMap<u32, Vec<Range<u32>>>,
    pub coordinators: Vec<Vec<Range<u32>>>,
}

fn is_stalled(stalls: &[Range<u32>], ms: u32) -> bool {
    stalls.iter().any(|stall| stall.contains(&ms))
}

impl Stalls {
    fn of(&self, host: u32) -> &[Range<u32>] {
        self.hosts.get(&host).map_or(&[], Vec::as_slice)
    }

    /// The part of this time in which word could pass between two hosts: both ran, and so did some coordinator.
    pub fn running_ms(&self, hosts: [u32; 2], time: Range<u32>) -> u32 {
        let tier = &self.coordinators;
        if self.hosts.is_empty() && tier.is_empty() {
            return time.len() as u32;
        }
        let has_tier = |ms| tier.is_empty() || !tier.iter().all(|stalls| is_stalled(stalls, ms));
        time.filter(|&ms| has_tier(ms) && !hosts.iter().any(|&host| is_stalled(self.of(host), ms))).count() as u32
    }

    /// Whether stalls can have kept the host silent for 2 s, while a request that began then was collected.
    pub fn may_silence(&self, host: u32, began_ms: u32) -> bool {
        let stalls = self.of(host);
        let stalled_from =
            |from: u32| stalls.iter().map(move |it| (it.start.max(from)..it.end.min(from + 2_000)).len());
        let mut recent = stalls.iter().filter(|it| it.end + 2_000 >= began_ms && it.start <= began_ms + SEAL_MS);
        recent.any(|stall| stalled_from(stall.start).sum::<usize>() >= SILENCING_MS as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stalls() -> Stalls {
        let hosts = [(1, vec![100..600, 5_000..5_700, 6_000..6_600]), (2, vec![500..900, 30_000..31_000])].into();
        Stalls { hosts, coordinators: vec![vec![0..50, 1_000..1_500], vec![1_400..2_000, 3_000..3_100]] }
    }

    #[test]
    fn a_pin_s_time_runs_while_both_hosts_and_any_coordinator_do() {
        assert_eq!([[0, 0], [0, 1], [1, 2]].map(|hosts| stalls().running_ms(hosts, 0..3_000)), [2_900, 2_400, 2_100]);
        assert_eq!(Stalls::default().running_ms([1, 2], 500..3_000), 2_500);
    }

    #[test]
    fn only_long_and_recent_stalls_make_a_host_unreachable() {
        let cases = [(1, 0), (1, 20_000), (2, 29_000), (0, 0)];
        assert_eq!(cases.map(|(host, began_ms)| stalls().may_silence(host, began_ms)), [true, false, false, false]);
    }
}
