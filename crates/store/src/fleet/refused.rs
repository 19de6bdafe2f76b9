//! The latest triggers that count as refused, kept by trace so that a commit can overturn them.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use backtrail_model::{Class, Epoch, HostId, RefusalReason, TraceId};
use foldhash::HashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// About half a minute of a storm in which every trigger is refused.
const MOST_KEPT: usize = 1_800_000;
/// A snapshot holds this many of the newest, in about 3 MB.
const MOST_SAVED: usize = 65_536;

pub(super) type Origin = (HostId, Epoch);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Refused {
    Reported(Class, RefusalReason),
    /// The trigger with this sequence number was pending when its origin ended.
    WithOrigin(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Row {
    pub trace: TraceId,
    pub origin: Origin,
    pub refused: Refused,
    /// The number of triggers, or zero once the row is overturned.
    pub count: u32,
}

/// A queue of rows, numbered in the order in which they were added, alike on every replica.
///
/// A replica that has restarted holds fewer rows than the others. That cannot make their counts differ, because only
/// the leader looks rows up, and its entry in the log carries the counts that it found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct RefusedTable {
    first_number: u64,
    /// Each with the number of its trace's previous row.
    rows: VecDeque<(Row, Option<u64>)>,
    /// The number of each trace's newest row.
    newest: HashMap<TraceId, u64>,
}

impl RefusedTable {
    pub fn next_number(&self) -> u64 {
        self.first_number + self.rows.len() as u64
    }

    pub fn add(&mut self, row: Row) {
        if self.rows.len() == MOST_KEPT
            && let Some((oldest, _)) = self.rows.pop_front()
        {
            if let Entry::Occupied(newest) = self.newest.entry(oldest.trace)
                && *newest.get() == self.first_number
            {
                newest.remove();
            }
            self.first_number += 1;
        }
        let previous = self.newest.insert(row.trace, self.next_number());
        self.rows.push_back((row, previous));
    }

    /// The places of the trace's standing rows, newest first. Whatever is older than an overturned row is overturned.
    fn places(&self, trace: TraceId) -> impl Iterator<Item = usize> + '_ {
        let place = |number: u64| {
            let place = number.checked_sub(self.first_number)? as usize;
            (self.rows[place].0.count > 0).then_some(place)
        };
        let newest = self.newest.get(&trace).and_then(|&number| place(number));
        std::iter::successors(newest, move |&later| place(self.rows[later].1?))
    }

    pub fn of(&self, trace: TraceId) -> impl Iterator<Item = Row> + '_ {
        self.places(trace).map(|place| self.rows[place].0)
    }

    /// Overturns the trace's rows that are numbered below `end`.
    pub fn overturn(&mut self, trace: TraceId, end: u64) {
        let places: Vec<_> = self.places(trace).filter(|&place| self.first_number + (place as u64) < end).collect();
        places.into_iter().for_each(|place| self.rows[place].0.count = 0);
    }

    /// Each row from this number on, with its number.
    pub fn since(&self, number: u64) -> impl Iterator<Item = (u64, Row)> + '_ {
        let first = number.clamp(self.first_number, self.next_number());
        (first..).zip(self.rows.range((first - self.first_number) as usize..).map(|(row, _)| *row))
    }
}

impl Serialize for RefusedTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let first_number = self.next_number() - self.rows.len().min(MOST_SAVED) as u64;
        (first_number, self.since(first_number).map(|(_, row)| row).collect::<Vec<_>>()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RefusedTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (first_number, rows) = <(u64, Vec<Row>)>::deserialize(deserializer)?;
        let mut table = Self { first_number, ..Self::default() };
        rows.into_iter().for_each(|row| table.add(row));
        Ok(table)
    }
}

#[test]
fn a_full_table_forgets_its_oldest_rows_and_a_later_row_survives_an_overturning() {
    let row = |trace: usize| Row {
        trace: (trace as u128).into(),
        origin: (HostId(1), Epoch(1)),
        refused: Refused::WithOrigin(0),
        count: 1,
    };
    let mut table = RefusedTable::default();
    [0, 1, 1, 1].into_iter().chain(2..MOST_KEPT).for_each(|trace| table.add(row(trace)));
    let standing = |table: &RefusedTable| [0, 1, 2].map(|trace| table.of(row(trace).trace).count());
    assert_eq!((standing(&table), table.newest.len()), ([0, 2, 1], MOST_KEPT - 1));
    table.overturn(row(1).trace, 3);
    assert_eq!(standing(&table), [0, 1, 1]);
    let restored: RefusedTable = postcard::from_bytes(&crate::encode(&table)).unwrap();
    assert_eq!((restored.next_number(), restored.rows.len()), (table.next_number(), MOST_SAVED));
}
