//! A bounded map that many threads share.

use std::sync::Mutex;

use foldhash::HashMap;

const SHARDS: usize = 32;
/// A shard has two generations of at most this many entries, so a table has at most 57,344.
const GENERATION: usize = 896;

/// Its keys are hashes. An entry is forgotten when a generation has filled without it. That depends only on the order
/// of use, so the simulator's runs repeat.
#[derive(Debug, Default)]
pub(super) struct Table<V>([Shard<V>; SHARDS]);

/// The young generation and the old one.
#[derive(Debug, Default)]
#[repr(align(128))]
struct Shard<V>(Mutex<[HashMap<u64, V>; 2]>);

impl<V: Default> Table<V> {
    /// Runs `change` on the key's entry. A missing entry is made only if `may_insert`.
    pub fn update<R>(&self, key: u64, may_insert: bool, change: impl FnOnce(&mut V) -> R) -> Option<R> {
        let [young, old] = &mut *self.0[key as usize % SHARDS].0.lock().expect("no holder panics");
        if let Some(value) = young.get_mut(&key) {
            return Some(change(value));
        }
        let value = old.remove(&key).or_else(|| may_insert.then(V::default))?;
        if young.len() == GENERATION {
            std::mem::swap(young, old);
            young.clear();
        }
        Some(change(young.entry(key).or_insert(value)))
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
    let entries: usize = table.0.iter().flat_map(|shard| shard.0.lock().unwrap().each_ref().map(HashMap::len)).sum();
    assert!(entries <= 2 * SHARDS * GENERATION);
}
