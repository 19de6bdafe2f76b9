//! Reading traces out of the log, and into parts by class.

use std::collections::BTreeMap;

use backtrail_archive::{Built, Card, PartWriter, Sealed};
use backtrail_model::TraceId;
use backtrail_model::version::Version;
use backtrail_pack::{Content, Outline};
use backtrail_query::outline_hashes;

use crate::reader::{Reader, blocking};
use crate::{Api, Revision, Unavailable};

/// A part, and the traces in it.
pub type Repacked = (Built, Vec<TraceId>);

impl Api {
    /// The traces come with their seals, and are quickest in the log's order. It runs at the searches' low priority.
    pub async fn repack(
        &self,
        version: Version,
        traces: Vec<(TraceId, Vec<Revision>)>,
    ) -> Result<Vec<Repacked>, Unavailable> {
        let api = self.for_searches();
        let work = async move {
            let (reader, mut writers) = (api.reader(), BTreeMap::<u8, (PartWriter, Vec<TraceId>)>::new());
            for (trace, seals) in traces {
                let last = api.seal(&reader, trace, &seals).await?;
                let class = last.1.class;
                let new = || (PartWriter::new(version, Some(class)), Vec::new());
                let (writer, mut held) = writers.remove(&(class as u8)).unwrap_or_else(new);
                held.push(trace);
                writers.insert(class as u8, (api.write(&reader, writer, (trace, &seals), last).await?, held));
            }
            blocking(|| writers.into_values().map(|(writer, held)| Ok((writer.finish()?, held))).collect()).await
        };
        self.scheduler.run(work).await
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
        let (mut card, mut last) = (Card { trace, seals: Vec::new(), refusal: None }, Some(last));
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
        let hashes = Vec::from_iter(card.seals.iter().flat_map(|sealed| outline_hashes(&sealed.outline)));
        writer.add_card(card, seals[0].committed_unix_us, hashes);
        Ok(writer)
    }
}
