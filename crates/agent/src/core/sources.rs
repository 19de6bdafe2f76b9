//! The pool's table of sources. A source stays while a record may name it or its process lives.

use std::collections::BTreeSet;
use std::sync::Arc;

use backtrail_model::proto::{Fields, Value, write_field};
use backtrail_model::{ClusterKey, Source, Text};

use super::{Agent, Feed, Map, new_map};
use crate::pool::Unusable;

/// A service or exporter is announced for this many horizons after its last record, which outlasts the memory of
/// evicted traces.
pub const LATELY_HORIZONS: u64 = 10;

#[derive(Debug)]
pub struct Held {
    /// As its feed gave it, without the host.
    pub source: Arc<Source>,
    /// The live process that records under it.
    pub process: Option<u64>,
    /// Tells it from earlier sources of the same number. Never zero.
    pub generation: u32,
    pub used_ms: u64,
}

#[derive(Debug)]
pub struct Sources {
    table: Vec<Option<Held>>,
    numbers: Map<Option<u64>, Map<Arc<Source>, u32>>,
    /// For each live process, the pool's number for each of its own.
    translations: Map<u64, Vec<Option<u32>>>,
    key: ClusterKey,
    generation: u32,
    bytes: usize,
    budget: usize,
    pub unsaved: Vec<u32>,
}

/// At least the length of the source's journal entry.
fn charge(source: &Source) -> usize {
    let texts = [&source.host, &source.service, &source.resource_schema_url, &source.scope_schema_url];
    48 + source.resource.len() + source.scope.len() + texts.iter().map(|text| text.len()).sum::<usize>()
}

impl Sources {
    pub fn new(key: ClusterKey, budget: usize) -> Self {
        let (numbers, translations) = (new_map(key), new_map(key));
        Self { table: Vec::new(), numbers, translations, key, generation: 0, bytes: 0, budget, unsaved: Vec::new() }
    }

    #[inline]
    pub fn get(&self, number: u32) -> Option<&Held> {
        self.table.get(number as usize)?.as_ref()
    }

    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        (0..self.table.len() as u32).filter(|&number| self.get(number).is_some())
    }

    #[inline]
    pub fn mark_used(&mut self, number: u32, now_ms: u64) {
        if let Some(held) = &mut self.table[number as usize] {
            held.used_ms = now_ms;
        }
    }

    pub fn services(&self) -> Vec<Text> {
        let services: BTreeSet<&Text> = self.table.iter().flatten().map(|held| &held.source.service).collect();
        services.into_iter().cloned().collect()
    }

    fn put(&mut self, number: u32, process: Option<u64>, source: Arc<Source>, used_ms: u64) {
        self.bytes += charge(&source);
        self.generation = self.generation.wrapping_add(1).max(1);
        self.numbers.entry(process).or_insert_with(|| new_map(self.key)).insert(source.clone(), number);
        self.table.resize_with(self.table.len().max(number as usize + 1), || None);
        self.table[number as usize] = Some(Held { source, process, generation: self.generation, used_ms });
    }

    fn take(&mut self, number: u32) -> Option<Held> {
        let held = self.table.get_mut(number as usize)?.take()?;
        self.bytes -= charge(&held.source);
        if let Some(numbers) = self.numbers.get_mut(&held.process) {
            // A dead process's source may have a twin, which then has the place here.
            if numbers.get(&held.source) == Some(&number) {
                numbers.remove(&held.source);
            }
            if numbers.is_empty() {
                self.numbers.remove(&held.process);
            }
        }
        Some(held)
    }

    pub fn restore(&mut self, number: u32, held: Option<(Option<u64>, Source)>, now_ms: u64) -> Result<(), Unusable> {
        if number as usize > self.budget {
            return Err(Unusable::Corrupt);
        }
        self.take(number);
        if let Some((process, source)) = held {
            self.put(number, process, Arc::new(source), now_ms);
        }
        Ok(())
    }

    /// The process has died, so its sources may go once its records have.
    pub fn disown(&mut self, process: u64) {
        self.translations.remove(&process);
        let numbers: Vec<u32> = self.numbers.get(&Some(process)).into_iter().flat_map(Map::values).copied().collect();
        for number in numbers {
            let held = self.take(number).expect("the number was listed");
            self.put(number, None, held.source, held.used_ms);
            self.unsaved.push(number);
        }
    }

    fn unused(&self, before_ms: u64) -> Vec<u32> {
        let is_unused = |held: &Held| held.process.is_none() && held.used_ms < before_ms;
        self.numbers().filter(|&number| self.get(number).is_some_and(is_unused)).collect()
    }
}

impl Agent {
    /// The processes that have sources here and are not known to have died.
    pub fn processes(&self) -> Vec<u64> {
        self.sources.numbers.keys().flatten().copied().collect()
    }

    /// The pool's number for each of a feed's sources, or `None` where the table has no room. Hand the result to
    /// [`Agent::keep_translation`] afterwards.
    pub(super) fn translate(&mut self, feed: Feed, sources: &[Source]) -> Vec<Option<u32>> {
        let process = feed.process();
        let mut numbers = process.and_then(|process| self.sources.translations.remove(&process)).unwrap_or_default();
        numbers.resize(numbers.len().max(sources.len()), None);
        for (number, source) in numbers.iter_mut().zip(sources).filter(|(number, _)| number.is_none()) {
            *number = self.intern(process, source);
        }
        numbers
    }

    pub(super) fn keep_translation(&mut self, feed: Feed, numbers: Vec<Option<u32>>) {
        self.sources.translations.extend(feed.process().map(|process| (process, numbers)));
    }

    fn intern(&mut self, process: Option<u64>, source: &Source) -> Option<u32> {
        if let Some(&number) = self.sources.numbers.get(&process).and_then(|numbers| numbers.get(source)) {
            self.sources.mark_used(number, self.now.ms);
            return Some(number);
        }
        let fits = |sources: &Sources| sources.bytes + charge(source) <= sources.budget;
        if !fits(&self.sources) {
            self.forget_sources(self.now.ms);
        }
        if !fits(&self.sources) {
            return None;
        }
        let table = &self.sources.table;
        let number = table.iter().position(Option::is_none).unwrap_or(table.len()) as u32;
        self.sources.put(number, process, Arc::new(source.clone()), self.now.ms);
        self.sources.unsaved.push(number);
        self.reports.info_stale = true;
        Some(number)
    }

    pub(super) fn expire_sources(&mut self) {
        let long_ago = self.now.ms.saturating_sub(LATELY_HORIZONS * self.settings.horizon_ms);
        self.forget_sources(long_ago);
        if self.totals.exporter.take_if(|&mut (_, seen_ms)| seen_ms < long_ago).is_some()
            | self.totals.loose_ms.take_if(|seen_ms| *seen_ms < long_ago).is_some()
        {
            (self.changes.any, self.reports.info_stale) = (true, true);
        }
    }

    /// Forgets the sources that no process owns, no record names, and nothing has used since `before_ms`.
    fn forget_sources(&mut self, before_ms: u64) {
        if self.sources.unused(before_ms).is_empty() {
            return;
        }
        for number in self.sources.unused(before_ms.min(self.pool.log.oldest_ms().unwrap_or(u64::MAX))) {
            self.sources.take(number);
            self.sources.unsaved.push(number);
            self.reports.info_stale = true;
        }
    }
}

impl Feed {
    pub(super) fn process(self) -> Option<u64> {
        match self {
            Self::Process(process) => Some(process),
            Self::Exporter { .. } => None,
        }
    }
}

/// The source as it leaves the host: with the host's name, and with `host.name` in its resource if that has none.
pub fn with_host(mut source: Source, host: &Text) -> Source {
    const KEY: Value<'_> = Value::Bytes(b"host.name");
    let names_host = |field| matches!(field, (1, Value::Bytes(pair)) if Fields::new(pair).any(|part| part == (1, KEY)));
    if !Fields::new(&source.resource).any(names_host) {
        let (mut value, mut pair, mut attribute) = (Vec::new(), Vec::new(), Vec::new());
        write_field(&mut value, 1, Value::Bytes(host.as_bytes()));
        write_field(&mut pair, 1, KEY);
        write_field(&mut pair, 2, Value::Bytes(&value));
        write_field(&mut attribute, 1, Value::Bytes(&pair));
        // After the last well-formed field, where a reader still reaches it.
        let mut fields = Fields::new(&source.resource);
        fields.by_ref().for_each(drop);
        let end = source.resource.len() - fields.rest().len();
        source.resource.splice(end..end, attribute);
    }
    Source { host: host.clone(), ..source }
}
