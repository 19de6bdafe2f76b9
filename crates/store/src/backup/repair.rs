//! Checking a backup's last move against the bucket, which has gone on since. `crates/archive/tests/lifetime.rs` checks this.
//!
//! An object's absence shows nothing by itself. It is no damage only if one of the shard's [records](super::published) shows that a leader
//! has given the object up. A trace outlives such a part in another one if it is kept or its class has risen, and the restore copies it back.

use std::ops::RangeInclusive;

use anyhow::{Context as _, ensure};
use backtrail_api::{Entered, extract};
use backtrail_archive::{Error, Folder, Listing, Manifest, Mark, Name, Prefix, Sealed, Wanted, decode, encode};
use backtrail_model::version::Version;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use super::published::Published;
use crate::cluster_id::ClusterId;
use crate::node::{Context, NodeBucket};
use crate::raft::Group;
use crate::replica::bucket::{Moved, read_published};

/// What a restore asks of one of a shard's new nodes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Repair {
    /// The cluster that was backed up.
    pub former: ClusterId,
    pub shard: Group,
    pub moved: Moved,
    /// The end of the backup's log. The restored shard uses the later positions again.
    pub last_position: u64,
    /// These two are for the new cluster's objects.
    pub prefix: Prefix,
    pub version: Version,
    pub despite_damage: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Repaired {
    /// The move that follows the backup's, if that names objects which are gone.
    pub moved: Option<Moved>,
    /// The number of objects that should be there, and are not.
    pub missing: usize,
}

/// What one of the shard's records has. A restore of an older backup forks the history, so no one record stands for the others.
struct Record {
    manifest: Manifest,
    kept: Wanted,
}

fn is_given_up(part: &Listing, records: &[Record]) -> bool {
    let lacks = |it: &Manifest| it.parts_made >= part.number && it.parts.iter().all(|it| it.data != part.data);
    records.iter().any(|record| lacks(&record.manifest))
}

fn overlap(one: &RangeInclusive<u64>, other: &RangeInclusive<u64>) -> bool {
    one.start() <= other.end() && other.start() <= one.end()
}

impl Repair {
    pub async fn run(&self, context: &Context) -> anyhow::Result<Repaired> {
        let advice = "or give --despite-damage to restore the rest";
        let reaching = async {
            let NodeBucket { bucket, threads, .. } = context.bucket.as_ref().context("the node has no --bucket")?;
            let folder =
                Folder { bucket: bucket.clone(), path: context.data_dir.join("bucket").join(self.shard.to_string()) };
            anyhow::Ok((self.records(&folder).await?, folder, threads))
        };
        let (records, folder, threads) = match reaching.await {
            // The backup's move stays in force, so its traces are back if the bucket is.
            Err(_) if self.despite_damage => return Ok(Repaired { moved: None, missing: 1 }),
            reached => reached.with_context(|| format!("let the nodes read the backup's bucket, {advice}"))?,
        };
        let mut missing = Vec::new();
        let moved = self.repaired((&folder, threads), &records, &mut missing).await?;
        if let Some(first) = missing.first() {
            ensure!(self.despite_damage, "the bucket lacks the object {first}: put it back, {advice}");
        }
        Ok(Repaired { moved, missing: missing.len() })
    }

    async fn repaired(
        &self,
        (folder, threads): (&Folder, &Handle),
        records: &[Record],
        missing: &mut Vec<Name>,
    ) -> anyhow::Result<Option<Moved>> {
        let name = self.moved.manifest;
        let former: Option<Manifest> = read(folder, name).await?;
        let (mut manifest, gone) = match former.clone() {
            Some(manifest) => without_missing(folder, manifest, records, missing).await?,
            None => (self.in_place_of_manifest(folder, records, missing).await?, vec![0..=name.uploaded_by_us()]),
        };
        let may_have_survivor = |part: &&Listing| {
            let is_listed = former.iter().flat_map(|it| &it.parts).any(|own| own.data == part.data);
            part.class.is_some() && gone.iter().any(|dates| overlap(dates, &part.stored_unix_us)) && !is_listed
        };
        for record in records {
            // Without the manifest, every old trace would pass for one that the backup lacks.
            let wanted = former.is_none().then_some(&record.kept);
            for part in Vec::from_iter(record.manifest.parts.iter().filter(may_have_survivor)) {
                match self.rescue(threads, folder, (part, wanted), &mut manifest).await? {
                    Err(Error::Missing(name) | Error::Damaged(name)) => {
                        missing.extend((!is_given_up(part, records)).then_some(name))
                    }
                    rescued => rescued?,
                }
            }
        }
        if former.as_ref() == Some(&manifest) || !(missing.is_empty() || self.despite_damage) {
            return Ok(None);
        }
        manifest.owners.push(self.prefix.owner);
        let name = folder.put(self.prefix, encode(self.version, &manifest).into()).await?;
        let mut moved = Moved { manifest: name, reach: manifest.reach(), ..self.moved.clone() };
        moved.refoundings.extend((!missing.is_empty()).then_some((Moved::LOST_PARTS, name.uploaded_by_us())));
        Ok(Some(moved))
    }

    async fn records(&self, folder: &Folder) -> anyhow::Result<Vec<Record>> {
        let mut records = Vec::new();
        for published in Published::all_since(&folder.bucket, self.former, self.shard).await? {
            let (Some((_, moved)), marks) = read_published(&published.base)? else { continue };
            let kept = marks.with(Mark::Kept).map(|(trace, _)| trace).collect();
            records.extend(read(folder, moved.manifest).await?.map(|manifest| Record { manifest, kept }));
        }
        Ok(records)
    }

    /// Whether the record has only kept traces from the time of the backup's manifest, which has then rightly been swept.
    async fn shows_sweep(&self, folder: &Folder, Record { manifest, kept }: &Record) -> Result<bool, Error> {
        let through = self.moved.through;
        for part in manifest.parts.iter().filter(|part| part.class.is_some() && part.last_position <= through) {
            let part = match folder.open(part.clone()).await {
                // The rescue reports it.
                Err(error) if error.is_loss() => continue,
                part => part?,
            };
            if part.traces() > part.among(kept).len() + part.listing.omitted.len() {
                return Ok(false);
            }
        }
        Ok(manifest.through >= through)
    }

    /// A manifest with no part, and with the decrees that the backup's had and a record still has.
    async fn in_place_of_manifest(
        &self,
        folder: &Folder,
        records: &[Record],
        missing: &mut Vec<Name>,
    ) -> Result<Manifest, Error> {
        let (Moved { manifest: name, through, .. }, mut witness) = (self.moved.clone(), None);
        for record in records {
            if witness.is_none() && self.shows_sweep(folder, record).await? {
                witness = Some(record);
            }
        }
        missing.extend(witness.is_none().then_some(name));
        let mut manifest = Manifest { through, ..Manifest::default() };
        let Some(Record { manifest: later, .. }) = witness.or(records.first()) else { return Ok(manifest) };
        manifest.owners.clone_from(&later.owners);
        for &decrees in later.decrees.iter().filter(|decrees| decrees.unix_us <= name.uploaded_by_us()) {
            let entered: Option<Vec<Entered>> = read(folder, decrees.name).await?;
            missing.extend(entered.is_none().then_some(decrees.name));
            manifest.decrees.extend(entered.filter(|all| all.iter().all(|it| it.position <= through)).map(|_| decrees));
        }
        Ok(manifest)
    }

    /// Adds a part with those of this later part's traces that had moved by the backup, and that the manifest lacks. With `None` all are wanted.
    async fn rescue(
        &self,
        threads: &Handle,
        folder: &Folder,
        (later, wanted): (&Listing, Option<&Wanted>),
        manifest: &mut Manifest,
    ) -> anyhow::Result<Result<(), Error>> {
        let finding = async {
            let part = folder.open(later.clone()).await?;
            let mut lacked = Vec::new();
            if wanted.is_none_or(|wanted| !part.among(wanted).is_empty()) {
                let is_moved =
                    |first: &Sealed| first.chunks.first().unwrap_or(&first.seal).position <= manifest.through;
                let cards = part.scan(&[], 0).await?.into_iter().map(|(card, _)| card);
                lacked.extend(cards.filter(|card| card.seals.first().is_some_and(is_moved)).map(|card| card.trace));
                lacked.retain(|&trace| wanted.is_none_or(|wanted| wanted.has(trace)));
            }
            let may_hold = |own: &&Listing| own.class.is_some() && overlap(&own.stored_unix_us, &later.stored_unix_us);
            for own in Vec::from_iter(manifest.parts.iter().filter(may_hold).take_while(|_| !lacked.is_empty())) {
                let own = folder.open(own.clone()).await?;
                lacked.retain(|&trace| !own.may_hold(trace));
            }
            Ok((part, lacked))
        };
        let source = match finding.await {
            Ok((part, lacked)) if !lacked.is_empty() => (part, lacked),
            found => return Ok(found.map(drop)),
        };
        let built = threads.spawn(extract(self.version, source, self.last_position)).await??;
        manifest.parts_made += 1;
        manifest.parts.push(built.upload(folder, self.prefix, manifest.parts_made).await?);
        Ok(Ok(()))
    }
}

/// `None` if the object is lost. It asks the bucket, since a copy on this node would not serve the others.
async fn read<T: serde::de::DeserializeOwned>(folder: &Folder, name: Name) -> Result<Option<T>, Error> {
    match folder.bucket.get(name).await {
        Err(error) if error.is_loss() => Ok(None),
        bytes => decode(name, &bytes?).map(Some),
    }
}

/// The manifest without the parts and decrees that are gone, and the dates of those parts' traces. A part that only lacks its data by
/// damage stays, so that its traces get 503.
async fn without_missing(
    folder: &Folder,
    mut manifest: Manifest,
    records: &[Record],
    missing: &mut Vec<Name>,
) -> Result<(Manifest, Vec<RangeInclusive<u64>>), Error> {
    let (absent, mut gone) = (folder.bucket.missing(&manifest).await?, Vec::new());
    manifest.parts.retain(|part| {
        let Some(name) = [part.guide, part.data].into_iter().find(|name| absent.contains(name)) else { return true };
        let is_given_up = is_given_up(part, records);
        missing.extend((!is_given_up).then_some(name));
        let stays = !is_given_up && name == part.data;
        gone.extend((!stays).then(|| part.stored_unix_us.clone()));
        stays
    });
    let later = Vec::from_iter(records.iter().map(|it| &it.manifest).filter(|it| it.through >= manifest.through));
    for decrees in manifest.decrees.extract_if(.., |decrees| absent.contains(&decrees.name)) {
        missing.extend(later.iter().all(|it| it.decrees.contains(&decrees)).then_some(decrees.name));
    }
    Ok((manifest, gone))
}
