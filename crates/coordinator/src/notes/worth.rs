//! Whether notes cost less than the fingerprints that they spare. journal/notes.md has the measurements.

use crate::time::{Instant, Micros, millis};

const PERIOD: Micros = millis(1000);
/// Looking a trace up and watching it costs about as much as sending its fingerprint to this many hosts.
const LOOKUP_IN_HOSTS: usize = 250;
/// Fewer fingerprints a second cost too little to be worth a second mechanism.
const FEWEST_SPARED: f64 = 1e6;
/// Following begins when it would spare this many fingerprints for each note, and ends under half as many.
const GAIN_TO_BEGIN: f64 = 3.0;
/// Notes go on for a whole watch after the last narrowed round, so a short burst does not begin them.
const PERIODS_TO_BEGIN: u32 = 2;
/// A pause in a storm does not end them.
const PERIODS_TO_END: u32 = 10;

#[derive(Debug, Default)]
pub(super) struct Worth {
    /// In this period: the traces that notes could have narrowed, and the visits of all slots that hosts have told of.
    pub traces: u64,
    pub visits: u64,
    began_at: Instant,
    pub is_worthwhile: bool,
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
        let needed = (std::mem::take(&mut self.visits) as f64 * share * GAIN_TO_BEGIN).max(FEWEST_SPARED);
        let (pays, patience) = match self.is_worthwhile {
            true => (spared >= needed / 2.0, PERIODS_TO_END),
            false => (spared >= needed, PERIODS_TO_BEGIN),
        };
        self.dissent = if pays == self.is_worthwhile { 0 } else { self.dissent + 1 };
        if self.dissent >= patience {
            (self.is_worthwhile, self.dissent) = (pays, 0);
        }
        self.began_at = now;
        true
    }
}

#[test]
fn only_a_lasting_storm_in_a_large_fleet_is_worth_following() {
    let (mut worth, mut now) = (Worth::default(), Instant::START);
    let mut after = |seconds, hosts: u64, flagged_in_1000: u64| {
        for _ in 0..seconds {
            (worth.visits, now) = (9_000 * hosts, now + PERIOD);
            worth.traces = worth.visits / 12 / 6 * flagged_in_1000 / 1_000;
            assert!(worth.end_period(hosts as usize, 1.0 / 6.0, now));
        }
        worth.is_worthwhile
    };
    assert_eq!([after(60, 200, 1_000), after(60, 2_000, 1), after(60, 2_000, 11), after(1, 2_000, 50)], [false; 4]);
    assert_eq!([after(1, 2_000, 50), after(5, 2_000, 0), after(5, 2_000, 1)], [true, true, false]);
    assert!(after(2, 10_000, 11));
}
