//! Reading which traces a range of a shard's log holds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use backtrail_api::{Entered, Unavailable};
use backtrail_model::TraceId;
use backtrail_pack::{Directory, Part};

use crate::raft::{Command, Note};
use crate::replica::Replica;

/// A move's parts are built in memory, so its range ends at about this many bytes of packs, or traces.
const MOST_BYTES: usize = 128 << 20;
const MOST_TRACES: usize = 65_536;

/// What a range of the log holds.
#[derive(Default)]
pub(super) struct Survey {
    /// The last position that it covers.
    pub through: u64,
    /// Those with a seal or a chunk, each with the position of its last seal. A chunk's may be anywhere after it, and counts as last.
    pub written: BTreeMap<TraceId, u64>,
    /// Those in the last pack.
    pub last_written: Vec<TraceId>,
    /// Those with a seal.
    pub sealed: BTreeSet<TraceId>,
    /// Each with the date of its refusal.
    pub refused: BTreeMap<TraceId, u64>,
    pub decrees: Vec<Entered>,
    pub last_body: u64,
    bytes: usize,
}

impl Survey {
    fn add(&mut self, command: &Command, position: u64) -> std::io::Result<()> {
        match command.read_note()? {
            Note::Written(places) | Note::WrittenHead(places, _) => {
                let entries = Directory::parse(&command.pack).map_err(std::io::Error::other)?.entries;
                self.bytes += entries.last().map_or(0, |last| last.location.block.range().end);
                self.last_written.clear();
                for entry in places.iter().filter_map(|&place| entries.get(place as usize)) {
                    let (is_seal, last) =
                        (matches!(entry.part, Part::Seal { .. }), self.written.entry(entry.trace).or_default());
                    *last = if is_seal { position.max(*last) } else { u64::MAX };
                    self.last_written.push(entry.trace);
                    self.sealed.extend(is_seal.then_some(entry.trace));
                }
            }
            Note::Refusals(filed) => self.refused.extend(filed.into_keys().map(|trace| (trace, command.unix_us))),
            Note::Decree(decree, after) => {
                self.decrees.push(Entered { position, committed_unix_us: command.unix_us, after, decree: *decree })
            }
            Note::Body => self.last_body = position,
            _ => {}
        }
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= MOST_BYTES || self.written.len() + self.refused.len() >= MOST_TRACES
    }
}

impl Replica {
    /// It ends with the entry after which the survey `is_enough`.
    pub(super) async fn survey(
        self: &Arc<Self>,
        mut range: Range<u64>,
        is_enough: impl Fn(&Survey) -> bool,
    ) -> Result<Survey, Unavailable> {
        let mut survey = Survey::default();
        while !range.is_empty() && !is_enough(&survey) {
            let (mut entries, first) = (self.read_heads(range.clone()).await, range.start);
            if entries.is_empty() {
                entries = self
                    .entries(range.clone())
                    .await
                    .map_err(|_| self.problem(format!("cannot read position {first}")))?;
            }
            for entry in entries {
                let added = Command::of(&entry).map_or(Ok(()), |command| survey.add(command, entry.log_id.index));
                added.map_err(|error| self.problem(error))?;
                (survey.through, range.start) = (entry.log_id.index, entry.log_id.index + 1);
                if is_enough(&survey) {
                    break;
                }
            }
        }
        Ok(survey)
    }
}
