//! What a restore reads: one backup, or copies of store nodes' data folders. It changes neither.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use openraft::LogIdOptionExt;

use super::{MANIFEST_FILE, Manifest};
use crate::disk::log::Log;
use crate::disk::small;
use crate::node::{Owner, TimeMemory, group_dir};
use crate::raft::{Entry, Group, LogId};

const BAD_MANIFEST: &str = "its manifest is damaged: use a good copy";
const DAMAGE_ADVICE: &str = "use a good copy, or give --despite-damage to restore the rest";

pub struct Source {
    pub(super) manifest: Manifest,
    /// Each group's copies. The first is the longest, and the others stand in for its damaged entries.
    logs: Vec<Vec<Log>>,
    despite_damage: bool,
}

impl Source {
    pub fn open(dirs: &[PathBuf], despite_damage: bool) -> anyhow::Result<Self> {
        let mut manifests = Vec::new();
        for dir in dirs {
            manifests
                .push(read_manifest(dir, dirs.len()).with_context(|| format!("cannot restore {}", dir.display()))?);
        }
        let newest = (0..dirs.len()).max_by_key(|&it| manifests[it].layout_version).context("name a backup")?;
        if let Some(other) = manifests.iter().position(|it| !it.cluster.matches(manifests[newest].cluster)) {
            bail!("{} and {} are of different clusters", dirs[newest].display(), dirs[other].display());
        }
        let manifest = manifests.swap_remove(newest);
        let mut logs = Vec::new();
        for (group, end) in (0..).zip(&manifest.ends) {
            let copies = open_copies(dirs, group)?;
            let is_whole = despite_damage || copies[0].last() >= *end;
            ensure!(is_whole, "{} is cut short: {DAMAGE_ADVICE}", group_dir(&dirs[0], group).display());
            logs.push(copies);
        }
        Ok(Self { manifest, logs, despite_damage })
    }

    pub fn shards(&self) -> u32 {
        self.logs.len() as u32 - 1
    }

    pub fn log(&self, group: Group) -> &Log {
        &self.logs[group as usize][0]
    }

    /// At least one entry from `position` on, and whether the entry is only what is left of a damaged one.
    pub fn read(&self, group: Group, position: u64) -> anyhow::Result<(Vec<Entry>, bool)> {
        let log = self.log(group);
        if let Ok(entries) = log.read(position..log.last().next_index()) {
            return Ok((entries, false));
        }
        let id: LogId = log.log_id(position).context("a log lacks an entry")?;
        let mut copies = self.logs[group as usize].iter().filter(|copy| copy.log_id(position) == Some(id));
        if let Some(entries) = copies.find_map(|copy| copy.read(position..position + 1).ok()) {
            return Ok((entries, false));
        }
        ensure!(self.despite_damage, "entry {position} in group-{group} is damaged: {DAMAGE_ADVICE}");
        Ok((vec![log.stand_in(id).with_context(|| format!("cannot read group-{group}: check the disk"))?], true))
    }
}

/// A data folder has no manifest, so this makes one that takes its logs as they are.
fn read_manifest(dir: &Path, sources: usize) -> anyhow::Result<Manifest> {
    let manifest = small::load::<Manifest>(&dir.join(MANIFEST_FILE));
    // The file's own error is a data folder's, and advises removing the folder.
    ensure!(!manifest.as_ref().is_err_and(|error| error.kind() == ErrorKind::InvalidData), BAD_MANIFEST);
    if let Some(manifest) = manifest? {
        manifest.required_version.known()?;
        ensure!(manifest.ends.len() > 1, BAD_MANIFEST);
        ensure!(sources == 1, "a backup has the whole store, so name no other folder");
        return Ok(manifest);
    }
    let layout = Owner::peek(dir)?.context("it is neither a finished backup nor a store node's data folder")?.layout;
    let (past, ends) = (TimeMemory::past_when_saved(dir), vec![None; layout.places.len()]);
    Ok(Manifest {
        required_version: layout.required_version,
        cluster: layout.cluster,
        layout_version: layout.version,
        retention: layout.retention,
        past,
        ends,
    })
}

/// By Raft's rule, the log that ends latest has every entry that any of them has committed.
fn open_copies(dirs: &[PathBuf], group: Group) -> anyhow::Result<Vec<Log>> {
    let mut copies = Vec::new();
    for dir in dirs.iter().map(|dir| group_dir(dir, group)).filter(|dir| dir.exists()) {
        copies.push(Log::open_read_only(&dir).with_context(|| format!("cannot read {}", dir.display()))?);
    }
    copies.sort_by_key(|log| std::cmp::Reverse(log.last()));
    let has_log = copies.first().is_some_and(|log| log.last().is_some());
    ensure!(has_log, "no folder has a log in group-{group}: name a whole backup, or every node's data folder");
    Ok(copies)
}

#[test]
fn no_manifest_makes_a_backup_without_logs_open_or_panic() {
    use rand::{Rng, SeedableRng};

    let (dir, mut random) = (tempfile::tempdir().unwrap(), rand::rngs::StdRng::seed_from_u64(1));
    for _ in 0..500 {
        let value = [(); 24].map(|()| random.random_range(0..2_u8));
        std::fs::write(dir.path().join(MANIFEST_FILE), small::encode(&value)).unwrap();
        let error = format!("{:#}", super::open_backup(dir.path()).unwrap_err());
        assert!(error.ends_with(BAD_MANIFEST) || error.contains("no folder has a log"), "{error}");
    }
}
