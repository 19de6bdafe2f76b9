//! Why a trace is not stored yet, for an operator.

use backtrail_model::{Class, Gap, Text};
use serde::Serialize;

use super::Common;
use super::collection::{Collection, Phase};
use super::reasons::Reasons;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Progress {
    /// `queued`, `reading_store`, `pulling`, `calling_roll`, `waiting` or `committing`.
    pub state: &'static str,
    pub class: Class,
    pub since_trigger_ms: u64,
    /// The hosts that have been asked, and have yet to send all that they hold.
    pub pulling_from: Vec<Text>,
    /// The gaps that it would have if it were sealed now.
    pub open: Vec<Gap>,
}

impl Collection {
    pub(crate) fn progress(&mut self, common: &Common) -> Progress {
        let round = self.last_round(common);
        let state = match self.phase {
            Phase::Reading => "reading_store",
            Phase::Sealing => "committing",
            Phase::Collecting if self.was_pulling => "pulling",
            Phase::Collecting if self.round.is_some() && round.is_none_or(|round| !round.is_settled) => "calling_roll",
            Phase::Collecting => "waiting",
        };
        self.weigh();
        let roll = round.and_then(|round| round.tally.as_deref());
        let verdict = self.judge(roll, common);
        let reasons = Reasons::new(self, &verdict, roll, common);
        let owing = self.walk.iter().filter(|stream| stream.owes());
        Progress {
            state,
            class: self.triggers.class,
            since_trigger_ms: ((common.now - self.fired_at) / 1000) as u64,
            pulling_from: owing.map(|stream| common.fleet[stream.host].info.name.clone()).collect(),
            open: super::listing::gaps(&reasons.findings(), self.stored_gaps(), &common.fleet),
        }
    }
}
