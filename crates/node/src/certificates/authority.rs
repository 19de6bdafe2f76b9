//! The authority's folder, which stays offline, and the nodes' folders that it writes.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rcgen::{KeyPair, PublicKeyData};
use rustls::pki_types::UnixTime;

use super::issuer::authority_params;
use super::{
    CA_FILE, CERT_FILE, ISSUER_FILE, Issuer, KEY_FILE, LIFETIME_SECONDS, REVOKED_FILE, SHARED, Subject, key_id,
    key_id_in, new_key, parse_chain, read, read_optional, write_private,
};
use crate::Role;

const ROOT_KEY_FILE: &str = "ca-key.pem";
const ROOT_NAME: &str = "Backtrail cluster authority";
/// The folder of the authority that is being replaced, and is still trusted.
const FORMER: &str = "former";

pub struct Authority {
    dir: PathBuf,
    issuer: Issuer,
    /// When the certificates that it writes expire.
    pub expiry_unix_s: u64,
}

impl Authority {
    /// Uses the authority in `dir`, and makes one if there is none. A root from before 0.6.0 gains an issuer.
    pub fn open_or_create(dir: &Path) -> anyhow::Result<Self> {
        let (is_new, issuer_file) = (!dir.join(CA_FILE).exists(), dir.join(ISSUER_FILE));
        if is_new {
            issuer_file.exists().then(|| std::fs::remove_file(&issuer_file)).transpose()?;
            write_private(&dir.join(ROOT_KEY_FILE), &new_key()?.serialize_pem())?;
        }
        if !issuer_file.exists() {
            let key = new_key()?;
            let root = authority_params(ROOT_NAME, 1).self_signed(&read_key(&dir.join(ROOT_KEY_FILE))?)?;
            let certificate = certify_issuer(&key, dir)?;
            write_private(&dir.join(CA_FILE), &(root.pem() + &certificate))?;
            write_private(&issuer_file, &(key.serialize_pem() + &certificate))?;
        }
        let mut issuers = Issuer::parse_all(&read(&issuer_file)?).context(issuer_file.display().to_string())?;
        let expiry_unix_s = UnixTime::now().as_secs() + LIFETIME_SECONDS;
        Ok(Self { dir: dir.into(), issuer: issuers.remove(0), expiry_unix_s })
    }

    /// Sets the authority in `dir` aside, so that the next to be opened is a new one. Folders trust both until
    /// [`Self::retire_former`].
    pub fn rotate(dir: &Path) -> anyhow::Result<()> {
        ensure!(
            !Self::is_rotating(dir),
            "the last rotation has not ended: copy its folders to the nodes, and once `backtrail status` says that every \
             node has moved, run `init --retire-authority`"
        );
        Self::open_or_create(dir)?;
        for file in [ROOT_KEY_FILE, ISSUER_FILE, CA_FILE] {
            write_private(&dir.join(FORMER).join(file), &read(&dir.join(file))?)?;
        }
        Ok(std::fs::remove_file(dir.join(CA_FILE))?)
    }

    pub fn is_rotating(dir: &Path) -> bool {
        dir.join(FORMER).join(CA_FILE).exists()
    }

    pub fn retire_former(dir: &Path) -> anyhow::Result<()> {
        let former = dir.join(FORMER);
        if former.exists() {
            std::fs::remove_dir_all(&former).with_context(|| format!("cannot remove {}", former.display()))?;
        }
        Ok(())
    }

    /// What a folder's `ca.pem` holds.
    pub fn trusted(&self) -> anyhow::Result<String> {
        self.with_former(CA_FILE)
    }

    fn with_former(&self, file: &str) -> anyhow::Result<String> {
        Ok(read(&self.dir.join(file))? + &read_optional(&self.dir.join(FORMER).join(file))?.unwrap_or_default())
    }

    fn revoked(&self) -> anyhow::Result<String> {
        Ok(read_optional(&self.dir.join(REVOKED_FILE))?.unwrap_or_default())
    }

    /// The folders that are written from now on refuse the key with this ID.
    pub fn revoke(&self, key: &str) -> anyhow::Result<()> {
        let revoked = self.revoked()?;
        let keys = revoked.lines().filter(|listed| *listed != key).chain([key]);
        write_private(&self.dir.join(REVOKED_FILE), &keys.map(|key| format!("{key}\n")).collect::<String>())
    }

    /// Writes a node's TLS folder with a new key, and revokes the key that it replaces. With no `name`, any node of the
    /// role may use it. `hosts` are the names and addresses by which browsers and Prometheus reach the node.
    pub fn issue(&self, role: Role, name: Option<&str>, hosts: &[String], dir: &Path) -> anyhow::Result<()> {
        key_id_in(dir).map(|replaced| self.revoke(&replaced)).transpose()?;
        self.refresh(role, name, hosts, dir)
    }

    /// As [`Self::issue`], but the folder keeps its key, unless that is revoked or is from another issuer.
    pub fn refresh(&self, role: Role, name: Option<&str>, hosts: &[String], dir: &Path) -> anyhow::Result<()> {
        let revoked = self.revoked()?;
        let kept = self.own_key_in(dir).ok().filter(|key| !revoked.contains(&key_id(&key.subject_public_key_info())));
        let key = kept.map_or_else(new_key, Ok)?;
        let (name, public_key) = (name.unwrap_or(SHARED).into(), key.subject_public_key_info());
        let leaf = self.issuer.sign(&Subject { role, name, hosts: hosts.into(), public_key }, self.expiry_unix_s)?;
        // The former root vouches for the new issuer too, so that nodes can get their new folders in any order.
        let former = Self::is_rotating(&self.dir).then(|| self.dir.join(FORMER));
        let above = former.iter().chain([&self.dir]).map(|root| certify_issuer(self.issuer.key(), root));
        let chain = leaf.pem() + &above.collect::<anyhow::Result<String>>()?;
        write_private(&dir.join(KEY_FILE), &key.serialize_pem())?;
        write_private(&dir.join(CERT_FILE), &chain)?;
        if role == Role::Store {
            write_private(&dir.join(ISSUER_FILE), &self.with_former(ISSUER_FILE)?)?;
        }
        write_private(&dir.join(REVOKED_FILE), &revoked)?;
        write_private(&dir.join(CA_FILE), &self.trusted()?)
    }

    fn own_key_in(&self, dir: &Path) -> anyhow::Result<KeyPair> {
        ensure!(self.issuer.has_signed(&parse_chain(&read(&dir.join(CERT_FILE))?)?[0]), "another issuer signed it");
        read_key(&dir.join(KEY_FILE))
    }
}

/// The certificate of the issuer with this key, signed by the root in `dir`.
fn certify_issuer(key: &KeyPair, dir: &Path) -> anyhow::Result<String> {
    let root = rcgen::Issuer::new(authority_params(ROOT_NAME, 1), read_key(&dir.join(ROOT_KEY_FILE))?);
    Ok(Issuer::params(key).signed_by(key, &root)?.pem())
}

fn read_key(path: &Path) -> anyhow::Result<KeyPair> {
    KeyPair::from_pem(&read(path)?).with_context(|| format!("{} is not a key", path.display()))
}
