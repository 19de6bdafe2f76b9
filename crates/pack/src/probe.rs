//! Putting a search's questions to spans, whether they are OTLP or a block's rows.
//!
//! A [`Probe`] turns [facts](crate::fact) into *marks*, such as a bit for each condition that is met. In a block it is given only
//! the fields that it wants, and a template's constants only once.

use std::cell::RefCell;
use std::sync::Arc;

use backtrail_model::Source;
use backtrail_model::proto::repeated;
use foldhash::HashMap;

use crate::fact::{self, Costly, Place, Subject, Value};
use crate::rows::{self, Layout, Memo, Selection};
use crate::{Block, Evidence, PackError};

/// A skimmer forgets its layouts when the bytes that define them add up to this.
const MOST_LAYOUT_BYTES: usize = 256 << 10;

pub trait Probe {
    type Marks: Copy + Default;

    /// Whether facts of this subject can change the marks. An attribute may be a map, so its key also stands for `key.member`.
    fn wants(&self, subject: Subject<'_>) -> bool;

    /// Whether its user looks at the spans' places. Otherwise a block may give them as zeros.
    fn wants_places(&self) -> bool;

    /// The marks must not depend on the order of the facts. It may be given facts that it does not want.
    fn mark(&self, subject: Subject<'_>, value: Value<'_>, marks: &mut Self::Marks);
}

/// A probe, and what it has been found to want.
pub struct Prober<'p, P> {
    pub(crate) probe: &'p P,
    pub(crate) costly: Costly,
}

impl<'p, P: Probe> Prober<'p, P> {
    pub fn new(probe: &'p P) -> Self {
        Self { probe, costly: Costly::wanted(|intrinsic| probe.wants(intrinsic.into())) }
    }

    pub fn source(&self, source: &Source) -> P::Marks {
        let mut marks = P::Marks::default();
        fact::of_source(source, &mut |subject, value| self.probe.mark(subject, value, &mut marks));
        marks
    }

    pub fn span(&self, span: &[u8]) -> (Place, P::Marks) {
        let mut marks = P::Marks::default();
        let place = fact::of_span(span, self.costly, &mut |subject, value| self.probe.mark(subject, value, &mut marks));
        (place, marks)
    }

    /// The spans of a [group](backtrail_model::SpanGroup::bytes).
    pub fn spans(&self, group: &[u8], each: &mut impl FnMut(Place, P::Marks)) {
        repeated(group, 2).map(|span| self.span(span)).for_each(|(place, marks)| each(place, marks));
    }
}

/// Puts one probe to any number of blocks, of which it reads only what the probe wants.
pub struct Skimmer<P> {
    probe: P,
    /// By the bytes that define a layout.
    selections: HashMap<Vec<u8>, Arc<Selection>>,
    /// The length of those keys.
    bytes: usize,
}

impl<P: Probe> Skimmer<P> {
    pub fn new(probe: P) -> Self {
        Self { probe, selections: HashMap::default(), bytes: 0 }
    }

    pub fn open(&mut self, block: &[u8]) -> Result<Skimmed<'_, P>, PackError> {
        let Self { probe, selections, bytes } = self;
        let prober = Prober::new(&*probe);
        let Costly { duration, ids, event_time, .. } = prober.costly;
        let with_heads = duration || ids || event_time || probe.wants_places();
        let block = Block::open_in_part(block, with_heads, &mut |template, varies| {
            let key = [&varies.len().to_le_bytes(), varies, template].concat();
            if let Some(selection) = selections.get(&key) {
                return Some(selection.clone());
            } else if *bytes > MOST_LAYOUT_BYTES {
                (*selections, *bytes) = (HashMap::default(), 0);
            }
            let selection = Arc::new(rows::select(Layout::parse(template, varies)?, &prober));
            *bytes += key.len();
            selections.insert(key, selection.clone());
            Some(selection)
        })?;
        Ok(Skimmed { prober, memo: Memo::new(&block.table).into(), block })
    }
}

/// A block, as far as one probe wants it.
pub struct Skimmed<'p, P: Probe> {
    prober: Prober<'p, P>,
    block: Block,
    memo: RefCell<Memo<P::Marks>>,
}

impl<'p, P: Probe> Skimmed<'p, P> {
    pub fn probe(&self) -> &'p P {
        self.prober.probe
    }

    /// See [`Block::bare_evidence`].
    pub fn bare_evidence(&self, slot: u32) -> Result<Option<Evidence>, PackError> {
        self.block.bare_evidence(slot)
    }

    /// See [`Block::has_renamed_services`].
    pub fn has_renamed_services(&self) -> bool {
        self.block.has_renamed_services()
    }

    pub fn groups(&self, slot: u32) -> Result<impl Iterator<Item = GroupRef<'_>>, PackError> {
        Ok(self.block.slot(slot)?.iter().map(|group| GroupRef { block: &self.block, group }))
    }

    /// As [`Prober::spans`] for the group's OTLP, of which it makes little or none.
    pub fn spans(&self, group: GroupRef<'_>, each: &mut impl FnMut(Place, P::Marks)) {
        self.memo.borrow_mut().probe(&self.block.table, group.group.rows.clone(), &self.prober, each);
    }
}

/// Spans of one entry that share a source.
#[derive(Clone, Copy)]
pub struct GroupRef<'b> {
    block: &'b Block,
    group: &'b crate::block::Group,
}

impl<'b> GroupRef<'b> {
    pub fn source(self) -> Result<&'b Source, PackError> {
        self.block.entries.source(self.group.source).map(|source| &**source)
    }

    /// A hash of the source, which costs less than the source. `None` in formats before 7.
    pub fn source_hash(self) -> Option<u64> {
        self.block.entries.source_hash(self.group.source)
    }
}
