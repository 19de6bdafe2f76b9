//! Putting a search's questions to spans, whether they are OTLP or a block's rows.
//!
//! A [`Probe`] turns [facts](crate::fact) into *marks*, such as a bit for each condition that is met. In a block it is given only
//! the fields that it wants, and a template's constants only once.

use backtrail_model::Source;
use backtrail_model::proto::repeated;

use crate::fact::{self, Costly, Place, Subject, Value};
use crate::rows::Plans;
use crate::{Block, PackError};

pub trait Probe {
    type Marks: Copy + Default;

    /// Whether facts of this subject can change the marks. An attribute may be a map, so its key also stands for `key.member`.
    fn wants(&self, subject: Subject<'_>) -> bool;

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

    pub fn in_block<'b>(self, block: &'b Block) -> BlockProber<'p, 'b, P> {
        BlockProber { prober: self, block, plans: Plans::new(&block.table) }
    }
}

pub struct BlockProber<'p, 'b, P: Probe> {
    prober: Prober<'p, P>,
    block: &'b Block,
    plans: Plans<P::Marks>,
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

impl<'b, P: Probe> BlockProber<'_, 'b, P> {
    pub fn groups(&self, slot: u32) -> Result<impl Iterator<Item = GroupRef<'b>> + use<'b, P>, PackError> {
        let block = self.block;
        Ok(block.slot(slot)?.iter().map(move |group| GroupRef { block, group }))
    }

    /// As [`Prober::spans`] for the group's OTLP, of which it makes little or none.
    pub fn spans(&mut self, group: GroupRef<'b>, each: &mut impl FnMut(Place, P::Marks)) {
        self.plans.probe(&self.block.table, group.group.rows.clone(), &self.prober, each);
    }
}
