//! Where a trace's time went, from its trigger to the commit of its first revision.

use super::dates::Dates;
use crate::time::{Instant, Micros};

/// The length of each stage. They follow one another, so their sum is the whole wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stages(pub [Micros; Self::NAMES.len()]);

impl Stages {
    /// Until the trace's turn came, until its facts last changed, until its seal left its part, and until the store answered.
    pub(crate) const NAMES: [&str; 4] = ["queue", "pull", "proof", "commit"];

    pub(super) fn new(dates: &Dates, sent_at: Instant, committed_at: Instant) -> Self {
        let mut from = dates.fired_at;
        Self([dates.started_at, dates.changed_at.min(sent_at), sent_at, committed_at].map(|end| {
            let end = end.max(from);
            end - std::mem::replace(&mut from, end)
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;

    #[test]
    fn the_stages_add_up_to_the_whole_wait_whenever_the_facts_last_changed() {
        let at = |ms| Instant(0) + millis(ms);
        for (changed_ms, lengths) in
            [(400, [100, 300, 5600, 200]), (50, [100, 0, 5900, 200]), (6100, [100, 5900, 0, 200])]
        {
            let dates = Dates::new(at(0), at(changed_ms), at(100));
            assert_eq!(Stages::new(&dates, at(6000), at(6200)), Stages(lengths.map(millis)));
        }
    }
}
