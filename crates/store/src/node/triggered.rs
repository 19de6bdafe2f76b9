//! Looking for unstored traces among the fleet's triggers. That takes a pass over all pending ones, so lookups share it.

use std::time::Instant;

use backtrail_api::{Absence, BlindSpots, Unavailable};
use backtrail_model::TraceId;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

use super::Context;
use crate::fleet::Fleet;
use crate::unavailable;

/// After a pass, the next waits this many times as long as it took.
const REST: u32 = 4;

type Lookup = (Vec<TraceId>, oneshot::Sender<Vec<Absence>>);

#[derive(Default)]
pub struct Passes {
    waiting: Mutex<Vec<Lookup>>,
    next_at: tokio::sync::Mutex<Option<Instant>>,
}

impl Passes {
    /// The answer is from a `pass` that began after this call: its own, or another caller's.
    async fn join(&self, traces: Vec<TraceId>, pass: impl FnOnce(&[TraceId]) -> Vec<Absence>) -> Option<Vec<Absence>> {
        let (answer, mut answered) = oneshot::channel();
        self.waiting.lock().push((traces, answer));
        let mut next_at = self.next_at.lock().await;
        if let Ok(found) = answered.try_recv() {
            return Some(found);
        }
        if let Some(at) = next_at.filter(|at| *at > Instant::now()) {
            tokio::time::sleep_until(at.into()).await;
        }
        let (lookups, began) = (std::mem::take(&mut *self.waiting.lock()), Instant::now());
        let mut found = pass(&Vec::from_iter(lookups.iter().flat_map(|(traces, _)| traces).copied())).into_iter();
        for (traces, answer) in lookups {
            answer.send(found.by_ref().take(traces.len()).collect()).ok();
        }
        *next_at = Some(Instant::now() + began.elapsed() * REST);
        answered.try_recv().ok()
    }
}

impl Context {
    /// As [`Inner::Triggered`](crate::protocol::Inner::Triggered).
    pub(super) async fn triggered(
        &self,
        traces: Vec<TraceId>,
    ) -> Result<(Vec<Absence>, BlindSpots, bool), Unavailable> {
        let replica = self.fleet_replica()?;
        replica.barrier().await?;
        let locked = || MutexGuard::map(replica.fleet.lock(), |state| &mut state.fleet);
        let found = replica.passes.join(traces, |traces| Fleet::absences(locked, traces)).await;
        let found = found.ok_or_else(|| unavailable("the fleet's triggers could not be searched"))?;
        let (unix_ms, retention) = (self.now_us() / 1000, self.poll_clocks().agreement.retention);
        let fleet = locked();
        Ok((found, fleet.blind_spots(unix_ms, retention.as_millis() as u64), fleet.has_hosts()))
    }
}

#[tokio::test(start_paused = true)]
async fn lookups_that_come_during_a_rest_share_one_pass_and_each_gets_its_own_answers() {
    let (passes, count) = (Passes::default(), std::cell::Cell::new(0));
    *passes.next_at.lock().await = Some(Instant::now() + std::time::Duration::from_secs(3600));
    let explain = |trace: &TraceId| Absence::Awaiting(vec![trace.to_string().into()]);
    let pass = |traces: &[TraceId]| {
        count.set(count.get() + 1);
        traces.iter().map(explain).collect()
    };
    let look_up = async |first: u128| {
        let traces: Vec<TraceId> = (first..2 * first).map(TraceId::from).collect();
        assert_eq!(passes.join(traces.clone(), pass).await, Some(traces.iter().map(explain).collect()));
    };
    futures::future::join_all((0..12).map(look_up)).await;
    assert_eq!(count.get(), 1);
}
