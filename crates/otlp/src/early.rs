//! Spans that a plug-in recorded before it knew of its agent. Their exporter's copies lack the plain stamp `copy`, since
//! the endpoint may be a Collector. The agent that has the plug-in's own records must ignore those copies.
//!
//! Go and Java later put such visits in their spools. Python and Node name their ring and process in the stamp.

use std::sync::{Mutex, OnceLock, PoisonError};

use backtrail_model::proto::{Fields, Value};

/// More than a plug-in's outbox has visits.
const MOST_NUMBERS: usize = 1 << 17;
const TRACE_STATE: u32 = 3;

/// The numbers are random, so the folders and ports of a process can share one set.
struct Numbers(OnceLock<Mutex<foldhash::HashSet<u64>>>);

/// Most processes never make this set.
static VISITS: Numbers = Numbers(OnceLock::new());
static WRITERS: Numbers = Numbers(OnceLock::new());

impl Numbers {
    fn insert(&self, number: u64) {
        let mut numbers = self.0.get_or_init(Mutex::default).lock().unwrap_or_else(PoisonError::into_inner);
        if numbers.len() == MOST_NUMBERS {
            numbers.clear();
        }
        numbers.insert(number);
    }

    fn contains(&self, number: u64) -> bool {
        self.0.get().is_some_and(|numbers| numbers.lock().unwrap_or_else(PoisonError::into_inner).contains(&number))
    }
}

pub fn note(visit: u64) {
    VISITS.insert(visit);
}

/// Notes a ring that the agent reads, or a process that has asked for its introduction.
pub fn note_writer(number: u64) {
    WRITERS.insert(number);
}

#[inline]
pub fn is_copy(span: &[u8]) -> bool {
    VISITS.0.get().is_some() && visit_of(span).is_some_and(|visit| VISITS.contains(visit))
}

/// Whether the stamp is `copy RING PROCESS`, and the agent knows one of the two.
pub fn names_known_writer(stamp: &[u8]) -> bool {
    let Some(Ok(numbers)) = stamp.strip_prefix(b"copy ").map(str::from_utf8) else { return false };
    numbers.split(' ').take(2).any(|word| u64::from_str_radix(word, 16).is_ok_and(|number| WRITERS.contains(number)))
}

/// These plug-ins keep a span's visit in its trace state.
fn visit_of(span: &[u8]) -> Option<u64> {
    let (_, Value::Bytes(state)) = Fields::new(span).take(3).find(|field| field.0 == TRACE_STATE)? else { return None };
    let origin = str::from_utf8(state).ok()?.split(',').find_map(|member| member.strip_prefix("bt=0"))?;
    u64::from_str_radix(origin.get(..16)?, 16).ok()
}
