//! What lies above a span, among its trace's spans on this host.

use backtrail_model::TraceId;
use backtrail_model::outcome::{KIND_CONSUMER, KIND_SERVER};
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Body, LOOSE_VISIT, flag};
use backtrail_model::work::step;

use crate::core::templates::span_of;
use crate::core::{Agent, Map};

/// A trace with more spans than this is [kept](Ancestries), and only its new records are read.
const MOST_READ_AGAIN: usize = 1_024;
/// No span lies further below its request. It bounds the walk over spans that are each other's parents.
const DEEPEST: usize = 1_024;
/// A kept trace is forgotten once no span of it has been settled for this long.
const KEPT_MS: u64 = 30_000;

#[derive(Default)]
struct Link {
    parent: u64,
    /// The pool's number for its source. A call has none.
    source: Option<u32>,
    /// It took a request or a message, or is part of a plug-in's visit.
    serves: bool,
    /// As [`extent_last_ms`](crate::pool::log::Log::extent_last_ms) gives it.
    came_ms: u64,
}

/// Where the chain of a span's ancestors ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Above {
    /// At once: its parent is not here.
    Nothing,
    /// At a request that the fleet serves, whose own outcome is judged.
    Request,
    /// At a span that began the trace and served nothing, such as a job's or a browser's.
    Root,
    /// At a span whose parent is not here, or not yet.
    Break,
}

#[derive(Default)]
pub struct Ancestry {
    pub trace: TraceId,
    links: Map<u64, Link>,
    /// For each parent its only child, or zero if it has several.
    children: Map<u64, u64>,
    /// Extents from this one on have yet to be read, or may have grown.
    next_extent: u64,
    /// The number of links after those of evicted spans were last dropped.
    pruned_len: usize,
    used_ms: u64,
}

/// Those of large traces, such as a long job's, whose spans fall due again and again.
#[derive(Default)]
pub struct Ancestries(Map<TraceId, Ancestry>);

impl Ancestries {
    pub fn keep(&mut self, ancestry: Ancestry) {
        if ancestry.links.len() > MOST_READ_AGAIN {
            self.0.insert(ancestry.trace, ancestry);
        }
    }

    pub fn forget_idle(&mut self, now_ms: u64) {
        self.0.retain(|_, ancestry| now_ms < ancestry.used_ms + KEPT_MS);
    }
}

impl Ancestry {
    pub fn above(&self, parent: u64) -> Above {
        let chain = std::iter::successors(self.links.get(&parent), |link| self.links.get(&link.parent));
        // Spans may name each other as parents, so the walk is bounded.
        let mut end = Above::Nothing;
        for link in chain.take(self.links.len().min(DEEPEST)) {
            if link.serves {
                return Above::Request;
            }
            end = if link.parent == 0 { Above::Root } else { Above::Break };
        }
        end
    }

    pub fn has_several_children(&self, span: u64) -> bool {
        self.children.get(&span) == Some(&0)
    }

    pub fn source_of(&self, span: u64) -> Option<u32> {
        self.links.get(&span)?.source
    }
}

impl Agent {
    /// A plug-in's call shows its span before that has ended.
    pub(super) fn ancestry(&mut self, trace: TraceId) -> Ancestry {
        let (pool, mut ancestry) = (&mut self.pool, self.relays.ancestries.0.remove(&trace).unwrap_or_default());
        let Ancestry { links, children, next_extent, pruned_len, .. } = &mut ancestry;
        if *pruned_len > 0 && links.len() > 2 * *pruned_len {
            let oldest_ms = pool.log.oldest_ms();
            links.retain(|_, link| Some(link.came_ms) >= oldest_ms);
            children.clear();
            links.iter().for_each(|(&id, link)| note_child(children, link.parent, id));
            *pruned_len = 0;
        }
        let extents = pool.log.extents(self.settings.key.hash(trace)).take_while(|extent| extent >= next_extent);
        for extent in Vec::from_iter(extents).into_iter().rev() {
            let came_ms = pool.log.extent_last_ms(extent);
            *next_extent = extent;
            for (record, _) in pool.log.read(&pool.memory, extent, trace).inspect(step) {
                let (header, is_counted) = (record.header, record.header.visit != LOOSE_VISIT);
                let head = match record.body {
                    Body::Span(span) => Some(SpanHead::scan_timing(span)),
                    Body::Templated { values, .. } => backtrail_span::timing(values),
                    Body::Call { span, .. } => Some(SpanHead { id: span, ..SpanHead::default() }),
                    _ => None,
                };
                let Some(SpanHead { id, parent, .. }) = head else { continue };
                // Its template may have the kind.
                let takes_work =
                    |span: &[u8]| matches!(SpanHead::scan_timing(span).kind.into(), KIND_SERVER | KIND_CONSUMER);
                let serves = is_counted
                    || header.flags & flag::TOP != 0
                        && span_of(&self.templates, record.body).is_some_and(|it| takes_work(&it));
                let link = links.entry(id).or_default();
                link.came_ms = came_ms;
                link.serves |= serves;
                if record.body.has_source() {
                    (link.parent, link.source) = (parent, Some(header.source));
                    note_child(children, parent, id);
                }
            }
        }
        if *pruned_len == 0 {
            *pruned_len = links.len();
        }
        Ancestry { trace, used_ms: self.now.ms, ..ancestry }
    }
}

fn note_child(children: &mut Map<u64, u64>, parent: u64, child: u64) {
    children.entry(parent).and_modify(|only| *only = if *only == child { child } else { 0 }).or_insert(child);
}
