//! Holds the product's ledger against the lab's own count of triggers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use backtrail_model::Class;
use serde::Serialize;
use tokio::time::Instant;

use super::audit::{Audit, Audited, Fate, Outcome};
use super::{Findings, Promise};
use crate::api::{Counts, Ledger, Refused};
use crate::load::{Key, host_number};

const RETRY: Duration = Duration::from_millis(250);
const LEAST_PATIENCE: Duration = Duration::from_secs(5);

/// The product's count of triggers, and the lab's.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Accounts {
    pub ledger: Ledger,
    pub triggers_fired: BTreeMap<Class, u64>,
    /// Those of them that may have been lost with their hosts.
    pub triggers_in_doubt: BTreeMap<Class, u64>,
    /// By class and reason.
    pub triggers_refused: BTreeMap<String, u64>,
    pub hosts_with_refusals: usize,
}

impl Accounts {
    fn new(ledger: Ledger, refusals: &[Refused], fired: [(u64, u64); 3]) -> Self {
        let mut triggers_refused = BTreeMap::new();
        for Refused { class, reason, count, .. } in refusals {
            *triggers_refused.entry(format!("{} {reason}", class.name())).or_default() += count;
        }
        let by_class =
            |count: fn((u64, u64)) -> u64| Class::ALL.map(|class| (class, count(fired[class as usize]))).into();
        Self {
            ledger,
            triggers_fired: by_class(|(certain, doubtful)| certain + doubtful),
            triggers_in_doubt: by_class(|(_, doubtful)| doubtful),
            triggers_refused,
            hosts_with_refusals: refusals.iter().map(|row| &row.host).collect::<BTreeSet<_>>().len(),
        }
    }
}

/// The ledger is a few seconds stale, so it is read again until it is right or the time to settle is over.
pub async fn check(audit: &Audit, audited: &Audited) -> (Accounts, Findings) {
    let (until, fired) = (audit.limits.settle_until.max(Instant::now() + LEAST_PATIENCE), fired(audit));
    loop {
        let mut findings = Findings::default();
        let ledger = audit.subject.ledger().await;
        match &ledger {
            Ok((ledger, refusals)) => {
                let stored_since = stored_since_census(ledger, audit, audited, &mut findings).await;
                compare(ledger, fired, audit, (audited, &stored_since), &mut findings);
                compare_refusals(ledger, refusals, audit, &mut findings).await;
            }
            Err(error) => findings.add(Promise::Counted, "ledger unavailable", format!("{error:#}")),
        }
        if findings.kinds.is_empty() || Instant::now() > until {
            let (ledger, refusals) = ledger.unwrap_or_default();
            return (Accounts::new(ledger, &refusals, fired), findings);
        }
        tokio::time::sleep(RETRY).await;
    }
}

/// The census takes a request that it neither read back nor found for a refused one, though it may only have been waiting
/// its turn. Returns those that have been stored since, in order. Each must have been so within the time to settle.
async fn stored_since_census(ledger: &Ledger, audit: &Audit, audited: &Audited, findings: &mut Findings) -> Vec<Key> {
    let found = audited.outcomes.iter().filter(|outcome| outcome.fate == Fate::Stored).count() as u64;
    if ledger.values().map(|counts| counts.stored).sum::<u64>() <= found + audited.unflagged_stored {
        return Vec::new();
    }
    let assumed = audited.outcomes.iter().filter(|outcome| outcome.fate == Fate::Refused && !outcome.is_read);
    let assumed: Vec<Key> = assumed.map(|outcome| outcome.key).collect();
    let stamps = audit.limits.hold(audit.stamps(&assumed)).await.unwrap_or_default();
    let due = SystemTime::now() - Instant::now().saturating_duration_since(audit.limits.settle_until);
    let mut stored = Vec::new();
    for (key, first) in
        assumed.into_iter().zip(stamps).filter_map(|(key, stamps)| Some((key, stamps.first()?.stored_at)))
    {
        if first > due {
            let detail = audit.subject.schedule.trace(key).to_string();
            findings.add(Promise::Counted, "stored only after the time to settle", detail);
        }
        stored.push(key);
    }
    stored
}

/// As they stand, without a judgement.
pub async fn accounts(audit: &Audit) -> Accounts {
    let (ledger, refusals) = audit.subject.ledger().await.unwrap_or_default();
    Accounts::new(ledger, &refusals, fired(audit))
}

/// For each class: the triggers that the ledger must know of, and those that may have been lost with their hosts.
fn fired(audit: &Audit) -> [(u64, u64); 3] {
    let may_be_lost = audit.circumstances.harms.values().any(|harm| harm.loses_data());
    let untracked = audit.watched.book.totals.untracked_triggers;
    let mut fired = untracked.map(|count| if may_be_lost { (0, count) } else { (count, 0) });
    for trigger in audit.watched.book.triggers() {
        let (harm, (certain, doubtful)) = (audit.circumstances.harm(trigger.host), &mut fired[trigger.class as usize]);
        *(if harm.may_lose(trigger.at_ms()) { doubtful } else { certain }) += 1;
    }
    fired
}

/// What an agent's metrics count of one class.
#[derive(Clone, Copy, Debug)]
struct Shown {
    for_reason: u64,
    /// Stored, merged, refused for any reason, or pending.
    outcomes: u64,
    fired: u64,
}

impl Shown {
    /// A counter cannot fall, so it keeps the refusals that the ledger withdrew when their traces were stored after all.
    /// Each of those must be a trigger that fired, and that has no other outcome.
    fn agrees(self, in_ledger: u64, most_fired: u64) -> bool {
        self.for_reason >= in_ledger && self.outcomes == self.fired && self.fired <= most_fired
    }
}

/// The refusals by class, reason and host must add up, and the largest must show in its host's metrics too.
async fn compare_refusals(ledger: &Ledger, refusals: &[Refused], audit: &Audit, findings: &mut Findings) {
    for (class, counts) in ledger {
        let listed: u64 = refusals.iter().filter(|row| row.class == *class).map(|row| row.count).sum();
        if listed != counts.refused {
            findings.add(Promise::Counted, "refusals not listed", format!("{listed} of {} {class:?}", counts.refused));
        }
    }
    let host = |row: &Refused| host_number(row.host.as_deref()?);
    let unharmed = refusals.iter().filter_map(|row| Some((row, host(row)?)));
    let unharmed = unharmed.filter(|(_, host)| !audit.circumstances.harms.contains_key(host));
    if let Some((row, host)) = unharmed.max_by_key(|(row, _)| row.count) {
        let metrics = audit.subject.agent_api.metrics(&audit.subject.agents[host as usize]).await;
        let shown = metrics.map(|metrics| {
            let count = |name| metrics.sum(&[name, row.class.name()]) as u64;
            Shown {
                for_reason: metrics.sum(&["triggers_refused_total", row.class.name(), &row.reason]) as u64,
                outcomes: [
                    "triggers_stored_total",
                    "triggers_merged_total",
                    "triggers_refused_total",
                    "triggers_pending",
                ]
                .map(count)
                .iter()
                .sum(),
                fired: count("triggers_fired_total"),
            }
        });
        let book = &audit.watched.book;
        let own = book.triggers().filter(|trigger| trigger.host == host && trigger.class == row.class).count() as u64;
        let own = own + book.totals.untracked_triggers[row.class as usize];
        if !shown.as_ref().is_ok_and(|shown| shown.agrees(row.count, own)) {
            findings.add(Promise::Counted, "refusals not in the metrics", format!("{shown:?} against {row:?}"));
        }
    }
}

fn compare(
    ledger: &Ledger,
    fired: [(u64, u64); 3],
    audit: &Audit,
    (audited, stored_since): (&Audited, &[Key]),
    findings: &mut Findings,
) {
    let is_stored = |outcome: &&Outcome| {
        matches!(outcome.fate, Fate::Stored | Fate::Expired) || stored_since.binary_search(&outcome.key).is_ok()
    };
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
        let is_refused =
            |o: &&Outcome| o.fate == Fate::Refused && o.class == class && o.has_live_trigger() && !is_stored(o);
        let refused = audited.outcomes.iter().filter(is_refused).count() as u64;
        require(counts.refused >= refused, "refusals not counted", format!("{refused} {class:?} traces were refused"));
        let may_refuse = audit.circumstances.refuses || harms().any(|harm| harm.loses_data());
        require(
            may_refuse || counts.refused == 0,
            "refusals in a load that should fit",
            format!("no {class:?} may be refused"),
        );
    }
    if audited.is_whole {
        let (stored, others): (Vec<&Outcome>, Vec<_>) = audited.outcomes.iter().partition(is_stored);
        let store = Holdings {
            traces: stored.len() as u64 + audited.unflagged_stored,
            triggers_of_others: others.iter().map(|outcome| u64::from(outcome.triggers)).sum(),
            triggers: fired.iter().map(|(certain, doubtful)| certain + doubtful).sum(),
            // A machine that dies takes the lab's own record of its last requests with it.
            may_have_more: audit.circumstances.skew_ms > 0 && harms().any(|harm| harm.application_died),
        };
        store.disagreements(ledger).for_each(|(kind, expected)| require(false, kind, expected));
    }
}

/// What the store was found to have.
#[derive(Clone, Copy, Debug)]
struct Holdings {
    traces: u64,
    /// The triggers that the lab fired: all, and those whose traces are not stored.
    triggers: u64,
    triggers_of_others: u64,
    /// It may also have traces that the lab does not know of.
    may_have_more: bool,
}

impl Holdings {
    fn disagreements(self, ledger: &Ledger) -> impl Iterator<Item = (&'static str, String)> + use<> {
        let sum = |of: fn(&Counts) -> u64| ledger.values().map(of).sum::<u64>();
        let stored = sum(|counts| counts.stored);
        let is_miscounted = stored < self.traces || stored > self.traces && !self.may_have_more;
        // An application that dies may have fired triggers that the lab never heard of.
        let most_refused = self.triggers_of_others + sum(|counts| counts.fired).saturating_sub(self.triggers);
        let miscounted = is_miscounted.then(|| ("stored traces miscounted", format!("{} are stored", self.traces)));
        let overcounted = (sum(|counts| counts.refused) > most_refused)
            .then(|| ("stored traces counted as refused", format!("only {most_refused} triggers have no trace")));
        miscounted.into_iter().chain(overcounted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Twelve triggers fired. Ten of them belong to the eight traces that are stored.
    fn judged(stored: u64, refused: u64) -> Vec<&'static str> {
        let counts = Counts { fired: 12, merged: 12 - stored - refused, stored, refused, pending: 0 };
        let store = Holdings { traces: 8, triggers: 12, triggers_of_others: 2, may_have_more: false };
        store.disagreements(&[(Class::Error, counts)].into()).map(|(kind, _)| kind).collect()
    }

    #[test]
    fn an_agent_may_count_a_withdrawn_refusal_but_no_trigger_twice() {
        let agrees = |for_reason, outcomes, fired| Shown { for_reason, outcomes, fired }.agrees(5, 20);
        assert!(agrees(5, 20, 20) && agrees(6, 20, 20));
        assert!(!agrees(4, 20, 20) && !agrees(6, 21, 20) && !agrees(6, 21, 21) && !agrees(5, 19, 20));
    }

    #[test]
    fn the_ledger_must_agree_with_the_store() {
        assert_eq!(judged(8, 2), [""; 0]);
        assert_eq!(judged(7, 2), ["stored traces miscounted"]);
        assert_eq!(judged(9, 2), ["stored traces miscounted"]);
        assert_eq!(judged(8, 3), ["stored traces counted as refused"]);
    }
}
