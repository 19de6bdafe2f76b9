//! Reading request bodies, within one budget for all the requests in progress.

use std::sync::Arc;
use std::time::Duration;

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
/// Converting more than this would hold up the agent for milliseconds, so another thread does it.
const MAX_INLINE_LEN: usize = 1 << 20;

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

    /// Lets the buffer grow by `len` bytes more.
    pub fn charge(&self, held: &mut Held, len: usize) -> Result<(), Failure> {
        self.share(len).map(|share| held.share.merge(share))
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
                    self.charge(&mut held, data.len())?;
                    held.bytes.reserve(declared as usize - held.bytes.len());
                    held.bytes.extend_from_slice(&data);
                }
            }
            Err(Failure::TooLarge)
        };
        tokio::time::timeout(READ_TIMEOUT, reading).await.map_err(|_| Failure::Interrupted)??;
        Ok(held)
    }

    /// Makes at most `len` bytes from `input`, by work that cannot be done in steps.
    pub async fn convert(
        &self,
        input: Held,
        len: usize,
        work: impl FnOnce(&[u8]) -> Result<Vec<u8>, Failure> + Send + 'static,
    ) -> Result<Held, Failure> {
        if len > MAX_LEN {
            return Err(Failure::TooLarge);
        }
        let output = self.hold(len)?;
        let convert = move || {
            // The whole of both moves in, so that their shares last as long as their bytes.
            let (input, mut output) = (input, output);
            output.bytes = work(&input.bytes)?;
            Ok(output)
        };
        if len <= MAX_INLINE_LEN {
            return convert();
        }
        tokio::task::spawn_blocking(convert).await.map_err(|_| Failure::Unavailable)?
    }
}

/// Reads past the rest of a refused body. Closing on unread data resets the connection, and the client would then
/// retry without having seen the refusal.
pub async fn discard(body: &mut Incoming) {
    let _ = tokio::time::timeout(DISCARD_TIMEOUT, async { while let Some(Ok(_)) = body.frame().await {} }).await;
}
