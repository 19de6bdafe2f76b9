//! What lies above a span, among its trace's spans on this host.

use std::collections::BTreeMap;

use backtrail_model::TraceId;
use backtrail_model::outcome::{KIND_CONSUMER, KIND_SERVER};
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Body, LOOSE_VISIT, flag};

use crate::core::Agent;
use crate::core::templates::span_of;

#[derive(Default)]
struct Link {
    parent: u64,
    /// The pool's number for its source. A call has none.
    source: Option<u32>,
    /// It took a request or a message, or is part of a plug-in's visit.
    serves: bool,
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
    links: BTreeMap<u64, Link>,
    /// The parent of each span, in order.
    parents: Vec<u64>,
}

impl Ancestry {
    pub fn above(&self, parent: u64) -> Above {
        let chain = std::iter::successors(self.links.get(&parent), |link| self.links.get(&link.parent));
        // Spans may name each other as parents, so the walk is bounded.
        let mut end = Above::Nothing;
        for link in chain.take(self.links.len()) {
            if link.serves {
                return Above::Request;
            }
            end = if link.parent == 0 { Above::Root } else { Above::Break };
        }
        end
    }

    pub fn has_several_children(&self, span: u64) -> bool {
        self.parents.get(self.parents.partition_point(|&parent| parent < span) + 1) == Some(&span)
    }

    pub fn source_of(&self, span: u64) -> Option<u32> {
        self.links.get(&span)?.source
    }
}

impl Agent {
    /// A plug-in's call shows its span before that has ended.
    pub(super) fn ancestry(&mut self, trace: TraceId) -> Ancestry {
        let (pool, mut links) = (&mut self.pool, BTreeMap::<u64, Link>::new());
        for extent in Vec::from_iter(pool.log.extents(self.settings.key.hash(trace))) {
            for (record, _) in pool.log.read(&pool.memory, extent, trace) {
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
                *link = Link {
                    parent,
                    source: record.body.has_source().then_some(header.source),
                    serves: serves || link.serves,
                };
            }
        }
        let mut parents = Vec::from_iter(links.values().map(|link| link.parent));
        parents.sort_unstable();
        Ancestry { trace, links, parents }
    }
}
