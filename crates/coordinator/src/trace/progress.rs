//! Why a trace is not stored yet, for an operator.

use backtrail_model::{Class, Doubt, Gap, GapReason, Text};
use serde::Serialize;

use super::Common;
use super::collection::{Collection, Phase};
use super::finished::{Finished, Stage};
use super::reasons::Reasons;
use super::timer::Timer;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Progress {
    /// `queued`, `reading_store`, `pulling`, `calling_roll`, `waiting`, `settling` or `committing`.
    pub state: &'static str,
    pub next_timer: Timer,
    pub class: Class,
    pub since_trigger_ms: u64,
    /// The hosts that have been asked, and have yet to send all that they hold.
    pub pulling_from: Vec<Text>,
    /// The gaps that it would have if it were sealed now.
    pub open: Vec<Gap>,
}

impl Collection {
    pub(crate) fn progress(&mut self, common: &Common) -> Progress {
        let round = self.rolls.last_round(common);
        let state = match self.phase {
            Phase::Reading { .. } => "reading_store",
            Phase::Committing(_) => "committing",
            _ if self.schedule.is_pulling => "pulling",
            _ if self.rolls.last.is_some() && round.is_none_or(|round| !round.is_settled) => "calling_roll",
            _ => "waiting",
        };
        self.weigh();
        let roll = round.and_then(|round| round.tally.as_deref());
        let verdict = self.judge(roll, common);
        let reasons = Reasons::new(self, &verdict, roll, common);
        let owing = self.walk.iter().filter(|stream| stream.owes());
        Progress {
            state,
            next_timer: self.schedule.alarm.timer,
            class: self.triggers.class,
            since_trigger_ms: ((common.now - self.dates.fired_at).0 / 1000) as u64,
            pulling_from: owing.map(|stream| common.fleet[stream.host].info.name.clone()).collect(),
            open: super::listing::gaps(&reasons.findings(), self.stored_gaps(), &common.fleet),
        }
    }
}

impl Finished {
    pub(crate) fn progress(&self, common: &Common) -> Progress {
        let (cause, detail) = (Some(Doubt::NoCounts), Text::const_new(Gap::FIRST_EXPORT));
        let first_export = Gap { host: None, reason: GapReason::Unverified, cause, detail, parent_span: 0 };
        let is_owed = !common.settings.export_delay.is_zero() && !self.is_committing();
        let first_export = Some(first_export).filter(|_| is_owed);
        let (state, next_timer) = match self.stage {
            Stage::Waiting => ("settling", Timer::FirstExport),
            Stage::Closing(_) => ("settling", Timer::Deadline),
            Stage::Committing => ("committing", Timer::None),
        };
        Progress {
            state,
            next_timer,
            class: self.seal().class,
            since_trigger_ms: ((common.now - self.dates.fired_at).0 / 1000) as u64,
            pulling_from: Vec::new(),
            open: first_export.into_iter().chain(self.seal().gaps.iter().cloned()).collect(),
        }
    }
}
