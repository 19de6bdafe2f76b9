//! A recorder's templates. Request threads only read its plans, and leave samples of the spans that no plan fits.
//! The background thread learns from those.
//!
//! Nothing is retired here, since no request thread can be waited for. Once the room is used up, a span that no plan
//! fits goes to the agent inline, and the agent finds its template as it does for OTLP.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::Mutex;

use backtrail_ring::{MAX_TEMPLATE_BYTES, Writer};
use backtrail_span::inline::Inline;
use backtrail_span::{Planner, Plans};

/// About what a plan takes.
const PLAN_BYTES: usize = 512;

pub struct Templates {
    pub plans: Plans,
    /// While it is false, request threads leave the lock's cache line alone.
    wants_samples: AtomicBool,
    /// `None` once no more can be learnt. A request thread only ever tries the lock.
    learning: Mutex<Option<Box<Learning>>>,
}

struct Learning {
    planner: Planner,
    /// Inline spans, each after its length as a u32. It never grows past the capacity that it was made with.
    samples: Vec<u8>,
}

impl Templates {
    /// For the default ring, it takes at most about 4 MiB.
    pub fn new(ring_bytes: usize) -> Self {
        let budget = (ring_bytes / 4).min(MAX_TEMPLATE_BYTES);
        let learning = Learning { planner: Planner::new(budget), samples: Vec::with_capacity(budget / 8) };
        let (wants_samples, learning) = (AtomicBool::new(true), Mutex::new(Some(Box::new(learning))));
        Self { plans: Plans::new(budget / PLAN_BYTES), wants_samples, learning }
    }

    #[inline]
    pub fn offer(&self, span: &Inline<'_>) {
        if self.wants_samples.load(Ordering::Relaxed) {
            self.keep_sample(span);
        }
    }

    #[cold]
    fn keep_sample(&self, span: &Inline<'_>) {
        let Ok(mut learning) = self.learning.try_lock() else { return };
        let Some(Learning { samples, .. }) = learning.as_deref_mut() else { return };
        let parts = [&span.head_bytes(), span.fields.layout, span.fields.values];
        let len: usize = parts.iter().map(|part| part.len()).sum();
        if samples.len() + 4 + len <= samples.capacity() {
            samples.extend_from_slice(&(len as u32).to_le_bytes());
            parts.into_iter().for_each(|part| samples.extend_from_slice(part));
        } else if samples.len() > samples.capacity() / 2 {
            self.wants_samples.store(false, Ordering::Relaxed);
        }
    }

    /// Makes plans of the samples so far. It too only tries the lock: had it slept on it, a request thread would make a
    /// system call to wake it.
    pub fn learn(&self, writer: &Writer) {
        let Ok(mut learning) = self.learning.try_lock() else { return };
        let Some(Learning { planner, samples }) = learning.as_deref_mut() else { return };
        let mut rest = samples.as_slice();
        let spans = std::iter::from_fn(|| {
            let len = u32::from_le_bytes(backtrail_model::record::take(&mut rest)?);
            Inline::parse(rest.split_off(..len as usize)?)
        });
        let learnt = planner.learn(&Vec::from_iter(spans), &self.plans, |definition| writer.add_template(definition));
        samples.clear();
        self.wants_samples.store(learnt.is_ok(), Ordering::Relaxed);
        learning.take_if(|_| learnt.is_err());
    }
}
