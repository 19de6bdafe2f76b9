//! The frames that an agent sends: its messages, with each piece's records [squeezed](crate::squeeze).
//!
//! A frame is too short for a general compressor to find much, so the agent keeps one dictionary for all its links,
//! and sends each connection the phrases that it lacks before the first piece that needs them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::frame::{Codec, FrameError, MAX_PAYLOAD, SMALLEST_WORTH_COMPRESSING};
use crate::link::{Piece, ToCoordinator};
use crate::squeeze::{self, Encoder};

/// A coordinator keeps this much at most for each link.
const DICTIONARY_BYTES: usize = 32 << 10;
/// Far more than any link's credit. It bounds what one read can swell to.
const MOST_UNPACKED: usize = 256 << 20;
/// Fewer bytes than this touch little of the dictionary.
const WORTH_WARMING: usize = 3 << 10;

/// The receiver borrows a piece's records from the frame.
#[derive(Serialize, Deserialize)]
#[serde(bound(serialize = "Records: serde_bytes::Serialize", deserialize = "Records: serde_bytes::Deserialize<'de>"))]
enum Packed<Records = Vec<u8>> {
    Message(ToCoordinator),
    /// `len` is the length of its records before they were squeezed.
    Piece {
        piece: Piece<Records>,
        len: u32,
    },
    /// The dictionary is now its first `kept` bytes, and then these.
    Phrases {
        kept: u32,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
}

/// How much of the agent's dictionary one connection has been sent. A new connection starts from the default.
#[derive(Debug, Default)]
pub struct Shared {
    generation: u64,
    len: usize,
}

/// The agent's side, one for all its links.
#[derive(Debug)]
pub struct Sender {
    encoder: Encoder,
    generation: u64,
    scratch: Vec<u8>,
}

impl Default for Sender {
    fn default() -> Self {
        Self { encoder: Encoder::sparing(DICTIONARY_BYTES), generation: 0, scratch: Vec::new() }
    }
}

impl Sender {
    /// See [`Encoder::warm`].
    pub fn warm(&self) {
        self.encoder.warm();
    }

    /// Empties `messages` into frames at the end of `out`.
    pub fn encode(
        &mut self,
        codec: &mut Codec,
        shared: &mut Shared,
        messages: &mut Vec<ToCoordinator>,
        out: &mut Vec<u8>,
    ) {
        if self.encoder.take_stale() {
            self.encoder.load(Vec::new());
            self.generation += 1;
        }
        let (mut batch, mut has_records) = (Vec::with_capacity(messages.len() + 1), false);
        for message in messages.drain(..) {
            batch.push(match message {
                ToCoordinator::Piece(mut piece) if !piece.records.is_empty() => {
                    let len = piece.records.len() as u32;
                    self.encoder.encode(&piece.records, &mut self.scratch);
                    piece.records.clone_from(&self.scratch);
                    has_records = true;
                    Packed::Piece { piece, len }
                }
                message => Packed::Message(message),
            });
        }
        let (dictionary, kept) =
            (self.encoder.dictionary(), if shared.generation == self.generation { shared.len } else { 0 });
        if has_records && (kept, self.generation) != (dictionary.len(), shared.generation) {
            let phrases = Packed::Phrases { kept: kept as u32, bytes: dictionary[kept..].to_vec() };
            if dictionary.len() - kept < SMALLEST_WORTH_COMPRESSING {
                batch.insert(0, phrases);
            } else {
                codec.encode(&[phrases], true, out);
            }
            *shared = Shared { generation: self.generation, len: dictionary.len() };
        }
        codec.encode(&batch, !has_records, out);
        self.scratch.clear();
        self.scratch.shrink_to(256 << 10);
    }
}

/// Messages as they come off a link. One buffer has all their pieces' records, and the pieces have none.
#[derive(Debug, Default)]
pub struct Received {
    /// Each with the place of its records.
    pub messages: Vec<(ToCoordinator, Range<usize>)>,
    pub records: Vec<u8>,
}

impl Received {
    pub fn clear(&mut self, kept_bytes: usize) {
        self.messages.clear();
        self.records.clear();
        self.records.shrink_to(kept_bytes);
    }

    pub fn push(&mut self, mut message: ToCoordinator) {
        let start = self.records.len();
        if let ToCoordinator::Piece(piece) = &mut message {
            self.records.append(&mut piece.records);
        }
        self.messages.push((message, start..self.records.len()));
    }

    /// The messages as they were sent.
    pub fn into_messages(self) -> impl Iterator<Item = ToCoordinator> {
        self.messages.into_iter().map(move |(message, place)| match message {
            ToCoordinator::Piece(piece) => ToCoordinator::Piece(Piece { records: self.records[place].into(), ..piece }),
            message => message,
        })
    }
}

/// The coordinator's side, one for each connection.
#[derive(Debug, Default)]
pub struct Receiver {
    dictionary: Vec<u8>,
}

impl Receiver {
    /// As [`Codec::decode`]. After an error the connection is of no further use.
    pub fn decode(&mut self, codec: &mut Codec, input: &[u8], out: &mut Received) -> Result<usize, FrameError> {
        if input.len() >= WORTH_WARMING {
            squeeze::warm(&self.dictionary);
        }
        codec.decode_with(input, |payload| {
            let (packed, rest) = postcard::take_from_bytes(payload).ok()?;
            self.unpack(packed, out).map(|()| rest)
        })
    }

    /// Returns `None` if the message is corrupt.
    fn unpack(&mut self, packed: Packed<&[u8]>, out: &mut Received) -> Option<()> {
        match packed {
            Packed::Message(message) => out.push(message),
            Packed::Piece { piece, len } => {
                let (start, len) = (out.records.len(), len as usize);
                if len > MAX_PAYLOAD || start + len > MOST_UNPACKED {
                    return None;
                }
                squeeze::decode(piece.records, &self.dictionary, len, &mut out.records)?;
                out.messages.push((ToCoordinator::Piece(piece.with_records(Vec::new())), start..start + len));
            }
            Packed::Phrases { kept, bytes } => {
                let kept = kept as usize;
                if kept > self.dictionary.len() || kept + bytes.len() > DICTIONARY_BYTES {
                    return None;
                }
                self.dictionary.truncate(kept);
                self.dictionary.extend(bytes);
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use backtrail_model::record::{Body, Header, Record};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Its span's names come from a vocabulary that changes with `era`.
    fn batch(random: &mut SmallRng, era: u32) -> Vec<ToCoordinator> {
        let name = |_| format!("\x2a\x1e{:030}", era * 1_000 + random.random_range(0..300));
        let (span, mut records) = ((0..20).map(name).collect::<String>(), Vec::new());
        let header = Header { trace: 1.into(), visit: 1, source: 0, flags: 0 };
        Record { header, body: Body::Span(span.as_bytes()) }.append_to(&mut records);
        let pieces = [Piece { records, ..Piece::default() }, Piece::default()].map(ToCoordinator::Piece);
        [ToCoordinator::Ping].into_iter().chain(pieces).collect()
    }

    #[test]
    fn links_that_come_go_and_fall_behind_follow_one_changing_dictionary() {
        let (mut sender, mut codec, mut random) = (Sender::default(), Codec::default(), SmallRng::seed_from_u64(1));
        let mut links: [(Shared, Receiver); 3] = Default::default();
        for round in 0..20_000 {
            let (shared, receiver) = &mut links[if round % 7_000 == 0 { 2 } else { round as usize % 2 }];
            if round % 3_001 == 0 {
                (*shared, *receiver) = Default::default();
            }
            let (sent, mut frames, mut got) = (batch(&mut random, round / 1_000), Vec::new(), Received::default());
            sender.encode(&mut codec, shared, &mut sent.clone(), &mut frames);
            assert_eq!(receiver.decode(&mut codec, &frames, &mut got).unwrap(), frames.len());
            assert_eq!(Vec::from_iter(got.into_messages()), sent);
            assert!(round != 999 || frames.len() < 150, "{} bytes once the names are known", frames.len());
        }
        assert!(sender.generation > 2);
    }

    #[test]
    fn a_damaged_frame_never_panics() {
        let (mut sender, mut codec, mut random) = (Sender::default(), Codec::default(), SmallRng::seed_from_u64(2));
        let mut refused = 0;
        for _ in 0..5_000 {
            let mut frames = Vec::new();
            sender.encode(&mut codec, &mut Shared::default(), &mut batch(&mut random, 0), &mut frames);
            let place = random.random_range(0..16.max(frames.len().min(100)));
            let place = if random.random() { place } else { frames.len() - 1 - place };
            frames[place] = random.random();
            refused += usize::from(Receiver::default().decode(&mut codec, &frames, &mut Received::default()).is_err());
        }
        assert!(refused > 500, "{refused}");
    }
}
