//! Full names for the services in a seal whose trace began under a release that stored only bare ones.
//!
//! Such a seal repeats the bare names of its trace's earlier entries, and only those entries' spans say their namespaces.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use backtrail_pack::{Entries, Note, Renaming};

use crate::reader::offload;
use crate::{Revision, Store, Stored, Unavailable};

/// A giant's further chunks are not read for their names.
const MOST_ENTRIES: usize = 16;

/// For each shard, the earliest position that is known to have a pack of a later release. No old pack follows one.
#[derive(Default)]
pub(crate) struct OldNames(Mutex<BTreeMap<u32, u64>>);

impl OldNames {
    /// For the seal of the last of these revisions. Nearly every trace has none, and costs no read.
    pub async fn renamings(
        &self,
        store: &dyn Store,
        shard: u32,
        revisions: &[Revision],
    ) -> Result<BTreeSet<Renaming>, Unavailable> {
        let earlier: Vec<_> = Revision::entries_before_last(revisions).take(MOST_ENTRIES).collect();
        let known = || self.0.lock().expect("no holder panics");
        let is_unknown = |first: &&Stored| known().get(&shard).is_none_or(|&current| first.position < current);
        if let Some(&first) = earlier.first().filter(is_unknown) {
            match is_old(store, shard, first).await {
                Some(true) => return renamings(store, shard, earlier).await,
                Some(false) => _ = known().insert(shard, first.position),
                None => {}
            }
        }
        Ok(BTreeSet::new())
    }
}

/// `None` if its note cannot be read, which must not fail a read or stop an index that has no other need of it.
async fn is_old(store: &dyn Store, shard: u32, entry: Stored) -> Option<bool> {
    // A moved seal was given its full names.
    entry.part().is_none().then_some(())?;
    Some(Note::parse(&store.read(shard, entry.position, entry.location.note).await.ok()?).ok()?.is_outdated)
}

/// Those of the entries that come before a seal. One that is lost for good has none.
async fn renamings(store: &dyn Store, shard: u32, earlier: Vec<Stored>) -> Result<BTreeSet<Renaming>, Unavailable> {
    let mut all = BTreeSet::new();
    for entry @ Stored { position, location } in earlier {
        if is_old(store, shard, entry).await != Some(true) {
            break;
        }
        let bytes = match store.read(shard, position, location.block).await {
            Err(_) if store.is_lost(shard, position, location.block).await => continue,
            bytes => bytes?,
        };
        let entries = offload(bytes.len(), move || Entries::open(&bytes)).await;
        all.extend(entries.iter().flat_map(|entries| entries.renamings(location.slot)));
    }
    Ok(all)
}
