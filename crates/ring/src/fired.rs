//! Trigger records, which exist only in the ring.
//!
//! ```text
//! a record header with kind 0x80, the class in `flags` and the time (Unix microseconds) in `visit`;
//! then rule, operation and error, each after its length: u8; then the IDs of related traces
//! ```

use backtrail_model::record::{HEADER_LEN, Header};
use backtrail_model::{Cause, Class, MAX_RELATED, Source, Text, TraceId, related_traces};

pub const KIND: u8 = 0x80;
/// The rule of a record that fires nothing, and names a trigger which the ring has refused and counted.
pub const REFUSAL_RULE: &str = "lane_full";
const ID_LEN: usize = size_of::<TraceId>();
const MAX_TEXT: usize = 128;
pub const MAX_LEN: usize = HEADER_LEN + 3 * (1 + MAX_TEXT) + MAX_RELATED * ID_LEN;

/// A trigger as the application fires it. Each text is cut at 128 bytes, and `related` at [`MAX_RELATED`].
#[derive(Clone, Copy, Debug)]
pub struct Firing<'a> {
    pub trace: TraceId,
    pub class: Class,
    pub unix_us: u64,
    pub rule: &'a [u8],
    pub operation: &'a [u8],
    pub error: &'a [u8],
    pub related: &'a [TraceId],
}

impl Firing<'_> {
    pub(crate) fn encode<'a>(&self, buffer: &'a mut [u8; MAX_LEN]) -> &'a [u8] {
        let mut len = HEADER_LEN;
        for text in [self.rule, self.operation, self.error] {
            let text = &text[..text.len().min(MAX_TEXT)];
            buffer[len] = text.len() as u8;
            buffer[len + 1..][..text.len()].copy_from_slice(text);
            len += 1 + text.len();
        }
        for trace in self.related.iter().take(MAX_RELATED) {
            buffer[len..][..ID_LEN].copy_from_slice(&trace.0);
            len += ID_LEN;
        }
        let header = Header { trace: self.trace, visit: self.unix_us, source: 0, flags: self.class as u8 };
        buffer[..HEADER_LEN].copy_from_slice(&header.to_bytes(KIND, len));
        &buffer[..len]
    }
}

/// A trigger as the agent reads it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fired {
    pub trace: TraceId,
    pub class: Class,
    pub unix_us: u64,
    /// `error` is the application's own text, which may hold IDs and numbers.
    pub cause: Cause,
}

impl Fired {
    /// Whether it only names a trigger that the ring has counted as dropped.
    pub fn is_refusal(&self) -> bool {
        self.cause.rule == REFUSAL_RULE
    }

    /// Reads the trigger record at the start of `bytes`, and returns it with its length.
    pub(crate) fn parse(bytes: &[u8], sources: &[Source]) -> Option<(Self, usize)> {
        let header: &[u8; HEADER_LEN] = bytes.first_chunk()?;
        let len = u32::from_le_bytes([header[0], header[1], header[2], 0]) as usize;
        let trace = Some(TraceId(*header[8..].first_chunk()?)).filter(|trace| !trace.is_zero())?;
        let mut rest = bytes.get(HEADER_LEN..len)?;
        let mut text = || {
            let len = *rest.split_off_first()?;
            rest.split_off(..usize::from(len))
                .map(|text| Text::from_utf8(text).unwrap_or_else(|_| Text::from_utf8_lossy(text)))
        };
        let (rule, operation, error, service) = (text()?, text()?, text()?, sources.first()?.service.clone());
        let (named, rest) = rest.as_chunks::<ID_LEN>();
        let related = related_traces(trace, named.iter().copied().map(TraceId));
        let cause = Cause { rule, operation, error, service, related, ..Cause::default() };
        let class = *Class::ALL.get(usize::from(header[7]))?;
        let fired = Self { trace, class, unix_us: u64::from_le_bytes(*header.last_chunk()?), cause };
        rest.is_empty().then_some((fired, len))
    }
}
