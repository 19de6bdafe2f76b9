//! Finds spans of a stored trace and all the spans above them, in bounded memory.
//!
//! A trace is read through a window. Spans are stored as they end, so most parents follow their children and one reading finds
//! them. A parent that has left the window takes another reading.
//!
//! Spans can share an ID. So a parent is taken at once only if it [fits](Misfit) perfectly, and otherwise the best of a whole reading is.

use std::sync::Arc;

use backtrail_model::Source;
use backtrail_model::proto::{SpanHead, repeated};
use backtrail_model::twins::Misfit;
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::TryStreamExt;
use smallvec::SmallVec;

use crate::Unavailable;
use crate::reader::Opened;

const WINDOW_BYTES: usize = 2 << 20;
/// After this many readings, any span with the parent's ID is taken at once.
const MOST_WARY_READINGS: usize = 8;
/// Of the spans in a window that share an ID, only so many are considered as parents.
const MOST_TWINS: usize = 64;
/// OTLP's kinds of the spans that begin a visit: servers and consumers.
const BEGINS_VISIT: [u8; 2] = [2, 5];

type Window = HashMap<u64, SmallVec<[Span; 1]>>;

#[derive(Clone)]
pub(super) struct Span {
    pub source: Arc<Source>,
    pub bytes: Bytes,
}

impl Span {
    fn misfit_under(&self, parent: &Self) -> Misfit {
        let (own, above) = (SpanHead::scan(&self.bytes), SpanHead::scan(&parent.bytes));
        let is_apart = (&self.source.service, &self.source.host) != (&parent.source.service, &parent.source.host);
        let is_foreign = is_apart && !BEGINS_VISIT.contains(&own.kind);
        Misfit::new(is_foreign, above.start_unix_ns..=above.end_unix_ns, own.start_unix_ns)
    }
}

/// The way from one span towards its root.
struct Climb<T> {
    made: T,
    /// The next span to visit. It is zero at the root, and where spans name each other as parents.
    next: u64,
    visited: HashSet<u64>,
    /// The span whose parent is `next`, and the best that has been seen for that.
    last: Span,
    best: Option<(Misfit, Span)>,
    /// `next` has been looked for since this reading began.
    has_sought_throughout: bool,
}

impl<T> Climb<T> {
    fn new(made: T, span: &Span, parent: u64) -> Self {
        let (last, visited) = (span.clone(), HashSet::default());
        Self { made, next: parent, visited, last, best: None, has_sought_throughout: false }
    }

    /// Takes each parent that fits, or for which `has_seen_all`. Returns whether it got any further.
    fn advance(
        &mut self,
        window: &Window,
        has_seen_all: impl Fn(&Self) -> bool,
        inherit: impl Fn(&mut T, &Span),
    ) -> bool {
        let before = self.visited.len();
        loop {
            let seen = window.get(&self.next).into_iter().flatten().map(|it| (self.last.misfit_under(it), it.clone()));
            self.best = self.best.take().into_iter().chain(seen).min_by_key(|(misfit, _)| *misfit);
            let is_final = has_seen_all(self);
            let Some((_, above)) = self.best.take_if(|(misfit, _)| is_final || *misfit == Misfit::default()) else {
                return self.visited.len() > before;
            };
            inherit(&mut self.made, &above);
            self.visited.insert(self.next);
            let parent = SpanHead::scan(&above.bytes).parent;
            self.next = if self.visited.contains(&parent) { 0 } else { parent };
            (self.last, self.has_sought_throughout) = (above, false);
        }
    }
}

/// What `begin` makes of the first `most` spans that it takes. `inherit` adds each one's ancestors, nearest first.
pub(super) async fn find<T>(
    opened: &Opened,
    most: usize,
    mut begin: impl FnMut(&Span, &SpanHead<'_>) -> Option<T>,
    inherit: impl Fn(&mut T, &Span),
) -> Result<Vec<T>, Unavailable> {
    let mut climbs = Vec::<Climb<T>>::new();
    for reading in 0.. {
        let (is_first_reading, is_hasty) = (reading == 0, reading >= MOST_WARY_READINGS);
        climbs.iter_mut().for_each(|climb| climb.has_sought_throughout = true);
        let (mut contents, mut window, mut window_bytes) = (opened.contents(), Window::default(), 0);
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
                    climbs.extend(made.map(|made| Climb::new(made, &span, head.parent)));
                    if head.id != 0 {
                        let twins = window.entry(head.id).or_default();
                        twins.extend((twins.len() < MOST_TWINS).then_some(span));
                    }
                }
                window_bytes += group.bytes.len();
            }
            climbs.iter_mut().for_each(|climb| has_advanced |= climb.advance(&window, |_| is_hasty, &inherit));
        }
        for climb in &mut climbs {
            has_advanced |= climb.advance(&window, |climb| !has_slid || climb.has_sought_throughout, &inherit);
        }
        if !has_slid || !has_advanced {
            break;
        }
    }
    Ok(climbs.into_iter().map(|climb| climb.made).collect())
}
