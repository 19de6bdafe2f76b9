//! When a link's messages leave.
//!
//! A coordinator sends a host one frame in each *beat*, and a frame costs both ends more than the messages in it. So
//! while frames keep coming, the agent's own news waits for the next and leaves with its answer.

use backtrail_wire::link::ToCoordinator;

use super::pace::TURN_MS;

#[derive(Clone, Copy, Debug, Default)]
pub struct Beat {
    /// As the coordinator last gave it.
    pub interval_ms: u64,
    heard_ms: u64,
    /// A frame has come since the last turn.
    has_frame: bool,
}

impl Beat {
    pub fn hear(&mut self, now_ms: u64) {
        (self.heard_ms, self.has_frame) = (now_ms, true);
    }

    /// When the next frame is overdue, and the agent's news leaves without it.
    pub fn overdue_ms(&self) -> u64 {
        self.heard_ms + self.interval_ms + self.interval_ms / 4
    }

    /// Whether these messages leave in this turn. Call it once in each.
    pub fn lets_out(&mut self, messages: &[ToCoordinator], now_ms: u64) -> bool {
        let is_timed = |message: &ToCoordinator| {
            matches!(message, ToCoordinator::Ping | ToCoordinator::Pong { .. } | ToCoordinator::Goodbye { .. })
        };
        std::mem::take(&mut self.has_frame) || now_ms >= self.overdue_ms() || messages.iter().any(is_timed)
    }

    /// How long a turn waits for the other links' frames once one has come. Every coordinator sends to a host at the same
    /// moment of the beat, as nearly as its clock and its load allow.
    pub fn gathering_ms(links: impl Iterator<Item = Self> + Clone) -> u64 {
        let is_begun = links.clone().any(|link| link.has_frame);
        links.filter(|link| is_begun && !link.has_frame).map(|link| link.interval_ms / 12).max().unwrap_or(0)
    }
}

/// An agent that has foreseen this many beats stays awake for the next, to see when its frames really come.
const MOST_FORESEEN: u32 = 16;
/// The beat may then turn out to be this much later. One late frame must not put off many answers.
const MOST_DRIFT_MS: u64 = 4;

/// Foresees the next beat, so that the agent wakes once for all its frames. See journal/one-wake-up-a-beat.md.
#[derive(Debug, Default)]
pub struct Rhythm {
    /// When the last beat's first frame came.
    beat_ms: u64,
    foreseen: u32,
}

impl Rhythm {
    /// When the next beat's frames should all have come, if this is not the first beat in a row and every link has had a frame
    /// in it. A coordinator that is out of step with the others would otherwise wait most of a beat for each answer.
    pub fn next_ms(&mut self, mut links: impl Iterator<Item = Beat> + Clone) -> Option<u64> {
        let heard_ms = links.clone().filter(|link| link.has_frame).map(|link| link.heard_ms).min()?;
        let interval_ms = links.clone().map(|link| link.interval_ms).min().filter(|&ms| ms >= TURN_MS)?;
        if heard_ms < self.beat_ms + interval_ms / 2 {
            return None;
        }
        let due_ms = self.beat_ms + interval_ms;
        if heard_ms.abs_diff(due_ms) > interval_ms / 2 {
            *self = Self { beat_ms: heard_ms, foreseen: 0 };
            return None;
        }
        self.beat_ms = heard_ms.min(due_ms + if self.foreseen == 0 { MOST_DRIFT_MS } else { 0 });
        let may_rest = self.foreseen < MOST_FORESEEN && links.all(|link| link.has_frame);
        self.foreseen = if may_rest { self.foreseen + 1 } else { 0 };
        may_rest.then_some(self.beat_ms + interval_ms + interval_ms / 8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEAT: Beat = Beat { interval_ms: 100, heard_ms: 0, has_frame: false };

    #[test]
    fn news_waits_for_the_next_frame_but_not_for_one_that_is_overdue() {
        let (mut beat, news) = (BEAT, [ToCoordinator::GaveUp { trace: 1.into(), rank: backtrail_model::Rank::Slow }]);
        beat.hear(1_000);
        assert_eq!([1_008, 1_009, 1_124, 1_125].map(|now_ms| beat.lets_out(&news, now_ms)), [true, false, false, true]);
        assert!(beat.lets_out(&[ToCoordinator::Ping], 1_050));
    }

    #[test]
    fn a_turn_waits_only_while_some_frames_have_come_and_others_have_not() {
        let heard = Beat { has_frame: true, ..BEAT };
        let waits = [[BEAT, BEAT], [heard, BEAT], [heard, heard]].map(|links| Beat::gathering_ms(links.into_iter()));
        assert_eq!(waits, [0, 8, 0]);
    }

    /// How long the frames that come at these times wait for the agent.
    fn waits_ms(frames_ms: impl Iterator<Item = u64>, others: &[Beat]) -> Vec<u64> {
        let (mut rhythm, mut awake_ms) = (Rhythm::default(), 0);
        Vec::from_iter(frames_ms.map(|came_ms| {
            let link = Beat { heard_ms: came_ms.max(awake_ms), has_frame: true, ..BEAT };
            awake_ms = rhythm.next_ms(others.iter().copied().chain([link])).unwrap_or(0);
            link.heard_ms - came_ms
        }))
    }

    #[test]
    fn a_steady_beat_is_slept_through_and_one_that_moves_is_found_again() {
        let waits_ms = waits_ms((10..50).map(|beat| 100 * beat - if beat < 15 { 0 } else { 40 }), &[]);
        assert_eq!(waits_ms[..6], [0, 0, 12, 12, 12, 52]);
        assert!(waits_ms[2 + MOST_FORESEEN as usize..].iter().all(|&wait_ms| wait_ms <= 12), "{waits_ms:?}");
    }

    #[test]
    fn the_agent_stays_awake_for_rare_frames_and_for_a_link_that_is_out_of_step() {
        assert_eq!(waits_ms((5..10).map(|beat| 200 * beat), &[]), [0; 5]);
        assert_eq!(waits_ms((5..10).map(|beat| 100 * beat), &[BEAT]), [0; 5]);
    }
}
