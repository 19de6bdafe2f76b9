//! Reading traces out of the log, and into parts by class.

use std::collections::{BTreeMap, BTreeSet};

use backtrail_archive::{Built, Card, Part, PartWriter, Sealed};
use backtrail_model::version::Version;
use backtrail_model::{Category, TraceId};
use backtrail_pack::{Content, Evidence, Outline};
use backtrail_query::outline_hashes;

use crate::reader::{Reader, blocking};
use crate::{Api, Revision, Stored, Unavailable};

pub struct Repacked {
    /// Each with the traces in it.
    pub parts: Vec<(Built, Vec<TraceId>)>,
    /// The positions of the seals that were left out, with their traces' later ones, since no replica can read them.
    pub lost: BTreeSet<u64>,
}

impl Api {
    /// The traces come with their revisions, and are quickest in the log's order. It runs at the searches' low priority.
    pub async fn repack(
        &self,
        version: Version,
        mut traces: Vec<(TraceId, Vec<Revision>)>,
    ) -> Result<Repacked, Unavailable> {
        let api = self.for_searches();
        let work = async move {
            let mut lost = BTreeSet::new();
            loop {
                let (place, problem) = match api.write_parts(version, &traces).await {
                    Ok(parts) => return Ok(Repacked { parts: finish(parts).await?, lost }),
                    Err(failure) => failure,
                };
                let block = api.lost_entry(&traces[place]).await.ok_or(problem)?;
                let is_in_it = |it: Stored| (it.position, it.location.block) == (block.position, block.location.block);
                for (_, seals) in &mut traces {
                    let readable = seals.iter().take_while(|seal| !seal.entries().any(is_in_it)).count();
                    lost.extend(seals.drain(readable..).map(|revision| revision.seal.position));
                }
                traces.retain(|(_, seals)| !seals.is_empty());
            }
        };
        self.scheduler.run(work).await
    }

    /// As [`extract`] with every seal, at the searches' low priority.
    pub async fn extract(&self, version: Version, part: Part, traces: Vec<TraceId>) -> Result<Built, Unavailable> {
        self.scheduler.run(extract(version, (part, traces), u64::MAX)).await
    }

    /// It fails with the place of the trace that could not be read.
    async fn write_parts(
        &self,
        version: Version,
        traces: &[(TraceId, Vec<Revision>)],
    ) -> Result<Vec<(PartWriter, Vec<TraceId>)>, (usize, Unavailable)> {
        let (reader, mut writers) = (self.reader(), BTreeMap::<_, (PartWriter, Vec<TraceId>)>::new());
        for (place, (trace, seals)) in traces.iter().enumerate() {
            let last = self.seal(&reader, *trace, seals).await.map_err(|problem| (place, problem))?;
            let class = class_after_rulings(&last.0, seals).unwrap_or(last.1.class);
            let new = || (PartWriter::new(version, Some(class)), Vec::new());
            // A part expires with its newest trace, so one that moves again joins only those of its former part.
            let key = (class as u8, seals[0].seal.part());
            let (writer, mut held) = writers.remove(&key).unwrap_or_else(new);
            held.push(*trace);
            let writer =
                self.write(&reader, writer, (*trace, seals), last).await.map_err(|problem| (place, problem))?;
            writers.insert(key, (writer, held));
        }
        Ok(writers.into_values().collect())
    }

    /// One whose block is damaged on every replica.
    async fn lost_entry(&self, (trace, seals): &(TraceId, Vec<Revision>)) -> Option<Stored> {
        for entry in Vec::from_iter(seals.iter().flat_map(Revision::entries).filter(|it| it.part().is_none())) {
            if self.store.is_lost(trace.shard(self.store.shards()), entry.position, entry.location.block).await {
                return Some(entry);
            }
        }
        None
    }

    /// The last of these seals as a read shows it before any ruling, and the outline of its row.
    async fn seal(
        &self,
        reader: &Reader,
        trace: TraceId,
        seals: &[Revision],
    ) -> Result<(Content, Outline), Unavailable> {
        let (first, last) = seals.first().zip(seals.last()).expect("a trace has a seal");
        let mut content = reader.content(trace, last.seal).await?;
        let evidence = content.evidence.as_mut().ok_or_else(|| Unavailable("a revision points at a chunk".into()))?;
        evidence.rename(&self.old_names.renamings(&*self.store, trace.shard(self.store.shards()), seals).await?);
        let outline = Outline::of(&evidence.headline, &evidence.triggers, &evidence.gaps);
        let outline = outline.on_stores_clock(&evidence.headline);
        Ok((content, outline.as_stored(first.committed_unix_us, last.committed_unix_us)))
    }

    async fn write(
        &self,
        reader: &Reader,
        mut writer: PartWriter,
        (trace, seals): (TraceId, &[Revision]),
        last: (Content, Outline),
    ) -> Result<PartWriter, Unavailable> {
        let add = |mut writer: PartWriter, content| {
            blocking(move || writer.add_entry(trace, content).map(|loaded| (writer, loaded)))
        };
        let (mut card, mut last) = (Card { trace, seals: Vec::new(), refusals: Vec::new() }, Some(last));
        for (number, revision) in (1..).zip(seals) {
            let mut chunks = Vec::new();
            for &chunk in &revision.chunks {
                let added = add(writer, reader.content(trace, chunk).await?).await?;
                writer = added.0;
                chunks.push(added.1.at(chunk.position));
            }
            let (content, outline) = match last.take_if(|_| number == seals.len()) {
                Some(last) => last,
                None => self.seal(reader, trace, &seals[..number]).await?,
            };
            let seal;
            (writer, seal) = add(writer, content).await?;
            let &Revision { committed_unix_us, sealer, filing, .. } = revision;
            let seal = seal.at(revision.seal.position);
            card.seals.push(Sealed { committed_unix_us, sealer, filing, outline, chunks, seal });
        }
        add_card(&mut writer, card);
        Ok(writer)
    }
}

/// A part with only these of a part's traces, and with only their seals up to `last_position`.
pub async fn extract(
    version: Version,
    (part, traces): (Part, Vec<TraceId>),
    last_position: u64,
) -> Result<Built, Unavailable> {
    let mut writer = PartWriter::new(version, part.listing.class);
    for trace in traces {
        let Some(mut card) = part.card(trace).await? else { continue };
        card.seals.retain(|sealed| sealed.seal.position <= last_position);
        for entry in Vec::from_iter(card.seals.iter_mut().flat_map(|it| it.chunks.iter_mut().chain([&mut it.seal]))) {
            let content = Content::read(&part.block(entry.block).await?, entry.slot)?;
            *entry = writer.add_entry(trace, content)?.at(entry.position);
        }
        add_card(&mut writer, card);
    }
    Ok(writer.finish()?)
}

fn add_card(writer: &mut PartWriter, card: Card) {
    let hashes = Vec::from_iter(card.seals.iter().flat_map(|sealed| outline_hashes(&sealed.outline)));
    let stored_unix_us = card.seals.first().map_or(0, |first| first.committed_unix_us);
    writer.add_card(card, stored_unix_us, hashes);
}

/// That of the trace's latest revision, whose seal has this content.
fn class_after_rulings(seal: &Content, seals: &[Revision]) -> Option<Category> {
    let Evidence { gaps, triggers, .. } = seal.evidence.as_ref()?;
    let mut ruled = Evidence { gaps: gaps.clone(), triggers: triggers.clone(), ..Evidence::default() };
    seals.last()?.changes().for_each(|change| ruled.take_ruling(change));
    Some(ruled.class())
}

async fn finish(parts: Vec<(PartWriter, Vec<TraceId>)>) -> Result<Vec<(Built, Vec<TraceId>)>, Unavailable> {
    blocking(|| parts.into_iter().map(|(writer, held)| Ok((writer.finish()?, held))).collect()).await
}
