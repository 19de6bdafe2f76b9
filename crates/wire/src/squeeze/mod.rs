//! Compression for records, in an agent's pool and on its links. A change here changes both formats' versions.
//!
//! Spans repeat whole fields, over far more than one block, and differ in IDs that no match can shorten. So the
//! encoder follows the records' own structure where a general compressor would search byte by byte: it looks each
//! field up in a dictionary that outlives the block, packs hex digits in pairs, and leaves only free text to LZ4.
//! The decoder knows nothing of records.
//!
//! ```text
//! block       length of the operations: u32    length of the text: u32    high half of times: u32
//!             operations    the text, as one LZ4 block if it is 256 bytes or more
//! operation   1iiiiiii iiiiiiii   the dictionary's phrase at 8 i
//!             000nnnnn            n bytes, which follow
//!             001nnnnn            the next n bytes of the text
//!             010nnnnn            16 n lower-case hex digits, of which 8 n bytes follow
//!             011nnnnn            n bytes from earlier in the block; the distance follows as a u16
//!             00000000, 00100000  a span's start or end field, of which the low 4 bytes follow
//!             01100000            the start of a phrase: its i follows as a u16, and the length as a varint
//! n           1 to 30, or 31 with the real figure in a varint after the operation's byte
//! dictionary  phrases, each a u16 length (its top bit is the encoder's) and its bytes, padded to a multiple of 8
//! ```

mod decode;
mod encode;
mod hex;
mod phrases;

pub use decode::decode;
pub use encode::Encoder;

/// The most that a block grows by.
pub const OVERHEAD: usize = HEADER_LEN + 8;
pub const LARGEST_DICTIONARY: usize = 8 << 15;

const HEADER_LEN: usize = 12;
const PHRASE: u8 = 0x80;
const RAW: u8 = 0x00;
const TEXT: u8 = 0x20;
const HEX: u8 = 0x40;
const COPY: u8 = 0x60;
const LONG: u8 = 31;
const START_TIME: u8 = RAW;
const END_TIME: u8 = TEXT;
const PART: u8 = COPY;
const SHORTEST_PACKED_TEXT: usize = 256;
/// The protobuf tags of a span's two times.
const START_TAG: u8 = 7 << 3 | 1;
const END_TAG: u8 = 8 << 3 | 1;

/// Brings memory into the cache, in a loop so short that its misses overlap. Stepping through cold records, or
/// looking things up in a cold table, would take them one at a time.
#[inline]
pub fn warm<T: Copy>(items: &[T]) {
    items.iter().step_by(64 / size_of::<T>()).for_each(|&item| _ = std::hint::black_box(item));
}

#[cfg(test)]
mod tests {
    use backtrail_model::proto::{Value, write_field};
    use backtrail_model::record::{Body, Header, Record};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// A span with fresh IDs, and the first `len` bytes of one of a few statements.
    fn span(random: &mut SmallRng, len: usize) -> Vec<u8> {
        let (mut span, mut words) = (Vec::new(), SmallRng::seed_from_u64(random.random_range(0..30)));
        write_field(&mut span, 2, Value::Bytes(&random.random::<[u8; 8]>()));
        write_field(&mut span, 4, Value::Bytes(&[random.random_range(0..4); 8]));
        write_field(&mut span, 5, Value::Bytes(b"look up tariff"));
        [7, 8]
            .into_iter()
            .for_each(|time| write_field(&mut span, time, Value::Fixed64(random.random_range(0..1 << 33))));
        let statement: String = (0..len).map(|_| words.random_range('g'..='z')).collect();
        let digits = format!("{:032x}", random.random::<u128>()).repeat(if len % 50 == 1 { 40 } else { 1 });
        for (key, text) in [("request.id", digits + "-7"), ("db.query.text", statement), ("zone", "north".into())] {
            let (mut value, mut pair) = (Vec::new(), Vec::new());
            write_field(&mut value, 1, Value::Bytes(text.as_bytes()));
            write_field(&mut pair, 1, Value::Bytes(key.as_bytes()));
            write_field(&mut pair, 2, Value::Bytes(&value));
            write_field(&mut span, 9, Value::Bytes(&pair));
        }
        span
    }

    fn block(random: &mut SmallRng, span_bytes: std::ops::Range<usize>) -> Vec<u8> {
        let mut block = Vec::new();
        for _ in 0..20 {
            let header = Header { trace: random.random::<u128>().into(), visit: random.random(), source: 0, flags: 0 };
            let begin = Body::Begin {
                start_unix_ns: 1,
                parent_span: 2,
                start_boot_ms: 3,
                trail: b"trail",
                operation: b"GET /quote",
            };
            let call = Body::Call { span: 4, number: 5, dialled: b"host-1", service: b"rates" };
            [begin, call].into_iter().for_each(|body| Record { header, body }.append_to(&mut block));
            for _ in 0..4 {
                let len = random.random_range(span_bytes.clone());
                Record { header, body: Body::Span(&span(random, len)) }.append_to(&mut block);
            }
        }
        block
    }

    fn round_trip(encoder: &mut Encoder, raw: &[u8]) -> Vec<u8> {
        let (mut packed, mut out) = (Vec::new(), Vec::new());
        encoder.encode(raw, &mut packed);
        assert!(packed.len() <= raw.len() + OVERHEAD);
        assert_eq!(decode(&packed, encoder.dictionary(), raw.len(), &mut out), Some(()));
        assert!(out == raw);
        packed
    }

    #[test]
    fn spans_come_back_and_take_less_than_with_lz4_whether_or_not_their_sizes_repeat() {
        for span_bytes in [200..201, 0..600] {
            let (mut encoder, mut random) = (Encoder::new(LARGEST_DICTIONARY), SmallRng::seed_from_u64(1));
            (0..10).for_each(|_| drop(round_trip(&mut encoder, &block(&mut random, span_bytes.clone()))));
            let raw = block(&mut random, span_bytes);
            assert!(round_trip(&mut encoder, &raw).len() < lz4_flex::block::compress(&raw).len() * 3 / 4);
        }
    }

    #[test]
    fn any_bytes_come_back_and_a_damaged_block_never_panics() {
        let (mut encoder, mut random) = (Encoder::new(2_048), SmallRng::seed_from_u64(2));
        for round in 0..1_500 {
            let mut raw = block(&mut random, 0..600);
            raw.truncate(random.random_range(0..raw.len()));
            for _ in 0..raw.len().min(round % 200) {
                let place = random.random_range(0..raw.len());
                raw[place] = random.random();
            }
            let mut packed = round_trip(&mut encoder, &raw);
            let (place, mut out) = (random.random_range(0..packed.len()), Vec::new());
            packed[place] = random.random();
            assert!(decode(&packed, encoder.dictionary(), raw.len(), &mut out).is_none() || out.len() == raw.len());
        }
    }

    #[test]
    fn hex_packing_takes_exactly_the_lower_case_digits() {
        for byte in 0..=u8::MAX {
            for place in 0..16 {
                let mut digits = *b"0123456789abcdef";
                digits[place] = byte;
                let expected = matches!(byte, b'0'..=b'9' | b'a'..=b'f').then_some(digits);
                assert_eq!(hex::pack_hex(&digits).map(hex::unpack_hex), expected);
            }
        }
    }
}
