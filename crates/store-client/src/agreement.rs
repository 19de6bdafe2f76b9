//! The time and the retention that a majority of the store nodes support.
//!
//! No node acts on its own clock or its own `--retention`. Both are medians over the nodes, and a median cannot be
//! moved outside the range of the healthy nodes by a minority, however wrong that is.

use std::time::Duration;

use backtrail_wire::store::HostsClock;

/// Clocks that differ by no more than this agree.
const TOLERANCE_US: u64 = 2_000_000;

/// One node's clock and setting. The clock is a range, because the node read it at some time during a round trip.
#[derive(Clone, Copy, Debug)]
pub struct Opinion {
    pub earliest_us: u64,
    pub latest_us: u64,
    pub retention: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Agreement {
    /// The time to give to a log entry.
    pub unix_us: u64,
    /// Whether two nodes or more gave that time without a tie, so that it can break later ties.
    pub is_confirmed: bool,
    /// The shortest retention that is long enough for a majority.
    pub retention: Duration,
    /// By a majority of the clocks, whatever was stored before this time is older than `retention`.
    pub expired_before_us: u64,
}

/// How one node differs from an [`Agreement`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dissent {
    /// Positive if its clock is ahead.
    pub clock_offset_us: i64,
    pub is_clock_wrong: bool,
    pub is_retention_wrong: bool,
}

/// The two middle values, which are the same for an odd count.
fn medians<T: Ord + Copy>(opinions: &[Opinion], value: impl Fn(&Opinion) -> T) -> (T, T) {
    let mut values: Vec<T> = opinions.iter().map(value).collect();
    values.sort_unstable();
    (values[(values.len() - 1) / 2], values[values.len() / 2])
}

impl Agreement {
    /// `opinions` has one for each node, and this node's own comes first.
    ///
    /// An even number of clocks can tie: one node of three is down, say, and the other two are days apart. The date is
    /// then the one nearer to `expected_us`, an estimate from what was agreed earlier, or else the later one. Expiry
    /// always takes the earlier clock and the longer retention, so a tie can delay it but never hasten it.
    pub fn of(opinions: &[Opinion], expected_us: impl FnOnce() -> Option<u64>) -> Self {
        let own_us = opinions[0].earliest_us;
        let (earliest, latest) = (medians(opinions, |one| one.earliest_us), medians(opinions, |one| one.latest_us));
        let is_tied = earliest.1 > latest.0.saturating_add(TOLERANCE_US);
        let unix_us = if is_tied {
            let (early, late) = (own_us.clamp(earliest.0, latest.0), own_us.clamp(earliest.1, latest.1));
            if expected_us().is_some_and(|it| it.abs_diff(early) < it.abs_diff(late)) { early } else { late }
        } else {
            own_us.clamp(earliest.0, latest.1)
        };
        let retention = medians(opinions, |one| one.retention).1;
        Self {
            unix_us,
            is_confirmed: opinions.len() > 1 && !is_tied,
            retention,
            expired_before_us: earliest.0.saturating_sub(micros(retention)),
        }
    }

    /// With the time of some outvoted nodes, if the hosts agree with those and they are together the most machines.
    ///
    /// Hosts so only choose among the nodes' clocks, and they hasten no expiry.
    pub fn heeding(self, hosts: HostsClock, opinions: &[Opinion]) -> Self {
        let is_near = |one: &&Opinion| {
            hosts.unix_us.clamp(one.earliest_us, one.latest_us).abs_diff(hosts.unix_us) <= HostsClock::NEAR_US
        };
        let near: Vec<Opinion> = opinions.iter().filter(is_near).copied().collect();
        let is_agreed = |unix_us: u64| self.unix_us.abs_diff(unix_us) <= 2 * HostsClock::NEAR_US;
        let loyal_hosts = hosts.dissent.filter(|&(unix_us, _)| is_agreed(unix_us)).map_or(0, |(_, hosts)| hosts);
        let (backers, others) = (hosts.hosts as usize + near.len(), loyal_hosts as usize + opinions.len() - near.len());
        if is_agreed(hosts.unix_us) || near.is_empty() || backers <= others {
            return self;
        }
        let unix_us = Self::of(&near, || None).unix_us;
        let expired_before_us = self.expired_before_us.min(unix_us.saturating_sub(micros(self.retention)));
        Self { unix_us, is_confirmed: true, expired_before_us, ..self }
    }

    /// With a retention of at least this.
    pub fn keeping(self, least: Duration) -> Self {
        let more = least.saturating_sub(self.retention);
        let expired_before_us = self.expired_before_us.saturating_sub(micros(more));
        Self { retention: self.retention + more, expired_before_us, ..self }
    }

    pub fn dissent(&self, opinion: &Opinion) -> Dissent {
        let nearest_us = self.unix_us.clamp(opinion.earliest_us, opinion.latest_us);
        Dissent {
            clock_offset_us: nearest_us.wrapping_sub(self.unix_us) as i64,
            is_clock_wrong: nearest_us.abs_diff(self.unix_us) > TOLERANCE_US,
            is_retention_wrong: opinion.retention != self.retention,
        }
    }
}

impl Dissent {
    /// Each subject's name in the API and in metrics, and whether the node disagrees about it.
    pub fn subjects(self) -> [(&'static str, bool); 2] {
        [("clock", self.is_clock_wrong), ("retention", self.is_retention_wrong)]
    }
}

pub fn micros(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    const NOW: u64 = 1_800_000_000_000_000;
    const HOUR: Duration = Duration::from_secs(3600);

    fn opinion(unix_us: u64, retention: Duration) -> Opinion {
        Opinion { earliest_us: unix_us, latest_us: unix_us, retention }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..Default::default() })]
        #[test]
        fn one_wrong_node_neither_misdates_nor_hastens_expiry(
            count in 2..8usize, wrong in 0..8usize, hours in -400_000..400_000i64, retention_s in 1..10_000u64,
        ) {
            let mut opinions = vec![opinion(NOW, HOUR); count];
            let wrong_us = NOW.strict_add_signed(hours * micros(HOUR) as i64);
            opinions[wrong % count] = opinion(wrong_us, Duration::from_secs(retention_s));
            let agreed = Agreement::of(&opinions, || Some(NOW - 60_000_000));
            prop_assert_eq!(agreed.unix_us, NOW);
            prop_assert!(agreed.expired_before_us <= NOW - micros(HOUR));
            prop_assert!(count == 2 || agreed.expired_before_us == NOW - micros(HOUR));
            prop_assert_eq!(agreed.dissent(&opinions[wrong % count]).is_clock_wrong, hours != 0);
        }
    }

    #[test]
    fn a_wrong_clock_on_one_node_and_a_wrong_retention_on_another_do_not_add_up() {
        let opinions = [opinion(NOW * 2, HOUR), opinion(NOW, HOUR / 60), opinion(NOW, HOUR)];
        assert_eq!(Agreement::of(&opinions, || None).expired_before_us, NOW - micros(HOUR));
    }

    #[test]
    fn hosts_only_choose_among_the_nodes_clocks_and_hasten_no_expiry() {
        let heeding = |clocks: [u64; 3], readings: &[u64]| {
            let (opinions, hosts) = (clocks.map(|it| opinion(it, HOUR)), HostsClock::of(readings.into()).unwrap());
            let agreed = Agreement::of(&opinions, || None).heeding(hosts, &opinions);
            (agreed.unix_us, agreed.expired_before_us + micros(HOUR))
        };
        let (early, late) = (NOW / 2, NOW * 2);
        assert_eq!(heeding([late, late, NOW], &[NOW, early, NOW + 1]), (NOW, NOW));
        assert_eq!(heeding([early, early, NOW], &[NOW, NOW]), (NOW, early));
        assert_eq!(heeding([NOW, NOW, late], &[late]), (NOW, NOW));
        assert_eq!(heeding([NOW, NOW, late], &[late, late, NOW]), (NOW, NOW));
        assert_eq!(heeding([NOW; 3], &[late; 9]), (NOW, NOW));
    }

    #[test]
    fn a_slow_answer_is_not_taken_for_a_wrong_clock() {
        let slow = Opinion { earliest_us: NOW - 9_000_000, latest_us: NOW + 9_000_000, retention: HOUR };
        let agreed = Agreement::of(&[opinion(NOW, HOUR), slow, slow], || None);
        assert_eq!((agreed.unix_us, agreed.dissent(&slow).clock_offset_us), (NOW, 0));
    }
}
