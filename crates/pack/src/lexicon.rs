//! The numbers that one coordinator has given to templates, from which it makes dictionaries.
//!
//! A lexicon only grows, so each dictionary is a prefix of it, and a number means the same whichever one a shard has.

use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};

use backtrail_model::{Attempt, Class, TraceId};
use backtrail_span::{Definer, Template};

use crate::compress::Compressor;
use crate::templates::Known;
use crate::{DictionaryPlace, Directory, Effort, Entry, Location, Part, dictionary, directory, section};

/// The threads that pack share one.
#[derive(Debug)]
pub struct Lexicon {
    /// Tells it from the process's other lexicons. Never zero.
    serial: u32,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    definer: Definer,
    /// As a dictionary has them.
    definitions: Vec<u8>,
    places: Vec<Range<usize>>,
}

impl Default for Lexicon {
    fn default() -> Self {
        static SERIALS: AtomicU32 = AtomicU32::new(1);
        Self { serial: SERIALS.fetch_add(1, Relaxed), state: Mutex::default() }
    }
}

/// A pack whose only block is a dictionary. It is committed as a body, which no shard indexes.
#[derive(Clone, Debug)]
pub struct DictionaryPack {
    pub bytes: bytes::Bytes,
    /// Its position and time are zero until it is committed.
    pub place: DictionaryPlace,
    /// The [`Lexicon::size`] that it covers.
    pub size: usize,
}

impl Lexicon {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The bytes of its definitions.
    pub fn size(&self) -> usize {
        self.state().definitions.len()
    }

    pub(crate) fn count(&self) -> u32 {
        self.state().places.len() as u32
    }

    #[inline]
    pub(crate) fn number(&self, known: &Known) -> u32 {
        // The definition is read only under the lock, which was held when the number was stored.
        let stamp = known.stamp.load(Relaxed);
        if (stamp >> 32) as u32 == self.serial { stamp as u32 } else { self.add(known) }
    }

    #[cold]
    fn add(&self, known: &Known) -> u32 {
        let (State { definer, definitions, places }, mut definition) = (&mut *self.state(), Vec::new());
        let number = definer.define(&known.template, &mut definition);
        dictionary::append(number.min(1), &definition, definitions);
        places.push(definitions.len() - definition.len()..definitions.len());
        known.stamp.store(u64::from(self.serial) << 32 | u64::from(number), Relaxed);
        number
    }

    /// Appends the definitions of the `wanted` templates and of their bases, but none below `first`. Returns the bytes of
    /// those below `old`.
    pub(crate) fn write(
        &self,
        wanted: &mut BinaryHeap<u32>,
        Range { start: first, end: old }: Range<u32>,
        out: &mut Vec<u8>,
    ) -> usize {
        let state = self.state();
        let mut chosen = Vec::<(u32, &[u8])>::new();
        // A base has a lower number than its edits, so each comes up after all that need it.
        while let Some(number) = wanted.pop() {
            if number >= first && chosen.last().is_none_or(|&(last, _)| last != number) {
                let definition = &state.definitions[state.places[number as usize].clone()];
                wanted.extend(Template::base_of(definition));
                chosen.push((number, definition));
            }
        }
        let mut last = 0;
        for &(number, definition) in chosen.iter().rev() {
            dictionary::append(number - std::mem::replace(&mut last, number), definition, out);
        }
        chosen.iter().filter(|&&(number, _)| number < old).map(|(_, definition)| 2 + definition.len()).sum()
    }

    /// A dictionary of all that it has now.
    pub fn pack(&self) -> DictionaryPack {
        let state = self.state();
        let (definitions, count) = (state.definitions.clone(), state.places.len() as u32);
        drop(state);
        let (mut notes, mut blocks) = (Vec::new(), Vec::new());
        let note = section::write(&mut notes, |_| {});
        let block = section::write(&mut blocks, |out| {
            out.push(Effort::Small.codec());
            Compressor::default().append(&definitions, Effort::Small, &mut 0, out);
        });
        let (trace, attempt, location) = (TraceId::default(), Attempt::default(), Location { note, block, slot: 0 });
        let entry =
            Entry { trace, attempt, class: Class::Slow, part: Part::Chunk { index: 0 }, complete: false, location };
        let bytes = directory::join(&Directory { entries: vec![entry], ..Directory::default() }, &notes, &blocks);
        let extent = crate::Extent { offset: bytes.len() as u32 - block.len, ..block };
        let place = DictionaryPlace { position: 0, extent, unix_us: 0, checksum: section::checksum(&blocks), count };
        DictionaryPack { bytes: bytes.into(), place, size: definitions.len() }
    }
}
