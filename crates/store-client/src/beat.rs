//! Timetables that follow the wall clock, so that every process's periodic work falls together.
//!
//! Waking a thread costs a virtual machine more than most chores do. On one timetable a node wakes once for all of its
//! chores, and hears from all of its peers at once. Clocks that differ or jump cost only CPU.

use std::time::Duration;

/// The interval of status polls, Raft's heartbeats and a node's chores.
pub const BEAT: Duration = Duration::from_millis(250);

/// The time since the wall clock, set ahead by `offset`, was last at a multiple of `period`.
pub fn since(period: Duration, offset: Duration) -> Duration {
    Duration::from_micros((crate::unix_us() + offset.as_micros() as u64) % period.as_micros() as u64)
}

/// Waits until the wall clock is next at a multiple of `period`.
pub async fn next(period: Duration) {
    tokio::time::sleep(period - since(period, Duration::ZERO)).await;
}
