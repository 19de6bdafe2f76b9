//! Turns a trace's merged digest into its headline.

use backtrail_model::{Class, Gap, GapReason, Headline, TriggerNote, Wait};

use crate::Digest;
use crate::cause::Inquiry;
use crate::node::{Node, role};

impl Digest {
    /// The headline, without the counts of spans and hosts, which a digest does not keep.
    pub fn finish(&self, gaps: &[Gap], triggers: &[TriggerNote]) -> Headline {
        let trigger = TriggerNote::main(triggers);
        let digest = self.with_crashes(gaps);
        let inquiry = Inquiry { digest: &digest, gaps };
        let nodes = inquiry.nodes();
        let Some(title) = nodes.iter().min_by_key(|node| node.title_rank()) else {
            return trigger.map(without_spans).unwrap_or_default();
        };
        let is_entry = title.parent == 0 || title.is(role::ENTRY) && !has_lost_caller(title, gaps);
        let response_ns = (is_entry && !title.is_running()).then_some(title.duration_ns);
        let (start_unix_ns, duration_ns) = match response_ns {
            Some(_) if title.start_unix_ns != 0 => (title.start_unix_ns, duration_from_entry(title, nodes)),
            _ => extent(nodes, triggers.iter().filter(|note| title.is_running() && note.host == title.host)),
        };

        // A request that was slow did not wait for its queue tasks, however long they took.
        let is_task =
            |trigger: &TriggerNote| nodes.iter().any(|node| node.is(role::CONSUMER) && node.has_fired(trigger));
        let omits_tasks =
            !title.is(role::QUEUED) && trigger.is_some_and(|trigger| trigger.class == Class::Slow && !is_task(trigger));
        let has_tasks = nodes.iter().any(|node| node.is(role::CONSUMER));
        let is_for_task =
            |node: &Node| node.is(role::QUEUED) || has_tasks && response_ns.is_some_and(|ns| node.own_ns > ns);
        let waits = nodes.iter().filter(|node| node.own_ns > 0 && !(omits_tasks && is_for_task(node)));
        let longest = waits.max_by_key(|node| node.own_ns);
        // The wait of a request that is still running may be in a span that has not ended.
        let is_for_wait = !title.is_running() && trigger.is_none_or(|trigger| trigger.class != Class::Error);
        let wait_cause = || longest.filter(|_| is_for_wait).map(|longest| inquiry.wait(longest));
        Headline {
            service: title.service.clone(),
            operation: title.name.clone(),
            start_unix_ns,
            duration_ns,
            response_ns,
            longest_wait: longest.map(|node| Box::new(Wait { site: node.site(), duration_ns: node.own_ns })),
            cause: inquiry.failure(title, trigger).or_else(wait_cause).map(Box::new),
            ..Headline::default()
        }
    }
}

fn without_spans(trigger: &TriggerNote) -> Headline {
    Headline {
        service: trigger.cause.service.clone(),
        operation: trigger.cause.operation.clone(),
        start_unix_ns: trigger.unix_us.saturating_mul(1000),
        ..Headline::default()
    }
}

/// A stock SDK's server span looks like an entry even when its caller's host is missing.
fn has_lost_caller(title: &Node, gaps: &[Gap]) -> bool {
    let is_elsewhere = |gap: &Gap| gap.parent_span == 0 && gap.host.as_ref() != Some(&title.host);
    gaps.iter().any(|gap| gap.reason != GapReason::Unverified && is_elsewhere(gap))
}

/// From the entry's start to the end of the latest work.
///
/// Another host's clock may be minutes off, so its spans are taken to have begun while the entry ran, and those that
/// fit in the entry to lie inside it. Only a queue task's start is believed, since a message may wait for any time.
fn duration_from_entry(entry: &Node, nodes: &[Node]) -> u64 {
    let end = |node: &Node| {
        let offset_ns = node.start_unix_ns.saturating_sub(entry.start_unix_ns);
        match node {
            _ if node.host == entry.host => node.end_unix_ns().saturating_sub(entry.start_unix_ns),
            _ if node.is(role::QUEUED) => offset_ns.saturating_add(node.duration_ns),
            _ if node.duration_ns > entry.duration_ns => {
                offset_ns.min(entry.duration_ns).saturating_add(node.duration_ns)
            }
            _ => 0,
        }
    };
    nodes.iter().map(end).max().unwrap_or(0)
}

/// The start and length of the time that the nodes and triggers cover. With no entry there is no clock to prefer.
fn extent<'a>(nodes: &[Node], triggers: impl Iterator<Item = &'a TriggerNote>) -> (u64, u64) {
    let timed = nodes.iter().filter(|node| node.start_unix_ns != 0);
    let Some(start) = timed.clone().map(|node| node.start_unix_ns).min() else { return (0, 0) };
    let ends = timed.map(Node::end_unix_ns).chain(triggers.map(|trigger| trigger.unix_us.saturating_mul(1000)));
    (start, ends.max().unwrap_or(start) - start)
}
