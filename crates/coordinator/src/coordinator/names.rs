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
