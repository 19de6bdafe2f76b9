//! The repeats of a value that has been cut short, as by `input_value='ada@love...'`.
//!
//! Many values begin alike, such as a service's paths. So a short part counts only where the text shows that it was cut.

use std::ops::Range;

use memchr::memmem;

use crate::names::is_boundary;

const SHORTEST_PART: usize = 8;
/// So much of a value's start or end counts wherever it is.
const LONG_PART: usize = 64;
const MOST_ELLIPSES: usize = 16;

/// A value's start and its end, one of which every repeat contains.
pub fn shortest_parts(value: &[u8]) -> [&[u8]; 2] {
    let len = value.len().min(SHORTEST_PART);
    [&value[..len], &value[value.len() - len..]]
}

/// The first ellipses of a text, each with any quote just before it.
pub fn ellipses(text: &[u8]) -> Vec<Range<usize>> {
    let starts = ["...", "…"].into_iter().flat_map(|dots| memmem::find_iter(text, dots).take(MOST_ELLIPSES));
    starts.map(|start| start - usize::from(matches!(text[..start], [.., b'\'' | b'"']))..start + 3).collect()
}

/// Where the text has a start of the value before an ellipsis, or an end of it after one, or stops inside one of its words.
/// A long start takes the rest of the text with it, and a long end all that is before, unless the value is whole there.
pub fn parts_of(value: &[u8], text: &[u8], ellipses: &[Range<usize>]) -> Vec<Range<usize>> {
    let lengths = || (SHORTEST_PART..value.len().min(LONG_PART)).rev();
    let start_before = |end: usize| lengths().find(|&len| text[..end].ends_with(&value[..len]));
    let end_after = |start: usize| lengths().find(|&len| text[start..].starts_with(&value[value.len() - len..]));
    let mut parts = Vec::new();
    for &Range { start, end } in ellipses {
        parts.extend(start_before(start).map(|len| start - len..start));
        parts.extend(end_after(end).map(|len| end..end + len));
    }
    parts.extend(
        start_before(text.len()).filter(|&len| !is_boundary(value, len)).map(|len| text.len() - len..text.len()),
    );
    let long = value.get(..LONG_PART).and_then(|start| memmem::find(text, start));
    parts.extend(long.filter(|&start| !text[start..].starts_with(value)).map(|start| start..text.len()));
    let long = value.last_chunk::<LONG_PART>().and_then(|end| memmem::rfind(text, end)).map(|start| start + LONG_PART);
    parts.extend(long.filter(|&end| !text[..end].ends_with(value)).map(|end| 0..end));
    parts
}
