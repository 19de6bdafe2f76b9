//! Dictionaries: definitions of templates that a shard stores once, for many later packs.
//!
//! ```text
//! dictionary  a section: codec: u8, one stream of definitions
//! definition  its number less the last one's, its length, its bytes
//! ```

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use backtrail_model::proto::{read_varint, write_varint};
use backtrail_span::{MOST_EDITS_DEEP, Template};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::Extent;
use crate::compress::decompress;
use crate::section::{self, PackError};

/// Where a dictionary was committed, in the shard of the packs that use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DictionaryPlace {
    pub position: u64,
    pub extent: Extent,
    pub unix_us: u64,
    /// Its section's, which names it in any shard.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
    /// It has the templates with lower numbers than this.
    pub count: u32,
}

/// Definitions by their numbers: a stored dictionary's, or those that a block has for itself.
#[derive(Debug, Default)]
pub struct Dictionary {
    bytes: Vec<u8>,
    /// Sorted.
    places: Vec<(u32, Range<u32>)>,
    /// The templates that others edit, once they have been read.
    bases: Mutex<HashMap<u32, Arc<Template>>>,
    checksum: u64,
}

/// Appends a definition whose number is `step` above the last one's.
pub(crate) fn append(step: u32, definition: &[u8], out: &mut Vec<u8>) {
    write_varint(out, step.into());
    write_varint(out, definition.len() as u64);
    out.extend_from_slice(definition);
}

impl Dictionary {
    pub fn open(section: &[u8]) -> Result<Self, PackError> {
        let (version, content) = section::open_versioned(section)?;
        let bytes = content.split_first().and_then(|(&codec, mut rest)| decompress(version, codec, &mut rest));
        let dictionary = bytes.and_then(|bytes| Self::index(bytes.into_owned())).ok_or(PackError::Corrupt)?;
        Ok(Self { checksum: section::checksum(section), ..dictionary })
    }

    pub(crate) fn index(bytes: Vec<u8>) -> Option<Self> {
        let (mut rest, mut number, mut places) = (&bytes[..], 0u32, Vec::new());
        while !rest.is_empty() {
            number = number.checked_add(read_varint(&mut rest)?.try_into().ok()?)?;
            let len = read_varint(&mut rest)?.try_into().ok()?;
            let (len, end) = (rest.split_off(..len)?.len(), bytes.len() - rest.len());
            places.push((number, (end - len) as u32..end as u32));
        }
        Some(Self { bytes, places, ..Self::default() })
    }

    pub fn checksum(&self) -> u64 {
        self.checksum
    }

    /// About the most memory that it takes, with the bases that it may come to hold.
    pub fn size(&self) -> usize {
        3 * self.bytes.len() + size_of_val(&self.places[..])
    }

    /// From these definitions, or else from the `stored` ones.
    pub(crate) fn template(&self, number: u32, stored: Option<&Self>) -> Option<Arc<Template>> {
        self.read(number, stored, 0)
    }

    fn read(&self, number: u32, stored: Option<&Self>, depth: u8) -> Option<Arc<Template>> {
        // A stored dictionary has every number, so each is at its own place.
        let direct = self.places.get(number as usize).filter(|(found, _)| *found == number);
        let search = || self.places.get(self.places.binary_search_by_key(&number, |&(number, _)| number).ok()?);
        let Some((_, place)) = direct.or_else(search) else { return stored?.read(number, None, depth) };
        let bases = || self.bases.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(base) = (depth > 0).then(|| bases().get(&number).cloned()).flatten() {
            return Some(base);
        }
        let definition = &self.bytes[place.start as usize..place.end as usize];
        let base = Template::base_of(definition).filter(|_| depth < MOST_EDITS_DEEP);
        let base = base.and_then(|base| self.read(base, stored, depth + 1));
        let template = Arc::new(Template::from_definition(definition, base.as_deref()).ok()?);
        if depth > 0 {
            bases().insert(number, Arc::clone(&template));
        }
        Some(template)
    }
}
