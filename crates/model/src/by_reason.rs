//! The stored form of a count for each [`RefusalReason`].
//!
//! Stores and pools hold rows of seven counts with no length before them. A row that needs the later reasons begins with
//! [`LONG_ROW`], which no count reaches, and then has them all.

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::RefusalReason;

const SHORT_ROW_LEN: usize = 7;
const LONG_ROW: u64 = u64::MAX;

type Row = [u64; RefusalReason::ALL.len()];

/// Indexed by `RefusalReason as usize`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByReason(#[serde(with = "self")] pub Row);

pub(crate) fn serialize<S: Serializer>(row: &Row, serializer: S) -> Result<S::Ok, S::Error> {
    let (short, later) = row.split_at(SHORT_ROW_LEN);
    let is_short = row[0] != LONG_ROW && later.iter().all(|&count| count == 0);
    let (mark, counts) = if is_short { (&[][..], short) } else { (&[LONG_ROW][..], &row[..]) };
    let mut tuple = serializer.serialize_tuple(mark.len() + counts.len())?;
    mark.iter().chain(counts).try_for_each(|count| tuple.serialize_element(count))?;
    tuple.end()
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Row, D::Error> {
    deserializer.deserialize_tuple(1 + RefusalReason::ALL.len(), RowVisitor)
}

struct RowVisitor;

impl<'de> Visitor<'de> for RowVisitor {
    type Value = Row;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a count for each reason")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut counts: A) -> Result<Row, A::Error> {
        let mut next = || counts.next_element::<u64>()?.ok_or_else(|| A::Error::custom("too few counts"));
        let mut row = Row::default();
        row[0] = next()?;
        let unread = if row[0] == LONG_ROW { &mut row[..] } else { &mut row[1..SHORT_ROW_LEN] };
        for count in unread {
            *count = next()?;
        }
        Ok(row)
    }
}

#[test]
fn a_row_of_seven_is_read_and_written_as_it_always_was_and_a_longer_one_survives() {
    let seven = postcard::to_stdvec(&([1_u64, 2, 3, 4, 5, 6, 7], 9_u8)).unwrap();
    let row = (ByReason([1, 2, 3, 4, 5, 6, 7, 0]), 9_u8);
    assert_eq!((postcard::from_bytes(&seven), postcard::to_stdvec(&row).unwrap()), (Ok(row), seven));
    for counts in [[1, 2, 3, 4, 5, 6, 7, 8], [u64::MAX, 0, 0, 0, 0, 0, 0, 0]] {
        let row = (ByReason(counts), 9_u8);
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&row).unwrap()), Ok(row));
    }
}
