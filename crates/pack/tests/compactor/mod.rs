//! Makes spans compact, as an agent and its link do.

use std::collections::HashMap;
use std::sync::Arc;

use backtrail_model::proto::{Fields, Value};
use backtrail_model::{GroupHead, Source, SpanGroup};
use backtrail_pack::{LinkOrigin, Templates};
use backtrail_span::{Definer, Learner, group};

pub struct Compactor {
    learner: Learner,
    definer: Definer,
    numbers: HashMap<u16, u32>,
    templates: Arc<Templates>,
    origins: HashMap<Arc<Source>, Arc<LinkOrigin>>,
}

impl Default for Compactor {
    fn default() -> Self {
        let (definer, numbers, templates, origins) = Default::default();
        Self { learner: Learner::new(32 << 20), definer, numbers, templates, origins }
    }
}

impl Compactor {
    pub fn compact(&mut self, plain: &SpanGroup) -> (GroupHead, Vec<u8>) {
        let (mut writer, [mut bytes, mut values]) = (group::Writer::default(), <[Vec<u8>; 2]>::default());
        for (_, span) in Fields::new(&plain.bytes) {
            let Value::Bytes(span) = span else { panic!("a group holds only spans") };
            values.clear();
            match self.learner.encode(span, &mut values) {
                Some(learnt) => writer.values(self.number(learnt), &values, &mut bytes),
                None => writer.plain(span, &mut bytes),
            }
        }
        let new = || Arc::new(LinkOrigin::new(plain.source.clone(), self.templates.clone()));
        let origin = self.origins.entry(plain.source.clone()).or_insert_with(new).clone();
        (GroupHead { origin, count: plain.count, size: plain.bytes.len() as u32 }, bytes)
    }

    fn number(&mut self, learnt: u16) -> u32 {
        *self.numbers.entry(learnt).or_insert_with(|| {
            let mut definition = Vec::new();
            let number = self.definer.define(self.learner.get(learnt).unwrap(), &mut definition);
            self.templates.define(&definition).unwrap();
            number
        })
    }
}
