//! One agent's connection.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use anyhow::Context as _;
use backtrail_model::version::Version;
use backtrail_node::prometheus::IntCounter;
use backtrail_node::{Metrics, Peer, Stream};
use backtrail_wire::frame::Codec;
use backtrail_wire::link::{HEARTBEAT_MS, ToAgent};
use tokio::io::AsyncWrite;
use tokio_util::io::poll_read_buf;

use super::driver::{Event, Inbox};
use crate::ids::LinkId;
use crate::intake::{Inbound, KEEP_BYTES, LinkIntake, Policy, Sorter};

/// An agent that lets this much pile up is hung up on.
const MOST_UNSENT: usize = 16 << 20;
const READ_BYTES: usize = 64 << 10;
/// A link lets the thread's other links go first after this much.
const MOST_READ_AT_ONCE: usize = 256 << 10;

/// One set of buffers for each thread stays in cache; one for each of 2,000 links would not.
#[derive(Default)]
struct Scratch {
    codec: Codec,
    bytes: Vec<u8>,
    sorter: Sorter,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// Gives the core what this thread's links have read.
pub(super) fn hand_over(inbox: &Inbox) {
    SCRATCH.with_borrow_mut(|scratch| push(&mut scratch.sorter.inbound, inbox));
}

fn push(inbound: &mut Inbound, inbox: &Inbox) {
    if !inbound.reads.is_empty() {
        inbox.push(Event::Messages(Box::new(inbound.take())));
    }
}

/// Into an empty buffer. A long frame changes hands, so that it is not copied again for each part of it.
fn move_bytes(from: &mut Vec<u8>, to: &mut Vec<u8>) {
    if from.len() > READ_BYTES { *to = std::mem::take(from) } else { to.append(from) }
}

#[derive(Clone)]
pub(super) struct Traffic {
    received: IntCounter,
    sent: IntCounter,
}

impl Traffic {
    pub(super) fn new(metrics: &Metrics) -> Self {
        Self {
            received: metrics.counter("agent_received_bytes_total", "Bytes received from agents."),
            sent: metrics.counter("agent_sent_bytes_total", "Bytes sent to agents."),
        }
    }
}

pub(super) struct Link {
    id: LinkId,
    stream: Stream,
    version: Version,
    peer: Peer,
    traffic: Traffic,
    intake: LinkIntake,
    /// The start of a frame.
    partial: Vec<u8>,
    unsent: Vec<u8>,
    is_flushed: bool,
    /// Bytes have come since the last `Pong`, which was sent then.
    owes_pong: bool,
    ponged_at: Instant,
    /// Why it is to end, once that is decided.
    end: Option<io::Result<()>>,
    /// Of the task that serves it.
    waker: Waker,
}

impl Link {
    pub(super) fn new(id: LinkId, stream: Stream, version: Version, peer: Peer, traffic: Traffic) -> Self {
        let (intake, partial, unsent) = Default::default();
        let waker = Waker::noop().clone();
        let (is_flushed, owes_pong, ponged_at, end) = (true, false, Instant::now(), None);
        Self {
            id,
            stream,
            version,
            peer,
            traffic,
            intake,
            partial,
            unsent,
            is_flushed,
            owes_pong,
            ponged_at,
            end,
            waker,
        }
    }

    /// Reads, and finishes the writes that had to wait, until the link ends.
    pub(super) async fn serve(link: &RefCell<Self>, inbox: &Inbox) -> anyhow::Result<()> {
        poll_fn(|context| link.borrow_mut().poll(context, inbox)).await
    }

    /// Writes at once what the socket will take. An owed `Pong` rides along, so that a busy link needs no pings.
    pub(super) fn send(&mut self, mut messages: Vec<ToAgent>) {
        if std::mem::take(&mut self.owes_pong) {
            self.ponged_at = Instant::now();
            messages.push(ToAgent::Pong);
        }
        let waker = std::mem::replace(&mut self.waker, Waker::noop().clone());
        let written = SCRATCH.with_borrow_mut(|Scratch { codec, bytes, .. }| {
            bytes.clear();
            codec.writing(self.version).encode(&messages, false, bytes);
            self.traffic.sent.inc_by(bytes.len() as u64);
            self.write(&mut Context::from_waker(&waker), bytes)
        });
        self.waker = waker;
        if written.is_err() {
            self.close(written);
        }
    }

    /// What the socket has taken is still delivered.
    pub(super) fn close(&mut self, reason: io::Result<()>) {
        self.end.get_or_insert(reason);
        self.waker.wake_by_ref();
    }

    fn write(&mut self, context: &mut Context<'_>, mut bytes: &[u8]) -> io::Result<()> {
        while self.unsent.is_empty() && !bytes.is_empty() {
            match Pin::new(&mut self.stream).poll_write(context, bytes)? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(len) => bytes = &bytes[len..],
                Poll::Pending => break,
            }
        }
        self.unsent.extend_from_slice(bytes);
        if self.unsent.len() > MOST_UNSENT {
            return Err(io::Error::other("the agent has stopped reading"));
        }
        self.is_flushed = self.unsent.is_empty() && Pin::new(&mut self.stream).poll_flush(context)?.is_ready();
        Ok(())
    }

    fn poll(&mut self, context: &mut Context<'_>, inbox: &Inbox) -> Poll<anyhow::Result<()>> {
        self.waker.clone_from(context.waker());
        if !self.is_flushed {
            let unsent = std::mem::take(&mut self.unsent);
            self.write(context, &unsent).context("writing")?;
        }
        if let Some(end) = self.end.take() {
            return Poll::Ready(end.context("writing"));
        }
        let (is_pinged, read) = SCRATCH.with_borrow_mut(|scratch| {
            scratch.bytes.clear();
            move_bytes(&mut self.partial, &mut scratch.bytes);
            let before = scratch.bytes.len();
            let read = self.read(context, &mut scratch.bytes, before + MOST_READ_AT_ONCE);
            self.traffic.received.inc_by((scratch.bytes.len() - before) as u64);
            // Part of a large frame shows that the host is alive, too.
            let has_read = scratch.bytes.len() > before;
            self.owes_pong |= has_read && inbox.is_attended();
            let is_pinged = has_read && self.pass_on(scratch, inbox)?;
            move_bytes(&mut scratch.bytes, &mut self.partial);
            scratch.bytes.shrink_to(KEEP_BYTES);
            anyhow::Ok((is_pinged, read))
        })?;
        // A ping may be stuck behind the bytes of a slow host, whose link is sound all the same.
        if is_pinged || self.owes_pong && self.ponged_at.elapsed() >= Duration::from_millis(HEARTBEAT_MS) {
            self.send(Vec::new());
        }
        read.map(|ended| ended.context("reading"))
    }

    /// Ready once the stream has ended.
    fn read(&mut self, context: &mut Context<'_>, bytes: &mut Vec<u8>, limit: usize) -> Poll<io::Result<()>> {
        while bytes.len() < limit {
            bytes.reserve(READ_BYTES);
            if ready!(poll_read_buf(Pin::new(&mut self.stream), context, bytes))? == 0 {
                return Poll::Ready(Ok(()));
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Hands the whole frames to the core, and leaves the rest. Returns whether a ping is to be answered here: if a
    /// busy core looked dead, its load would fall on the others and on itself twice.
    fn pass_on(&mut self, Scratch { codec, bytes, sorter }: &mut Scratch, inbox: &Inbox) -> anyhow::Result<bool> {
        let policy = Policy {
            may_be_named: |name: &str| self.peer.may_be_named(name),
            answers_ping: self.owes_pong,
            parts: inbox.parts,
        };
        let (used, is_pinged) = self.intake.take((self.id, policy), (codec, bytes), sorter)?;
        bytes.drain(..used);
        if sorter.inbound.is_full() {
            push(&mut sorter.inbound, inbox);
        }
        Ok(is_pinged)
    }
}
