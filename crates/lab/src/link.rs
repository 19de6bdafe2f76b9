//! The connections between the lab's own processes. They carry load and records, and nothing that is run.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::cluster::Death;
use crate::player::Message;
use crate::truth::Facts;
use crate::usage::Usage;

const VERSION: u32 = 3;
const MAX_FRAME: usize = 256 << 20;
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
const REDIAL: Duration = Duration::from_millis(100);
/// For each peer. Past it packets are dropped: a call then times out, and a missing report shows in the sequence.
const QUEUE: usize = 1 << 16;

/// What one lab process tells the checker, several times a second even if it has nothing to say.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bulletin {
    pub machine: u32,
    /// From zero in each life of the process.
    pub sequence: u64,
    pub sent_ms: u32,
    pub facts: Vec<Facts>,
    pub usage: Vec<Usage>,
    pub deaths: Vec<Death>,
    pub is_last: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Packet {
    Load(Message),
    Bulletin(Bulletin),
}

type Connection = Framed<TcpStream, LengthDelimitedCodec>;

fn framed(stream: TcpStream) -> Connection {
    stream.set_nodelay(true).ok();
    Framed::with_capacity(stream, LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME).new_codec(), 2048)
}

/// A connection's first frame. `run` is a digest of the run's plan, so processes with other flags are turned away.
fn greeting(run: u64) -> Bytes {
    format!("backtrail-lab {VERSION} {run:016x}").into()
}

/// Hands every packet that arrives to `deliver`, for as long as the runtime lives.
pub fn listen(listener: TcpListener, run: u64, deliver: impl Fn(Packet) + Send + Sync + 'static) {
    let deliver = Arc::new(deliver);
    tokio::spawn(async move {
        loop {
            let Ok((stream, peer)) = listener.accept().await else {
                tokio::time::sleep(REDIAL).await;
                continue;
            };
            let deliver = deliver.clone();
            tokio::spawn(async move {
                if let Err(error) = serve(framed(stream), run, &*deliver).await {
                    eprintln!("{peer}: {error:#}");
                }
            });
        }
    });
}

async fn serve(mut connection: Connection, run: u64, deliver: &impl Fn(Packet)) -> Result<()> {
    let Some(Ok(first)) = connection.next().await else { return Ok(()) };
    ensure!(first == greeting(run), "its flags describe another run");
    while let Some(Ok(frame)) = connection.next().await {
        deliver(postcard::from_bytes(&frame)?);
    }
    Ok(())
}

/// Sends to the other lab processes of a run, from any thread. Each is dialled when it is first needed.
#[derive(Clone)]
pub struct Links {
    addresses: Arc<[String]>,
    run: u64,
    /// After a write, the next waits this long and takes all that has gathered.
    pause: Duration,
    runtime: tokio::runtime::Handle,
    queues: Arc<Mutex<HashMap<u32, mpsc::Sender<Packet>>>>,
}

impl Links {
    pub fn new(addresses: &[String], run: u64, pause: Duration) -> Self {
        Self {
            addresses: addresses.into(),
            run,
            pause,
            runtime: tokio::runtime::Handle::current(),
            queues: Arc::default(),
        }
    }

    fn queue(&self, machine: u32) -> mpsc::Sender<Packet> {
        let mut queues = self.queues.lock().unwrap_or_else(PoisonError::into_inner);
        let dial = || {
            let (queue, packets) = mpsc::channel(QUEUE);
            self.runtime.spawn(carry(self.addresses[machine as usize].clone(), self.run, self.pause, packets));
            queue
        };
        queues.entry(machine).or_insert_with(dial).clone()
    }

    /// Dials ahead of need.
    pub fn open(&self, machine: u32) {
        self.queue(machine);
    }

    pub fn send(&self, machine: u32, packet: Packet) {
        self.queue(machine).try_send(packet).ok();
    }
}

async fn carry(address: String, run: u64, pause: Duration, mut packets: mpsc::Receiver<Packet>) {
    let mut batch = Vec::new();
    let mut session = async || {
        let mut connection = framed(tokio::time::timeout(DIAL_TIMEOUT, TcpStream::connect(&address)).await??);
        connection.set_backpressure_boundary(64 << 10);
        connection.send(greeting(run)).await?;
        while packets.recv_many(&mut batch, QUEUE).await > 0 {
            for packet in batch.drain(..) {
                connection.feed(Bytes::from(postcard::to_stdvec(&packet)?)).await?;
            }
            SinkExt::<Bytes>::flush(&mut connection).await?;
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
        }
        anyhow::Ok(())
    };
    while session().await.is_err() {
        tokio::time::sleep(REDIAL).await;
    }
}
