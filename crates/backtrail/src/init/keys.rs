//! The flags with which `init` revokes keys and changes the authority.

use std::path::Path;

use anyhow::ensure;
use backtrail_node::certificates::{Authority, CA_FILE, ISSUER_FILE, is_key_id, key_id_in, write_private};

use crate::up::manifest::read_json;

/// The list in `authority/` of every key that a folder has had.
pub const LIST: &str = "keys";
/// In `authority/`, from the start of a rotation until every folder has been written.
pub const UNWRITTEN_FILE: &str = "rotation-unwritten";

#[derive(clap::Args)]
pub struct Changes {
    /// Shut out a key from `backtrail certificates`, or the keys of a folder such as coordinator-1 or agent, which then
    /// gets a new one. Every token that lay beside the key is replaced, and so is the key for trails
    #[arg(long, value_delimiter = ',', value_name = "KEY|FOLDER,...")]
    revoke: Vec<String>,

    /// Begin to replace the authority while the cluster runs. The folders trust both, and can be copied in any order
    #[arg(long, conflicts_with_all = ["retire_authority", "new_authority"])]
    rotate_authority: bool,

    /// End that change, once `backtrail status` says that every node has moved: the folders trust only the new authority
    #[arg(long)]
    retire_authority: bool,

    /// Replace the authority, every certificate and every token at once, which needs every node restarted. The cluster
    /// key and the settings stay
    #[arg(long)]
    pub new_authority: bool,
}

/// What [`LIST`] holds for the key that a folder has now.
pub fn entry(dir: &Path, folder: &str) -> Option<String> {
    key_id_in(&dir.join(folder)).map(|key| format!("{folder} {key}"))
}

pub fn is_rotation_unwritten(authority: &Path) -> bool {
    authority.join(UNWRITTEN_FILE).exists()
}

fn entries(dir: &Path) -> anyhow::Result<Vec<String>> {
    let list = dir.join("authority").join(format!("{LIST}.json"));
    if list.exists() { read_json(&list) } else { Ok(Vec::new()) }
}

/// The folder that lay beside each key. A key that no folder has had is that of a host which enrolled.
pub fn folders_of(dir: &Path, keys: &[String]) -> anyhow::Result<Vec<String>> {
    let entries = entries(dir)?;
    let folder = |key: &String| entries.iter().find_map(|entry| entry.strip_suffix(key)?.strip_suffix(' '));
    Ok(keys.iter().map(|key| folder(key).unwrap_or("agent").into()).collect())
}

/// The folders that the node of this name may run from. The chart's pods of one role, which are dialled as
/// `POD.ROLE.NAMESPACE.svc`, share a secret that was made from any one of their folders.
fn possible_folders(dir: &Path, name: &str) -> anyhow::Result<Vec<String>> {
    let (role, number) = name.rsplit_once('-').unwrap_or_default();
    let list = dir.join("authority").join(format!("{role}s.json"));
    let addresses: Vec<String> = if list.exists() { read_json(&list)? } else { Vec::new() };
    let is_pod = |number: &usize| {
        let labels = Vec::from_iter(addresses.get(*number).into_iter().flat_map(|it| it.split(['.', ':'])));
        matches!(labels[..], [_, service, _, "svc", ..] if service == role)
    };
    if number.parse().is_ok_and(|number| is_pod(&number)) {
        return Ok((0..addresses.len()).filter(is_pod).map(|number| format!("{role}-{number}")).collect());
    }
    if addresses.len() > 1 {
        eprintln!(
            "warning: if the node {name} ran from another node's folder, revoke that folder too. \
             `backtrail certificates` shows each node's key."
        );
    }
    Ok(vec![name.into()])
}

impl Changes {
    /// The IDs of the keys that `--revoke` names.
    pub fn revoked_keys(&self, dir: &Path) -> anyhow::Result<Vec<String>> {
        let mut entries = entries(dir)?;
        let (mut keys, folders): (Vec<_>, Vec<_>) = self.revoke.iter().cloned().partition(|word| is_key_id(word));
        for folder in folders.iter().map(|folder| folder.trim_start_matches("./").trim_end_matches('/')) {
            let before = keys.len();
            for folder in &possible_folders(dir, folder)? {
                entries.extend(entry(dir, folder));
                keys.extend(entries.iter().filter_map(|it| Some(it.strip_prefix(folder)?.strip_prefix(' ')?.into())));
            }
            ensure!(
                keys.len() > before,
                "--revoke {folder}: {} has no such node's folder. For a host that has enrolled, give its key from \
                 `backtrail certificates`",
                dir.display()
            );
            if folder.starts_with("store-") && !self.new_authority {
                eprintln!(
                    "warning: {folder} also holds the issuer's key. If it was stolen, replace the authority too."
                );
            }
        }
        Ok(keys)
    }

    pub fn change_authority(&self, authority: &Path) -> anyhow::Result<()> {
        let exists = authority.join(CA_FILE).exists();
        if exists && !authority.join(ISSUER_FILE).exists() {
            eprintln!(
                "warning: store nodes now issue the certificates. Give browsers and Prometheus the new {CA_FILE}, and \
                 then the store nodes their new folders, before you use any other new folder."
            );
        }
        if is_rotation_unwritten(authority) && Authority::is_rotating(authority) && !self.new_authority {
            ensure!(
                !self.retire_authority,
                "the last rotation failed before it had written every folder: run `init --rotate-authority` again"
            );
        } else if self.rotate_authority {
            ensure!(exists, "{} holds no authority to rotate", authority.display());
            Authority::rotate(authority)?;
            write_private(&authority.join(UNWRITTEN_FILE), "")?;
        } else if self.retire_authority || self.new_authority {
            Authority::retire_former(authority)?;
        }
        Ok(())
    }

    /// What to do with a running cluster, if this run has changed its keys.
    pub fn next_steps(&self, dir: &Path) -> Option<String> {
        let steps = if self.rotate_authority {
            "1. Copy every folder over the one in use, in any order. Nodes need no restart.
2. Wait until `backtrail status` says that every node has moved to the new authority.
3. Run `init` again with --retire-authority in place of --rotate-authority. The former authority is trusted until then."
        } else if self.retire_authority && !self.new_authority {
            "Copy every folder over the one in use, to one coordinator or store node at a time. Nodes need no restart.
Each then refuses the former authority, and opens its older links anew."
        } else if !self.revoke.is_empty() && !self.new_authority {
            "Copy every node's folder over the one in use, beginning with the store nodes and coordinators. Nodes need no
restart. Each then refuses the revoked keys and the tokens that lay beside them, and ends their links.
Prometheus needs its new folder too, and so do people if you revoked a store node."
        } else {
            return None;
        };
        Some(format!("Wrote {}.\n\n{steps}", dir.display()))
    }
}
