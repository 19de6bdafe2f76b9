//! Holds the product's ledger against the lab's own count of triggers.

use std::time::{Duration, Instant};

use backtrail_model::Class;

use super::audit::{Audit, Audited, Fate};
use super::{Findings, Promise};
use crate::api::Ledger;

const RETRY: Duration = Duration::from_millis(250);

/// The ledger is a few seconds stale, so it is read again until it is right or `patience` is over.
pub async fn check(audit: &Audit, audited: &Audited, patience: Duration) -> (Ledger, Findings) {
    let (start, fired) = (Instant::now(), fired(audit));
    loop {
        let mut findings = Findings::default();
        let ledger = audit.subject.ledger().await;
        match &ledger {
            Ok(ledger) => compare(ledger, fired, audit, audited, &mut findings),
            Err(error) => findings.add(Promise::Counted, "ledger unavailable", format!("{error:#}")),
        }
        if findings.kinds.is_empty() || start.elapsed() > patience {
            return (ledger.unwrap_or_default(), findings);
        }
        tokio::time::sleep(RETRY).await;
    }
}

/// For each class: the triggers that the ledger must know of, and those that may have been lost with their hosts.
fn fired(audit: &Audit) -> [(u64, u64); 3] {
    let mut fired = [(0, 0); 3];
    for trigger in audit.watched.book.triggers() {
        let (harm, (certain, doubtful)) = (audit.circumstances.harm(trigger.host), &mut fired[trigger.class as usize]);
        *(if harm.loses_data() { doubtful } else { certain }) += 1;
    }
    fired
}

fn compare(ledger: &Ledger, fired: [(u64, u64); 3], audit: &Audit, audited: &Audited, findings: &mut Findings) {
    let mut require = |holds: bool, kind, expected: String| {
        if !holds {
            findings.add(Promise::Counted, kind, format!("{expected}, but the ledger has {ledger:?}"));
        }
    };
    let harms = || audit.circumstances.harms.values();
    let may_fire_unseen = harms().any(|harm| harm.application_died || harm.ring_lost);
    for class in Class::ALL {
        let (counts, (certain, doubtful)) = (ledger[&class], fired[class as usize]);
        let is_known = counts.fired >= certain && (may_fire_unseen || counts.fired <= certain + doubtful);
        require(
            is_known,
            "triggers miscounted",
            format!("{certain} {class:?} were fired, and {doubtful} on lost hosts"),
        );
        let outcomes = counts.merged + counts.stored + counts.refused + counts.pending;
        require(counts.fired == outcomes, "ledger does not balance", format!("{class:?} must add up"));
        // A host that is gone for good leaves its last report standing until it expires.
        let may_pend = if harms().any(|harm| harm.is_gone()) { doubtful } else { 0 };
        require(counts.pending <= may_pend, "triggers still pending", format!("at most {may_pend} {class:?} may pend"));
        let is_refused = |o: &&super::audit::Outcome| o.fate == Fate::Refused && o.class == class && o.has_safe_trigger;
        let refused = audited.outcomes.iter().filter(is_refused).count() as u64;
        require(counts.refused >= refused, "refusals not counted", format!("{refused} {class:?} traces were refused"));
        let may_refuse = audit.circumstances.refuses || harms().any(|harm| harm.loses_data());
        require(may_refuse || counts.refused == 0, "refusals without cause", format!("no {class:?} may be refused"));
    }
    if audited.is_whole && !may_fire_unseen {
        let (stored, traces) = (ledger.values().map(|counts| counts.stored).sum::<u64>(), audited.traces_stored);
        let is_exact =
            harms().next().is_none() && !audit.circumstances.collection_harmed && !audit.circumstances.refuses;
        let holds = if is_exact { stored == traces } else { stored <= traces };
        require(holds, "stored traces miscounted", format!("{traces} traces are stored"));
    }
}
