//! Pacing the entries that a node sends to another that is slow or far behind, so that they yield to commits and heartbeats.
//!
//! All groups share one window of one to eight appends to that node. It widens while they do no harm, and halves
//! when one fails or crawls, or when other work is delayed. An append's own time says little: in a storm every sync is slow.

use std::time::{Duration, Instant};

use tokio::sync::{Mutex, Semaphore};

const QUICK: Duration = Duration::from_secs(1);
/// An append takes from `LEAST_SHARE` to all of these.
const SHARES: u32 = 64;
const LEAST_SHARE: u32 = 8;

pub struct CatchUp {
    /// Appends start in their order, and each learns its share only when it is next.
    turn: Mutex<()>,
    shares: Semaphore,
    share: parking_lot::Mutex<u32>,
}

impl Default for CatchUp {
    fn default() -> Self {
        Self { turn: Mutex::new(()), shares: Semaphore::new(SHARES as usize), share: SHARES.into() }
    }
}

impl CatchUp {
    /// `is_strained` says whether commits or polls are being delayed.
    pub async fn pace<T, E>(
        &self,
        append: impl Future<Output = Result<T, E>>,
        is_strained: impl FnOnce() -> bool,
    ) -> Result<T, E> {
        let _shares = {
            let _turn = self.turn.lock().await;
            let share = *self.share.lock();
            self.shares.acquire_many(share).await
        };
        let began = Instant::now();
        let answer = append.await;
        let is_quick = answer.is_ok() && began.elapsed() < QUICK && !is_strained();
        let share = &mut *self.share.lock();
        *share = (if is_quick { *share * 7 / 8 } else { *share * 2 }).clamp(LEAST_SHARE, SHARES);
        answer
    }
}

#[test]
fn one_append_is_under_way_until_they_prove_quick_and_again_once_they_fail() {
    use futures::FutureExt;

    let catch_up = CatchUp::default();
    let window = || {
        let started = std::cell::Cell::new(0);
        let append = async || {
            started.set(started.get() + 1);
            std::future::pending::<Result<(), ()>>().await
        };
        futures::future::join_all((0..20).map(|_| catch_up.pace(append(), || false))).now_or_never();
        started.get()
    };
    let answer = |count, result: Result<(), ()>| {
        (0..count).for_each(|_| _ = catch_up.pace(async { result }, || false).now_or_never())
    };
    assert_eq!(window(), 1);
    answer(100, Ok(()));
    assert_eq!(window(), 8);
    answer(3, Err(()));
    assert_eq!(window(), 1);
    answer(100, Ok(()));
    (0..3).for_each(|_| _ = catch_up.pace(async { Ok::<_, ()>(()) }, || true).now_or_never());
    assert_eq!(window(), 1, "it yields to commits");
}
