//! The loop's timer. The runtime's own would wake the thread a second time for most deadlines, as its wheel turns.

use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct Alarm {
    timer: AsyncFd<OwnedFd>,
    set_ms: Option<u64>,
}

impl Alarm {
    #[allow(unsafe_code)]
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` keeps one descriptor open for its whole life, and nothing replaces this one.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { timer, set_ms: None })
    }

    /// Wakes the task at `at_ms`, a time yet to come on the clock of [`crate::Now::ms`].
    pub fn wake_at(&mut self, context: &mut Context<'_>, at_ms: u64) {
        // Setting it clears the kernel's count, so it is never read.
        while let Poll::Ready(Ok(mut ready)) = self.timer.poll_read_ready(context) {
            ready.clear_ready();
            self.set_ms = None;
        }
        if self.set_ms.replace(at_ms) != Some(at_ms) {
            let it_value = Timespec::try_from(Duration::from_millis(at_ms)).expect("the time is near the present");
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(self.timer.get_ref(), TimerfdTimerFlags::ABSTIME, &once)
                .expect("the timer and time are valid");
        }
    }
}
