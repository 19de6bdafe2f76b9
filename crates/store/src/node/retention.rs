//! The retention of a node that was given none. A default must never outvote what the cluster was told, so the layout
//! keeps the last retention that the nodes agreed on.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Context;
use crate::agreement::Opinion;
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

    pub(super) fn retention_to_record(&self, layout: &Layout) -> Option<Duration> {
        Some(self.poll_clocks().agreement.retention).filter(|agreed| layout.retention.is_some() || *agreed != DEFAULT)
    }
}

/// The recorded retention, unless a majority of all the members wants `median` or less. The median is only of those that
/// answer, so a node that is down could otherwise shorten it.
pub fn least_retention(layout: &Layout, opinions: &BTreeMap<String, Opinion>, median: Duration) -> Option<Duration> {
    let recorded = Some(layout.retention.unwrap_or(DEFAULT)).filter(|recorded| *recorded > median)?;
    let has_say = |(node, standing): &(&String, &Standing)| match standing {
        Standing::Active => true,
        Standing::Lost => layout.is_placed(node) && !layout.is_abandoned(node),
        Standing::Leaving => false,
    };
    let voters = || layout.members.iter().filter(has_say);
    let for_less = voters().filter(|(node, _)| opinions.get(*node).is_some_and(|it| it.retention <= median));
    (2 * for_less.count() <= voters().count()).then_some(recorded)
}
