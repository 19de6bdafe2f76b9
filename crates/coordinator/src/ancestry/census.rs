//! Tests what hosts have learnt of their operations against every request. A trace enters the fleet once, so:
//!
//! - If it has several requests that pass for entries, one may lie below another. A look at all hosts shows that.
//! - If it has only requests that pass for calls, one may have come from outside. Their hosts probe these *strays*.
//!
//! Both also have harmless causes, such as a browser's trace or a long job. So the census only chooses what is looked into.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use backtrail_model::{Fingerprint, HostId};
use backtrail_wire::ancestry::{CENSUS_MS, Stray, Tally};
use foldhash::HashMap;

use crate::time::{Instant, Micros, millis};

/// A trace's entries are kept for at least this long, and for four export delays.
const ENTRIES_KEPT_FOR: Micros = millis(20_000);
/// In about 35 MB for each of the two. Past this the older are forgotten early.
const MOST_TRACES: usize = 1 << 20;
/// One trace of each [`Shape`] is looked at in this time, well within the time for which hosts remember a caller.
const SHAPES_KEPT_FOR: Micros = millis(60_000);
const MOST_SHAPES: usize = 1 << 14;
/// Further calls are not tested.
const MOST_CALL_BYTES: usize = 64 << 20;

/// The set of a trace's operations that pass for entries, with four bits for each.
type Shape = u64;

fn shape_of(operation: u64) -> Shape {
    (0..4).fold(0, |shape, part| shape | 1 << (operation >> (16 * part) & 63))
}

fn charge(tally: &Tally) -> usize {
    size_of::<(Instant, HostId, Tally)>() + tally.traces.size()
}

#[derive(Debug, Default)]
pub(super) struct Census {
    /// By fingerprint: the newer, and the older.
    entries: [HashMap<u64, Shape>; 2],
    entries_since: Instant,
    /// When a trace of each was last chosen.
    shapes: HashMap<Shape, Instant>,
    shapes_swept_at: Instant,
    /// A trace's further entries and its calls wait, with the time when they came, until the rest has been exported.
    repeated: VecDeque<(Instant, Fingerprint)>,
    calls: VecDeque<(Instant, HostId, Tally)>,
    call_bytes: usize,
}

impl Census {
    pub fn add(&mut self, host: HostId, tally: Tally, now: Instant) {
        if !tally.are_calls {
            let shape = shape_of(tally.operation);
            tally.traces.to_vec().into_iter().for_each(|trace| self.add_entry(trace, shape, now));
        } else if self.call_bytes < MOST_CALL_BYTES {
            self.call_bytes += charge(&tally);
            self.calls.push_back((now, host, tally));
        }
    }

    fn add_entry(&mut self, trace: Fingerprint, own: Shape, now: Instant) {
        if self.entries[0].len() >= MOST_TRACES {
            self.forget_older(now);
        }
        let [newer, older] = &mut self.entries;
        let shape = newer.entry(trace.0).or_insert_with(|| older.get(&trace.0).copied().unwrap_or(0));
        let is_first = *shape == 0;
        *shape |= own;
        if !is_first && self.repeated.len() < MOST_TRACES {
            self.repeated.push_back((now, trace));
        }
    }

    fn shape(&self, trace: Fingerprint) -> Option<Shape> {
        self.entries.iter().find_map(|entries| entries.get(&trace.0).copied())
    }

    fn forget_older(&mut self, now: Instant) {
        self.entries = [HashMap::default(), std::mem::take(&mut self.entries[0])];
        self.entries_since = now;
    }

    /// The traces to look at now, and each host's strays. `exports` is how long an SDK may hold a span.
    pub fn due(&mut self, exports: Micros, now: Instant) -> (Vec<Fingerprint>, BTreeMap<HostId, Vec<Stray>>) {
        let (mut chosen, mut strays) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let wait = exports + millis(CENSUS_MS);
        while let Some((_, trace)) = self.repeated.pop_front_if(|(came_at, _)| *came_at + wait <= now) {
            if let Some(shape) = self.shape(trace).filter(|_| self.shapes.len() < MOST_SHAPES)
                && let Entry::Vacant(new) = self.shapes.entry(shape)
            {
                new.insert(now);
                chosen.push(trace);
            }
        }
        // A proxy's span waits a further delay on its host before it counts as a request.
        let wait = wait + exports;
        while let Some((came_at, host, tally)) = self.calls.pop_front_if(|(came_at, ..)| *came_at + wait <= now) {
            self.call_bytes -= charge(&tally);
            let lacks_entry = |&trace: &Fingerprint| self.shape(trace).is_none();
            // One finding decides for all of the operation's requests.
            if let Some(Fingerprint(fingerprint)) = tally.traces.to_vec().into_iter().find(lacks_entry) {
                let waited_ms = ((now - came_at).0 / 1000).try_into().unwrap_or(u32::MAX);
                strays.entry(host).or_default().push(Stray { operation: tally.operation, fingerprint, waited_ms });
            }
        }
        if now - self.entries_since >= ENTRIES_KEPT_FOR.max(exports * 4) {
            self.forget_older(now);
        }
        if now - self.shapes_swept_at >= SHAPES_KEPT_FOR / 10 {
            self.shapes.retain(|_, chosen_at| now - *chosen_at < SHAPES_KEPT_FOR);
            self.shapes_swept_at = now;
        }
        (chosen, strays)
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE")]
fn known_issue_a_browsers_trace_hides_no_call_between_the_same_two_entries() {
    let (mut census, [browsers, gateways]) = (Census::default(), [1, 2].map(Fingerprint));
    for operation in [3, 5] {
        let traces = [browsers, gateways].into_iter().collect();
        census.add(HostId(operation), Tally { operation, are_calls: false, traces }, Instant::START);
    }
    let (chosen, _) = census.due(millis(6_000), Instant::START + millis(15_000));
    assert!(chosen.contains(&browsers));
    assert!(chosen.contains(&gateways), "KNOWN ISSUE: one trace of each shape is looked at in a minute");
}
