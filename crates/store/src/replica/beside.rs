//! Packs replicated beside a small log, to measure against packs inside it. `BACKTRAIL_PACKS_BESIDE=1` turns it on.
//!
//! The client sends a pack to every replica, waits until a majority has synced it, and then sends the leader only the
//! pack's directory. This is the write and read path alone: it has no recovery, repair or retention.

use std::sync::Arc;

use backtrail_api::Unavailable;
use backtrail_pack::Directory;
use bytes::Bytes;
use foldhash::HashMap;
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::Replica;
use crate::disk::log::Log;
use crate::raft::{Command, Entry, log_id};
use crate::{blocking, unavailable};

pub fn is_on() -> bool {
    std::env::var_os("BACKTRAIL_PACKS_BESIDE").is_some()
}

/// The pack up to the end of its directory.
pub fn directory(pack: &Bytes) -> Bytes {
    let first = Directory::parse(pack).ok().and_then(|directory| directory.entries.first().copied());
    Bytes::copy_from_slice(&pack[..first.map_or(0, |entry| entry.location.note.offset as usize)])
}

pub struct Beside {
    pub packs: Log,
    /// From the hash of a directory to its pack's index in `packs`.
    pub places: Mutex<HashMap<u64, u64>>,
}

impl Replica {
    pub async fn stage(&self, pack: Bytes) -> Result<(), Unavailable> {
        let beside = self.beside.as_ref().ok_or_else(|| unavailable("packs go through the log"))?;
        let (name, (done, synced)) = (xxh3_64(&directory(&pack)), tokio::sync::oneshot::channel());
        {
            let (mut places, index) = (beside.places.lock(), beside.packs.last().next_index());
            let index = index.max(places.len() as u64);
            if places.contains_key(&name) {
                return Ok(());
            }
            places.insert(name, index);
            let payload = EntryPayload::Normal(Command { pack, ..Command::default() });
            beside.packs.append(vec![Entry { log_id: log_id(0, 0, index), payload }], || done.send(()).unwrap_or(()));
        }
        synced.await.map_err(unavailable)
    }

    /// The command with its whole pack, if that is still in memory.
    pub fn staged(&self, command: &Command) -> Option<Command> {
        let beside = self.beside.as_ref()?;
        let index = *beside.places.lock().get(&xxh3_64(&command.pack))?;
        let pack = Command::of(beside.packs.read_recent(index..index + 1)?.first()?)?.pack.clone();
        beside.packs.release(index.saturating_sub(4));
        Some(Command { pack, ..command.clone() })
    }

    /// Puts the whole pack in place of its directory.
    pub async fn fill(self: &Arc<Self>, entry: &mut Entry) -> Option<()> {
        let (beside, EntryPayload::Normal(command)) = (self.beside.as_ref()?, &mut entry.payload) else { return None };
        let (index, replica) = (*beside.places.lock().get(&xxh3_64(&command.pack))?, self.clone());
        let staged = match beside.packs.read_recent(index..index + 1) {
            None => blocking(move || replica.beside.as_ref()?.packs.read(index..index + 1).ok()).await,
            recent => recent,
        };
        command.pack = Command::of(staged?.first()?)?.pack.clone();
        Some(())
    }
}
