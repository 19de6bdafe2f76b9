//! Who can open a link to whom.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use backtrail_node::certificates::Authority;
use backtrail_node::{Peer, Role, Security, Stream};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, HandshakeKind, NamedGroup, RootCertStore};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

fn node(cluster: &Path, role: Role, name: Option<&str>) -> Security {
    let dir = cluster.join(role.name());
    Authority::open_or_create(cluster).unwrap().issue(role, name, &[], &dir).unwrap();
    Security::new(Some(&dir), role).unwrap()
}

fn assert_tuned(stream: &Stream) {
    let socket = socket2::SockRef::from(stream.socket());
    assert!(socket.tcp_nodelay().unwrap() && socket.keepalive().unwrap());
    assert_eq!(socket.tcp_keepalive_time().unwrap().as_secs(), 3);
}

/// Succeeds only if a byte makes the round trip, and gives the dialer as the listener saw it.
async fn link(dialer: &Security, expects: Role, listener: &Security, allows: &'static [Role]) -> io::Result<Peer> {
    let listener = listener.listen("127.0.0.1:0".parse().unwrap(), allows).unwrap();
    let listen = async {
        let (mut stream, peer) = listener.accept().await.handshake().await?;
        assert_tuned(&stream);
        let byte = stream.read_u8().await?;
        stream.write_u8(byte).await?;
        stream.flush().await.map(|()| peer)
    };
    let dial = async {
        let mut stream = dialer.connect(&listener.address().to_string(), expects).await?;
        assert_tuned(&stream);
        stream.write_u8(7).await?;
        stream.flush().await?;
        let echo = stream.read_u8().await?;
        assert!(echo != 7 || matches!(stream.read(&mut [0]).await, Ok(0)), "hanging up is no error");
        io::Result::Ok(echo)
    };
    let (peer, echo) = tokio::join!(listen, dial);
    assert_eq!(peer.is_ok(), echo.is_ok_and(|byte| byte == 7), "both ends agree");
    peer
}

const STORE_PORT: &[Role] = &[Role::Coordinator, Role::Store];

#[tokio::test]
async fn a_certificate_gives_its_holders_role_and_name() {
    let cluster = tempfile::tempdir().unwrap();
    let coordinator = node(cluster.path(), Role::Coordinator, None);
    for (name, may_be_another) in [(Some("host_7"), false), (None, true)] {
        let agent = node(cluster.path(), Role::Agent, name);
        let peer = link(&agent, Role::Coordinator, &coordinator, &[Role::Agent]).await.unwrap();
        assert!(peer.may_act_as(Role::Agent) && !peer.may_act_as(Role::Store) && peer.may_be_named("host_7"));
        assert_eq!(peer.may_be_named("host_8"), may_be_another);
    }
}

#[tokio::test]
async fn an_agents_certificate_neither_opens_a_stores_port_nor_passes_for_a_store() {
    let cluster = tempfile::tempdir().unwrap();
    let [agent, coordinator, store] = Role::ALL.map(|role| node(cluster.path(), role, None));
    link(&coordinator, Role::Store, &store, STORE_PORT).await.unwrap();
    let refusal = link(&agent, Role::Store, &store, STORE_PORT).await.unwrap_err();
    assert_eq!(refusal.kind(), io::ErrorKind::PermissionDenied);
    link(&coordinator, Role::Store, &agent, STORE_PORT).await.unwrap_err();

    let error = Security::new(Some(&cluster.path().join("agent")), Role::Store).unwrap_err();
    assert!(error.to_string().ends_with("is for the role agent, and this node's role is store"), "{error}");
}

#[test]
fn no_host_name_can_add_a_role_to_a_certificate() {
    let cluster = tempfile::tempdir().unwrap();
    let authority = Authority::open_or_create(cluster.path()).unwrap();
    authority.issue(Role::Agent, None, &["Store.Backtrail".into()], cluster.path()).unwrap_err();
}

#[tokio::test]
async fn another_clusters_certificate_and_plain_tcp_are_refused() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let store = node(ours.path(), Role::Store, None);
    link(&node(theirs.path(), Role::Coordinator, None), Role::Store, &store, STORE_PORT).await.unwrap_err();
    link(&Security::default(), Role::Store, &store, STORE_PORT).await.unwrap_err();

    // A stranger that trusts our authority still has no certificate from it.
    let dir = theirs.path().join("coordinator");
    let both = [&ours, &theirs].map(|cluster| std::fs::read_to_string(cluster.path().join("ca.pem")).unwrap());
    std::fs::write(dir.join("ca.pem"), both.concat()).unwrap();
    link(&Security::new(Some(&dir), Role::Coordinator).unwrap(), Role::Store, &store, STORE_PORT).await.unwrap_err();
}

#[tokio::test]
async fn plain_tcp_stays_on_loopback() {
    let plain = Security::default();
    assert_eq!(link(&plain, Role::Store, &plain, STORE_PORT).await.unwrap().role, None);
    assert!(plain.listen("0.0.0.0:0".parse().unwrap(), STORE_PORT).is_err());

    // The unspecified address is not a loopback one, yet would reach only this test's own listener.
    let own = plain.listen("127.0.0.1:0".parse().unwrap(), STORE_PORT).unwrap();
    let outside = format!("0.0.0.0:{}", own.address().port());
    assert!(plain.check_dialable(&outside).is_err());
    assert_eq!(plain.connect(&outside, Role::Store).await.unwrap_err().kind(), io::ErrorKind::PermissionDenied);
}

#[tokio::test]
async fn nodes_that_list_both_authorities_link_while_one_replaces_the_other() {
    let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let nodes = [(old.path(), Role::Store), (new.path(), Role::Coordinator)];
    nodes.iter().for_each(|&(cluster, role)| _ = node(cluster, role, None));
    let both = nodes.map(|(cluster, _)| std::fs::read_to_string(cluster.join("ca.pem")).unwrap()).concat();
    let [store, coordinator] = nodes.map(|(cluster, role)| {
        let dir = cluster.join(role.name());
        std::fs::write(dir.join("ca.pem"), &both).unwrap();
        Security::new(Some(&dir), role).unwrap()
    });
    link(&coordinator, Role::Store, &store, STORE_PORT).await.unwrap();
}

#[test]
#[allow(deprecated, reason = "it is the provider that nodes use")]
fn a_certificate_expires_within_a_century() {
    let cluster = tempfile::tempdir().unwrap();
    node(cluster.path(), Role::Agent, None);
    let read = |file| CertificateDer::from_pem_file(cluster.path().join("agent").join(file)).unwrap();
    let (mut roots, provider) = (RootCertStore::empty(), Arc::new(rustls::crypto::ring::default_provider()));
    roots.add(read("ca.pem")).unwrap();
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build().unwrap();
    let chain = CertificateDer::pem_file_iter(cluster.path().join("agent/cert.pem")).unwrap();
    let chain: Vec<_> = chain.map(Result::unwrap).collect();
    let holds_after = |years: u64| {
        let time = UnixTime::since_unix_epoch(Duration::from_secs(UnixTime::now().as_secs() + years * 365 * 86_400));
        verifier.verify_client_cert(&chain[0], &chain[1..], time).is_ok()
    };
    assert!(holds_after(0));
    assert!(!holds_after(100), "a certificate still holds after 100 years");
}

#[tokio::test]
async fn a_hosts_certificate_is_refused_once_it_has_been_replaced() {
    let cluster = tempfile::tempdir().unwrap();
    let [old, new] = [(); 2].map(|()| node(cluster.path(), Role::Agent, Some("host_7")));
    let coordinator = node(cluster.path(), Role::Coordinator, None);
    link(&new, Role::Coordinator, &coordinator, &[Role::Agent]).await.unwrap();
    let is_refused = link(&old, Role::Coordinator, &coordinator, &[Role::Agent]).await.is_err();
    assert!(is_refused, "a replaced certificate still opens a link");
}

/// Opens two links as a coordinator that offers only this version, and would resume the first link's session.
#[allow(deprecated, reason = "it is the provider that nodes use")]
async fn handshakes(
    version: &'static rustls::SupportedProtocolVersion,
) -> io::Result<Vec<(HandshakeKind, NamedGroup)>> {
    let cluster = tempfile::tempdir().unwrap();
    let [store, _] = [Role::Store, Role::Coordinator].map(|role| node(cluster.path(), role, None));
    let (dir, mut roots) = (cluster.path().join("coordinator"), RootCertStore::empty());
    roots.add(CertificateDer::from_pem_file(dir.join("ca.pem")).unwrap()).unwrap();
    let chain = CertificateDer::pem_file_iter(dir.join("cert.pem")).unwrap().map(Result::unwrap).collect();
    let config = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
        .with_protocol_versions(&[version])
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(dir.join("key.pem")).unwrap());
    let dialer = tokio_rustls::TlsConnector::from(Arc::new(config.unwrap()));
    let (listener, mut kinds) = (store.listen("127.0.0.1:0".parse().unwrap(), STORE_PORT).unwrap(), Vec::new());
    for _ in 0..2 {
        let dial = async {
            let socket = tokio::net::TcpStream::connect(listener.address()).await?;
            let mut stream = dialer.connect("store.backtrail".try_into().unwrap(), socket).await?;
            let session = stream.get_ref().1;
            let kind = session.handshake_kind().zip(session.negotiated_key_exchange_group().map(|it| it.name()));
            // The listener's tickets, if it sends any, come before its answer to this.
            stream.shutdown().await?;
            _ = stream.read_to_end(&mut Vec::new()).await;
            io::Result::Ok(kind)
        };
        let (_, kind) = tokio::join!(async { listener.accept().await.handshake().await.map(drop) }, dial);
        kinds.extend(kind?);
    }
    Ok(kinds)
}

#[tokio::test]
async fn links_allow_only_tls_1_3_with_x25519_and_resume_no_session() {
    // The dialer first opens with P-384, as an earlier release does, and then remembers the listener's choice.
    let expected = [HandshakeKind::FullWithHelloRetryRequest, HandshakeKind::Full].map(|it| (it, NamedGroup::X25519));
    assert_eq!(handshakes(&rustls::version::TLS13).await.unwrap(), expected);
    let refusal = handshakes(&rustls::version::TLS12).await.unwrap_err();
    assert!(refusal.to_string().contains("ProtocolVersion"), "{refusal}");
}
