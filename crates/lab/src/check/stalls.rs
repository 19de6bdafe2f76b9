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
    pub fn of(&self, host: u32) -> &[Range<u32>] {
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

    /// The host's stalls while a request that began then was collected.
    fn recent(&self, host: u32, began_ms: u32) -> impl Iterator<Item = &Range<u32>> {
        self.of(host).iter().filter(move |it| it.end + 2_000 >= began_ms && it.start <= began_ms + SEAL_MS)
    }

    /// Any stall can keep an answer from a seal, and `unreachable` is the only cause that a doubt has for that.
    pub fn may_hold_up(&self, host: u32, began_ms: u32) -> bool {
        self.recent(host, began_ms).next().is_some()
    }

    /// Whether those stalls can have kept it silent for 2 s.
    pub fn may_silence(&self, host: u32, began_ms: u32) -> bool {
        let stalls = self.of(host);
        let stalled_from =
            |from: u32| stalls.iter().map(move |it| (it.start.max(from)..it.end.min(from + 2_000)).len());
        self.recent(host, began_ms).any(|stall| stalled_from(stall.start).sum::<usize>() >= SILENCING_MS as usize)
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
    fn any_recent_stall_explains_a_doubt_and_only_long_ones_a_silence() {
        let cases = [(1, 0), (2, 0), (2, 29_000), (1, 9_000)];
        assert_eq!(cases.map(|(host, began_ms)| stalls().may_silence(host, began_ms)), [true, false, false, false]);
        assert_eq!(cases.map(|(host, began_ms)| stalls().may_hold_up(host, began_ms)), [true, true, true, false]);
    }
}
