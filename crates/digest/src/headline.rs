//! Turns a trace's merged digest into its headline.

use std::borrow::Cow;

use backtrail_model::{Class, Gap, GapReason, Headline, RootCause, Site, TriggerNote, Wait};

use crate::cause::Inquiry;
use crate::node::{self, Node, role};
use crate::{Clocks, Digest, Dropped, cover};

/// Where reductions leave own times in doubt, a wait is named only if no other can exceed it by more than this fraction.
const WAIT_SLACK_DIVISOR: u64 = 10;

impl Digest {
    /// The headline, without the counts of spans and hosts, which a digest does not keep.
    pub fn finish(&self, gaps: &[Gap], triggers: &[TriggerNote], clocks: &Clocks) -> Headline {
        let trigger = TriggerNote::main(triggers, gaps);
        let mut digest = Cow::Borrowed(self);
        if !self.is_as_it_seems(clocks) {
            digest.to_mut().set_clocks(clocks, gaps);
            digest.to_mut().fail_crashes(gaps);
        }
        let shared = Self::split_shared_ids(&mut digest);
        let aliases = Self::part_twins(&mut digest);
        Self::align_callees(&mut digest);
        let true_site = |site: Site| {
            let span = aliases.iter().find(|(alias, _)| *alias == site.span).map_or(site.span, |&(_, id)| id);
            Site { span: if shared.contains(&!span) { !span } else { span }, ..site }
        };
        let inquiry = Inquiry { digest: &digest, gaps };
        let nodes = inquiry.nodes();
        let Some(title) = nodes.iter().min_by_key(|node| node.title_rank()) else {
            return trigger.map(without_spans).unwrap_or_default();
        };
        let is_entry = title.parent == 0 || title.is(role::ENTRY) && !has_lost_caller(title, gaps);
        let response_ns = (is_entry && !title.is_running()).then_some(title.duration_ns);
        let own_triggers = triggers.iter().filter(|note| title.is_running() && title.host == note.host);
        let fired_unix_ns =
            own_triggers.map(|note| clocks.common(&title.host, note.unix_us.saturating_mul(1000))).max();
        let (start_unix_ns, duration_ns) = match response_ns {
            Some(_) if title.start_unix_ns != 0 => (title.start_unix_ns, digest.duration_from_entry(title, clocks)),
            _ => extent(nodes, fired_unix_ns),
        };
        // The start is given on the clock of the title's own span.
        let ahead_ns = clocks.ahead_ns(&title.host).filter(|_| start_unix_ns != 0);

        // A request that was slow did not wait for its queue tasks, however long they took.
        let is_task =
            |trigger: &TriggerNote| nodes.iter().any(|node| node.is(role::CONSUMER) && node.has_fired(trigger));
        let omits_tasks =
            !title.is(role::QUEUED) && trigger.is_some_and(|trigger| trigger.class == Class::Slow && !is_task(trigger));
        let has_tasks = nodes.iter().any(|node| node.is(role::CONSUMER));
        let is_for_task =
            |node: &Node| node.is(role::QUEUED) || has_tasks && response_ns.is_some_and(|ns| node.own_ns > ns);
        let waits = nodes.iter().filter(|node| node.own_ns > 0 && !(omits_tasks && is_for_task(node)));
        // The dropped wait may be a task's.
        let wait_ns = if omits_tasks && has_tasks { 0 } else { self.dropped.wait_ns };
        let hung = title.is_running().then(|| hung_visit(nodes, fired_unix_ns)).flatten();
        let longest = longest_wait(waits.chain(&hung), Dropped { wait_ns, ..self.dropped });
        // The wait of a request that is still running may be in a span that has not ended.
        let is_for_wait = !title.is_running() && trigger.is_none_or(|trigger| trigger.class != Class::Error);
        let wait_cause = || longest.filter(|_| is_for_wait).map(|longest| inquiry.wait(longest));
        let cause = inquiry.failure(title, trigger).or_else(wait_cause);
        Headline {
            service: title.service.to_text(),
            operation: title.name.to_text(),
            start_unix_ns: start_unix_ns.saturating_add_signed(ahead_ns.unwrap_or(0)),
            clock_ahead_ns: ahead_ns.map_or(0, |ahead_ns| ahead_ns.saturating_add(clocks.common_ahead_ns)),
            duration_ns,
            response_ns,
            longest_wait: longest.map(|node| Box::new(Wait { site: true_site(node.site()), duration_ns: node.own_ns })),
            wait_excess_ns: longest.map_or(0, |node| self.excess_ns(node)),
            is_cause_approximate: cause.as_ref().is_some_and(|cause| inquiry.may_stop_short(cause)),
            cause: cause.map(|cause| Box::new(RootCause { site: true_site(cause.site), ..cause })),
            ..Headline::default()
        }
    }

    /// How much too long a span's own time may be, given what reductions have forgotten of its children.
    fn excess_ns(&self, wait: &Node) -> u64 {
        // Covers are on their hosts' own clocks, as these nodes still are.
        let is_it = |node: &&Node| node.id == wait.id && node.parent == wait.parent && !node.is_running();
        let least_ns = self.nodes.iter().find(is_it).map_or(wait.own_ns, |span| {
            let (children, covers) = (node::children(&self.nodes, span.id), cover::under(&self.covers, span.id));
            cover::least_own_ns(span, &self.nodes[children], &self.covers[covers]).min(wait.own_ns)
        });
        wait.own_ns - least_ns.saturating_sub(self.dropped.forgotten_ns(wait))
    }

    /// From the entry's start to the end of the latest work.
    ///
    /// An exporter's clock may be minutes off its agent's, so another host's spans are taken to have begun while the entry
    /// ran, and those that fit in the entry to lie inside it. A start is believed only for work that nobody waited
    /// for: a queue task, and on a measured clock, a visit that still runs or whose caller had given up.
    fn duration_from_entry(&self, entry: &Node, clocks: &Clocks) -> u64 {
        let is_measured = |node: &Node| clocks.ahead_ns(&node.host).and(clocks.ahead_ns(&entry.host)).is_some();
        let calls = self.nodes.iter().filter(|node| node.is(role::CLIENT));
        let callees = calls.flat_map(|call| {
            let children = &self.nodes[node::children(&self.nodes, call.id)];
            children.iter().filter(move |callee| self.gave_up_on(call, callee))
        });
        let running = self.nodes.iter().filter(|node| node.is_running() && node.duration_ns > 0);
        let unawaited = callees.chain(running).filter(|visit| is_measured(visit));
        let believed_ns = |node: &Node| node.end_unix_ns().saturating_sub(entry.start_unix_ns);
        let end = |node: &Node| {
            let offset_ns = node.start_unix_ns.saturating_sub(entry.start_unix_ns);
            match node {
                _ if node.host == entry.host => believed_ns(node),
                _ if node.is(role::QUEUED) => offset_ns.saturating_add(node.duration_ns),
                _ if node.duration_ns > entry.duration_ns => {
                    offset_ns.min(entry.duration_ns).saturating_add(node.duration_ns)
                }
                _ => 0,
            }
        };
        self.nodes.iter().map(end).chain(unawaited.map(believed_ns)).max().unwrap_or(0)
    }

    /// Whether a call ended without this callee's answer. Where nothing says, it did if only the call failed.
    pub(crate) fn gave_up_on(&self, call: &Node, callee: &Node) -> bool {
        match call.failure.as_deref().map(|failure| failure.is_answered) {
            Some(Some(is_answered)) => !is_answered,
            Some(None) if !call.is(role::ANSWERED) && callee.failure.is_none() => true,
            _ => !self.is_answered(call),
        }
    }
}

/// The running visit that began last, which those before it are taken to wait for. Its own time is that for which it has
/// finished no span.
fn hung_visit(nodes: &[Node], fired_unix_ns: Option<u64>) -> Option<Node> {
    let running = nodes.iter().filter(|node| node.is_running() && node.failure.is_none() && node.start_unix_ns != 0);
    let visit = running.max_by_key(|node| (!node.is(role::CONSUMER), node.start_unix_ns))?;
    let finished = nodes.iter().filter(|node| !node.is_running() && node.is_part_of(visit));
    let since_unix_ns = finished.map(Node::end_unix_ns).fold(visit.start_unix_ns, u64::max);
    let own_ns = visit.end_unix_ns().max(fired_unix_ns.unwrap_or(0)).saturating_sub(since_unix_ns);
    (own_ns > 0).then(|| Node { own_ns, ..visit.clone() })
}

impl Dropped {
    /// The most time that children with no cover left may account for in this span.
    fn forgotten_ns(self, span: &Node) -> u64 {
        self.children_ns.max(if span.is(role::CALLS) { self.callee_ns } else { 0 })
    }
}

/// The node with the most own time, unless what was dropped may well change the answer.
fn longest_wait<'a>(waits: impl Iterator<Item = &'a Node> + Clone, dropped: Dropped) -> Option<&'a Node> {
    let longest = waits.clone().max_by_key(|node| node.own_ns)?;
    let least_ns = longest.own_ns.saturating_sub(dropped.forgotten_ns(longest));
    let rivals = waits.filter(|node| !std::ptr::eq(*node, longest));
    let rival_ns = rivals.map(|node| node.own_ns).fold(dropped.wait_ns, u64::max);
    (least_ns >= rival_ns - rival_ns / WAIT_SLACK_DIVISOR).then_some(longest)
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
    let is_elsewhere = |gap: &Gap| gap.parent_span == 0 && !title.host.is(&gap.host);
    gaps.iter().any(|gap| gap.reason != GapReason::Unverified && is_elsewhere(gap))
}

/// The start and length of the time that the nodes and triggers cover. With no entry there is no clock to prefer.
fn extent(nodes: &[Node], fired_unix_ns: Option<u64>) -> (u64, u64) {
    let timed = nodes.iter().filter(|node| node.start_unix_ns != 0);
    let Some(start) = timed.clone().map(|node| node.start_unix_ns).min() else { return (0, 0) };
    let ends = timed.map(Node::end_unix_ns).chain(fired_unix_ns);
    (start, ends.max().unwrap_or(start) - start)
}
