//! What each thread keeps for itself: its lane, its random numbers and spare buffers.

use std::cell::{Cell, RefCell};
use std::sync::Mutex;

use backtrail_ring::Lane;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::span::Draft;
use crate::visit::Visit;

/// A thread that ends more spans than it begins passes its spares on in batches of this size.
const BATCH: usize = 64;
/// Spares beyond this are freed.
const MAX_SHARED: usize = 8192;

type SharedSpares<T> = Mutex<Vec<Box<T>>>;

static SPARE_DRAFTS: SharedSpares<Draft> = Mutex::new(Vec::new());
static SPARE_VISITS: SharedSpares<Visit> = Mutex::new(Vec::new());

pub struct Local {
    pub lane: Lane,
    random: SmallRng,
    pub drafts: Spares<Draft>,
    pub visits: Spares<Visit>,
}

thread_local! {
    static LOCAL: RefCell<Local> = RefCell::new(Local::new());
}

impl Local {
    #[cold]
    fn new() -> Self {
        Self {
            lane: Lane::default(),
            random: SmallRng::from_os_rng(),
            drafts: Spares::new(&SPARE_DRAFTS),
            visits: Spares::new(&SPARE_VISITS),
        }
    }

    /// A thread that is exiting, or that records from inside its allocator, gets a temporary state.
    #[inline]
    pub fn with<T>(work: impl FnOnce(&mut Self) -> T) -> T {
        let work = Cell::new(Some(work));
        let done = LOCAL.try_with(|local| {
            let mut local = local.try_borrow_mut().ok()?;
            work.take().map(|work| work(&mut local))
        });
        match done {
            Ok(Some(done)) => done,
            _ => Self::with_temporary(work.take().expect("the work has not run")),
        }
    }

    #[cold]
    #[inline(never)]
    fn with_temporary<T>(work: impl FnOnce(&mut Self) -> T) -> T {
        work(&mut Self::new())
    }

    /// Never zero.
    #[inline]
    pub fn random_id(&mut self) -> u64 {
        self.random.next_u64().max(1)
    }
}

pub struct Spares<T: 'static> {
    own: Vec<Box<T>>,
    /// Only ever tried, so no thread waits for it.
    shared: &'static SharedSpares<T>,
}

impl<T> Spares<T> {
    fn new(shared: &'static SharedSpares<T>) -> Self {
        Self { own: Vec::with_capacity(4 * BATCH), shared }
    }

    #[inline]
    pub fn take(&mut self) -> Option<Box<T>> {
        self.own.pop().or_else(|| self.refill())
    }

    #[inline]
    pub fn put(&mut self, spare: Box<T>) {
        if self.own.len() >= 2 * BATCH {
            self.pass_on();
        }
        self.own.push(spare);
    }

    #[cold]
    fn refill(&mut self) -> Option<Box<T>> {
        let mut shared = self.shared.try_lock().ok()?;
        let keep = shared.len().saturating_sub(BATCH);
        self.own.extend(shared.drain(keep..));
        self.own.pop()
    }

    #[cold]
    fn pass_on(&mut self) {
        match self.shared.try_lock() {
            Ok(mut shared) if shared.len() < MAX_SHARED => shared.extend(self.own.drain(BATCH..)),
            Err(_) if self.own.len() < self.own.capacity() => {}
            _ => self.own.truncate(BATCH),
        }
    }
}
