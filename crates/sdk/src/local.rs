//! What each thread keeps for itself: its lane, its random numbers and spare buffers.
//!
//! The state starts as a constant and has no destructor, so using it needs no check. Whatever must happen once, or at
//! the thread's exit, happens where a list runs empty or full.

use std::cell::{Cell, RefCell};
use std::mem::{self, ManuallyDrop};
use std::sync::Mutex;

use backtrail_model::TraceId;
use backtrail_model::trail::mark_trace_id;
use backtrail_ring::Lane;
use rand::TryRngCore;
use rand::rngs::OsRng;

use crate::draft::Draft;
use crate::visit::Visit;

/// A thread that ends more spans than it begins passes its spares on in batches of this size.
const BATCH: usize = 64;
/// Spares beyond this are freed.
const MAX_SHARED: usize = 8192;
pub const GUESSES: usize = 1024;

type SharedSpares<T> = Mutex<Vec<Box<T>>>;

static SPARE_DRAFTS: SharedSpares<Draft> = Mutex::new(Vec::new());
static SPARE_VISITS: SharedSpares<Visit> = Mutex::new(Vec::new());

pub struct Local {
    pub lane: Lane,
    /// Lehmer's generator: odd, or zero until its first use.
    random: Cell<u128>,
    pub drafts: Spares<Draft>,
    pub visits: Spares<Visit>,
    /// By a hash of a span's name and recorder, the place of the plan that such a span last had, or zero.
    pub guesses: [Cell<u16>; GUESSES],
    /// Where a plan writes a span's values. A span that needs more goes inline.
    pub room: RefCell<[u8; 2048]>,
}

/// Frees the spares when the thread exits.
struct Exit;

thread_local! {
    static LOCAL: ManuallyDrop<Local> = const {
        ManuallyDrop::new(Local {
            lane: Lane::new(),
            random: Cell::new(0),
            drafts: Spares::new(&SPARE_DRAFTS),
            visits: Spares::new(&SPARE_VISITS),
            guesses: [const { Cell::new(0) }; _],
            room: RefCell::new([0; _]),
        })
    };
    static EXIT: Exit = const { Exit };
}

impl Drop for Exit {
    fn drop(&mut self) {
        LOCAL.with(|local| (local.drafts.close(), local.visits.close()));
    }
}

impl Local {
    /// `work` runs outside `LocalKey::with`, which the compiler would not inline with that much in it.
    #[inline(always)]
    #[allow(unsafe_code)]
    pub fn with<T>(work: impl FnOnce(&Self) -> T) -> T {
        // SAFETY: the state has no destructor, so it lives as long as this thread, and nothing borrows it mutably.
        work(unsafe { &*LOCAL.with(|local| &raw const **local) })
    }

    /// Asks for the spares that will be taken next. Those were mostly last written on another core.
    #[inline]
    #[cfg_attr(not(feature = "tower"), expect(dead_code))]
    pub fn prefetch() {
        Self::with(|local| (local.visits.prefetch(), local.drafts.prefetch()));
    }

    /// Never zero.
    #[inline(always)]
    pub fn random_id(&self) -> u64 {
        self.random.set(self.random.get().wrapping_mul(0xda94_2042_e4dd_58b5));
        match (self.random.get() >> 64) as u64 {
            0 => self.seed(),
            id => id,
        }
    }

    #[inline(always)]
    pub fn random_trace(&self) -> TraceId {
        mark_trace_id((u128::from(self.random_id()) << 64 | u128::from(self.random_id())).into())
    }

    /// A forked child must not repeat its parent's numbers.
    pub fn forget_seed(&self) {
        self.random.set(0);
    }

    #[cold]
    fn seed(&self) -> u64 {
        crate::upkeep::leave_parent();
        let mut seed = [0; 16];
        OsRng.try_fill_bytes(&mut seed).expect("the system has random numbers");
        self.random.set(u128::from_ne_bytes(seed) | 1);
        self.random_id()
    }
}

/// Something that holds the link to the next spare while it is one itself.
pub trait Spare {
    fn next(&mut self) -> &mut Option<Box<Self>>;

    /// Asks for the part of it that is nearly always used.
    #[inline(always)]
    fn prefetch(&self) {
        backtrail_ring::prefetch::<5>((&raw const *self).cast());
    }
}

pub struct Spares<T: 'static> {
    first: Cell<Option<Box<T>>>,
    /// How many more the list takes. It is zero until [`Exit`] is in place, and after it has run.
    room: Cell<usize>,
    /// Only ever tried, so no thread waits for it.
    shared: &'static SharedSpares<T>,
}

impl<T: Spare> Spares<T> {
    const fn new(shared: &'static SharedSpares<T>) -> Self {
        Self { first: Cell::new(None), room: Cell::new(0), shared }
    }

    #[inline(always)]
    pub fn take(&self, make: impl FnOnce() -> Box<T>) -> Box<T> {
        self.pop().unwrap_or_else(|| self.refill(make))
    }

    #[inline(always)]
    pub fn put(&self, spare: Box<T>) {
        match self.room.get() {
            0 => self.pass_on(spare),
            _ => self.push(spare),
        }
    }

    #[inline(always)]
    fn pop(&self) -> Option<Box<T>> {
        let mut spare = self.first.take()?;
        // Here and below, what is forgotten is `None`, which the compiler cannot always see.
        mem::forget(self.first.replace(spare.next().take()));
        self.room.set(self.room.get() + 1);
        Some(spare)
    }

    #[inline(always)]
    fn push(&self, mut spare: Box<T>) {
        mem::forget(mem::replace(spare.next(), self.first.take()));
        mem::forget(self.first.replace(Some(spare)));
        self.room.set(self.room.get() - 1);
    }

    #[inline(always)]
    fn prefetch(&self) {
        let first = self.first.take();
        first.iter().for_each(|first| first.prefetch());
        mem::forget(self.first.replace(first));
    }

    /// Gives an empty list its room. False if the thread is exiting.
    fn open(&self) -> bool {
        EXIT.try_with(|_| self.room.set(2 * BATCH)).is_ok()
    }

    fn close(&self) {
        while self.pop().is_some() {}
        self.room.set(0);
    }

    #[cold]
    #[inline(never)]
    fn refill(&self, make: impl FnOnce() -> Box<T>) -> Box<T> {
        if self.open()
            && let Ok(mut shared) = self.shared.try_lock()
        {
            let keep = shared.len().saturating_sub(BATCH);
            shared.drain(keep..).for_each(|spare| self.push(spare));
        }
        self.pop().unwrap_or_else(make)
    }

    #[cold]
    #[inline(never)]
    fn pass_on(&self, spare: Box<T>) {
        let Some(first) = self.pop() else {
            if self.open() {
                self.push(spare);
            }
            return;
        };
        let batch = [first, spare].into_iter().chain(std::iter::from_fn(|| self.pop())).take(BATCH);
        match self.shared.try_lock() {
            Ok(mut shared) if shared.len() < MAX_SHARED => shared.extend(batch),
            Ok(_) => batch.for_each(drop),
            // Only the two in hand are freed, and the next time that the list is full the lock is tried again.
            Err(_) => {}
        }
    }
}
