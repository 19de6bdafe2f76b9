//! A limit on the packs under way to one node, so that they yield to commits, heartbeats and polls.
//!
//! All groups share a window. It widens while calls are quick, and halves when one is slow, since that is the first sign
//! of a queue in the network or at a disk.

use std::time::{Duration, Instant};

use tokio::sync::{Mutex, Semaphore};

/// A call takes from `SHARES / widest` to all of these.
const SHARES: u32 = 1024;

pub struct Window {
    /// Calls start in their order, and each learns its share only when it is next.
    turn: Mutex<()>,
    shares: Semaphore,
    share: parking_lot::Mutex<u32>,
    least_share: u32,
}

impl Window {
    /// It lets `first` calls be under way at the start, and never more than `widest`.
    pub fn new(first: u32, widest: u32) -> Self {
        let (shares, share) = (Semaphore::new(SHARES as usize), (SHARES / first).into());
        Self { turn: Mutex::new(()), shares, share, least_share: SHARES / widest }
    }

    /// Makes the call in its turn. `is_quick` is given the time that it took.
    pub async fn pace<T, E>(
        &self,
        call: impl Future<Output = Result<T, E>>,
        is_quick: impl FnOnce(&Result<T, E>, Duration) -> bool,
    ) -> Result<T, E> {
        let _shares = {
            let _turn = self.turn.lock().await;
            let share = *self.share.lock();
            self.shares.acquire_many(share).await
        };
        let began = Instant::now();
        let answer = call.await;
        let is_quick = is_quick(&answer, began.elapsed());
        let share = &mut *self.share.lock();
        *share = (if is_quick { *share * 7 / 8 } else { *share * 2 }).clamp(self.least_share, SHARES);
        answer
    }
}

#[test]
fn one_call_is_under_way_until_they_prove_quick_and_again_once_they_are_slow() {
    use futures::FutureExt;

    let window = Window::new(1, 8);
    let width = || {
        let started = std::cell::Cell::new(0);
        let call = async || {
            started.set(started.get() + 1);
            std::future::pending::<Result<(), ()>>().await
        };
        futures::future::join_all((0..20).map(|_| window.pace(call(), |_, _| true))).now_or_never();
        started.get()
    };
    let answer = |count, is_quick: bool| {
        (0..count).for_each(|_| _ = window.pace(async { Ok::<(), ()>(()) }, |_, _| is_quick).now_or_never());
    };
    assert_eq!(width(), 1);
    answer(100, true);
    assert_eq!(width(), 8);
    answer(3, false);
    assert_eq!(width(), 1);
}
