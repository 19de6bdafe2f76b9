//! A bucket in memory, with faults of its uploads and downloads.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use backtrail_archive::object_store::memory::InMemory;
use backtrail_archive::object_store::path::Path;
use backtrail_archive::object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use tokio::sync::watch;

use crate::harness::until;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Fault {
    #[default]
    None,
    Absent,
    /// Each request takes this long.
    Slow(Duration),
    /// It acknowledges uploads, and keeps none.
    Forgetful,
    /// It lets so many requests pass, and holds the rest until the fault changes.
    HoldsAfter(usize),
    /// It is absent for all but this owner's objects, and the records that nodes write on a timer.
    OnlyFor(u64),
    /// It refuses every upload that has a condition.
    Unconditional,
}

/// It is no step of a move, and no manifest names it.
fn is_record(path: &Path) -> bool {
    is_timed(path) || ["deleted/", "recalled/"].iter().any(|folder| path.as_ref().starts_with(folder))
}

/// Nodes write these on a timer.
fn is_timed(path: &Path) -> bool {
    ["latest/", "probes/"].iter().any(|folder| path.as_ref().starts_with(folder))
}

#[derive(Debug, Default)]
pub struct Objects {
    memory: InMemory,
    fault: watch::Sender<Fault>,
    /// Since the fault last changed: those that carry the content of an object that is no record, and the number of all untimed ones.
    requests: Mutex<Vec<Path>>,
    untimed: AtomicUsize,
    /// Every path that has been written or deleted.
    changes: Arc<Mutex<Vec<Path>>>,
}

impl Objects {
    pub fn set(&self, fault: Fault) {
        self.requests.lock().unwrap().clear();
        self.untimed.store(0, Relaxed);
        self.fault.send_replace(fault);
    }

    /// With those for an object's head or a record.
    pub fn count_requests(&self) -> usize {
        self.untimed.load(Relaxed)
    }

    /// The paths that have been written or deleted since the last call.
    pub fn take_changes(&self) -> Vec<Path> {
        std::mem::take(&mut self.changes.lock().unwrap())
    }

    pub fn requests(&self) -> Vec<Path> {
        self.requests.lock().unwrap().clone()
    }

    pub async fn until_asked(&self, times: usize) {
        until("the bucket is asked", async || self.requests().len() >= times).await;
    }

    pub async fn all(&self) -> Vec<(Path, Bytes)> {
        let mut all = Vec::new();
        for ObjectMeta { location, .. } in self.memory.list(None).try_collect::<Vec<_>>().await.unwrap() {
            all.push((location.clone(), self.memory.get(&location).await.unwrap().bytes().await.unwrap()));
        }
        all.retain(|(path, _)| !is_record(path));
        all
    }

    pub async fn record(&self, path: &str) -> Option<Bytes> {
        self.memory.get(&path.into()).await.ok()?.bytes().await.ok()
    }

    pub async fn replace(&self, path: &Path, content: Option<Bytes>) {
        match content {
            Some(content) => drop(self.memory.put(path, content.into()).await.unwrap()),
            None => self.memory.delete(path).await.unwrap(),
        }
    }

    async fn admit(&self, path: &Path, is_head: bool) -> Result<()> {
        self.untimed.fetch_add(usize::from(!is_timed(path)), Relaxed);
        let earlier = if is_record(path) || is_head {
            0
        } else {
            let mut requests = self.requests.lock().unwrap();
            requests.push(path.clone());
            requests.len() - 1
        };
        let fault = *self.fault.borrow();
        match fault {
            Fault::OnlyFor(owner) if is_timed(path) || path.as_ref().starts_with(&format!("{owner:016x}")) => {}
            Fault::Absent | Fault::OnlyFor(_) => {
                return Err(Error::Generic { store: "test", source: "connection refused".into() });
            }
            Fault::Slow(delay) => tokio::time::sleep(delay).await,
            Fault::HoldsAfter(count) if earlier >= count => {
                self.fault.subscribe().wait_for(|now| *now != fault).await.map(drop).unwrap()
            }
            _ => {}
        }
        Ok(())
    }

    /// Fails if a path has changed since `before` was taken, unless it is a node's probe or is in a folder that was new then.
    pub fn check_only_new_owners_changed(&self, before: &[(Path, Bytes)]) {
        let folder = |path: &Path| path.parts().next().unwrap().as_ref().to_owned();
        for path in self.take_changes().into_iter().filter(|path| folder(path) != "probes") {
            assert!(
                !is_record(&path) && before.iter().all(|(old, _)| folder(old) != folder(&path)),
                "{path} has changed"
            );
        }
    }

    pub fn shared(self: &Arc<Self>) -> backtrail_archive::Location {
        backtrail_archive::Location::Open(self.clone())
    }
}

impl std::fmt::Display for Objects {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.memory.fmt(f)
    }
}

#[async_trait]
impl ObjectStore for Objects {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.admit(path, false).await?;
        if *self.fault.borrow() == Fault::Unconditional && options.mode != PutMode::Overwrite {
            return Err(Error::Generic { store: "test", source: "501 Not Implemented".into() });
        }
        self.changes.lock().unwrap().push(path.clone());
        let bin = (*self.fault.borrow() == Fault::Forgetful).then(InMemory::new);
        bin.as_ref().unwrap_or(&self.memory).put_opts(path, payload, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.admit(path, options.head).await?;
        self.memory.get_opts(path, options).await
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("the store uploads each object in one request")
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let changes = self.changes.clone();
        self.memory.delete_stream(Box::pin(paths.inspect_ok(move |path| changes.lock().unwrap().push(path.clone()))))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.memory.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.memory.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("the store copies nothing")
    }
}
