//! Taking deleted traces' content out of parts.
//!
//! A part's data is overwritten under its own name. Every block and page stays where it was, so each manifest that names the part
//! stays right, also that of an old backup, and none can bring the content back.
//!
//! A block with a deleted entry is zeroed, and begins with a *redirect* to a copy in which that entry is empty. The copy is
//! appended to the data. Cards and terms stay: they hold only IDs, times, counts and hashes.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};

use backtrail_model::version::Version;
use backtrail_pack::{Block, Extent, is_intact};
use bytes::Bytes;
use futures::{StreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt, PutMode, UpdateVersion};

use crate::bucket::Page;
use crate::inventory::LISTINGS_AT_ONCE;
use crate::part::{Guide, TRAILER_LEN, Wanted};
use crate::writer::one_block;
use crate::{Bucket, Card, Error, Name, Prefix, Shelf, unstamp};

const REDIRECT: &[u8; 8] = b"BT-MOVED";

/// How an upload says that it replaces only what was downloaded.
#[derive(Clone, Copy)]
enum Condition {
    /// By `If-Match` with the ETag.
    AsGiven,
    /// Some servers compare the ETag only without its quotes.
    Unquoted,
    /// A folder has no such condition, and neither have some servers. There the second erasure undoes a deposed leader's upload.
    Absent,
}

impl Condition {
    fn on(self, seen: UpdateVersion) -> PutMode {
        match self {
            Self::AsGiven => PutMode::Update(seen),
            Self::Unquoted => {
                PutMode::Update(UpdateVersion { e_tag: seen.e_tag.map(|it| it.replace('"', "")), ..seen })
            }
            Self::Absent => PutMode::Overwrite,
        }
    }
}

/// Where the block that stood in these bytes lies now.
pub(crate) fn redirect(block: &[u8]) -> Option<Page> {
    Page::from_bytes(block.strip_prefix(REDIRECT)?)
}

/// The data without the content of these traces. It is unchanged if it had none. `None` if it is damaged.
fn scrubbed(data: &Bytes, deleted: &Wanted, version: Version) -> Option<Vec<u8>> {
    let footer = Guide::place(data, data.len() as u64)?.start as usize;
    let guide = Guide::of_copy(&data[footer..])?;
    // By offset: each block, the number of its slots, and the deleted ones.
    let mut blocks = BTreeMap::<u32, (Extent, u32, BTreeSet<u32>)>::new();
    for page in &guide.cards {
        for card in unstamp::<Vec<Card>>(&page.within(0, data)?)? {
            for entry in card.seals.iter().flat_map(|sealed| sealed.chunks.iter().chain([&sealed.seal])) {
                let (_, slots, gone) = blocks.entry(entry.block.offset).or_insert((entry.block, 0, BTreeSet::new()));
                *slots = entry.slot.saturating_add(1).max(*slots);
                gone.extend(deleted.has(card.trace).then_some(entry.slot));
            }
        }
    }
    let mut new = data[..footer].to_vec();
    for (first, slots, gone) in blocks.into_values().filter(|(_, _, gone)| !gone.is_empty()) {
        let present = redirect(first.of(data).ok()?).map_or(first, Page::extent);
        let bytes = present.of(data).ok()?;
        // A block that is damaged is of no use to its other traces either.
        if !is_intact(bytes) {
            new.get_mut(present.range())?.fill(0);
            continue;
        }
        let block = Block::open(bytes).ok()?;
        let contents = (0..slots).map(|slot| block.entry(slot).ok()).collect::<Option<Vec<_>>>()?;
        let is_empty =
            |&slot: &u32| contents.get(slot as usize).is_some_and(|it| it.evidence.is_none() && it.spans.is_empty());
        if gone.iter().all(is_empty) {
            continue;
        }
        let left = (0..).zip(contents).map(|(slot, content)| (!gone.contains(&slot)).then_some(content));
        let copy = Page::append(&mut new, &one_block(version, left)?);
        new.get_mut(present.range())?.fill(0);
        let pointer = [&REDIRECT[..], &copy.to_bytes()].concat();
        new.get_mut(first.range())?.get_mut(..pointer.len())?.copy_from_slice(&pointer);
    }
    new.extend_from_slice(&data[footer..]);
    u32::try_from(new.len()).ok().map(|_| new)
}

impl Bucket {
    /// Erases the traces from all of these owners' parts, also from those of failed moves, which no shelf names. An object that
    /// fails does not hold up the rest.
    pub async fn erase(&self, owners: &[u64], shelf: &Shelf, deleted: &Wanted, version: Version) -> Result<(), Error> {
        self.check_mounted().await?;
        let mut is_affected = HashMap::new();
        for part in &shelf.parts {
            is_affected.insert(part.listing.guide.path(), false);
            is_affected.insert(part.listing.data.path(), part.guide.among(deleted).next().is_some());
        }
        let list = async |hour: Prefix| (self.remove_unfinished(hour).await, self.hashed_in(&hour.to_string()).await);
        let hours = self.hours(owners).await?.into_iter().filter(|hour| hour.class.is_some());
        let listings = stream::iter(Vec::from_iter(hours.map(list))).buffer_unordered(LISTINGS_AT_ONCE);
        let mut outcome = Ok(());
        for (removed, objects) in listings.collect::<Vec<_>>().await {
            outcome = outcome.and(removed).and(objects.as_ref().map(drop).map_err(Clone::clone));
            for object in objects.unwrap_or_default() {
                let erasing = async {
                    let is_affected = match is_affected.get(&object.location) {
                        Some(&known) => known,
                        None => self.guide_in(&object).await?.is_some_and(|it| it.among(deleted).next().is_some()),
                    };
                    if is_affected { self.erase_from(&object.location, deleted, version).await } else { Ok(()) }
                };
                outcome = outcome.and(erasing.await);
            }
        }
        outcome.and(self.check_mounted().await)
    }

    /// `None` if the object is shown to be no part's data. Data whose end is damaged may have any trace.
    async fn guide_in(&self, ObjectMeta { location, size, .. }: &ObjectMeta) -> Result<Option<Guide>, Error> {
        let from = async |start: u64| match start < *size {
            true => Ok::<_, Error>(self.timed(size - start, self.objects.get_range(location, start..*size)).await??),
            false => Ok(Bytes::new()),
        };
        if let Some(place) = Guide::place(&from(size.saturating_sub(TRAILER_LEN as u64)).await?, *size)
            && let Some(guide) = Guide::of_copy(&from(place.start).await?)
        {
            return Ok(Some(guide));
        }
        let is_whole = location.filename() == Some(&Name::of(Prefix::at(0, 0), &from(0).await?).file());
        is_whole
            .then_some(None)
            .ok_or_else(|| Error::Failed(format!("{location} is damaged, and may have a deleted trace")))
    }

    async fn erase_from(&self, path: &Path, deleted: &Wanted, version: Version) -> Result<(), Error> {
        let download = async || {
            let found = self.timed(0, self.objects.get(path)).await??;
            let seen = UpdateVersion { e_tag: found.meta.e_tag.clone(), version: found.meta.version.clone() };
            Ok::<_, Error>((seen, self.timed(found.meta.size, found.bytes()).await??))
        };
        let ((seen, data), deleted) = (download().await?, deleted.clone());
        let failed = |why| Error::Failed(format!("{path} {why}"));
        let old = data.clone();
        let new = tokio::task::spawn_blocking(move || scrubbed(&old, &deleted, version)).await.ok().flatten();
        let new = Bytes::from(new.ok_or(failed("is damaged, so a deleted trace cannot be taken out of it"))?);
        if new == data {
            return Ok(());
        }
        // The object is the only copy of its other traces, so a fault of the download must not become part of it.
        (download().await?.1 == data).then_some(()).ok_or(failed("changed between two downloads"))?;
        // A deposed leader's upload must not undo its successor's, so it has a condition wherever the bucket takes one.
        let upload =
            |mode: PutMode| self.timed(new.len() as u64, self.objects.put_opts(path, new.clone().into(), mode.into()));
        if let Err(refusal) = upload(Condition::AsGiven.on(seen.clone())).await? {
            match self.condition().await? {
                Condition::AsGiven => return Err(refusal.into()),
                other => upload(other.on(seen)).await??,
            };
        }
        for _ in 0..2 {
            if download().await?.1 == new {
                return Ok(());
            }
        }
        Err(failed("is not what was uploaded"))
    }

    /// The first condition that the bucket accepts when it is true. It is tried on an object that no other node writes.
    async fn condition(&self) -> Result<Condition, Error> {
        let path = Path::from(format!("probes/{:016x}", RandomState::new().hash_one(())));
        let put = |mode: PutMode| self.timed(0, self.objects.put_opts(&path, "probe".into(), mode.into()));
        let trying = async {
            put(PutMode::Overwrite).await??;
            let ObjectMeta { e_tag, version, .. } = self.timed(0, self.objects.head(&path)).await??;
            for condition in [Condition::AsGiven, Condition::Unquoted] {
                if put(condition.on(UpdateVersion { e_tag: e_tag.clone(), version: version.clone() })).await?.is_ok() {
                    return Ok(condition);
                }
            }
            // Both failures may have been an outage's.
            Ok(put(PutMode::Overwrite).await?.map(|_| Condition::Absent)?)
        };
        let condition = trying.await;
        self.remove_record(path.as_ref()).await.ok();
        condition
    }
}
