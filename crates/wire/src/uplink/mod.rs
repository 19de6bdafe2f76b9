//! The frames that an agent sends: its messages, with each piece split into a [`Parcel`].
//!
//! A frame is too short for a general compressor to find much, so the agent keeps one dictionary for all its links,
//! and sends each connection the phrases that it lacks before the first piece that needs them.

mod gather;

use backtrail_model::plain::append;
use backtrail_model::record::{self, Body, HEADER_LEN};
use backtrail_model::{Source, Ticket};
use backtrail_rules::Redactor;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use self::gather::Gatherer;
pub use self::gather::mark_hash;
use crate::frame::{Batch, Codec, FrameError, MAX_PAYLOAD, SMALLEST_WORTH_COMPRESSING};
use crate::link::{Piece, ToCoordinator};
use crate::squeeze::{self, Encoder};

/// A coordinator keeps this much at most for each link.
const DICTIONARY_BYTES: usize = 32 << 10;
/// Fewer bytes than this touch little of the dictionary.
const WORTH_WARMING: usize = 3 << 10;

/// All of a [`Parcel`] that has a fixed size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// These six are as in its [`Piece`].
    pub ticket: Ticket,
    pub asks: u32,
    pub left: u64,
    pub began_at_ms: Option<u64>,
    pub evicted: bool,
    pub is_stored: bool,
    /// The length of the piece's records, in which allowances are counted.
    pub record_bytes: u32,
    /// Zero if it has no loose span.
    pub longest_loose_ms: u64,
}

/// A piece as it crosses the network. The agent has read its records, so that the coordinator need not.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Parcel<'a> {
    pub label: Label,
    /// For [`crate::facts::read`].
    #[serde(with = "serde_bytes")]
    pub facts: &'a [u8],
    /// For [`backtrail_digest::Merger::add`].
    #[serde(with = "serde_bytes")]
    pub digest: &'a [u8],
    /// Its Span records.
    #[serde(with = "serde_bytes")]
    pub spans: &'a [u8],
}

#[derive(Serialize, Deserialize)]
enum Packed<'a> {
    Message(ToCoordinator),
    /// `len` is the length of its spans before they were squeezed.
    Piece {
        #[serde(borrow)]
        parcel: Parcel<'a>,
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
    sources: HashMap<u32, Box<Source>>,
}

/// The agent's side, one for all its links.
#[derive(Debug)]
pub struct Sender {
    encoder: Encoder,
    generation: u64,
    gatherer: Gatherer,
    digests: backtrail_digest::Builder,
    scratch: [Vec<u8>; 4],
}

impl Default for Sender {
    fn default() -> Self {
        let (gatherer, digests, scratch) = Default::default();
        Self { encoder: Encoder::sparing(DICTIONARY_BYTES), generation: 0, gatherer, digests, scratch }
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
        codec.batch(out, |batch| {
            batch.compress = true;
            for message in messages.drain(..) {
                match message {
                    ToCoordinator::Piece(piece) => self.send_piece(piece, shared, batch),
                    message => {
                        if let ToCoordinator::Source { number, source } = &message {
                            shared.sources.insert(*number, source.clone());
                        }
                        batch.push(&Packed::Message(message));
                    }
                }
            }
        });
    }

    fn send_piece(&mut self, piece: Piece, shared: &mut Shared, batch: &mut Batch<'_>) {
        self.scratch.iter_mut().for_each(Vec::clear);
        let [facts, digest, spans, squeezed] = &mut self.scratch;
        let Piece { ticket, asks, records, left, crumbs, began_at_ms, evicted, is_stored } = piece;
        let (nowhere, unredacted) = (Source::default(), Redactor::default());
        self.gatherer.crumbs.extend(crumbs);
        for (record, bytes) in record::records(&records).flatten() {
            self.gatherer.add(&record, bytes[3], &bytes[HEADER_LEN..]);
            let source = shared.sources.get(&record.header.source).map_or(&nowhere, |source| source);
            // The agent has redacted the record already.
            self.digests.add(&record, source, &unredacted);
            if let Body::Span(_) = record.body {
                spans.extend_from_slice(bytes);
            }
        }
        let (longest_loose_ms, record_bytes) = (self.gatherer.finish(facts), records.len() as u32);
        if !records.is_empty() {
            append(&self.digests.take(), digest);
        }
        if !spans.is_empty() {
            self.encoder.encode(spans, squeezed);
            let (dictionary, kept) =
                (self.encoder.dictionary(), if shared.generation == self.generation { shared.len } else { 0 });
            if (kept, self.generation) != (dictionary.len(), shared.generation) {
                batch.push(&Packed::Phrases { kept: kept as u32, bytes: dictionary[kept..].to_vec() });
                if dictionary.len() - kept >= SMALLEST_WORTH_COMPRESSING {
                    batch.compress = true;
                    batch.flush();
                }
                (shared.generation, shared.len) = (self.generation, dictionary.len());
            }
            batch.compress = false;
        }
        let label = Label { ticket, asks, left, began_at_ms, evicted, is_stored, record_bytes, longest_loose_ms };
        let parcel = Parcel { label, facts, digest, spans: squeezed };
        batch.push(&Packed::Piece { parcel, len: spans.len() as u32 });
        self.scratch.iter_mut().for_each(|buffer| buffer.shrink_to(256 << 10));
    }
}

/// A message as it comes off a link.
#[derive(Debug)]
pub enum Received<'a> {
    /// Never a [`ToCoordinator::Piece`].
    Message(ToCoordinator),
    Piece(Parcel<'a>),
}

/// The coordinator's side, one for each connection.
#[derive(Debug, Default)]
pub struct Receiver {
    dictionary: Vec<u8>,
}

impl Receiver {
    /// As [`Codec::decode`]. After an error the connection is of no further use.
    pub fn decode(
        &mut self,
        codec: &mut Codec,
        input: &[u8],
        mut each: impl FnMut(Received<'_>),
    ) -> Result<usize, FrameError> {
        if input.len() >= WORTH_WARMING {
            squeeze::warm(&self.dictionary);
        }
        let mut spans = Vec::new();
        codec.decode_with(input, |payload| {
            let (packed, rest) = postcard::take_from_bytes(payload).ok()?;
            match packed {
                Packed::Message(ToCoordinator::Piece(_)) => return None,
                Packed::Message(message) => each(Received::Message(message)),
                Packed::Piece { parcel, len } => {
                    spans.clear();
                    if len > 0 {
                        let len = Some(len as usize).filter(|&len| len <= MAX_PAYLOAD)?;
                        squeeze::decode(parcel.spans, &self.dictionary, len, &mut spans)?;
                    }
                    each(Received::Piece(Parcel { spans: &spans, ..parcel }));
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
            Some(rest)
        })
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
            let (sent, mut frames, mut got) = (batch(&mut random, round / 1_000), Vec::new(), Vec::new());
            sender.encode(&mut codec, shared, &mut sent.clone(), &mut frames);
            let keep = |received: Received<'_>| {
                got.push(match received {
                    Received::Message(message) => message,
                    Received::Piece(it) => ToCoordinator::Piece(Piece { records: it.spans.into(), ..Piece::default() }),
                });
            };
            assert_eq!(receiver.decode(&mut codec, &frames, keep).unwrap(), frames.len());
            assert_eq!(got, sent);
            assert!(round != 999 || frames.len() < 180, "{} bytes once the names are known", frames.len());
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
            refused += usize::from(Receiver::default().decode(&mut codec, &frames, |_| {}).is_err());
        }
        assert!(refused > 500, "{refused}");
    }
}
