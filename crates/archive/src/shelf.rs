//! What a replica keeps on its own disk of its shard's objects: the manifest, the guides and the decrees.

use std::collections::{HashMap, HashSet};
use std::future::ready;
use std::path::PathBuf;

use backtrail_model::{Category, TraceId};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::groups::Groups;
use crate::{Bucket, Card, Error, Listing, Manifest, Name, Part, Prefix, Reach, decode};

const DOWNLOADS_AT_ONCE: usize = 16;

/// A folder of copies of objects. It is only a cache: a copy that is missing or damaged is downloaded again.
#[derive(Clone)]
pub struct Folder {
    pub bucket: Bucket,
    pub path: PathBuf,
}

impl Folder {
    /// As [`Bucket::put`], and keeps a copy.
    pub async fn put(&self, prefix: Prefix, content: Bytes) -> Result<Name, Error> {
        let name = self.bucket.put(prefix, content.clone()).await?;
        self.keep(name, &content).await;
        Ok(name)
    }

    pub async fn get(&self, name: Name) -> Result<Bytes, Error> {
        if let Some(copy) = tokio::fs::read(self.path.join(name.file())).await.ok().filter(|copy| name.fits(copy)) {
            return Ok(copy.into());
        }
        let content = self.bucket.get(name).await?;
        self.keep(name, &content).await;
        Ok(content)
    }

    /// A full disk only costs another download after the next start.
    async fn keep(&self, name: Name, content: &[u8]) {
        tokio::fs::create_dir_all(&self.path).await.ok();
        tokio::fs::write(self.path.join(name.file()), content).await.ok();
    }

    /// Removes the copies that the shelf does not need.
    pub async fn tidy(&self, shelf: &Shelf) {
        let needed: HashSet<String> = shelf.manifest.names().chain(shelf.name).map(Name::file).collect();
        let Ok(mut files) = tokio::fs::read_dir(&self.path).await else { return };
        while let Ok(Some(file)) = files.next_entry().await {
            if !file.file_name().to_str().is_some_and(|name| needed.contains(name)) {
                tokio::fs::remove_file(file.path()).await.ok();
            }
        }
    }
}

/// A manifest with its parts' guides. The default is that of a shard which has moved nothing.
#[derive(Default)]
pub struct Shelf {
    pub name: Option<Name>,
    pub manifest: Manifest,
    /// In the manifest's order.
    pub parts: Vec<Part>,
    groups: Groups,
    /// See [`Self::unread`].
    pub unread: Option<(Reach, Error)>,
}

impl Shelf {
    /// What a search has in place of a shelf that cannot be read, and why. It has no part.
    pub fn unread((name, through): (Name, u64), reach: Reach, why: Error) -> Self {
        let manifest = Manifest { through, ..Manifest::default() };
        Self { name: Some(name), manifest, unread: Some((reach, why)), ..Self::default() }
    }

    /// The shelf of a later manifest. It shares the guides that this one has, and leaves out what [has been swept](Error::is_expiry).
    pub async fn succeeded_by(
        &self,
        (name, through): (Name, u64),
        folder: &Folder,
        expired_before_us: impl Fn(Option<Category>) -> u64,
    ) -> Result<Self, Error> {
        let manifest = match folder.get(name).await {
            Err(error) if error.is_expiry(&expired_before_us) => Manifest { through, ..Manifest::default() },
            bytes => decode(name, &bytes?)?,
        };
        let known: HashMap<_, _> = self.parts.iter().map(|part| (part.listing.guide, &part.guide)).collect();
        let open = async |listing: Listing| {
            let guide = match known.get(&listing.guide) {
                Some(&guide) => guide.clone(),
                None => decode(listing.guide, &folder.get(listing.guide).await?)?,
            };
            Ok(Part { listing, guide, bucket: folder.bucket.clone() })
        };
        let opening = stream::iter(Vec::from_iter(manifest.parts.iter().cloned().map(open)));
        let is_kept = |part: &Result<Part, Error>| !part.as_ref().is_err_and(|it| it.is_expiry(&expired_before_us));
        let parts: Vec<_> =
            opening.buffered(DOWNLOADS_AT_ONCE).filter(|part| ready(is_kept(part))).try_collect().await?;
        Ok(Self { name: Some(name), manifest, groups: self.groups.succeeded_by(&parts), parts, unread: None })
    }

    pub fn part(&self, number: u32) -> Option<&Part> {
        Some(&self.parts[self.parts.binary_search_by_key(&number, |part| part.listing.number).ok()?])
    }

    /// Whether a part of stored traces has the trace's fingerprint.
    pub fn may_hold(&self, trace: TraceId) -> bool {
        self.holders(trace, false).next().is_some()
    }

    /// The same, if the trace's seal at this position came after its move.
    pub fn holds_before(&self, trace: TraceId, position: u64) -> bool {
        self.holders(trace, false).map(|part| part.listing.last_position).max().is_some_and(|last| last < position)
    }

    fn holders(&self, trace: TraceId, refusals: bool) -> impl Iterator<Item = &Part> {
        let parts = self.groups.places(trace).map(|place| &self.parts[place]);
        parts.filter(move |part| part.listing.class.is_none() == refusals && part.may_hold(trace))
    }

    /// The trace's cards, oldest first, each with its part's number. With `refusals` they are those that have no seal.
    pub async fn cards(&self, trace: TraceId, refusals: bool) -> Result<Vec<(u32, Card)>, Error> {
        let mut cards = Vec::new();
        for part in Vec::from_iter(self.holders(trace, refusals)) {
            cards.extend(part.card(trace).await?.map(|card| (part.listing.number, card)));
        }
        // A kept trace's part is made anew when the rest of it expires, and so may follow that of a sequel.
        cards.sort_by_key(|(_, card): &(_, Card)| card.seals.first().map(|first| first.seal.position));
        Ok(cards)
    }
}
