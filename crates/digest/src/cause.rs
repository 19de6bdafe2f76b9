//! Follows a failure down from the request to where it began.

use backtrail_model::conceal::plainest;
use backtrail_model::{Basis, Class, Gap, GapReason, RootCause, Site, Text, TriggerNote};

use crate::node::{self, Failure, Node, role};
use crate::{Call, Digest};

/// The label that an agent's `crash` trigger has too.
const DIED: &str = "the process died";
/// A span that ends sooner than this after its child's failure may only have been wrapping or logging that failure.
const UNWINDING_NS: u64 = 10_000_000;
/// A span that starts no other work can still take this long to pass a failure on, as when it formats a stack or logs.
const IDLE_UNWINDING_NS: u64 = 250_000_000;
/// A call is followed through this many proxies' spans.
const MOST_PROXIES: usize = 8;
/// With these codes a server says that its upstream has failed.
const GATEWAY_ERRORS: [&str; 2] = ["HTTP 502", "HTTP 504"];
/// An error with one of these in its name, such as `HTTPError` or `FeignException`, reports a call that failed.
const WORDS_OF_CALLS: [&str; 12] = [
    "http",
    "rpc",
    "status",
    "response",
    "upstream",
    "gateway",
    "unavailable",
    "restclient",
    "webclient",
    "feign",
    "axios",
    "fetch",
];
/// The steps of making a connection that Node's and Go's instrumentations record under a call. Their failure is the callee's.
const CONNECTING: [&str; 8] =
    ["dns.lookup", "ipc.connect", "tcp.connect", "tls.connect", "http.getconn", "http.dns", "http.connect", "http.tls"];

impl Digest {
    /// Counts the visits that crashed as failed.
    pub(crate) fn fail_crashes(&mut self, gaps: &[Gap]) {
        for node in self.nodes.iter_mut().filter(|node| node.is_running()) {
            if gaps.iter().any(|gap| gap.reason == GapReason::Crashed && node.host.is(&gap.host)) {
                let failure = Failure { label: DIED.into(), callee: Text::default(), is_answered: None };
                node.failure = Some(failure.into());
            }
        }
    }
}

/// A call that a span gave up as it failed.
struct Abandoned {
    callee: Site,
    /// False if the span may as well have failed for another reason, and so cut the call short.
    explains_failure: bool,
}

pub struct Inquiry<'a> {
    /// [With its crashes](Digest::fail_crashes).
    pub digest: &'a Digest,
    pub gaps: &'a [Gap],
}

impl<'a> Inquiry<'a> {
    pub fn nodes(&self) -> &'a [Node] {
        &self.digest.nodes
    }

    /// The origin of the failure that the trace was kept for, if there is one.
    pub fn failure(&self, title: &'a Node, trigger: Option<&TriggerNote>) -> Option<RootCause> {
        let mut origin = self.deciding_try(self.flagged_failure(title, trigger)?);
        // Spans may name each other as parents, so the walk is bounded.
        for _ in self.nodes() {
            let next = failed_child(self.nodes(), origin).or_else(|| self.failed_dependency(origin));
            let Some(next) = next.or_else(|| self.failure_beyond_gap(origin)) else { break };
            if CONNECTING.map(str::as_bytes).contains(&next.name.as_bytes()) && self.missing_callee(origin).is_some() {
                break;
            }
            origin = next;
        }
        let error = origin.failure.as_ref()?.label.clone();
        let abandoned = || self.abandoned_callee(origin).filter(|abandoned| abandoned.explains_failure);
        let (basis, site) = match self.missing_callee(origin) {
            Some(site) if self.has_had_answer(origin) => (Basis::Failure, site),
            Some(site) => (Basis::Missing, site),
            None if origin.is_running() => {
                // A visit that crashed has no span, so its caller's is the one to look at.
                let caller = self.nodes().iter().find(|node| node.id == origin.parent);
                (Basis::Missing, Site { span: caller.map_or(0, |caller| caller.id), ..origin.site() })
            }
            None => match abandoned().map(|it| it.callee).or_else(|| self.outlasting_upstream(origin)) {
                Some(site) => (Basis::Missing, site),
                None => (Basis::Failure, origin.site()),
            },
        };
        Some(RootCause { basis, site, error })
    }

    /// A queue's tries of a job are decided between like any other retries.
    fn deciding_try(&self, failed: &'a Node) -> &'a Node {
        let is_try = |node: &&Node| {
            node.is(role::CONSUMER)
                && node.failure.is_some()
                && (&node.service, &node.name) == (&failed.service, &failed.name)
        };
        is_try(&failed).then(|| decisive(self.nodes().iter().filter(is_try))).flatten().unwrap_or(failed)
    }

    /// Whether a call was answered with an error by a service that has no span here, and may have lost it without a trace.
    fn may_lack_answerer(&self, call: &Node) -> bool {
        call.failure.as_ref().is_some_and(|failure| failure.is_answered == Some(true))
            && !self.nodes()[node::children(self.nodes(), call.id)].iter().any(|child| child.is(role::TOP))
            && self
                .gaps
                .iter()
                .any(|gap| gap.reason == GapReason::Unverified && [0, call.id].contains(&gap.parent_span))
    }

    /// Whether the failure may have begun below this cause: in a callee that a reduction has dropped or a stock SDK has not sent,
    /// in one that the span gave up on, in one whose failure it seemed to have caught, or in an upstream that only its code tells of. Spans do not say
    /// what was caught.
    pub fn may_stop_short(&self, cause: &RootCause) -> bool {
        let nodes = self.nodes();
        let span = (cause.basis == Basis::Failure).then(|| nodes.iter().find(|node| node.id == cause.site.span));
        let Some(span) = span.flatten() else { return false };
        let is_call = |node: &Node| node.is(role::CLIENT | role::CALLS);
        let began_in_call = |child: &'a Node| {
            std::iter::successors(Some(child), |parent| failed_child(nodes, parent)).take(nodes.len()).any(is_call)
        };
        is_call(span) && self.digest.may_lack_callee()
            || cause.site.service == span.service.to_text() && self.may_lack_answerer(span)
            || span.blames_upstream()
            || self.failed_calls(span).next().is_some()
            || failed_children(nodes, span).any(began_in_call)
            || self.abandoned_callee(span).is_some()
    }

    /// The cause of a trace that was only slow: the span with the longest wait, or its callee if that gave no answer or no spans.
    pub fn wait(&self, longest: &Node) -> RootCause {
        let callee = self.missing_callee(longest);
        let basis = if callee.is_none() || self.has_had_answer(longest) { Basis::Wait } else { Basis::Missing };
        RootCause { basis, site: callee.unwrap_or_else(|| longest.site()), error: Text::default() }
    }

    /// Whether a status or a reply shows that the callee answered, whatever became of its spans.
    fn has_had_answer(&self, call: &Node) -> bool {
        call.failure.as_ref().map_or_else(|| self.digest.is_answered(call), |failure| failure.is_answered == Some(true))
    }

    /// The request's own failure, or else the one that fired the trigger, or else that of any visit. A request that
    /// was kept for being slow, and succeeded, has handled every failure below it.
    fn flagged_failure(&self, title: &'a Node, trigger: Option<&TriggerNote>) -> Option<&'a Node> {
        if title.failure.is_some() {
            // A client may use one trace ID for several requests, and the trace is listed at the time of the last.
            let is_request =
                |node: &&Node| node.is(role::ENTRY) && !node.is(role::CONSUMER) && node.parent == title.parent;
            return self
                .nodes()
                .iter()
                .filter(is_request)
                .filter(|node| node.failure.is_some())
                .max_by_key(|node| node.start_unix_ns)
                .or(Some(title));
        }
        let class = trigger.map_or(Class::Manual, |trigger| trigger.class);
        let is_handled = |node: &Node| !node.is(role::CONSUMER) && title.parent == 0 && !title.is_running();
        let rank = |node: &&Node| {
            let has_fired = trigger.is_some_and(|trigger| node.has_fired(trigger));
            let counts = match class {
                Class::Error => has_fired || node.is(role::TOP),
                Class::Manual => node.is(role::TOP) && !is_handled(node),
                Class::Slow => node.is_running(),
            };
            (counts && node.failure.is_some()).then_some((has_fired, node.duration_ns))
        };
        self.nodes().iter().filter(|node| rank(node).is_some()).max_by_key(rank)
    }

    /// The calls to other services that failed in a visit which gives no more than a status code.
    fn failed_calls(&self, visit: &Node) -> impl Iterator<Item = &'a Node> + Clone {
        let is_bare = visit.failure.as_ref().is_some_and(|failure| failure.is_bare());
        let nodes = if is_bare && visit.is(role::TOP) && !visit.is_running() { self.nodes() } else { &[] };
        nodes.iter().filter(move |span| {
            span.failure.is_some()
                && span.is(role::CALLS)
                && !span.is(role::TOP)
                && span.is_part_of(visit)
                && (failed_child(nodes, span).is_some() || self.missing_callee(span).is_some())
        })
    }

    /// Many frameworks put spans that never fail between a server span and its work. So a visit that gives only a status
    /// code is explained by a failure in its second half: that of a call to another service, or else of a span whose
    /// parent took over half of the visit, as a framework's does. A gateway's error is explained by its last call at any time.
    fn failed_dependency(&self, visit: &Node) -> Option<&'a Node> {
        if !visit.failure.as_ref()?.is_bare() || !visit.is(role::TOP) || visit.is_running() {
            return None;
        }
        let nodes = self.nodes();
        let middle_unix_ns = visit.end_unix_ns() - visit.duration_ns / 2;
        let is_framework = |span: &Node| {
            span.failure.is_none()
                && !span.is(role::TOP | role::CALLS)
                && span.is_part_of(visit)
                && span.duration_ns > visit.duration_ns / 2
        };
        let failures = nodes.iter().filter(|span| {
            span.failure.is_some()
                && !span.is(role::TOP)
                && span.is_part_of(visit)
                && span.end_unix_ns() >= middle_unix_ns
        });
        let blames_upstream = visit.blames_upstream();
        let is_last = |call: &Node| {
            !nodes.iter().any(|it| it.is(role::CALLS) && it.is_part_of(visit) && it.start_unix_ns >= call.end_unix_ns())
        };
        let is_late = |call: &&Node| call.end_unix_ns() >= middle_unix_ns || blames_upstream && is_last(call);
        decisive(self.failed_calls(visit).filter(is_late))
            .or_else(|| {
                let local = failures.filter(|span| nodes.iter().any(|up| up.id == span.parent && is_framework(up)));
                let query = decisive(local.clone().filter(|span| span.is(role::CALLS)));
                // It may be the handler's span, which has failed for the query's reason or for one of its own.
                let other = decisive(local.filter(|span| !span.is(role::CALLS)));
                query.filter(|query| other.is_none_or(|other| passes_up(nodes, query, other))).or(other)
            })
            .or_else(|| self.last_exception(visit))
    }

    /// Writing the answer can be most of a quick visit. So a visit's own code that failed is the cause, too, if the span above it
    /// covers all of the visit but for its unwinding, and no work began afterwards.
    fn last_exception(&self, visit: &Node) -> Option<&'a Node> {
        let inner = self.nodes().iter().filter(|span| !span.is(role::TOP) && span.is_part_of(visit));
        let is_framework = |span: &Node| {
            span.failure.is_none()
                && !span.is(role::CALLS)
                && span.duration_ns.saturating_add(UNWINDING_NS) > visit.duration_ns
        };
        let thrown =
            inner.clone().filter(|span| span.failure.as_ref().is_some_and(|it| !it.is_bare()) && !span.is(role::CALLS));
        let last = decisive(thrown.filter(|span| inner.clone().any(|up| up.id == span.parent && is_framework(up))))?;
        let is_last = visit.end_unix_ns().saturating_sub(last.end_unix_ns()) < UNWINDING_NS
            && inner.clone().all(|span| span.start_unix_ns < last.end_unix_ns());
        is_last.then_some(last)
    }

    /// The visit that a gateway gave up on, if the gateway has no span for its call, as nginx has none.
    fn outlasting_upstream(&self, gateway: &Node) -> Option<Site> {
        let children = self.nodes()[node::children(self.nodes(), gateway.id)].iter();
        let upstreams = children.filter(|it| it.is(role::TOP) && it.is_awaited() && !it.shares_process_with(gateway));
        let mut outlasting = upstreams.filter(|it| it.is_running() || it.duration_ns > gateway.duration_ns);
        outlasting.next().filter(|_| gateway.blames_upstream()).map(|it| Site { span: gateway.id, ..it.site() })
    }

    /// A callee that answered with an error was running, though its spans are lost. If a visit with no known parent
    /// failed during the call, the failure most likely came from there, through the callee.
    fn failure_beyond_gap(&self, call: &Node) -> Option<&'a Node> {
        let was_answered = call.failure.as_ref()?.is_answered == Some(true);
        let is_lost =
            |gap: &Gap| gap.parent_span == call.id && !matches!(gap.reason, GapReason::Running | GapReason::Unverified);
        let is_beyond = |visit: &&Node| {
            visit.failure.is_some()
                && visit.is(role::TOP)
                && !visit.is(role::PLACED | role::CONSUMER)
                && visit.start_unix_ns > call.start_unix_ns
                && visit.end_unix_ns() <= call.end_unix_ns()
        };
        decisive(self.nodes().iter().filter(is_beyond)).filter(|_| was_answered && self.gaps.iter().any(is_lost))
    }

    /// The service that a span was still waiting for when it failed. A timeout that cancels a call leaves no error on the
    /// call's span, so this looks for an unanswered call that ended in the span's last tenth. After a timeout, unwinding may
    /// take as long as the call. The loser of a hedge is no such call: its caller had an answer, and failed for another reason.
    ///
    /// The call explains the failure if it took half of the span's time, counted from its first try and less any other work.
    /// A quarter is enough if
    /// the span's error gives no reason of its own. A call that merely lacks a status explains only a timeout.
    fn abandoned_callee(&self, failed: &Node) -> Option<Abandoned> {
        let failure = failed.failure.as_deref()?;
        let is_timeout = || RootCause::names_timeout(&failure.label);
        // A sidecar's call cannot be told from a visit by its own span.
        let is_inner = |call: &Node| !call.is(role::TOP) || call.is(role::CLIENT) && call.parent == failed.id;
        let is_call = |call: &&Node| call.is(role::CALLS) && is_inner(call) && call.is_part_of(failed);
        let was_outrun =
            |call: &Node| self.nodes().iter().any(|twin| twin.may_have_outrun(call) && self.digest.is_answered(twin));
        let without_status = |call: &Node| {
            let callees = &self.nodes()[node::children(self.nodes(), call.id)];
            let has_ended = |it: &Node| !it.is_running() && it.failure.is_none() && it.duration_ns < call.duration_ns;
            self.digest.unanswered(call).next().filter(|_| !callees.iter().any(has_ended))?;
            self.callee(call, None)
        };
        let calls = self.nodes().iter().filter(is_call);
        let calls = calls.filter_map(|call| Some((call, self.missing_callee(call).or_else(|| without_status(call))?)));
        let given_up = Vec::from_iter(calls.filter(|(call, _)| !self.has_had_answer(call) && !was_outrun(call)));
        let was_last = |(call, _): &&(&Node, Site)| {
            let after_ns = failed.end_unix_ns().saturating_sub(call.end_unix_ns());
            after_ns <= failed.duration_ns / 10 || after_ns <= call.duration_ns.min(IDLE_UNWINDING_NS) && is_timeout()
        };
        let waited_ns = |(call, callee): &&(&Node, Site)| {
            let tries = given_up.iter().filter(|(other, its)| other.name == call.name && its.service == callee.service);
            let (first, _) = tries.min_by_key(|(other, _)| other.start_unix_ns)?;
            let is_between = |it: &&Node| {
                it.name != call.name
                    && it.start_unix_ns >= first.end_unix_ns()
                    && it.end_unix_ns() <= call.start_unix_ns
            };
            let other_work = self.nodes()[node::children(self.nodes(), failed.id)].iter().filter(is_between);
            let whole_ns = call.end_unix_ns().saturating_sub(first.start_unix_ns);
            Some(other_work.fold(whole_ns, |left, it| left.saturating_sub(it.duration_ns)).max(call.duration_ns))
        };
        let longest @ (call, callee) = given_up.iter().filter(was_last).max_by_key(waited_ns)?;
        let has_own_reason = !failure.is_bare() && !failure.reports_a_call() && !is_timeout();
        let is_long = waited_ns(&longest)? >= failed.duration_ns / if has_own_reason { 2 } else { 4 };
        Some(Abandoned {
            // The call names the operation, so that an outage is of one kind whether or not the callee got to its requests.
            callee: Site { operation: call.name.to_text(), ..callee.clone() },
            explains_failure: is_long && (is_timeout() || self.missing_callee(call).is_some()),
        })
    }

    /// The service that this span called, if it gave no answer or its spans are lost. The site's span is the caller's.
    fn missing_callee(&self, caller: &Node) -> Option<Site> {
        let is_lost = |gap: &&Gap| !matches!(gap.reason, GapReason::Running | GapReason::Unverified);
        // A host's own losses are also placed under its spans, and say nothing about a callee.
        let gaps =
            self.gaps.iter().filter(is_lost).filter(|gap| gap.reason != GapReason::Evicted || caller.is(role::CLIENT));
        let gap = gaps.filter(|_| !caller.is_running()).find(|gap| gap.parent_span == caller.id);
        let call = self.digest.unanswered(caller).find(|call| call.key != Call::WITHOUT_STATUS);
        let failure = caller.failure.as_deref();
        if gap.is_none() && failure.and_then(|failure| failure.is_answered).unwrap_or(call.is_none()) {
            return None;
        }
        self.callee(caller, gap)
    }

    /// The service that this span called, by the best name that is known.
    fn callee(&self, caller: &Node, gap: Option<&Gap>) -> Option<Site> {
        let (call, failure) = (self.digest.unanswered(caller).max(), caller.failure.as_deref());
        // Only a client span's child is sure to be the visit that it called. One that is a client span too is a proxy's, on the way.
        let next = |call: &Node| {
            let mut children =
                self.nodes()[node::children(self.nodes(), call.id)].iter().filter(|_| call.is(role::CLIENT));
            children
                .clone()
                .find(|child| child.is(role::TOP))
                .or_else(|| children.rfind(|child| child.is(role::CLIENT)))
        };
        let mut way = std::iter::successors(next(caller), |hop| next(hop)).take(MOST_PROXIES);
        if let Some(callee) = way.find(|hop| !hop.is(role::CLIENT)) {
            return Some(Site { span: caller.id, ..callee.site() });
        }
        let host = gap.and_then(|gap| gap.host.clone()).unwrap_or_default();
        let names = [call.map(|call| &call.callee), failure.map(|failure| &failure.callee), Some(&host)];
        let service = plainest(names.into_iter().flatten())?.clone();
        Some(Site { service, operation: caller.name.to_text(), host, span: caller.id })
    }
}

impl Node {
    pub fn has_fired(&self, trigger: &TriggerNote) -> bool {
        self.service == trigger.cause.service && self.name == trigger.cause.operation
    }

    /// Whether it is a request whose code says that a server beyond it has failed.
    fn blames_upstream(&self) -> bool {
        // A gateway's only span may be a client span.
        let is_request = self.is(role::TOP) || self.is(role::CLIENT) && !self.is(role::PLACED);
        is_request && self.failure.as_ref().is_some_and(|it| GATEWAY_ERRORS.contains(&it.label.as_str()))
    }

    /// Whether it undoes a transaction, which is part of passing a failure on.
    pub fn is_rollback(&self) -> bool {
        !self.is(role::TOP) && mentions(self.name.as_bytes(), "rollback")
    }
}

impl Failure {
    /// Whether it gives no more than a status code.
    fn is_bare(&self) -> bool {
        self.label.is_empty() || self.label.starts_with("HTTP ") || self.label.starts_with("gRPC ")
    }

    fn reports_a_call(&self) -> bool {
        WORDS_OF_CALLS.into_iter().any(|word| mentions(self.label.as_bytes(), word))
    }
}

fn mentions(text: &[u8], word: &str) -> bool {
    text.windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
}

/// The children whose failures reached their parent. A consumer's never does.
fn failed_children<'a>(nodes: &'a [Node], parent: &Node) -> impl Iterator<Item = &'a Node> + Clone {
    let children = nodes[node::children(nodes, parent.id)].iter();
    children.filter(|child| child.failure.is_some() && child.is_awaited() && is_in_time(child, parent))
}

/// The child whose failure became its parent's.
pub fn failed_child<'a>(nodes: &'a [Node], parent: &Node) -> Option<&'a Node> {
    let failed = failed_children(nodes, parent);
    let (child, last) = (decisive(failed.clone())?, failed.max_by_key(|child| child.end_unix_ns())?);
    (passes_up(nodes, child, parent) || passes_up(nodes, last, parent)).then_some(child)
}

/// A failure that came after its caller had given up did not reach that caller.
fn is_in_time(child: &Node, parent: &Node) -> bool {
    let gave_up = parent.failure.as_ref().is_some_and(|failure| failure.is_answered == Some(false));
    // Clocks may disagree, so they count only after a timeout, which a failure that came in time would have prevented.
    let timed_out = || parent.failure.as_ref().is_some_and(|failure| RootCause::names_timeout(&failure.label));
    let ended_later = child.is(role::TOP) && !child.is_running() && child.end_unix_ns() > parent.end_unix_ns();
    !gave_up || child.duration_ns <= parent.duration_ns && !(ended_later && timed_out())
}

/// Whether a failed span may owe its failure to this one below it. It does not if it names another error, and went on
/// for over half of its time after the child, and the work that ran beside the child, had ended. Most of that time
/// must have gone into other spans, or else it must be too long for unwinding. Time in a rollback does not count.
pub fn passes_up(nodes: &[Node], child: &Node, parent: &Node) -> bool {
    let (Some(thrown), Some(own)) = (&child.failure, &parent.failure) else { return false };
    let may_have_caught =
        !own.is_bare() && own.label != thrown.label && !parent.is(role::CLIENT) && child.shares_process_with(parent);
    let went_on = || {
        let ended_unix_ns = outlasting_sibling(nodes, child).unwrap_or(child).end_unix_ns();
        let later = nodes[node::children(nodes, parent.id)].iter().filter(|it| it.end_unix_ns() > ended_unix_ns);
        let rollback_ns = later.filter(|it| it.is_rollback()).map(|it| it.duration_ns).max().unwrap_or(0);
        let after_ns = parent.end_unix_ns().saturating_sub(ended_unix_ns).saturating_sub(rollback_ns);
        // The parent's own time outlives the children that a reduction drops. Some of it may lie before the child.
        let idle_ns = parent.own_ns;
        let longest_unwinding_ns = if idle_ns < after_ns / 2 { UNWINDING_NS } else { IDLE_UNWINDING_NS };
        after_ns > longest_unwinding_ns.max(parent.duration_ns / 2)
    };
    let reports_it = || child.is(role::CLIENT | role::CALLS) && own.reports_a_call();
    is_in_time(child, parent) && (!may_have_caught || child.is_running() || !went_on() || reports_it())
}

/// The last to end of the siblings that were running when this span ended.
pub fn outlasting_sibling<'a>(nodes: &'a [Node], span: &Node) -> Option<&'a Node> {
    let end_unix_ns = span.end_unix_ns();
    let outlasts =
        |other: &&Node| other.is_awaited() && other.start_unix_ns < end_unix_ns && other.end_unix_ns() > end_unix_ns;
    nodes[node::children(nodes, span.parent)].iter().filter(outlasts).max_by_key(|other| other.end_unix_ns())
}

/// Of failures in turn, such as retries, the last one decides. Of failures that ran side by side the first to end
/// decides, since the others are usually cancelled because of it.
pub fn decisive<'a>(failures: impl Iterator<Item = &'a Node> + Clone) -> Option<&'a Node> {
    // A visit that crashed has no end, and nothing else in its parent can have been later.
    let last = failures.clone().max_by_key(|node| (node.is_running(), node.end_unix_ns()))?;
    let beside = failures.filter(|node| !last.is_running() && node.end_unix_ns() > last.start_unix_ns);
    Some(beside.min_by_key(|node| node.end_unix_ns()).unwrap_or(last))
}
