//! The backup that a bucket always holds.
//!
//! Each group's leader writes a base to `latest/CLUSTER/GROUP`. A shard's names all that the shard has moved. Those bases make a
//! backup without entries, which is restored like any other.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail};
use backtrail_archive::{Bucket, Error, Location};
use serde::{Deserialize, Serialize};

use super::save::LIMITS;
use super::{MANIFEST_FILE, Manifest, Page, close};
use crate::cluster_id::ClusterId;
use crate::disk::log::{Base, Log};
use crate::disk::small;
use crate::layout::Layout;
use crate::node::group_dir;
use crate::past::Past;
use crate::raft::Group;

const FOLDER: &str = "latest";

#[derive(Serialize, Deserialize)]
pub struct Published {
    pub base: Base,
    /// It stands for every commit from before this time.
    pub lacks_since_us: u64,
    /// Given by the fleet's group.
    pub whole: Option<Whole>,
}

/// What holds for the whole cluster.
#[derive(Serialize, Deserialize)]
pub struct Whole(Manifest);

impl Whole {
    pub fn of(layout: &Layout, past: Past) -> Self {
        Self(Manifest::of(layout, past, vec![None; layout.places.len()]))
    }
}

impl Published {
    pub fn path(cluster: impl std::fmt::Display, group: Group) -> String {
        format!("{FOLDER}/{cluster}/{group}")
    }

    /// `None` if the group has written no record.
    pub async fn read(bucket: &Bucket, cluster: ClusterId, group: Group) -> Result<Option<Self>, Error> {
        let path = Self::path(cluster, group);
        if bucket.has(&path).await? { bucket.read_record(&path).await.map(Some) } else { Ok(None) }
    }

    /// The newest that any other cluster has written for the shard.
    pub async fn last_of_others(bucket: &Bucket, own: ClusterId, shard: Group) -> Result<Option<Self>, Error> {
        let (mut paths, mut all) = (bucket.list(FOLDER).await?, Vec::<Self>::new());
        paths.retain(|path| path.ends_with(&format!("/{shard}")) && *path != Self::path(own, shard));
        for path in paths {
            all.push(bucket.read_record(&path).await?);
        }
        Ok(all.into_iter().filter(|it| it.whole.is_none()).max_by_key(|it| it.base.last))
    }

    /// The shard's record in this cluster, and then in each that was restored from it or from such a one.
    pub async fn all_since(bucket: &Bucket, cluster: ClusterId, shard: Group) -> Result<Vec<Self>, Error> {
        let others = Vec::from_iter(whole_clusters(bucket, |_| true).await?.into_iter().map(|(it, _)| it.cluster));
        let (mut unread, mut all) = (vec![cluster], Vec::new());
        while let Some(cluster) = unread.pop() {
            unread.extend(others.iter().filter(|other| other.replaces(cluster)));
            all.extend(Self::read(bucket, cluster, shard).await?);
        }
        Ok(all)
    }
}

/// The name of the cluster and the group of each record.
pub async fn publishers(bucket: &Bucket) -> Result<Vec<(String, Group)>, Error> {
    let publisher = |path: String| {
        let [_, cluster, group] = Vec::from_iter(path.split('/'))[..] else { return None };
        Some((cluster.into(), group.parse().ok()?))
    };
    Ok(bucket.list(FOLDER).await?.into_iter().filter_map(publisher).collect())
}

/// The clusters whose place this one has taken: all earlier ones that restores link it to.
pub async fn replaced_by(bucket: &Bucket, own: ClusterId) -> Result<Vec<ClusterId>, Error> {
    let name = own.to_string();
    let others = whole_clusters(bucket, |other| own.is_restored() && other != name).await?;
    let mut others = Vec::from_iter(others.into_iter().map(|(manifest, _)| manifest.cluster));
    others.retain(|other| other.restored_at() < own.restored_at());
    let (mut unread, mut replaced) = (vec![own], Vec::new());
    while let Some(cluster) = unread.pop() {
        unread.extend(others.extract_if(.., |other| other.replaces(cluster) || cluster.replaces(*other)));
        replaced.extend((cluster != own).then_some(cluster));
    }
    Ok(replaced)
}

fn show(unix_us: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(unix_us))
}

/// Makes a backup in the folder, and says what it lacks. A URL that ends with `/latest/CLUSTER` chooses among several clusters.
pub async fn download(url: &str, dir: &Path) -> anyhow::Result<String> {
    let (root, chosen) = url.trim_end_matches('/').rsplit_once(&format!("/{FOLDER}/")).unzip();
    let location = root.unwrap_or(url).parse::<Location>().map_err(anyhow::Error::msg)?;
    if let Location::Folder(path) = &location {
        path.read_dir().with_context(|| format!("cannot read {}", path.display()))?;
    }
    let bucket = Bucket::new(location.open()?);
    let (mut manifest, fleet) =
        find(&bucket, chosen).await.with_context(|| format!("cannot restore from {location}"))?;
    let (cluster, shards, lock) = (manifest.cluster, manifest.ends.len() as Group - 1, Arc::new(File::open(dir)?));
    let mut all = Vec::new();
    for shard in 0..shards {
        all.push(bucket.read_record::<Published>(&Published::path(cluster, shard)).await?);
    }
    let since_us = all.iter().map(|shard| shard.lacks_since_us).min().unwrap_or(0);
    let fleet_us = fleet.lacks_since_us;
    for (Published { base, .. }, group) in all.into_iter().chain([fleet]).zip(0..) {
        let log = Arc::new(Log::open(&group_dir(dir, group), LIMITS, lock.clone())?);
        Page::Base(base).add_to(&log).await?;
        manifest.ends[group as usize] = log.last();
        close(&log).await;
    }
    small::save(&dir.join(MANIFEST_FILE), &manifest)?;
    let (since, fleet) = (show(since_us), show(fleet_us));
    Ok(format!("It lacks the traces that were stored from {since} on, and has the roster and the ledger of {fleet}."))
}

/// The fleet's record of each cluster that has published every group, if its name `is_wanted`.
async fn whole_clusters(
    bucket: &Bucket,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<Vec<(Manifest, Published)>, Error> {
    let mut groups = BTreeMap::<String, BTreeSet<Group>>::new();
    for (cluster, group) in publishers(bucket).await?.into_iter().filter(|(cluster, _)| is_wanted(cluster)) {
        groups.entry(cluster).or_default().insert(group);
    }
    let mut found = Vec::new();
    for (cluster, groups) in groups {
        let Some(&last) = groups.last().filter(|&&last| last > 0 && last as usize + 1 == groups.len()) else {
            continue;
        };
        let mut fleet: Published = bucket.read_record(&Published::path(cluster, last)).await?;
        let manifest = fleet.whole.take().map(|whole| whole.0).filter(|it| it.ends.len() == groups.len());
        found.extend(manifest.map(|manifest| (manifest, fleet)));
    }
    Ok(found)
}

/// The one such cluster that no other has replaced.
async fn find(bucket: &Bucket, chosen: Option<&str>) -> anyhow::Result<(Manifest, Published)> {
    let mut found = whole_clusters(bucket, |name| chosen.is_none_or(|chosen| chosen == name)).await?;
    let clusters = Vec::from_iter(found.iter().map(|(manifest, _)| manifest.cluster));
    found.retain(|(manifest, _)| !clusters.iter().any(|other: &ClusterId| other.replaces(manifest.cluster)));
    if found.len() > 1 {
        let line = |(it, fleet): &(Manifest, Published)| {
            format!("\n  /{FOLDER}/{}, last written {}", it.cluster, show(fleet.lacks_since_us))
        };
        bail!(
            "several clusters have used it, so add one of these to its URL:{}",
            String::from_iter(found.iter().map(line))
        );
    }
    found.pop().context("no such cluster has written all of its shards there")
}
