//! Gathering the calls that coordinators send at the same instant, so that they share one round of Raft.
//!
//! A round costs as much CPU as dozens of traces do.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

/// While calls come at most `BUSY_GAP` apart, one waits this long for those that were sent with it.
const PATIENCE: Duration = Duration::from_millis(15);
const BUSY_GAP: Duration = Duration::from_millis(300);

pub struct Gathering<I, O> {
    state: Mutex<State<I, O>>,
    is_full: Notify,
}

struct State<I, O> {
    calls: Vec<(I, oneshot::Sender<O>)>,
    last_call: Option<Instant>,
}

impl<I, O> Default for Gathering<I, O> {
    fn default() -> Self {
        Self { state: State { calls: Vec::new(), last_call: None }.into(), is_full: Notify::new() }
    }
}

impl<I, O> Gathering<I, O> {
    /// Waits until `expected` calls are gathered, or for a moment. The first caller's `work` then answers them all, in
    /// order, and a call that it leaves out gets `None`. The future must run to its end.
    pub async fn join(&self, input: I, expected: usize, work: impl AsyncFnOnce(Vec<I>) -> Vec<O>) -> Option<O> {
        let ((answer, answered), is_full) = (oneshot::channel(), self.is_full.notified());
        let (count, is_busy) = {
            let mut state = self.state.lock();
            state.calls.push((input, answer));
            (state.calls.len(), state.last_call.replace(Instant::now()).is_some_and(|last| last.elapsed() < BUSY_GAP))
        };
        if count == 1 {
            if is_busy && count < expected {
                timeout(PATIENCE, is_full).await.ok();
            }
            let (inputs, answers): (Vec<_>, Vec<_>) = std::mem::take(&mut self.state.lock().calls).into_iter().unzip();
            answers.into_iter().zip(work(inputs).await).for_each(|(answer, output)| _ = answer.send(output));
        } else if count >= expected {
            self.is_full.notify_waiters();
        }
        answered.await.ok()
    }
}

#[tokio::test]
async fn a_lone_call_goes_at_once_and_busy_calls_share_their_work() {
    let gathering = Gathering::default();
    let work = async |inputs: Vec<u32>| inputs.iter().map(|input| (*input, inputs.len())).collect();
    assert_eq!(gathering.join(0, 3, work).await, Some((0, 1)));
    gathering.state.lock().last_call = Some(Instant::now() + Duration::from_secs(3600));
    let answers = futures::future::join_all((1..=3).map(|input| gathering.join(input, 3, work))).await;
    assert_eq!(answers, [Some((1, 3)), Some((2, 3)), Some((3, 3))]);
    assert_eq!(gathering.join(4, 3, async |_| Vec::new()).await, None);
}
