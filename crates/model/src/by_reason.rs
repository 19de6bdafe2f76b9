//! The stored form of a count for each [`RefusalReason`].
//!
//! Stores and pools hold rows of seven counts with no length before them. A row that needs later reasons begins with
//! a mark that no count reaches, and that gives its length.

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::RefusalReason;

const SHORT_ROW_LEN: usize = 7;
/// Each mark, with the number of counts after it. Only a cluster of version 13 or later needs the second.
const LONG_ROWS: [(u64, usize); 2] = [(u64::MAX, 8), (u64::MAX - 1, 9)];

type Row = [u64; RefusalReason::ALL.len()];

/// Indexed by `RefusalReason as usize`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByReason(#[serde(with = "self")] pub Row);

pub(crate) fn serialize<S: Serializer>(row: &Row, serializer: S) -> Result<S::Ok, S::Error> {
    let fits = |len: usize| row[len..].iter().all(|&count| count == 0);
    let is_short = long_len(row[0]).is_none() && fits(SHORT_ROW_LEN);
    let (mark, len) = LONG_ROWS.into_iter().find(|&(_, len)| !is_short && fits(len)).unzip();
    let counts = &row[..len.unwrap_or(SHORT_ROW_LEN)];
    let mut tuple = serializer.serialize_tuple(mark.iter().len() + counts.len())?;
    mark.iter().chain(counts).try_for_each(|count| tuple.serialize_element(count))?;
    tuple.end()
}

fn long_len(first: u64) -> Option<usize> {
    LONG_ROWS.into_iter().find(|&(mark, _)| mark == first).map(|(_, len)| len)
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
        let unread = long_len(row[0]).map_or(1..SHORT_ROW_LEN, |len| 0..len);
        for count in &mut row[unread] {
            *count = next()?;
        }
        Ok(row)
    }
}

#[test]
fn a_row_of_seven_is_read_and_written_as_it_always_was_and_a_longer_one_survives() {
    let seven = postcard::to_stdvec(&([1_u64, 2, 3, 4, 5, 6, 7], 9_u8)).unwrap();
    let row = (ByReason([1, 2, 3, 4, 5, 6, 7, 0, 0]), 9_u8);
    assert_eq!((postcard::from_bytes(&seven), postcard::to_stdvec(&row).unwrap()), (Ok(row), seven));
    let eight = postcard::to_stdvec(&(u64::MAX, [1_u64, 2, 3, 4, 5, 6, 7, 8])).unwrap();
    assert_eq!(postcard::to_stdvec(&ByReason([1, 2, 3, 4, 5, 6, 7, 8, 0])).unwrap(), eight);
    for counts in [[1, 2, 3, 4, 5, 6, 7, 8, 0], [1, 2, 3, 4, 5, 6, 7, 0, 9], [u64::MAX - 1, 0, 0, 0, 0, 0, 0, 0, 0]] {
        let row = (ByReason(counts), 9_u8);
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&row).unwrap()), Ok(row));
    }
}
