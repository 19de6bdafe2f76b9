//! Takes agents' uploads, and commits those of many agents as one entry of a shard that this node leads.
//!
//! The connections have a thread of their own, which rests before it waits for them. It then wakes once for many
//! uploads, and Raft's threads wake only once for each entry.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use backtrail_api::Unavailable;
use backtrail_node::{Stream, throttled};
use backtrail_pack::parts::Start;
use backtrail_wire::frame::Codec;
use backtrail_wire::upload::{MAX_BATCH_BYTES, Receipt};
use bytes::{BufMut, Bytes};
use rand::seq::IndexedRandom;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::Context;
use crate::placement::quick_shards;
use crate::raft::Group;
use crate::unavailable;

const REST: Duration = Duration::from_millis(5);
/// Entries are at least this far apart, unless they are full.
const PERIOD: Duration = Duration::from_millis(50);
const FULL_BYTES: usize = 2 << 20;
/// No connection is read while this much is uncommitted.
const MOST_UNCOMMITTED: usize = 2 * MAX_BATCH_BYTES;

struct Upload {
    batch: u32,
    bytes: Vec<u8>,
    receipts: mpsc::UnboundedSender<Receipt>,
    _room: OwnedSemaphorePermit,
}

#[derive(Clone)]
pub struct Uploads {
    thread: Handle,
    queue: mpsc::UnboundedSender<Upload>,
    room: Arc<Semaphore>,
}

impl Uploads {
    pub fn start(context: Arc<Context>, stop: CancellationToken) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().on_thread_park(|| std::thread::sleep(REST)).build()?;
        let ((queue, uploads), thread) = (mpsc::unbounded_channel(), runtime.handle().clone());
        let work = stop.run_until_cancelled_owned(gather(uploads, context, Handle::current()));
        std::thread::Builder::new().name("uploads".into()).spawn(move || runtime.block_on(work))?;
        Ok(Self { thread, queue, room: Semaphore::new(MOST_UNCOMMITTED).into() })
    }

    /// Serves a connection whose greeting has been read.
    pub async fn serve(self, mut stream: Stream) -> io::Result<()> {
        let thread = self.thread.clone();
        let serving = async move {
            stream.move_here()?;
            let ((input, output), (sender, receipts)) = (tokio::io::split(stream), mpsc::unbounded_channel());
            tokio::select! {
                result = self.read(input, sender) => result,
                result = write_receipts(output, receipts) => result,
            }
        };
        AbortOnDropHandle::new(thread.spawn(serving)).await?
    }

    async fn read(
        &self,
        mut input: impl AsyncRead + Unpin,
        receipts: mpsc::UnboundedSender<Receipt>,
    ) -> io::Result<()> {
        loop {
            let header = input.read_u64_le().await?;
            let (batch, len) = (header as u32, (header >> 32) as usize);
            if !(1..=MAX_BATCH_BYTES).contains(&len) {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "an upload is empty or over the limit"));
            }
            let room = self.room.clone().acquire_many_owned(len as u32).await.map_err(io::Error::other)?;
            let mut bytes = Vec::with_capacity(len).limit(len);
            while bytes.has_remaining_mut() {
                if input.read_buf(&mut bytes).await? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            self.queue.send(Upload { batch, bytes: bytes.into_inner(), receipts: receipts.clone(), _room: room }).ok();
        }
    }
}

async fn write_receipts(
    mut output: impl AsyncWrite + Unpin,
    mut receipts: mpsc::UnboundedReceiver<Receipt>,
) -> io::Result<()> {
    let (mut codec, mut ready, mut frame) = (Codec::default(), Vec::new(), Vec::new());
    while receipts.recv_many(&mut ready, 256).await > 0 {
        codec.encode(&ready, false, &mut frame);
        output.write_all(&frame).await?;
        output.flush().await?;
        ready.clear();
        frame.clear();
    }
    Ok(())
}

async fn gather(mut queue: mpsc::UnboundedReceiver<Upload>, context: Arc<Context>, raft: Handle) {
    let mut due = Instant::now();
    while let Some(first) = queue.recv().await {
        let (mut len, mut uploads) = (first.bytes.len(), vec![first]);
        while len < FULL_BYTES
            && let Ok(Some(upload)) = timeout_at(due, queue.recv()).await
        {
            len += upload.bytes.len();
            uploads.push(upload);
        }
        due = Instant::now() + PERIOD;
        let mut entry = crate::disk::pack_buffer(len);
        let start = entry.len();
        uploads.iter().for_each(|upload| entry.extend_from_slice(&upload.bytes));
        let committing = raft.spawn(commit(context.clone(), Bytes::from(entry).slice(start..)));
        tokio::spawn(async move {
            let committed = committing.await.map_err(unavailable).flatten();
            let committed = committed.inspect_err(|error| throttled!(warn, %error, "refused agents' uploads")).ok();
            let mut offset = 0;
            for Upload { batch, bytes, receipts, .. } in uploads {
                let start = committed.map(|(shard, position)| Start { shard, position, offset });
                receipts.send(Receipt { batch, start }).ok();
                offset += bytes.len() as u32;
            }
        });
    }
}

/// To one of the quick shards that this node leads, or else to any that it leads.
async fn commit(context: Arc<Context>, entry: Bytes) -> Result<(Group, u64), Unavailable> {
    let (shards, quick) = (context.layout()?.shards(), quick_shards(&context.view));
    let mut led = context.replicas();
    led.retain(|replica| replica.group < shards && replica.leadership().is_ok());
    if led.iter().any(|replica| quick.contains(&replica.group)) {
        led.retain(|replica| quick.contains(&replica.group));
    }
    let replica = led.choose(&mut rand::rng()).ok_or_else(|| unavailable("this node leads no shard"))?;
    Ok((replica.group, replica.write_parts(entry).await?))
}
