//! Turns a TLS folder into rustls configurations.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{CipherSuite, ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::Role;
use crate::certificates::{CA_FILE, CERT_FILE, KEY_FILE, NAMED_FILE, holder, server_name};

pub(crate) struct Tls {
    pub(crate) dialer: TlsConnector,
    /// Needs a certificate from the client.
    pub(crate) peers: TlsAcceptor,
    /// Asks for none: HTTP clients show a token.
    pub(crate) https: TlsAcceptor,
    pub(crate) named_file: PathBuf,
}

impl Tls {
    pub(crate) fn load(dir: &Path, role: Role) -> anyhow::Result<Self> {
        let roots = Arc::new(read_roots(&dir.join(CA_FILE))?);
        let (chain_path, key_path) = (dir.join(CERT_FILE), dir.join(KEY_FILE));
        let chain = read_certificates(&chain_path)?;
        let key = PrivateKeyDer::from_pem_file(&key_path).with_context(|| cannot_read(&key_path))?;
        let (held, _) = holder(&chain[0]).with_context(|| format!("{} names no role", chain_path.display()))?;
        ensure!(held == role, "{} is for the role {held}, and this node's role is {role}", chain_path.display());

        let clients = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider()).build()?;
        clients
            .verify_client_cert(&chain[0], &chain[1..], UnixTime::now())
            .with_context(|| format!("{} is not valid under the {CA_FILE} beside it", chain_path.display()))?;
        let server = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
        let mut peers = (server.clone().with_client_cert_verifier(clients))
            .with_single_cert(chain.clone(), key.clone_key())
            .with_context(|| format!("{} is not the key of {CERT_FILE}", key_path.display()))?;
        peers.send_tls13_tickets = 0;
        let https = server.with_no_client_auth().with_single_cert(chain.clone(), key.clone_key())?;
        let dialer = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        let (dialer, peers, https) = (Arc::new(dialer).into(), Arc::new(peers).into(), Arc::new(https).into());
        Ok(Self { dialer, peers, https, named_file: dir.join(NAMED_FILE) })
    }
}

/// For an HTTPS client, such as reqwest's `use_preconfigured_tls`. It trusts any node of `role` that the authority in
/// `ca_file` signed, at whatever address, and nothing else.
pub fn api_client_config(ca_file: &Path, role: Role) -> anyhow::Result<ClientConfig> {
    let verifier = WebPkiServerVerifier::builder_with_provider(read_roots(ca_file)?.into(), provider()).build()?;
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(builder.dangerous().with_custom_certificate_verifier(Arc::new(ByRole { verifier, role })).with_no_client_auth())
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with cargo and a C compiler alone")]
fn provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    // It takes ten rounds where the default takes fourteen, and is as strong as the key exchange.
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

fn cannot_read(path: &Path) -> String {
    format!("cannot read {} (`backtrail init` writes it)", path.display())
}

/// Never empty.
fn read_certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect).with_context(|| cannot_read(path))?;
    ensure!(!certificates.is_empty(), "{} holds no certificate", path.display());
    Ok(certificates)
}

pub(crate) fn is_listed(name: &str, file: &Path) -> anyhow::Result<bool> {
    let text = match std::fs::read_to_string(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        text => text.with_context(|| cannot_read(file))?,
    };
    Ok(text.trim_start_matches('\u{feff}').split_whitespace().any(|listed| listed == name))
}

fn read_roots(path: &Path) -> anyhow::Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in read_certificates(path)? {
        roots.add(certificate).with_context(|| cannot_read(path))?;
    }
    Ok(roots)
}

/// Standard verification, against the role's name in place of the one that was dialled.
#[derive(Debug)]
struct ByRole {
    verifier: Arc<WebPkiServerVerifier>,
    role: Role,
}

impl ServerCertVerifier for ByRole {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _dialled: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verifier.verify_server_cert(leaf, intermediates, &server_name(self.role), ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.verifier.verify_tls12_signature(message, leaf, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.verifier.verify_tls13_signature(message, leaf, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}
