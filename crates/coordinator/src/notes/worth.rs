//! Whether notes cost less than the fingerprints that they spare. journal/notes-for-every-trace.md has the figures.

use crate::time::{Instant, Micros, millis};

const PERIOD: Micros = millis(1000);
/// Looking a trace up and watching it costs about as much as sending its fingerprint to this many hosts.
const LOOKUP_IN_HOSTS: usize = 250;
/// Fewer fingerprints a second cost too little to be worth a second mechanism.
const FEWEST_SPARED: f64 = 1e6;
/// Each depth begins when following spares so many fingerprints for each note of the coordinator's own slots. At 2,000 hosts the
/// default rate of triggers passes the first, so a storm finds the histories recalled already.
const GAINS_TO_BEGIN: [f64; 2] = [1.0, 3.0];
/// A depth ends under this share of its gain.
const TO_GO_ON: f64 = 0.7;
/// Following begins with every host's history, so a short burst does not begin it.
const PERIODS_TO_BEGIN: u32 = 2;
/// A pause in a storm does not end it.
const PERIODS_TO_END: u32 = 10;

/// The coordinator follows its own slots, and those that it would get first if their owners failed.
pub(super) const STANDING_BY: usize = GAINS_TO_BEGIN.len();

#[derive(Debug, Default)]
pub(super) struct Worth {
    /// In this period: the traces that notes could have narrowed, and the visits of all slots that hosts have told of.
    pub traces: u64,
    pub visits: u64,
    /// Those visits in the last period.
    pub visits_per_s: u64,
    began_at: Instant,
    /// It is worth following each slot on which the coordinator has one of so many highest claims.
    pub depth: usize,
    /// The periods in a row that have spoken against that.
    dissent: u32,
}

impl Worth {
    /// Returns whether a period has ended. `share` is that of the slots which this coordinator owns.
    pub(super) fn end_period(&mut self, hosts: usize, share: f64, now: Instant) -> bool {
        if now - self.began_at < PERIOD {
            return false;
        }
        let spared = std::mem::take(&mut self.traces) as f64 * hosts.saturating_sub(LOOKUP_IN_HOSTS) as f64;
        self.visits_per_s = std::mem::take(&mut self.visits);
        let gain = spared / (self.visits_per_s as f64 * share).max(FEWEST_SPARED);
        let pays =
            |&(depth, needed): &(usize, f64)| gain >= if depth < self.depth { needed * TO_GO_ON } else { needed };
        let depth = GAINS_TO_BEGIN.into_iter().enumerate().take_while(pays).count();
        self.dissent = if depth == self.depth { 0 } else { self.dissent + 1 };
        if self.dissent >= if depth > self.depth { PERIODS_TO_BEGIN } else { PERIODS_TO_END } {
            (self.depth, self.dissent) = (depth, 0);
        }
        self.began_at = now;
        true
    }
}

#[test]
fn only_a_lasting_load_in_a_large_fleet_is_worth_following_and_only_a_storm_is_worth_standing_by() {
    let (mut worth, mut now) = (Worth::default(), Instant::START);
    let mut after = |seconds, hosts: u64, flagged_in_1000: u64| {
        for _ in 0..seconds {
            (worth.visits, now) = (9_000 * hosts, now + PERIOD);
            worth.traces = worth.visits / 12 / 6 * flagged_in_1000 / 1_000;
            assert!(worth.end_period(hosts as usize, 1.0 / 6.0, now));
        }
        worth.depth
    };
    assert_eq!([after(60, 200, 1_000), after(60, 2_000, 1), after(60, 2_000, 5), after(1, 2_000, 50)], [0; 4]);
    assert_eq!([after(1, 2_000, 50), after(5, 2_000, 0), after(5, 2_000, 1)], [2, 2, 0]);
    assert_eq!([after(2, 2_000, 11), after(2, 2_000, 50), after(10, 2_000, 11)], [1, 2, 1]);
}
