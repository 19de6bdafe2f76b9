//! A revision's fields in JSON, apart from its spans.

use backtrail_model::open_calls::Proximity;
use backtrail_model::{Basis, Category, Doubt, Gap, GapReason, Site, Text, TriggerNote, Wait};
use backtrail_pack::{Evidence, Verdict};
use serde::Serialize;

use crate::doubt::{MayLack, nearness};
use crate::json::{time_ns, time_us};
use crate::reader::Opened;

#[derive(Debug, Serialize)]
pub(crate) struct Summary {
    trace_id: String,
    revision: Option<usize>,
    /// It is a draft.
    pub settling: bool,
    /// Someone keeps it past its retention.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    kept: bool,
    latest_revision: Option<usize>,
    /// Given in place of a latest revision that cannot be known.
    #[serde(skip_serializing_if = "Option::is_none")]
    readable_revisions: Option<usize>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    maybe_lost_revisions: bool,
    stored_at: Option<String>,
    complete: bool,
    verdict: Verdict,
    doubt: Option<Proximity>,
    may_lack: Vec<MayLack>,
    service: Text,
    operation: Text,
    start: String,
    duration_ns: u64,
    span_count: u64,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    span_count_is_approximate: bool,
    host_count: u32,
    gap_count: usize,
    class: Category,
    kind: String,
    cause: ShownCause,
    time: String,
    last: String,
    response_ns: Option<u64>,
    longest_wait: Option<ShownWait>,
    /// The spans that match a search's query.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub matched: Option<serde_json::Value>,
}

#[derive(Debug, Serialize)]
struct ShownSite {
    service: Text,
    operation: Text,
    host: Option<Text>,
    span_id: Option<String>,
}

impl From<Site> for ShownSite {
    fn from(Site { service, operation, host, span }: Site) -> Self {
        Self { service, operation, host: (!host.is_empty()).then_some(host), span_id: span_id(span) }
    }
}

#[derive(Debug, Serialize)]
struct ShownCause {
    basis: Basis,
    #[serde(flatten)]
    site: ShownSite,
    error: Text,
    /// Of the trigger that the trace was kept for.
    rule: Text,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    approximate: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    timed_out: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    dependency: Option<Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pod: Option<crate::pod::Pod>,
}

impl ShownCause {
    fn of(Opened { evidence, dependency, pod, .. }: &Opened) -> Self {
        let cause = evidence.cause();
        let rule = evidence.main_trigger().map(|trigger| trigger.cause.rule.clone());
        Self {
            timed_out: cause.is_timeout(),
            dependency: dependency.clone(),
            pod: pod.clone(),
            basis: cause.basis,
            site: cause.site.into(),
            error: cause.error,
            rule: rule.unwrap_or_default(),
            approximate: evidence.headline.is_cause_approximate,
        }
    }
}

#[derive(Debug, Serialize)]
struct ShownWait {
    #[serde(flatten)]
    site: ShownSite,
    duration_ns: u64,
    /// Given where `duration_ns` is only an upper bound.
    #[serde(skip_serializing_if = "Option::is_none")]
    least_ns: Option<u64>,
}

impl ShownWait {
    fn of(Wait { site, duration_ns }: Wait, excess_ns: u64) -> Self {
        Self {
            site: site.into(),
            duration_ns,
            least_ns: (excess_ns > 0).then(|| duration_ns.saturating_sub(excess_ns)),
        }
    }
}

const LOST_HOST: &[GapReason] = &[GapReason::Crashed, GapReason::Unreachable];

fn has_gap(evidence: &Evidence, reasons: &[GapReason]) -> bool {
    evidence.gaps.iter().any(|gap| reasons.contains(&gap.broad_reason()))
}

pub(crate) fn span_id(span: u64) -> Option<String> {
    (span != 0).then(|| format!("{span:016x}"))
}

impl Summary {
    pub fn of(opened: &Opened) -> Self {
        let (evidence, outline) = (&opened.evidence, &opened.outline);
        let is_stored = !opened.is_draft();
        let wait = evidence.headline.longest_wait.clone();
        Self {
            trace_id: opened.trace.to_string(),
            revision: is_stored.then(|| opened.revision()),
            kept: opened.revisions.first().is_some_and(|first| first.lifetime.is_kept),
            settling: !is_stored,
            latest_revision: opened.latest_revision,
            readable_revisions: (is_stored && opened.latest_revision.is_none()).then_some(opened.readable_revisions),
            maybe_lost_revisions: opened.loss_warning().is_some(),
            stored_at: is_stored.then(|| time_us(opened.committed_unix_us())),
            complete: outline.verdict == Verdict::Complete,
            verdict: outline.verdict,
            doubt: outline.doubt(),
            may_lack: MayLack::all(evidence, outline),
            service: evidence.headline.service.clone(),
            operation: evidence.headline.operation.clone(),
            start: time_ns(outline.start_unix_ns),
            duration_ns: outline.duration_ns,
            span_count: outline.spans,
            // Spans are counted by the length of a visit's stream. One that has lost its start may overlap the stored
            // spans by an unknown number. A host that is lost afterwards has a gap for that in place of its eviction.
            span_count_is_approximate: opened.revisions.len() > 1
                && (has_gap(evidence, &[GapReason::Evicted]) || has_gap(evidence, LOST_HOST))
                || opened.revisions.iter().any(|revision| revision.begins_sequel),
            host_count: evidence.headline.hosts,
            gap_count: evidence.gaps.len(),
            class: outline.class,
            kind: format!("{:016x}", outline.kind),
            cause: ShownCause::of(opened),
            time: time_ns(opened.searched_outline().listed_unix_ns()),
            last: time_ns(opened.searched_outline().last_unix_ns()),
            response_ns: evidence.headline.response_ns,
            longest_wait: wait.map(|wait| ShownWait::of(*wait, evidence.headline.wait_excess_ns)),
            matched: None,
        }
    }
}

#[derive(Serialize)]
pub(crate) struct Head<'a> {
    #[serde(flatten)]
    summary: Summary,
    expires_at: Option<String>,
    as_of: Option<String>,
    watched_until: Option<String>,
    gaps: Vec<ShownGap<'a>>,
    triggers: Vec<ShownTrigger<'a>>,
    trigger_count: u64,
    may_have_more_triggers: bool,
}

#[derive(Serialize)]
struct ShownGap<'a> {
    host: Option<&'a str>,
    reason: GapReason,
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<Doubt>,
    detail: &'a str,
    parent_span_id: Option<String>,
    /// It is `unverified`, and none of the trace's calls is known to lead to its host.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    bystander: bool,
}

#[derive(Serialize)]
struct ShownTrigger<'a> {
    host: &'a str,
    class: &'static str,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    undecided: bool,
    time: String,
    rule: &'a str,
    service: &'a str,
    operation: &'a str,
    error: &'a str,
    threshold_ns: Option<u64>,
    related: Vec<String>,
    related_to: Option<String>,
    #[serde(skip_serializing_if = "str::is_empty")]
    silent_host: &'a str,
}

impl<'a> Head<'a> {
    pub fn of(opened: &'a Opened) -> Self {
        let is_near = nearness(&opened.evidence);
        let gap = |gap: &'a Gap| ShownGap {
            host: gap.host.as_deref(),
            reason: gap.reason,
            cause: gap.cause,
            detail: &gap.detail,
            parent_span_id: span_id(gap.parent_span),
            bystander: gap.reason == GapReason::Unverified && !is_near(gap),
        };
        let trigger = |note: &'a TriggerNote| ShownTrigger {
            host: &note.host,
            class: if note.category() == Category::Baseline { Category::Baseline.name() } else { note.class.name() },
            undecided: note.cause.is_undecided,
            time: time_us(note.unix_us),
            rule: &note.cause.rule,
            service: &note.cause.service,
            operation: &note.cause.operation,
            error: &note.cause.error,
            threshold_ns: note.cause.threshold_ns,
            silent_host: &note.cause.silent_host,
            related: note.cause.related.iter().map(ToString::to_string).collect(),
            related_to: note.cause.related_to.filter(|trace| !trace.is_zero()).map(|trace| trace.to_string()),
        };
        let known = |unix_us: u64| (unix_us != 0).then(|| time_us(unix_us));
        Self {
            summary: Summary::of(opened),
            expires_at: opened.expires_unix_us.map(time_us),
            as_of: known(opened.evidence.as_of_unix_us),
            watched_until: known(opened.evidence.watched_until_unix_us),
            gaps: opened.evidence.gaps.iter().map(gap).collect(),
            triggers: opened.evidence.triggers.iter().map(trigger).collect(),
            trigger_count: opened.evidence.trigger_count.total(&opened.evidence.triggers),
            // A host that is lost or silent may have taken triggers with it.
            may_have_more_triggers: !opened.evidence.trigger_count.is_exact() || has_gap(&opened.evidence, LOST_HOST),
        }
    }
}
