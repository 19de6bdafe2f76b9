//! A limit on the packs that a process has on the network, so that small messages do not queue behind them.
//!
//! It widens while packs get through quickly, and halves when one does not.

use std::ops::RangeInclusive;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

/// A wider window gives each pack a smaller share of these.
const SHARES: u32 = 1024;

#[derive(Debug)]
pub struct Window {
    /// Packs enter in their order, and each learns its share only when it is next.
    turn: Mutex<()>,
    shares: Semaphore,
    share: parking_lot::Mutex<u32>,
    widths: RangeInclusive<u32>,
}

/// Dropping it frees the place and leaves the width as it is.
pub struct Place<'a> {
    window: &'a Window,
    _shares: Option<SemaphorePermit<'a>>,
}

impl Window {
    /// It begins at its narrowest.
    pub fn new(widths: RangeInclusive<u32>) -> Self {
        let share = (SHARES / widths.start()).into();
        Self { turn: Mutex::new(()), shares: Semaphore::new(SHARES as usize), share, widths }
    }

    pub async fn enter(&self) -> Place<'_> {
        let _turn = self.turn.lock().await;
        let share = *self.share.lock();
        Place { window: self, _shares: self.shares.acquire_many(share).await.ok() }
    }
}

impl Place<'_> {
    pub fn leave(self, was_quick: bool) {
        let (share, widths) = (&mut *self.window.share.lock(), &self.window.widths);
        let next = if was_quick { *share * 7 / 8 } else { *share * 2 };
        *share = next.clamp(SHARES / widths.end(), SHARES / widths.start());
    }
}

#[test]
fn it_widens_while_packs_are_quick_and_narrows_when_they_are_not() {
    use futures::FutureExt;

    let window = Window::new(1..=8);
    let enter = || window.enter().now_or_never();
    let width = || std::iter::from_fn(enter).collect::<Vec<_>>().len();
    let pass = |count, was_quick| (0..count).for_each(|_| enter().unwrap().leave(was_quick));
    assert_eq!(width(), 1);
    pass(100, true);
    assert_eq!(width(), 8);
    pass(3, false);
    assert_eq!(width(), 1);
}
