//! Measuring and cutting an encoded `ExportTraceServiceRequest`.

use backtrail_model::TraceId;
use backtrail_model::proto::{Fields, Value, write_field};
use bytes::Bytes;

use crate::otlp::bytes_of;

/// The field that lists the next level, in a request, a `ResourceSpans` and a `ScopeSpans`.
const PATH_TO_SPANS: [u32; 3] = [1, 2, 2];

/// Each field of a message with its tag and length.
pub(super) fn each_field(message: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut fields = Fields::new(message);
    std::iter::from_fn(move || {
        let before = fields.rest();
        fields.next().map(|_| &before[..before.len() - fields.rest().len()])
    })
}

fn spans(request: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes_of(request, 1).flat_map(|resource| bytes_of(resource, 2)).flat_map(|scope| bytes_of(scope, 2))
}

pub(super) fn count_spans(request: &[u8]) -> u64 {
    spans(request).count() as u64
}

/// The trace of each span.
pub(super) fn traces_in(request: &[u8]) -> impl Iterator<Item = TraceId> {
    spans(request).filter_map(|span| bytes_of(span, 1).next()?.try_into().ok()).map(TraceId)
}

/// The request without the traces that are `unwanted`, or `None` if it has none of them. Each `ResourceSpans` is of one trace.
pub(super) fn without(request: &[u8], unwanted: impl Fn(TraceId) -> bool) -> Option<Bytes> {
    let rest = || each_field(request).filter(|field| !traces_in(field).any(&unwanted));
    traces_in(request).any(&unwanted).then(|| Vec::from_iter(rest()).concat().into())
}

/// Two requests that share the spans between them, or `None` if there is only one span.
fn halves(request: &[u8]) -> Option<[Bytes; 2]> {
    halve(request, &PATH_TO_SPANS).map(|both| both.map(Bytes::from))
}

/// Up to `most` requests that share the spans between them. It is a power of two.
pub(super) fn parts(request: Bytes, most: usize) -> Vec<Bytes> {
    match (most > 1).then(|| halves(&request)).flatten() {
        Some(both) => both.into_iter().flat_map(|half| parts(half, most / 2)).collect(),
        None => vec![request],
    }
}

/// Cuts the outermost list that has several items. Both halves get every other field.
fn halve(message: &[u8], path: &[u32]) -> Option<[Vec<u8>; 2]> {
    let (&list, inner) = path.split_first()?;
    let join = |items: &[&[u8]]| {
        let mut half = Vec::new();
        Fields::new(message).filter(|field| field.0 != list).for_each(|field| write_field(&mut half, field.0, field.1));
        items.iter().for_each(|item| write_field(&mut half, list, Value::Bytes(item)));
        half
    };
    match &bytes_of(message, list).collect::<Vec<_>>()[..] {
        [] => None,
        [only] => Some(halve(only, inner)?.map(|half| join(&[&half]))),
        items => Some(<[_; 2]>::from(items.split_at(items.len() / 2)).map(join)),
    }
}
