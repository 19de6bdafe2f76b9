//! When a coordinator gives a shard a dictionary.
//!
//! Without one, each block defines its own templates. A shard gets a new dictionary once the definitions that it has
//! been sent again have cost about as much as the dictionary does. Whatever the traffic, templates then take at most
//! about twice the bytes that the best choice would.

use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_pack::{DictionaryPack, DictionaryPlace, Lexicon};
use foldhash::HashMap;

use crate::raft::Group;
use crate::shard::{LONGEST_DICTIONARY_LIFE, dictionary_life};

/// A reader loads a whole dictionary, so a lexicon of this size is replaced by an empty one.
const MOST_LEXICON_BYTES: usize = 16 << 20;
/// A commit takes about this much of the log, however small.
const COMMIT_BYTES: usize = 8 << 10;

/// One lexicon, and what the shards have of it.
pub struct Edition {
    pub lexicon: Lexicon,
    began: Instant,
    shards: parking_lot::Mutex<HashMap<Group, Shard>>,
    /// Several shards need one at about the same time.
    latest: tokio::sync::Mutex<Option<DictionaryPack>>,
}

#[derive(Default)]
struct Shard {
    /// With the time until which it may be used.
    dictionary: Option<(DictionaryPlace, Instant)>,
    repeated_bytes: usize,
    is_writing: bool,
}

impl Default for Edition {
    fn default() -> Self {
        Self { lexicon: Lexicon::default(), began: Instant::now(), shards: <_>::default(), latest: <_>::default() }
    }
}

impl Edition {
    /// An old edition would go on storing the text of traces that have expired, and of services that are gone.
    pub fn is_spent(&self) -> bool {
        self.began.elapsed() > LONGEST_DICTIONARY_LIFE || self.lexicon.size() > MOST_LEXICON_BYTES
    }

    pub fn dictionary(&self, shard: Group) -> Option<DictionaryPlace> {
        let (place, until) = self.shards.lock().get(&shard)?.dictionary?;
        (Instant::now() < until).then_some(place)
    }

    /// The shard has refused a pack for its dictionary.
    pub fn forget(&self, shard: Group) {
        self.shards.lock().entry(shard).or_default().dictionary = None;
    }

    /// Counts a pack's repeated definitions. If this returns true, write a dictionary and call [`Self::written`].
    pub fn is_due(&self, shard: Group, repeated_bytes: usize) -> bool {
        // A dictionary compresses about twice as well as the few definitions of one block do.
        let (price, mut shards) = (COMMIT_BYTES + self.lexicon.size() / 2, self.shards.lock());
        let shard = shards.entry(shard).or_default();
        shard.repeated_bytes += repeated_bytes;
        shard.repeated_bytes >= price && !std::mem::replace(&mut shard.is_writing, true)
    }

    /// A dictionary of nearly all the lexicon, with more than the shard has.
    pub async fn pack(self: Arc<Self>, shard: Group) -> DictionaryPack {
        let (mut latest, count) = (self.latest.lock().await, self.dictionary(shard).map_or(0, |place| place.count));
        let is_ample = |pack: &&DictionaryPack| pack.place.count > count && pack.size >= self.lexicon.size() / 8 * 7;
        if let Some(pack) = latest.as_ref().filter(is_ample) {
            return pack.clone();
        }
        let edition = self.clone();
        latest.insert(crate::blocking(move || edition.lexicon.pack()).await).clone()
    }

    /// `committed` has the dictionary's place, when its write began, and the store's retention.
    pub fn written(&self, shard: Group, committed: Option<(DictionaryPlace, Instant, Duration)>) {
        let mut shards = self.shards.lock();
        let shard = shards.entry(shard).or_default();
        // The last quarter of its life is for the packs that are on their way.
        let usable = committed.map(|(place, began, retention)| (place, began + dictionary_life(retention) / 4 * 3));
        *shard = Shard { dictionary: usable.or(shard.dictionary), ..Shard::default() };
    }
}
