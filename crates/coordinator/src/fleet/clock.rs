//! How another node's clock stands to the coordinator's, as two bounds: a host's boot clock, or the store's time of day.
//!
//! A pong was made after its ping left and before it was read, so each one bounds the offset. The quickest lately gives
//! the tightest bounds, and a slow one leaves them as they were.

use backtrail_wire::link::SAME_WALL_TIME_US;

use crate::time::{Earliest, Instant, LONG_AGO, Latest, Micros, millis};

/// Clocks drift apart by at most one part in this many: twice NTP's greatest slew, which is 500 ppm.
const DRIFT: i64 = 1000;
/// Bounds that are further apart than this are worth measuring again.
const BLURRED: Micros = millis(250);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RemoteClock {
    bounds: Option<Bounds>,
    wall: Option<Wall>,
    /// What it read in its last pong, or zero.
    pub last_pong_ms: u64,
}

/// How a host's wall clock stands to its boot clock.
#[derive(Clone, Copy, Debug)]
struct Wall {
    ahead_us: i64,
    /// No earlier than `ahead_us` last jumped.
    stepped_at: Instant,
    /// What the agent last said of that.
    stepped_ms: u64,
}

/// When the remote clock read zero, as that seemed at `measured_at`.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    least: Instant,
    most: Instant,
    measured_at: Instant,
}

impl RemoteClock {
    fn bounds(self, now: Instant) -> Option<(Instant, Instant)> {
        let Bounds { least, most, measured_at } = self.bounds?;
        let drift = (now - measured_at) / DRIFT;
        Some((least - drift, most + drift))
    }

    pub(crate) fn is_measured(self) -> bool {
        self.bounds.is_some()
    }

    /// Whether the round trips that measured it were all slow.
    pub(super) fn is_blurred(self) -> bool {
        self.bounds.is_some_and(|bounds| bounds.most - bounds.least > BLURRED)
    }

    /// The least time that the remote clock has lost since it was measured, by the answer to that ping.
    pub(super) fn lost_by(self, pinged_at: Instant, remote_ms: u64, now: Instant) -> Micros {
        self.bounds(now).map_or(Micros::ZERO, |(_, most)| pinged_at - millis(remote_ms.saturating_add(1)) - most)
    }

    pub(crate) fn note_pong(&mut self, pinged_at: Instant, remote_ms: u64, now: Instant) {
        let (least, most) = (pinged_at - millis(remote_ms.saturating_add(1)), now - millis(remote_ms));
        let narrowed = self.bounds(now).map(|known| (known.0.max(least), known.1.min(most)));
        // Bounds that contradict each other show that a clock has stood still, as a paused virtual machine's may.
        let (least, most) = narrowed.filter(|(least, most)| least <= most).unwrap_or((least, most));
        self.bounds = Some(Bounds { least, most, measured_at: now });
        self.last_pong_ms = remote_ms;
    }

    /// The agent dates its clock's steps, since a quiet link has no pongs and a new coordinator has seen none.
    pub(crate) fn note_wall(&mut self, remote_ms: u64, unix_us: u64, stepped_ms: u64, now: Instant) {
        let ahead_us = (unix_us as i64).saturating_sub(millis(remote_ms).0);
        let stepped_at = match self.wall {
            Some(wall) if wall.stepped_ms == stepped_ms && wall.ahead_us.abs_diff(ahead_us) <= SAME_WALL_TIME_US => {
                wall.stepped_at
            }
            // The agent has yet to notice, or has a new pool.
            Some(wall) if wall.ahead_us.abs_diff(ahead_us) > SAME_WALL_TIME_US && stepped_ms <= wall.stepped_ms => now,
            _ if stepped_ms == 0 => self.wall.map_or(LONG_AGO, |wall| wall.stepped_at),
            _ => self.latest(stepped_ms, now).instant(),
        };
        self.wall = Some(Wall { ahead_us, stepped_at, stepped_ms });
    }

    /// The least that the host's wall clock reads now, and by how much that may be short. `None` unless the clock is
    /// measured, and has not been seen to step after `since`.
    pub(crate) fn wall_us(self, since: Instant, now: Instant) -> Option<(i64, Micros)> {
        let (wall, (least, most)) = (self.wall.filter(|wall| wall.stepped_at <= since)?, self.bounds(now)?);
        Some(((now - most).0.saturating_add(wall.ahead_us), most - least))
    }

    pub(crate) fn earliest(self, remote_ms: u64, now: Instant) -> Earliest {
        Earliest(self.bounds(now).map_or(LONG_AGO, |(least, _)| least + millis(remote_ms)))
    }

    /// No later than the remote clock stood, in microseconds, at one of the coordinator's own times. Zero if it is not known.
    pub(crate) fn remote_us(self, time: Instant, now: Instant) -> u64 {
        self.bounds(now).map_or(0, |(_, most)| (time - most).0.max(0) as u64)
    }

    /// A time by which something had happened, as a gap's detail gives it. Empty if the remote clock is not known.
    pub(crate) fn by(self, time: Instant, now: Instant) -> String {
        let unix_s = Some(self.remote_us(time, now).div_ceil(1_000_000)).filter(|&unix_s| unix_s > 0);
        let time = unix_s.and_then(|unix_s| jiff::Timestamp::from_second(unix_s as i64).ok());
        time.map(|time| format!(" by {time}")).unwrap_or_default()
    }

    pub(crate) fn latest(self, remote_ms: u64, now: Instant) -> Latest {
        Latest(self.bounds(now).map_or(now, |(_, most)| (most + millis(remote_ms.saturating_add(1))).min(now)))
    }
}

#[test]
fn a_pong_that_was_held_up_does_not_blur_the_dates() {
    let (mut clock, at) = (RemoteClock::default(), |ms| Instant::START + millis(ms));
    clock.note_pong(at(1000), 51_002, at(1004));
    clock.note_pong(at(2000), 52_002, at(9000));
    let (Earliest(earliest), Latest(latest)) = (clock.earliest(51_500, at(9000)), clock.latest(51_500, at(9000)));
    assert!((at(1480)..=at(1500)).contains(&earliest) && (at(1500)..=at(1520)).contains(&latest));
}
