//! When two spans are copies of one span. Coordinators count by this rule, and readers leave out by it.
//!
//! A span may be stored more than once: an exporter resends it, perhaps to another agent, and a host sends all that it
//! holds for each revision. The copies differ where an agent has replaced or supplied a value, which is a redacted
//! value or the `host.name` that it adds. So an identity has three parts, each a hash of the span with its source:
//!
//! | part | of |
//! | --- | --- |
//! | frame | what no agent changes: IDs, kind, times, events' times, links' IDs, and attributes' keys |
//! | mask | the places of the values that an agent has replaced or supplied |
//! | values | all other values, the span's and its events' names, and the status |
//!
//! Spans with different frames are different. Those with one frame and one mask are different if their values are.
//! Under different masks values cannot be compared, so a frame has as many spans as the mask that shows the most.
//! For example, two spans that differ in one attribute, and are each sent again after another is redacted, are two.
//!
//! The names that an agent adds for a pod are in no part, since a copy may come before the agent knows the pod.
//! An identity is made from the bytes that leave the host, so it tells nothing of a redacted value.

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Source;
use crate::conceal::has_alias;
use crate::origin::is_pods_name;
use crate::proto::{Fields, Value, repeated};

/// What stands for a redacted value or status message.
pub const REDACTED: &str = "[redacted]";
/// A variant has the mask above this many bits of the values.
const VALUE_BITS: u32 = 40;
/// Values that are nested deeper than this in arrays and maps are hashed whole. Redaction leaves none so deep.
const MAX_DEPTH: u32 = 40;
/// The status adds nothing to the frame, so only this tells its place from that of the attribute before it.
const STATUS_PATH: u64 = 15;
const NAME_PATH: u64 = 5;

/// Stored with each revision's proof, so a change to its hashes is a change of format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SpanIdentity {
    #[serde(with = "postcard::fixint::le")]
    frame: u64,
    #[serde(with = "postcard::fixint::le")]
    variant: u64,
}

fn has_mark(text: &[u8]) -> bool {
    text.contains(&b'[') && text.windows(REDACTED.len()).any(|part| part == REDACTED.as_bytes())
}

fn mask_of(variant: u64) -> u64 {
    variant >> VALUE_BITS
}

/// The three hashes of a source, from which those of its spans follow.
#[derive(Clone, Copy, Debug, Default)]
pub struct Identifier {
    frame: u64,
    mask: u64,
    values: u64,
}

fn mix(hash: &mut u64, number: u32, value: Value<'_>) {
    let seed = hash.wrapping_add(number.into());
    *hash = match value {
        Value::Bytes(bytes) => xxh3_64_with_seed(bytes, seed),
        Value::Varint(word) | Value::Fixed64(word) => xxh3_64_with_seed(&word.to_le_bytes(), seed),
        Value::Fixed32(word) => xxh3_64_with_seed(&word.to_le_bytes(), seed),
    };
}

impl Identifier {
    pub fn new(source: &Source) -> Self {
        let mut hashes = Self::default();
        hashes.add_fields(&source.resource, |hashes, field| match field {
            (1, Value::Bytes(pair)) if is_pods_name(pair) => {}
            (1, Value::Bytes(pair)) => {
                let (key, value) = split_pair(pair);
                let is_agents = key == b"host.name" && repeated(value, 1).eq([source.host.as_bytes()]);
                mix(&mut hashes.frame, 0, Value::Bytes(key));
                if is_agents { hashes.mask_place(0) } else { hashes.add_value(value, 0, 0) }
            }
            (number, value) => mix(&mut hashes.frame, number, value),
        });
        mix(&mut hashes.frame, 0, Value::Bytes(source.resource_schema_url.as_bytes()));
        hashes.add_message(&source.scope, 3);
        mix(&mut hashes.frame, 0, Value::Bytes(source.scope_schema_url.as_bytes()));
        hashes
    }

    /// `span` is an OTLP `Span` without its trace ID, and may be malformed.
    pub fn identify(mut self, span: &[u8]) -> SpanIdentity {
        self.add_fields(span, |hashes, field| match field {
            (9, Value::Bytes(pair)) => hashes.add_pair(pair),
            (5, Value::Bytes(name)) => hashes.add_name(name),
            (11, Value::Bytes(event)) => hashes.add_fields(event, |hashes, field| match field {
                (2, Value::Bytes(name)) => hashes.add_name(name),
                (3, Value::Bytes(pair)) => hashes.add_pair(pair),
                (number, value) => mix(&mut hashes.frame, number, value),
            }),
            (13, Value::Bytes(link)) => hashes.add_message(link, 4),
            (15, Value::Bytes(status)) => hashes.add_fields(status, |hashes, field| match field {
                (2, Value::Bytes(message)) if message == REDACTED.as_bytes() => hashes.mask_place(STATUS_PATH),
                (number, value) => mix(&mut hashes.values, number, value),
            }),
            (number, value) => mix(&mut hashes.frame, number, value),
        });
        SpanIdentity { frame: self.frame, variant: self.mask << VALUE_BITS | self.values >> (64 - VALUE_BITS) }
    }

    /// A malformed end may hold anything, so it is part of the frame.
    fn add_fields(&mut self, message: &[u8], mut add: impl FnMut(&mut Self, (u32, Value<'_>))) {
        let mut fields = Fields::new(message);
        fields.by_ref().for_each(|field| add(self, field));
        if !fields.rest().is_empty() {
            mix(&mut self.frame, 0, Value::Bytes(fields.rest()));
        }
    }

    /// Adds a message whose attributes are in the field `attributes`.
    fn add_message(&mut self, message: &[u8], attributes: u32) {
        self.add_fields(message, |hashes, field| match field {
            (number, Value::Bytes(pair)) if number == attributes => hashes.add_pair(pair),
            (number, value) => mix(&mut hashes.frame, number, value),
        });
    }

    /// Copies may have different parts of a name replaced, so each such name is a mask of its own.
    fn add_name(&mut self, name: &[u8]) {
        if has_alias(name) {
            self.mask_place(xxh3_64_with_seed(name, NAME_PATH));
        } else {
            mix(&mut self.values, 0, Value::Bytes(name));
        }
    }

    fn add_pair(&mut self, pair: &[u8]) {
        let (key, value) = split_pair(pair);
        mix(&mut self.frame, 0, Value::Bytes(key));
        self.add_value(value, 0, 0);
    }

    /// `path` is a hash of the keys that lead from the attribute to this `AnyValue`.
    fn add_value(&mut self, value: &[u8], path: u64, depth: u32) {
        match Fields::new(value).last() {
            Some((1, Value::Bytes(text))) if text == REDACTED.as_bytes() => self.mask_place(path),
            // Copies may have different parts of a text replaced, so each such text is a mask of its own.
            Some((1 | 7, Value::Bytes(text))) if has_mark(text) => self.mask_place(xxh3_64_with_seed(text, path)),
            Some((5, Value::Bytes(array))) if depth < MAX_DEPTH => {
                mix(&mut self.values, 5, Value::Varint(repeated(array, 1).count() as u64));
                repeated(array, 1).for_each(|element| self.add_value(element, path, depth + 1));
            }
            Some((6, Value::Bytes(map))) if depth < MAX_DEPTH => {
                mix(&mut self.values, 6, Value::Varint(repeated(map, 1).count() as u64));
                for (key, member) in repeated(map, 1).map(split_pair) {
                    mix(&mut self.values, 0, Value::Bytes(key));
                    self.add_value(member, xxh3_64_with_seed(key, path), depth + 1);
                }
            }
            _ => mix(&mut self.values, 0, Value::Bytes(value)),
        }
    }

    /// The frame so far tells which attribute the place is in.
    fn mask_place(&mut self, path: u64) {
        mix(&mut self.mask, 0, Value::Varint(self.frame ^ path));
    }
}

/// The key and the encoded `AnyValue` of a `KeyValue`.
pub fn split_pair(pair: &[u8]) -> (&[u8], &[u8]) {
    Fields::new(pair).fold((&[], &[]), |(key, value), field| match field {
        (1, Value::Bytes(key)) => (key, value),
        (2, Value::Bytes(value)) => (key, value),
        _ => (key, value),
    })
}

/// The spans met so far, at 16 bytes each unless they share a frame.
#[derive(Debug, Default)]
pub struct DistinctSpans {
    /// Each frame's first variant.
    first: HashMap<u64, u64>,
    /// The other variants of those frames.
    others: HashSet<SpanIdentity>,
    /// How many of `others` each frame has under each mask.
    others_by_mask: HashMap<(u64, u64), u32>,
    /// The number of spans of each frame in `others`.
    spans: HashMap<u64, u32>,
}

impl DistinctSpans {
    pub fn with_capacity(spans: usize) -> Self {
        Self { first: HashMap::with_capacity_and_hasher(spans, Default::default()), ..Self::default() }
    }

    /// Returns whether this is one more span. How often it returns true does not depend on the order.
    pub fn insert(&mut self, identity @ SpanIdentity { frame, variant }: SpanIdentity) -> bool {
        let Some(&first) = self.first.get(&frame) else { return self.first.insert(frame, variant).is_none() };
        if variant == first || !self.others.insert(identity) {
            return false;
        }
        let others = self.others_by_mask.entry((frame, mask_of(variant))).or_default();
        *others += 1;
        let shown = *others + u32::from(mask_of(first) == mask_of(variant));
        let spans = self.spans.entry(frame).or_insert(1);
        let is_new = shown > *spans;
        *spans = shown.max(*spans);
        is_new
    }
}

#[test]
fn a_hidden_status_is_not_taken_for_a_hidden_last_attribute() {
    let message = |fields: &[(u32, &[u8])]| {
        let mut out = Vec::new();
        fields.iter().for_each(|&(number, bytes)| crate::proto::write_field(&mut out, number, Value::Bytes(bytes)));
        out
    };
    let identity = |[value, status]: [&str; 2]| {
        let pair = message(&[(1, b"user"), (2, &message(&[(1, value.as_bytes())]))]);
        Identifier::default().identify(&message(&[(9, &pair), (15, &message(&[(2, status.as_bytes())]))]))
    };
    let mut spans = DistinctSpans::default();
    assert_eq!([[REDACTED, "declined"], ["ada", REDACTED]].map(|copy| spans.insert(identity(copy))), [true, false]);
}
