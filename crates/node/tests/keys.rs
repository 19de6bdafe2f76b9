//! Enrolment, renewal, revocation and a change of authority, among nodes that only echo.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use backtrail_node::certificates::{Authority, DAY_SECONDS, ENROLMENT, LIFETIME_SECONDS, key_id_in};
use backtrail_node::{Node, NodeConfig, Registrar, Role, Security, Stream};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_util::sync::DropGuard;

struct Running {
    node: Node,
    role: Role,
    address: String,
    _keys: DropGuard,
}

impl Running {
    /// It answers each byte with whether the dialer may be the host of that one-letter name.
    fn start(dir: &Path, role: Role, name: &str) -> Self {
        Self::start_with(dir, role, name, Box::new(|_| Box::pin(async { Ok(()) })))
    }

    fn start_with(dir: &Path, role: Role, name: &str, registrar: Registrar) -> Self {
        let config = NodeConfig { name: Some(name.into()), tls_dir: Some(dir.into()), ..NodeConfig::default() };
        let node = Node::new(&config, role).unwrap();
        let _keys = node.keep_keys((role == Role::Store).then_some(registrar)).unwrap();
        let callers = if role == Role::Store { &[Role::Coordinator] } else { &[Role::Agent] };
        let listener = node.security.listen("127.0.0.1:0".parse().unwrap(), callers).unwrap();
        let address = listener.address().to_string();
        tokio::spawn(async move {
            loop {
                let incoming = listener.accept().await;
                tokio::spawn(async move {
                    let (mut stream, peer) = incoming.handshake().await?;
                    while let Ok(name) = stream.read_u8().await {
                        stream.write_u8(peer.may_be_named(&char::from(name).to_string()).into()).await?;
                        stream.flush().await?;
                    }
                    io::Result::Ok(())
                });
            }
        });
        Self { node, role, address, _keys }
    }

    async fn try_link(&self, to: &Self) -> io::Result<Stream> {
        let mut stream = self.node.security.connect(&to.address, to.role).await?;
        may_be(&mut stream, b'?').await.map(|_| stream)
    }

    async fn link(&self, to: &Self) -> Stream {
        eventually(async || self.try_link(to).await.ok()).await
    }

    fn metric(&self, name: &str) -> u64 {
        let (text, start) = (self.node.metrics.render(), format!("backtrail_{}_{name} ", self.role));
        text.lines().find_map(|line| line.strip_prefix(&start)).unwrap().parse().unwrap()
    }

    async fn until_shows(&self, metric: &str) {
        eventually(async || (self.metric(metric) > 0).then_some(())).await
    }
}

async fn may_be(stream: &mut (impl AsyncRead + AsyncWrite + Unpin), name: u8) -> io::Result<bool> {
    stream.write_u8(name).await?;
    stream.flush().await?;
    Ok(stream.read_u8().await? == 1)
}

async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(result) => return result,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(120), attempts).await.unwrap()
}

fn write(authority: &Authority, cluster: &Path, role: Role) -> PathBuf {
    let (dir, name) = (cluster.join(role.name()), if role == Role::Agent { ENROLMENT } else { "node" });
    authority.refresh(role, Some(name), &["127.0.0.1".into()], &dir).unwrap();
    dir
}

/// From folders that were written so many days ago. The host is `a`.
fn start_all(cluster: &Path, days_ago: u64) -> (Authority, [Running; 3]) {
    let mut authority = Authority::open_or_create(cluster).unwrap();
    authority.expiry_unix_s -= days_ago * DAY_SECONDS;
    let nodes = Role::ALL.map(|role| Running::start(&write(&authority, cluster, role), role, "a"));
    (authority, nodes)
}

/// Shows a folder's certificate as it is, and checks the listener's by its IP address.
#[allow(deprecated, reason = "it is the provider that nodes use")]
async fn link_with_plain_rustls(dir: &Path, to: &Running) -> io::Result<bool> {
    let read = |file| CertificateDer::pem_file_iter(dir.join(file)).unwrap().map(Result::unwrap);
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(read("ca.pem"));
    let key = PrivateKeyDer::from_pem_file(dir.join("key.pem")).unwrap();
    let config = rustls::ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let config = std::sync::Arc::new(config.with_client_auth_cert(read("cert.pem").collect(), key).unwrap());
    let socket = tokio::net::TcpStream::connect(&to.address).await?;
    may_be(&mut tokio_rustls::TlsConnector::from(config).connect("127.0.0.1".try_into().unwrap(), socket).await?, b'a')
        .await
}

#[tokio::test]
async fn a_host_enrols_for_its_own_name_and_restarts_without_an_issuer() {
    let cluster = tempfile::tempdir().unwrap();
    let (_, [agent, coordinator, store]) = start_all(cluster.path(), 0);
    coordinator.link(&store).await;
    let mut link = agent.link(&coordinator).await;
    assert!(may_be(&mut link, b'a').await.unwrap() && !may_be(&mut link, b'b').await.unwrap());
    link_with_plain_rustls(&cluster.path().join("agent"), &coordinator).await.unwrap_err();

    let restart = |role: Role| Running::start(&cluster.path().join(role.name()), role, "a");
    restart(Role::Agent).try_link(&restart(Role::Coordinator)).await.unwrap();
}

#[tokio::test]
async fn a_cluster_that_was_off_for_a_year_renews_itself_and_an_expired_certificate_opens_no_link() {
    let (cluster, began) = (tempfile::tempdir().unwrap(), UnixTime::now().as_secs());
    let (_, [agent, coordinator, store]) = start_all(cluster.path(), 365);
    coordinator.link(&store).await;
    agent.link(&coordinator).await;
    for node in [&agent, &coordinator, &store] {
        assert!(node.metric("certificate_expiry_timestamp_seconds") >= began + LIFETIME_SECONDS);
    }
    link_with_plain_rustls(&cluster.path().join("coordinator"), &store).await.unwrap_err();
    let fresh = write(&Authority::open_or_create(cluster.path()).unwrap(), cluster.path(), Role::Coordinator);
    link_with_plain_rustls(&fresh, &store).await.expect("a renewal keeps the address");
}

#[tokio::test]
async fn a_coordinator_with_an_old_folder_takes_links_after_a_restart_with_no_store() {
    let cluster = tempfile::tempdir().unwrap();
    let (_, [agent, coordinator, store]) = start_all(cluster.path(), 100);
    coordinator.link(&store).await;
    agent.link(&coordinator).await;
    agent.try_link(&Running::start(&cluster.path().join("coordinator"), Role::Coordinator, "a")).await.unwrap();
}

#[tokio::test]
async fn a_store_node_with_no_quorum_renews_a_coordinator_and_enrols_no_host() {
    let cluster = tempfile::tempdir().unwrap();
    let mut authority = Authority::open_or_create(cluster.path()).unwrap();
    authority.expiry_unix_s -= 100 * DAY_SECONDS;
    let [agent, coordinator, store] = Role::ALL.map(|role| {
        let hanging = Box::new(|_| Box::pin(std::future::pending()) as _);
        Running::start_with(&write(&authority, cluster.path(), role), role, "a", hanging)
    });
    coordinator.link(&store).await;
    coordinator.until_shows("certificate_renewal_failing").await;
    agent.try_link(&coordinator).await.unwrap_err();
    assert_eq!(agent.metric("certificate_expiry_timestamp_seconds"), 0);
}

#[tokio::test]
async fn nodes_link_and_renew_by_the_agreed_time_however_wrong_their_own_clocks_are() {
    for clocks_ahead_days in [200, -200] {
        let cluster = tempfile::tempdir().unwrap();
        let agreed = move || UnixTime::now().as_secs().checked_add_signed(-clocks_ahead_days * DAY_SECONDS as i64);
        let mut authority = Authority::open_or_create(cluster.path()).unwrap();
        let fresh_unix_s = agreed().unwrap() + LIFETIME_SECONDS;
        authority.expiry_unix_s = fresh_unix_s - 10 * DAY_SECONDS;
        let nodes = Role::ALL.map(|role| Running::start(&write(&authority, cluster.path(), role), role, "a"));
        let [agent, coordinator, store] = &nodes;
        store.node.security.follow_time(Box::new(agreed));
        coordinator.link(store).await;
        agent.link(coordinator).await;
        for node in &nodes {
            let error_s = || node.metric("certificate_expiry_timestamp_seconds").abs_diff(fresh_unix_s);
            eventually(async || (error_s() < DAY_SECONDS).then_some(())).await;
        }
        let restart = |role: Role| Running::start(&cluster.path().join(role.name()), role, "a");
        restart(Role::Agent).try_link(&restart(Role::Coordinator)).await.expect("a restart needs no store");
    }
}

#[tokio::test]
async fn a_node_that_got_a_misdated_certificate_takes_the_next_right_one() {
    let now = UnixTime::now().as_secs();
    for wrong_unix_s in [now + 100 * DAY_SECONDS, 0] {
        let (cluster, time) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(wrong_unix_s)));
        let (authority, [agent, coordinator, store]) = start_all(cluster.path(), 10);
        let agreed = time.clone();
        store.node.security.follow_time(Box::new(move || Some(agreed.load(Relaxed))));
        let until_dated = async |node: &Running, is_meant: &dyn Fn(u64) -> bool| {
            let dated = || node.metric("certificate_expiry_timestamp_seconds") - LIFETIME_SECONDS;
            eventually(async || is_meant(dated()).then_some(())).await;
        };
        coordinator.link(&store).await;
        until_dated(&coordinator, &|dated| dated >= wrong_unix_s).await;
        time.store(now + 1, Relaxed);
        // A changed folder has its node renew at once.
        authority.revoke(&"0".repeat(32)).unwrap();
        std::fs::copy(cluster.path().join("revoked"), cluster.path().join("coordinator/revoked")).unwrap();
        until_dated(&coordinator, &|dated| dated == now + 1).await;
        agent.link(&coordinator).await;
    }
}

#[tokio::test]
async fn a_missing_issuer_or_authority_shows_in_the_metrics_while_links_still_open() {
    let cluster = tempfile::tempdir().unwrap();
    let authority = Authority::open_or_create(cluster.path()).unwrap();
    let [_, coordinators, stores] = Role::ALL.map(|role| write(&authority, cluster.path(), role));
    std::fs::remove_file(stores.join("issuer.pem")).unwrap();
    let (coordinator, store) =
        (Running::start(&coordinators, Role::Coordinator, "c"), Running::start(&stores, Role::Store, "s"));
    std::fs::remove_file(stores.join("ca.pem")).unwrap();
    store.until_shows("tls_folder_rejected").await;
    coordinator.try_link(&store).await.unwrap();
    coordinator.until_shows("certificate_renewal_failing").await;
    store.until_shows("certificate_renewal_failing").await;
    assert!(Security::new(Some(&stores), Role::Store).unwrap_err().to_string().contains("ca.pem"));
}

#[tokio::test]
async fn a_revoked_host_loses_its_open_link_and_other_hosts_keep_theirs() {
    let cluster = tempfile::tempdir().unwrap();
    let (authority, [stolen, coordinator, store]) = start_all(cluster.path(), 0);
    let other = Running::start(&cluster.path().join("agent"), Role::Agent, "b");
    coordinator.link(&store).await;
    let (mut stolens, mut others) = (stolen.link(&coordinator).await, other.link(&coordinator).await);
    let (host, key) = (cluster.path().join("agent/hosts/a"), key_id_in(&cluster.path().join("agent/hosts/a")).unwrap());
    authority.revoke(&key).unwrap();
    Role::ALL.into_iter().for_each(|role| _ = write(&authority, cluster.path(), role));

    eventually(async || may_be(&mut stolens, b'a').await.err()).await;
    assert!(may_be(&mut others, b'b').await.unwrap());
    std::fs::copy(cluster.path().join("ca.pem"), host.join("ca.pem")).unwrap();
    link_with_plain_rustls(&host, &coordinator).await.unwrap_err();
    stolen.until_shows("certificate_renewal_failing").await;
    coordinator.until_shows("certificate_refusals_total").await;
}

#[tokio::test]
async fn folders_of_neighbouring_steps_of_a_rotation_link_and_a_retired_one_does_not() {
    let cluster = tempfile::tempdir().unwrap();
    let start = |step: &str| {
        let authority = Authority::open_or_create(cluster.path()).unwrap();
        Role::ALL.map(|role| Running::start(&write(&authority, &cluster.path().join(step), role), role, "a"))
    };
    let old = start("old");
    Authority::rotate(cluster.path()).unwrap();
    let both = start("both");
    Authority::rotate(cluster.path()).unwrap_err();
    Authority::retire_former(cluster.path()).unwrap();
    let new = start("new");
    // A store node with both authorities enrols the hosts of either.
    for [agent, coordinator, _] in [&old, &both, &new] {
        coordinator.try_link(&both[2]).await.unwrap();
        agent.link(coordinator).await;
    }
    for (from, to) in [(&old, &both), (&both, &old), (&both, &new), (&new, &both)] {
        from[0].try_link(&to[1]).await.unwrap();
        from[1].try_link(&to[2]).await.unwrap();
    }
    old[0].try_link(&new[1]).await.unwrap_err();
    old[1].try_link(&new[2]).await.unwrap_err();
}
