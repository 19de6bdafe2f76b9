//! A reader of one ring that is no agent: it does not greet the writer, and frees what it reads at once.

use std::io;
use std::path::Path;
use std::sync::Arc;

use crate::mapping::Mapping;
use crate::reader::{Batch, Harvest, Reader, RingId};
use crate::rings::open_ring;

pub struct Tap {
    mapping: Arc<Mapping>,
    reader: Reader,
    harvest: Harvest,
}

impl Tap {
    pub(crate) fn new(mapping: Arc<Mapping>) -> Self {
        Self { reader: Reader::new(&mapping), mapping, harvest: Harvest::default() }
    }

    /// No agent may be reading the ring at `path`.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self::new(Arc::new(Mapping::open(&open_ring(path)?)?)))
    }

    /// Takes what has been written since the last call.
    pub fn read(&mut self) -> Batch<'_> {
        self.harvest.clear();
        self.reader.read(&self.mapping, false, usize::MAX, &mut self.harvest);
        self.reader.commit(&self.mapping);
        self.harvest.as_batch(RingId(0), Some(&self.reader.tables), false)
    }
}
