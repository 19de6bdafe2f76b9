//! A shard's index: from a revision or a chunk to its place in the log.
//!
//! It is an LSM tree with no journal of its own. The log is its journal, and an index that is damaged is deleted and
//! built again from the log.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lsm_tree::compaction::filter::Context;
use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Leveled, Verdict};
use lsm_tree::{AbstractTree, AnyTree, Cache, SeqNo, SequenceNumberCounter};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::shard::{Catalog, Key, Placed};

/// Shorter than every other key.
const PROGRESS_KEY: &[u8] = b"progress";

/// What the tree holds for certain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Every entry below this position is indexed.
    pub next: u64,
    pub forwarded: u64,
}

pub struct Index {
    tree: AnyTree,
    sequence: SequenceNumberCounter,
    forget: Forget,
}

impl Index {
    pub fn open(dir: &Path, cache: Arc<Cache>) -> io::Result<(Self, Progress)> {
        check_manifest(dir)?;
        let (sequence, forget) = (SequenceNumberCounter::default(), Forget::default());
        let config = lsm_tree::Config::new(dir, sequence.clone(), SequenceNumberCounter::default());
        let config = config.use_cache(cache).with_compaction_filter_factory(Some(Arc::new(forget.clone())));
        let tree = config.open().map_err(io::Error::other)?;
        sequence.set(tree.get_highest_seqno().map_or(1, |highest| highest + 1));
        let progress = decode(tree.get(PROGRESS_KEY, SeqNo::MAX))?.unwrap_or_default();
        Ok((Self { tree, sequence, forget }, progress))
    }

    pub fn insert(&self, key: Key, placed: &Placed) {
        let mut value = [0; 96];
        let value = postcard::to_slice(placed, &mut value).expect("the longest value fits");
        with_key(key, |key| self.tree.insert(key, &*value, self.sequence.next()));
    }

    pub fn unsaved_bytes(&self) -> u64 {
        self.tree.active_memtable().size()
    }

    /// Writes what is in memory, and merges tables. Merging drops keys from before `forget_unix_us`.
    pub fn save(&self, progress: Progress, forget_unix_us: u64) -> io::Result<()> {
        self.forget.0.store(forget_unix_us, Relaxed);
        self.tree.insert(PROGRESS_KEY, crate::encode(&progress), self.sequence.next());
        self.tree.flush_active_memtable(self.sequence.get()).map_err(damage)?;
        let strategy = Arc::new(Leveled::default().with_l0_threshold(8).with_table_target_size(8 << 20));
        loop {
            let version = self.tree.current_version().id();
            self.tree.compact(strategy.clone(), self.sequence.get()).map_err(damage)?;
            if self.tree.current_version().id() == version {
                return Ok(());
            }
        }
    }
}

impl Catalog for Index {
    type Error = io::Error;

    fn get(&self, key: Key) -> io::Result<Option<Placed>> {
        decode(with_key(key, |key| self.tree.get(key, SeqNo::MAX)))
    }
}

/// Whatever is not the disk's own complaint, such as being full, is [`io::ErrorKind::InvalidData`].
fn damage(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) if error.raw_os_error().is_some() => error,
        error => io::Error::new(io::ErrorKind::InvalidData, error),
    }
}

fn decode<T: serde::de::DeserializeOwned>(found: lsm_tree::Result<Option<lsm_tree::Slice>>) -> io::Result<Option<T>> {
    found.map_err(io::Error::other)?.map(|value| postcard::from_bytes(&value)).transpose().map_err(io::Error::other)
}

/// A key is the trace's ID and a number, and for a chunk its attempt too.
fn with_key<T>(key: Key, read: impl FnOnce(&[u8]) -> T) -> T {
    let (Key::Revision(trace, number) | Key::Chunk(trace, _, number)) = key;
    let mut bytes = [0; 36];
    bytes[..16].copy_from_slice(&trace.0);
    bytes[16..20].copy_from_slice(&number.to_be_bytes());
    let Key::Chunk(_, attempt, _) = key else { return read(&bytes[..20]) };
    bytes[20..].copy_from_slice([attempt.sealer, attempt.ticket.0].map(u64::to_be_bytes).as_flattened());
    read(&bytes)
}

/// The engine checks every block that it reads, but not its list of tables, where a flipped bit could hide one.
fn check_manifest(dir: &Path) -> io::Result<()> {
    if !dir.exists() {
        return Ok(());
    }
    let current = std::fs::read(dir.join("current"))?;
    let damaged = || io::Error::other("the list of tables is damaged");
    let (version, rest) = current.split_first_chunk().ok_or_else(damaged)?;
    let manifest = std::fs::read(dir.join(format!("v{}", u64::from_le_bytes(*version))))?;
    if rest.starts_with(&xxh3_128(&manifest).to_le_bytes()) { Ok(()) } else { Err(damaged()) }
}

/// Drops the keys written before a time, in µs.
#[derive(Clone, Default)]
struct Forget(Arc<AtomicU64>);

impl Factory for Forget {
    fn name(&self) -> &str {
        "forget"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}

impl CompactionFilter for Forget {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        let is_old = |placed: Placed| placed.unix_us < self.0.load(Relaxed);
        let is_old = item.key() != &PROGRESS_KEY && postcard::from_bytes(&item.value()?).is_ok_and(is_old);
        Ok(if is_old { Verdict::Destroy } else { Verdict::Keep })
    }
}
