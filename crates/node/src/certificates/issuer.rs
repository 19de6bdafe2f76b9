//! The key that signs nodes' certificates.

use std::time::Duration;

use anyhow::Context;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair, KeyUsagePurpose,
    PublicKeyData, SanType, SignatureAlgorithm,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::{AUTHORITY_ID_DIGITS, HOST_URI, Subject, check_host, key_id, parse_chain, role_host};
use crate::tls::Trust;

pub(crate) struct Issuer {
    /// Names its authority in metrics and in `backtrail certificates`.
    pub id: String,
    signer: rcgen::Issuer<'static, KeyPair>,
    own: Trust,
}

impl Issuer {
    /// Reads pairs of a key and its certificate.
    pub fn parse_all(pem: &str) -> anyhow::Result<Vec<Self>> {
        let mut keys = PrivateKeyDer::pem_slice_iter(pem.as_bytes());
        let parse = |certificate| {
            let key = KeyPair::try_from(&keys.next().context("it lacks a key")??)?;
            let own = Trust::new(vec![certificate])?.ignoring_expiry();
            Ok(Self { id: id(&key), signer: rcgen::Issuer::new(Self::params(&key), key), own })
        };
        parse_chain(pem)?.into_iter().map(parse).collect()
    }

    /// For the certificate of the issuer that has this key.
    pub(super) fn params(key: &KeyPair) -> CertificateParams {
        let mut params = authority_params(&format!("Backtrail issuer {}", id(key)), 0);
        params.use_authority_key_identifier_extension = true;
        params
    }

    pub(super) fn key(&self) -> &KeyPair {
        self.signer.key()
    }

    pub fn has_signed(&self, certificate: &CertificateDer) -> bool {
        self.own.check(std::slice::from_ref(certificate)).is_ok()
    }

    /// The certificate is valid from long ago, so that no clock can be too far behind for it.
    pub fn sign(&self, subject: &Subject, expiry_unix_s: u64) -> anyhow::Result<Certificate> {
        let Subject { role, name, hosts, public_key } = subject;
        hosts.iter().try_for_each(|host| check_host(host))?;
        let mut params = CertificateParams::new([&[role_host(*role)], &hosts[..]].concat())?;
        let hosts = hosts.iter().map(|host| format!("{HOST_URI}{host}"));
        for uri in std::iter::once(format!("backtrail://{role}/{name}")).chain(hosts) {
            params.subject_alt_names.push(SanType::URI(uri.try_into()?));
        }
        params.distinguished_name.push(DnType::CommonName, format!("Backtrail {role}"));
        params.serial_number = Some(rand::random::<u64>().into());
        params.not_after = rcgen::date_time_ymd(1970, 1, 1) + Duration::from_secs(expiry_unix_s);
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = public_key.last_chunk().map(P256).filter(|key| key.subject_public_key_info() == *public_key);
        Ok(params.signed_by(&key.context("the key is not a P-256 key")?, &self.signer)?)
    }
}

fn id(key: &KeyPair) -> String {
    key_id(&key.subject_public_key_info())[..AUTHORITY_ID_DIGITS].into()
}

/// For an authority with this many more beneath it. It does not expire, since only a person could replace it.
pub(super) fn authority_params(name: &str, beneath: u8) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.serial_number = Some(rand::random::<u64>().into());
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(beneath));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

/// An uncompressed point, with which its SubjectPublicKeyInfo ends.
struct P256<'a>(&'a [u8; 65]);

impl PublicKeyData for P256<'_> {
    fn der_bytes(&self) -> &[u8] {
        self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &rcgen::PKCS_ECDSA_P256_SHA256
    }
}
