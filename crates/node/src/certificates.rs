//! The cluster's authority, and how a certificate names its holder.
//!
//! A node's certificate has the DNS name `<role>.backtrail`, which dialers check in place of the address, and the URI
//! `backtrail://<role>/<name>`, which listeners read. The name `*` is a certificate that a role's nodes share.

use std::fs::DirBuilder;
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, fchown};
use std::path::Path;

use anyhow::{Context, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    SanType,
};
use rustls::pki_types::{CertificateDer, ServerName};

use crate::Role;

pub const CA_FILE: &str = "ca.pem";
pub const CERT_FILE: &str = "cert.pem";
pub const KEY_FILE: &str = "key.pem";
/// The hosts that have certificates of their own, one a line. A shared certificate cannot take their names.
pub const NAMED_FILE: &str = "named-agents";
const CA_KEY_FILE: &str = "ca-key.pem";
const SHARED: &str = "*";

/// Signs nodes' certificates.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
}

impl Authority {
    /// Uses the authority in `dir`, and makes one if there is none.
    pub fn open_or_create(dir: &Path) -> anyhow::Result<Self> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Backtrail cluster authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        if !dir.join(CA_FILE).exists() {
            let key = KeyPair::generate()?;
            write_private(&dir.join(CA_KEY_FILE), &key.serialize_pem())?;
            write_private(&dir.join(CA_FILE), &params.self_signed(&key)?.pem())?;
        }
        let read = |file| {
            let path = dir.join(file);
            std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
        };
        let key = KeyPair::from_pem(&read(CA_KEY_FILE)?).with_context(|| format!("{CA_KEY_FILE} is not a key"))?;
        Ok(Self { issuer: Issuer::new(params, key), certificate: read(CA_FILE)? })
    }

    /// Writes a node's TLS folder. With no `name`, any node of the role may use it. `hosts` are the names and
    /// addresses by which browsers and Prometheus reach the node.
    pub fn issue(&self, role: Role, name: Option<&str>, hosts: &[String], dir: &Path) -> anyhow::Result<()> {
        hosts.iter().try_for_each(|host| check_host(host))?;
        let name = name.unwrap_or(SHARED);
        let mut params = CertificateParams::new([&[role_host(role)], hosts].concat())?;
        params.subject_alt_names.push(SanType::URI(format!("backtrail://{role}/{name}").try_into()?));
        params.distinguished_name.push(DnType::CommonName, format!("Backtrail {role}"));
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        write_private(&dir.join(CERT_FILE), &params.signed_by(&key, &self.issuer)?.pem())?;
        write_private(&dir.join(KEY_FILE), &key.serialize_pem())?;
        write_private(&dir.join(CA_FILE), &self.certificate)
    }
}

/// Refuses a host's name that no certificate may carry.
pub fn check_host(host: &str) -> anyhow::Result<()> {
    ensure!(!host.to_ascii_lowercase().ends_with(".backtrail"), "{host}: names under .backtrail mark roles");
    Ok(())
}

/// Writes a file that only its owner can read, in folders that only its owner can enter. An old file keeps its owner
/// and mode, and is left as it was if the write fails.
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

/// The role, and the name unless the certificate is shared.
pub(crate) fn holder(certificate: &CertificateDer) -> Option<(Role, Option<String>)> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let (role, name) =
        certificate.valid_uri_names().find_map(|uri| uri.strip_prefix("backtrail://")?.split_once('/'))?;
    Some((Role::ALL.into_iter().find(|known| known.name() == role)?, (name != SHARED).then(|| name.into())))
}
