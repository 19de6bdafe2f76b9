//! Any JSON body. What comes out must be whole protobuf, within the memory that the intake set aside for it.
#![no_main]

use backtrail_model::proto::{Fields, Value};
use backtrail_otlp::{append_span, json_to_protobuf};

fn children(message: &[u8], wanted: u32) -> Vec<&[u8]> {
    let mut fields = Fields::new(message);
    let child = |field| match field {
        (number, Value::Bytes(bytes)) if number == wanted => Some(bytes),
        _ => None,
    };
    let children = fields.by_ref().filter_map(child).collect();
    assert!(fields.rest().is_empty());
    children
}

libfuzzer_sys::fuzz_target!(|json: &[u8]| {
    let Ok(request) = json_to_protobuf(json) else { return };
    assert!(request.len() <= json.len());
    let scopes = children(&request, 1).into_iter().flat_map(|resource| children(resource, 2));
    for span in scopes.flat_map(|scope| children(scope, 2)) {
        append_span(span, &mut Vec::new()).unwrap();
    }
});
