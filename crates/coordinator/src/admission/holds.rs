//! The budget for *holds*: the fingerprints that pin a waiting trace on every host.
//!
//! In a large fleet a hold costs as much as collecting the trace. Unbounded, holds would take the bandwidth of the traces
//! being collected, and make still more of them wait.

use backtrail_model::{Fingerprint, Rank};
use backtrail_wire::link::HOLD_MS;

use super::Place;
use crate::time::{Instant, Micros, WALK_LIMIT, millis};

/// The bytes of one pass over a full queue. At 2,000 hosts that queue is 6 s of a coordinator's share of a storm, and
/// renewing its pins takes under half as much as that share's roll calls.
const MOST_BYTES: usize = 800_000_000;
/// With so many hosts, a hold takes about as many bytes as a usual trace's pack.
pub(crate) const HOLDS_COSTLY_FROM: usize = 1_000;
/// A trace that waits is first held after this long. Most waits are shorter, and cost no fingerprints.
pub(crate) const HOLD_AFTER: Micros = WALK_LIMIT.over(2);
pub(crate) const RENEW_HOLDS_EVERY: Micros = millis(HOLD_MS).over(3);

/// The traces that may wait in a coordinator.
pub(crate) fn most_held(hosts: usize) -> usize {
    (MOST_BYTES / (Fingerprint::BYTES * hosts.max(1))).max(1)
}

/// A leaky bucket that lets a whole queue be held at once, and another in each period of renewal.
#[derive(Debug, Default)]
pub(crate) struct Holds {
    empty_at: Instant,
}

impl Holds {
    /// Whether one more trace may begin to be held. Slow traces may fill half of the bucket, and related ones a quarter.
    /// An error always may, since a full queue admits errors only as fast as they are collected.
    pub(crate) fn take(&mut self, place: Place, most_held: usize, now: Instant) -> bool {
        let has_room = match place.rank() {
            Rank::Related => self.empty_at - now < RENEW_HOLDS_EVERY / 4,
            Rank::Slow => self.empty_at - now < RENEW_HOLDS_EVERY / 2,
            Rank::Error | Rank::Manual => true,
        };
        if has_room {
            let empty_at = self.empty_at.max(now) + RENEW_HOLDS_EVERY / most_held as i64;
            self.empty_at = empty_at.min(now + RENEW_HOLDS_EVERY);
        }
        has_room
    }
}

#[test]
fn a_burst_is_held_and_a_flood_is_paced_with_errors_first() {
    use backtrail_model::Class;
    let mut holds = Holds::default();
    let mut taken = |class, ms| {
        let now = Instant::START + millis(ms);
        (0..100_000).filter(|_| holds.take(Place { class, kind: 0, since: now }, most_held(2_000) / 4, now)).count()
    };
    assert_eq!([taken(Class::Slow, 0), taken(Class::Error, 0), taken(Class::Slow, 0)], [10_000, 100_000, 0]);
    assert_eq!([taken(Class::Slow, 3_000), taken(Class::Slow, 10_500)], [0, 4_000]);
    assert_eq!(taken(Class::Slow, 60_000), 10_000);
}

#[test]
fn related_traces_leave_holds_for_slow_ones() {
    use backtrail_model::{Class, Trigger};
    let mut holds = Holds::default();
    let mut taken = |kind| {
        (0..100_000)
            .filter(|_| {
                holds.take(
                    Place { class: Class::Slow, kind, since: Instant::START },
                    most_held(2_000) / 4,
                    Instant::START,
                )
            })
            .count()
    };
    assert_eq!([taken(Trigger::RELATED), taken(0), taken(Trigger::RELATED)], [5_000, 5_000, 0]);
}
