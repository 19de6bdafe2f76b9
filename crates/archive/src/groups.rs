//! Finding a trace's parts among the many thousands of a shelf, without searching each one's guide.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use backtrail_model::TraceId;
use sbbf_rs_safe::Filter;

use crate::part::fingerprint;
use crate::{Name, Part};

const NUMBERS_A_GROUP: u32 = 64;
/// About one group in 200 is then searched in vain.
const BITS_A_TRACE: usize = 12;

/// A filter of the fingerprints in these guides.
struct Sieve {
    guides: Vec<Name>,
    filter: Filter,
}

/// A shelf's parts by runs of their numbers, each run with its places on the shelf.
#[derive(Default)]
pub(crate) struct Groups(Vec<(Range<usize>, Arc<Sieve>)>);

impl Groups {
    /// It shares each of these filters that still covers its group, so only the newest is built again after a move.
    pub fn succeeded_by(&self, parts: &[Part]) -> Self {
        let known = self.0.iter().filter_map(|(_, sieve)| Some((*sieve.guides.last()?, sieve)));
        let (known, mut end) = (HashMap::<_, _>::from_iter(known), 0);
        let group = |parts: &[Part]| {
            let guides = Vec::from_iter(parts.iter().map(|part| part.listing.guide));
            let covers = |sieve: &&&Arc<Sieve>| guides.iter().all(|guide| sieve.guides.contains(guide));
            let sieve = guides.last().and_then(|last| known.get(last)).filter(covers).map(|&sieve| sieve.clone());
            let build = || {
                let mut filter = Filter::new(BITS_A_TRACE, parts.iter().map(Part::traces).sum::<usize>().max(1));
                let all = parts.iter().flat_map(|part| &part.guide.fingerprints);
                all.for_each(|&fingerprint| _ = filter.insert_hash(u64::from_le_bytes(fingerprint)));
                Arc::new(Sieve { guides, filter })
            };
            end += parts.len();
            (end - parts.len()..end, sieve.unwrap_or_else(build))
        };
        let number = |part: &Part| part.listing.number / NUMBERS_A_GROUP;
        Self(parts.chunk_by(|one, next| number(one) == number(next)).map(group).collect())
    }

    /// The places of the parts that may have the trace, in order.
    pub fn places(&self, trace: TraceId) -> impl Iterator<Item = usize> {
        let hash = u64::from_le_bytes(fingerprint(trace));
        self.0.iter().filter(move |(_, sieve)| sieve.filter.contains_hash(hash)).flat_map(|(places, _)| places.clone())
    }
}
