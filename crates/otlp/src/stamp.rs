//! The reserved span attribute in which plug-ins carry a visit's records.
//!
//! ```text
//! 1 <visit> <span|top|entry|cancelled|note> <export delay in ms>
//! begin <entry|inner> <start in Unix ns>[/<start in ms since boot>] <parent span> <trail> <operation>
//! call <request|message> <span> <number> <dialled> <service>
//! reply <direct|indirect> <number> <trail>
//! end <count>
//! .
//! ```
//!
//! IDs are hex and other numbers decimal. The last line shows that no attribute limit has cut the text.

use std::str::FromStr;

use backtrail_model::TraceId;
use backtrail_model::record::{Body, Header, LOOSE_VISIT, Record, flag};

pub const KEY: &[u8] = b"backtrail.visit";
/// The whole stamp on the SDK's export of a span that the plug-in has delivered itself.
pub const COPY: &[u8] = b"copy";
/// The whole stamp of a span that takes a request, from a plug-in that cannot count its visit.
pub const LOOSE_ENTRY: &[u8] = b"entry";
/// The whole stamp of a note whose name says why its plug-in cannot see all that its process does.
pub const UNFIT: &[u8] = b"unfit";
/// The start of the whole stamp of a note that counts the failed requests for which a plug-in had no room.
const DROPPED: &[u8] = b"dropped ";
const MAX_LINE_LEN: usize = 64 << 10;
const MAX_EXPORT_DELAY_MS: u32 = 60_000;

#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub visit: u64,
    /// `None` for a note: a span that only carries the stamp, and is not kept.
    pub span_flags: Option<u8>,
    pub export_delay_ms: u32,
    /// The length of the first record appended, if it is a Begin; otherwise zero.
    pub begin_len: usize,
}

pub fn dropped_failures(text: &[u8]) -> Option<u32> {
    decimal(text.strip_prefix(DROPPED)?)
}

/// Appends the stamp's records. A malformed stamp appends none, which leaves its visit short.
pub fn append_records(text: &[u8], trace: TraceId, out: &mut Vec<u8>) -> Option<Stamp> {
    let start = out.len();
    let stamp = try_append(text, trace, out);
    if stamp.is_none() {
        out.truncate(start);
    }
    stamp
}

fn try_append(text: &[u8], trace: TraceId, out: &mut Vec<u8>) -> Option<Stamp> {
    let mut lines = text.strip_suffix(b"\n.")?.split(|&byte| byte == b'\n');
    let [b"1", visit, role, delay] = words(lines.next()?)? else { return None };
    let mut stamp = Stamp {
        visit: hex(visit).filter(|&visit| visit != LOOSE_VISIT)?,
        span_flags: match role {
            b"span" => Some(0),
            b"top" => Some(flag::TOP),
            b"entry" => Some(flag::TOP | flag::ENTRY),
            b"cancelled" => Some(flag::TOP | flag::ENTRY | flag::CANCELLED),
            b"note" => None,
            _ => return None,
        },
        export_delay_ms: decimal::<u32>(delay)?.min(MAX_EXPORT_DELAY_MS),
        begin_len: 0,
    };
    let start = out.len();
    for line in lines {
        let (flags, body) = parse_line(line).filter(|_| line.len() <= MAX_LINE_LEN)?;
        let is_first = out.len() == start;
        let header = Header { trace, visit: stamp.visit, source: 0, flags: flags | flag::REPEATABLE };
        Record { header, body }.append_to(out);
        if is_first && matches!(body, Body::Begin { .. }) {
            stamp.begin_len = out.len() - start;
        }
    }
    Some(stamp)
}

fn parse_line(line: &[u8]) -> Option<(u8, Body<'_>)> {
    let choice =
        |word: &[u8], yes: &[u8], no: &[u8], flag: u8| (word == yes).then_some(flag).or((word == no).then_some(0));
    let [kind, rest] = words(line)?;
    Some(match kind {
        b"begin" => {
            let [role, start, parent, trail, operation] = words(rest)?;
            let mut start = start.splitn(2, |&byte| byte == b'/');
            let body = Body::Begin {
                start_unix_ns: decimal(start.next()?)?,
                parent_span: hex(parent)?,
                start_boot_ms: start.next().map_or(Some(0), decimal::<u64>)? as u32,
                trail,
                operation,
            };
            (flag::AUTOMATIC | choice(role, b"entry", b"inner", flag::ENTRY)?, body)
        }
        b"call" => {
            let [mode, span, number, dialled, service] = words(rest)?;
            let body = Body::Call { span: hex(span)?, number: decimal(number)?, dialled, service };
            (choice(mode, b"message", b"request", flag::MESSAGE)?, body)
        }
        b"reply" => {
            let [route, number, trail] = words(rest)?;
            (choice(route, b"direct", b"indirect", flag::DIRECT)?, Body::Reply { number: decimal(number)?, trail })
        }
        b"end" => (0, Body::End { records: decimal(rest)? }),
        _ => return None,
    })
}

/// Splits at single spaces. A word may be empty, and the last is the rest of the line.
fn words<const N: usize>(line: &[u8]) -> Option<[&[u8]; N]> {
    let mut split = line.splitn(N, |&byte| byte == b' ');
    let mut words = [&line[..0]; N];
    for word in &mut words {
        *word = split.next()?;
    }
    Some(words)
}

fn hex(word: &[u8]) -> Option<u64> {
    u64::from_str_radix(str::from_utf8(word).ok()?, 16).ok()
}

fn decimal<T: FromStr>(word: &[u8]) -> Option<T> {
    str::from_utf8(word).ok()?.parse().ok()
}
