//! One stream type for plain and encrypted connections.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use backtrail_model::version::{Version, Versions};
use backtrail_wire::frame::{Codec, HEADER_LEN};
use rustls::pki_types::CertificateDer;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::keys::Lease;
use crate::read_ahead::ReadAhead;

/// Room for a name and a certificate.
const LONGEST_LONE_FRAME: usize = 4096;

/// A connection between nodes. TLS buffers what it cannot send at once, so follow each batch of writes with a flush.
#[derive(Debug)]
pub enum Stream {
    Plain(TcpStream),
    Tls(Box<TlsStream<ReadAhead>>),
    /// TLS to a further node, inside a connection to one that relays it.
    Tunnel(Box<TlsStream<Stream>>),
}

impl Stream {
    /// The socket beneath, for its addresses and options.
    pub fn socket(&self) -> &TcpStream {
        match self {
            Self::Plain(socket) => socket,
            Self::Tls(stream) => &stream.get_ref().0.socket,
            Self::Tunnel(stream) => stream.get_ref().0.socket(),
        }
    }

    /// The far end's certificate, and those above it.
    pub(crate) fn peer_chain(&self) -> &[CertificateDer<'static>] {
        match self {
            Self::Plain(_) => &[],
            Self::Tls(stream) => stream.get_ref().1.peer_certificates().unwrap_or_default(),
            Self::Tunnel(stream) => stream.get_ref().1.peer_certificates().unwrap_or_default(),
        }
    }

    pub(crate) fn hold(&mut self, lease: Lease) {
        match self {
            Self::Plain(_) => {}
            Self::Tls(stream) => stream.get_mut().0.leases.push(lease),
            Self::Tunnel(stream) => stream.get_mut().0.hold(lease),
        }
    }

    /// Sends a frame with the versions that this program speaks, and one small message.
    pub async fn send_greeting<T: Serialize>(&mut self, message: T) -> io::Result<()> {
        let mut frame = Vec::new();
        Codec::default().writing(Version::FIRST).encode(&[(Versions::OURS, message)], false, &mut frame);
        self.write_all(&frame).await?;
        self.flush().await
    }

    /// Reads what [`Self::send_greeting`] sent, and not a byte more.
    pub async fn receive_greeting<T: DeserializeOwned>(&mut self) -> io::Result<(Versions, T)> {
        let (mut codec, mut frame, mut message) = (Codec::default(), vec![0; HEADER_LEN], None);
        self.read_exact(&mut frame).await?;
        // The header alone shows a peer from before 0.6.0.
        codec.decode(&frame, drop::<T>).map_err(io::Error::other)?;
        let len = u32::from_le_bytes([frame[0], frame[1], frame[2], frame[3]]) as usize;
        if len <= LONGEST_LONE_FRAME {
            frame.resize(HEADER_LEN + len, 0);
            self.read_exact(&mut frame[HEADER_LEN..]).await?;
            codec.decode(&frame, |read| message = Some(read)).map_err(io::Error::other)?;
        }
        message.ok_or_else(|| io::Error::other("the peer's first frame is not a greeting"))
    }
}

macro_rules! forward {
    ($stream:ident.$method:ident($($argument:ident),*)) => {
        match $stream.get_mut() {
            Stream::Plain(inner) => Pin::new(inner).$method($($argument),*),
            Stream::Tls(inner) => Pin::new(inner).$method($($argument),*),
            Stream::Tunnel(inner) => Pin::new(inner).$method($($argument),*),
        }
    };
}

impl AsyncRead for Stream {
    /// A peer that hangs up without TLS's farewell ends the stream as it would a plain one. Every message carries its
    /// length, so one that was cut short is still noticed.
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        forward!(self.poll_read(cx, buf)).map(|read| match read {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(()),
            read => read,
        })
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        forward!(self.poll_write(cx, buf))
    }

    fn poll_write_vectored(self: Pin<&mut Self>, cx: &mut Context<'_>, bufs: &[IoSlice]) -> Poll<io::Result<usize>> {
        forward!(self.poll_write_vectored(cx, bufs))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        forward!(self.poll_flush(cx))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        forward!(self.poll_shutdown(cx))
    }
}
