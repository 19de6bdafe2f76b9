//! The HTTP listener's connections.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_util::sync::CancellationToken;
use tower_http::timeout::RequestBodyTimeoutLayer;
use tower_layer::Layer;

use crate::guard::Caller;
use crate::keys::Keys;
use crate::security::{HANDSHAKE_TIMEOUT, accept};
use crate::{Stream, local_user};

/// Further connections wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 4096;
/// How long a connection may take over a request's headers, or stay idle.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a client may send nothing of a body, or read nothing of an answer, before its connection is closed.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// The most that a connection buffers of an answer, and the most that waits unsent in the kernel. A small figure also
/// shows a slow client's progress in small steps, so that it does not pass for stalled.
const BUFFER_BYTES: u32 = 128 << 10;
/// How long requests under way may run on after shutdown begins.
const GRACE: Duration = Duration::from_secs(3);

/// A running HTTP listener. Dropping this leaves it running until its shutdown token is cancelled.
#[derive(Debug)]
pub struct HttpServer {
    pub address: SocketAddr,
    task: JoinHandle<()>,
}

impl HttpServer {
    pub(crate) fn start(socket: TcpListener, keys: Option<Arc<Keys>>, app: Router, stop: CancellationToken) -> Self {
        let address = socket.local_addr().expect("a listener is bound");
        let app = app.layer(RequestBodyTimeoutLayer::new(STALL_TIMEOUT));
        let task = tokio::spawn(async move {
            let (open, places) = (GracefulShutdown::new(), Arc::new(Semaphore::new(MAX_CONNECTIONS)));
            let next = async || (places.clone().acquire_owned().await, accept(&socket).await.0);
            while let Some((place, client)) = stop.run_until_cancelled(next()).await {
                let serving = serve(client, keys.clone(), app.clone(), open.watcher());
                tokio::spawn(async move { (serving.await, drop(place)) });
            }
            drop(socket);
            timeout(GRACE, open.shutdown()).await.ok();
        });
        Self { address, task }
    }

    /// Waits until shutdown has begun and the requests under way have had their time.
    pub async fn stopped(self) {
        self.task.await.ok();
    }
}

/// A failure here is the client's to see, so none is logged.
async fn serve(socket: TcpStream, keys: Option<Arc<Keys>>, app: Router, watcher: Watcher) -> Option<()> {
    let tls = keys.map(|keys| keys.identity().tls.https.clone());
    let caller =
        Caller { is_own_user: tls.is_none() && local_user::is_own(&socket), address: socket.peer_addr().ok()? };
    let app = Extension(caller).layer(app);
    SockRef::from(&socket).set_tcp_notsent_lowat(BUFFER_BYTES).ok();
    let stream = match tls {
        Some(tls) => Stream::Tls(Box::new(
            timeout(HANDSHAKE_TIMEOUT, tls.accept(crate::read_ahead::ReadAhead::new(socket))).await.ok()?.ok()?.into(),
        )),
        None => Stream::Plain(socket),
    };
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(STALL_TIMEOUT));
    let connection = (http1::Builder::new().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT))
        .max_buf_size(BUFFER_BYTES as usize)
        .serve_connection(TokioIo::new(Box::pin(stream)), TowerToHyperService::new(app));
    watcher.watch(connection).await.ok()
}
