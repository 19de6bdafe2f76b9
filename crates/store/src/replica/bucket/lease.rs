//! A replica shows traces only while it knows its shard's recent deletions.
//!
//! Without a bucket no revision is ever withdrawn, so any replica may show what it has. With one, a replica must have applied all that
//! a leader with a quorum had applied within the last [`LEASE`].

use std::time::Duration;

use backtrail_api::{Store, Unavailable};
use openraft::LogIdOptionExt;
use parking_lot::Mutex;

use crate::agreement::micros;
use crate::replica::Replica;

/// A leader may have lost its quorum 2 s before it knows, so a deleted trace shows for at most 10 s.
const LEASE: Duration = Duration::from_secs(8);

/// Times are on the steady clock, which also runs while the machine sleeps.
#[derive(Default)]
pub struct Lease(Mutex<State>);

#[derive(Default)]
struct State {
    /// The replica has all that was committed by then.
    current_at_us: Option<i64>,
    /// A later such time, and the position that the replica has yet to apply for it.
    next: Option<(i64, Option<u64>)>,
}

impl Replica {
    /// It is called at each beat, and before a read fails.
    pub(in crate::replica) fn renew_lease(&self) {
        let (view, now_us) = (&self.context.view, self.context.wall_clock.steady_us());
        let applied = self.applied().index();
        let by_leader = || {
            let seen = view.leader(self.group).filter(|_| self.is_running())?.seen();
            let leader = seen.fresh()?.replica(self.group).filter(|replica| replica.lead.is_some())?;
            Some((now_us - micros(seen.asked.elapsed()) as i64, leader.applied))
        };
        let latest = if self.leadership().is_ok() { Some((now_us, applied)) } else { by_leader() };
        let state = &mut *self.shelving.lease.0.lock();
        let (reached, ahead): (Vec<_>, Vec<_>) = state.next.into_iter().chain(latest).partition(|it| it.1 <= applied);
        state.current_at_us = reached.into_iter().map(|(at_us, _)| at_us).max().max(state.current_at_us);
        state.next = ahead.first().copied();
    }

    pub(in crate::replica) fn check_lease(&self) -> Result<(), Unavailable> {
        let holds = || {
            let since_us = self.context.wall_clock.steady_us() - micros(LEASE) as i64;
            self.shelving.lease.0.lock().current_at_us > Some(since_us)
        };
        if self.context.moved().is_none() || holds() {
            return Ok(());
        }
        self.renew_lease();
        holds().then_some(()).ok_or_else(|| self.problem("has not heard from a quorum which traces are deleted"))
    }
}
