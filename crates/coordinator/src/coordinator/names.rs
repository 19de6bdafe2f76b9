//! Gives thresholds their operations' names. Hosts report durations under a hash, so a name comes only from a stored trace.

use std::collections::BTreeMap;

use backtrail_model::fetch::fetch;
use backtrail_model::{ClusterKey, OperationKey, Text, Ticket};
use backtrail_rules::Merger;
use backtrail_wire::store::{SealResult, StoreRequest};

/// For each seal that the store has not answered, the services, keys and names that the merger lacks.
#[derive(Debug, Default)]
pub(super) struct Names(BTreeMap<Ticket, Vec<(Text, OperationKey, Text)>>);

impl Names {
    pub(super) fn note_seals(&mut self, requests: &[StoreRequest], key: ClusterKey, merger: &Merger) {
        let seals =
            || requests.iter().filter_map(|it| if let StoreRequest::Seal(seal) = it { Some(&**seal) } else { None });
        seals().for_each(fetch);
        seals().for_each(|seal| fetch(&seal.triggers[..]));
        for seal in seals() {
            let causes = seal.triggers.iter().map(|note| (&note.cause.service, &note.cause.operation));
            for (service, name) in causes.chain([(&seal.headline.service, &seal.headline.operation)]) {
                let operation = key.operation(name);
                if !service.is_empty() && !merger.has_name(service, operation) {
                    self.0.entry(seal.attempt.ticket).or_default().push((service.clone(), operation, name.clone()));
                }
            }
        }
    }

    pub(super) fn note_result(&mut self, ticket: Ticket, result: SealResult, merger: &mut Merger, unix_ms: u64) {
        let names = self.0.remove(&ticket).filter(|_| result == SealResult::Committed);
        for (service, operation, name) in names.into_iter().flatten() {
            merger.set_name(&service, operation, name, unix_ms);
        }
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: the inner operation's name is not taken")]
fn known_issue_a_stored_trace_names_its_inner_operations() {
    use backtrail_model::{Attempt, Basis, Class, Headline, RootCause, Seal, Site};
    let site = Site { service: "rates".into(), operation: "lookup".into(), ..Site::default() };
    let cause = Some(RootCause { basis: Basis::Failure, site, error: "KeyError".into() }.into());
    let headline = Headline { service: "gateway".into(), operation: "quote".into(), cause, ..Headline::default() };
    let (base, chunks, spans, gaps, triggers, skeleton, trigger_count, filing) = Default::default();
    let (stored_by, round, is_correction, as_of_unix_us, watched_until_unix_us) = Default::default();
    let (trace, attempt, class) = (1u128.into(), Attempt { sealer: 1, ticket: Ticket(1) }, Class::Error);
    #[rustfmt::skip]
    let seal = Seal {
        trace, attempt, base, class, chunks, spans, gaps, triggers, trigger_count, stored_by, headline, as_of_unix_us,
        watched_until_unix_us, round, filing, is_correction, skeleton,
    };
    let mut names = Names::default();
    names.note_seals(&[StoreRequest::Seal(seal.into())], ClusterKey(1), &Merger::new(<_>::default(), 1));
    let has = |wanted: &str| names.0.values().flatten().any(|(.., name)| name == wanted);
    assert!(has("quote"));
    assert!(has("lookup"), "KNOWN ISSUE: the inner operation's name is not taken");
}
