//! The certificates and the token of a run across machines. Every machine gets all of them, so they suit tests only.

use std::path::{Path, PathBuf};

use anyhow::Result;
use backtrail_model::HostId;
use backtrail_node::certificates::{Authority, CA_FILE, write_private};
use backtrail_node::{Role, Token, api_client_config};

use crate::api::Api;

const TOKEN_FILE: &str = "api.token";

pub fn write(dir: &Path) -> Result<()> {
    let authority = Authority::open_or_create(dir)?;
    Role::ALL.into_iter().try_for_each(|role| authority.issue(role, None, &[], &dir.join(role.name())))?;
    write_private(&dir.join(TOKEN_FILE), Token::generate().reveal())
}

pub struct Credentials {
    dir: PathBuf,
    token: Token,
}

impl Credentials {
    pub fn open(dir: &Path) -> Result<Self> {
        Ok(Self { token: Token::read(&dir.join(TOKEN_FILE))?, dir: std::path::absolute(dir)? })
    }

    /// The flags with which a program talks to other nodes as this role.
    pub fn of_peer(&self, role: Role) -> [(&'static str, String); 2] {
        let key = format!("{:x}", HostId::of(self.token.reveal()).0);
        [("--cluster-key", key), ("--tls-dir", self.dir.join(role.name()).display().to_string())]
    }

    pub fn of_node(&self, role: Role) -> impl Iterator<Item = (&'static str, String)> {
        self.of_peer(role).into_iter().chain([("--token-file", self.dir.join(TOKEN_FILE).display().to_string())])
    }

    pub fn api(&self, role: Role) -> Result<Api> {
        let tls = api_client_config(&self.dir.join(CA_FILE), role)?;
        Api::new(reqwest::Client::builder().use_preconfigured_tls(tls), Some(self.token.reveal().to_owned()))
    }
}
