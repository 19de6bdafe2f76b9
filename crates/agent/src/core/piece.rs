//! Reading a subscription's next records from the pool into a piece, as they may leave the host.
//!
//! A span's name can repeat the hidden value of a later span, so a redactor must learn from all of a trace's records before any is
//! sent. Nearly every trace has nothing to hide, though. So a small one is first copied on trust, with each record checked on the
//! way, and the piece is begun again if one is not [plain](is_plain).

use std::ops::Range;

use backtrail_model::origin::THIS_MACHINE;
use backtrail_model::{Source, Text};
use backtrail_rules::{Judge, Redactor};
use backtrail_span::Learner;
use backtrail_wire::link::{MAX_PIECE_BYTES, Piece, ToCoordinator};

use super::Now;
use super::links::Link;
use super::pin::Pin;
use super::plain_spans::is_plain;
use super::related::Linked;
use super::sources::{Held, Sources, with_host};
use super::templates::{append_outbound, is_delivery};
use crate::pool::Pool;

/// A piece's records, and what they have shown.
#[derive(Default)]
pub struct Draft {
    pub piece: Piece,
    /// As [`Piece::size`].
    pub size: usize,
    /// The bytes that were read only for their hidden values.
    pub learnt: usize,
    pub age_ms: Option<u64>,
    pub newest_at_ms: Option<u64>,
    pub is_repeat: bool,
}

pub struct Reading<'a> {
    pub pool: &'a mut Pool,
    pub templates: &'a Learner,
    pub sources: &'a Sources,
    pub judge: &'a Judge,
    pub link: &'a mut Link,
    pub host: &'a Text,
    pub now: Now,
    pub backlog_ms: Range<u64>,
}

impl Reading<'_> {
    /// Fills an empty draft for the pin's subscription at `place`, and moves that on.
    pub fn fill(mut self, draft: &mut Draft, pin: &mut Pin, place: usize) {
        let subscription = &pin.subscriptions[place];
        let mut is_on_trust = (subscription.part, subscription.offset) == (0, 0) && pin.may_be_plain(self.judge);
        loop {
            if !is_on_trust {
                draft.learnt = pin.learn_hidden_values(self.judge, self.templates, self.sources, self.pool);
            }
            if self.copy(draft, pin, place, is_on_trust) || !std::mem::take(&mut is_on_trust) {
                return;
            }
            let subscription = &mut pin.subscriptions[place];
            (subscription.part, subscription.offset, subscription.read) = (0, 0, 0);
            *draft = Draft::default();
        }
    }

    /// Returns whether it has reached the pin's last record. A copy on trust stops at one that is not plain.
    #[inline]
    fn copy(&mut self, draft: &mut Draft, pin: &mut Pin, place: usize, is_on_trust: bool) -> bool {
        let &mut Self { ref mut pool, templates, sources, judge, now, .. } = self;
        let (subscription, stored, piece) = (&mut pin.subscriptions[place], pin.revisions.stored, &mut draft.piece);
        // A stream that has lost its stored start begins with a repeat all the same, if only an empty one.
        draft.is_repeat = pin.records.evicted && subscription.sent == 0 && !subscription.told_repeat && stored > (0, 0);
        while let Some(part) = pin.records.parts.get(subscription.part as usize) {
            let (mut offset, came_ms) = (0, part.extent.map_or(0, |extent| pool.log.extent_ms(extent)));
            draft.newest_at_ms = draft.newest_at_ms.max(part.extent.map(|extent| pool.log.extent_last_ms(extent)));
            let stream = part.extent.map(|extent| pool.log.read(&pool.memory, extent, pin.trace));
            for (record, bytes) in stream.unwrap_or_default() {
                offset += bytes.len() as u32;
                if offset <= subscription.offset {
                    continue;
                }
                // No piece has both stored records and new ones.
                let is_stored = (subscription.part, offset) <= stored;
                if (draft.size > 0 || draft.is_repeat) && is_stored != draft.is_repeat {
                    return false;
                }
                draft.is_repeat = is_stored;
                let number = record.header.source;
                let source = record.body.has_source().then(|| sources.named(number, came_ms));
                let held = source.flatten();
                if is_on_trust && !is_plain(templates, record.body, held, judge.redactor()) {
                    return false;
                }
                // The middle of a giant trace was not read beforehand.
                if let Some((own, held)) = pin.redactor.as_mut().zip(held) {
                    own.learn_source(number, held);
                }
                let redactor = pin.redactor.as_ref().map_or(judge.redactor(), |own| &own.redactor);
                let before = (piece.records.len(), piece.templates.len());
                // A record is evicted with its source.
                let appended = (!matches!(source, Some(None)))
                    .then(|| append_outbound(templates, (judge, redactor), (record, bytes), is_on_trust, piece));
                let Some(added) = appended.flatten() else {
                    (pin.records.evicted, subscription.offset) = (true, offset);
                    continue;
                };
                if draft.size + added > MAX_PIECE_BYTES && draft.size > 0 {
                    piece.records.truncate(before.0);
                    piece.templates.truncate(before.1);
                    return false;
                }
                draft.size += added;
                (subscription.offset, subscription.read) = (offset, subscription.read + bytes.len() as u64);
                Linked::note(&mut pin.linked, &record, templates);
                draft.age_ms = draft.age_ms.max(now.wall_age_of(&record, came_ms, &self.backlog_ms));
                if pin.learnt.unread {
                    draft.age_ms = draft.age_ms.max(Some(now.age_of(&record, came_ms)));
                }
                let Some(held) = held else { continue };
                if is_delivery(templates, judge, record, &held.source) {
                    piece.deliveries.push(record.header.visit);
                }
                if self.link.sources_sent.get(number as usize) != Some(&held.generation) {
                    send_source(self.link, (number, held), self.host, redactor);
                }
            }
            // The last part may still grow, so the stream stays in it.
            if subscription.part as usize + 1 == pin.records.parts.len() {
                subscription.caught_up = pin.records.version;
                break;
            }
            (subscription.part, subscription.offset) = (subscription.part + 1, 0);
        }
        true
    }
}

#[cold]
fn send_source(link: &mut Link, (number, held): (u32, &Held), host: &Text, redactor: &Redactor) {
    link.sources_sent.resize(link.sources_sent.len().max(number as usize + 1), 0);
    link.sources_sent[number as usize] = held.generation;
    let source = Box::new(redactor.source(&with_host(Source::clone(&held.source), host)));
    link.out.push(ToCoordinator::Source { number, source, is_local: held.source.host == THIS_MACHINE });
}
