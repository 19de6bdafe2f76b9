//! A recorder's templates. Request threads only read its plans, and leave samples of the spans that no plan fits.
//! The background thread learns from those.
//!
//! Nothing is retired here, since no request thread can be waited for. Once the room is used up, a span that no plan
//! fits goes to the agent inline, and the agent finds its template as it does for OTLP.

use std::cell::Cell;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use backtrail_ring::{MAX_TEMPLATE_BYTES, Writer};
use backtrail_span::inline::Inline;
use backtrail_span::{Plan, Planned, Planner, Plans};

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

    /// As [`Plans::encode`], by the plan that the span has `followed`, or else by one that is looked up. That one
    /// becomes the `guess` for the next such span.
    #[inline(always)]
    pub fn encode<'a>(
        &self,
        span: &Inline<'a>,
        followed: Option<&Plan>,
        guess: &Cell<u16>,
        room: &mut [u8],
    ) -> Option<Planned<'a>> {
        followed.and_then(|plan| self.plans.encode(plan, span, room)).or_else(|| self.look_up(span, guess, room))
    }

    #[inline(never)]
    fn look_up<'a>(&self, span: &Inline<'a>, guess: &Cell<u16>, room: &mut [u8]) -> Option<Planned<'a>> {
        let found = self.plans.find(span).inspect(|&(place, _)| guess.set(place));
        let planned = found.and_then(|(_, plan)| Some((self.plans.encode(plan, span, room)?, plan.is_named())));
        if planned.is_none_or(|(_, is_named)| !is_named) && self.wants_samples.load(Ordering::Relaxed) {
            self.keep_sample(span);
        }
        planned.map(|(planned, _)| planned)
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
