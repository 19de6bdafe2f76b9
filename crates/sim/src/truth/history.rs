//! What happened to one node, and when.

use backtrail_model::Epoch;

use crate::agenda::{NEVER, Time};

/// Closed intervals of time, which may overlap.
#[derive(Clone, Default)]
pub struct Periods(Vec<(Time, Time)>);

impl Periods {
    pub fn add(&mut self, from: Time, to: Time) {
        self.0.push((from, to));
    }

    pub fn touch(&self, from: Time, to: Time) -> bool {
        self.last_end(from, to).is_some()
    }

    /// The earliest start among the periods that contain the moment.
    pub fn start_around(&self, at: Time) -> Option<Time> {
        self.0.iter().filter(|&&(start, end)| (start..=end).contains(&at)).map(|&(start, _)| start).min()
    }

    /// The latest end among the periods that overlap `from..=to`.
    pub fn last_end(&self, from: Time, to: Time) -> Option<Time> {
        self.0.iter().filter(|&&(start, end)| start <= to && end >= from).map(|&(_, end)| end).max()
    }
}

#[derive(Default)]
pub struct HostHistory {
    /// Its agent was down, paused, cut off, slow or behind a bad link.
    pub troubled: Periods,
    /// Its agent was down, paused or cut off, so that no coordinator could hear it at all.
    pub mute: Periods,
    /// By coordinator: that one link was blocked or broken.
    pub links: Vec<Periods>,
    pub epoch: Epoch,
    /// When the store's roster first listed it.
    pub joined: Option<Time>,
    /// When it said that it was leaving for good.
    pub left: Option<Time>,
    /// When its pool vanished.
    pub pool_losses: Vec<Time>,
    /// From each loss of a pool to the making of the next.
    pub poolless: Periods,
    /// When its agent read in a ring that records had been dropped. The ring does not say when.
    pub drops_noticed: Periods,
    /// Those of them whose traces the agent did not learn or may have forgotten, or that came before its last start.
    pub unnamed_drops: Periods,
    /// When it told a coordinator that most of its room for pins was taken.
    pub short_of_pins: Periods,
    /// `(at, through)`, in order: at that time the pool had evicted records that arrived up to `through`.
    pub evictions: Vec<(Time, Time)>,
    /// `(process, at)`: when each process that exports over OTLP first reached the agent.
    pub contacts: Vec<(u64, Time)>,
}

impl HostHistory {
    pub fn lost_pool(&self, from: Time, to: Time) -> bool {
        self.pool_losses.iter().any(|at| (from..=to).contains(at))
    }

    /// Whether by time `at` the pool had evicted any record that arrived at `since` or later.
    pub fn has_evicted(&self, since: Time, at: Time) -> bool {
        let known = &self.evictions[..self.evictions.partition_point(|&(when, _)| when <= at)];
        known.last().is_some_and(|&(_, through)| through >= since)
    }

    pub fn first_contact(&self, process: u64) -> Time {
        self.contacts.iter().find(|&&(who, _)| who == process).map_or(NEVER, |&(_, at)| at)
    }

    pub fn has_exporter(&self, at: Time) -> bool {
        self.contacts.first().is_some_and(|&(_, first)| first <= at)
    }

    /// Whether anything came between the host and this coordinator.
    pub fn was_cut_from(&self, coordinator: usize, from: Time, to: Time) -> bool {
        self.troubled.touch(from, to) || self.links[coordinator].touch(from, to)
    }

    /// Whether anything came between the host and any coordinator.
    pub fn was_troubled(&self, from: Time, to: Time) -> bool {
        (0..self.links.len()).any(|coordinator| self.was_cut_from(coordinator, from, to))
    }
}
