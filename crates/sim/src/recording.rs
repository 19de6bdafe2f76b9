//! The bytes that an SDK writes: spans and trails.

use backtrail_model::Crumb;
use backtrail_model::proto::{Value, write_field};
use backtrail_model::trail::{MAX_CRUMBS, UNKNOWN_CRUMB};
use rand::RngCore;
use rand::rngs::SmallRng;

/// A crumb, and the host that it truly stands for. A process that has not met its agent has none.
pub type Mark = Option<(usize, Crumb)>;

/// A request's `bt` entry.
#[derive(Clone)]
pub struct Down {
    pub span: u64,
    pub number: u32,
    pub marks: Vec<Mark>,
}

impl Down {
    pub fn text(&self) -> Vec<u8> {
        with_crumbs(format!("1{:016x}{:x}.", self.span, self.number), &self.marks)
    }

    /// What the receiver's own calls carry: itself, the entry, the caller, then the earlier hosts.
    pub fn passed_on(inbound: Option<&Self>, own: Mark) -> Vec<Mark> {
        let passed = inbound.iter().flat_map(|down| &down.marks).take(MAX_CRUMBS - 1);
        let mut marks: Vec<Mark> = std::iter::once(own).chain(passed.copied()).collect();
        if marks.len() > 2 {
            marks.swap(1, 2);
        }
        marks
    }
}

pub fn reply_text(marks: &[Mark]) -> Vec<u8> {
    if marks.is_empty() { Vec::new() } else { with_crumbs("1".into(), marks) }
}

fn with_crumbs(start: String, marks: &[Mark]) -> Vec<u8> {
    let crumbs = marks.iter().flat_map(|mark| mark.map_or(UNKNOWN_CRUMB, |(_, crumb)| crumb.to_text()));
    start.bytes().chain(crumbs).collect()
}

pub fn hosts(marks: &[Mark]) -> impl Iterator<Item = usize> + '_ {
    marks.iter().flatten().map(|&(host, _)| host)
}

/// An OTLP span whose one attribute has `noise` random bytes.
pub fn span(id: u64, parent: u64, unix_ns: (u64, u64), noise: usize, rng: &mut SmallRng) -> Vec<u8> {
    let (mut span, mut pair, mut value, mut bytes) = (Vec::new(), Vec::new(), Vec::new(), vec![0; noise]);
    rng.fill_bytes(&mut bytes);
    write_field(&mut value, 7, Value::Bytes(&bytes));
    write_field(&mut pair, 1, Value::Bytes(b"noise"));
    write_field(&mut pair, 2, Value::Bytes(&value));
    write_field(&mut span, 2, Value::Bytes(&id.to_be_bytes()));
    if parent != 0 {
        write_field(&mut span, 4, Value::Bytes(&parent.to_be_bytes()));
    }
    write_field(&mut span, 5, Value::Bytes(b"work"));
    write_field(&mut span, 7, Value::Fixed64(unix_ns.0));
    write_field(&mut span, 8, Value::Fixed64(unix_ns.1));
    write_field(&mut span, 9, Value::Bytes(&pair));
    span
}
