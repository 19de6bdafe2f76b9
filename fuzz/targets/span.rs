//! Any span must come back from its template, and any template and values must be safe to decode.
#![no_main]

use backtrail_model::proto::SpanHead;
use backtrail_span::{Learner, Template};
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;

libfuzzer_sys::fuzz_target!(|parts: [&[u8]; 3]| {
    if let Ok(template) = Template::parse(parts[0]) {
        assert_eq!(template.decode(parts[1], &mut Vec::new()).is_ok(), template.head(parts[1]).is_ok());
    }
    // Spans are compared as prost encodes them again, since a NaN equals nothing.
    let read = |span: &[u8]| Span::decode(span).ok().map(|span| span.encode_to_vec());
    let mut learner = Learner::new(16 << 10);
    // A template is made only for spans that recur.
    for span in (0..36).map(|round| parts[if round < 18 { round / 6 } else { round % 3 }]) {
        let (mut values, mut decoded) = (Vec::new(), Vec::new());
        let Some(number) = learner.encode(span, &mut values) else { continue };
        let template = learner.get(number).unwrap();
        template.decode(&values, &mut decoded).unwrap();
        assert!(decoded == span || decoded.len() < span.len());
        assert!(
            read(span)
                .is_none_or(|sent| Some(sent) == read(&decoded) && template.head(&values) == Ok(SpanHead::scan(span)))
        );
    }
});
