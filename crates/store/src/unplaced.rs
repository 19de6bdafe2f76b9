//! Seals and chunks whose parts have yet to commit. A manifest is written only after all of them.

use std::time::{Duration, Instant};

use backtrail_pack::parts::upload_of;

use crate::lane::Write;

/// An agent tries two other store nodes in less than this, so one that takes longer has most likely stopped.
const PATIENCE: Duration = Duration::from_secs(3);

struct Waiting {
    write: Write,
    /// This many of its first groups need no more waiting for.
    placed: usize,
    /// When that number last grew.
    since: Instant,
}

#[derive(Default)]
pub struct Unplaced(Vec<Waiting>);

impl Unplaced {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, write: Write, now: Instant) {
        self.0.push(Waiting { write, placed: 0, since: now });
    }

    /// Those that wait no longer, each with whether all its parts have committed.
    pub fn take(&mut self, now: Instant) -> impl Iterator<Item = (Write, bool)> {
        let is_settled = move |Waiting { write, placed, since }: &mut Waiting| {
            for group in &write.item().spans()[*placed..] {
                match upload_of(group).map(|upload| upload.get()) {
                    Some(None) => return now - *since > PATIENCE,
                    Some(Some(None)) => return true,
                    None | Some(Some(Some(_))) => (*placed, *since) = (*placed + 1, now),
                }
            }
            true
        };
        self.0.extract_if(.., is_settled).map(|Waiting { write, placed, .. }| {
            let is_placed = placed == write.item().spans().len();
            (write, is_placed)
        })
    }
}
