//! One coordinator's connection. It is polled by the agent's loop, so a frame crosses no task or channel.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use backtrail_node::{Backoff, Role, Security, Stream};
use backtrail_wire::frame::Codec;
use backtrail_wire::link::{ToAgent, ToCoordinator};
use backtrail_wire::uplink::{Sender, Shared};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::AsyncWrite;
use tokio_util::io::poll_read_buf;

const READ_BYTES: usize = 8 << 10;
/// A link takes no more of one turn than this.
const MOST_READ_AT_ONCE: usize = 1 << 20;
/// A coordinator that lets this much pile up is hung up on. Its traces are then offered again.
const MOST_UNSENT: usize = 128 << 20;
/// A larger buffer is freed once it is empty.
const KEPT_BYTES: usize = 256 << 10;

pub enum Event {
    Up,
    Message(ToAgent),
    /// The connection has ended, or could not be made.
    Down(io::Error),
}

enum State {
    Dialling(BoxFuture<'static, io::Result<Stream>>),
    Open(Connection),
}

struct Connection {
    stream: Stream,
    shared: Shared,
    received: Vec<u8>,
    unsent: Vec<u8>,
    /// The start of `unsent` that has been written.
    written: usize,
    flushed: bool,
}

pub struct Link {
    pub address: String,
    security: Security,
    backoff: Backoff,
    state: State,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

fn dial(security: &Security, address: &str, delay: Duration) -> State {
    let (security, address) = (security.clone(), address.to_owned());
    State::Dialling(Box::pin(async move {
        tokio::time::sleep(delay).await;
        security.connect(&address, Role::Coordinator).await
    }))
}

impl Link {
    pub fn new(address: &str, security: &Security) -> Self {
        Self {
            address: address.to_owned(),
            security: security.clone(),
            backoff: Backoff::new(Duration::from_millis(100), Duration::from_secs(1)),
            state: dial(security, address, Duration::ZERO),
            sent_bytes: 0,
            received_bytes: 0,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    pub fn is_flushed(&self) -> bool {
        !matches!(self.state, State::Open(Connection { flushed: false, .. }))
    }

    /// Drops the connection and dials again after a while.
    pub fn hang_up(&mut self) {
        self.state = dial(&self.security, &self.address, self.backoff.next_delay());
    }

    /// The messages go out with the next [`Link::poll`].
    pub fn send(&mut self, codec: &mut Codec, sender: &mut Sender, messages: &mut Vec<ToCoordinator>) {
        if let State::Open(connection) = &mut self.state {
            let before = connection.unsent.len();
            sender.encode(codec, &mut connection.shared, messages, &mut connection.unsent);
            connection.flushed = false;
            self.sent_bytes += (connection.unsent.len() - before) as u64;
        }
    }

    /// Does what it can without waiting, and passes on what happened.
    pub fn poll(&mut self, context: &mut Context<'_>, codec: &mut Codec, mut each: impl FnMut(Event)) {
        let error = match &mut self.state {
            State::Dialling(dialling) => match dialling.poll_unpin(context) {
                Poll::Pending => return,
                Poll::Ready(Err(error)) => error,
                Poll::Ready(Ok(stream)) => {
                    let (shared, received, unsent) = Default::default();
                    self.state =
                        State::Open(Connection { stream, shared, received, unsent, written: 0, flushed: true });
                    return each(Event::Up);
                }
            },
            State::Open(connection) => {
                let heard = |message| {
                    // Only a coordinator that works with this agent earns a quick redial.
                    if !matches!(message, ToAgent::Rejected(_)) {
                        self.backoff.reset();
                    }
                    each(Event::Message(message));
                };
                // What a coordinator sent before it closed still counts.
                let written = connection.write(context);
                match connection.read(context, codec, &mut self.received_bytes, heard).and(written) {
                    Ok(()) => return,
                    Err(error) => error,
                }
            }
        };
        self.hang_up();
        each(Event::Down(error));
    }
}

impl Connection {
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
