//! Reading and inflating request bodies, within one budget for all the requests in progress.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use flate2::bufread::MultiGzDecoder;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::failure::Failure;

/// The largest request, both before and after decompression.
pub const MAX_LEN: usize = 64 << 20;
/// gRPC puts a compression flag and a length before its message.
pub const GRPC_PREFIX_LEN: usize = 5;
/// Enough for the largest request in the two forms that it has at any one time, and for small ones beside it.
const BUDGET: usize = 2 * MAX_LEN + (16 << 20);
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
/// The agent gets a turn after each step of inflation.
const INFLATE_STEP: usize = 256 << 10;

pub struct Budget(Arc<Semaphore>);

/// Bytes that count against the budget until they are dropped.
pub struct Held {
    pub bytes: Vec<u8>,
    share: OwnedSemaphorePermit,
}

impl Budget {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET)))
    }

    /// A request that finds the budget spent is refused at once, since those that wait could starve each other.
    fn share(&self, len: usize) -> Result<OwnedSemaphorePermit, Failure> {
        self.0.clone().try_acquire_many_owned(len as u32).map_err(|_| Failure::Unavailable)
    }

    /// An empty buffer that may grow to `len` bytes.
    pub fn hold(&self, len: usize) -> Result<Held, Failure> {
        Ok(Held { bytes: Vec::new(), share: self.share(len)? })
    }

    /// Reads a whole body. `grpc` says that it begins with gRPC's prefix.
    pub async fn read(&self, body: &mut Incoming, grpc: bool) -> Result<Held, Failure> {
        let limit = MAX_LEN + if grpc { GRPC_PREFIX_LEN } else { 0 };
        let mut held = self.hold(0)?;
        let mut declared = body.size_hint().lower();
        let reading = async {
            while declared <= limit as u64 {
                let Some(frame) = body.frame().await else { return Ok(()) };
                let Ok(data) = frame.map_err(|_| Failure::Interrupted)?.into_data() else { continue };
                if let (true, true, &[_, a, b, c, d, ..]) = (grpc, held.bytes.is_empty(), &data[..]) {
                    declared = u64::from(u32::from_be_bytes([a, b, c, d])) + GRPC_PREFIX_LEN as u64;
                }
                declared = declared.max((held.bytes.len() + data.len()) as u64);
                if declared <= limit as u64 {
                    // Only bytes that have arrived are charged: untouched capacity takes no memory.
                    held.share.merge(self.share(data.len())?);
                    held.bytes.reserve(declared as usize - held.bytes.len());
                    held.bytes.extend_from_slice(&data);
                }
            }
            Err(Failure::TooLarge)
        };
        tokio::time::timeout(READ_TIMEOUT, reading).await.map_err(|_| Failure::Interrupted)??;
        Ok(held)
    }

    pub async fn inflate(&self, gzip: &[u8]) -> Result<Held, Failure> {
        // A gzip stream ends with its inflated length. If that is too large the stream is either too large or
        // corrupt, so its content need not be kept to tell which.
        let declared = gzip.last_chunk().map_or(0, |&len| u32::from_le_bytes(len) as usize);
        let mut held = self.hold(0)?;
        let mut decoder = MultiGzDecoder::new(gzip);
        let keep = declared <= MAX_LEN;
        held.bytes.reserve(if keep { declared } else { 0 });
        let mut total = 0;
        while !gzip.is_empty() {
            let step = decoder.by_ref().take(INFLATE_STEP as u64).read_to_end(&mut held.bytes);
            let len = step.map_err(|_| Failure::BadGzip)?;
            total += len;
            if total > MAX_LEN {
                return Err(Failure::TooLarge);
            }
            if keep {
                held.share.merge(self.share(len)?);
            } else {
                held.bytes.clear();
            }
            if len < INFLATE_STEP {
                break;
            }
            tokio::task::yield_now().await;
        }
        if keep { Ok(held) } else { Err(Failure::BadGzip) }
    }
}

/// Reads past the rest of a refused body. Closing on unread data resets the connection, and the client would then
/// retry without having seen the refusal.
pub async fn discard(body: &mut Incoming) {
    let _ = tokio::time::timeout(DISCARD_TIMEOUT, async { while let Some(Ok(_)) = body.frame().await {} }).await;
}
