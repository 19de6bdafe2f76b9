//! Triggers, their outcomes, and the ledger that counts them.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Epoch, HostId, RuleTag, Text, TraceId};

/// A greater class has priority. `class as usize` indexes per-class arrays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    Slow,
    Error,
    Manual,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Slow, Self::Error, Self::Manual];

    pub fn name(self) -> &'static str {
        ["slow", "error", "manual"][self as usize]
    }
}

/// The order in which traces get room and turns: their classes, with related and baseline traces below the other slow ones.
/// `rank as usize` indexes per-rank arrays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rank {
    Related,
    Slow,
    Error,
    Manual,
}

impl Rank {
    pub const ALL: [Self; 4] = [Self::Related, Self::Slow, Self::Error, Self::Manual];

    pub fn of(class: Class, is_related: bool) -> Self {
        if is_related && class == Class::Slow { Self::Related } else { class.into() }
    }

    pub fn class(self) -> Class {
        Class::ALL[(self as usize).saturating_sub(1)]
    }
}

impl From<Class> for Rank {
    fn from(class: Class) -> Self {
        Self::ALL[1 + class as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TriggerId {
    pub host: HostId,
    pub epoch: Epoch,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trigger {
    pub id: TriggerId,
    pub class: Class,
    /// See [`Cause::kind`].
    pub kind: u32,
    /// On the origin's clock; for display only.
    pub unix_us: u64,
    #[serde(default, with = "crate::version::Since::<12>")]
    pub rule: RuleTag,
}

impl Trigger {
    /// The kind of every trigger for a related trace. Their class is `Slow`, and they rank below the rest of it.
    pub const RELATED: u32 = u32::MAX;
    /// The kind of every trigger for a baseline request. They have the class and the rank of related ones.
    pub const BASELINE: u32 = u32::MAX - 1;

    /// One whose rule is not known.
    pub fn new(id: TriggerId, class: Class, kind: u32, unix_us: u64) -> Self {
        Self { id, class, kind, unix_us, rule: RuleTag::default() }
    }

    pub fn of(id: TriggerId, class: Class, cause: &Cause, unix_us: u64) -> Self {
        Self { id, class, kind: cause.kind(), unix_us, rule: RuleTag::of(cause) }
    }

    pub fn is_baseline(&self) -> bool {
        self.kind == Self::BASELINE
    }

    pub fn is_related(&self) -> bool {
        self.kind == Self::RELATED
    }

    pub fn rank(&self) -> Rank {
        Rank::of(self.class, self.kind >= Self::BASELINE)
    }
}

/// The most traces that one trigger names, and that one host follows links to from one trace.
pub const MAX_RELATED: usize = 32;

/// The traces that a trigger for `flagged` brings: the first [`MAX_RELATED`] distinct others.
pub fn related_traces(flagged: TraceId, named: impl IntoIterator<Item = TraceId>) -> Vec<TraceId> {
    let mut related = Vec::new();
    for trace in named {
        if related.len() < MAX_RELATED && trace != flagged && !trace.is_zero() && !related.contains(&trace) {
            related.push(trace);
        }
    }
    related
}

/// The trigger that a trace's first revision counts for in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredBy {
    pub id: TriggerId,
    pub class: Class,
}

const BASELINE_PREFIX: &str = "baseline:";

/// Why a trigger fired. Any field may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    pub rule: Text,
    pub service: Text,
    pub operation: Text,
    /// A short label for the sort of failure, with no IDs or numbers in it.
    pub error: Text,
    /// For a slow trigger, the duration that the request exceeded.
    pub threshold_ns: Option<u64>,
    /// The other traces that the trigger names, to be collected too.
    pub related: Vec<TraceId>,
    /// The flagged trace that named this one, or links to it.
    pub related_to: Option<TraceId>,
    /// The request may have failed, and the records cannot tell. Whoever fires such a trigger sets this, with the class `Error`.
    #[serde(default, with = "crate::version::Since::<12>")]
    pub is_undecided: bool,
    /// The host whose silence alone has left the request undecided.
    #[serde(default, with = "crate::version::Since::<12>")]
    pub silent_host: Text,
}

impl Cause {
    /// The error that a coordinator gives a baseline's or a silent host's trigger once the spans show a failed entry.
    pub const REQUEST_FAILED: &str = "the request failed";

    /// That of a trigger with this cause.
    pub fn rank(&self, class: Class) -> Rank {
        Rank::of(class, self.related_to.is_some() || self.is_baseline())
    }

    /// A stored cause has no field for it, so the rule's name marks a baseline request.
    pub fn baseline_rule(name: &str) -> Text {
        [BASELINE_PREFIX, name].into_iter().collect()
    }

    pub fn is_baseline(&self) -> bool {
        self.rule.starts_with(BASELINE_PREFIX)
    }

    /// The cause of a trigger from the query API.
    pub fn manual() -> Self {
        Self { rule: Text::const_new("manual"), ..Self::default() }
    }

    /// The cause for a trace that is collected because `flagged` was.
    pub fn related_to(flagged: TraceId) -> Self {
        Self { rule: Text::const_new("related"), related_to: Some(flagged), ..Self::default() }
    }

    /// All that a trigger shows of its cause by itself: a built-in rule, or that it is a related or a baseline's one. The zero ID
    /// stands for the trace that it relates to.
    pub fn forgotten(trigger: Trigger) -> Self {
        match trigger.kind {
            Trigger::RELATED => Self::related_to(0.into()),
            Trigger::BASELINE => Self { rule: Self::baseline_rule(""), ..Self::default() },
            _ => trigger.rule.cause(),
        }
    }

    /// Whether it shows no more than its rule.
    pub fn is_forgotten(&self) -> bool {
        [&self.service, &self.operation, &self.error].iter().all(|text| text.is_empty())
            && self.related.is_empty()
            && self.related_to.is_none_or(|trace| trace.is_zero())
    }

    /// Shedding is fair between kinds, so that a rare failure survives a flood of a common one.
    pub fn kind(&self) -> u32 {
        let parts = [&self.service, &self.operation, &self.error];
        let hash = parts.iter().fold(0, |seed, part| xxh3_64_with_seed(part.as_bytes(), seed)) as u32;
        let own = if self.is_baseline() { Trigger::BASELINE } else { hash.min(Trigger::BASELINE - 1) };
        if self.related_to.is_some() { Trigger::RELATED } else { own }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    /// Shed because the coordinators are at capacity.
    Overload,
    /// A host had no room left for the trace's pin.
    PinSpace,
    /// The application's trigger lane was full.
    LaneFull,
    /// The store's disks have no room for this class.
    StoreFull,
    /// The origin's pool was lost while the trigger was pending.
    OriginLost,
    /// A manual trigger for a trace that no host holds.
    NotFound,
    /// The trace is past a stated limit.
    TooLarge,
    /// No host that answered holds the trace, and some host stayed silent.
    Unreachable,
    /// A stock SDK's trigger, whose request was presumed healthy with no proof. Versions before 13 lack it.
    Unproven,
}

impl RefusalReason {
    pub const ALL: [Self; 9] = [
        Self::Overload,
        Self::PinSpace,
        Self::LaneFull,
        Self::StoreFull,
        Self::OriginLost,
        Self::NotFound,
        Self::TooLarge,
        Self::Unreachable,
        Self::Unproven,
    ];

    pub fn name(self) -> &'static str {
        [
            "overload",
            "pin_space",
            "lane_full",
            "store_full",
            "origin_lost",
            "not_found",
            "too_large",
            "unreachable",
            "unproven",
        ][self as usize]
    }
}

/// One refused trace, kept so that a lookup can say why it is absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    pub trace: TraceId,
    pub class: Class,
    pub reason: RefusalReason,
    pub host: HostId,
}

/// The triggers that a status counts as pending or lately refused. Their traces may yet be stored without the origin
/// learning of it, so the store needs to know which they are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenTriggers {
    /// The [`TriggerId::sequence`] of the next trigger to fire.
    pub next_sequence: u64,
    pub pending: Vec<PendingTrigger>,
    /// The refusals that the store has not acknowledged, oldest first.
    pub refused: Vec<RefusedTriggers>,
    /// How many the pool has ever listed, up to the last of `refused`.
    pub refusals_made: u64,
    /// Further pending triggers, each with a count of one, whose traces the store has from an earlier status. Each is the
    /// step from the sequence number before it.
    #[serde(default, with = "crate::version::Since::<10>")]
    pub still_pending: Vec<u64>,
}

impl OpenTriggers {
    /// Turns sequence numbers into [`Self::still_pending`], in which a trigger takes about one byte in place of 21.
    pub fn abridge(mut sequences: Vec<u64>) -> Vec<u64> {
        sequences.sort_unstable();
        sequences.iter_mut().fold(0, |last, sequence| std::mem::replace(sequence, *sequence - last));
        sequences
    }

    /// The sequence numbers of [`Self::still_pending`], in order.
    pub fn abridged(&self) -> impl Iterator<Item = u64> {
        self.still_pending.iter().scan(0_u64, |last, &step| {
            *last = last.saturating_add(step);
            Some(*last)
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingTrigger {
    pub trace: TraceId,
    pub sequence: u64,
    pub class: Class,
    /// This trigger, and the later ones that share its outcome.
    pub count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusedTriggers {
    pub trace: TraceId,
    pub class: Class,
    pub reason: RefusalReason,
    /// Zero where the host gave up its part of a trace that was flagged elsewhere.
    pub count: u32,
}

impl RefusedTriggers {
    pub fn on(self, host: HostId) -> Refusal {
        Refusal { trace: self.trace, class: self.class, reason: self.reason, host }
    }
}

/// Cumulative counts of one class of triggers. What has no outcome yet is pending, so the counts always balance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub fired: u64,
    pub merged: u64,
    pub stored: u64,
    /// Indexed by `RefusalReason as usize`.
    #[serde(with = "crate::by_reason")]
    pub refused: [u64; RefusalReason::ALL.len()],
    /// Triggers of stock SDKs' spans whose requests were shown to be healthy. They are not in `fired`.
    #[serde(default, with = "crate::version::Since::<12>")]
    pub dismissed: u64,
    /// Such triggers that await their findings. They are in `fired` only once their origin is lost.
    #[serde(default, with = "crate::version::Since::<13>")]
    pub held: u64,
}

impl Counts {
    pub fn refused_total(&self) -> u64 {
        self.refused.iter().sum()
    }

    pub fn pending(&self) -> u64 {
        self.fired.saturating_sub(self.merged + self.stored + self.refused_total())
    }
}

/// One origin's counts, indexed by `Class as usize`.
pub type Ledger = [Counts; Class::ALL.len()];
