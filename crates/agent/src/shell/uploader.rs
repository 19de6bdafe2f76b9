//! Uploads span bytes to one store node, and keeps each batch until a node has committed it.

use std::collections::VecDeque;
use std::io;
use std::task::{Context, Poll};

use backtrail_model::{ClusterKey, HostId, Text};
use backtrail_node::{Role, Security, Stream, throttled};
use backtrail_pack::parts::{Batch, Batcher, Placement};
use backtrail_wire::frame::Codec;
use backtrail_wire::upload::{Leaders, Receipt, greeting};
use futures::FutureExt;
use futures::future::BoxFuture;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::pipe::Pipe;

/// Batches leave at least this far apart, unless they are full. An agent that rests between turns sends one in two turns.
const BATCH_MS: u64 = 60;
const FULL_BYTES: usize = 256 << 10;
/// No further records are read from the pool while this much is uncommitted.
const MOST_UNCOMMITTED: usize = 8 << 20;
/// A node that owes a receipt and gives none for this long is left for the next. The time doubles with each node that
/// fails in a row, since sending everything again does not help a store that is slow throughout.
const PATIENCE_MS: u64 = 700;
const MOST_DOUBLINGS: u32 = 3;
/// How long a node that failed is passed over. By then the coordinators have said so too, if they agree.
const SHUN_MS: u64 = 3_000;
const REDIAL_MS: u64 = 100;

enum Connection {
    /// Until this time.
    Waiting(u64),
    Dialling(BoxFuture<'static, io::Result<Stream>>),
    Open(Pipe),
}

pub struct Uploader {
    security: Security,
    key: ClusterKey,
    host: HostId,
    batcher: Batcher,
    /// The addresses of the quick shards' leaders, in this host's order of preference.
    nodes: Vec<Text>,
    /// Each until some time.
    shunned: Vec<(Text, u64)>,
    node: Text,
    connection: Connection,
    uncommitted: VecDeque<Batch>,
    cut_ms: u64,
    /// Since when the node has owed a receipt and given none.
    owed_ms: u64,
    failures: u32,
    /// Batches that the links have yet to be told of.
    pub placed: Vec<(u32, Placement)>,
    pub sent_bytes: u64,
}

impl Uploader {
    pub fn new(security: &Security, key: ClusterKey, host: HostId) -> Self {
        let (batcher, nodes, shunned, node, uncommitted, placed) = Default::default();
        let (security, connection) = (security.clone(), Connection::Waiting(0));
        let (cut_ms, owed_ms, failures, sent_bytes) = Default::default();
        Self {
            security,
            key,
            host,
            batcher,
            nodes,
            shunned,
            node,
            connection,
            uncommitted,
            cut_ms,
            owed_ms,
            failures,
            placed,
            sent_bytes,
        }
    }

    /// Hosts spread over the shards by a hash, so a change in one shard moves only its own.
    pub fn set_leaders(&mut self, leaders: &Leaders) {
        let mut leaders = leaders.to_vec();
        leaders.sort_by_key(|&(shard, _)| xxh3_64_with_seed(&self.host.0.to_le_bytes(), shard.into()));
        self.nodes = leaders.into_iter().map(|(_, address)| address).collect();
    }

    /// `None` until a coordinator has named the store's nodes. Spans go through that coordinator meanwhile.
    pub fn batcher(&mut self) -> Option<&mut Batcher> {
        (!self.nodes.is_empty()).then_some(&mut self.batcher)
    }

    pub fn is_congested(&self) -> bool {
        self.uncommitted.iter().map(|batch| batch.bytes.len()).sum::<usize>() > MOST_UNCOMMITTED
    }

    /// Whether nothing waits for the socket, the dial or room.
    pub fn is_flushed(&self) -> bool {
        let has_pipe = matches!(&self.connection, Connection::Open(pipe) if pipe.flushed);
        self.uncommitted.is_empty() || has_pipe && !self.is_congested()
    }

    fn give_up_ms(&self) -> Option<u64> {
        (!self.uncommitted.is_empty()).then(|| self.owed_ms + (PATIENCE_MS << self.failures.min(MOST_DOUBLINGS)))
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        let cut_ms = (self.batcher.open().1 > 0).then_some(self.cut_ms + BATCH_MS);
        let redial_ms = if let Connection::Waiting(until_ms) = self.connection { Some(until_ms) } else { None };
        [cut_ms, self.give_up_ms(), redial_ms.filter(|_| !self.nodes.is_empty())].into_iter().flatten().min()
    }

    /// Sends the open batch if it is due, and turns to another node if it should.
    pub fn advance(&mut self, now_ms: u64) {
        if self.give_up_ms().is_some_and(|due_ms| now_ms >= due_ms) {
            self.fail(&io::ErrorKind::TimedOut.into(), now_ms);
        }
        self.choose_node(now_ms);
        let len = self.batcher.open().1;
        if len >= FULL_BYTES || len > 0 && now_ms >= self.cut_ms + BATCH_MS {
            let batch = self.batcher.cut();
            self.cut_ms = now_ms;
            self.owed_ms = if self.uncommitted.is_empty() { now_ms } else { self.owed_ms };
            if let Connection::Open(pipe) = &mut self.connection {
                self.sent_bytes += write_batch(&batch, pipe);
            }
            self.uncommitted.push_back(batch);
        }
    }

    fn choose_node(&mut self, now_ms: u64) {
        self.shunned.retain(|&(_, until_ms)| now_ms < until_ms);
        let shunned_until = |node: &&Text| self.shunned.iter().rfind(|(it, _)| it == *node).map(|&(_, until)| until);
        let Some(best) = self.nodes.iter().min_by_key(shunned_until) else { return };
        let is_due = match self.connection {
            Connection::Waiting(until_ms) => now_ms >= until_ms,
            _ => *best != self.node,
        };
        if is_due {
            let (security, address) = (self.security.clone(), best.clone());
            (self.node, self.owed_ms) = (best.clone(), now_ms);
            let dial = async move { security.connect(&address, Role::Store).await };
            self.connection = Connection::Dialling(dial.boxed());
        }
    }

    fn fail(&mut self, error: &io::Error, now_ms: u64) {
        throttled!(warn, store = %self.node, %error, "cannot upload to a store node");
        self.shunned.push((self.node.clone(), now_ms + SHUN_MS));
        self.connection = Connection::Waiting(now_ms + REDIAL_MS * u64::from(self.failures.min(10)));
        (self.failures, self.owed_ms) = (self.failures + 1, now_ms);
    }

    /// Writes and reads what it can without waiting. Returns whether the connection has failed.
    pub fn poll(&mut self, context: &mut Context<'_>, codec: &mut Codec, now_ms: u64) -> bool {
        self.try_poll(context, codec, now_ms).inspect_err(|error| self.fail(error, now_ms)).is_err()
    }

    fn try_poll(&mut self, context: &mut Context<'_>, codec: &mut Codec, now_ms: u64) -> io::Result<()> {
        if let Connection::Dialling(dial) = &mut self.connection
            && let Poll::Ready(stream) = dial.poll_unpin(context)?
        {
            // What is unsent when the agent turns to another node is no longer wanted.
            stream.socket().set_zero_linger()?;
            let mut pipe = Pipe::new(stream);
            pipe.unsent().extend_from_slice(&greeting(self.key));
            self.sent_bytes += self.uncommitted.iter().map(|batch| write_batch(batch, &mut pipe)).sum::<u64>();
            self.connection = Connection::Open(pipe);
        }
        let Connection::Open(pipe) = &mut self.connection else { return Ok(()) };
        let mut is_refused = false;
        pipe.poll(context, codec, &mut 0, |Receipt { batch, start }| {
            let Some(start) = start else { return is_refused = true };
            let place = self.uncommitted.iter().position(|sent| sent.number == batch);
            if let Some(sent) = place.and_then(|place| self.uncommitted.remove(place)) {
                self.placed.push((batch, self.batcher.committed(sent, start)));
                (self.failures, self.owed_ms) = (0, now_ms);
            }
        })?;
        if is_refused { Err(io::Error::other("it leads no shard that takes writes")) } else { Ok(()) }
    }
}

fn write_batch(batch: &Batch, pipe: &mut Pipe) -> u64 {
    let out = pipe.unsent();
    out.extend_from_slice([batch.number, batch.bytes.len() as u32].map(u32::to_le_bytes).as_flattened());
    out.extend_from_slice(&batch.bytes);
    batch.bytes.len() as u64
}
