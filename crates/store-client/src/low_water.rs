//! Waking once for a pack, and not once for each of its packets.

use std::io;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};

use backtrail_node::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// More than the part of a record that TLS may have taken from the socket already.
const TAKEN_BYTES: usize = 40 << 10;
const MOST_BYTES: usize = 512 << 10;

/// A stream whose reader sleeps until most of the bytes that it is sure of have come.
pub struct LowWater<'a> {
    stream: Stream,
    /// What the reader lacks of its frame.
    awaited: &'a AtomicUsize,
    mark: usize,
}

impl<'a> LowWater<'a> {
    pub fn new(stream: Stream, awaited: &'a AtomicUsize) -> Self {
        Self { stream, awaited, mark: 1 }
    }

    #[allow(unsafe_code)]
    fn set_mark(&mut self, mark: usize) -> io::Result<()> {
        if std::mem::replace(&mut self.mark, mark) == mark {
            return Ok(());
        }
        let (socket, mark) = (self.stream.socket().as_raw_fd(), mark as libc::c_int);
        let (value, len) = ((&raw const mark).cast(), size_of_val(&mark) as libc::socklen_t);
        // SAFETY: the socket is open, and the call reads only the integer that it is given.
        let result = unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, len) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}

impl AsyncRead for LowWater<'_> {
    /// Linux reports the socket as readable when a new mark has been reached already.
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.stream).poll_read(cx, out);
        if read.is_pending() {
            let mark = self.awaited.load(Relaxed).saturating_sub(TAKEN_BYTES).clamp(1, MOST_BYTES);
            self.set_mark(mark)?;
        }
        read
    }
}

impl AsyncWrite for LowWater<'_> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
