//! Replay files: JSON Lines, one request a line. The whole file is checked before any of it is played.

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;
use std::io::BufRead;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use backtrail_model::{Class, TraceId};
use serde::Deserialize;

use super::{Cast, Hop, Key, Load, Process, Request, Visit};

const MAX_SPAN_BYTES: u32 = 64 << 20;
/// A year. It keeps every sum of times far from overflowing.
const MAX_US: f64 = 365.0 * 86_400e6;

/// Programs that draw times at random write them with fractions.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(try_from = "f64")]
struct Micros(u64);

impl TryFrom<f64> for Micros {
    type Error = String;

    fn try_from(us: f64) -> Result<Self, String> {
        let micros = (0.0..=MAX_US).contains(&us).then_some(Self(us as u64));
        micros.ok_or_else(|| format!("{us} is not a number of microseconds from 0 to a year"))
    }
}

/// Tables that hold numbers as floats write 4 as `4.0`.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "f64")]
struct Count(u32);

impl TryFrom<f64> for Count {
    type Error = String;

    fn try_from(number: f64) -> Result<Self, String> {
        let count = (f64::from(number as u32) == number).then_some(Self(number as u32));
        count.ok_or_else(|| format!("{number} is not a whole number from 0 to {}", u32::MAX))
    }
}

#[derive(Deserialize)]
#[serde(expecting = "a request: an object with at_us, trace_id and call")]
struct Line {
    at_us: Micros,
    trace_id: String,
    call: Call,
}

#[derive(Deserialize)]
#[serde(expecting = "a call: an object with host, service, op, spans and span_bytes")]
struct Call {
    host: Count,
    service: String,
    op: String,
    spans: Count,
    span_bytes: Count,
    work_us: Option<Micros>,
    error: Option<bool>,
    trigger: Option<Class>,
    trigger_delay_us: Option<Micros>,
    mode: Option<Mode>,
    delay_us: Option<Micros>,
    timeout_us: Option<Micros>,
    parallel: Option<bool>,
    calls: Option<Vec<Call>>,
}

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum Mode {
    Wait,
    Detach,
}

/// The derived drop would recurse as deeply as the calls nest.
impl Drop for Call {
    fn drop(&mut self) {
        let mut rest = self.calls.take().unwrap_or_default();
        while let Some(mut call) = rest.pop() {
            rest.extend(call.calls.take().unwrap_or_default());
        }
    }
}

#[derive(Debug, Default)]
pub struct ReplayFile {
    cast: Cast,
    /// In order of time.
    requests: Vec<(u64, Arc<Request>)>,
    /// Field names that the format does not have. They may be misspelt, so the user is told.
    pub ignored_fields: BTreeSet<String>,
}

/// Numbers values in the order in which they are first seen.
fn intern<T: Clone + Eq + Hash>(numbers: &mut HashMap<T, u32>, list: &mut Vec<T>, value: T) -> u32 {
    *numbers.entry(value).or_insert_with_key(|value| {
        list.push(value.clone());
        list.len() as u32 - 1
    })
}

struct Reader {
    hosts: u32,
    waiting_hop: Hop,
    processes: HashMap<Process, u32>,
    operations: HashMap<String, u32>,
    file: ReplayFile,
}

impl ReplayFile {
    /// Reads a file meant for a cluster of `hosts` hosts.
    pub fn read(input: impl BufRead, hosts: u32, proxied: bool) -> Result<Self> {
        let waiting_hop = if proxied { Hop::Proxied } else { Hop::Direct };
        let (processes, operations) = Default::default();
        let mut reader = Reader { hosts, waiting_hop, processes, operations, file: Self::default() };
        for (line, number) in input.lines().zip(1..) {
            let line = line.context("the file must be UTF-8 text");
            line.and_then(|line| reader.line(&line)).with_context(|| format!("line {number}"))?;
        }
        reader.file.requests.sort_by_key(|&(at_us, _)| at_us);
        Ok(reader.file)
    }
}

impl Reader {
    fn line(&mut self, text: &str) -> Result<()> {
        let text = text.trim_start_matches('\u{feff}');
        if text.trim().is_empty() {
            return Ok(());
        }
        let mut json = serde_json::Deserializer::from_str(text);
        json.disable_recursion_limit();
        let note = |path: serde_ignored::Path<'_>| {
            if let serde_ignored::Path::Map { key, .. } = path {
                self.file.ignored_fields.insert(key);
            }
        };
        let parsed = serde_ignored::deserialize(serde_stacker::Deserializer::new(&mut json), note);
        let line: Line = parsed.and_then(|line| json.end().map(|()| line)).map_err(|error| {
            let message = error.to_string();
            let message = message.rsplit_once(" at line ").map_or(&*message, |(message, _)| message);
            let hint = if error.is_data() { "" } else { "; each line must be one JSON object" };
            anyhow!("column {}: {message}{hint}", error.column())
        })?;

        let trace: TraceId = line.trace_id.parse()?;
        let (mut visits, mut rest) = (Vec::new(), vec![(0, line.call)]);
        while let Some((parent, mut call)) = rest.pop() {
            let place = visits.len() as u32;
            rest.extend(call.calls.take().unwrap_or_default().into_iter().rev().map(|call| (place, call)));
            visits.push(self.visit(parent, &call).with_context(|| format!("visit {place}"))?);
        }
        self.file.requests.push((line.at_us.0, Arc::new(Request::new(trace, trace.spread(0), visits))));
        Ok(())
    }

    fn visit(&mut self, parent: u32, call: &Call) -> Result<Visit> {
        let (Count(host), Count(spans), Count(span_bytes)) = (call.host, call.spans, call.span_bytes);
        ensure!(host < self.hosts, "host is {host}, but the cluster has {} hosts, from 0", self.hosts);
        ensure!(spans > 0, "spans is 0, but a visit has at least its own span");
        ensure!(span_bytes <= MAX_SPAN_BYTES, "span_bytes is {span_bytes}, over {MAX_SPAN_BYTES}");

        let cast = &mut self.file.cast;
        Ok(Visit {
            process: intern(&mut self.processes, &mut cast.processes, Process::new(host, call.service.clone())),
            operation: intern(&mut self.operations, &mut cast.operations, call.op.clone()),
            parent,
            spans,
            span_bytes,
            work_us: call.work_us.unwrap_or_default().0,
            delay_us: call.delay_us.unwrap_or_default().0,
            timeout_us: call.timeout_us.map(|us| us.0),
            trigger: call.trigger,
            trigger_delay_us: call.trigger_delay_us.unwrap_or_default().0,
            error: call.error.unwrap_or_default(),
            parallel: call.parallel.unwrap_or_default(),
            hop: if call.mode == Some(Mode::Detach) { Hop::Message { service_known: false } } else { self.waiting_hop },
            ..Visit::default()
        })
    }
}

impl Load for ReplayFile {
    fn cast(&self) -> &Cast {
        &self.cast
    }

    fn streams(&self) -> usize {
        1
    }

    fn next(&self, key: Key) -> Option<(Key, u64)> {
        self.requests.get(key.index() as usize).map(|&(at_us, _)| (key, at_us))
    }

    fn request(&self, key: Key) -> Arc<Request> {
        self.requests[key.index() as usize].1.clone()
    }

    fn is_tracked(&self, _: usize) -> bool {
        true
    }

    fn peak_bytes_per_s(&self) -> Vec<u64> {
        // For each process: the second being summed, its sum, and the greatest sum.
        let mut sums = vec![(0, 0, 0); self.cast.processes.len()];
        for (at_us, request) in &self.requests {
            for visit in &request.visits {
                let (second, sum, peak) = &mut sums[visit.process as usize];
                if std::mem::replace(second, at_us / 1_000_000) != *second {
                    *sum = 0u64;
                }
                *sum = sum.saturating_add(u64::from(visit.spans) * u64::from(visit.span_bytes.max(200)));
                // Only a quarter of a ring can take one large span.
                *peak = (*peak).max(*sum).max(8 * u64::from(visit.span_bytes));
            }
        }
        sums.into_iter().map(|(_, _, peak)| peak).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::Random;

    const CALL: &str = r#"{"host":1,"service":"s","op":"o","spans":2,"span_bytes":400.0"#;

    fn line(call: &str) -> String {
        format!(r#"{{"at_us":5.0,"trace_id":"ab","call":{call}}}"#)
    }

    fn read(text: &str) -> Result<ReplayFile> {
        ReplayFile::read(text.as_bytes(), 4, false)
    }

    #[test]
    fn calls_are_numbered_in_pre_order() {
        let call = format!(r#"{CALL},"note":1,"calls":[{CALL},"calls":[{CALL}}}]}},{CALL},"mode":"detach"}}]}}"#);
        let file = read(&format!("\u{feff}{}\r\n\r\n", line(&call))).unwrap();
        let visits = &file.request(Key::new(0, 0)).visits;
        assert_eq!(visits.iter().map(|v| (v.parent, v.end)).collect::<Vec<_>>(), [(0, 4), (0, 3), (1, 3), (0, 4)]);
        assert_eq!((visits[3].spans, visits[3].span_bytes), (2, 400));
        assert_eq!(visits[3].hop, Hop::Message { service_known: false });
        assert_eq!(file.ignored_fields, ["note".to_owned()].into());
    }

    #[test]
    fn a_very_deep_line_is_read_or_refused_without_overflowing_the_stack() {
        let depth = 150_000;
        let deep = line(&(format!(r#"{CALL},"calls":["#).repeat(depth) + &"]}".repeat(depth)));
        assert!(deep.len() > 10_000_000);
        assert_eq!(read(&deep).unwrap().request(Key::new(0, 0)).visits.len(), depth);
        assert!(read(&deep[..deep.len() - 9]).is_err());
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        let good = line(&format!("{CALL}}}"));
        for (from, to, expected) in [
            (r#""host":1"#, r#""host":4"#, "line 2: visit 0: host is 4"),
            (r#""spans":2"#, r#""spans":0"#, "line 2: visit 0: spans is 0"),
            (r#""spans":2"#, r#""spans":2.5"#, "2.5 is not a whole number"),
            (r#""host":1"#, r#""host":-1"#, "-1 is not a whole number"),
            (r#""op":"o","#, "", "missing field `op`"),
            (r#""op":"o""#, r#""op":"o","trigger":"eror""#, "unknown variant `eror`"),
            (r#""ab""#, r#""xy""#, r#"line 2: "xy" is not a trace ID"#),
            ("}}", "}} 1", "trailing characters"),
        ] {
            let error = format!("{:#}", read(&format!("{good}\n{}", good.replace(from, to))).unwrap_err());
            assert!(error.starts_with("line 2: ") && error.contains(expected), "{error}");
        }
    }

    #[test]
    fn mutated_lines_never_panic() {
        let good = line(&format!(r#"{CALL},"timeout_us":9,"calls":[{CALL},"trigger":"slow"}}]}}"#)).into_bytes();
        let mut random = Random::new(1);
        let mutant = |_| {
            let mut bytes = good.clone();
            bytes[random.below(good.len() as u32) as usize] = random.bits() as u8;
            ReplayFile::read(&bytes[..], 4, true).map(|file| file.peak_bytes_per_s())
        };
        assert!((1..20_000).contains(&(0..20_000).map(mutant).filter(Result::is_ok).count()));
    }
}
