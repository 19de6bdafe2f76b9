//! The latest triggers that count as refused, kept by trace so that a commit can overturn them.

use std::collections::BTreeMap;

use backtrail_model::{Epoch, HostId, RefusedTriggers, TraceId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// About half a minute of a storm in which every trigger is refused, in about 250 MB.
const MOST_KEPT: usize = 2_000_000;
/// A snapshot holds this many of the newest, in about 3 MB.
const MOST_SAVED: usize = 65_536;

pub(super) type Origin = (HostId, Epoch);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Refused {
    Reported(RefusedTriggers),
    /// The trigger with this sequence number was pending when its origin ended.
    WithOrigin(u64),
}

/// Rows are numbered in the order in which they were added, alike on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Row {
    pub trace: TraceId,
    pub number: u64,
    pub origin: Origin,
    pub refused: Refused,
}

/// A replica that has restarted holds fewer rows than the others. That cannot make their counts differ, because only
/// the leader looks rows up, and its entry in the log carries each row that it found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct RefusedTable {
    next_number: u64,
    traces: BTreeMap<u64, TraceId>,
    rows: BTreeMap<(TraceId, u64), (Origin, Refused)>,
}

impl RefusedTable {
    pub fn add(&mut self, trace: TraceId, origin: Origin, refused: Refused) {
        self.insert(Row { trace, number: self.next_number, origin, refused });
        self.next_number += 1;
        if self.traces.len() > MOST_KEPT
            && let Some((number, trace)) = self.traces.pop_first()
        {
            self.rows.remove(&(trace, number));
        }
    }

    fn insert(&mut self, row: Row) {
        self.traces.insert(row.number, row.trace);
        self.rows.insert((row.trace, row.number), (row.origin, row.refused));
    }

    pub fn remove(&mut self, row: &Row) {
        self.traces.remove(&row.number);
        self.rows.remove(&(row.trace, row.number));
    }

    pub fn of(&self, trace: TraceId) -> impl Iterator<Item = Row> + '_ {
        let rows = self.rows.range((trace, 0)..=(trace, u64::MAX));
        rows.map(|(&(trace, number), &(origin, refused))| Row { trace, number, origin, refused })
    }

    /// The number and trace of each row from this number on.
    pub fn since(&self, number: u64) -> impl Iterator<Item = (u64, TraceId)> + '_ {
        self.traces.range(number..).map(|(&number, &trace)| (number, trace))
    }
}

impl Serialize for RefusedTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let row = |(&number, &trace): (&u64, &TraceId)| {
            let (origin, refused) = self.rows[&(trace, number)];
            Row { trace, number, origin, refused }
        };
        let newest: Vec<Row> = self.traces.iter().rev().take(MOST_SAVED).map(row).collect();
        (self.next_number, newest).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RefusedTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (next_number, rows) = <(u64, Vec<Row>)>::deserialize(deserializer)?;
        let mut table = Self { next_number, ..Self::default() };
        rows.into_iter().for_each(|row| table.insert(row));
        Ok(table)
    }
}
