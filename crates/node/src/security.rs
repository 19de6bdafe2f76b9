//! Connections between nodes: plain TCP on loopback, or mutual TLS anywhere.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::certificates::{holder, server_name};
use crate::dial::first_to_answer;
use crate::read_ahead::ReadAhead;
use crate::tls::{Tls, is_listed};
use crate::{Role, Stream, local_user, throttled};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A whole fleet dials a coordinator as soon as it restarts.
const BACKLOG: u32 = 4096;
const NEEDS_TLS: &str = "is not a loopback address, so it needs --tls-dir (`backtrail init` writes one)";

/// How this node listens and dials. The default is plain TCP, which never leaves loopback.
#[derive(Clone, Default)]
pub struct Security {
    pub(crate) tls: Option<Arc<Tls>>,
}

impl Security {
    pub fn new(tls_dir: Option<&Path>, role: Role) -> anyhow::Result<Self> {
        Ok(Self { tls: tls_dir.map(|dir| Tls::load(dir, role)).transpose()?.map(Arc::new) })
    }

    /// Listens for nodes of the given roles. Call it inside a runtime.
    pub fn listen(&self, address: SocketAddr, roles: &'static [Role]) -> anyhow::Result<Listener> {
        ensure!(self.tls.is_some() || is_loopback(address), "{address} {NEEDS_TLS}");
        Ok(Listener { socket: bind(address)?, tls: self.tls.clone(), roles })
    }

    /// Fails if `address` can never be dialled, so that a node can say so when it starts. It resolves no name.
    pub fn check_dialable(&self, address: &str) -> anyhow::Result<()> {
        ensure!(self.tls.is_some() || address.parse().map_or(true, is_loopback), "{address} {NEEDS_TLS}");
        Ok(())
    }

    /// Dials `host:port`, where a node of `role` must answer. It gives up after ten seconds.
    pub async fn connect(&self, address: &str, role: Role) -> io::Result<Stream> {
        // The handshake is part of each attempt, since a hung machine's kernel still accepts connections.
        let attempt = async |resolved| {
            let socket = open(resolved).await?;
            Ok(match &self.tls {
                Some(tls) => {
                    Stream::Tls(Box::new(tls.dialer.connect(server_name(role), ReadAhead::new(socket)).await?.into()))
                }
                None => Stream::Plain(socket),
            })
        };
        timeout(HANDSHAKE_TIMEOUT, async { first_to_answer(self.resolve(address).await?, attempt).await }).await?
    }

    /// A socket with no handshake and no time limit, for carrying another node's [`Self::tunnel`].
    pub async fn connect_bare(&self, address: &str) -> io::Result<TcpStream> {
        first_to_answer(self.resolve(address).await?, open).await
    }

    async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        let allowed = |resolved: &SocketAddr| self.tls.is_some() || is_loopback(*resolved);
        let resolved: Vec<_> = tokio::net::lookup_host(address).await?.filter(allowed).collect();
        if resolved.is_empty() {
            return Err(io::Error::new(ErrorKind::PermissionDenied, format!("{address} {NEEDS_TLS}")));
        }
        Ok(resolved)
    }

    /// Shakes hands with a node of `role` at the far end of a relayed connection. The relay sees only ciphertext.
    pub async fn tunnel(&self, relayed: Stream, role: Role) -> io::Result<Stream> {
        let Some(tls) = &self.tls else { return Ok(relayed) };
        Ok(Stream::Tunnel(Box::new(tls.dialer.connect(server_name(role), relayed).await?.into())))
    }
}

impl std::fmt::Debug for Security {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Security").field("tls", &self.tls.is_some()).finish()
    }
}

pub struct Listener {
    socket: TcpListener,
    tls: Option<Arc<Tls>>,
    roles: &'static [Role],
}

impl Listener {
    pub fn address(&self) -> SocketAddr {
        self.socket.local_addr().expect("a listener is bound")
    }

    /// The next connection. It is safe to cancel, and rides out errors such as running out of files.
    pub async fn accept(&self) -> Incoming {
        let (socket, address) = accept(&self.socket).await;
        Incoming { socket, address, tls: self.tls.clone(), roles: self.roles }
    }
}

/// A connection from someone as yet unknown.
pub struct Incoming {
    socket: TcpStream,
    address: SocketAddr,
    tls: Option<Arc<Tls>>,
    roles: &'static [Role],
}

impl Incoming {
    /// As [`Self::handshake`], having moved the connection to the calling thread's runtime.
    pub async fn handshake_here(self) -> io::Result<(Stream, Peer)> {
        let moved = self.socket.into_std().and_then(TcpStream::from_std);
        let socket = moved.inspect_err(|error| throttled!(warn, %error, "cannot take a connection"))?;
        Self { socket, ..self }.handshake().await
    }

    /// Checks the peer's certificate and role, and logs a refusal. Call it in the connection's own task, so that a
    /// slow peer holds up no other.
    pub async fn handshake(self) -> io::Result<(Stream, Peer)> {
        let Self { socket, address, tls, roles } = self;
        let Some(tls) = tls else {
            if !local_user::is_own(&socket) {
                return Err(io::Error::new(
                    ErrorKind::PermissionDenied,
                    "without --tls-dir, all nodes must run as one user",
                ))
                .inspect_err(|error| throttled!(warn, %address, %error, "refused a connection"));
            }
            return Ok((Stream::Plain(socket), Peer { address, role: None, name: None, named_file: None }));
        };
        let handshake = async {
            let stream = timeout(HANDSHAKE_TIMEOUT, tls.peers.accept(ReadAhead::new(socket))).await??;
            match stream.get_ref().1.peer_certificates().and_then(|chain| holder(chain.first()?)) {
                Some((role, name)) if roles.contains(&role) => {
                    let peer = Peer { address, role: Some(role), name, named_file: Some(tls.named_file.clone()) };
                    Ok((Stream::Tls(Box::new(stream.into())), peer))
                }
                _ => Err(io::Error::new(ErrorKind::PermissionDenied, "its certificate's role may not use this port")),
            }
        };
        handshake.await.inspect_err(|error| {
            // A dialer may hang up because it no longer needs the connection.
            if !matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe) {
                throttled!(warn, %address, %error, "refused a connection");
            }
        })
    }
}

/// Who dialled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub address: SocketAddr,
    /// `None` without TLS, where the peer is this machine's own user and is taken at its word.
    pub role: Option<Role>,
    /// `None` also for a certificate that a role's nodes share.
    pub name: Option<String>,
    /// Lists the names that a shared certificate may not take. It is read each time, so that a new one needs no restart.
    named_file: Option<PathBuf>,
}

impl Peer {
    pub fn may_act_as(&self, role: Role) -> bool {
        self.role.is_none_or(|held| held == role)
    }

    pub fn may_be_named(&self, name: &str) -> bool {
        match (&self.name, &self.named_file) {
            (Some(held), _) => held == name,
            (None, Some(file)) => {
                is_listed(name, file).inspect_err(|error| throttled!(warn, "{error:#}")).is_ok_and(|is| !is)
            }
            (None, None) => true,
        }
    }
}

pub(crate) fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

async fn open(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    tune(SockRef::from(&socket))?;
    Ok(socket)
}

/// A machine that vanishes closes nothing. The kernel's probes end an idle link to it, within three seconds of its
/// return or fifteen of its silence, so that the dialer connects again.
fn tune(socket: SockRef) -> io::Result<()> {
    let probes = TcpKeepalive::new().with_time(Duration::from_secs(3)).with_interval(Duration::from_secs(1));
    socket.set_tcp_keepalive(&probes.with_retries(12))?;
    socket.set_tcp_nodelay(true)
}

/// `[::]` means every address of either version of IP, whatever the system's default, and also on a kernel without IPv6.
pub fn bind(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let bind = || {
        let (socket, address) = match address.is_ipv6().then(TcpSocket::new_v6) {
            None => (TcpSocket::new_v4()?, address),
            Some(Err(_)) if address.ip().is_unspecified() => {
                (TcpSocket::new_v4()?, (Ipv4Addr::UNSPECIFIED, address.port()).into())
            }
            Some(socket) => (socket.and_then(|it| SockRef::from(&it).set_only_v6(false).map(|()| it))?, address),
        };
        socket.set_reuseaddr(true)?;
        // Accepted sockets inherit the options.
        tune(SockRef::from(&socket))?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}

pub(crate) async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => {
                throttled!(warn, %error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
    }
}
