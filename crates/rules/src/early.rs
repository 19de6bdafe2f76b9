//! Requests that ended before their host had a threshold for their operation, as after an agent's restart. The fleet
//! may have one, and it comes with the answer to the next report.

use std::collections::VecDeque;

use backtrail_model::{OperationKey, Text, TraceId};

/// Seven seconds of a host that serves 9,000 requests a second, in 9 MiB.
const MOST_HELD: usize = 1 << 16;
/// An operation is reported within ten seconds. If the answers bring no threshold, the fleet has none either.
const PATIENCE_MS: u64 = 15_000;

#[derive(Debug)]
pub struct Request {
    pub trace: TraceId,
    pub came_ms: u64,
    pub duration_ns: u64,
    /// The entry in which it was counted.
    pub cohort: Text,
    pub key: OperationKey,
    /// As they may leave the host.
    pub service: Text,
    pub operation: Text,
}

/// Oldest first, each with the time of the first answer after it.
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

    /// When the oldest came.
    pub fn since_ms(&self) -> Option<u64> {
        self.0.front().map(|(request, _)| request.came_ms)
    }

    pub fn note_answer(&mut self, now_ms: u64) {
        self.0.iter_mut().rev().take_while(|(_, at_ms)| at_ms.is_none()).for_each(|(_, at_ms)| *at_ms = Some(now_ms));
    }

    /// Starts each request's patience again at the next answer.
    pub fn forget_answers(&mut self) {
        self.0.iter_mut().for_each(|(_, at_ms)| *at_ms = None);
    }

    /// Gives up those for which the fleet has no threshold, and returns their number.
    pub fn expire(&mut self, now_ms: u64) -> usize {
        let is_old = |(_, at_ms): &(_, Option<u64>)| at_ms.is_some_and(|at_ms| at_ms + PATIENCE_MS < now_ms);
        self.0.drain(..self.0.partition_point(is_old)).len()
    }

    /// Keeps those for which `judge` returns false.
    pub fn settle(&mut self, mut judge: impl FnMut(&Request) -> bool) {
        self.0.retain(|(request, _)| !judge(request));
        self.0.shrink_to(2 * self.0.len());
    }
}
