//! What a certificate says, and who signs it.
//!
//! The root's key stays offline and signs only an issuer. The issuer's key is on the store nodes, and signs every node's
//! certificate. `ca.pem` lists both, so a handshake checks one signature.
//!
//! A node's certificate has the DNS name `<role>.backtrail`, which dialers check in place of the address, and the URI
//! `backtrail://<role>/<name>`, which listeners read.

mod authority;
mod issuer;

use std::fs::DirBuilder;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, fchown};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
pub use authority::Authority;
pub(crate) use issuer::Issuer;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};

use crate::Role;

pub const CA_FILE: &str = "ca.pem";
pub const CERT_FILE: &str = "cert.pem";
pub const KEY_FILE: &str = "key.pem";
/// Each issuer's key and certificate. Of the nodes, only store nodes have it.
pub const ISSUER_FILE: &str = "issuer.pem";
/// The IDs of the keys that open nothing, one a line.
pub const REVOKED_FILE: &str = "revoked";
/// The hosts that have folders of their own, one a line. A shared folder cannot take their names.
pub const NAMED_FILE: &str = "named-agents";
/// The name in a certificate that any node of its role may use.
pub(crate) const SHARED: &str = "*";
/// The name in a certificate that opens no link, and with which a host enrols for one of its own.
pub const ENROLMENT: &str = "+enrolment";
pub const DAY_SECONDS: u64 = 86_400;
pub const LIFETIME_SECONDS: u64 = 90 * DAY_SECONDS;
/// webpki does not list a certificate's IP addresses, so each host is also a URI with this prefix, for renewals to copy.
const HOST_URI: &str = "backtrail:host:";
const KEY_ID_DIGITS: usize = 32;
const AUTHORITY_ID_DIGITS: usize = 8;

pub(crate) type Chain = Vec<CertificateDer<'static>>;

/// What a node's certificate says.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Subject {
    pub role: Role,
    /// A node's name, [`SHARED`] or [`ENROLMENT`].
    pub name: String,
    /// The names and addresses by which browsers and Prometheus reach the node.
    pub hosts: Vec<String>,
    /// As a SubjectPublicKeyInfo.
    pub public_key: Vec<u8>,
}

impl Subject {
    pub fn of(certificate: &CertificateDer) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let uris = |prefix| certificate.valid_uri_names().filter_map(move |uri| uri.strip_prefix(prefix));
        let (role, name) = uris("backtrail://").find_map(|path| path.split_once('/'))?;
        Some(Self {
            role: Role::ALL.into_iter().find(|known| known.name() == role)?,
            name: name.into(),
            hosts: uris(HOST_URI).map(Into::into).collect(),
            public_key: certificate.subject_public_key_info().to_vec(),
        })
    }

    /// Whether it is an agent's whose name the operator has not reserved. A host's own folder lists that name as a host too.
    pub fn is_claim(&self) -> bool {
        self.role == Role::Agent && !self.hosts.contains(&self.name)
    }
}

/// P-256 is as strong as the links' AES-128. With rcgen's default, P-384, a handshake takes nearly twice the CPU.
pub(crate) fn new_key() -> Result<rcgen::KeyPair, rcgen::Error> {
    rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// The start of the SHA-256 of a SubjectPublicKeyInfo, in hex.
pub(crate) fn key_id(public_key: &[u8]) -> String {
    let hash = ring::digest::digest(&ring::digest::SHA256, public_key);
    hash.as_ref()[..KEY_ID_DIGITS / 2].iter().map(|byte| format!("{byte:02x}")).collect()
}

pub fn is_key_id(text: &str) -> bool {
    text.len() == KEY_ID_DIGITS && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

/// The ID of the key that a folder's certificate is for.
pub fn key_id_in(dir: &Path) -> Option<String> {
    Some(key_id(&Subject::of(&CertificateDer::from_pem_file(dir.join(CERT_FILE)).ok()?)?.public_key))
}

/// The last Unix second in which a certificate is valid, or zero if it cannot be read. webpki gives that only in its
/// error for a later time.
pub(crate) fn expiry(certificate: &CertificateDer) -> u64 {
    let (never, usage) = (UnixTime::since_unix_epoch(Duration::MAX), webpki::KeyUsage::client_auth());
    let verified = webpki::EndEntityCert::try_from(certificate)
        .and_then(|certificate| certificate.verify_for_usage(&[], &[], &[], never, usage, None, None).map(drop));
    match verified {
        Err(webpki::Error::CertExpired { not_after, .. }) => not_after.as_secs(),
        _ => 0,
    }
}

/// Never empty.
pub(crate) fn parse_chain(pem: &str) -> anyhow::Result<Chain> {
    let chain: Chain = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
    ensure!(!chain.is_empty(), "it holds no certificate");
    Ok(chain)
}

pub(crate) fn to_pem(chain: &Chain) -> String {
    let blocks: Vec<_> = chain.iter().map(|certificate| pem::Pem::new("CERTIFICATE", &certificate[..])).collect();
    pem::encode_many(&blocks)
}

pub(crate) fn read(path: &Path) -> anyhow::Result<String> {
    read_optional(path)?.with_context(|| format!("cannot read {} (`backtrail init` writes it)", path.display()))
}

pub(crate) fn read_optional(path: &Path) -> anyhow::Result<Option<String>> {
    match std::fs::read_to_string(path) {
        Ok(text) => Ok(Some(text.trim_start_matches('\u{feff}').into())),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error).context(format!("cannot read {}", path.display())),
    }
}

/// Refuses a host's name that no certificate may carry.
pub fn check_host(host: &str) -> anyhow::Result<()> {
    ensure!(!host.to_ascii_lowercase().ends_with(".backtrail"), "{host}: names under .backtrail mark roles");
    Ok(())
}

/// Writes a file that only its owner can read, in folders that only its owner can enter. An old file keeps its owner
/// and mode, and is left as it was if the write or the power fails.
pub fn write_private(path: &Path, text: &str) -> anyhow::Result<()> {
    let write = || {
        let dir = path.parent().unwrap_or(path);
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let mut draft = tempfile::NamedTempFile::new_in(dir)?;
        draft.write_all(text.as_bytes())?;
        if let Ok(old) = path.metadata() {
            fchown(&draft, Some(old.uid()), Some(old.gid()))?;
            draft.as_file().set_permissions(old.permissions())?;
        }
        draft.as_file().sync_all()?;
        draft.into_temp_path().persist(path).map_err(std::io::Error::from)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn role_host(role: Role) -> String {
    format!("{role}.backtrail")
}

pub(crate) fn server_name(role: Role) -> ServerName<'static> {
    role_host(role).try_into().expect("a role's name is a DNS label")
}
