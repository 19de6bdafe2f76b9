//! Requests that ended before their host had a threshold for their operation, as after an agent's restart. The fleet
//! may have one, and it comes with the answer to the next report.

use std::collections::VecDeque;

use backtrail_model::{Text, TraceId};

/// Seven seconds of a host that serves 9,000 requests a second, in under 6 MiB.
const MOST_HELD: usize = 1 << 16;
/// An operation is reported within ten seconds. If no answer follows, the fleet has no threshold either.
const PATIENCE_MS: u64 = 15_000;

#[derive(Debug)]
pub struct Request {
    pub trace: TraceId,
    pub duration_ns: u64,
    /// As they may leave the host.
    pub service: Text,
    pub operation: Text,
}

/// Oldest first, each with the time of the first report after it.
#[derive(Debug, Default)]
pub struct Early(VecDeque<(Request, Option<u64>)>);

impl Early {
    /// Whether an older one was given up for it.
    pub fn hold(&mut self, request: Request) -> bool {
        let is_full = self.0.len() == MOST_HELD;
        if is_full {
            self.0.pop_front();
        }
        self.0.push_back((request, None));
        is_full
    }

    pub fn note_report(&mut self, now_ms: u64) {
        self.0.iter_mut().rev().take_while(|(_, at_ms)| at_ms.is_none()).for_each(|(_, at_ms)| *at_ms = Some(now_ms));
        let is_old = |(_, at_ms): &(_, Option<u64>)| at_ms.is_some_and(|at_ms| at_ms + PATIENCE_MS < now_ms);
        self.0.drain(..self.0.partition_point(is_old));
    }

    /// Takes back the reports, which may not have arrived. Returns whether any request waits.
    pub fn forget_reports(&mut self) -> bool {
        self.0.iter_mut().for_each(|(_, at_ms)| *at_ms = None);
        !self.0.is_empty()
    }

    /// Keeps those for which `judge` returns false.
    pub fn settle(&mut self, mut judge: impl FnMut(&Request) -> bool) {
        self.0.retain(|(request, _)| !judge(request));
        self.0.shrink_to(2 * self.0.len());
    }
}
