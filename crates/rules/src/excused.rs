//! The requests that an `[[ignore]]` has matched by their attributes, until the Rust SDK's trigger for each follows its span.

use backtrail_model::{Text, TraceId};

use crate::file::BuiltIn;
use crate::operations::{self, Map};

/// More than a ring has room for triggers.
const MOST: usize = 1 << 16;

/// By trace, service and operation: how many triggers are to be dropped.
#[derive(Debug, Default)]
pub(crate) struct Excused(Map<(TraceId, BuiltIn, Text, Text), u32>);

impl Excused {
    pub fn note(&mut self, trace: TraceId, trigger: BuiltIn, service: &Text, operation: &[u8]) {
        if self.0.len() == MOST {
            self.0.clear();
        }
        *self.0.entry((trace, trigger, service.clone(), operations::name(operation))).or_default() += 1;
    }

    /// Whether the trigger is that of a request which was noted.
    pub fn take(&mut self, trace: TraceId, trigger: BuiltIn, service: &Text, operation: &[u8]) -> bool {
        let key = (trace, trigger, service.clone(), operations::name(operation));
        let Some(count) = self.0.remove(&key) else { return false };
        self.0.extend((count > 1).then(|| (key, count - 1)));
        true
    }
}
