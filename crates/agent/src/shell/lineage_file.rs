//! The epochs of a host's present pool and of the one that it lost before, kept where they outlast the pool.
//!
//! A pool may be lost before any coordinator has heard of it. Only this file then shows that the next one is not the host's first.

use std::fs::File;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::Context;
use backtrail_model::{Epoch, HostId};
use backtrail_node::certificates::write_private;
use backtrail_wire::link::Lineage;

use crate::Config;

/// It holds two epochs: the present pool's and the lost one's. Zero stands for none, and the present one's twice for an unknown past.
pub struct LineageFile {
    path: PathBuf,
    /// It lies in the pool's own folder and is lost with that, so its absence shows nothing.
    is_beside_pool: bool,
}

/// The host's file in a folder that outlasts the pool, if there is one. Each name has its own, so a machine that is cloned from a
/// used image inherits nothing.
pub fn lasting_path(config: &Config, prefix: &str, name: &str) -> PathBuf {
    let dir = config.node.host_key_dir.as_ref().or(config.node.tls_dir.as_ref()).unwrap_or(&config.data_dir);
    dir.join(format!("{prefix}-{:x}", HostId::of(backtrail_node::own_name(name)).0))
}

impl LineageFile {
    pub fn of(config: &Config, name: &str) -> Self {
        let path = lasting_path(config, "lineage", name);
        Self { is_beside_pool: path.starts_with(&config.data_dir), path }
    }

    /// Call it before the pool takes any record.
    pub fn note_pool(&self, epoch: Epoch) -> Lineage {
        self.try_note_pool(epoch).unwrap_or_else(|error| {
            tracing::warn!(error = format!("{error:#}"), "cannot note the pool's epoch in --host-key-dir");
            Lineage::Unknown
        })
    }

    fn try_note_pool(&self, epoch: Epoch) -> anyhow::Result<Lineage> {
        let noted = self.read()?;
        let [present, mut lost] = noted.unwrap_or_default();
        if present != epoch {
            lost = if noted.is_none() && self.is_beside_pool { epoch } else { present };
            write_private(&self.path, &format!("{} {}", epoch.0, lost.0))?;
            self.path.ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all())?;
        }
        Ok(match lost {
            Epoch(0) => Lineage::Unbroken,
            _ if lost == epoch => Lineage::Unknown,
            _ => Lineage::Lost(lost),
        })
    }

    fn read(&self) -> anyhow::Result<Option<[Epoch; 2]>> {
        let text = match std::fs::read_to_string(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let epochs = text.split_once(' ').and_then(|(present, lost)| Some([present.parse().ok()?, lost.parse().ok()?]));
        Ok(Some(epochs.with_context(|| format!("{} is damaged: remove it", self.path.display()))?.map(Epoch)))
    }

    /// A goodbye accounts for all that the pool held, so its end is no loss.
    pub fn note_goodbye(&self) {
        if self.is_beside_pool {
            write_private(&self.path, "0 0").ok();
        } else {
            std::fs::remove_file(&self.path).ok();
        }
    }
}

#[test]
fn a_pool_knows_of_the_one_before_it_unless_that_said_goodbye() {
    let folder = tempfile::tempdir().unwrap();
    let file = LineageFile { path: folder.path().join("lineage"), is_beside_pool: false };
    let found = [1, 1, 2, 2].map(|epoch| file.note_pool(Epoch(epoch)));
    assert_eq!(found, [Lineage::Unbroken, Lineage::Unbroken, Lineage::Lost(Epoch(1)), Lineage::Lost(Epoch(1))]);
    file.note_goodbye();
    assert_eq!(file.note_pool(Epoch(3)), Lineage::Unbroken);
    assert_eq!(LineageFile { path: file.path.join("unwritable"), ..file }.note_pool(Epoch(4)), Lineage::Unknown);
    std::fs::write(&file.path, "damage").unwrap();
    assert_eq!(file.note_pool(Epoch(4)), Lineage::Unknown);
}

#[test]
fn a_file_that_is_lost_with_the_pool_rules_out_no_earlier_pool() {
    let folder = tempfile::tempdir().unwrap();
    let file = LineageFile { path: folder.path().join("lineage"), is_beside_pool: true };
    let found = [1, 1, 2].map(|epoch| file.note_pool(Epoch(epoch)));
    assert_eq!(found, [Lineage::Unknown, Lineage::Unknown, Lineage::Lost(Epoch(1))]);
    file.note_goodbye();
    assert_eq!(file.note_pool(Epoch(3)), Lineage::Unbroken);
    std::fs::remove_file(&file.path).unwrap();
    assert_eq!(file.note_pool(Epoch(4)), Lineage::Unknown);
}
