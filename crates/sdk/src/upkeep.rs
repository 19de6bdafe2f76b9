//! The one thread that looks after a process's recorders, and what a fork does to them.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use crate::clock::CLOCK;
use crate::local::Local;
use crate::recorder::Shared;

const INTERVAL: Duration = Duration::from_millis(200);

struct Recorders {
    all: Vec<Weak<Shared>>,
    has_thread: bool,
}

/// The thread holds it for as long as it works, and so does `fork`. A child therefore inherits none of its other locks.
static RECORDERS: Mutex<Recorders> = Mutex::new(Recorders { all: Vec::new(), has_thread: false });
/// This process is a child that still has its parent's rings.
static IS_FORKED: AtomicBool = AtomicBool::new(false);
static FORKS: AtomicU32 = AtomicU32::new(0);

thread_local! {
    static HELD_ACROSS_FORK: Cell<Option<MutexGuard<'static, Recorders>>> = const { Cell::new(None) };
}

fn recorders() -> MutexGuard<'static, Recorders> {
    RECORDERS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// How many forks lie between this process and the one that first asked. It sees a fork in C too, with no system call.
#[inline]
pub fn forks() -> u32 {
    watch_forks();
    FORKS.load(Ordering::Relaxed)
}

#[inline]
fn watch_forks() {
    static HANDLERS: Once = Once::new();
    // SAFETY: the handlers live as long as the process, and the child's neither allocates nor waits.
    #[allow(unsafe_code)]
    HANDLERS.call_once(|| _ = unsafe { libc::pthread_atfork(Some(before_fork), Some(in_parent), Some(in_child)) });
}

pub fn look_after(shared: &Arc<Shared>) -> io::Result<()> {
    shared.writer.list_every_visit();
    watch_forks();
    leave_parent();
    let mut recorders = recorders();
    recorders.start_thread()?;
    recorders.all.push(Arc::downgrade(shared));
    Ok(())
}

/// Gives a forked child its own rings and thread, so that the agent sees it die. Each thread calls this before its
/// first visit, and before a trigger. The child's handler must not, since the child may be about to `exec`.
pub fn leave_parent() {
    if !IS_FORKED.load(Ordering::Acquire) {
        return;
    }
    let mut recorders = recorders();
    if IS_FORKED.load(Ordering::Acquire) {
        for shared in recorders.all.iter().filter_map(Weak::upgrade) {
            match shared.follows_forks {
                // After an error the child goes on recording, in its parent's ring.
                true => _ = shared.writer.leave_to_parent(),
                false => shared.writer.close(),
            }
        }
        recorders.has_thread = false;
        let _ = recorders.start_thread();
        IS_FORKED.store(false, Ordering::Release);
    }
}

extern "C" fn before_fork() {
    let _ = HELD_ACROSS_FORK.try_with(|held| held.set(Some(recorders())));
}

extern "C" fn in_parent() {
    let _ = HELD_ACROSS_FORK.try_with(Cell::take);
}

extern "C" fn in_child() {
    in_parent();
    FORKS.fetch_add(1, Ordering::Relaxed);
    IS_FORKED.store(true, Ordering::Release);
    Local::with(Local::forget_seed);
}

impl Recorders {
    fn start_thread(&mut self) -> io::Result<()> {
        if !self.has_thread {
            thread::Builder::new().name("backtrail".into()).spawn(run)?;
        }
        self.has_thread = true;
        Ok(())
    }

    /// Returns the first failure to replace a ring.
    fn maintain(&mut self) -> Option<io::Error> {
        CLOCK.follow_system_time();
        self.all.retain(|recorder| recorder.strong_count() > 0);
        let maintain = |shared: Arc<Shared>| {
            shared.key.refresh();
            shared.stalls.sweep(Instant::now(), |trace, operation| shared.fire_for_stall(trace, operation));
            shared.templates.learn(&shared.writer);
            shared.writer.maintain(Instant::now()).err()
        };
        self.all.iter().filter_map(Weak::upgrade).filter_map(maintain).reduce(|first, _| first)
    }
}

fn run() {
    let mut was_failing = false;
    loop {
        thread::sleep(INTERVAL);
        let failure = recorders().maintain();
        if let Some(error) = failure.as_ref().filter(|_| !was_failing) {
            tracing::warn!(%error, "Backtrail's ring was removed or damaged, and cannot be replaced yet");
        }
        was_failing = failure.is_some();
    }
}
