//! The key that a host makes for itself.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, anyhow};
use rcgen::{KeyPair, PublicKeyData};
use rustls::pki_types::PrivateKeyDer;

use crate::certificates::{KEY_FILE, new_key, read, write_private};
use crate::parse;

pub(super) struct HostKey {
    pub private: PrivateKeyDer<'static>,
    pub public: Vec<u8>,
}

impl HostKey {
    /// Each name has a folder of its own, so machines that are cloned from a used image do not share a key.
    pub fn open_or_create(dir: &Path, name: &str) -> anyhow::Result<Self> {
        let name = parse::name(name).map_err(|advice| anyhow!("{name:?} cannot enrol. As --name, {advice}"))?;
        let file = std::path::absolute(dir)?.join(name).join(KEY_FILE);
        if !file.exists() {
            write_private(&file, &new_key()?.serialize_pem())
                .context("--host-key-dir must be a folder that this agent can write")?;
            // The name is about to be bound to this key, which must then outlast a power cut.
            file.ancestors().take(3).try_for_each(|path| File::open(path)?.sync_all())?;
        }
        let key = KeyPair::from_pem(&read(&file)?)
            .with_context(|| format!("{} is not a key: remove it, and the host enrols anew", file.display()))?;
        let private = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        Ok(Self { private, public: key.subject_public_key_info() })
    }
}
