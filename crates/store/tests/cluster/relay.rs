//! The way to a store node, which a test can cut, lengthen or make stick.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::WriteHalf;
use tokio::sync::watch;
use tokio::time::sleep;

const STICKS_AFTER: u64 = 100_000;
const DETOUR: Duration = Duration::from_millis(200);

/// What happens to the bytes that others send on the connections that they opened to a node.
#[derive(Default)]
pub struct Faults {
    /// They take `DETOUR` longer.
    pub is_far: AtomicBool,
    /// How many have taken the detour.
    pub far_bytes: AtomicUsize,
    /// Packs wait until this is cleared, so the node lags by more than any load could explain.
    pub holds_packs: AtomicBool,
    /// A connection that brings a pack passes nothing more, unless one of these other nodes has had a pack.
    pub takes_packs_only_from: Mutex<Vec<Arc<Faults>>>,
    /// How many pieces with a pack have come.
    pub packs: AtomicUsize,
    /// Reads by ID that a slow node passes on wait until this is cleared.
    pub holds_reads: AtomicBool,
    /// Pieces with these bytes take a second longer, as some calls do where a node is short of CPU.
    pub delays_pieces_with: OnceLock<Vec<u8>>,
    /// Pieces with these bytes wait until this is cleared.
    pub holds_pieces_with: Mutex<Option<Vec<u8>>>,
    /// Some such piece has come.
    pub has_held: AtomicBool,
    /// Each of the next this many connections to bring `STICKS_AFTER` more bytes then passes nothing more.
    pub sticky_connections: AtomicUsize,
    /// New connections go there instead, as by a name that is out of date.
    pub leads_to: Mutex<Option<SocketAddr>>,
    /// How many connections went there.
    pub misled: AtomicUsize,
}

pub fn has_pack(bytes: &[u8]) -> bool {
    bytes.windows(3).any(|magic| magic == b"BTP")
}

pub async fn relay(from: SocketAddr, to: SocketAddr, cut: watch::Receiver<bool>, faults: Arc<Faults>) {
    let listener = tokio::net::TcpListener::bind(from).await.unwrap();
    loop {
        let (mut near, mut cut, faults) = (listener.accept().await.unwrap().0, cut.clone(), faults.clone());
        tokio::spawn(async move {
            let elsewhere = *faults.leads_to.lock().unwrap();
            let mut far = tokio::net::TcpStream::connect(elsewhere.unwrap_or(to)).await.ok()?;
            faults.misled.fetch_add(elsewhere.is_some().into(), Relaxed);
            near.set_nodelay(true).and(far.set_nodelay(true)).ok()?;
            let ((mut from_near, mut to_near), (mut from_far, mut to_far)) = (near.split(), far.split());
            let inward = async {
                loop {
                    carry((&mut from_near).take(STICKS_AFTER), &mut to_far, &faults).await?;
                    if from_near.peek(&mut [0]).await? == 0 {
                        return std::io::Result::Ok(());
                    }
                    if faults.sticky_connections.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok() {
                        std::future::pending::<()>().await;
                    }
                }
            };
            let outward = tokio::io::copy(&mut from_far, &mut to_near);
            let mut copying = futures::future::select(Box::pin(inward), Box::pin(outward));
            loop {
                cut.wait_for(|is_cut| !is_cut).await.ok()?;
                tokio::select! {
                    _ = &mut copying => return Some(()),
                    _ = cut.changed() => {}
                }
            }
        });
    }
}

async fn carry(mut from: impl AsyncRead + Unpin, to: &mut WriteHalf<'_>, faults: &Faults) -> std::io::Result<()> {
    let mut bytes = Vec::with_capacity(64 << 10);
    while from.read_buf(&mut bytes).await? > 0 {
        if faults.is_far.load(Relaxed) {
            faults.far_bytes.fetch_add(bytes.len(), Relaxed);
            sleep(DETOUR).await;
        }
        if has_pack(&bytes) {
            faults.packs.fetch_add(1, Relaxed);
            let relays = faults.takes_packs_only_from.lock().unwrap().clone();
            if !relays.is_empty() && relays.iter().all(|relay| relay.packs.load(Relaxed) == 0) {
                std::future::pending::<()>().await;
            }
        }
        if faults.delays_pieces_with.get().is_some_and(|mark| bytes.windows(mark.len()).any(|part| part == mark)) {
            sleep(Duration::from_secs(1)).await;
        }
        let has_mark = |mark: &Vec<u8>| bytes.windows(mark.len()).any(|part| part == mark);
        while faults.holds_pieces_with.lock().unwrap().as_ref().is_some_and(has_mark) {
            faults.has_held.store(true, Relaxed);
            sleep(DETOUR).await;
        }
        let has_read = || bytes.windows(8).any(|path| path == b"/traces/");
        while faults.holds_packs.load(Relaxed) && has_pack(&bytes) || faults.holds_reads.load(Relaxed) && has_read() {
            sleep(DETOUR).await;
        }
        to.write_all(&bytes).await?;
        bytes.clear();
    }
    Ok(())
}
