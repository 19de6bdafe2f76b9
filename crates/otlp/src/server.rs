//! Connections and routing. Both ports speak both protocols, so an exporter that is given the wrong one still works.

use std::convert::Infallible;
use std::net::IpAddr;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use backtrail_model::Crumb;
use backtrail_model::trail::TrailKey;
use backtrail_node::{TokenFile, throttled};
use hyper::body::Incoming;
use hyper::header::{CONTENT_ENCODING, ORIGIN, USER_AGENT};
use hyper::http::request::Parts;
use hyper::{Method, Request};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::body::{self, Budget, GRPC_PREFIX_LEN, Held};
use crate::compression::Compression;
use crate::connections::{Connections, Slot};
use crate::export::{Outlet, Tally};
use crate::exporter::Exporter;
use crate::failure::Failure;
use crate::reply::{Encoding, Response};
use crate::{Counters, json};

const SENDER_HEADER: &str = "backtrail-process";
const HTTP_PATH: &str = "/v1/traces";
const GRPC_PATH: &str = "/opentelemetry.proto.collector.trace.v1.TraceService/Export";
const CRUMB_PATH: &str = "/api/v1/crumb";
const MAX_STREAMS: u32 = 64;
const WINDOW: u32 = 2 << 20;
const MAX_FRAME: u32 = 256 << 10;
/// Longer than exporters keep an idle connection, so that it is they who close it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// A connection that is quiet for this long is probed, and closed if its client is gone.
const KEEPALIVE: Duration = Duration::from_secs(60);
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

/// Counts a connection as open until this is dropped.
struct Open(Arc<Counters>);

impl Open {
    fn count(counters: Arc<Counters>) -> Self {
        counters.open_connections.fetch_add(1, Relaxed);
        Self(counters)
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.0.open_connections.fetch_sub(1, Relaxed);
    }
}

pub struct Server {
    crumb: Crumb,
    key: watch::Receiver<TrailKey>,
    rings: PathBuf,
    tokens: Option<TokenFile>,
    outlet: Outlet,
    budget: Budget,
    refusing: tokio::sync::Mutex<crate::quota::Quota>,
    counters: Arc<Counters>,
}

fn sender_of(head: &Parts) -> Option<u64> {
    u64::from_str_radix(head.headers.get(SENDER_HEADER)?.to_str().ok()?, 16).ok()
}

impl Server {
    pub fn new(
        crumb: Crumb,
        key: watch::Receiver<TrailKey>,
        rings: PathBuf,
        tokens: Option<TokenFile>,
        outlet: Outlet,
        counters: Arc<Counters>,
    ) -> Arc<Self> {
        Arc::new(Self { crumb, key, rings, tokens, outlet, budget: Budget::new(), refusing: <_>::default(), counters })
    }

    pub async fn accept(self: &Arc<Self>, listener: TcpListener, shutdown: &CancellationToken) {
        let mut connections = Connections::new();
        let accepting = async {
            loop {
                let room = connections.room().await;
                match listener.accept().await {
                    Ok((stream, peer)) => {
                        let (slot, has_closed_another) = connections.add(room, shutdown.child_token());
                        self.counters.closed_connections.fetch_add(has_closed_another.into(), Relaxed);
                        tokio::spawn(self.clone().connection(stream, peer.ip(), slot));
                    }
                    Err(error) => {
                        throttled!(warn, %error, "cannot accept an OTLP connection");
                        tokio::time::sleep(ACCEPT_BACKOFF).await;
                    }
                }
            }
        };
        shutdown.run_until_cancelled(accepting).await;
    }

    /// A connection that fails concerns only its client, which sends again whatever was not answered.
    async fn connection(self: Arc<Self>, stream: TcpStream, peer: IpAddr, slot: Arc<Slot>) {
        let _ = stream.set_nodelay(true);
        let _open = Open::count(self.counters.clone());
        // No timeout runs until the first bytes have shown the protocol, so a pod that vanished before sending them
        // would hold its slot for good.
        let _ = SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE));
        let service = hyper::service::service_fn(|request| {
            let (server, in_use) = (self.clone(), slot.begin_request());
            async move {
                let _in_use = in_use;
                Ok::<_, Infallible>(server.answer(request, peer).await)
            }
        });
        let mut builder = auto::Builder::new(TokioExecutor::new());
        // A process may die as soon as it has sent a request, which must still be taken.
        builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).half_close(true);
        let mut http2 = builder.http2();
        http2.max_concurrent_streams(MAX_STREAMS).max_frame_size(MAX_FRAME);
        http2.initial_stream_window_size(WINDOW).initial_connection_window_size(WINDOW);
        http2.timer(TokioTimer::new()).keep_alive_interval(IDLE_TIMEOUT);
        let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
        if slot.closing.run_until_cancelled(connection.as_mut()).await.is_none() {
            connection.as_mut().graceful_shutdown();
            tokio::select! {
                _ = connection => {}
                () = slot.lingered() => {}
            }
        }
    }

    /// The folder's device and inode are the same in every container that mounts it, and differ for a namesake.
    fn introduce(&self) -> Response {
        let id = self.rings.metadata().ok().map(|folder| format!("{}:{}", folder.dev(), folder.ino()));
        let (crumb, path) = (self.crumb.to_text(), self.rings.to_string_lossy());
        let crumb = String::from_utf8_lossy(&crumb);
        let key = self.trail_key().to_string();
        Encoding::json(&serde_json::json!({"crumb": crumb, "rings": path, "rings_id": id, "trail_key": key}))
    }

    async fn answer(&self, request: Request<Incoming>, peer: IpAddr) -> Response {
        let (head, mut body) = request.into_parts();
        let encoding = Encoding::of(&head.headers);
        let is_admitted = match &self.tokens {
            Some(tokens) => tokens.admits(&head.headers).await,
            None => true,
        };
        let result = match (head.uri.path(), &head.method, encoding) {
            // Browsers put these on every request that a page can make, also after DNS rebinding. Exporters do not.
            _ if head.headers.contains_key(ORIGIN) || head.headers.contains_key("sec-fetch-site") => {
                Err(Failure::WebPage)
            }
            (HTTP_PATH | GRPC_PATH, &Method::POST, Some(encoding)) if !is_admitted => {
                self.note_refused(&head, &mut body, encoding, peer).await.ok();
                Err(Failure::NoToken)
            }
            _ if !is_admitted => Err(Failure::NoToken),
            (CRUMB_PATH, &Method::GET, _) => {
                sender_of(&head).into_iter().for_each(crate::note_writer);
                Ok(self.introduce())
            }
            (HTTP_PATH, &Method::POST, Some(encoding @ (Encoding::Protobuf | Encoding::Json)))
            | (GRPC_PATH, &Method::POST, Some(encoding @ Encoding::Grpc)) => {
                let mut tally = Tally::default();
                let result = self.export(&head, &mut body, encoding, peer, &mut tally).await;
                self.counters.accepted_spans.fetch_add(tally.accepted, Relaxed);
                self.counters.rejected_spans.fetch_add(tally.rejected, Relaxed);
                if let Some(rejection) = tally.first_rejection {
                    throttled!(warn, spans = tally.rejected, first = %rejection, "rejected OTLP spans");
                }
                result.map(|()| encoding.success(tally))
            }
            (HTTP_PATH | GRPC_PATH, &Method::POST, _) => Err(Failure::ContentType),
            (HTTP_PATH | GRPC_PATH, ..) => Err(Failure::Method),
            _ => Err(Failure::NotFound),
        };
        match result {
            Ok(response) => response,
            Err(failure) => {
                throttled!(warn, %failure, "refused an OTLP request");
                self.counters.refused_requests.fetch_add(1, Relaxed);
                body::discard(&mut body).await;
                encoding.unwrap_or(Encoding::Json).failure(&failure)
            }
        }
    }

    async fn export(
        &self,
        head: &Parts,
        body: &mut Incoming,
        encoding: Encoding,
        peer: IpAddr,
        tally: &mut Tally,
    ) -> Result<(), Failure> {
        let (held, start) = self.read(head, body, encoding).await?;
        let exporter = Exporter::of(head.headers.get(USER_AGENT).and_then(|it| it.to_str().ok()).unwrap_or_default());
        self.outlet.export(&held.bytes[start..], exporter, peer, sender_of(head), tally).await
    }

    /// Such requests are read one at a time, so that strangers leave most of the budget to others.
    async fn note_refused(
        &self,
        head: &Parts,
        body: &mut Incoming,
        encoding: Encoding,
        peer: IpAddr,
    ) -> Result<(), Failure> {
        let noting = async {
            let (mut quota, key) = (self.refusing.lock().await, self.trail_key());
            let (held, start) = self.read(head, body, encoding).await?;
            let room_for = |traces| quota.take(peer, traces, std::time::Instant::now());
            let unnoted = self.outlet.note_refused(&held.bytes[start..], key, room_for).await?;
            self.counters.unnoted_traces.fetch_add(unnoted as u64, Relaxed);
            Ok(())
        };
        tokio::time::timeout(REFUSAL_TIMEOUT, noting).await.unwrap_or(Err(Failure::Interrupted))
    }

    fn trail_key(&self) -> TrailKey {
        *self.key.borrow()
    }

    /// The request as protobuf, which begins at the returned place.
    async fn read(&self, head: &Parts, body: &mut Incoming, encoding: Encoding) -> Result<(Held, usize), Failure> {
        let grpc = encoding == Encoding::Grpc;
        let name = head.headers.get(if grpc { "grpc-encoding" } else { CONTENT_ENCODING.as_str() });
        let mut compression = Compression::named(name.map_or(&[], |name| name.as_bytes()))?;
        let mut held = self.budget.read(body, grpc).await?;
        let mut start = 0;
        if grpc {
            let (&[compressed, len @ ..], message) =
                held.bytes.split_first_chunk::<GRPC_PREFIX_LEN>().ok_or(Failure::Malformed)?;
            if u32::from_be_bytes(len) as usize != message.len() || compressed > u8::from(compression.is_some()) {
                return Err(Failure::Malformed);
            }
            (compression, start) = (compression.filter(|_| compressed == 1), GRPC_PREFIX_LEN);
        }
        if let Some(compression) = compression {
            (held, start) = (compression.undo(held, start, &self.budget).await?, 0);
        }
        if encoding == Encoding::Json {
            // Protobuf is never longer than its JSON.
            let len = held.bytes.len();
            held = self.budget.convert(held, len, json::to_protobuf).await?;
        }
        Ok((held, start))
    }
}
