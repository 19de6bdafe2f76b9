//! Any bytes must come back from the encoder, and any block and dictionary must be safe to decode.
#![no_main]

use backtrail_model::record::{Body, Header, Record};
use backtrail_wire::squeeze::{Encoder, OVERHEAD, decode};

libfuzzer_sys::fuzz_target!(|input: (u16, [&[u8]; 3])| {
    let (len, parts) = (usize::from(input.0), input.1);
    let mut out = Vec::new();
    assert!(decode(parts[0], parts[1], len, &mut out).is_none() || out.len() == len);

    let (mut encoder, mut packed) = (Encoder::new(2_048), Vec::new());
    let header = Header { trace: 1.into(), visit: 1, source: 0, flags: 0 };
    // A field enters the dictionary only after it has been in several blocks.
    for round in 0..8 {
        let mut raw = Vec::new();
        for part in [0, round / 3, round % 2] {
            Record { header, body: Body::Span(parts[part]) }.append_to(&mut raw);
        }
        raw.extend(parts[2]);
        encoder.encode(&raw, &mut packed);
        assert!(packed.len() <= raw.len() + OVERHEAD);
        out.clear();
        assert!(decode(&packed, encoder.dictionary(), raw.len(), &mut out).is_some() && out == raw);
    }
});
