//! What lies beneath TLS, which would otherwise read 4 kB to a system call and acknowledge each.
//!
//! A connection borrows its thread's buffer for as long as it has bytes in it. One buffer for each of 2,000 connections
//! would never be in the cache.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::io::poll_read_buf;

use crate::keys::Lease;

const BYTES: usize = 64 << 10;

thread_local! {
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

#[derive(Debug)]
pub struct ReadAhead {
    /// One for the peer, and one for the far end of a tunnel. They must be dropped before the socket, so they come first.
    pub(crate) leases: Vec<Lease>,
    pub(crate) socket: TcpStream,
    buffer: Vec<u8>,
    taken: usize,
}

impl ReadAhead {
    pub(crate) fn new(socket: TcpStream) -> Self {
        Self { leases: Vec::new(), socket, buffer: Vec::new(), taken: 0 }
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { socket, buffer, taken, .. } = self.get_mut();
        let mut read = Poll::Ready(Ok(()));
        if buffer.is_empty() {
            *buffer = SPARE.take();
            buffer.reserve(BYTES);
            read = poll_read_buf(Pin::new(socket), cx, buffer).map_ok(drop);
        }
        let len = out.remaining().min(buffer.len() - *taken);
        out.put_slice(&buffer[*taken..][..len]);
        *taken += len;
        if *taken == buffer.len() {
            *taken = 0;
            buffer.clear();
            SPARE.set(std::mem::take(buffer));
        }
        read
    }
}

impl AsyncWrite for ReadAhead {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
