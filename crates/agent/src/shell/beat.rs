//! When a link's messages leave.
//!
//! A coordinator sends a host one frame in each *beat*, and a frame costs both ends more than the messages in it. So
//! while frames keep coming, the agent's own news waits for the next and leaves with its answer.

use backtrail_wire::link::ToCoordinator;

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
}
