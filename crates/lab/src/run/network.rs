//! A network between the nodes of one machine, which can be cut, narrowed or made lossy without privileges.
//!
//! Each coordinator and store node listens at a hidden address, and a relay takes the one that others know. The relay
//! asks the kernel which process dialled it, so a node's conditions apply to the links that it makes as well as to those
//! that it accepts. HTTP is not relayed.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use crate::usage::sockets;

const CHUNK_BYTES: usize = 64 << 10;
/// Links take turns on a narrow interface with so many bytes each, so that a busy link does not starve a quiet one.
const NARROW_CHUNK_BYTES: usize = 4 << 10;
/// The kernel would let a relay's buffer grow to megabytes, which would hide a narrow link from the sender.
const RECEIVE_BUFFER_BYTES: u32 = 128 << 10;
const CHUNKS_IN_FLIGHT: usize = 1024;
/// Timers are only good to a millisecond, so an interface may run this far ahead of its rate.
const BURST: Duration = Duration::from_millis(5);
/// The same for one that must carry its whole rate, though the relay is woken late on a busy machine.
const LONG_BURST: Duration = Duration::from_millis(20);
/// All that it sends shares one queue, which holds this much. So packs delay the small frames behind them.
const SHARED_QUEUE: Duration = Duration::from_millis(40);

/// What a node's interface does to its traffic, in each direction.
#[derive(Clone, Debug, Default)]
pub struct Conditions {
    /// The nodes that it cannot reach. Their bytes wait, and none is lost, as TCP would have it.
    pub cut_from: Vec<String>,
    pub bytes_per_s: Option<f64>,
    /// In place of that, a limit on what it sends alone.
    pub sent_per_s: Option<f64>,
    pub one_way: Duration,
    /// The share of chunks that come two round trips late and hold up those behind them, as a lost packet does.
    pub loss: f64,
}

impl Conditions {
    /// Its bytes a second in one direction, how far it may run ahead of them, and the length of its queue.
    fn limit(&self, direction: usize) -> Option<(f64, Duration, Duration)> {
        let sent = self.sent_per_s.filter(|_| direction == SENT).map(|rate| (rate, LONG_BURST, SHARED_QUEUE));
        sent.or(self.bytes_per_s.map(|rate| (rate, BURST, Duration::ZERO)))
    }
}

/// One node's connection to the network. Arrays are for what it sends and what it receives.
#[derive(Debug)]
pub struct Interface {
    pub pid: AtomicU32,
    pub conditions: watch::Sender<Conditions>,
    bytes: [AtomicU64; 2],
    busy_until: [Mutex<Instant>; 2],
}

const SENT: usize = 0;
const RECEIVED: usize = 1;

impl Interface {
    fn new(pid: u32) -> Self {
        let busy_until = [Instant::now(); 2].map(Mutex::new);
        Self { pid: pid.into(), conditions: watch::Sender::default(), bytes: Default::default(), busy_until }
    }

    /// So far, in its busier direction.
    pub fn bytes(&self) -> u64 {
        self.bytes[SENT].load(Relaxed).max(self.bytes[RECEIVED].load(Relaxed))
    }

    pub fn sent(&self) -> u64 {
        self.bytes[SENT].load(Relaxed)
    }

    /// Waits until the interface has taken a chunk, and returns its further time on the way.
    async fn pass(&self, direction: usize, len: usize, peer: &str) -> Duration {
        let mut conditions = self.conditions.subscribe();
        conditions.wait_for(|now| !now.cut_from.iter().any(|name| name == peer)).await.ok();
        let Conditions { one_way, loss, .. } = *conditions.borrow();
        let limit = conditions.borrow().limit(direction);
        self.bytes[direction].fetch_add(len as u64, Relaxed);
        let mut queued = Duration::ZERO;
        if let Some((rate, burst, queue)) = limit {
            let passed = {
                let mut busy_until = self.busy_until[direction].lock().unwrap_or_else(PoisonError::into_inner);
                *busy_until = (*busy_until).max(Instant::now()) + Duration::from_secs_f64(len as f64 / rate);
                *busy_until - burst
            };
            wait_until(passed - queue).await;
            queued = passed.saturating_duration_since(Instant::now());
        }
        queued + one_way * if rand::random_bool(loss) { 5 } else { 1 }
    }

    fn holds(&self, socket: &str) -> bool {
        let files = std::fs::read_dir(format!("/proc/{}/fd", self.pid.load(Relaxed))).into_iter().flatten().flatten();
        files.filter_map(|file| std::fs::read_link(file.path()).ok()).any(|target| target.as_os_str() == socket)
    }
}

/// A timer would round a time that has passed up to the next millisecond.
async fn wait_until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

/// The interfaces of the nodes that a scenario strikes, by name. Other nodes' traffic passes freely.
#[derive(Clone, Debug, Default)]
pub struct Network(Arc<HashMap<String, Interface>>);

impl Network {
    pub fn new(nodes: impl IntoIterator<Item = (String, u32)>) -> Self {
        Self(Arc::new(nodes.into_iter().map(|(name, pid)| (name, Interface::new(pid))).collect()))
    }

    pub fn interface(&self, name: &str) -> Option<&Interface> {
        self.0.get(name)
    }

    /// Takes the `public` address of the node that now listens at `hidden`.
    pub fn relay(&self, name: &str, public: &str, hidden: &str) -> Result<()> {
        let socket = socket()?;
        socket.set_reuseaddr(true)?;
        socket.bind(public.parse()?)?;
        let (listener, network, name, hidden) =
            (socket.listen(4096)?, self.clone(), name.to_owned(), hidden.to_owned());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(network.clone().link(stream, name.clone(), hidden.clone()));
            }
        });
        Ok(())
    }

    async fn link(self, mut near: TcpStream, callee: String, hidden: String) -> Result<()> {
        let mut far = socket()?.connect(hidden.parse()?).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let (network, from, to) = (self.clone(), near.peer_addr()?, near.local_addr()?);
        let find_caller = move || {
            let socket = format!("socket:[{}]", sockets::inode(from, to)?);
            anyhow::Ok(network.0.iter().find(|(_, interface)| interface.holds(&socket)).map(|(name, _)| name.clone()))
        };
        let caller = tokio::task::spawn_blocking(find_caller).await??.unwrap_or_default();
        if caller == callee || !self.0.contains_key(&caller) && !self.0.contains_key(&callee) {
            tokio::io::copy_bidirectional_with_sizes(&mut near, &mut far, CHUNK_BYTES, CHUNK_BYTES).await?;
            return Ok(());
        }
        let ((from_caller, to_caller), (from_callee, to_callee)) = (near.split(), far.split());
        tokio::try_join!(
            self.pump(&caller, &callee, from_caller, to_callee),
            self.pump(&callee, &caller, from_callee, to_caller)
        )?;
        Ok(())
    }

    async fn pump(&self, source: &str, sink: &str, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> Result<()> {
        let ends = [(source, SENT, sink), (sink, RECEIVED, source)];
        let ends = Vec::from_iter(ends.iter().filter_map(|&(own, way, peer)| Some((self.0.get(own)?, way, peer))));
        let (flight, mut landing) = mpsc::channel::<(Instant, Vec<u8>)>(CHUNKS_IN_FLIGHT);
        let read = async move {
            let mut buffer = vec![0; CHUNK_BYTES];
            loop {
                let is_narrow = ends.iter().any(|(end, way, _)| end.conditions.borrow().limit(*way).is_some());
                let len = from.read(&mut buffer[..if is_narrow { NARROW_CHUNK_BYTES } else { CHUNK_BYTES }]).await?;
                let mut delay = Duration::ZERO;
                for (end, direction, peer) in &ends {
                    delay += end.pass(*direction, len, peer).await;
                }
                if len == 0 {
                    return anyhow::Ok(());
                }
                flight.send((Instant::now() + delay, buffer[..len].to_vec())).await?;
            }
        };
        let write = async {
            while let Some((due, chunk)) = landing.recv().await {
                wait_until(due).await;
                to.write_all(&chunk).await?;
            }
            Ok(to.shutdown().await?)
        };
        tokio::try_join!(read, write).map(drop)
    }
}

fn socket() -> Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::cluster::free_address;

    /// The least time that `len` bytes take from this process, which dials, to a listener.
    async fn crossing(conditions: Conditions, len: usize) -> Option<Duration> {
        let (listener, public) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), free_address().unwrap());
        let network = Network::new([("caller".into(), std::process::id())]);
        let patience = Duration::from_millis(if conditions.cut_from.is_empty() { 60_000 } else { 300 });
        network.interface("caller").unwrap().conditions.send_replace(conditions);
        network.relay("callee", &public, &listener.local_addr().unwrap().to_string()).unwrap();
        let (start, mut near) = (Instant::now(), TcpStream::connect(public).await.unwrap());
        let (sent, mut received) = (vec![7; len], vec![0; len]);
        let mut far = listener.accept().await.unwrap().0;
        let both = async { tokio::try_join!(near.write_all(&sent), far.read_exact(&mut received)).unwrap() };
        tokio::time::timeout(patience, both).await.ok()?;
        assert_eq!(received, sent);
        Some(start.elapsed())
    }

    #[tokio::test]
    async fn a_caller_s_conditions_hold_up_the_links_that_it_makes() {
        let (free, ms) = (Conditions::default, Duration::from_millis);
        assert!(crossing(Conditions { bytes_per_s: Some(1e6), ..free() }, 300_000).await >= Some(ms(290)));
        assert!(crossing(Conditions { sent_per_s: Some(1e6), ..free() }, 300_000).await >= Some(ms(275)));
        assert!(crossing(Conditions { one_way: ms(40), loss: 1.0, ..free() }, 10).await >= Some(ms(200)));
        assert_eq!(crossing(Conditions { cut_from: vec!["callee".into()], ..free() }, 10).await, None);
    }
}
