//! Taking a log's packs apart, and writing their entries again.

use backtrail_api::Unavailable;
use backtrail_model::version::Version;
use backtrail_model::{Chunk, Gap, GapReason, Seal, Watch};
use backtrail_pack::{Block, Content, Directory, Effort, Entry, Evidence, Extent, Item, Packer, Part};
use backtrail_wire::store::SealResult;
use bytes::Bytes;

use super::Winner;
use crate::node::Context;
use crate::placement::Body;
use crate::protocol::Request;
use crate::raft::{Command, Note};
use crate::{blocking, unavailable};

pub(super) enum Unpacked {
    Seal(Box<Seal>),
    Chunk(Chunk),
}

pub(super) struct Pack {
    pub bytes: Bytes,
    directory: Directory,
    /// Where its blocks are, if `bytes` are only its head.
    body: Option<Body>,
    /// The block that was opened last, or `None` for one that is damaged.
    opened: Option<(Extent, Option<Block>)>,
}

impl Pack {
    pub fn of(command: &Command) -> Result<Self, Unavailable> {
        let body = if let Ok(Note::WrittenHead(_, body)) = command.read_note() { Some(body) } else { None };
        Ok(Self { bytes: command.pack.clone(), directory: Directory::parse(&command.pack)?, body, opened: None })
    }

    pub fn entry(&self, place: u32) -> Result<Entry, Unavailable> {
        self.directory.entries.get(place as usize).copied().ok_or_else(|| unavailable("a pack lacks a written entry"))
    }

    pub fn watch(&self, place: u32) -> Option<Watch> {
        *self.directory.watches.get(place as usize)?
    }

    /// Whether it has no entries but these, and a cluster of this version can store it as it is.
    pub fn is_only(&self, places: &[u32], version: Version) -> bool {
        places.len() == self.directory.entries.len()
            && Directory::is_known_in(&self.bytes, version)
            && Directory::verify(&self.bytes).is_ok()
    }

    /// `None` if the entry is damaged.
    pub async fn unpack(&mut self, context: &Context, place: u32) -> Result<Option<Unpacked>, Unavailable> {
        let entry = self.entry(place)?;
        let extent = entry.location.block;
        if self.opened.as_ref().is_none_or(|(opened, _)| *opened != extent) {
            let bytes = match self.body {
                Some(body) => context.read_body(body, extent).await?,
                None => self.bytes.slice_ref(extent.of(&self.bytes)?),
            };
            self.opened = Some((extent, blocking(move || Block::open(&bytes).ok()).await));
        }
        let content = self.opened.as_ref().and_then(|(_, block)| block.as_ref()?.entry(entry.location.slot).ok());
        Ok(content.and_then(|content| self.item(entry, place, content)))
    }

    fn item(&self, entry: Entry, place: u32, Content { evidence, spans }: Content) -> Option<Unpacked> {
        let (Entry { trace, attempt, class, filing, .. }, spans) = (entry, spans.into());
        let (base, chunks) = match entry.part {
            Part::Chunk { index } => return Some(Unpacked::Chunk(Chunk { trace, attempt, class, index, spans })),
            Part::Seal { base, chunks } => (base, chunks),
        };
        let Evidence {
            gaps, triggers, trigger_count, headline, as_of_unix_us, watched_until_unix_us, skeleton, ..
        } = evidence?;
        Some(Unpacked::Seal(Box::new(Seal {
            trace,
            attempt,
            base,
            class,
            chunks,
            spans,
            gaps,
            triggers,
            trigger_count,
            stored_by: self.directory.stored_by.get(place as usize).copied().flatten(),
            headline,
            as_of_unix_us,
            watched_until_unix_us,
            round: self.watch(place).map(|watch| watch.round),
            filing,
            is_correction: false,
            skeleton,
        })))
    }
}

impl Winner<'_> {
    /// Answers each item.
    pub(super) async fn write(&self, items: Vec<Unpacked>) -> Result<Vec<SealResult>, Unavailable> {
        if items.is_empty() {
            return Ok(Vec::new());
        }
        let mut packer = Packer::default();
        packer.version = self.context.view.cluster_version();
        let pack = move || {
            let items = items.iter().map(|item| match item {
                Unpacked::Seal(seal) => Item::Seal(seal),
                Unpacked::Chunk(chunk) => Item::Chunk(chunk),
            });
            packer.pack(&Vec::from_iter(items), Effort::Small)
        };
        self.call(Request::Write(self.group), Some(blocking(pack).await.into())).await
    }
}

/// A gap that the store itself adds. It names no host, and so has no cause.
pub(super) fn doubt(detail: &str) -> Gap {
    Gap { host: None, reason: GapReason::Unverified, cause: None, detail: detail.into(), parent_span: 0 }
}
