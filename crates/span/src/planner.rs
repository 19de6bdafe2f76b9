//! Making [`Plans`] from samples of the spans that had none, away from the request thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;

use crate::field::Role;
use crate::inline::Inline;
use crate::learner::{Lesson, Map};
use crate::plan::{Action, Fill, Layout, Plan, Plans, choice};
use crate::{Definer, Learner, Template};

/// The plans, or the table that the definitions go to, have no room left. The plans that were made stay good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Full;

/// Numbers templates from 1, in the order of their [definitions](Definer).
#[derive(Debug)]
pub struct Planner {
    learner: Learner,
    definer: Definer,
    /// By [`Template::id`], which the learner keeps unique.
    numbers: Map<u16>,
    /// The ID of each layout that has a plan.
    layouts: HashMap<Arc<[u8]>, u64>,
    plans: u16,
    room: usize,
}

impl Planner {
    /// Its templates, its shapes and its plans each take at most `budget_bytes` of memory.
    pub fn new(budget_bytes: usize) -> Self {
        let (definer, numbers, layouts) = Default::default();
        Self { learner: Learner::new(budget_bytes), definer, numbers, layouts, plans: 0, room: budget_bytes }
    }

    /// Learns from the samples, and then adds a plan for each that has a template. `define` must make a definition
    /// known to whoever reads the values, since any thread may use its template as soon as that has returned.
    pub fn learn(
        &mut self,
        samples: &[Inline<'_>],
        plans: &Plans,
        mut define: impl FnMut(&[u8]) -> Result<(), Full>,
    ) -> Result<(), Full> {
        let (mut span, mut room) = (Vec::new(), Vec::new());
        // All are seen first, so that no plan is made of habits that the next sample changes.
        for sample in samples {
            span.clear();
            if sample.decode(&mut span).is_ok() {
                room.resize(room.len().max(Learner::room_for(&span)), 0);
                self.learner.encode_into(&span, &mut room);
            }
        }
        for sample in samples {
            let planned = plans.find(sample).filter(|(_, plan)| plans.encode(plan, sample, &mut room).is_some());
            span.clear();
            if planned.is_none_or(|(_, plan)| !plan.is_named)
                && sample.decode(&mut span).is_ok()
                && let Some(lesson) = self.learner.lesson(&span, &mut room)
                && (planned.is_none() || lesson.is_named)
                && let Some(mut fill) = Fill::new(sample, &lesson.template)
            {
                fill.template = self.number(&lesson.template, &mut define)?;
                self.add(plans, sample, &lesson, fill)?;
            }
        }
        Ok(())
    }

    fn number(
        &mut self,
        template: &Arc<Template>,
        mut define: impl FnMut(&[u8]) -> Result<(), Full>,
    ) -> Result<u16, Full> {
        if let Some(&number) = self.numbers.get(&template.id()) {
            return Ok(number);
        }
        let mut definition = Vec::new();
        let number = u16::try_from(1 + self.definer.define(template, &mut definition)).map_err(|_| Full)?;
        define(&definition)?;
        self.numbers.insert(template.id(), number);
        Ok(number)
    }

    fn add(&mut self, plans: &Plans, sample: &Inline<'_>, lesson: &Lesson, fill: Fill) -> Result<(), Full> {
        let first = Plans::hashes(sample)[usize::from(!lesson.is_named)];
        let slots = lesson.template.slots.iter().zip(&lesson.keeps);
        let valued = slots.filter(|(slot, _)| matches!(slot.role, Role::Plain | Role::Attribute | Role::EventTime));
        let mut fields: Vec<_> = valued.map(|(slot, &keep)| (slot.tag, keep)).collect();
        while fields.pop_if(|(_, keep)| !keep.chooses()).is_some() {}
        let layout = self.layout(sample.fields.layout);
        let plan = |action| Plan::new(layout.clone(), lesson.is_named, action);
        if fields.is_empty() {
            return self.put(plans, first, plan(Action::Fill(fill)));
        }
        let Some(second) = choice(lesson.seed, &fields, sample.fields.values) else { return Ok(()) };
        self.put(plans, second, plan(Action::Fill(fill)))?;
        self.put(plans, first, plan(Action::Choose { seed: lesson.seed, fields: fields.into() }))
    }

    fn layout(&mut self, bytes: &[u8]) -> Layout {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        let entry = self.layouts.entry(bytes.into());
        Layout { bytes: entry.key().clone(), id: *entry.or_insert_with(|| NEXT_ID.fetch_add(1, Ordering::Relaxed)) }
    }

    fn put(&mut self, plans: &Plans, hash: u64, plan: Plan) -> Result<(), Full> {
        if plans.get(hash) != Some(&plan) {
            self.room = self.room.checked_sub(plan.weight()).ok_or(Full)?;
            plans.put(self.plans + 1, hash, plan).ok_or(Full)?;
            self.plans += 1;
        }
        Ok(())
    }
}
