//! Calls between nodes: many at a time on one connection, with packs passed beside the message and never copied.
//!
//! ```text
//! greeting  "BTS", newest version: u8, the cluster key's check: u64 LE,
//!           oldest version: u8                                         from each side
//! address   length: u16 LE, the node's advertised address              from the node that is called
//! purpose   1 if the calls are readers', and otherwise 0: u8           from the caller
//! frame     call: u64 LE, parts: u32 LE, each part's length: u32 LE, the parts
//! ```
//!
//! A call's first part is the caller's cluster ID, if it has one, and its second is the request. An answer's first part is
//! the result. These are [`tagged`].

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use backtrail_model::ClusterKey;
use backtrail_model::Unavailable;
use backtrail_model::version::{Version, Versions};
use backtrail_node::{Role, Security, Stream};
use backtrail_wire::tagged;
use bytes::{BufMut, Bytes};
use foldhash::HashMap;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::addressee::Addressee;
use crate::cluster_id::ClusterId;
use crate::low_water::LowWater;
use crate::unavailable;

pub const MAX_FRAME: usize = 256 << 20;
const MAX_PARTS: usize = 4096;
/// A connection is not read while this many of its calls are being answered, and a caller waits while this many of
/// its frames are unsent.
const MAX_CALLS: usize = 1024;
/// Further answers keep their calls' places, so a caller that reads slowly soon starts no more.
const MAX_QUEUED_ANSWERS: usize = 32;
const BUFFER: usize = 32 << 10;
const GREETING_PATIENCE: Duration = Duration::from_secs(10);

/// A request or its result, and then any packs that go with it.
#[derive(Clone, Debug)]
pub struct Message(Vec<Bytes>);

impl Message {
    pub fn new<T: Serialize>(value: &T, packs: impl IntoIterator<Item = Bytes>) -> Self {
        Self([tagged::encode(value).into()].into_iter().chain(packs).collect())
    }

    pub fn answer<T: Serialize>(value: T, packs: impl IntoIterator<Item = Bytes>) -> Self {
        Self::new(&Ok::<T, Unavailable>(value), packs)
    }

    pub fn from_parts(parts: Vec<Bytes>) -> Result<Self, Unavailable> {
        if parts.is_empty() { Err(unavailable("a message is empty")) } else { Ok(Self(parts)) }
    }

    pub fn into_parts(self) -> Vec<Bytes> {
        self.0
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }

    pub fn open<T: DeserializeOwned>(mut self) -> Result<(T, Vec<Bytes>), Unavailable> {
        let value = tagged::decode(&self.0.remove(0)).map_err(unavailable)?;
        Ok((value, self.0))
    }
}

/// What the node at `address` answered.
pub fn outcome<T: DeserializeOwned>(
    address: &str,
    answer: io::Result<Message>,
) -> Result<(T, Vec<Bytes>), Unavailable> {
    let answer = answer.map_err(|error| unavailable(format!("store node {address}: {error}")))?;
    let (result, packs) = answer.open::<Result<T, Unavailable>>()?;
    Ok((result?, packs))
}

/// Makes the buffer for a part of this length, which is read in after what the buffer holds.
pub type Allocator = fn(usize) -> Vec<u8>;

/// It keeps `awaited` at no more than the bytes that it still needs.
async fn read_frame(
    input: &mut (impl AsyncRead + Unpin),
    allocate: Allocator,
    awaited: &AtomicUsize,
) -> io::Result<(u64, Message)> {
    let too_large = || io::Error::new(ErrorKind::InvalidData, "a frame is over the limit");
    let (call, count) = (input.read_u64_le().await?, input.read_u32_le().await? as usize);
    let mut lens = (1..=MAX_PARTS).contains(&count).then(|| vec![0; count]).ok_or_else(too_large)?;
    for len in &mut lens {
        *len = input.read_u32_le().await? as usize;
    }
    if lens.iter().sum::<usize>() > MAX_FRAME {
        return Err(too_large());
    }
    let mut parts = Vec::with_capacity(count);
    for len in lens {
        let buffer = allocate(len);
        let (start, mut part) = (buffer.len(), buffer.limit(len));
        while part.has_remaining_mut() {
            awaited.store(part.remaining_mut(), Relaxed);
            if input.read_buf(&mut part).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        parts.push(Bytes::from(part.into_inner()).slice(start..));
    }
    awaited.store(0, Relaxed);
    Ok((call, Message(parts)))
}

/// Writes the frames that are still wanted when their turn comes.
async fn write_frames(
    output: impl AsyncWrite + Unpin,
    mut frames: mpsc::Receiver<(u64, Message)>,
    is_wanted: impl Fn(u64) -> bool,
) -> io::Result<()> {
    let mut output = BufWriter::with_capacity(BUFFER, output);
    while let Some((call, Message(parts))) = frames.recv().await {
        if is_wanted(call) {
            output.write_u64_le(call).await?;
            for len in [parts.len()].into_iter().chain(parts.iter().map(Bytes::len)) {
                output.write_u32_le(len as u32).await?;
            }
            for part in &parts {
                output.write_all(part).await?;
            }
        }
        if frames.is_empty() {
            output.flush().await?;
        }
    }
    Ok(())
}

async fn greet(stream: &mut Stream, key: ClusterKey) -> io::Result<()> {
    let (ours, own_check) = (Versions::OURS, key.check().to_le_bytes());
    stream.write_all(&[&b"BTS"[..], &[ours.newest.0], &own_check, &[ours.oldest.0]].concat()).await?;
    stream.flush().await?;
    let mut theirs = [0; 12];
    timeout(GREETING_PATIENCE, stream.read_exact(&mut theirs)).await??;
    let problem = match theirs {
        [b'B', b'T', b'S', newest, check @ ..] => {
            // Releases before 0.6.0 speak one version, and their greeting ends here.
            let has_range = Version(newest) >= Version::FIRST;
            let oldest = if has_range { timeout(GREETING_PATIENCE, stream.read_u8()).await?? } else { newest };
            match ours.agree(Versions { oldest: Version(oldest), newest: Version(newest) }) {
                Ok(_) if check == own_check => return Ok(()),
                Ok(_) => "the peer has another --cluster-key".into(),
                Err(too_far_apart) => too_far_apart.to_string(),
            }
        }
        _ => "the peer does not speak the store's protocol".into(),
    };
    Err(io::Error::new(ErrorKind::InvalidData, problem))
}

async fn read_address(input: &mut (impl AsyncRead + Unpin)) -> io::Result<String> {
    let mut address = vec![0; input.read_u16_le().await?.into()];
    input.read_exact(&mut address).await?;
    String::from_utf8(address).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}

/// Answers a connection's calls, on the threads of `readers` if that is its purpose. `answer` gets the caller's cluster too.
pub async fn serve<F>(
    mut stream: Stream,
    key: ClusterKey,
    own_address: &str,
    readers: &Handle,
    allocate: Allocator,
    answer: impl Fn(Message, Option<ClusterId>) -> F + Send + Sync + 'static,
) -> io::Result<()>
where
    F: Future<Output = Result<Message, Unavailable>> + Send + 'static,
{
    greet(&mut stream, key).await?;
    stream.write_all(&[&(own_address.len() as u16).to_le_bytes(), own_address.as_bytes()].concat()).await?;
    stream.flush().await?;
    let is_for_readers = timeout(GREETING_PATIENCE, stream.read_u8()).await?? == 1;
    let answering = answer_calls(stream, allocate, answer);
    if is_for_readers { AbortOnDropHandle::new(readers.spawn(answering)).await? } else { answering.await }
}

/// Each call has its own task, which runs to its end even if the connection breaks.
async fn answer_calls<F>(
    stream: Stream,
    allocate: Allocator,
    answer: impl Fn(Message, Option<ClusterId>) -> F,
) -> io::Result<()>
where
    F: Future<Output = Result<Message, Unavailable>> + Send + 'static,
{
    let awaited = AtomicUsize::new(0);
    let (input, output) = tokio::io::split(LowWater::new(stream, &awaited));
    let (answers, frames) = mpsc::channel(MAX_QUEUED_ANSWERS);
    let read = async {
        let (mut input, places) = (BufReader::with_capacity(BUFFER, input), Arc::new(Semaphore::new(MAX_CALLS)));
        loop {
            let place = places.clone().acquire_owned().await;
            let (call, request) = read_frame(&mut input, allocate, &awaited).await?;
            let opened = request.open().and_then(|(cluster, parts)| Ok((Message::from_parts(parts)?, cluster)));
            let (request, cluster) = opened.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
            let (answering, answers) = (answer(request, cluster), answers.clone());
            tokio::spawn(async move {
                let message = answering.await.unwrap_or_else(|error| Message::new(&Err::<(), _>(error), []));
                answers.send((call, message)).await.ok();
                drop(place);
            });
        }
    };
    tokio::select! {
        result = read => result,
        result = write_frames(output, frames, |_| true) => result,
    }
}

#[derive(Clone, Debug)]
pub struct Dialer {
    security: Security,
    key: ClusterKey,
    /// Goes with each call. Clones share it.
    pub cluster: Arc<Mutex<Option<ClusterId>>>,
    /// Where its connections run, whichever thread first needs them.
    pub runtime: Handle,
    is_for_readers: bool,
    dials: Arc<Semaphore>,
}

impl Dialer {
    pub fn new(security: Security, key: ClusterKey) -> Self {
        Self {
            security,
            key,
            cluster: Arc::default(),
            runtime: Handle::current(),
            is_for_readers: false,
            dials: Semaphore::new(Semaphore::MAX_PERMITS).into(),
        }
    }

    pub fn for_readers(&self, runtime: Handle) -> Self {
        Self { runtime, is_for_readers: true, ..self.clone() }
    }

    /// Its links together dial at most this many connections at a time.
    pub fn dialling_at_most(&self, dials: usize) -> Self {
        Self { dials: Semaphore::new(dials).into(), ..self.clone() }
    }

    async fn dial(self, addressee: Arc<Addressee>) -> io::Result<Stream> {
        let _turn = self.dials.acquire().await;
        let mut stream = self.security.connect(&addressee.address, Role::Store).await?;
        // What is unsent when the connection closes is no longer wanted.
        stream.socket().set_zero_linger()?;
        greet(&mut stream, self.key).await?;
        addressee.check(&timeout(GREETING_PATIENCE, read_address(&mut stream)).await??)?;
        stream.write_u8(self.is_for_readers.into()).await?;
        stream.flush().await?;
        Ok(stream)
    }
}

/// A connection to a store node that is dialled when it is needed. A dial outlasts the call that began it, so that a
/// stream of impatient calls neither floods a silent node with dials nor keeps a slow one from ever completing.
pub struct Link {
    addressee: Arc<Addressee>,
    dialer: Dialer,
    connection: Mutex<Option<Arc<Connection>>>,
}

struct Connection {
    frames: mpsc::Sender<(u64, Message)>,
    calls: Mutex<(u64, HashMap<u64, oneshot::Sender<Message>>)>,
    closed: CancellationToken,
    dial_error: OnceLock<io::Error>,
}

/// Forgets a call when its caller stops waiting.
struct Call<'a>(&'a Connection, u64);

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.0.calls.lock().1.remove(&self.1);
    }
}

impl Link {
    pub fn new(addressee: &Arc<Addressee>, dialer: &Dialer) -> Self {
        Self { addressee: addressee.clone(), dialer: dialer.clone(), connection: <_>::default() }
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        request: Message,
        patience: Duration,
    ) -> Result<(T, Vec<Bytes>), Unavailable> {
        outcome(&self.addressee.address, self.exchange(request, patience).await)
    }

    pub async fn exchange(&self, request: Message, patience: Duration) -> io::Result<Message> {
        let request = Message::new(&*self.dialer.cluster.lock(), request.0);
        let exchange = async {
            let connection = self.connection();
            let (answer, answered) = oneshot::channel();
            let call = {
                let (last, waiting) = &mut *connection.calls.lock();
                *last += 1;
                waiting.insert(*last, answer);
                Call(&connection, *last)
            };
            let answered = async {
                connection.frames.send((call.1, request)).await.ok()?;
                answered.await.ok()
            };
            connection.closed.run_until_cancelled(answered).await.flatten().ok_or_else(|| connection.error())
        };
        timeout(patience, exchange).await?
    }

    /// Fails the calls under way. The next one dials again.
    pub fn reset(&self) {
        if let Some(connection) = self.connection.lock().take() {
            connection.closed.cancel();
        }
    }

    fn connection(&self) -> Arc<Connection> {
        let current = &mut *self.connection.lock();
        current.take_if(|connection| connection.closed.is_cancelled());
        let open = || {
            let (frames, queue) = mpsc::channel(MAX_CALLS);
            let ((calls, dial_error), closed) = (<_>::default(), self.addressee.connection_token());
            let connection = Arc::new(Connection { frames, calls, closed, dial_error });
            self.dialer.runtime.spawn(connection.clone().run(self.dialer.clone().dial(self.addressee.clone()), queue));
            connection
        };
        current.get_or_insert_with(open).clone()
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.reset();
    }
}

impl Connection {
    /// Why it closed.
    fn error(&self) -> io::Error {
        let copy = |error: &io::Error| io::Error::new(error.kind(), error.to_string());
        self.dial_error.get().map_or(ErrorKind::ConnectionReset.into(), copy)
    }

    async fn run(
        self: Arc<Self>,
        dial: impl Future<Output = io::Result<Stream>>,
        queue: mpsc::Receiver<(u64, Message)>,
    ) {
        match self.closed.run_until_cancelled(dial).await {
            Some(Ok(stream)) => self.carry(stream, queue).await,
            Some(Err(error)) => drop(self.dial_error.set(error)),
            None => {}
        }
        self.closed.cancel();
    }

    async fn carry(&self, stream: Stream, queue: mpsc::Receiver<(u64, Message)>) {
        let (input, output) = tokio::io::split(stream);
        let read = async {
            let mut input = BufReader::with_capacity(BUFFER, input);
            while let Ok((call, message)) = read_frame(&mut input, Vec::with_capacity, &0.into()).await {
                if let Some(caller) = self.calls.lock().1.remove(&call) {
                    caller.send(message).ok();
                }
            }
        };
        tokio::select! {
            () = read => {}
            _ = write_frames(output, queue, |call| self.calls.lock().1.contains_key(&call)) => {}
            () = self.closed.cancelled() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::protocol::Request;

    #[tokio::test]
    async fn calls_that_give_up_share_one_dial_and_a_later_call_uses_it() {
        let security = Security::new(None, Role::Store).unwrap();
        let listener = security.listen("127.0.0.1:0".parse().unwrap(), &[Role::Store]).unwrap();
        let address = listener.address().to_string();
        let link = Link::new(&Addressee::new(&address, false).into(), &Dialer::new(security, <_>::default()));
        for number in 0..5_u8 {
            let answer = link.exchange(Message::new(&number, []), Duration::from_millis(20)).await;
            assert_eq!(answer.unwrap_err().kind(), ErrorKind::TimedOut);
        }

        let (stream, _) = listener.accept().await.handshake().await.unwrap();
        let echo = |request: Message, _| async { Ok(Message::answer(request.open::<u8>()?.0, [])) };
        tokio::spawn(async move {
            serve(stream, <_>::default(), &address, &Handle::current(), Vec::with_capacity, echo).await
        });
        assert_eq!(link.call(Message::new(&9_u8, []), GREETING_PATIENCE).await, Ok((9_u8, vec![])));
    }

    #[tokio::test]
    async fn a_greeting_accepts_the_next_release_and_says_which_side_of_a_distant_pair_to_upgrade() {
        let (security, key, newest) = (Security::new(None, Role::Store).unwrap(), ClusterKey(7), Version::NEWEST.0);
        let listener = security.listen("127.0.0.1:0".parse().unwrap(), &[Role::Store]).unwrap();
        let greet_peer = async |newest: u8, oldest: &[u8]| {
            let mut ours = security.connect(&listener.address().to_string(), Role::Store).await.unwrap();
            let (mut theirs, _) = listener.accept().await.handshake().await.unwrap();
            theirs.write_all(&[&b"BTS"[..], &[newest], &key.check().to_le_bytes(), oldest].concat()).await.unwrap();
            greet(&mut ours, key).await.map_err(|error| error.to_string())
        };
        assert_eq!(greet_peer(newest + 1, &[newest]).await, Ok(()));
        assert!(greet_peer(newest + 2, &[newest + 1]).await.unwrap_err().ends_with("upgrade this node"));
        assert_eq!(greet_peer(12, &[11]).await, Ok(()));
        assert!(greet_peer(11, &[10]).await.unwrap_err().ends_with("upgrade the peer"));
        assert!(greet_peer(8, &[]).await.unwrap_err().ends_with("upgrade the peer"));
    }

    #[tokio::test]
    async fn a_frame_survives_and_no_mutation_of_it_panics() {
        let (frames, queue) = mpsc::channel(1);
        let sent = Message::new(&Request::Priors(0, vec![7.into()]), [Bytes::new(), "pack".into()]);
        frames.send((9, sent.clone())).await.unwrap();
        drop(frames);
        let mut stream = Vec::new();
        write_frames(&mut stream, queue, |_| true).await.unwrap();
        let (call, got) = read_frame(&mut &stream[..], Vec::with_capacity, &0.into()).await.unwrap();
        assert_eq!((call, got.0), (9, sent.0));

        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut bytes = stream.clone();
            (0..3).for_each(|_| bytes[random.random_range(0..stream.len())] = random.random_range(0..24));
            if let Ok((_, message)) = read_frame(&mut &bytes[..], Vec::with_capacity, &0.into()).await {
                message.open::<Request>().ok();
            }
        }
    }
}
