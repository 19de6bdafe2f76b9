//! Evidence that a client has left. A request's future is dropped in the same way whichever side ends its connection.

use std::cell::Cell;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use pin_project_lite::pin_project;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task;

thread_local! {
    /// The last task on this thread whose connection its client ended. An HTTP/1 server then drops the request in the same poll.
    static LEFT: Cell<Option<task::Id>> = const { Cell::new(None) };
}

/// Whether the client of the request that this task serves was seen to leave.
pub fn has_client_left() -> bool {
    task::try_id().is_some_and(|task| LEFT.get() == Some(task))
}

pin_project! {
    /// A listener or a connection that shows the [server layer](super::ServerLayer) when an HTTP/1 client leaves.
    ///
    /// A request that is dropped with no such evidence fires `aborted`.
    ///
    /// ```no_run
    /// # async fn serve(app: axum::Router) -> std::io::Result<()> {
    /// use backtrail_sdk::tower::Watched;
    ///
    /// let listener = tokio::net::TcpListener::bind("127.0.0.1:8080").await?;
    /// axum::serve(Watched::new(listener), app).await
    /// # }
    /// ```
    #[derive(Debug)]
    pub struct Watched<T> {
        #[pin]
        inner: T,
    }
}

impl<T> Watched<T> {
    pub fn new(inner: T) -> Self {
        Self { inner }
    }

    pub fn get_ref(&self) -> &T {
        &self.inner
    }
}

fn note_error<T>(polled: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
    use ErrorKind::{BrokenPipe, ConnectionAborted, ConnectionReset, UnexpectedEof};
    if let Poll::Ready(Err(error)) = &polled
        && matches!(error.kind(), BrokenPipe | ConnectionAborted | ConnectionReset | UnexpectedEof)
    {
        LEFT.set(task::try_id());
    }
    polled
}

impl<T: AsyncRead> AsyncRead for Watched<T> {
    fn poll_read(self: Pin<&mut Self>, task: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        let polled = self.project().inner.poll_read(task, buffer);
        if matches!(polled, Poll::Ready(Ok(()))) && room > 0 && buffer.remaining() == room {
            LEFT.set(task::try_id());
        }
        note_error(polled)
    }
}

impl<T: AsyncWrite> AsyncWrite for Watched<T> {
    fn poll_write(self: Pin<&mut Self>, task: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        note_error(self.project().inner.poll_write(task, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        task: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        note_error(self.project().inner.poll_write_vectored(task, parts))
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        note_error(self.project().inner.poll_flush(task))
    }

    fn poll_shutdown(self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.project().inner.poll_shutdown(task)
    }
}

#[cfg(feature = "axum")]
impl<L: axum::serve::Listener> axum::serve::Listener for Watched<L> {
    type Io = Watched<L::Io>;
    type Addr = L::Addr;

    async fn accept(&mut self) -> (Self::Io, Self::Addr) {
        let (connection, address) = self.inner.accept().await;
        (Watched::new(connection), address)
    }

    fn local_addr(&self) -> io::Result<Self::Addr> {
        self.inner.local_addr()
    }
}
