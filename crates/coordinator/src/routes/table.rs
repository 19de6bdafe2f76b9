//! A bounded map that many threads share.

use std::sync::Mutex;

use foldhash::{HashMap, HashSet};

const SHARDS: usize = 32;
/// A shard has two generations of at most this many entries, so a table has at most 57,344.
const GENERATION: usize = 896;

/// Its keys are hashes. An entry is forgotten when a generation has filled without it. That depends only on the order
/// of use, so the simulator's runs repeat.
#[derive(Debug, Default)]
pub(super) struct Table<V>([Shard<V>; SHARDS]);

#[derive(Debug, Default)]
#[repr(align(128))]
struct Shard<V>(Mutex<Generations<V>>);

#[derive(Debug, Default)]
struct Generations<V> {
    young: HashMap<u64, V>,
    old: HashMap<u64, V>,
    /// The [tags](tag) of the keys that were forgotten with receivers. A key that shares one passes for forgotten too.
    forgotten: HashSet<u16>,
}

pub(super) trait Entry: Default {
    fn has_receivers(&self) -> bool;

    /// Stands for an entry whose receivers are no longer known.
    fn forgotten() -> Self;
}

fn tag(key: u64) -> u16 {
    (key / SHARDS as u64) as u16
}

impl<V: Entry> Table<V> {
    /// Runs `change` on the key's entry. A missing entry is made only if `may_insert`, or if it was forgotten.
    pub fn update<R>(&self, key: u64, may_insert: bool, change: impl FnOnce(&mut V) -> R) -> Option<R> {
        let Generations { young, old, forgotten } =
            &mut *self.0[key as usize % SHARDS].0.lock().expect("no holder panics");
        if let Some(value) = young.get_mut(&key) {
            return Some(change(value));
        }
        let known = old.remove(&key).or_else(|| forgotten.contains(&tag(key)).then(V::forgotten));
        let value = known.or_else(|| may_insert.then(V::default))?;
        if young.len() == GENERATION {
            std::mem::swap(young, old);
            forgotten.extend(young.drain().filter(|(_, value)| value.has_receivers()).map(|(key, _)| tag(key)));
        }
        Some(change(young.entry(key).or_insert(value)))
    }
}

#[cfg(test)]
impl Entry for u64 {
    fn has_receivers(&self) -> bool {
        false
    }

    fn forgotten() -> Self {
        0
    }
}

#[test]
fn a_flood_of_keys_pushes_out_only_the_entries_that_are_not_in_use() {
    let (table, [busy, idle]) = (Table::<u64>::default(), [0, 1]);
    table.update(idle, true, |_| ());
    for key in 2..200_000 {
        table.update(if key % 1000 == 0 { busy } else { key }, true, |uses| *uses += 1);
    }
    assert_eq!([busy, idle].map(|key| table.update(key, false, |uses| *uses)), [Some(199), None]);
    let entries: usize =
        table.0.iter().map(|shard| shard.0.lock().unwrap()).map(|it| it.young.len() + it.old.len()).sum();
    assert!(entries <= 2 * SHARDS * GENERATION);
}
