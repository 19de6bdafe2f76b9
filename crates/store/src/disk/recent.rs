//! The part of an [index](super::index) that is in memory: its unsaved keys, and what lookups ask for most.
//!
//! A trace is looked up many times in the seconds around its commit, by whoever waits for it and by its seals, and seldom
//! later. Each lookup in the tree probes about ten tables.

use std::collections::VecDeque;
use std::hash::Hash;
use std::io;
use std::sync::Arc;

use backtrail_model::TraceId;
use foldhash::{HashMap, HashSet};
use parking_lot::RwLock;

use crate::shard::{Key, Placed};

/// Keys stay in memory for so many saves after their own, each of which takes 8 s of a storm.
const SAVES_KEPT: usize = 1;
const MOST_ABSENT_IN_A_SAVE: usize = 100_000;

/// New keys wait in hash maps and enter the tree as whole sorted tables, which costs less than its own skip list.
pub struct Unsaved<K, V>(RwLock<Generations<K, V>>);

struct Generations<K, V> {
    newest: HashMap<K, V>,
    saving: Arc<HashMap<K, V>>,
}

impl<K: Clone + Eq + Hash, V: Clone> Unsaved<K, V> {
    pub fn new() -> Self {
        Self(RwLock::new(Generations { newest: <_>::default(), saving: <_>::default() }))
    }

    pub fn insert(&self, items: impl IntoIterator<Item = (K, V)>) {
        self.0.write().newest.extend(items);
    }

    pub fn get(&self, key: &K) -> Option<V> {
        let Generations { newest, saving } = &*self.0.read();
        newest.get(key).or_else(|| saving.get(key)).cloned()
    }

    pub fn for_each(&self, mut each: impl FnMut(&K, &V)) {
        let Generations { newest, saving } = &*self.0.read();
        newest.iter().chain(saving.iter()).for_each(|(key, value)| each(key, value));
    }

    pub fn len(&self) -> usize {
        let Generations { newest, saving } = &*self.0.read();
        newest.len() + saving.len()
    }

    /// All that there is to save, which can still be read until [`Self::end_save`].
    pub fn begin_save(&self) -> Arc<HashMap<K, V>> {
        let Generations { newest, saving } = &mut *self.0.write();
        // Keys are left over in `saving` only if the last save failed.
        let saving_now = Arc::make_mut(saving);
        if saving_now.is_empty() {
            // As many will come again, and growing to that would move every key.
            let next = HashMap::with_capacity_and_hasher(newest.len(), <_>::default());
            *saving_now = std::mem::replace(newest, next)
        } else {
            saving_now.extend(newest.drain())
        }
        saving.clone()
    }

    pub fn end_save(&self) {
        self.0.write().saving = Arc::default();
    }
}

/// The seals and chunks in memory.
pub struct Recent {
    pub unsaved: Unsaved<Key, Placed>,
    known: RwLock<Known>,
}

/// What is known of the tree.
#[derive(Default)]
struct Known {
    saves: u64,
    /// The keys of the last saves, newest first, each with the position before which they end.
    saved: VecDeque<(Arc<HashMap<Key, Placed>>, u64)>,
    /// The traces whose first revision the tree was found to lack, since the last save and before it. A trace is here for
    /// less time than any later key of it is in memory.
    absent: [HashSet<TraceId>; SAVES_KEPT + 1],
    /// Every key from this position on is in memory.
    from: u64,
}

impl Recent {
    /// The tree has only the keys before this position.
    pub fn from(position: u64) -> Self {
        Self { unsaved: Unsaved::new(), known: Known { from: position, ..Known::default() }.into() }
    }

    /// A key that was written before the position `since` may be left out.
    pub fn get(
        &self,
        key: Key,
        since: u64,
        in_tree: impl FnOnce() -> io::Result<Option<Placed>>,
    ) -> io::Result<Option<Placed>> {
        let known = self.known.read();
        let first_of = if let Key::Revision(trace, 1) = key { Some(trace) } else { None };
        let mut saved = known.saved.iter().take_while(|(_, end)| since < *end);
        let found = self.unsaved.get(&key).or_else(|| saved.find_map(|(keys, _)| keys.get(&key).copied()));
        let is_absent = |trace| known.absent.iter().any(|absent| absent.contains(&trace));
        if found.is_some() || since >= known.from || first_of.is_some_and(is_absent) {
            return Ok(found);
        }
        let saves = known.saves;
        drop(known);
        let found = in_tree()?;
        if let Some(trace) = first_of.filter(|_| found.is_none()) {
            let known = &mut *self.known.write();
            if known.saves == saves && known.absent[0].len() < MOST_ABSENT_IN_A_SAVE {
                known.absent[0].insert(trace);
            }
        }
        Ok(found)
    }

    /// The tree now has these keys, which end before the position.
    pub fn end_save(&self, keys: Arc<HashMap<Key, Placed>>, end: u64) {
        let known = &mut *self.known.write();
        known.saves += 1;
        known.saved.push_front((keys, end));
        known.from = known.saved.get(SAVES_KEPT).map_or(known.from, |(_, end)| *end);
        known.saved.truncate(SAVES_KEPT);
        known.absent.rotate_right(1);
        known.absent[0] = HashSet::with_capacity_and_hasher(known.absent[1].len(), <_>::default());
        self.unsaved.end_save();
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::disk::index::tests::placed;
    use crate::shard::MemoryCatalog;

    #[test]
    fn lookups_agree_with_a_plain_map_through_saves_and_most_spare_the_tree() {
        let (recent, mut random) = (Recent::from(0), StdRng::seed_from_u64(1));
        let (mut model, mut tree, mut saving, mut probes) = (MemoryCatalog::new(), MemoryCatalog::new(), None, 0);
        for position in 1..20_000_u64 {
            let trace = u128::from(position / 20 + random.random_range(0..10)).into();
            let key = Key::Revision(trace, 1 + u32::from(random.random_bool(0.1)));
            if random.random_bool(0.05) {
                recent.unsaved.insert([(key, placed(position))]);
                model.insert(key, placed(position));
            }
            match random.random_bool(0.03).then(|| saving.take()) {
                Some(None) => saving = Some((recent.unsaved.begin_save(), position + 1)),
                Some(Some((keys, end))) => {
                    tree.extend(keys.iter());
                    recent.end_save(keys, end);
                }
                None => {}
            }
            let since = position.saturating_sub(random.random_range(0..1000));
            let found = recent.get(key, since, || Ok(tree.get(&key).copied()).inspect(|_| probes += 1)).unwrap();
            let truth = model.get(&key).copied();
            assert!(found == truth || (found.is_none() && truth.unwrap().stored.position < since), "at {position}");
        }
        assert!(probes < 4000, "{probes}");
    }

    #[test]
    fn a_miss_that_saves_have_overtaken_is_not_remembered() {
        let (recent, key) = (Recent::from(1), Key::Revision(1.into(), 1));
        let slow_miss = || {
            recent.unsaved.insert([(key, placed(1))]);
            (0..=SAVES_KEPT).for_each(|_| recent.end_save(recent.unsaved.begin_save(), 2));
            Ok(None)
        };
        recent.get(key, 0, slow_miss).unwrap();
        assert_eq!(recent.get(key, 0, || Ok(Some(placed(1)))).unwrap(), Some(placed(1)));
    }
}
