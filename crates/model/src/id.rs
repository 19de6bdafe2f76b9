//! Names for traces, hosts and pools, and the hashes that place them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A W3C trace ID. IDs need not be random, so anything that spreads traces uses [`TraceId::spread`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TraceId(pub [u8; 16]);

/// What a trace's hash is used for. Each use has its own seed, so that the choices are independent.
const SHARD_SEED: u64 = 1;
const SHED_SEED: u64 = 2;

impl TraceId {
    pub fn is_zero(self) -> bool {
        self.0 == [0; 16]
    }

    /// A uniform hash that is the same on every node and in every release.
    #[inline]
    pub fn spread(self, seed: u64) -> u64 {
        xxh3_64_with_seed(&self.0, seed)
    }

    /// The store shard that keeps this trace.
    pub fn shard(self, shards: u32) -> u32 {
        (self.spread(SHARD_SEED) % u64::from(shards)) as u32
    }

    /// The trace's place in the order of shedding: higher ranks are refused first, on every node alike.
    pub fn shed_rank(self) -> u16 {
        self.spread(SHED_SEED) as u16
    }
}

impl std::hash::Hash for TraceId {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write_u128(u128::from_ne_bytes(self.0));
    }
}

impl From<u128> for TraceId {
    fn from(value: u128) -> Self {
        Self(value.to_be_bytes())
    }
}

impl fmt::Display for TraceId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for TraceId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a trace ID: give up to 32 hex digits, not all zero, or a whole traceparent")]
pub struct BadTraceId(String);

/// Reads an ID as people type it: in either case, with leading zeros trimmed, or inside a `traceparent`.
impl FromStr for TraceId {
    type Err = BadTraceId;

    fn from_str(text: &str) -> Result<Self, BadTraceId> {
        let parts: Vec<&str> = text.trim().split('-').collect();
        let digits = match parts[..] {
            [digits] => digits,
            [version, digits, span, _, ..] if (version.len(), digits.len(), span.len()) == (2, 32, 16) => digits,
            _ => "",
        };
        let is_hex = digits.len() <= 32 && digits.bytes().all(|byte| byte.is_ascii_hexdigit());
        match u128::from_str_radix(digits, 16) {
            Ok(value) if is_hex && value != 0 => Ok(value.into()),
            _ => Err(BadTraceId(text.chars().take(80).collect())),
        }
    }
}

/// A host's short ID: 48 bits of the hash of its name, so that it needs no registry. Never zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostId(pub u64);

impl HostId {
    /// The origin of manual triggers that come through the query API.
    pub const API: Self = Self(0);
    /// Stands for the API in the refusal of a baseline's trigger, since no [`Class`](crate::Class) says that.
    pub const BASELINE: Self = Self(1);

    pub fn of(name: &str) -> Self {
        Self((xxh3_64(name.as_bytes()) >> 16).max(2))
    }
}

/// One life of a host's pool, drawn at random when the pool is made. An agent restart keeps it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The 24 bits of the epoch that a crumb carries.
    pub fn tag(self) -> u32 {
        self.0 as u32 & 0xff_ffff
    }
}

/// A host and the life of its pool, as a trail names them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Crumb {
    pub host: HostId,
    pub epoch_tag: u32,
}

impl Crumb {
    pub fn new(host: HostId, epoch: Epoch) -> Self {
        Self { host, epoch_tag: epoch.tag() }
    }
}

/// The secret that keys fingerprints, so that outsiders cannot choose trace IDs that collide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterKey(pub u64);

impl ClusterKey {
    /// The trace's keyed hash. Its top 40 bits are the fingerprint, so one table can be probed by either. Its [`Slot`] lies
    /// below those.
    #[inline]
    pub fn hash(self, trace: TraceId) -> u64 {
        Slot::of(trace).put_in(trace.spread(self.0))
    }

    #[inline]
    pub fn fingerprint(self, trace: TraceId) -> Fingerprint {
        Fingerprint(self.hash(trace) >> 24)
    }

    /// Lets two nodes check that they share a key without sending it.
    pub fn check(self) -> u64 {
        TraceId::default().spread(self.0)
    }
}

/// 40 bits that stand for a trace in a roll call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fingerprint(pub u64);

impl Fingerprint {
    pub const BYTES: usize = 5;

    #[inline]
    pub fn append_to(self, batch: &mut Vec<u8>) {
        batch.extend_from_slice(&self.0.to_le_bytes()[..Self::BYTES]);
    }

    #[inline]
    pub fn read_all(batch: &[u8]) -> impl ExactSizeIterator<Item = Self> + '_ {
        let (fingerprints, _) = batch.as_chunks::<{ Self::BYTES }>();
        fingerprints.iter().map(|&[a, b, c, d, e]| Self(u64::from_le_bytes([a, b, c, d, e, 0, 0, 0])))
    }

    /// The four bits that it sets in its word of a Bloom filter.
    #[inline]
    pub fn sieve_bits(self) -> u64 {
        let mixed = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        [40, 46, 52, 58].into_iter().fold(0, |bits, shift| bits | 1 << (mixed >> shift & 63))
    }

    /// Where a sorted batch has this fingerprint.
    pub fn places_in(self, batch: &[u8]) -> std::ops::Range<usize> {
        let (listed, _) = batch.as_chunks::<{ Self::BYTES }>();
        let first = listed.partition_point(|one| Self::read_all(one).next() < Some(self));
        first..first + Self::read_all(listed[first..].as_flattened()).take_while(|&one| one == self).count()
    }
}

/// One of the equal shares of all trace IDs. A coordinator owns whole slots, so it can say briefly which traces are its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot(u16);

impl Slot {
    pub const COUNT: usize = 1 << 14;
    /// Its place in a [keyed hash](ClusterKey::hash), which is all that a pool's index has of a trace.
    const SHIFT: u32 = 10;

    #[inline]
    pub fn of(trace: TraceId) -> Self {
        Self((trace.spread(!SHARD_SEED) % Self::COUNT as u64) as u16)
    }

    #[inline]
    fn put_in(self, hash: u64) -> u64 {
        hash & !((Self::COUNT as u64 - 1) << Self::SHIFT) | u64::from(self.0) << Self::SHIFT
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT as u16).map(Self)
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }

    #[inline]
    pub(crate) fn rendezvous(self, node: HostId) -> u64 {
        TraceId::from(u128::from(self.0)).spread(node.0)
    }
}

/// A node's score for a trace, before [weights](crate::tier::claim).
#[inline]
pub fn rendezvous(trace: TraceId, node: HostId) -> u64 {
    Slot::of(trace).rendezvous(node)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_read_however_it_was_typed() {
        let traceparent = "00-000000000000000000ab54a98ceb1f0a-00f067aa0ba902b7-01";
        for typed in ["ab54a98ceb1f0a", "00AB54A98CEB1F0A", " 000000000000000000ab54a98ceb1f0a\n", traceparent] {
            assert_eq!(typed.parse::<TraceId>().unwrap().to_string(), "000000000000000000ab54a98ceb1f0a");
        }
        for bad in ["", "0", "+1f", "xyz", "1-2", &"0".repeat(40), &format!("0{}", "f".repeat(32))] {
            assert!(bad.parse::<TraceId>().is_err(), "{bad}");
        }
    }

    #[test]
    fn fingerprints_survive_a_batch() {
        let sent: Vec<_> = (1..9).map(|id| ClusterKey(7).fingerprint(TraceId::from(id))).collect();
        let mut batch = Vec::new();
        sent.iter().for_each(|fingerprint| fingerprint.append_to(&mut batch));
        assert_eq!(Fingerprint::read_all(&batch).collect::<Vec<_>>(), sent);
    }
}
