//! The text of trails. Crumbs have a fixed width, so an SDK only splices text; trails are decoded for flagged
//! traces alone.
//!
//! ```text
//! going down, tracestate key "bt":   1 <span: 16 hex> <number: 1-8 hex> . <caller> [<entry> [<passed> ...]] [<signature>]
//! coming back, "backtrail-trail":    1 <replier> [<served> ...] [<echo>] [. <anything>]
//! crumb:                             12 base64url characters: 48 bits of host, then 24 of epoch
//! ```
//!
//! A crumb whose host is zero ([`UNKNOWN_CRUMB`]) holds the place of a process that has not met its agent yet.

use std::fmt;

use sha2::{Digest, Sha256};

use crate::{ClusterKey, Crumb, HostId, TraceId};

pub const TRACESTATE_KEY: &str = "bt";
pub const REPLY_HEADER: &str = "backtrail-trail";
pub const VERSION: u8 = b'1';
pub const CRUMB_LEN: usize = 12;
pub const UNKNOWN_CRUMB: [u8; CRUMB_LEN] = [b'A'; CRUMB_LEN];
/// The most crumbs that are read in either direction, and that a reply carries.
pub const MAX_CRUMBS: usize = 8;
/// The most crumbs that a call carries after its sender's. With a signature, the `tracestate` member then has at most
/// 121 characters. W3C Trace Context has a proxy drop members of over 128 first.
pub const MAX_PASSED_CRUMBS: usize = 6;
/// The first 16 bits of every span ID that the Rust SDK or a plug-in makes. A proxy that strips a trail passes on
/// `traceparent`, so its parent ID still shows that the caller is inside the fleet.
const SPAN_ID_MARK: u64 = 0xb7ac;

/// A marked span ID with the low 47 of these random bits. Bit 47 is room for a carry.
#[inline(always)]
pub const fn mark_span_id(random: u64) -> u64 {
    SPAN_ID_MARK << 48 | random & ((1 << 47) - 1)
}

pub const fn is_marked(span_id: u64) -> bool {
    span_id >> 48 == SPAN_ID_MARK
}

/// Bytes 4 to 7 of every trace ID that the Rust SDK or a plug-in makes. A hop may replace the parent ID and drop the
/// trail, and the trace ID still shows that the request began inside the fleet.
const TRACE_ID_MARK: [u8; 4] = [0xb7, 0xac, 0xb7, 0xac];

#[inline(always)]
pub fn mark_trace_id(mut random: TraceId) -> TraceId {
    random.0[4..8].copy_from_slice(&TRACE_ID_MARK);
    random
}

pub fn began_inside(trace: TraceId) -> bool {
    trace.0[4..8] == TRACE_ID_MARK
}

/// The visit ID of a root whose SDK has just made the trace's ID, so that no host has an older record of the trace. A root
/// that is given its trace's ID, such as a retry's, has a random visit ID.
#[inline(always)]
pub fn first_visit_id(trace: TraceId) -> u64 {
    mark_span_id(u128::from_be_bytes(trace.0) as u64)
}

/// A call's number has the top bit, 11 bits of the sender's boot clock in seconds, and 20 bits of count.
const TIMED: u32 = 1 << 31;
const COUNT_BITS: u32 = 20;
const TIMED_SECONDS: u64 = 1 << 11;

/// The number of a visit's `count`th call. A count that needs over 20 bits is its own number, and has no time.
#[inline(always)]
pub const fn call_number(count: u32, boot_s: u64) -> u32 {
    if count >> COUNT_BITS == 0 { TIMED | ((boot_s % TIMED_SECONDS) as u32) << COUNT_BITS | count } else { count }
}

/// The second in which a call was sent, by its sender's boot clock and modulo 2,048.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SentSecond(u16);

impl SentSecond {
    #[inline]
    pub fn of(number: u32) -> Option<Self> {
        (number & TIMED != 0).then_some(Self(((number & !TIMED) >> COUNT_BITS) as u16))
    }

    /// How long ago the second last began, when that clock reads `clock_ms`.
    #[inline]
    pub fn age_ms(self, clock_ms: u64) -> u64 {
        let lap_ms = TIMED_SECONDS * 1_000;
        (clock_ms % lap_ms + lap_ms - u64::from(self.0) * 1_000) % lap_ms
    }
}

const ALPHABET: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const NOT_A_DIGIT: u8 = 0x80;
const DIGITS: [u8; 256] = {
    let mut digits = [NOT_A_DIGIT; 256];
    let mut value = 0;
    while value < 64 {
        digits[ALPHABET[value] as usize] = value as u8;
        value += 1;
    }
    digits
};

impl Crumb {
    pub fn to_text(self) -> [u8; CRUMB_LEN] {
        let bits = u128::from(self.host.0) << 24 | u128::from(self.epoch_tag);
        std::array::from_fn(|place| ALPHABET[(bits >> (66 - 6 * place)) as usize & 63])
    }

    /// `None` for malformed text and for [`UNKNOWN_CRUMB`].
    #[inline]
    pub fn from_text(text: &[u8; CRUMB_LEN]) -> Option<Self> {
        let digits = text.map(|byte| DIGITS[usize::from(byte)]);
        let number = |digits: &[u8]| digits.iter().fold(0, |bits, &digit| bits << 6 | u64::from(digit));
        let crumb = Self { host: HostId(number(&digits[..8])), epoch_tag: number(&digits[8..]) as u32 };
        (digits.iter().all(|&digit| digit != NOT_A_DIGIT) && crumb.host.0 != 0).then_some(crumb)
    }
}

/// The file, beside the rings, in which the agent leaves the [`TrailKey`] in hex.
pub const KEY_FILE: &str = "trail.key";
/// The file there that has the text of the agent's [`Crumb`], for a plug-in whose endpoint is not the agent.
pub const CRUMB_FILE: &str = "crumb";

/// Shows that a trail was written inside the fleet. It is shorter than a crumb, so a reader of crumbs passes over it.
pub type Signature = [u8; 8];

/// The secret with which the fleet's applications sign their trails. It does not give away the cluster's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrailKey(pub [u8; 16]);

impl TrailKey {
    pub fn of(cluster: ClusterKey) -> Self {
        let digest = Sha256::new().chain_update("backtrail trail key").chain_update(cluster.0.to_be_bytes()).finalize();
        Self(std::array::from_fn(|place| digest[place]))
    }

    /// From the text of the [`KEY_FILE`].
    pub fn parse(text: &str) -> Option<Self> {
        u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32).map(|key| Self(key.to_be_bytes()))
    }

    /// Hides the pool's [epoch tag](Crumb::epoch_tag) in the first three bytes of a trace ID that was made there. The ID of a
    /// process that does not know its pool stays random.
    #[inline]
    pub fn name_entry(self, mut trace: TraceId, epoch_tag: u32) -> TraceId {
        if epoch_tag != 0 {
            let hidden = epoch_tag ^ self.entry_mask(trace);
            trace.0[..3].copy_from_slice(&hidden.to_be_bytes()[1..]);
        }
        trace
    }

    /// Undoes [`Self::name_entry`]. Any other ID gives random bits.
    pub fn entry_of(self, trace: TraceId) -> u32 {
        u32::from_be_bytes([0, trace.0[0], trace.0[1], trace.0[2]]) ^ self.entry_mask(trace)
    }

    #[inline]
    fn entry_mask(self, trace: TraceId) -> u32 {
        let digest = Sha256::new().chain_update(self.0).chain_update(&trace.0[8..]).finalize();
        u32::from_be_bytes([0, digest[0], digest[1], digest[2]])
    }

    /// The first 48 bits of SHA-256(key, trace ID). The input has a fixed length, so it needs no HMAC.
    #[inline]
    pub fn sign(self, trace: TraceId) -> Signature {
        let digest = Sha256::new().chain_update(self.0).chain_update(trace.0).finalize();
        let bits = u64::from_be_bytes(std::array::from_fn(|place| digest[place]));
        std::array::from_fn(|place| ALPHABET[(bits >> (58 - 6 * place)) as usize & 63])
    }

    /// It compares numbers, so that the time taken does not show how much of the signature is right.
    pub fn has_signed(self, trace: TraceId, signature: Signature) -> bool {
        u64::from_ne_bytes(signature) == u64::from_ne_bytes(self.sign(trace))
    }
}

/// A trail going down without its signature, and that signature, if it has one.
#[inline]
pub fn split_signature(trail: &[u8]) -> Option<(&[u8], Signature)> {
    let (unsigned, &signature) = trail.split_last_chunk()?;
    let crumbs_len = unsigned[unsigned.iter().position(|&byte| byte == b'.')? + 1..].len();
    (crumbs_len > 0 && crumbs_len.is_multiple_of(CRUMB_LEN)).then_some((unsigned, signature))
}

impl fmt::Display for TrailKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// The crumbs of one trail, nearest host first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Crumbs<'a>(&'a [[u8; CRUMB_LEN]]);

impl<'a> Crumbs<'a> {
    /// A truncated last crumb, and crumbs past the limit, are ignored.
    fn new(text: &'a [u8]) -> Self {
        let (crumbs, _) = text.as_chunks();
        Self(&crumbs[..crumbs.len().min(MAX_CRUMBS)])
    }

    /// The crumbs of a response trail; none if it is malformed.
    pub fn of_reply(text: &'a [u8]) -> Self {
        match text {
            [VERSION, rest @ ..] => Self::new(rest.split(|&byte| byte == b'.').next().unwrap_or_default()),
            _ => Self::default(),
        }
    }

    /// The caller going down, or the replier coming back.
    pub fn nearest(self) -> Option<Crumb> {
        Crumb::from_text(self.0.first()?)
    }

    pub fn iter(self) -> impl Iterator<Item = Crumb> + 'a {
        self.0.iter().filter_map(Crumb::from_text)
    }
}

/// The value of a request's `bt` entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trail<'a> {
    /// With `number`, the call that carried this trail.
    pub span: u64,
    pub number: u32,
    pub crumbs: Crumbs<'a>,
}

impl<'a> Trail<'a> {
    pub fn parse(text: &'a [u8]) -> Option<Self> {
        let (span, rest) = text.strip_prefix(&[VERSION])?.split_at_checked(16)?;
        let dot = rest.iter().take(9).position(|&byte| byte == b'.').filter(|&dot| dot > 0)?;
        Some(Self { span: hex(span)?, number: hex(&rest[..dot])? as u32, crumbs: Crumbs::new(&rest[dot + 1..]) })
    }
}

/// The text of a trail's caller and of its request's entry. It decodes nothing, so it is cheap enough for every visit.
#[inline]
pub fn caller_and_entry(trail: &[u8]) -> Option<[&[u8; CRUMB_LEN]; 2]> {
    let after_span = trail.get(17..)?;
    let (crumbs, _) = after_span[after_span.iter().position(|&byte| byte == b'.')? + 1..].as_chunks();
    let caller = crumbs.first()?;
    Some([caller, crumbs.get(1).unwrap_or(caller)])
}

/// When a trail's call was sent, if its number says so. It reads only the number's first three digits.
#[inline]
pub fn sent_second(trail: &[u8]) -> Option<SentSecond> {
    let [digits @ .., b'.'] = trail.get(17..26)? else { return None };
    SentSecond::of((hex(&digits[..3])? as u32) << COUNT_BITS).filter(|_| !digits.contains(&b'.'))
}

fn hex(digits: &[u8]) -> Option<u64> {
    // Random digits would make a branch for each unforeseeable.
    static VALUES: [u8; 256] = {
        let (mut values, mut byte) = ([NOT_A_DIGIT; 256], 0);
        while byte < 128 {
            if let Some(value) = (byte as u8 as char).to_digit(16) {
                values[byte] = value as u8;
            }
            byte += 1;
        }
        values
    };
    let values = digits.iter().map(|&digit| VALUES[usize::from(digit)]);
    let (number, all) = values.fold((0, 0), |(number, all), value| (number << 4 | u64::from(value), all | value));
    (all < 16).then_some(number)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;

    #[test]
    #[should_panic(expected = "KNOWN ISSUE: span IDs collide")]
    fn known_issue_two_spans_of_a_giant_trace_hardly_ever_share_an_id() {
        let ids = 2f64.powi((mark_span_id(u64::MAX) ^ mark_span_id(0)).count_ones() as i32);
        let chance = 1e6 * 1e6 / 2.0 / ids;
        assert!(chance < 1e-6, "KNOWN ISSUE: span IDs collide in one trace of a million spans in {:.0}", 1.0 / chance);
    }

    #[test]
    fn a_calls_number_gives_its_age_across_the_clocks_lap_and_an_untimed_one_gives_none() {
        let age_ms = |number: u32, clock_ms| {
            sent_second(format!("100f067aa0ba902b7{number:x}.AAAAAAAAAAAA").as_bytes()).map(|it| it.age_ms(clock_ms))
        };
        assert_eq!(age_ms(call_number(1, 4_095), 4_097_500), Some(2_500));
        assert_eq!([1, 0xfff, call_number(1 << 20, 7), 0x7fff_ffff].map(|number| age_ms(number, 7_000)), [None; 4]);
    }

    #[test]
    fn a_truncated_trail_keeps_its_whole_crumbs() {
        let crumb = Crumb::new(HostId::of("host-7"), Epoch(0x1234_5678_9abc));
        let text = [b"100f067aa0ba902b71f.".as_slice(), &crumb.to_text(), &UNKNOWN_CRUMB, b"abc"].concat();
        let trail = Trail::parse(&text).unwrap();
        assert_eq!((trail.span, trail.number), (0x00f0_67aa_0ba9_02b7, 31));
        assert_eq!(trail.crumbs.iter().collect::<Vec<_>>(), [crumb]);
        assert_eq!(Crumbs::of_reply(&[b"1".as_slice(), &crumb.to_text(), b".x"].concat()).nearest(), Some(crumb));
        assert_eq!(Trail::parse(b"200f067aa0ba902b71f."), None);
    }
}
