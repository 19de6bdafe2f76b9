//! Backups of the whole store: `backtrail stores backup` and `backtrail stores restore`.
//!
//! A backup is a folder with one copy of each group's log, in the format of a data folder:
//!
//! ```text
//! manifest   see `Manifest`; it is written last, so a backup without it is incomplete
//! group-N/   the base and the segments of group N
//! ```

mod copies;
pub mod published;
pub mod repair;
mod restore;
mod save;
mod source;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use backtrail_archive::FIRST_VERSION;
use backtrail_model::version::Version;
use openraft::{EntryPayload, LogIdOptionExt};
pub use restore::restore;
pub use save::save;
use serde::{Deserialize, Serialize};

use crate::blocking;
use crate::cluster_id::ClusterId;
use crate::disk::log::{Base, Log};
use crate::layout::Layout;
use crate::past::Past;
use crate::raft::{Entry, Group, Leader, LogId, Note, note_entry};
use crate::replica::bucket::Moved;

const MANIFEST_FILE: &str = "manifest";
const BLANKS_AT_ONCE: usize = 2048;
/// A command gives up on a node or a group that has not served one call in this time.
const PATIENCE: Duration = Duration::from_secs(60);
/// A node that has run for this long has been called by every process that knows its address, and has polled those nodes in turn.
pub const CALLED_WITHIN: Duration = Duration::from_secs(1);

/// What a restore needs beside the logs.
#[derive(Serialize, Deserialize)]
struct Manifest {
    /// No entry is in a later one. A restored cluster begins with it, so an upgrade that was unfinished can still go back.
    required_version: Version,
    cluster: ClusterId,
    layout_version: u64,
    retention: Option<Duration>,
    /// With its steady times counted from the backup.
    past: Past,
    /// The last entry of each group's log.
    ends: Vec<Option<LogId>>,
}

impl Manifest {
    fn of(layout: &Layout, past: Past, ends: Vec<Option<LogId>>) -> Self {
        let &Layout { required_version, cluster, version: layout_version, retention, .. } = layout;
        Self { required_version, cluster, layout_version, retention, past, ends }
    }
}

/// Opens a backup as a restore does, and gives its number of shards.
pub fn open_backup(dir: &Path) -> anyhow::Result<u32> {
    Ok(source::Source::open(&[dir.into()], false)?.shards())
}

/// The next part of a log that is being copied.
#[derive(Debug, Serialize, Deserialize)]
pub enum Page {
    /// It stands for every entry up to its last, also for those that were copied before it.
    Base(Base),
    Entries(Vec<Entry>),
}

impl Page {
    /// Adds the page to a copy, durably. Adding it twice does no harm.
    pub async fn add_to(self, log: &Arc<Log>) -> io::Result<()> {
        match self {
            Self::Base(base) => {
                let log = log.clone();
                blocking(move || log.shed(base)).await
            }
            Self::Entries(mut entries) => {
                let next = log.last().next_index();
                entries.retain(|entry| entry.log_id.index >= next);
                if !entries.iter().zip(next..).all(|(entry, index)| entry.log_id.index == index) {
                    return Err(io::Error::other(format!("a page does not follow position {next}")));
                }
                log.append(entries, || {});
                log.flush().await.map_err(|_| io::Error::other("cannot write a log: is the disk full?"))
            }
        }
    }
}

/// Ends a log with a move that was committed at this position in a longer one. Blanks take it that far, so that no position of a
/// moved seal is used again.
pub async fn append_move(log: &Log, leader: Leader, (position, moved): (u64, Moved)) -> io::Result<()> {
    let blank = |index| Entry { log_id: LogId::new(leader, index), payload: EntryPayload::Blank };
    while log.last().next_index() < position {
        log.append((log.last().next_index()..position).take(BLANKS_AT_ONCE).map(blank).collect(), || {});
        log.flush().await?;
    }
    let id = LogId::new(leader, log.last().next_index());
    log.append(vec![note_entry(id, FIRST_VERSION, &Note::Moved(moved), 0)], || {});
    log.flush().await
}

/// Marks all of a copy as committed, and closes it.
pub async fn close(log: &Log) {
    log.set_committed(log.last());
    log.close().await;
}

/// What a restore asks of an empty node, in this order. Asking twice does no harm.
#[derive(Debug, Serialize, Deserialize)]
pub enum Step {
    /// The node is about to get the logs for its places in the new cluster's first layout. With their indexes they take `bytes`.
    Begin {
        layout: Layout,
        bytes: u64,
    },
    Add(Group, Page),
    /// The logs are whole, and become the node's own as soon as it hears of the cluster. Every node is prepared before any
    /// starts, or it would join the others empty.
    Prepare(Past),
    Start,
}
