//! The retention of a node that was given none. A default must never outvote what the cluster was told, so the layout
//! keeps the last retention that the nodes agreed on.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Context;
use crate::agreement::Opinion;
use crate::layout::Layout;

/// For a cluster that was never told a retention.
pub(super) const DEFAULT: Duration = Duration::from_secs(72 * 3600);

impl Context {
    /// This node's opinion: its own setting, or else the longest of the cluster's and of the other members' settings.
    pub fn retention(&self) -> Duration {
        self.given_retention.unwrap_or_else(|| self.inherited_retention())
    }

    /// The opinion of a node that was given none. Its own word does not count, since its layout may be old or missing.
    pub(super) fn inherited_retention(&self) -> Duration {
        let layout = self.view.layout();
        let recorded = layout.as_ref().and_then(|layout| layout.retention).unwrap_or(DEFAULT);
        layout.iter().flat_map(|layout| self.given_retentions(layout)).fold(recorded, Duration::max)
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
    let voters = || layout.members.keys().filter(|node| !layout.is_leaving(node) && !layout.is_abandoned(node));
    let for_less = voters().filter(|node| opinions.get(*node).is_some_and(|it| it.retention <= median));
    (2 * for_less.count() <= voters().count()).then_some(recorded)
}

#[test]
fn a_lost_member_keeps_its_say_until_an_operator_gives_it_up() {
    let (nodes, short) = (["a", "b", "c", "d"].map(String::from), Duration::from_secs(20));
    let mut layout = Layout::founding(&nodes[..3], 1);
    layout.members.insert("d".into(), crate::layout::Standing::Lost);
    let opinion = |retention| Opinion { earliest_us: 0, latest_us: 0, retention };
    let opinions = nodes.into_iter().zip([short, short, DEFAULT].map(opinion)).collect();
    assert_eq!(least_retention(&layout, &opinions, short), Some(DEFAULT));
    for give_up in [Layout::remove, Layout::abandon] {
        let mut layout = layout.clone();
        give_up(&mut layout, "d");
        assert_eq!(least_retention(&layout, &opinions, short), None);
    }
}
