//! An open connection to a coordinator. It is polled by the agent's loop, so a frame crosses no task or channel.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use backtrail_model::version::Version;
use backtrail_model::{HostId, Text};
use backtrail_node::Stream;
use backtrail_wire::frame::Codec;
use backtrail_wire::link::{HEARTBEAT_MS, ToAgent, ToCoordinator};
use backtrail_wire::uplink::{Sender, Shared};
use tokio::io::AsyncWrite;
use tokio_util::io::poll_read_buf;

use super::beat::Beat;
use super::dial::{Greeted, Way};
use crate::core::SILENT_AFTER_MS;

const READ_BYTES: usize = 8 << 10;
/// A link takes no more of one turn than this.
const MOST_READ_AT_ONCE: usize = 1 << 20;
/// A coordinator that lets this much pile up is hung up on. Its traces are then offered again.
const MOST_UNSENT: usize = 128 << 20;
/// A larger buffer is freed once it is empty.
const KEPT_BYTES: usize = 256 << 10;

pub struct Link {
    pub id: HostId,
    pub name: Text,
    pub way: Way,
    /// Until then a relayed link that works is not replaced by a direct one.
    pub kept_until_ms: u64,
    /// The coordinator has accepted this agent.
    pub is_welcome: bool,
    /// It has said that it is stopping.
    pub is_draining: bool,
    /// When the coordinator last showed that it hears this agent, and when it was asked to show it again.
    ponged_ms: u64,
    pinged_ms: Option<u64>,
    /// When it last brought any bytes.
    read_ms: u64,
    pub beat: Beat,
    /// The transaction to tell of in the next frame.
    pub progress: Option<u64>,
    stream: Stream,
    pub version: Version,
    shared: Shared,
    received: Vec<u8>,
    unsent: Vec<u8>,
    /// The start of `unsent` that has been written.
    written: usize,
    pub flushed: bool,
}

impl Link {
    pub fn new(Greeted { stream, identity, version }: Greeted, way: Way, now_ms: u64) -> Self {
        Self {
            id: identity.id(),
            name: identity.name,
            way,
            kept_until_ms: now_ms,
            is_welcome: false,
            is_draining: false,
            ponged_ms: now_ms,
            pinged_ms: None,
            read_ms: now_ms,
            beat: Beat::default(),
            progress: None,
            stream,
            version,
            shared: Shared::default(),
            received: Vec::new(),
            unsent: Vec::new(),
            written: 0,
            flushed: true,
        }
    }

    /// Whether bytes have stopped getting through, in either direction.
    pub fn is_stalled(&self, now_ms: u64) -> bool {
        self.pinged_ms.is_some_and(|pinged_ms| now_ms >= pinged_ms + SILENT_AFTER_MS)
    }

    /// Whether it has stalled, and not because the answer waits behind other bytes.
    pub fn is_mute(&self, now_ms: u64) -> bool {
        self.is_stalled(now_ms) && now_ms >= self.read_ms + SILENT_AFTER_MS
    }

    pub fn is_ping_due(&self, now_ms: u64) -> bool {
        self.pinged_ms.is_none() && now_ms >= self.ponged_ms + HEARTBEAT_MS
    }

    /// Takes the messages, and a ping if one is due, for the next [`Link::poll`] to write, unless they wait for the beat.
    /// Returns their size.
    pub fn send(
        &mut self,
        codec: &mut Codec,
        sender: &mut Sender,
        messages: &mut Vec<ToCoordinator>,
        is_streaming: bool,
        now_ms: u64,
    ) -> u64 {
        if self.is_ping_due(now_ms) {
            self.pinged_ms = Some(now_ms);
            messages.push(ToCoordinator::Ping);
        }
        let before = self.unsent.len();
        if (self.beat.lets_out(messages, now_ms) || is_streaming) && !messages.is_empty() {
            messages.extend(self.progress.take().map(|transaction| ToCoordinator::Progress { transaction }));
            sender.encode(codec.writing(self.version), &mut self.shared, messages, &mut self.unsent);
            self.flushed = false;
        }
        (self.unsent.len() - before) as u64
    }

    /// Writes and reads what it can without waiting, and adds the bytes read to `total`. An error ends the link.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        codec: &mut Codec,
        total: &mut u64,
        now_ms: u64,
        mut each: impl FnMut(ToAgent),
    ) -> io::Result<()> {
        let (written, mut beat, mut is_welcome, mut has_pong) = (self.write(context), self.beat, false, false);
        let (mut is_draining, total_before) = (self.is_draining, *total);
        // What a coordinator sent before it closed still counts.
        let read = self.read(context, codec, total, |message| {
            beat.hear(now_ms);
            match message {
                ToAgent::Welcome => is_welcome = true,
                ToAgent::Draining => is_draining = true,
                ToAgent::Pong => has_pong = true,
                ToAgent::Beat { interval_ms } => beat.interval_ms = interval_ms.into(),
                _ => {}
            }
            each(message);
        });
        (self.beat, self.is_welcome, self.is_draining) = (beat, self.is_welcome || is_welcome, is_draining);
        if *total > total_before {
            self.read_ms = now_ms;
        }
        if has_pong {
            (self.ponged_ms, self.pinged_ms) = (now_ms, None);
        }
        read.and(written)
    }

    fn write(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        if self.flushed {
            return Ok(());
        }
        while self.written < self.unsent.len() {
            match Pin::new(&mut self.stream).poll_write(context, &self.unsent[self.written..])? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(len) => self.written += len,
                Poll::Pending if self.unsent.len() - self.written > MOST_UNSENT => {
                    return Err(io::Error::other("the coordinator has stopped reading"));
                }
                Poll::Pending => {
                    if self.written > self.unsent.len() / 2 {
                        self.unsent.drain(..std::mem::take(&mut self.written));
                    }
                    return Ok(());
                }
            }
        }
        self.written = 0;
        self.unsent.clear();
        self.unsent.shrink_to(KEPT_BYTES);
        self.flushed = Pin::new(&mut self.stream).poll_flush(context)?.is_ready();
        Ok(())
    }

    fn read(
        &mut self,
        context: &mut Context<'_>,
        codec: &mut Codec,
        total: &mut u64,
        mut each: impl FnMut(ToAgent),
    ) -> io::Result<()> {
        let mut taken = 0;
        while taken < MOST_READ_AT_ONCE {
            self.received.reserve(READ_BYTES);
            match poll_read_buf(Pin::new(&mut self.stream), context, &mut self.received)? {
                Poll::Pending => return Ok(()),
                Poll::Ready(0) => return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the coordinator hung up")),
                Poll::Ready(len) => (taken, *total) = (taken + len, *total + len as u64),
            }
            let used = codec.decode(&self.received, &mut each).map_err(io::Error::other)?;
            self.received.drain(..used);
            if self.received.is_empty() {
                self.received.shrink_to(KEPT_BYTES);
            }
        }
        context.waker().wake_by_ref();
        Ok(())
    }
}

#[test]
fn golden_link() {
    use backtrail_model::tier::Identity;
    use backtrail_model::version::Versions;
    use backtrail_wire::{link, uplink};

    backtrail_golden::fixed::<(Versions, link::Opening, Identity)>("greetings");
    backtrail_golden::versioned::<ToAgent>("to-agent");
    backtrail_golden::versioned::<uplink::Received<'_>>("to-coordinator");
    backtrail_golden::fixed::<uplink::Group<'_>>("span-group");
    backtrail_golden::fixed::<backtrail_model::Source>("ring-source");
}
