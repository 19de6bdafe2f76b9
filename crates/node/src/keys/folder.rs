//! A TLS folder, as it was at one moment.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsConnector;

use super::{Clock, Holders};
use crate::Role;
use crate::certificates::{
    CA_FILE, CERT_FILE, Chain, ISSUER_FILE, Issuer, KEY_FILE, REVOKED_FILE, Subject, is_key_id, parse_chain, read,
    read_optional,
};
use crate::tls::{Trust, renewal_dialer};

#[derive(PartialEq)]
pub(super) struct Files {
    authorities: String,
    chain: String,
    key: String,
    revoked: Option<String>,
    issuers: Option<String>,
}

impl Files {
    pub fn read(dir: &Path) -> anyhow::Result<Self> {
        Ok(Self {
            authorities: read(&dir.join(CA_FILE))?,
            chain: read(&dir.join(CERT_FILE))?,
            key: read(&dir.join(KEY_FILE))?,
            revoked: read_optional(&dir.join(REVOKED_FILE))?,
            issuers: read_optional(&dir.join(ISSUER_FILE))?,
        })
    }
}

pub(crate) struct Folder {
    pub trust: Trust,
    pub issuers: Vec<Issuer>,
    pub(super) files: Files,
    pub(super) chain: Chain,
    pub(super) key: PrivateKeyDer<'static>,
    pub(super) subject: Subject,
    pub(super) renewal_dialer: TlsConnector,
}

impl Folder {
    /// The certificate may have expired, since that does not keep it from being renewed.
    pub(super) fn parse(files: Files, dir: &Path, role: Role, holders: Holders, clock: Clock) -> anyhow::Result<Self> {
        let path = |file| dir.join(file).display().to_string();
        let certificate = path(CERT_FILE);
        let chain = parse_chain(&files.chain).context(path(CERT_FILE))?;
        let key = PrivateKeyDer::from_pem_slice(files.key.as_bytes()).context(path(KEY_FILE))?;
        let subject = Subject::of(&chain[0]).with_context(|| format!("{certificate} names no role"))?;
        ensure!(subject.role == role, "{certificate} is for the role {}, and this node's role is {role}", subject.role);
        let authorities = parse_chain(&files.authorities);
        let mut trust = authorities.and_then(Trust::new).context(path(CA_FILE))?;
        (trust.ignoring_expiry().check(&chain))
            .with_context(|| format!("{certificate} is not valid under the {CA_FILE} beside it"))?;
        trust.revoked = parse_revoked(files.revoked.as_deref().unwrap_or_default()).context(path(REVOKED_FILE))?.into();
        (trust.holders, trust.clock) = (holders, clock);
        let renewal_dialer = renewal_dialer(&trust, &chain, &key)
            .with_context(|| format!("{} is not the key of {CERT_FILE}", path(KEY_FILE)))?;
        let issuers = files.issuers.as_deref().map(Issuer::parse_all).transpose().context(path(ISSUER_FILE))?;
        Ok(Self { trust, issuers: issuers.unwrap_or_default(), files, chain, key, subject, renewal_dialer })
    }

    /// Only the issuer that signed a certificate renews it. Otherwise a stolen key would outlive its authority.
    pub(super) fn issuer_of(&self, certificate: &CertificateDer) -> anyhow::Result<&Issuer> {
        let issuer = self.issuers.iter().find(|issuer| issuer.has_signed(certificate));
        issuer.with_context(|| {
            format!(
                "a store node lacks this authority's {ISSUER_FILE}: give it its folder from the last `backtrail init`"
            )
        })
    }

    /// The chain of another certificate from the issuer of this folder's.
    pub(super) fn chain_for(&self, leaf: CertificateDer<'static>) -> Chain {
        [&[leaf], &self.chain[1..]].concat()
    }

    pub(super) fn shares_issuer_with(&self, leaf: &CertificateDer) -> bool {
        let issuer = |leaf| webpki::EndEntityCert::try_from(leaf).map(|leaf| leaf.issuer().to_vec());
        issuer(leaf) == issuer(&self.chain[0])
    }
}

fn parse_revoked(text: &str) -> anyhow::Result<BTreeSet<String>> {
    let parse =
        |word: &str| is_key_id(word).then(|| word.into()).with_context(|| format!("{word:.40?} is not a key's ID"));
    text.split_whitespace().map(parse).collect()
}
