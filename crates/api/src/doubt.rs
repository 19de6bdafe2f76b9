//! A revision's gaps as on-call reads them: what is missing, what it may lack, and the bystanders.

use backtrail_model::open_calls::{OpenCall, Proximity};
use backtrail_model::{Gap, GapReason, Text};
use backtrail_pack::{Evidence, Outline};
use foldhash::HashSet;
use serde::Serialize;

use crate::head::span_id;

/// The attribute that has a trace's `doubt` in other products.
pub(crate) const DOUBT_KEY: &str = "backtrail.doubt";
const GAPS_SHOWN: usize = 100;
const HOSTS_SHOWN: usize = 10;

/// A call whose receiver may be on a host in doubt.
#[derive(Debug, Serialize)]
pub(crate) struct MayLack {
    callee: Option<Text>,
    caller: Option<Text>,
    parent_span_id: Option<String>,
    /// The trace has one receiver of the call, and may lack a further one.
    received: bool,
    hosts: Vec<Text>,
}

impl MayLack {
    /// Empty unless the doubt is near.
    pub fn all(Evidence { headline, gaps, .. }: &Evidence, outline: &Outline) -> Vec<Self> {
        let known = |name: &Text| Some(name.clone()).filter(|name| !name.is_empty());
        let of = |call: &OpenCall| {
            call.suspects(gaps).next()?;
            let mut hosts: Vec<Text> = call.suspects(gaps).filter_map(|gap| gap.host.clone()).collect();
            hosts.dedup();
            let (callee, caller) = (known(&call.callee), known(&call.caller));
            Some(Self { callee, caller, parent_span_id: span_id(call.span), received: call.is_received, hosts })
        };
        headline.open_calls.iter().filter(|_| outline.doubt() == Some(Proximity::Near)).filter_map(of).collect()
    }

    fn warning(&self) -> (u64, String) {
        let span = self.parent_span_id.as_ref().and_then(|id| u64::from_str_radix(id, 16).ok()).unwrap_or(0);
        let further = if self.received { "more of " } else { "" };
        let caller = self.caller.as_ref().map(|caller| format!(", called by {caller}")).unwrap_or_default();
        let hosts = if self.hosts.is_empty() { String::new() } else { format!(", on {}", listed(&self.hosts)) };
        (span, format!("may lack {further}{}{caller}{hosts}", self.callee.as_deref().unwrap_or("a callee")))
    }
}

/// Tells whether one of the evidence's own gaps is a near doubt.
pub(crate) fn nearness(evidence: &Evidence) -> impl Fn(&Gap) -> bool + use<> {
    let address = |gap: &Gap| std::ptr::from_ref(gap).addr();
    let near: HashSet<usize> = evidence.headline.open_calls.near(&evidence.gaps).map(address).collect();
    move |gap| near.contains(&address(gap))
}

fn listed(names: &[Text]) -> String {
    let (shown, rest) = names.split_at(names.len().min(HOSTS_SHOWN));
    shown.join(", ") + &if rest.is_empty() { String::new() } else { format!(" and {} more", rest.len()) }
}

/// The gaps as lines of text, each with its parent span, for products that have only text to show them in. The worst
/// come first, past a hundred the rest are counted, and the bystanders share the last line.
pub(crate) fn warnings(evidence: &Evidence, outline: &Outline) -> Vec<(u64, String)> {
    let is_near = nearness(evidence);
    let (mut own, bystanders): (Vec<&Gap>, Vec<&Gap>) =
        evidence.gaps.iter().partition(|gap| gap.reason != GapReason::Unverified || is_near(gap));
    own.sort_by_key(|gap| gap.reason);
    let line = |gap: &&Gap| {
        let host = gap.host.as_deref().unwrap_or("an unknown host");
        let what = if gap.reason == GapReason::Unverified { "may lack spans on" } else { "missing spans of" };
        let detail = if gap.detail.is_empty() { String::new() } else { format!(" ({})", gap.detail) };
        (gap.parent_span, format!("{what} {host}: {}{detail}", gap.reason.name()))
    };
    let mut lines: Vec<_> = MayLack::all(evidence, outline).iter().map(MayLack::warning).collect();
    lines.extend(own.iter().take(GAPS_SHOWN).map(line));
    lines.extend((own.len() > GAPS_SHOWN).then(|| (0, format!("and {} more gaps", own.len() - GAPS_SHOWN))));
    let name = |gap: &&Gap| {
        let cause = gap.cause.map(|cause| format!(" ({})", cause.name())).unwrap_or_default();
        Text::from(gap.host.as_deref().unwrap_or("other hosts")) + &cause
    };
    let lead = if outline.doubt() == Some(Proximity::Remote) { "all known calls accounted for; " } else { "" };
    let names: Vec<Text> = bystanders.iter().map(name).collect();
    lines.extend((!names.is_empty()).then(|| (0, format!("{lead}further spans not ruled out on {}", listed(&names)))));
    lines
}
