//! What the native plug-ins share, whatever their language. It sorts OpenTelemetry's spans into visits, and records
//! them through the Rust SDK, which has the trails, signatures, ID marks and counts.
//!
//! A language's binding keeps the span objects, the current context and the hooks into libraries. It gives each span a
//! [`Place`] as it starts, and hands that place the [`Finished`] span. Nothing here calls the binding while it holds a lock.

mod conventions;
mod outlet;
mod place;
mod relay;
mod unfit;
mod visit;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{SystemTime, UNIX_EPOCH};

pub use backtrail_model::ending::EndedBy;
pub use backtrail_model::outcome::is_status_key;
pub use backtrail_model::trail::mark_span_id;
pub use backtrail_model::{TraceId, delivery, grpc};
pub use backtrail_sdk::manual::{
    Event, Finished, Status, Traceparent, find_trail, forks, new_span_id, new_trace_id, other_members, remote_flags,
};
pub use backtrail_sdk::{Attributes, Kind, Link, Value};
pub use conventions::{STAMP_KEY, dialled, grpc_code, has_failed, takes_request};
pub use outlet::{Origin, Outlet, Scope};
pub use place::{Caller, Fault, Ids, Marks, Place, Role, Start, Trail};
pub use relay::{Line, Relay, note};
pub use unfit::report_unfit;
pub use visit::{FindOutlet, Visit};

pub fn unix_ns() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as u64)
}

/// Locks a mutex whose content is sound even after a panic.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
