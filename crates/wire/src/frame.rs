//! Frames: a batch of messages on a byte stream.
//!
//! ```text
//! 0 payload length: u32 LE    4 version: u8    5 length before compression, or zero if stored: u32 LE    9 payload
//! ```
//!
//! The payload is postcard messages end to end, as one LZ4 block if it is compressed. Both sides write the [`Version`] that
//! their greetings agreed on.

use backtrail_model::plain::try_append;
use backtrail_model::version::{TooFarApart, Version, Versions};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const HEADER_LEN: usize = 9;
/// The most bytes in a payload, before or after compression. It leaves room for the largest record.
pub const MAX_PAYLOAD: usize = 32 << 20;
/// A batch is cut into frames of about this size.
const TARGET_PAYLOAD: usize = 512 << 10;
const SMALLEST_WORTH_COMPRESSING: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error(transparent)]
    Version(#[from] TooFarApart),
    #[error("a frame of {0} bytes is over the limit of {MAX_PAYLOAD}")]
    TooLarge(usize),
    #[error("a frame is corrupt")]
    Corrupt,
}

/// Encodes and decodes frames, reusing one scratch buffer.
#[derive(Debug)]
pub struct Codec {
    scratch: Vec<u8>,
    /// Of the frames that it writes.
    version: Version,
}

impl Default for Codec {
    fn default() -> Self {
        Self { scratch: Vec::new(), version: Version::NEWEST }
    }
}

/// Messages on their way into frames.
pub(crate) struct Batch<'a> {
    codec: &'a mut Codec,
    out: &'a mut Vec<u8>,
    /// Applies to the whole of the next frame.
    pub compress: bool,
}

impl Batch<'_> {
    /// A message that the link's version lacks is left out.
    pub(crate) fn push(&mut self, message: &impl Serialize) {
        let before = self.codec.scratch.len();
        if try_append(message, &mut self.codec.scratch).is_err() {
            self.codec.scratch.truncate(before);
        }
        if self.codec.scratch.len() >= TARGET_PAYLOAD {
            self.flush();
        }
    }

    /// Ends the frame, if it has a message.
    fn flush(&mut self) {
        if !self.codec.scratch.is_empty() {
            self.codec.finish_frame(self.compress, self.out);
        }
    }
}

impl Codec {
    /// Sets the version to write. Links share a codec, so each sets its own before it writes.
    pub fn writing(&mut self, version: Version) -> &mut Self {
        self.version = version;
        self
    }

    /// Appends the messages to `out`, as one frame or several.
    pub fn encode<T: Serialize>(&mut self, messages: &[T], compress: bool, out: &mut Vec<u8>) {
        self.batch(out, |batch| {
            batch.compress = compress;
            messages.iter().for_each(|message| batch.push(message));
        });
    }

    /// The same for the messages that `fill` pushes.
    pub(crate) fn batch(&mut self, out: &mut Vec<u8>, fill: impl FnOnce(&mut Batch<'_>)) {
        self.scratch.clear();
        let mut batch = Batch { codec: self, out, compress: false };
        batch.codec.version.scope(|| fill(&mut batch));
        batch.flush();
    }

    fn finish_frame(&mut self, compress: bool, out: &mut Vec<u8>) {
        let compress = compress && self.scratch.len() >= SMALLEST_WORTH_COMPRESSING;
        let compressed = compress.then(|| lz4_flex::block::compress(&self.scratch));
        let payload = compressed.as_ref().unwrap_or(&self.scratch);
        let raw_len = if compress { self.scratch.len() as u32 } else { 0 };
        out.extend_from_slice(&(payload.len() as u32).to_le_bytes());
        out.push(self.version.0);
        out.extend_from_slice(&raw_len.to_le_bytes());
        out.extend_from_slice(payload);
        self.scratch.clear();
    }

    /// Passes on the messages of every whole frame at the start of `input`, and returns the bytes that they took.
    pub fn decode<T: DeserializeOwned>(&mut self, input: &[u8], mut each: impl FnMut(T)) -> Result<usize, FrameError> {
        self.decode_with(input, |payload| {
            let (message, unread) = postcard::take_from_bytes(payload).ok()?;
            each(message);
            Some(unread)
        })
    }

    /// `take` reads the first message of what it is given and returns the rest, or `None` if the message is corrupt.
    pub(crate) fn decode_with(
        &mut self,
        input: &[u8],
        mut take: impl FnMut(&[u8]) -> Option<&[u8]>,
    ) -> Result<usize, FrameError> {
        let mut rest = input;
        while let Some((&[a, b, c, d, version, e, f, g, h], body)) = rest.split_first_chunk::<HEADER_LEN>() {
            let (len, raw_len) = (u32::from_le_bytes([a, b, c, d]) as usize, u32::from_le_bytes([e, f, g, h]) as usize);
            let version = Version(version);
            if version != Version::FIRST {
                Versions::OURS.agree(Versions { oldest: version, newest: version })?;
            }
            if len.max(raw_len) > MAX_PAYLOAD {
                return Err(FrameError::TooLarge(len.max(raw_len)));
            }
            let Some((mut payload, after)) = body.split_at_checked(len) else { break };
            if raw_len > 0 {
                if self.scratch.len() < raw_len {
                    self.scratch.resize(raw_len, 0);
                }
                let written = lz4_flex::block::decompress_into(payload, &mut self.scratch[..raw_len]);
                payload = &self.scratch[..written.ok().filter(|&len| len == raw_len).ok_or(FrameError::Corrupt)?];
            }
            while !payload.is_empty() {
                payload = version.scope(|| take(payload)).ok_or(FrameError::Corrupt)?;
            }
            rest = after;
        }
        Ok(input.len() - rest.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_survives_any_split_of_its_stream() {
        let sent: Vec<String> = (0..5).map(|place| "span ".repeat(place * 40_000)).collect();
        for compress in [false, true] {
            let (mut codec, mut stream) = (Codec::default(), Vec::new());
            codec.encode(&sent, compress, &mut stream);
            for cut in [0, 3, HEADER_LEN, stream.len() / 2, stream.len() - 1] {
                let mut got = Vec::<String>::new();
                let used = codec.decode(&stream[..cut], |message| got.push(message)).unwrap();
                codec.decode(&stream[used..], |message| got.push(message)).unwrap();
                assert_eq!(got, sent);
            }
        }
    }

    #[test]
    fn a_frame_from_another_version_is_named() {
        let error = Codec::default().decode::<u8>(&[1, 0, 0, 0, 99, 0, 0, 0, 0, 1], drop).unwrap_err();
        assert!(error.to_string().starts_with("the peer speaks version 99, and this node version"), "{error}");
    }

    #[test]
    fn a_message_of_a_later_version_is_left_out() {
        #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
        enum Message {
            Ping,
            #[serde(serialize_with = "backtrail_model::version::Since::<200>::variant")]
            Pause(u32),
        }

        let (mut codec, mut stream, mut got) = (Codec::default(), Vec::new(), Vec::<Message>::new());
        codec.encode(&[Message::Ping, Message::Pause(1), Message::Ping], false, &mut stream);
        codec.decode(&stream, |message| got.push(message)).unwrap();
        assert_eq!(got, [Message::Ping, Message::Ping]);
    }
}
