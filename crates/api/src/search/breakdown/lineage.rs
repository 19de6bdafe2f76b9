//! Finds spans of a stored trace and all the spans above them, in bounded memory.
//!
//! A trace is read through a window. Spans are stored as they end, so most parents follow their children and one reading finds
//! them. A parent that has left the window takes another reading.

use std::sync::Arc;

use backtrail_model::Source;
use backtrail_model::proto::{SpanHead, repeated};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::TryStreamExt;

use crate::Unavailable;
use crate::reader::Opened;

const WINDOW_BYTES: usize = 2 << 20;

#[derive(Clone)]
pub(super) struct Span {
    pub source: Arc<Source>,
    pub bytes: Bytes,
}

/// The way from one span towards its root.
struct Climb<T> {
    made: T,
    /// The next span to visit. It is zero at the root, and where spans name each other as parents.
    next: u64,
    visited: HashSet<u64>,
}

impl<T> Climb<T> {
    /// Returns whether it got any further.
    fn advance(&mut self, window: &HashMap<u64, Span>, inherit: impl Fn(&mut T, &Span)) -> bool {
        let before = self.visited.len();
        while let Some(above) = window.get(&self.next) {
            inherit(&mut self.made, above);
            self.visited.insert(self.next);
            let parent = SpanHead::scan(&above.bytes).parent;
            self.next = if self.visited.contains(&parent) { 0 } else { parent };
        }
        self.visited.len() > before
    }
}

/// What `begin` makes of the first `most` spans that it takes. `inherit` adds each one's ancestors, nearest first.
pub(super) async fn find<T>(
    opened: &Opened,
    most: usize,
    mut begin: impl FnMut(&Span, &SpanHead<'_>) -> Option<T>,
    inherit: impl Fn(&mut T, &Span),
) -> Result<Vec<T>, Unavailable> {
    let (mut climbs, mut is_first_reading) = (Vec::<Climb<T>>::new(), true);
    loop {
        let (mut contents, mut window, mut window_bytes) = (opened.contents(), HashMap::default(), 0);
        let (mut has_slid, mut has_advanced) = (false, is_first_reading);
        while (is_first_reading && climbs.len() < most || climbs.iter().any(|climb| climb.next != 0))
            && let Some(content) = contents.try_next().await?
        {
            if window_bytes > WINDOW_BYTES {
                window.clear();
                (window_bytes, has_slid) = (0, true);
            }
            for group in &content.spans {
                for bytes in repeated(&group.bytes, 2) {
                    let span = Span { source: group.source.clone(), bytes: group.bytes.slice_ref(bytes) };
                    let head = SpanHead::scan(bytes);
                    let made = (is_first_reading && climbs.len() < most).then(|| begin(&span, &head)).flatten();
                    climbs.extend(made.map(|made| Climb { made, next: head.parent, visited: HashSet::default() }));
                    window.extend((head.id != 0).then_some((head.id, span)));
                }
                window_bytes += group.bytes.len();
            }
            climbs.iter_mut().for_each(|climb| has_advanced |= climb.advance(&window, &inherit));
        }
        if !has_slid || !has_advanced {
            return Ok(climbs.into_iter().map(|climb| climb.made).collect());
        }
        is_first_reading = false;
    }
}
