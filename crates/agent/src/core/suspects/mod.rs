//! The built-in triggers of stock SDKs' spans that have a parent.
//!
//! With no trails, such a span may be a request's entry or a call inside one. Its trigger is *held* while a coordinator
//! [looks at its ancestors](backtrail_wire::ancestry). It fires as of the time when its span came, or has
//! another [fate](fates). What the host has learnt of the operation decides only how it waits:
//!
//! | the operation | its triggers |
//! | --- | --- |
//! | has always been an entry | Fire at once. |
//! | is new, or is called from both sides | Are held, and every host pins the trace. |
//! | is usually inner | Are held with no pin. A flood of unproven ones gets a slow trace's priority. |
//! | has always been inner | The same. While looks find its slow requests healthy, all but a few are *spared* a look. |
//!
//! Held triggers are only in memory. After a restart they are [read from the pool again](super::waiting).
//! If the host is lost, its coordinator fires them. If both are lost, the [other hosts](witness) do.

mod census;
mod exchange;
mod fates;
mod operations;
mod outlines;
mod triggers;
mod witness;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use backtrail_model::outcome::{KIND_CLIENT, KIND_SERVER};
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Header, LOOSE_VISIT};
use backtrail_model::{Cause, Class, TraceId};
use backtrail_rules::decides_outcome;
use backtrail_wire::ancestry::{OwnSpan, Suspect, VERSION};
pub use operations::key as operation_key;
use operations::{Operation, Operations};
pub use witness::List as WitnessedList;

use super::Agent;

/// A spared trigger is raised again if a finding ends the sparing within this time, plus what late exports add to a census.
const SPARED_MS: u64 = 20_000;
/// Past this, a further trigger fires at once. Spared ones have a quarter as much, and the oldest make room.
const MOST_BYTES: usize = 32 << 20;

/// What a span has fired.
#[derive(Debug)]
pub struct Flagged {
    pub trace: TraceId,
    pub class: Class,
    pub cause: Cause,
    /// What its label was made from.
    pub message: Vec<u8>,
    /// The span's parent if the trigger may be dismissed, and otherwise zero.
    parent: u64,
    own: OwnSpan,
    came_ms: u64,
}

impl Flagged {
    /// One that fires at once.
    fn new(trace: TraceId, class: Class, cause: Cause, message: Vec<u8>, came_ms: u64) -> Self {
        Self { trace, class, cause, message, parent: 0, own: OwnSpan::default(), came_ms }
    }

    fn charge(&self) -> usize {
        size_of::<(Open, Self)>() + self.message.len() + self.cause.service.len() + self.cause.operation.len()
    }
}

#[derive(Debug)]
struct Open {
    trace: TraceId,
    suspect: Suspect,
    operation: u64,
    came_ms: u64,
    answered_ms: u64,
    held: Option<Box<Flagged>>,
    /// The [census] chose it, so it is no fair sample of its operation.
    is_stray: bool,
    /// The link that has been sent it, and when that came up.
    sent: Option<(usize, u64)>,
}

#[derive(Debug, Default)]
pub struct Suspects {
    operations: Operations,
    /// By their numbers.
    open: BTreeMap<u64, Open>,
    /// The numbers of those with a trigger, by trace and by when their spans came.
    by_trace: BTreeSet<(TraceId, u64)>,
    by_age: BTreeSet<(u64, u64)>,
    unsent: Vec<u64>,
    bytes: usize,
    /// How many triggers of each class are held.
    held: [u64; Class::ALL.len()],
    allowance: fates::Allowance,
    /// The most that any coordinator has told.
    late_ms: u64,
    /// Each with its operation, oldest first.
    spared: VecDeque<(u64, Flagged)>,
    spared_bytes: usize,
    pub witnessed: witness::Witnessed,
    census: census::Census,
    review_ms: u64,
    pub spared_total: u64,
}

impl Suspects {
    /// When the span of the oldest held trigger came.
    pub fn since_ms(&self) -> Option<u64> {
        self.by_age.first().map(|&(came_ms, _)| came_ms)
    }

    pub fn holds(&self, trace: TraceId) -> bool {
        self.by_trace.range((trace, 0)..=(trace, u64::MAX)).next().is_some()
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        let review_ms = (!self.open.is_empty() || !self.witnessed.is_empty()).then_some(self.review_ms);
        review_ms.into_iter().chain(self.census.due_ms).min()
    }

    /// By its [`operation_key`].
    pub fn operation(&self, key: u64) -> Operation {
        self.operations.get(key)
    }

    /// Of the held and the spared triggers.
    pub fn edit_causes(&mut self, mut edit: impl FnMut(TraceId, &mut Cause)) {
        let mut edited = |flagged: &mut Flagged| {
            edit(flagged.trace, &mut flagged.cause);
            flagged.charge()
        };
        self.bytes = self.open.values_mut().filter_map(|open| open.held.as_deref_mut()).map(&mut edited).sum();
        self.spared_bytes = self.spared.iter_mut().map(|(_, spared)| edited(spared)).sum();
    }

    fn remove(&mut self, number: u64) -> Option<Open> {
        let open = self.open.remove(&number)?;
        match &open.held {
            Some(held) => {
                self.by_trace.remove(&(held.trace, number));
                self.by_age.remove(&(held.came_ms, number));
                self.bytes -= held.charge();
                self.held[held.class as usize] -= 1;
            }
            None => self.operations.end_probe(open.operation),
        }
        Some(open)
    }

    fn forget_spared(&mut self, now_ms: u64) {
        let kept_ms = SPARED_MS + 2 * self.late_ms;
        while let Some((_, old)) =
            self.spared.pop_front_if(|(_, it)| self.spared_bytes > MOST_BYTES / 4 || it.came_ms + kept_ms < now_ms)
        {
            self.spared_bytes -= old.charge();
        }
    }
}

/// Whether the span is a stock SDK's that triggers judge, though it has a parent.
#[inline]
pub fn has_unknown_caller(header: &Header, head: &SpanHead<'_>) -> bool {
    header.visit == LOOSE_VISIT && decides_outcome(header.flags) && head.parent != 0
}

fn is_call(head: &SpanHead<'_>) -> bool {
    matches!(head.kind.into(), KIND_SERVER | KIND_CLIENT)
}

impl Agent {
    /// Until the cluster version says so, some coordinator may know nothing of suspects.
    pub(super) fn holds_triggers(&self) -> bool {
        self.pool.journal.next_version() >= VERSION
    }

    pub fn spared_triggers(&self) -> u64 {
        self.suspects.spared_total
    }
}
