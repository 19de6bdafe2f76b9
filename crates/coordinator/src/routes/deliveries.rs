//! Groups a trace's calls with all of their receivers. The proof asks only whether a call has one.

use backtrail_model::HostId;
use backtrail_proof::{Facts, Target, Visit, VisitId};
use smallvec::SmallVec;

use super::stock_calls::{SharedIds, StockCall};

type Few<T> = SmallVec<[T; 24]>;

#[derive(Clone, Copy)]
pub(super) struct Call<'a> {
    span: u64,
    /// `None` for a stock SDK's call.
    number: Option<u32>,
    /// As [`Delivery::caller`].
    caller: (HostId, u64),
    /// `None` where a direct reply names the receiver.
    target: Option<&'a Target>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Receiver {
    pub parent_span: u64,
    /// The parent's call that its trail names.
    number: Option<u32>,
    pub host: HostId,
    /// Its visit or span.
    id: u64,
}

/// One call and its receivers, or several calls of one span whose receivers have no trail to tell them apart.
pub(super) struct Delivery<'a> {
    pub span: u64,
    /// The calling host, and the parent span of its visit.
    pub caller: (HostId, u64),
    pub calls: &'a [Call<'a>],
    pub receivers: &'a [Receiver],
}

impl Delivery<'_> {
    pub fn targets(&self) -> impl Iterator<Item = Option<&Target>> {
        self.calls.iter().map(|call| call.target)
    }

    pub fn is_direct(&self) -> bool {
        self.targets().all(|target| target.is_none())
    }
}

/// Gives every delivery, but a direct one with no second receiver only if it `wants_direct`.
pub(super) fn each(facts: &Facts, stock_calls: &[StockCall], wants_direct: bool, mut take: impl FnMut(Delivery<'_>)) {
    let is_plain_tree = stock_calls.is_empty()
        && facts.visits.len() <= facts.calls.len() + 1
        && facts.calls.iter().all(|call| call.sent.as_ref().is_some_and(|sent| sent.target.is_none()))
        && facts.loose().next().is_none();
    if is_plain_tree && !wants_direct {
        return;
    }
    let mut give = |calls: &[Call<'_>], receivers: &[Receiver]| {
        let delivery = Delivery { span: calls[0].span, caller: calls[0].caller, calls, receivers };
        if wants_direct || !delivery.is_direct() || receivers.len() > calls.len() {
            take(delivery);
        }
    };
    let (receivers, shared) = (receivers(facts), SharedIds::of(facts));
    for siblings in calls(facts, stock_calls).chunk_by(|a, b| a.span == b.span) {
        let Call { span, caller: (caller, _), .. } = siblings[0];
        if let Some(host) = shared.callee(span, caller) {
            give(siblings, &[Receiver { parent_span: span, number: None, host, id: span }]);
            continue;
        }
        let children = run_of(&receivers, siblings[0].span, |it| it.parent_span);
        let with_number = |number| run_of(children, number, |it| it.number);
        let is_told_apart = |call: &Call<'_>| call.number.is_some() && !with_number(call.number).is_empty();
        let rest: SmallVec<[Call<'_>; 4]> = siblings.iter().copied().filter(|call| !is_told_apart(call)).collect();
        if rest.is_empty() && !with_number(None).is_empty() {
            give(siblings, children);
            continue;
        }
        siblings.iter().filter(|call| is_told_apart(call)).for_each(|&call| give(&[call], with_number(call.number)));
        if !rest.is_empty() {
            give(&rest, with_number(None));
        }
    }
}

fn run_of<K: Ord>(sorted: &[Receiver], wanted: K, key: impl Fn(&Receiver) -> K) -> &[Receiver] {
    let from_first = &sorted[sorted.partition_point(|it| key(it) < wanted)..];
    &from_first[..from_first.partition_point(|it| key(it) == wanted)]
}

/// Sorted by span.
fn calls<'a>(facts: &'a Facts, stock_calls: &'a [StockCall]) -> Few<Call<'a>> {
    let parent_of = |visit: VisitId| {
        let from_first = &facts.visits[facts.visits.partition_point(|it| it.id < visit)..];
        from_first.iter().take_while(|it| it.id == visit).find_map(|it| it.begin).map_or(0, |begin| begin.parent_span)
    };
    let mut calls = Few::new();
    for of_visit in facts.calls.chunk_by(|a, b| a.visit == b.visit) {
        let caller = (of_visit[0].visit.host, parent_of(of_visit[0].visit));
        calls.extend(of_visit.iter().filter_map(|call| {
            let sent = call.sent.as_ref()?;
            Some(Call { span: sent.span, number: Some(call.number), caller, target: sent.target.as_deref() })
        }));
    }
    let stock = |it: &'a StockCall| Call { span: it.span, number: None, caller: it.caller, target: Some(&it.target) };
    calls.extend(stock_calls.iter().map(stock));
    calls.sort_unstable_by_key(|call| call.span);
    calls
}

/// Sorted, and each once.
fn receivers(facts: &Facts) -> Few<Receiver> {
    let of_visit = |visit: &Visit| {
        let begin = visit.begin?;
        // A trail that came through a stock service names the call to that service.
        let number = begin.call.filter(|call| call.span == begin.parent_span).map(|call| call.number);
        Some(Receiver { parent_span: begin.parent_span, number, host: visit.id.host, id: visit.id.id })
    };
    let loose = facts.loose().map(|it| Receiver {
        parent_span: it.parent_span,
        number: None,
        host: it.visit.host,
        id: it.span,
    });
    let mut receivers: Few<Receiver> = facts.visits.iter().filter_map(of_visit).chain(loose).collect();
    receivers.sort_unstable();
    receivers.dedup();
    receivers
}
