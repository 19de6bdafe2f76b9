//! What a replica keeps on its own disk of its shard's objects: the manifest, the guides and the decrees.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use backtrail_model::TraceId;
use bytes::Bytes;
use futures::{StreamExt, stream};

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

    pub async fn open(&self, listing: Listing) -> Result<Part, Error> {
        let guide = decode(listing.guide, &self.get(listing.guide).await?)?;
        Ok(Part { listing, guide, bucket: self.bucket.clone() })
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
    /// The latest times of the traces that the shelf cannot show, and why. While it is set, no trace is known to be absent.
    pub unread: Option<(Reach, Error)>,
    /// The manifest's parts that are not in `parts`, because an object that they need is lost.
    pub unread_parts: Vec<Listing>,
}

impl Shelf {
    /// What a search has in place of a shelf whose manifest cannot be read, and why. It has no part.
    pub fn unread((name, through): (Name, u64), reach: Reach, why: Error) -> Self {
        let manifest = Manifest { through, ..Manifest::default() };
        Self { name: Some(name), manifest, unread: Some((reach, why)), ..Self::default() }
    }

    /// The shelf of a later manifest. It shares the guides that this one has. A part whose guide is lost is left unread.
    pub async fn succeeded_by(&self, name: Name, folder: &Folder) -> Result<Self, Error> {
        let manifest: Manifest = decode(name, &folder.get(name).await?)?;
        let known: HashMap<_, _> = self.parts.iter().map(|part| (part.listing.guide, &part.guide)).collect();
        let open = async |listing: Listing| match known.get(&listing.guide) {
            Some(&guide) => Ok(Part { listing, guide: guide.clone(), bucket: folder.bucket.clone() }),
            None => folder.open(listing).await,
        };
        let opening = stream::iter(Vec::from_iter(manifest.parts.iter().cloned().map(open)));
        let (mut opening, mut parts, mut loss) = (opening.buffered(DOWNLOADS_AT_ONCE), Vec::new(), None);
        while let Some(part) = opening.next().await {
            match part {
                Err(error) if error.is_loss() => loss = Some(error),
                part => parts.push(part?),
            }
        }
        Ok(self.with(Some(name), manifest, parts, loss))
    }

    /// Leaves unread each part that has a trace from this time or earlier, since a decree of that date is lost.
    pub fn without_decree(&self, unix_us: u64, loss: Error) -> Self {
        let later = self.parts.iter().filter(|part| *part.listing.stored_unix_us.start() > unix_us);
        self.with(self.name, self.manifest.clone(), later.cloned().collect(), Some(loss))
    }

    fn with(&self, name: Option<Name>, manifest: Manifest, parts: Vec<Part>, loss: Option<Error>) -> Self {
        let is_unread =
            |listing: &&Listing| parts.binary_search_by_key(&listing.number, |it| it.listing.number).is_err();
        let unread_parts = Vec::from_iter(manifest.parts.iter().filter(is_unread).cloned());
        let unread = loss.filter(|_| !unread_parts.is_empty()).map(|why| (Reach::of(&unread_parts), why));
        Self { name, manifest, groups: self.groups.succeeded_by(&parts), parts, unread, unread_parts }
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
