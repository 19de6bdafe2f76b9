//! The pool's table of sources, which records name by number.
//!
//! A source stays while its process lives or a pinned record names it. Any other source goes once its records have,
//! or sooner if a new one needs its room, least recently used first. Records that outlive their source count as
//! evicted: [`Sources::named`] does not find it, even after its number has been given to another.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use backtrail_model::{ClusterKey, Source, Text};
use backtrail_otlp::Pods;
use backtrail_rules::{Redactor, Rules};
use backtrail_wire::link::UNNAMED_EXPORTERS;

use super::{Agent, Feed, Map, new_map};
use crate::pool::Unusable;
use crate::pool::log::LONGEST_OPEN_MS;

/// A service or exporter is announced for this many horizons after its last record, which outlasts the memory of
/// evicted traces.
pub const LATELY_HORIZONS: u64 = 10;
/// A week, which covers a service that is used only on some days.
const IDLE_EXPORTER_MS: u64 = 7 * 24 * 3_600_000;
/// A coordinator takes no more numbers than this on one link.
const MOST_NUMBERS: usize = 1 << 16;
/// Making room looks at every pin, so it frees this share of the budget at once.
const SPARE_SHARE: usize = 8;
/// For the same reason, it waits this long after it has found too much pinned.
const RETRY_MS: u64 = 1_000;

#[derive(Clone, Debug, Default)]
pub struct Held {
    /// As its feed gave it, without the host's name.
    pub source: Arc<Source>,
    /// The live process that records under it.
    pub process: Option<u64>,
    /// It was a process's, which has died, or an exporter's that an operator has cleared. With no process and without this, it is an exporter's.
    pub has_died: bool,
    /// Tells it from earlier sources of the same number. Never zero.
    pub generation: u32,
    /// When it got its number.
    pub since_ms: u64,
    pub used_ms: u64,
    /// The rules hide none of its attributes.
    pub is_plain: bool,
}

impl Held {
    fn is_exporters(&self) -> bool {
        self.process.is_none() && !self.has_died
    }
}

#[derive(Clone, Debug)]
enum Slot {
    Held(Held),
    /// A record's arrival is known only to within [`LONGEST_OPEN_MS`], so a number rests that long between two sources.
    Vacant {
        since_ms: u64,
    },
}

#[derive(Debug)]
pub struct Sources {
    table: Vec<Slot>,
    numbers: Map<Option<u64>, Map<Arc<Source>, u32>>,
    /// For each live process, the pool's number for each of its own.
    translations: Map<u64, Vec<Option<u32>>>,
    key: ClusterKey,
    generation: u32,
    bytes: usize,
    budget: usize,
    /// No search for room is made before this time.
    retry_ms: u64,
    pub unsaved: Vec<u32>,
    pub redactor: Redactor,
    pods: Arc<Pods>,
}

/// More than the length of the source's journal entry, and enough that a full table uses under half of the numbers.
fn charge(source: &Source) -> usize {
    let texts = [&source.host, &source.service, &source.resource_schema_url, &source.scope_schema_url];
    128 + source.resource.len() + source.scope.len() + texts.iter().map(|text| text.len()).sum::<usize>()
}

impl Sources {
    pub fn new(key: ClusterKey, budget: usize, redactor: Redactor) -> Self {
        let (numbers, translations) = (new_map(key), new_map(key));
        Self {
            table: Vec::new(),
            numbers,
            translations,
            key,
            generation: 0,
            bytes: 0,
            budget,
            retry_ms: 0,
            unsaved: Vec::new(),
            redactor,
            pods: Arc::default(),
        }
    }

    #[inline]
    pub fn get(&self, number: u32) -> Option<&Held> {
        if let Slot::Held(held) = self.table.get(number as usize)? { Some(held) } else { None }
    }

    /// The source that a record in the pool names, unless it has been evicted. `came_ms` is the time of the record's
    /// extent.
    #[inline]
    pub fn named(&self, number: u32, came_ms: u64) -> Option<&Held> {
        self.get(number).filter(|held| held.since_ms < came_ms + LONGEST_OPEN_MS)
    }

    fn iter(&self) -> impl Iterator<Item = (u32, &Held)> {
        (0..self.table.len() as u32).filter_map(|number| Some((number, self.get(number)?)))
    }

    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        self.iter().map(|(number, _)| number)
    }

    #[inline]
    pub fn mark_used(&mut self, number: u32, now_ms: u64) {
        if let Slot::Held(held) = &mut self.table[number as usize] {
            held.used_ms = now_ms;
        }
    }

    /// As they may leave the host.
    pub fn services(&self) -> Vec<Text> {
        self.services_where(|held| held.source.service != UNNAMED_EXPORTERS)
    }

    pub fn service_of(&self, process: u64) -> Option<&Text> {
        self.numbers.get(&Some(process))?.keys().map(|source| &source.service).min()
    }

    pub fn exported_services(&self) -> Vec<Text> {
        self.services_where(Held::is_exporters)
    }

    /// Treats a service's exporters as dead, unless one has been used since the time. Its name is as it may leave the host.
    pub fn retire_exporter(&mut self, is_named: impl Fn(&str) -> bool, quiet_since_ms: u64) -> bool {
        let own = self.iter().filter(|(_, held)| held.is_exporters() && is_named(&self.shown_service(held)));
        let own = Vec::from_iter(own.map(|(number, held)| (number, held.used_ms)));
        let is_quiet = own.iter().all(|&(_, used_ms)| used_ms < quiet_since_ms);
        if is_quiet {
            own.into_iter().for_each(|(number, used_ms)| self.note_death(number, used_ms));
        }
        is_quiet
    }

    /// The name that stands for lost names is no service's, and coordinators look for it.
    fn shown_service<'a>(&self, held: &'a Held) -> Cow<'a, Text> {
        match &held.source.service {
            name if name == UNNAMED_EXPORTERS => Cow::Borrowed(name),
            name => self.redactor.service(name),
        }
    }

    fn services_where(&self, is_wanted: impl Fn(&Held) -> bool) -> Vec<Text> {
        let wanted = self.iter().filter(|(_, held)| is_wanted(held));
        let names = BTreeSet::from_iter(wanted.map(|(_, held)| self.shown_service(held)));
        names.into_iter().map(Cow::into_owned).collect()
    }

    /// Makes sure that the table has a slot for a number that the pool uses. False if no table has such a number.
    pub fn reach(&mut self, number: u32, now_ms: u64) -> bool {
        let len = number as usize + 1;
        if (self.table.len() + 1..=MOST_NUMBERS).contains(&len) {
            self.table.resize(len, Slot::Vacant { since_ms: now_ms });
        }
        len <= MOST_NUMBERS
    }

    fn free_number(&mut self, now_ms: u64) -> Option<u32> {
        let has_rested =
            |slot: &Slot| matches!(slot, Slot::Vacant { since_ms } if since_ms + LONGEST_OPEN_MS <= now_ms);
        let number = self.table.iter().position(has_rested).unwrap_or(self.table.len()) as u32;
        self.reach(number, now_ms).then_some(number)
    }

    fn put(&mut self, number: u32, held: Held) {
        self.bytes += charge(&held.source);
        self.generation = self.generation.wrapping_add(1).max(1);
        if !held.has_died {
            self.numbers.entry(held.process).or_insert_with(|| new_map(self.key)).insert(held.source.clone(), number);
        }
        let is_plain = self.redactor.passes_source(&held.source);
        self.table[number as usize] = Slot::Held(Held { generation: self.generation, is_plain, ..held });
    }

    fn set_redactor(&mut self, redactor: Redactor) {
        for slot in &mut self.table {
            if let Slot::Held(held) = slot {
                held.is_plain = redactor.passes_source(&held.source);
            }
        }
        self.redactor = redactor;
    }

    fn take(&mut self, number: u32, now_ms: u64) -> Option<Held> {
        let vacant = Slot::Vacant { since_ms: now_ms };
        let Slot::Held(held) = std::mem::replace(&mut self.table[number as usize], vacant) else { return None };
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

    /// Replays a journal entry: what the number holds, or that it is vacant.
    pub fn restore(&mut self, number: u32, held: Option<Held>, now_ms: u64) -> Result<(), Unusable> {
        if !self.reach(number, now_ms) {
            return Err(Unusable::Corrupt);
        }
        self.take(number, now_ms);
        if let Some(held) = held {
            self.put(number, Held { used_ms: now_ms, ..held });
        }
        Ok(())
    }

    /// The process has died, so its sources may go.
    pub fn disown(&mut self, process: u64, now_ms: u64) {
        self.translations.remove(&process);
        let numbers: Vec<u32> = self.numbers.get(&Some(process)).into_iter().flat_map(Map::values).copied().collect();
        numbers.into_iter().for_each(|number| self.note_death(number, now_ms));
    }

    fn note_death(&mut self, number: u32, now_ms: u64) {
        let held = self.take(number, now_ms).expect("the number was listed");
        self.put(number, Held { process: None, has_died: true, ..held });
        self.unsaved.push(number);
    }

    /// The sources that no process owns and nothing has used since `before_ms`.
    fn unused(&self, before_ms: u64) -> impl Iterator<Item = (u32, &Held)> {
        self.iter().filter(move |(_, held)| held.process.is_none() && held.used_ms < before_ms)
    }
}

impl Agent {
    /// The table by which a process's sources get their pod's names.
    pub fn pods(&self) -> Arc<Pods> {
        self.sources.pods.clone()
    }

    pub fn set_rules(&mut self, rules: Rules) {
        self.lost_waiting_ms = self.waiting_since_ms();
        let former = self.judge.redactor().clone();
        self.judge.set_rules(rules.with_key(self.settings.key));
        if former != *self.judge.redactor() {
            self.redact_causes_again(&former);
        }
        // What is redacted may have changed.
        self.templates.forget_marks();
        self.links.iter_mut().for_each(|link| link.sources_sent.clear());
        self.sources.set_redactor(self.judge.redactor().clone());
        self.reports.info_stale = true;
    }

    /// Whether no application has recorded here for a horizon, and no stock SDK may still be running.
    pub fn is_unused(&self) -> bool {
        let recent_ms = self.now.ms.saturating_sub(self.settings.horizon_ms);
        self.exported_ms().is_none() && self.sources.unused(recent_ms).count() == self.sources.iter().count()
    }

    /// When an exporter was last heard, if the host may still have one.
    pub fn exported_ms(&self) -> Option<u64> {
        self.totals.loose_ms
    }

    /// The processes that have sources here and are not known to have died.
    pub fn processes(&self) -> Vec<u64> {
        self.sources.numbers.keys().flatten().copied().collect()
    }

    /// The pool's number for each of a feed's sources, or `None` where the table has no room. Hand the result to
    /// [`Agent::keep_translation`] afterwards.
    pub(super) fn translate(&mut self, feed: Feed, sources: &[Source]) -> Vec<Option<u32>> {
        let process = feed.process();
        // Only a coordinator's word that an earlier pool had exporters comes with no source.
        if process.is_none() && sources.is_empty() {
            self.note_unnamed_exporters();
        }
        let mut numbers = process.and_then(|process| self.sources.translations.remove(&process)).unwrap_or_default();
        numbers.resize(numbers.len().max(sources.len()), None);
        for (number, source) in numbers.iter_mut().zip(sources).filter(|(number, _)| number.is_none()) {
            // The OTLP ports have named their sources' pods.
            let mut source = Cow::Borrowed(source);
            process.inspect(|_| self.sources.pods.name_local(source.to_mut()));
            *number = self.intern(process, &source);
        }
        numbers
    }

    pub(super) fn keep_translation(&mut self, feed: Feed, numbers: Vec<Option<u32>>) {
        self.sources.translations.extend(feed.process().map(|process| (process, numbers)));
    }

    /// The table may pass its budget by this one small source.
    fn note_unnamed_exporters(&mut self) {
        let source = Source { service: UNNAMED_EXPORTERS.into(), ..Source::default() };
        if self.find_source(None, &source).is_none() {
            self.insert_source(None, &source);
        }
    }

    fn intern(&mut self, process: Option<u64>, source: &Source) -> Option<u32> {
        if let Some(number) = self.find_source(process, source) {
            return Some(number);
        }
        if self.sources.bytes + charge(source) > self.sources.budget {
            self.make_room(charge(source))?;
        }
        self.insert_source(process, source)
    }

    fn find_source(&mut self, process: Option<u64>, source: &Source) -> Option<u32> {
        let number = *self.sources.numbers.get(&process)?.get(source)?;
        self.sources.mark_used(number, self.now.ms);
        Some(number)
    }

    fn insert_source(&mut self, process: Option<u64>, source: &Source) -> Option<u32> {
        let number = self.sources.free_number(self.now.ms)?;
        let (source, now_ms) = (Arc::new(source.clone()), self.now.ms);
        self.sources.put(number, Held { source, process, since_ms: now_ms, used_ms: now_ms, ..Held::default() });
        self.sources.unsaved.push(number);
        self.reports.info_stale = true;
        Some(number)
    }

    /// Evicts sources so that `wanted` more bytes fit, or evicts none if that cannot be done.
    #[cold]
    fn make_room(&mut self, wanted: usize) -> Option<()> {
        let (sources, now_ms) = (&self.sources, self.now.ms);
        let (excess, spare) = (sources.bytes + wanted - sources.budget, sources.budget / SPARE_SHARE);
        // Those of this instant may belong to the batch in hand.
        let unused =
            sources.unused(now_ms).map(|(number, held)| ((held.used_ms, held.since_ms), number, charge(&held.source)));
        let mut victims: Vec<_> = unused.collect();
        let are_enough = |victims: &[(_, u32, usize)]| victims.iter().map(|(.., bytes)| bytes).sum::<usize>() >= excess;
        if now_ms < sources.retry_ms || !are_enough(&victims) {
            return None;
        }
        let pinned = self.pinned_sources();
        victims.retain(|&(_, number, _)| !pinned[number as usize]);
        if !are_enough(&victims) {
            self.sources.retry_ms = now_ms + RETRY_MS;
            return None;
        }
        victims.sort_unstable();
        let (mut freed, named) = (0, self.sources.exported_services());
        for (_, number, bytes) in victims {
            if freed >= excess + spare {
                break;
            }
            self.forget_source(number);
            freed += bytes;
        }
        if self.exported_ms().is_some() && self.sources.exported_services() != named {
            self.note_unnamed_exporters();
        }
        Some(())
    }

    /// By number: whether a pinned record names the source.
    fn pinned_sources(&mut self) -> Vec<bool> {
        let mut pinned = vec![false; self.sources.table.len()];
        for pin in self.pins.all.values_mut() {
            pin.sources(&mut self.pool).iter().for_each(|&number| pinned[number as usize] = true);
        }
        pinned
    }

    /// Nothing tells when a stock SDK's process ends, and one that is idle may take a call at any moment. So its host
    /// stays in doubt until it has been silent for a week. Another process of the same service proves nothing about it.
    pub(super) fn expire_sources(&mut self) {
        let long_ago = self.now.ms.saturating_sub(LATELY_HORIZONS * self.settings.horizon_ms);
        let week_ago = self.now.ms.saturating_sub(IDLE_EXPORTER_MS).min(long_ago);
        if self.totals.loose_ms.take_if(|seen_ms| *seen_ms < week_ago).is_some() {
            self.totals.exporter = None;
            (self.changes.any, self.reports.info_stale) = (true, true);
        }
        let unnamed = self.sources.unused(week_ago).find(|(_, held)| held.source.service == UNNAMED_EXPORTERS);
        unnamed.map(|(number, _)| number).into_iter().for_each(|number| self.forget_source(number));
        // While there is an exporter, its sources are what names its services.
        let has_exporter = self.totals.loose_ms.is_some();
        let may_go = |(_, held): &(u32, &Held)| held.has_died || !has_exporter;
        if self.sources.unused(long_ago).any(|source| may_go(&source)) {
            let unnamed = self.sources.unused(long_ago.min(self.pool.log.oldest_ms().unwrap_or(u64::MAX)));
            let unnamed: Vec<u32> = unnamed.filter(may_go).map(|(number, _)| number).collect();
            unnamed.into_iter().for_each(|number| self.forget_source(number));
        }
    }

    fn forget_source(&mut self, number: u32) {
        self.sources.take(number, self.now.ms);
        self.sources.unsaved.push(number);
        self.reports.info_stale = true;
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
    source.add_text("host.name", host);
    Source { host: host.clone(), ..source }
}
