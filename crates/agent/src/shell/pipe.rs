//! A connection that is polled by the agent's loop, so a frame crosses no task or channel.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use backtrail_node::Stream;
use backtrail_wire::frame::Codec;
use serde::de::DeserializeOwned;
use tokio::io::AsyncWrite;
use tokio_util::io::poll_read_buf;

const READ_BYTES: usize = 8 << 10;
/// A link takes no more of one turn than this.
const MOST_READ_AT_ONCE: usize = 1 << 20;
/// A peer that lets this much pile up is hung up on.
const MOST_UNSENT: usize = 128 << 20;
/// A larger buffer is freed once it is empty.
const KEPT_BYTES: usize = 256 << 10;

pub struct Pipe {
    stream: Stream,
    received: Vec<u8>,
    unsent: Vec<u8>,
    /// The start of `unsent` that has been written.
    written: usize,
    pub flushed: bool,
}

impl Pipe {
    pub fn new(stream: Stream) -> Self {
        Self { stream, received: Vec::new(), unsent: Vec::new(), written: 0, flushed: true }
    }

    /// What is appended to this is written by the next polls.
    pub fn unsent(&mut self) -> &mut Vec<u8> {
        self.flushed = false;
        &mut self.unsent
    }

    /// Writes and reads what it can without waiting, and adds the bytes read to `total`. An error ends the connection.
    pub fn poll<T: DeserializeOwned>(
        &mut self,
        context: &mut Context<'_>,
        codec: &mut Codec,
        total: &mut u64,
        each: impl FnMut(T),
    ) -> io::Result<()> {
        let written = self.write(context);
        // What a peer sent before it closed still counts.
        self.read(context, codec, total, each).and(written)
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
                    return Err(io::Error::other("the peer has stopped reading"));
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

    fn read<T: DeserializeOwned>(
        &mut self,
        context: &mut Context<'_>,
        codec: &mut Codec,
        total: &mut u64,
        mut each: impl FnMut(T),
    ) -> io::Result<()> {
        let mut taken = 0;
        while taken < MOST_READ_AT_ONCE {
            self.received.reserve(READ_BYTES);
            match poll_read_buf(Pin::new(&mut self.stream), context, &mut self.received)? {
                Poll::Pending => return Ok(()),
                Poll::Ready(0) => return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer hung up")),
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
