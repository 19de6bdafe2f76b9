//! The dictionaries that a node has read lately. Thousands of packs share each one, in every shard.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use backtrail_pack::{Dictionary, DictionaryPlace, PackError};
use tokio::sync::OnceCell;

use crate::reader::offload;
use crate::{Store, Unavailable};

const MOST_BYTES: usize = 128 << 20;
const MOST_DICTIONARIES: usize = 256;

type Slot = Arc<OnceCell<Arc<Dictionary>>>;

/// By their checksums, the last used first.
#[derive(Default)]
pub(crate) struct Dictionaries(Mutex<VecDeque<(u64, Slot)>>);

impl Dictionaries {
    pub async fn get(
        &self,
        store: &dyn Store,
        shard: u32,
        place: DictionaryPlace,
    ) -> Result<Arc<Dictionary>, Unavailable> {
        let load = async || {
            let section = store.read(shard, place.position, place.extent).await?;
            let dictionary = offload(section.len(), move || Dictionary::open(&section)).await?;
            let is_it = dictionary.checksum() == place.checksum;
            Ok::<_, Unavailable>(is_it.then(|| Arc::new(dictionary)).ok_or(PackError::WrongDictionary)?)
        };
        self.slot(place.checksum).get_or_try_init(load).await.cloned()
    }

    fn slot(&self, checksum: u64) -> Slot {
        let mut slots = self.0.lock().expect("no holder panics");
        let found = slots.iter().position(|&(held, _)| held == checksum).and_then(|place| slots.remove(place));
        let (slot, mut bytes) = (found.map_or_else(Slot::default, |(_, slot)| slot), 0);
        let fits = |(_, slot): &&(u64, Slot)| {
            bytes += slot.get().map_or(0, |dictionary| dictionary.size());
            bytes <= MOST_BYTES
        };
        let kept = slots.iter().take(MOST_DICTIONARIES - 1).take_while(fits).count();
        slots.truncate(kept);
        slots.push_front((checksum, slot.clone()));
        slot
    }
}
