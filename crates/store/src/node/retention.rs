//! The retention of a node that was given none. A default must never outvote what the cluster was told, so the layout
//! keeps the last retention that the nodes agreed on.

use std::time::Duration;

use super::Context;
use crate::layout::{Layout, Standing};

/// For a cluster that was never told a retention.
const DEFAULT: Duration = Duration::from_secs(72 * 3600);

impl Context {
    /// This node's opinion: its own setting, or else the longest of the cluster's and of the other members' settings.
    pub fn retention(&self) -> Duration {
        self.given_retention.unwrap_or_else(|| {
            let layout = self.view.layout();
            let recorded = layout.as_ref().and_then(|layout| layout.retention).unwrap_or(DEFAULT);
            layout.iter().flat_map(|layout| self.given_retentions(layout)).fold(recorded, Duration::max)
        })
    }

    /// Of the members that answer and were given one.
    fn given_retentions(&self, layout: &Layout) -> impl Iterator<Item = Duration> {
        layout.active().filter_map(|address| self.view.peer(address).fresh()?.given_retention)
    }

    /// The record becomes shorter only when a majority of all the members was given that much or less.
    pub(super) fn retention_to_record(&self, layout: &Layout) -> Option<Duration> {
        let (agreed, recorded) = (self.poll_clocks().agreement.retention, layout.retention.unwrap_or(DEFAULT));
        let counts = |(node, standing): &(&String, &Standing)| **standing == Standing::Active || layout.is_placed(node);
        let for_less = self.given_retentions(layout).filter(|given| *given <= agreed).count();
        let is_due =
            agreed > recorded || (agreed < recorded && 2 * for_less > layout.members.iter().filter(counts).count());
        if is_due { Some(agreed) } else { layout.retention }
    }
}
