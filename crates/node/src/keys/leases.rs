//! The open connections, so that those of a peer that is no longer trusted can be ended from outside. Reads and writes
//! check nothing.

use std::collections::HashMap;
use std::net::Shutdown;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::{Arc, Mutex, MutexGuard};

use socket2::SockRef;

use crate::Stream;
use crate::certificates::{Chain, Subject};

/// The certificates of each socket's peer, and of the far end if it carries a tunnel.
type Open = HashMap<RawFd, Vec<Arc<Chain>>>;

#[derive(Clone, Debug, Default)]
pub(super) struct Leases(Arc<Mutex<Open>>);

/// Keeps a socket listed. Its holder must drop it before closing the socket.
pub(crate) struct Lease {
    leases: Leases,
    socket: RawFd,
}

impl Leases {
    fn lock(&self) -> MutexGuard<'_, Open> {
        self.0.lock().expect("no holder panics")
    }

    pub fn grant(&self, stream: &mut Stream) {
        let (socket, chain) = (stream.socket().as_raw_fd(), Arc::new(stream.peer_chain().to_vec()));
        self.lock().entry(socket).or_default().push(chain);
        stream.hold(Lease { leases: self.clone(), socket });
    }

    pub fn peers(&self) -> impl Iterator<Item = Arc<Chain>> + use<> {
        self.lock().clone().into_values().flatten()
    }

    /// It checks each connection, so call it off the runtime's threads.
    pub fn end_untrusted(&self, check: impl Fn(&Chain) -> Result<(), rustls::Error>) {
        let open = self.lock().clone();
        for (&socket, chain) in open.iter().flat_map(|(socket, chains)| chains.iter().map(move |it| (socket, it))) {
            if let Err(error) = check(chain) {
                self.end(socket, chain);
                let peer = chain.first().and_then(Subject::of).map(|it| format!("{} {}", it.role, it.name));
                crate::throttled!(warn, peer, %error, "ended a link whose certificate is no longer trusted");
            }
        }
    }

    fn end(&self, socket: RawFd, chain: &Arc<Chain>) {
        let open = self.lock();
        // The number may have passed to another connection.
        if open.get(&socket).is_some_and(|chains| chains.iter().any(|held| Arc::ptr_eq(held, chain))) {
            #[allow(unsafe_code)]
            // SAFETY: a socket is closed only after its lease has taken it off the list, which is locked here.
            let socket = unsafe { BorrowedFd::borrow_raw(socket) };
            SockRef::from(&socket).shutdown(Shutdown::Both).ok();
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.leases.lock().remove(&self.socket);
    }
}

impl std::fmt::Debug for Lease {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Lease").finish_non_exhaustive()
    }
}
