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

#[test]
fn a_write_waits_for_every_part_and_is_given_up_with_any() {
    use std::sync::Arc;

    use backtrail_model::{Chunk, Class, Compact, SpanGroup};
    use backtrail_pack::parts::{Placement, Start, Upload};

    let uploads: [Arc<Upload>; 4] = Default::default();
    let (now, mut unplaced) = (Instant::now(), Unplaced::default());
    for (index, own) in (0..).zip(&uploads[1..]) {
        let stub = |upload: &Arc<Upload>| {
            let compact = Some(Compact { templates: upload.clone(), size: 1 });
            SpanGroup { source: <_>::default(), count: 1, bytes: <_>::default(), compact }
        };
        let spans = vec![stub(&uploads[0]), stub(own)];
        let chunk = Chunk { trace: 1.into(), attempt: <_>::default(), class: Class::Error, index, spans };
        unplaced.push(Write::Chunk(chunk), now);
    }
    let mut take = |now| Vec::from_iter(unplaced.take(now).map(|(write, is_placed)| (write.receipt().1, is_placed)));
    let start = Start { shard: 0, position: 1, offset: 0 };
    let placement = Some(Placement { start, page: start.address(<_>::default()) });
    uploads[1].set(placement).unwrap();
    assert_eq!(take(now), []);
    uploads[0].set(placement).unwrap();
    uploads[2].set(None).unwrap();
    assert_eq!(take(now), [(Some(0), true), (Some(1), false)]);
    assert_eq!(take(now + PATIENCE), []);
    assert_eq!(take(now + 2 * PATIENCE), [(Some(2), false)]);
}
