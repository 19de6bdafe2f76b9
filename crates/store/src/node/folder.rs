//! A node's data folder as a whole: its lock, whose it is, and how a founder's is prepared.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, Metadata, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, bail, ensure};
use backtrail_model::version::Version;
use serde::{Deserialize, Serialize};

use crate::cluster_id::ClusterId;
use crate::disk::log::{Limits, Log};
use crate::disk::{self, small};
use crate::layout::{FormerLayout, Layout, UnzonedLayout};
use crate::raft::{Group, founding_entry, log_id};
use crate::view::Sightings;
use crate::zones::Zones;

const MAX_SHARDS: u32 = 256;
/// A folder that has logs is refused without its owner, so two files hold it. Older versions read only the first.
const FILES: [&str; 2] = ["cluster", "cluster-copy"];

/// Whose data folder this is, and the last layout that the node knew.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    pub address: String,
    /// The version of the first layout that this folder knew. It tells an emptied folder from one that was
    /// [barred](crate::layout::Bar).
    pub joined: u64,
    pub layout: Layout,
    /// See [`crate::membership::Member::declared`].
    pub declared: BTreeMap<String, u64>,
    /// A file of version 3 may end before them, or before the [`Stamp`] that follows them.
    pub sightings: Sightings,
    /// See [`crate::membership::Member::may_have_lost`].
    pub may_have_lost: BTreeSet<Group>,
    /// The file is not the one that the node wrote, or was written while the node still doubted such a copy.
    #[serde(skip)]
    pub is_copy: bool,
}

/// A file's inode and time of birth, which it holds itself. `cp`, `tar` and `rsync` keep neither, but a volume's snapshot does.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Stamp(u64, Option<SystemTime>);

impl Stamp {
    fn of(file: &Metadata) -> Self {
        Self(file.ino(), file.created().ok())
    }
}

impl Owner {
    /// `None` for a folder that has never been in a cluster. One of an older format is brought to this one, so that
    /// an older program refuses it from now on.
    pub fn load(dir: &Path) -> anyhow::Result<Option<Self>> {
        let mut damage = None;
        for file in FILES {
            match Self::read(&dir.join(file)) {
                Ok(None) => {}
                Ok(Some((owner, small::VERSION))) => return Ok(Some(owner)),
                Ok(Some((owner, _))) => {
                    // A full disk must not keep the node from serving. The node saves it again until that works.
                    owner.save(dir).ok();
                    return Ok(Some(owner));
                }
                Err(error) if error.kind() == ErrorKind::Unsupported => return Err(error.into()),
                Err(error) => {
                    damage = damage.filter(|first: &io::Error| first.raw_os_error().is_some()).or(Some(error))
                }
            }
        }
        if let Some(error) = damage.take_if(|error| error.raw_os_error().is_some() && has_entries(dir)) {
            bail!("cannot read the file `cluster` in {} ({error}): check the disk, and start again", dir.display());
        }
        let cause = damage.map_or("has no file `cluster`".into(), |error| format!("cannot be read ({error})"));
        ensure!(
            !has_entries(dir),
            "{} holds logs but {cause}, so they may be another cluster's: restore the whole folder, or empty it",
            dir.display()
        );
        Ok(None)
    }

    /// As [`Self::load`], for a copy of a folder that must stay as it is.
    pub fn peek(dir: &Path) -> io::Result<Option<Self>> {
        let [first, copy] = FILES.map(|file| Self::read(&dir.join(file)).transpose());
        let read = [first, copy].into_iter().flatten().min_by_key(Result::is_err);
        Ok(read.transpose()?.map(|(owner, _)| owner))
    }

    pub(super) fn founder(address: &str, layout: &Layout) -> Self {
        let (joined, (declared, sightings, may_have_lost, is_copy)) = (layout.version, <_>::default());
        Self { address: address.into(), joined, layout: layout.clone(), declared, sightings, may_have_lost, is_copy }
    }

    fn read(path: &Path) -> io::Result<Option<(Self, u8)>> {
        let Some((version, bytes)) = small::load_bytes(path)? else { return Ok(None) };
        let former =
            |(address, layout): (&str, FormerLayout)| Self { joined: 0, ..Self::founder(address, &layout.into()) };
        let actual = Stamp::of(&path.metadata()?);
        let stamped =
            |(owner, stamp): (Self, Option<Stamp>)| Self { is_copy: stamp.is_some_and(|it| it != actual), ..owner };
        let unzoned = |(address, joined, layout, declared, sightings, stamp): (_, _, UnzonedLayout, _, _, _)| {
            stamped((Self { joined, declared, sightings, ..Self::founder(address, &layout.into()) }, stamp))
        };
        let owner = match version {
            small::VERSION => {
                let (required, rest) = postcard::take_from_bytes::<Version>(&bytes).map_err(io::Error::other)?;
                let too_new = |error| io::Error::new(ErrorKind::Unsupported, format!("{}: {error}", path.display()));
                required.known().map_err(too_new)?.scope(|| postcard::from_bytes(rest)).map(stamped)
            }
            3 => postcard::from_bytes(&[&bytes[..], &[0; 2]].concat()).map(unzoned),
            _ => postcard::from_bytes(&bytes).map(former),
        };
        Ok(Some((owner.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?, version)))
    }

    pub fn save(&self, dir: &Path) -> io::Result<()> {
        // The required version comes first, so that an older program refuses the folder before it opens a log.
        let required = self.layout.required_version;
        let stamped =
            |file: &Metadata| (required, self, Some(if self.is_copy { Stamp::default() } else { Stamp::of(file) }));
        required.scope(|| FILES.iter().try_for_each(|file| small::save_with(&dir.join(file), stamped)))
    }
}

/// Whether any replica has voted. A founder's logs have not, if its preparation was cut short.
fn has_entries(dir: &Path) -> bool {
    (0..=MAX_SHARDS).any(|group| group_dir(dir, group).join("vote").exists())
}

/// Prepares the data folder of one founder of a new cluster. Every founder is given the same `founders` and `shards`.
/// A folder that is already part of a cluster is left alone.
///
/// A node never does this by itself, so one whose folder is lost comes back empty and is rebuilt from the others.
pub fn bootstrap(data_dir: &Path, address: &str, founders: &[String], shards: u32) -> anyhow::Result<()> {
    bootstrap_in_zones(data_dir, address, founders, &Zones::new(), shards)
}

/// As [`bootstrap`], for founders that will run in these zones. The cluster is spread over them from its first entry.
pub fn bootstrap_in_zones(
    data_dir: &Path,
    address: &str,
    founders: &[String],
    zones: &Zones,
    shards: u32,
) -> anyhow::Result<()> {
    if Owner::load(data_dir)?.is_some() {
        return Ok(());
    }
    found(data_dir, lock(data_dir)?, address, &founding_layout(address, founders, zones, shards)?)
}

pub fn founding_layout(address: &str, founders: &[String], zones: &Zones, shards: u32) -> anyhow::Result<Layout> {
    ensure!((1..=MAX_SHARDS).contains(&shards), "a cluster has 1 to {MAX_SHARDS} shards");
    ensure!(founders.iter().any(|founder| founder == address), "{address} is not among the founders");
    Ok(Layout::founding_in(founders, zones, shards))
}

/// The folder must not be in use by a cluster. What an earlier try with other founders left in it is removed.
pub(super) fn found(dir: &Path, lock: Arc<File>, address: &str, layout: &Layout) -> anyhow::Result<()> {
    let owner = Owner::founder(address, layout);
    if Owner::load(dir)?.as_ref() == Some(&owner) {
        return Ok(());
    }
    ensure!(!has_entries(dir), "{} holds a cluster's logs", dir.display());
    clear(dir)?;
    for (nodes, group) in layout.places.iter().zip(0..).filter(|(nodes, _)| nodes.iter().any(|node| node == address)) {
        let log = Log::open(&group_dir(dir, group), Limits { bytes: u64::MAX, age: Duration::MAX }, lock.clone())?;
        log.append(vec![founding_entry(log_id(0, 0, 0), nodes)], || {});
        futures::executor::block_on(log.close());
    }
    Ok(owner.save(dir)?)
}

/// As [`found`], with the logs that a restore has prepared in `staging`. It does nothing unless they are of this cluster, and
/// the folder is not yet.
pub(super) fn move_in(staging: &Path, dir: &Path, cluster: ClusterId) -> io::Result<()> {
    let owner_of = |dir| io::Result::Ok(Owner::peek(dir)?.filter(|owner| owner.layout.cluster == cluster));
    let Some(owner) = owner_of(staging)? else { return Ok(()) };
    if owner_of(dir)?.is_some() {
        return Ok(());
    }
    clear(dir)?;
    move_rest(staging, dir, &owner)
}

/// Ends a [`move_in`] that a crash cut short. The folder then has no owner, and exactly the logs that `staging` lacks.
pub(super) fn finish_move_in(staging: &Path, dir: &Path) -> io::Result<()> {
    let (Ok(None), Ok(Some(owner))) = (Owner::peek(dir), Owner::peek(staging)) else { return Ok(()) };
    let is_whole = (0..=MAX_SHARDS).all(|group| {
        let is_placed = owner.layout.places.get(group as usize).is_some_and(|nodes| nodes.contains(&owner.address));
        [staging, dir].iter().filter(|dir| group_dir(dir, group).join("vote").exists()).count()
            == usize::from(is_placed)
    });
    if is_whole && has_entries(dir) { move_rest(staging, dir, &owner) } else { Ok(()) }
}

fn move_rest(staging: &Path, dir: &Path, owner: &Owner) -> io::Result<()> {
    for group in (0..=owner.layout.fleet_group()).filter(|&group| group_dir(staging, group).exists()) {
        std::fs::rename(group_dir(staging, group), group_dir(dir, group))?;
    }
    File::open(dir)?.sync_all()?;
    owner.save(dir)
}

fn clear(dir: &Path) -> io::Result<()> {
    FILES.iter().try_for_each(|file| disk::remove(&dir.join(file)))?;
    (0..=MAX_SHARDS).try_for_each(|group| disk::remove(&group_dir(dir, group)))
}

pub fn group_dir(data_dir: &Path, group: Group) -> PathBuf {
    data_dir.join(format!("group-{group}"))
}

pub(super) fn lock(data_dir: &Path) -> anyhow::Result<Arc<File>> {
    let file = disk::create_dir(data_dir).and_then(|()| File::open(data_dir));
    let file = file.with_context(|| format!("cannot use --data-dir {}", data_dir.display()))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another store node is using --data-dir {}", data_dir.display()),
        result => result?,
    }
    if let Err(error) = disk::make_private(data_dir) {
        tracing::warn!(dir = %data_dir.display(), %error, "cannot close the data folder to other users");
    }
    Ok(file.into())
}
