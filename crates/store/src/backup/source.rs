//! What a restore reads: one backup, or copies of store nodes' data folders. It changes neither.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use openraft::LogIdOptionExt;

use super::copies::{Copies, Read};
use super::{MANIFEST_FILE, Manifest};
use crate::disk::small;
use crate::node::{Owner, TimeMemory, group_dir};
use crate::raft::{Entry, Group, LogId, entry_len};

const BAD_MANIFEST: &str = "its manifest is damaged: use a good copy";
const DAMAGE_ADVICE: &str =
    "name a whole backup or every node's data folder, or give --despite-damage to restore the rest";
/// A page ends once it has this many bytes.
const PAGE_BYTES: usize = 1 << 20;

pub struct Source {
    pub(super) manifest: Manifest,
    pub(super) groups: Vec<Copies>,
    pub(super) despite_damage: bool,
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
        let mut manifest = manifests.swap_remove(newest);
        let mut groups = Vec::new();
        for (group, &end) in (0..).zip(&manifest.ends) {
            let copies = Copies::open(dirs.iter().map(|dir| group_dir(dir, group)), end)?;
            if let Some(flaw) = copies.flaw().filter(|_| !despite_damage) {
                bail!("group-{group} {flaw}: {DAMAGE_ADVICE}");
            }
            groups.push(copies);
        }
        // With no record of the agreed time, all the time since the copy would count towards the retention.
        let recorded = [&manifest].into_iter().chain(&manifests).find(|it| !it.past.stretches().is_empty());
        if let Some(recorded) = recorded {
            manifest.past = recorded.past.clone();
        } else if let Some(unix_us) = groups.iter().filter_map(Copies::newest_unix_us).max() {
            manifest.past.observe(0, unix_us, Duration::MAX);
        }
        Ok(Self { manifest, groups, despite_damage })
    }

    pub fn shards(&self) -> u32 {
        self.groups.len() as u32 - 1
    }

    /// Some of the entries that follow `after`, and how many of them are only what is left of damaged ones.
    pub fn page(&self, group: Group, mut after: Option<LogId>) -> anyhow::Result<(Vec<Entry>, usize)> {
        let (copies, mut page, mut bytes, mut damaged) = (&self.groups[group as usize], Vec::new(), 0, 0);
        while bytes < PAGE_BYTES && after.index() < copies.last().index() {
            let position = after.next_index();
            let entries = match copies.read(position).with_context(|| format!("group-{group}"))? {
                Read::Intact(entries) => entries,
                Read::Damaged(mut rest) => {
                    ensure!(self.despite_damage, "entry {position} in group-{group} is damaged: {DAMAGE_ADVICE}");
                    // Its leader may be a guess, and a log's terms never fall.
                    rest.log_id.leader_id = after.iter().map(|it| it.leader_id).fold(rest.log_id.leader_id, Ord::max);
                    damaged += 1;
                    vec![rest]
                }
            };
            bytes += entries.iter().map(entry_len).sum::<usize>();
            page.extend(entries);
            after = page.last().map(|entry| entry.log_id);
        }
        Ok((page, damaged))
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
    Ok(Manifest::of(&layout, past, ends))
}

#[test]
fn no_manifest_makes_a_backup_without_logs_open_or_panic() {
    use rand::{Rng, SeedableRng};

    let (dir, mut random) = (tempfile::tempdir().unwrap(), rand::rngs::StdRng::seed_from_u64(1));
    for _ in 0..500 {
        let value = [(); 24].map(|()| random.random_range(0..2_u8));
        std::fs::write(dir.path().join(MANIFEST_FILE), small::encode(&value)).unwrap();
        let error = format!("{:#}", super::open_backup(dir.path()).unwrap_err());
        assert!(error.ends_with(BAD_MANIFEST) || error.contains("has no log"), "{error}");
    }
}
