//! Checked reads and writes of objects, each within a time limit.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use backtrail_model::{Category, Unavailable};
use backtrail_pack::Extent;
use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// A request may take this long, and as much longer as its bytes take at [`LEAST_BYTES_PER_S`].
const PATIENCE: Duration = Duration::from_secs(2);
const LEAST_BYTES_PER_S: f64 = 4e6;
/// Each transfer of this size or more that runs out of time halves that rate for the next, up to so many times.
const LARGE_BYTES: u64 = 64 << 10;
const MOST_HALVINGS: u32 = 5;
pub(crate) const LISTING_PATIENCE: Duration = Duration::from_secs(60);
/// See [`crate::Location::attach`].
pub(crate) const MARKER: &str = "backtrail-bucket";
const HOUR_US: u64 = 3_600_000_000;
const CACHE_BYTES: u64 = 64 << 20;
const USUAL_CACHED_BYTES: u64 = 32 << 10;

/// The folder of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Prefix {
    /// Stands for the cluster and the shard that wrote it. A restored cluster has another, and still reads what it inherits.
    pub owner: u64,
    /// Whose retention it has. With `None` it has the longest.
    pub class: Option<Category>,
    /// That of its upload, from 1970 by the store's agreed clock.
    pub hour: u32,
}

impl Prefix {
    pub fn at(owner: u64, unix_us: u64) -> Self {
        Self { owner, class: None, hour: (unix_us / HOUR_US).try_into().unwrap_or(u32::MAX) }
    }

    pub(crate) fn folder_of(owner: u64, class: Option<Category>) -> String {
        format!("{owner:016x}/{}", class.map_or("any", Category::name))
    }

    /// Whether all of its hour is before this time.
    pub(crate) fn is_before(self, unix_us: u64) -> bool {
        u64::from(self.hour) < unix_us / HOUR_US
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", Self::folder_of(self.owner, self.class), self.hour)
    }
}

/// An object. No name depends on a log position, since a group that is founded anew uses positions again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Name {
    pub(crate) prefix: Prefix,
    hash: [u8; 16],
    pub len: u64,
}

impl Name {
    pub(crate) fn of(prefix: Prefix, content: &[u8]) -> Self {
        Self { prefix, hash: xxh3_128(content).to_be_bytes(), len: content.len() as u64 }
    }

    pub(crate) fn fits(self, content: &[u8]) -> bool {
        self == Self::of(self.prefix, content)
    }

    pub(crate) fn file(self) -> String {
        format!("{:032x}", u128::from_be_bytes(self.hash))
    }

    /// A time by which the object had been uploaded.
    pub fn uploaded_by_us(self) -> u64 {
        (u64::from(self.prefix.hour) + 1) * HOUR_US
    }

    pub fn path(self) -> Path {
        self.to_string().into()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.prefix, self.file())
    }
}

/// Some bytes of an object, and their checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Page {
    offset: u32,
    len: u32,
    checksum: [u8; 8],
}

impl Page {
    pub fn append(object: &mut Vec<u8>, content: &[u8]) -> Self {
        let offset = object.len() as u32;
        object.extend_from_slice(content);
        Self { offset, len: content.len() as u32, checksum: xxh3_64(content).to_le_bytes() }
    }

    pub fn end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.len)
    }

    pub fn extent(self) -> Extent {
        Extent { offset: self.offset, len: self.len }
    }

    pub fn to_bytes(self) -> Vec<u8> {
        [&self.offset.to_le_bytes()[..], &self.len.to_le_bytes(), &self.checksum].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let number = |start: usize| Some(u32::from_le_bytes(*bytes.get(start..)?.first_chunk()?));
        Some(Self { offset: number(0)?, len: number(4)?, checksum: *bytes.get(8..)?.first_chunk()? })
    }

    /// Its content, out of the object's bytes from `start` on.
    pub fn within(self, start: u32, bytes: &Bytes) -> Option<Bytes> {
        let content = bytes.get(self.offset.checked_sub(start)? as usize..)?.get(..self.len as usize)?;
        (xxh3_64(content).to_le_bytes() == self.checksum).then(|| bytes.slice_ref(content))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the bucket did not answer in time")]
    Silent,
    #[error("the bucket failed: {0}")]
    Failed(String),
    #[error("the bucket lacks the object {0}")]
    Missing(Name),
    #[error("the bucket's object {0} is damaged")]
    Damaged(Name),
    #[error("the bucket's object {0} is in a format that this node does not know")]
    Unreadable(Name),
}

impl Error {
    /// Whether the bucket has answered, and asking again helps only once someone has put the object back.
    pub fn is_loss(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged(_))
    }
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

impl From<Error> for Unavailable {
    fn from(error: Error) -> Self {
        Self(error.to_string())
    }
}

#[derive(Clone)]
struct Len;

impl<K> Weighter<K, Bytes> for Len {
    fn weight(&self, _: &K, bytes: &Bytes) -> u64 {
        128 + bytes.len() as u64
    }
}

/// Clones share their cache, and what they have learned of the link.
#[derive(Clone)]
pub struct Bucket {
    pub(crate) objects: Arc<dyn ObjectStore>,
    /// Its path, if it is a folder that a node writes to. See [`crate::Location::attach`].
    pub(crate) folder: Option<std::path::PathBuf>,
    /// How often [`LEAST_BYTES_PER_S`] is halved.
    halvings: Arc<AtomicU32>,
    /// By object, offset and length. It holds only bytes that have passed their check.
    cache: Arc<Cache<(Name, u32, u64), Bytes, Len>>,
}

impl Bucket {
    pub fn new(objects: Arc<dyn ObjectStore>) -> Self {
        let cache = Cache::with_weighter((CACHE_BYTES / USUAL_CACHED_BYTES) as usize, CACHE_BYTES, Len);
        Self { objects, folder: None, halvings: <_>::default(), cache: cache.into() }
    }

    /// Gives a request the time for so many bytes.
    pub(crate) async fn timed<T>(&self, len: u64, request: impl Future<Output = T>) -> Result<T, Error> {
        let (began, halvings) = (Instant::now(), self.halvings.load(Relaxed));
        let for_bytes = Duration::from_secs_f64(len as f64 / LEAST_BYTES_PER_S) * (1 << halvings);
        let answer = timeout(PATIENCE + for_bytes, request).await.map_err(|_| Error::Silent);
        if len >= LARGE_BYTES && answer.is_err() {
            self.halvings.fetch_max(MOST_HALVINGS.min(halvings + 1), Relaxed);
        } else if len >= LARGE_BYTES && began.elapsed() < for_bytes / 4 && began.elapsed() > PATIENCE {
            // A short transfer says little of the rate, since buffers take its first bytes.
            self.halvings.fetch_min(halvings.saturating_sub(1), Relaxed);
        }
        answer
    }

    async fn within<T>(
        &self,
        (name, len): (Name, u64),
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Error> {
        self.timed(len, request).await?.map_err(|error| match error {
            object_store::Error::NotFound { .. } => Error::Missing(name),
            error => error.into(),
        })
    }

    /// It comes before each write, and before anything is concluded from an object's absence.
    pub(crate) async fn check_mounted(&self) -> Result<(), Error> {
        let advice =
            || format!("its folder lacks the file {MARKER}: mount it, or make that file if the folder is lost");
        (self.folder.is_none() || self.finds(MARKER).await?).then_some(()).ok_or_else(|| Error::Failed(advice()))
    }

    /// Returns once the bucket has given the same bytes back.
    pub async fn put(&self, prefix: Prefix, content: Bytes) -> Result<Name, Error> {
        let name = Name::of(prefix, &content);
        self.check_mounted().await?;
        self.timed(name.len, self.objects.put(&name.path(), content.into())).await??;
        self.get(name).await?;
        self.check_mounted().await.map(|()| name)
    }

    pub async fn get(&self, name: Name) -> Result<Bytes, Error> {
        let content =
            self.within((name, name.len), async { self.objects.get(&name.path()).await?.bytes().await }).await;
        if let Err(Error::Missing(_)) = content {
            self.check_mounted().await?;
        }
        let content = content?;
        if name.fits(&content) { Ok(content) } else { Err(Error::Damaged(name)) }
    }

    /// Bytes of an object that pass `is_intact`.
    pub(crate) async fn range(
        &self,
        name: Name,
        (offset, len): (u32, u64),
        is_intact: impl FnOnce(&Bytes) -> bool,
    ) -> Result<Bytes, Error> {
        let get = async {
            let range = u64::from(offset)..u64::from(offset) + len;
            let bytes = self.objects.get_range(&name.path(), range).await?;
            // A slice could keep the whole object in the cache.
            Ok(is_intact(&bytes).then(|| Bytes::copy_from_slice(&bytes)))
        };
        let load = async { self.within((name, len), get).await?.ok_or(Error::Damaged(name)) };
        // Callers of the same range take turns if it fails, and none may wait for all the others.
        self.within((name, len), async { Ok(self.cache.get_or_insert_async(&(name, offset, len), load).await) }).await?
    }

    /// Returns whether the cache had those bytes.
    pub(crate) fn uncache(&self, name: Name, Extent { offset, len }: Extent) -> bool {
        self.cache.remove(&(name, offset, len.into())).is_some()
    }

    /// Pages that adjoin, in one request.
    pub(crate) async fn pages(&self, name: Name, pages: &[Page]) -> Result<Vec<Bytes>, Error> {
        let Some((first, last)) = pages.first().zip(pages.last()) else { return Ok(Vec::new()) };
        let split = |bytes: &Bytes| pages.iter().map(|page| page.within(first.offset, bytes)).collect::<Option<_>>();
        let len = last.end().saturating_sub(first.offset.into());
        split(&self.range(name, (first.offset, len), |bytes| split(bytes).is_some()).await?).ok_or(Error::Damaged(name))
    }
}
