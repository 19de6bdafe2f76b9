//! rustls configurations.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{Acceptor, NoServerSessionStorage, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{
    CertificateError, CipherSuite, ClientConfig, DigitallySignedStruct, DistinguishedName, RootCertStore, ServerConfig,
    SignatureScheme,
};
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor, TlsConnector, TlsStream};

use crate::Role;
use crate::certificates::{Chain, Subject, expiry, key_id, parse_chain, read, server_name};
use crate::keys::{Clock, Holders};
use crate::read_ahead::ReadAhead;

/// The ALPN name of a connection that only asks for a certificate.
const RENEWAL: &[u8] = b"backtrail-renewal";

pub(crate) struct Tls {
    pub(crate) dialer: TlsConnector,
    /// Needs a valid certificate from the client.
    links: Arc<ServerConfig>,
    /// Also takes one that has expired.
    renewals: Arc<ServerConfig>,
    /// Asks for none: HTTP clients show a token.
    pub(crate) https: TlsAcceptor,
}

impl Tls {
    pub(crate) fn new(trust: &Trust, chain: &Chain, key: &PrivateKeyDer) -> Result<Self, rustls::Error> {
        let listener = |trust: Trust, protocol: Option<&[u8]>| {
            let server = ServerConfig::builder_with_provider(link_provider());
            let verifying = server.with_protocol_versions(&[&TLS13])?.with_client_cert_verifier(Arc::new(trust));
            let mut config = verifying.with_single_cert(chain.clone(), key.clone_key())?;
            // A resumed session would skip the verifier.
            (config.send_tls13_tickets, config.session_storage) = (0, Arc::new(NoServerSessionStorage {}));
            config.alpn_protocols.extend(protocol.map(Vec::from));
            Ok::<_, rustls::Error>(Arc::new(config))
        };
        // A host's own folder takes its name back by asking for a renewal.
        let lenient = Trust { holders: Holders::default(), ..trust.ignoring_expiry() };
        let (links, renewals) = (listener(trust.clone(), None)?, listener(lenient, Some(RENEWAL))?);
        let https = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth();
        let https = Arc::new(https.with_single_cert(chain.clone(), key.clone_key())?).into();
        Ok(Self { dialer: Arc::new(dialer(trust, chain, key)?).into(), links, renewals, https })
    }

    /// Also says whether the client has come for a renewal, and so must get no link.
    pub(crate) async fn accept(&self, socket: ReadAhead) -> io::Result<(TlsStream<ReadAhead>, bool)> {
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let is_renewal = start.client_hello().alpn().is_some_and(|mut names| names.any(|name| name == RENEWAL));
        let config = if is_renewal { &self.renewals } else { &self.links };
        Ok((start.into_stream(config.clone()).await?.into(), is_renewal))
    }
}

fn dialer(trust: &Trust, chain: &Chain, key: &PrivateKeyDer) -> Result<ClientConfig, rustls::Error> {
    let builder = ClientConfig::builder_with_provider(link_provider()).with_protocol_versions(&[&TLS13])?;
    let verifying = builder.dangerous().with_custom_certificate_verifier(ByRole::new(trust.clone(), None)?);
    let mut config = verifying.with_client_auth_cert(chain.clone(), key.clone_key())?;
    config.resumption = Resumption::disabled();
    Ok(config)
}

/// It ignores the peer's expiry, since a node learns the time from its new certificate.
pub(crate) fn renewal_dialer(trust: &Trust, chain: &Chain, key: &PrivateKeyDer) -> Result<TlsConnector, rustls::Error> {
    let mut config = dialer(&trust.ignoring_expiry(), chain, key)?;
    config.alpn_protocols.push(RENEWAL.into());
    Ok(Arc::new(config).into())
}

/// Standard verification, which also refuses a key that is revoked or has lost its name.
#[derive(Clone, Debug)]
pub(crate) struct Trust {
    roots: Arc<RootCertStore>,
    verifier: Arc<dyn ClientCertVerifier>,
    pub(crate) revoked: Arc<BTreeSet<String>>,
    pub(crate) holders: Holders,
    pub(crate) clock: Clock,
    ignores_expiry: bool,
}

impl Trust {
    pub(crate) fn new(authorities: Chain) -> anyhow::Result<Self> {
        let roots = roots(authorities)?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider()).build()?;
        let (revoked, holders, clock) = Default::default();
        Ok(Self { roots, verifier, revoked, holders, clock, ignores_expiry: false })
    }

    pub(crate) fn ignoring_expiry(&self) -> Self {
        Self { ignores_expiry: true, ..self.clone() }
    }

    /// Every node's certificate is also a client's, so this serves for either end of a link.
    pub(crate) fn check(&self, chain: &[CertificateDer]) -> Result<(), rustls::Error> {
        let (leaf, intermediates) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        self.verify_client_cert(leaf, intermediates, UnixTime::now()).map(drop)
    }

    /// A store node can sign itself any expiry, so its certificate's says nothing. Ignoring it lets store nodes link,
    /// and so agree on the time, whatever their clocks say.
    fn time_to_judge(&self, leaf: &CertificateDer) -> UnixTime {
        if self.ignores_expiry || Subject::of(leaf).is_some_and(|subject| subject.role == Role::Store) {
            return UnixTime::since_unix_epoch(Duration::from_secs(expiry(leaf)));
        }
        self.clock.for_peers()
    }

    pub(crate) fn check_revocation(&self, leaf: &CertificateDer) -> Result<(), rustls::Error> {
        let is_revoked = !self.revoked.is_empty()
            && Subject::of(leaf).is_some_and(|subject| self.revoked.contains(&key_id(&subject.public_key)));
        if is_revoked || self.holders.has_displaced(leaf) { Err(CertificateError::Revoked.into()) } else { Ok(()) }
    }
}

/// Leaves a handshake's signatures to the field `verifier`.
macro_rules! standard_signatures {
    () => {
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
    };
}

impl ClientCertVerifier for Trust {
    /// A node has one certificate to choose from.
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.check_revocation(leaf)?;
        self.verifier.verify_client_cert(leaf, intermediates, self.time_to_judge(leaf))
    }

    standard_signatures!();
}

/// For an HTTPS client, such as reqwest's `use_preconfigured_tls`. It trusts any node of `role` that the authority in
/// `ca_file` signed, at whatever address, and nothing else.
pub fn api_client_config(ca_file: &Path, role: Role) -> anyhow::Result<ClientConfig> {
    let trust = parse_chain(&read(ca_file)?).and_then(Trust::new).with_context(|| ca_file.display().to_string())?;
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(builder.dangerous().with_custom_certificate_verifier(ByRole::new(trust, Some(role))?).with_no_client_auth())
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with cargo and a C compiler alone")]
fn provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    // It takes ten rounds where the default takes fourteen, and is as strong as the key exchange.
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

/// A listener picks P-384 whenever both ends have it, whatever their order. That takes several times the CPU of the rest of a
/// handshake, and a failover brings thousands.
fn link_provider() -> Arc<CryptoProvider> {
    let mut provider = Arc::unwrap_or_clone(provider());
    provider.kx_groups.retain(|group| group.name() == rustls::NamedGroup::X25519);
    Arc::new(provider)
}

fn roots(authorities: Chain) -> anyhow::Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    authorities.into_iter().try_for_each(|certificate| roots.add(certificate))?;
    Ok(roots.into())
}

/// Standard verification of a listener, against its role's name.
#[derive(Debug)]
struct ByRole {
    verifier: Arc<WebPkiServerVerifier>,
    trust: Trust,
    /// For a client that dials another name than the role's.
    role: Option<Role>,
}

impl ByRole {
    fn new(trust: Trust, role: Option<Role>) -> Result<Arc<Self>, rustls::Error> {
        let verifier = WebPkiServerVerifier::builder_with_provider(trust.roots.clone(), provider()).build();
        let verifier = verifier.map_err(|error| rustls::Error::General(error.to_string()))?;
        Ok(Arc::new(Self { verifier, trust, role }))
    }
}

impl ServerCertVerifier for ByRole {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        dialled: &ServerName<'_>,
        ocsp: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let name = self.role.map_or_else(|| dialled.to_owned(), server_name);
        self.verifier.verify_server_cert(leaf, intermediates, &name, ocsp, self.trust.time_to_judge(leaf))
    }

    standard_signatures!();
}
