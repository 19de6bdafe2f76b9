//! Testing the entries of blocks against a search, by their rows.

use backtrail_model::TraceId;
use backtrail_pack::probe::{BlockProber, Prober};
use backtrail_pack::{Block, PackError};
use foldhash::HashMap;

use crate::terms::{AtSource, Seen, Terms};

/// A sieve forgets its sources when it has met this many.
const MOST_SOURCES: usize = 1 << 16;

/// One search's test of any number of blocks.
pub struct Sieve {
    terms: Terms,
    /// By the source's hash.
    sources: HashMap<u64, AtSource>,
}

impl Sieve {
    pub fn new(terms: &Terms) -> Self {
        Self { terms: terms.clone(), sources: HashMap::default() }
    }

    /// For each of a block's seals, whether its trace meets the terms, but for [`Terms::cause`]. A seal must be its trace's only
    /// entry. It is judged as it was stored, without any rulings.
    pub fn test(&mut self, block: &Block, seals: &[(TraceId, u32)]) -> Result<Vec<bool>, PackError> {
        let Self { terms, sources } = self;
        let (mut prober, needs_evidence) = (Prober::new(&*terms).in_block(block), terms.needs_evidence());
        let test = |&(trace, slot): &(TraceId, u32)| {
            let seen = match needs_evidence {
                true => terms.examine_evidence(trace, &block.bare_evidence(slot)?.ok_or(PackError::Corrupt)?),
                false => Some(terms.begin()),
            };
            let Some(mut seen) = seen else { return Ok(false) };
            examine(terms, sources, &mut prober, slot, &mut seen).map(|()| terms.conclude(&seen))
        };
        seals.iter().map(test).collect()
    }

    /// As [`Terms::examine`], for one entry of a trace that has several.
    pub fn examine(&mut self, block: &Block, slot: u32, seen: &mut Seen) -> Result<(), PackError> {
        examine(&self.terms, &mut self.sources, &mut Prober::new(&self.terms).in_block(block), slot, seen)
    }
}

fn examine(
    terms: &Terms,
    sources: &mut HashMap<u64, AtSource>,
    prober: &mut BlockProber<'_, '_, Terms>,
    slot: u32,
    seen: &mut Seen,
) -> Result<(), PackError> {
    if sources.len() > MOST_SOURCES {
        sources.clear();
    }
    for group in prober.groups(slot)? {
        let hash = group.source_hash();
        let at = match hash.and_then(|hash| sources.get(&hash)) {
            Some(&at) => at,
            None => {
                let at = terms.at(group.source()?);
                sources.extend(hash.map(|hash| (hash, at)));
                at
            }
        };
        if terms.enter(at, seen) {
            prober.spans(group, &mut |place, marks| terms.add(at, place, marks, seen));
        }
    }
    Ok(())
}
