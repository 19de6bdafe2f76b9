//! Bounds the memory that dead rings hold on a host whose agent is not running, where a service in a crash loop
//! would otherwise leave one behind at every start.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use backtrail_model::record::{self, Body, Record, flag};
use backtrail_model::{Class, TraceId, outcome};
use backtrail_span::{Template, inline};

use crate::layout::{COUNTERS, DROPPED_RECORDS};
use crate::mapping::{Mapping, lock_for_reading};
use crate::reader::{Harvest, Reader};
use crate::rings::{RING_EXTENSION, open_ring, writer_is_gone};

const MAX_DEAD_RINGS: f64 = 32.0;
/// A sparse ring that holds less than this counts as part of a ring.
const WHOLE_RING_BYTES: u64 = 32 << 20;

/// Removes the oldest dead rings beyond the limit, and returns what was lost with them, by drop counter.
pub fn remove_surplus(folder: &Path) -> [u64; COUNTERS] {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut dead: Vec<_> = paths
        .filter(|path| path.extension().is_some_and(|extension| extension == RING_EXTENSION))
        .filter_map(|path| {
            let file = open_ring(&path).ok().filter(writer_is_gone)?;
            let found = file.metadata().ok()?;
            let weight = (found.blocks() * 512) as f64 / found.len().min(WHOLE_RING_BYTES) as f64;
            Some((found.modified().ok()?, path, weight.min(1.0)))
        })
        .collect();
    dead.sort_unstable_by(|one, other| (one.0, &one.1).cmp(&(other.0, &other.1)));
    let mut left: f64 = dead.iter().map(|(.., weight)| weight).sum();
    let mut lost = [0; COUNTERS];
    for (_, path, weight) in &dead {
        if left <= MAX_DEAD_RINGS {
            break;
        }
        left -= weight;
        // A ring that an agent has open is the agent's to finish.
        let Some(file) = open_ring(path).ok().filter(lock_for_reading) else { continue };
        if fs::remove_file(path).is_err() {
            continue;
        }
        let mut harvest = Harvest::default();
        match Mapping::open(&file) {
            Ok(mapping) if mapping.is_intact() => {
                let mut reader = Reader::new(&mapping);
                reader.read(&mapping, false, usize::MAX, &mut harvest);
                harvest.open_visits.extend(mapping.visit_slots().iter().filter_map(crate::open_visits::read));
                left_to_agent(&harvest, &reader.tables.templates).values().for_each(|&class| lost[class as usize] += 1);
            }
            _ => harvest.corrupt = true,
        }
        lost = std::array::from_fn(|counter| lost[counter] + harvest.dropped[counter]);
        lost[DROPPED_RECORDS] += record::records(&harvest.records).count() as u64 + u64::from(harvest.corrupt);
        harvest.triggers.iter().filter(|fired| !fired.is_refusal()).for_each(|fired| lost[fired.class as usize] += 1);
    }
    lost
}

/// The traces for which the agent would have fired a built-in trigger: a request failed, was cancelled, or died with
/// its process. One for which the ring holds a trigger of that class is left out.
fn left_to_agent(harvest: &Harvest, templates: &[Template]) -> BTreeMap<TraceId, Class> {
    let mut classes = BTreeMap::from_iter(harvest.open_visits.iter().map(|&(trace, _)| (trace, Class::Error)));
    for (Record { header, body }, _) in record::records(&harvest.records).flatten() {
        const JUDGED: u8 = flag::AUTOMATIC | flag::ENTRY | flag::TOP;
        let mut span = Vec::new();
        let has_failed = match body {
            _ if header.flags & (JUDGED | flag::FIRED) != JUDGED => continue,
            Body::Span(span) => outcome::has_failed(span),
            Body::Templated { template, values } => {
                inline::decode(templates, template, values, &mut span).is_ok() && outcome::has_failed(&span)
            }
            _ => continue,
        };
        if has_failed {
            classes.insert(header.trace, Class::Error);
        } else if header.flags & flag::CANCELLED != 0 {
            classes.entry(header.trace).or_insert(Class::Slow);
        }
    }
    for fired in &harvest.triggers {
        if classes.get(&fired.trace) == Some(&fired.class) {
            classes.remove(&fired.trace);
        }
    }
    classes
}
