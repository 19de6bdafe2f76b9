//! Any bytes as the lines of a spool, in both encodings. Every record that comes of them must be well formed.
#![no_main]

use backtrail_model::record::records;
use backtrail_otlp::spooled::Encoding;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for encoding in [Encoding::Json, Encoding::Protobuf] {
        let (mut rest, mut out) = (bytes, Vec::new());
        while let Some(line) = encoding.take_line(&mut rest) {
            encoding.source(line, None);
            if let Some((source, span)) = encoding.split_number(line) {
                encoding.append_records(span, source, &mut out);
            }
        }
        assert!(records(&out).all(|record| record.is_ok()));
    }
});
