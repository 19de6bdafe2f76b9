//! Span content that compresses like real spans, as a pure function of a seed, so that a checker can make it again.
//!
//! A span has eight attributes. A fifth of its bytes are fresh random IDs and numbers, on top of its span IDs and
//! times. The rest is what real spans repeat: keys, a function name, and one of a few statements of its operation.

use std::sync::LazyLock;

use backtrail_model::proto::{self, write_field};

use crate::random::{Random, mix};

pub const VISIT_KEY: &str = "lab.visit";
pub const SPAN_KEY: &str = "lab.span";

/// The encoded size of everything in a span but its three IDs and its statement, with a name of usual length.
const FIXED_BYTES: usize = 250;
const STATEMENTS_PER_OPERATION: u32 = 4;
const CORPUS_BYTES: usize = 128 << 10;

const WORDS: &str = "SELECT FROM WHERE AND JOIN ON UPDATE SET INSERT INTO VALUES ORDER BY LIMIT GROUP parcel shipment \
    depot route carrier invoice customer address tariff zone pallet driver vehicle manifest customs label status \
    weight_grams created_at updated_at account_id region postcode currency amount_cents scanned_at priority hub \
    lane slot booking contract surcharge claim dock trailer seal_number eta window version tenant";

static CORPUS: LazyLock<String> = LazyLock::new(|| {
    let words: Vec<&str> = WORDS.split_whitespace().collect();
    let (mut random, mut text) = (Random::new(1), String::new());
    while text.len() < 2 * CORPUS_BYTES {
        text.push_str(words[random.below(words.len() as u32) as usize]);
        text.push_str([" ", " ", " ", ", ", ".", "_", " = ? ", " IN (?) "][random.below(8) as usize]);
    }
    text
});

/// Decides one span's content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpanSpec {
    /// Differs for every trace.
    pub trace_seed: u64,
    /// Spans of one operation share their repeated text. A fleet has about a thousand operations.
    pub operation: u64,
    pub visit: u32,
    pub span: u32,
    /// The size to aim for, as OTLP protobuf with a trace ID.
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    Int(i64),
    Text(&'a str),
}

/// Makes spans' attributes, and allocates only when a span is larger than any before it.
#[derive(Debug, Default)]
pub struct Content {
    hex: Vec<u8>,
    long_statement: String,
}

impl Content {
    /// How many of the attributes fit in a span of this size.
    pub fn attribute_count(bytes: u32) -> usize {
        2 + [130, 160, 190, 225, 275, 275].iter().filter(|&&needs| bytes >= needs).count()
    }

    #[inline]
    pub fn attributes(&mut self, spec: SpanSpec) -> [(&'static str, Value<'_>); 8] {
        let mut random = Random::new(mix(spec.trace_seed, u64::from(spec.visit) << 32 | u64::from(spec.span)));
        // The random number takes four bytes, and the IDs the rest of the fifth.
        let id_bytes = (spec.bytes as usize / 5).saturating_sub(4).max(24);
        self.hex.resize(id_bytes.next_multiple_of(16), 0);
        for digits in self.hex.as_chunks_mut::<16>().0 {
            let bits = random.bits();
            digits[..8].copy_from_slice(&hex_digits(bits as u32));
            digits[8..].copy_from_slice(&hex_digits((bits >> 32) as u32));
        }
        let ids = str::from_utf8(&self.hex[..id_bytes]).unwrap_or_default();
        let id_len = (id_bytes / 3).min(32);

        let corpus = CORPUS.as_str();
        let place = mix(spec.operation, u64::from(spec.span % STATEMENTS_PER_OPERATION));
        let text = |bits: u64, len: usize| &corpus[bits as usize % CORPUS_BYTES..][..len];
        let statement_len = (spec.bytes as usize).saturating_sub(FIXED_BYTES + id_bytes);
        let statement = if statement_len <= CORPUS_BYTES {
            text(place, statement_len)
        } else {
            self.long_statement.clear();
            self.long_statement.extend(corpus.chars().cycle().take(statement_len));
            &self.long_statement
        };
        [
            (VISIT_KEY, Value::Int(spec.visit.into())),
            (SPAN_KEY, Value::Int(spec.span.into())),
            ("request.id", Value::Text(&ids[..id_len])),
            ("session.id", Value::Text(&ids[id_len..2 * id_len])),
            ("shipment.id", Value::Text(&ids[2 * id_len..])),
            ("message.size", Value::Int((1 << 21) + i64::from(random.below((1 << 28) - (1 << 21))))),
            ("code.function", Value::Text(text(place >> 32, 20))),
            ("db.query.text", Value::Text(statement)),
        ]
    }

    /// Appends a whole OTLP `Span` without its trace ID, for measuring parts of the product apart from the SDK.
    pub fn encode(&mut self, spec: SpanSpec, out: &mut Vec<u8>) {
        use proto::Value::{Bytes, Fixed64, Varint};
        let id = |visit: u32, span: u32| mix(!spec.trace_seed, u64::from(visit) << 32 | u64::from(span)).to_be_bytes();
        let mut random = Random::new(u64::from_be_bytes(id(spec.visit, spec.span)));
        let start = 1_800_000_000_000_000_000 + spec.trace_seed % (1 << 36) + u64::from(random.below(1 << 24));
        write_field(out, 2, Bytes(&id(spec.visit, spec.span)));
        match (spec.visit, spec.span) {
            (0, 0) => {}
            (visit, 0) => write_field(out, 4, Bytes(&id(visit / 2, 0))),
            (visit, _) => write_field(out, 4, Bytes(&id(visit, 0))),
        }
        write_field(out, 5, Bytes(format!("operation-{:04}", spec.operation % 10_000).as_bytes()));
        write_field(out, 6, Varint(if spec.span == 0 { 2 } else { 1 }));
        write_field(out, 7, Fixed64(start));
        write_field(out, 8, Fixed64(start + u64::from(random.below(1 << 22))));
        self.encode_attributes(spec, out);
    }

    /// Appends the span's attributes, as OTLP.
    pub fn encode_attributes(&mut self, spec: SpanSpec, out: &mut Vec<u8>) {
        use proto::Value::{Bytes, Varint};
        let (mut any, mut pair) = (Vec::new(), Vec::new());
        for (key, value) in self.attributes(spec).into_iter().take(Self::attribute_count(spec.bytes)) {
            any.clear();
            pair.clear();
            match value {
                Value::Text(text) => write_field(&mut any, 1, Bytes(text.as_bytes())),
                Value::Int(number) => write_field(&mut any, 3, Varint(number as u64)),
            }
            write_field(&mut pair, 1, Bytes(key.as_bytes()));
            write_field(&mut pair, 2, Bytes(&any));
            write_field(out, 9, Bytes(&pair));
        }
    }
}

/// Eight lower-case hex digits, one for each nibble, computed in one register.
#[inline]
fn hex_digits(bits: u32) -> [u8; 8] {
    const EACH: u64 = 0x0101_0101_0101_0101;
    let spread = (u64::from(bits) | u64::from(bits) << 28) & (0x0f * EACH);
    let letters = ((spread + 6 * EACH) >> 4) & EACH;
    (spread + u64::from(b'0') * EACH + letters * u64::from(b'a' - b'0' - 10)).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRACE_ID_FIELD: usize = 18;
    const SPEC: SpanSpec = SpanSpec { trace_seed: 1, operation: 7, visit: 3, span: 1, bytes: 500 };

    fn encoded(spec: SpanSpec) -> Vec<u8> {
        let mut out = Vec::new();
        Content::default().encode(spec, &mut out);
        out
    }

    #[test]
    fn a_span_has_the_size_asked_for() {
        for bytes in [350, 500, 5_000, 1_000_000] {
            let len = encoded(SpanSpec { bytes, ..SPEC }).len() + TRACE_ID_FIELD;
            assert!(len.abs_diff(bytes as usize) <= 5 + bytes as usize / 200, "{len} for {bytes}");
        }
    }

    #[test]
    fn a_fifth_of_a_span_is_fresh() {
        let (first, second) = (encoded(SPEC), encoded(SpanSpec { trace_seed: 2, ..SPEC }));
        assert!(first.iter().zip(&second).filter(|(a, b)| a != b).count() >= 100);
        assert_eq!(first, encoded(SPEC));
    }
}
