//! A trace that both histories have stored.
//!
//! The winner's revisions keep their numbers. Each of the other history's seals that adds a span or a trigger follows them as a
//! later revision, and readers leave out the spans that both have. No proof covers the two together, so such a revision has no
//! skeleton, lists the last gaps of both, and is never complete.

use backtrail_api::{Revision, Stored, Unavailable};
use backtrail_model::{Gap, Headline, Seal, SpanGroup, TraceId, TriggerNote};
use backtrail_pack::{Content, Evidence, SpanSet};
use backtrail_wire::store::SealResult;

use super::handover::{Handover, Spot};
use super::packs::{Pack, Unpacked, doubt};
use super::{PATIENCE, Winner};
use crate::node::store::part_from;
use crate::protocol::{Inner, Request};
use crate::raft::Command;
use crate::rpc::Message;
use crate::shard::History;
use crate::{blocking, unavailable};

const TWO_HISTORIES: &str = "two histories of the store had the trace, and no proof covers the spans of both";
/// A coordinator's seal can take the next number first.
const TRIES: usize = 4;

/// A trace as the winner has it.
#[derive(Default)]
struct Merged {
    seals: u32,
    /// With its rulings applied.
    evidence: Evidence,
    spans: SpanSet,
    span_count: u64,
}

impl Merged {
    fn add_spans(&mut self, groups: &[SpanGroup]) {
        self.span_count += groups.iter().map(|group| self.spans.add(group).count() as u64).sum::<u64>();
    }

    /// The seal as the next revision, unless that would add nothing. Its spans must have been added.
    fn take(&mut self, seal: Seal, has_new_spans: bool, last_gaps: &[Gap]) -> Option<Seal> {
        let Evidence { gaps, triggers, trigger_count, headline, as_of_unix_us, watched_until_unix_us, .. } =
            &mut self.evidence;
        let listed = triggers.len();
        for note in seal.triggers {
            let is_alike = |it: &TriggerNote| (it.category(), &it.cause.rule) == (note.category(), &note.cause.rule);
            if !triggers.contains(&note)
                && (triggers.len() < TriggerNote::MOST_LISTED || !triggers.iter().any(is_alike))
            {
                triggers.push(note);
            }
        }
        if !has_new_spans && triggers.len() == listed {
            return None;
        }
        trigger_count.merge(&seal.trigger_count);
        for gap in last_gaps.iter().cloned().chain([doubt(TWO_HISTORIES)]) {
            gaps.extend((!gaps.contains(&gap)).then_some(gap));
        }
        let hosts = headline.hosts.max(seal.headline.hosts);
        let fuller = if seal.headline.spans > headline.spans { seal.headline } else { headline.clone() };
        *headline = fuller.clone();
        self.seals += 1;
        Some(Seal {
            base: self.seals - 1,
            class: triggers.iter().map(|note| note.class).fold(seal.class, Ord::max),
            gaps: gaps.clone(),
            triggers: triggers.clone(),
            trigger_count: trigger_count.clone(),
            stored_by: None,
            headline: Headline { spans: self.span_count, hosts, ..fuller },
            as_of_unix_us: *as_of_unix_us,
            watched_until_unix_us: *watched_until_unix_us,
            round: None,
            filing: <_>::default(),
            skeleton: Vec::new(),
            ..seal
        })
    }
}

impl Winner<'_> {
    /// `None` if the trace has expired.
    async fn read(&self, trace: TraceId) -> Result<Option<Merged>, Unavailable> {
        let request = Inner::Histories { shard: self.group, traces: vec![trace], current: true };
        let revisions =
            self.call::<Vec<History>>(request, None).await?.pop().map(History::revisions).unwrap_or_default();
        let Some(latest) = revisions.last() else { return Ok(None) };
        let mut merged = Merged { seals: revisions.len() as u32, ..Merged::default() };
        for Stored { position, location } in revisions.iter().flat_map(Revision::entries) {
            let request = Request::from(Inner::Extent { shard: self.group, position, extent: location.block });
            let block = part_from(&*self.leader().await?, Message::new(&request, []), PATIENCE).await?;
            let Content { evidence, spans } = blocking(move || Content::read(&block, location.slot)).await?;
            merged.add_spans(&spans);
            merged.evidence = evidence.unwrap_or(merged.evidence);
        }
        latest.changes().for_each(|change| change.apply(&mut merged.evidence.gaps));
        Ok(Some(merged))
    }
}

impl Handover<'_> {
    /// Returns whether the winner has all that these seals of the trace hold.
    pub async fn merge(&self, trace: TraceId, seals: &[Spot]) -> Result<bool, Unavailable> {
        for _ in 0..TRIES {
            match self.try_merge(trace, seals).await? {
                Some(SealResult::Conflict) => {}
                result => return Ok(result == Some(SealResult::Committed)),
            }
        }
        Ok(false)
    }

    /// `None` if a part of the trace is damaged here.
    async fn try_merge(&self, trace: TraceId, seals: &[Spot]) -> Result<Option<SealResult>, Unavailable> {
        let (Some(mut merged), Some(&last)) = (self.winner.read(trace).await?, seals.last()) else {
            return Ok(Some(SealResult::Committed));
        };
        let Some(Unpacked::Seal(last)) = self.unpack(last).await? else { return Ok(None) };
        for &spot in seals {
            let Some(Unpacked::Seal(seal)) = self.unpack(spot).await? else { return Ok(None) };
            let known = merged.span_count;
            for &spot in self.chunks.get(&(trace, seal.attempt)).into_iter().flatten() {
                let Some(Unpacked::Chunk(chunk)) = self.unpack(spot).await? else { return Ok(None) };
                if chunk.index < seal.chunks {
                    merged.add_spans(&chunk.spans.to_otlp());
                }
            }
            merged.add_spans(&seal.spans.to_otlp());
            let next = merged.take(*seal, merged.span_count > known, &last.gaps);
            match self.winner.write(Vec::from_iter(next.map(|seal| Unpacked::Seal(seal.into())))).await?.pop() {
                None | Some(SealResult::Committed) => {}
                failure => return Ok(failure),
            }
        }
        Ok(Some(SealResult::Committed))
    }

    async fn unpack(&self, (position, place): Spot) -> Result<Option<Unpacked>, Unavailable> {
        let entries = self.source.read(position).await?;
        let command =
            entries.first().and_then(Command::of).ok_or_else(|| unavailable("a pack is gone from the log"))?;
        Pack::of(command)?.unpack(self.winner.context, place).await
    }
}
