//! Testing stored revisions against a search, by their blocks' rows.

use backtrail_model::{Gap, GapReason, TraceId};
use backtrail_pack::probe::{Skimmed, Skimmer};
use backtrail_pack::{Evidence, PackError, Verdict};
use foldhash::HashMap;

use crate::terms::{AtSource, Seen, Terms};

/// A sieve forgets its sources when it has met this many.
const MOST_SOURCES: usize = 1 << 16;

/// One search's test of any number of blocks. It ignores [`Terms::cause`].
pub struct Sieve {
    skimmer: Skimmer<Terms>,
    /// By the source's hash.
    sources: HashMap<u64, AtSource>,
}

/// The test of one revision, whose entries may be in several blocks.
pub struct Trial {
    trace: TraceId,
    may_be_ruled: bool,
    entries: usize,
    examined: usize,
    /// One for each verdict that rulings may have left, from when the seal is examined. `None` is ruled out already.
    readings: Vec<Option<Seen>>,
    is_met: Option<bool>,
}

impl Trial {
    /// `entries` counts those of the earlier revisions too. With `may_be_ruled`, rulings may have changed the seal's doubts.
    pub fn new(trace: TraceId, entries: usize, may_be_ruled: bool) -> Self {
        Self { trace, may_be_ruled, entries, examined: 0, readings: Vec::new(), is_met: None }
    }

    /// `None` if only reading the trace can tell, as when one of its entries has not been examined.
    pub fn is_met(&self) -> Option<bool> {
        self.is_met
    }
}

/// One entry of a block.
#[derive(Clone, Copy, Debug)]
pub struct Exhibit {
    /// The place of its revision's [`Trial`].
    pub trial: usize,
    pub slot: u32,
    /// It is the revision's own seal, which must be examined before the other entries.
    pub is_seal: bool,
}

impl Sieve {
    pub fn new(terms: &Terms) -> Self {
        Self { skimmer: Skimmer::new(terms.clone()), sources: HashMap::default() }
    }

    pub fn examine(&mut self, block: &[u8], exhibits: &[Exhibit], trials: &mut [Trial]) -> Result<(), PackError> {
        let (block, sources) = (&self.skimmer.open(block)?, &mut self.sources);
        let (terms, needs_evidence) = (block.probe(), block.probe().needs_evidence());
        for &Exhibit { trial, slot, is_seal } in exhibits {
            let trial = &mut trials[trial];
            if is_seal && needs_evidence {
                trial.readings = readings(terms, trial, block.bare_evidence(slot)?.ok_or(PackError::Corrupt)?);
            } else if is_seal {
                trial.readings = vec![Some(terms.begin())];
            } else if needs_evidence && block.has_renamed_services() {
                // The seal's evidence has these services' old names.
                continue;
            }
            let Some((first, others)) = trial.readings.split_first_mut() else { continue };
            for seen in [&mut *first].into_iter().chain(&mut *others).flatten() {
                examine(sources, block, slot, seen)?;
            }
            trial.examined += 1;
            if trial.examined == trial.entries {
                let is_met = |seen: &Option<Seen>| seen.as_ref().is_some_and(|seen| terms.conclude(seen));
                trial.is_met = Some(is_met(first)).filter(|&first| others.iter().all(|other| is_met(other) == first));
                trial.readings = Vec::new();
            }
        }
        Ok(())
    }
}

/// Rulings add and lift only doubts. Those decide between two verdicts, and the class and cause of an undecided trace.
fn readings(terms: &Terms, trial: &Trial, mut evidence: Evidence) -> Vec<Option<Seen>> {
    if trial.may_be_ruled && evidence.triggers.iter().any(|trigger| trigger.cause.is_undecided) {
        return Vec::new();
    }
    let mut readings = vec![terms.examine_evidence(trial.trace, &evidence)];
    if trial.may_be_ruled && terms.asks_for_verdict() && Verdict::of(&evidence.gaps) != Verdict::Partial {
        let doubt = Gap { host: None, reason: GapReason::Unverified, cause: None, detail: "".into(), parent_span: 0 };
        evidence.gaps = Vec::from_iter(evidence.gaps.is_empty().then_some(doubt));
        readings.push(terms.examine_evidence(trial.trace, &evidence));
    }
    readings
}

fn examine(
    sources: &mut HashMap<u64, AtSource>,
    block: &Skimmed<'_, Terms>,
    slot: u32,
    seen: &mut Seen,
) -> Result<(), PackError> {
    if sources.len() > MOST_SOURCES {
        sources.clear();
    }
    let terms = block.probe();
    for group in block.groups(slot)? {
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
            block.spans(group, &mut |place, marks| terms.add(at, place, marks, seen));
        }
    }
    Ok(())
}
