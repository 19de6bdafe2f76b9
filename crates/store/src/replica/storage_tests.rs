//! A real replica against the Raft library's contract.

use std::fs::File;

use backtrail_node::{Node, Role};
use clap::Parser;
use openraft::storage::RaftLogStorage;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftLogReader, StorageError};
use tempfile::TempDir;
use tokio::runtime::Handle;

use super::Replica;
use super::storage::Storage;
use crate::node::Context;
use crate::raft::{Entry, Types, log_id};

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    config: crate::Config,
}

fn context(dir: &TempDir) -> std::sync::Arc<Context> {
    let config = Flags::parse_from(["store", "--data-dir", dir.path().to_str().unwrap()]).config;
    let (node, lock) = (Node::new(&config.node, Role::Store).unwrap(), File::open(dir.path()).unwrap());
    // A node polls its own address, and nothing can listen at port zero.
    Context::new(&config, &node, "127.0.0.1:0".into(), lock.into(), &Handle::current()).unwrap()
}

/// Builds a replica of the fleet's kind. A shard's has the same log, but the suite expects a snapshot to stand for all
/// that is applied, and a shard's stands only for what has expired.
struct Builder;

impl StoreBuilder<Types, Storage, Storage, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, Storage, Storage), StorageError<Types>> {
        let dir = tempfile::tempdir().unwrap();
        let storage = Storage(Replica::open(context(&dir), 0).unwrap());
        Ok((dir, storage.clone(), storage))
    }
}

/// Reads of the disk wait here for the only thread that may do them.
#[test]
fn a_replica_whose_disk_hangs_gives_no_status_and_holds_up_no_thread_of_the_runtime() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build().unwrap();
    runtime.block_on(async {
        let dir = tempfile::tempdir().unwrap();
        let context = context(&dir);
        context.view.offer(&crate::layout::Layout::founding(std::slice::from_ref(&context.address), 1));
        let replica = Replica::open(context, 0).unwrap();
        assert_eq!(replica.glances(vec![1.into()]).await, [Some(<_>::default())]);
        let (_mend, hang) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || hang.recv());
        assert_eq!(replica.glances(vec![1.into()]).await, []);
    });
}

#[tokio::test]
async fn the_librarys_own_suite_passes() {
    Suite::test_all(Builder).await.unwrap();
}

#[tokio::test]
async fn a_limited_read_of_entries_that_the_log_lacks_is_an_error_and_a_full_read_leaves_them_out() {
    let (_dir, mut storage, _) = Builder.build().await.unwrap();
    let entries: Vec<_> =
        (0..4).map(|index| Entry { log_id: log_id(1, 1, index), payload: EntryPayload::Blank }).collect();
    storage.0.log.append(entries.clone(), || {});
    storage.purge(entries[1].log_id).await.unwrap();
    assert!(storage.limited_get_log_entries(4, 9).await.is_err());
    assert_eq!(storage.try_get_log_entries(0..9).await.unwrap(), entries[2..]);
}
