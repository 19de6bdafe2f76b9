//! The compressions that OpenTelemetry's SDKs and Collector send, undone within the budget for request bodies.

use std::io::Read;

use flate2::bufread::{MultiGzDecoder, ZlibDecoder};

use crate::body::{Budget, Held, MAX_LEN};
use crate::failure::Failure;

/// For `grpc-accept-encoding`, and for errors.
pub const ACCEPTED: &str = "gzip,zstd,snappy,deflate";
/// The agent gets a turn after each step of decompression.
const STEP: usize = 256 << 10;
/// The start of snappy's framed format.
const SNAPPY_STREAM: &[u8] = b"\xff\x06\0\0sNaPpY";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    Gzip,
    Zlib,
    Zstd,
    /// The Collector sends both of snappy's formats under this name: frames over gRPC, and over HTTP by its version.
    Snappy,
}

impl Compression {
    /// From `Content-Encoding` or `grpc-encoding`.
    pub fn named(name: &[u8]) -> Result<Option<Self>, Failure> {
        Ok(Some(match name.to_ascii_lowercase().as_slice() {
            b"" | b"identity" => return Ok(None),
            b"gzip" | b"x-gzip" => Self::Gzip,
            b"deflate" | b"zlib" => Self::Zlib,
            b"zstd" => Self::Zstd,
            b"snappy" | b"x-snappy-framed" => Self::Snappy,
            _ => return Err(Failure::Compression),
        }))
    }

    /// Decompresses `input` from `start` on.
    pub async fn undo(self, input: Held, start: usize, budget: &Budget) -> Result<Held, Failure> {
        let bytes = &input.bytes[start..];
        match self {
            _ if bytes.is_empty() => budget.hold(0),
            Self::Gzip => {
                let declared = bytes.last_chunk().map_or(0, |&len| u32::from_le_bytes(len) as usize);
                read_all(MultiGzDecoder::new(bytes), declared, budget).await
            }
            Self::Zlib => read_all(ZlibDecoder::new(bytes), 0, budget).await,
            Self::Zstd => {
                let declared = zstd::zstd_safe::get_frame_content_size(bytes).ok().flatten().unwrap_or(0);
                if declared > MAX_LEN as u64 {
                    return Err(Failure::TooLarge);
                }
                let decoder = zstd::Decoder::with_buffer(bytes).map_err(|_| Failure::Unavailable)?;
                read_all(decoder, declared as usize, budget).await
            }
            Self::Snappy if bytes.starts_with(SNAPPY_STREAM) => {
                read_all(snap::read::FrameDecoder::new(bytes), 0, budget).await
            }
            Self::Snappy => {
                let len = snap::raw::decompress_len(bytes).map_err(|_| Failure::BadCompression)?;
                let undo = move |bytes: &[u8]| {
                    snap::raw::Decoder::new().decompress_vec(&bytes[start..]).map_err(|_| Failure::BadCompression)
                };
                budget.convert(input, len, undo).await
            }
        }
    }
}

/// `declared` is the length that the stream claims, or zero. If that is too large the stream is either too large or
/// corrupt, so its content need not be kept to tell which.
async fn read_all(mut decoder: impl Read, declared: usize, budget: &Budget) -> Result<Held, Failure> {
    let (mut held, keep, mut total) = (budget.hold(0)?, declared <= MAX_LEN, 0);
    held.bytes.reserve(if keep { declared } else { 0 });
    loop {
        let step = decoder.by_ref().take(STEP as u64).read_to_end(&mut held.bytes);
        let len = step.map_err(|_| Failure::BadCompression)?;
        total += len;
        if total > MAX_LEN {
            return Err(Failure::TooLarge);
        }
        if keep {
            budget.charge(&mut held, len)?;
        } else {
            held.bytes.clear();
        }
        if len < STEP {
            return if keep { Ok(held) } else { Err(Failure::BadCompression) };
        }
        tokio::task::yield_now().await;
    }
}
