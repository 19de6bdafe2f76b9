//! How a shard's leader moves its oldest traces to the bucket. `crates/archive/tests/model.rs` checks these steps.
//!
//! 1. It reads the traces that have an entry in a range of the log, uploads them as parts with a manifest, and reads all that back.
//! 2. It claims those traces, as a pack does, and looks for seals that came meanwhile. It uploads any such trace again.
//! 3. It commits [`Moved`] in the term in which it began, and ends the claim.
//!
//! Nothing is committed before the last step. So a move that fails or loses its leader leaves only objects that nothing names.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use backtrail_api::{Entered, Revision, Unavailable};
use backtrail_archive::{Built, Card, Decrees, FIRST_VERSION, Folder, Manifest, Name, PartWriter, Prefix};
use backtrail_model::TraceId;
use backtrail_model::version::Version;
use backtrail_pack::{Directory, Part};
use bytes::Bytes;
use openraft::LogIdOptionExt;
use tokio::time::timeout;

use super::Moved;
use crate::agreement::micros;
use crate::blocking;
use crate::raft::{Command, Note};
use crate::replica::Replica;
use crate::shard;

/// A move waits until the oldest entry is overdue by this share of its time in the log, or by `LONGEST_PERIOD`.
const PERIODS: u32 = 6;
const LONGEST_PERIOD: Duration = Duration::from_secs(600);
/// A move's parts are built in memory, so its range ends at about this many bytes of packs, or traces.
const MOST_BYTES: usize = 128 << 20;
const MOST_TRACES: usize = 65_536;
/// A pack with a claimed trace waits, and so do the fresh traces in it. An upload under the claim gets only this long.
const CLAIMED_PATIENCE: Duration = Duration::from_secs(1);
const CLAIMS_A_MOVE: usize = 3;

/// What a range of the log holds.
#[derive(Default)]
struct Survey {
    /// The last position that it covers.
    through: u64,
    /// Those with a seal or a chunk, and those with a seal.
    written: BTreeSet<TraceId>,
    sealed: BTreeSet<TraceId>,
    /// Each with the date of its refusal.
    refused: BTreeMap<TraceId, u64>,
    decrees: Vec<Entered>,
    last_body: u64,
    bytes: usize,
}

impl Survey {
    fn add(&mut self, command: &Command, position: u64) -> std::io::Result<()> {
        match command.read_note()? {
            Note::Written(places) | Note::WrittenHead(places, _) => {
                let entries = Directory::parse(&command.pack).map_err(std::io::Error::other)?.entries;
                self.bytes += entries.last().map_or(0, |last| last.location.block.range().end);
                for entry in places.iter().filter_map(|&place| entries.get(place as usize)) {
                    self.written.insert(entry.trace);
                    self.sealed.extend(matches!(entry.part, Part::Seal { .. }).then_some(entry.trace));
                }
            }
            Note::Refusals(filed) => self.refused.extend(filed.into_keys().map(|trace| (trace, command.unix_us))),
            Note::Decree(decree, after) => {
                self.decrees.push(Entered { position, committed_unix_us: command.unix_us, after, decree: *decree })
            }
            Note::Body => self.last_body = position,
            _ => {}
        }
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.bytes >= MOST_BYTES || self.written.len() + self.refused.len() >= MOST_TRACES
    }
}

/// A move that is under way.
struct Move<'a> {
    replica: &'a Arc<Replica>,
    folder: &'a Folder,
    prefix: Prefix,
    version: Version,
    /// It always lists only objects that the bucket has.
    manifest: Manifest,
    /// The traces that have an entry in the range.
    traces: BTreeSet<TraceId>,
    /// The number of the part that holds each one so far.
    parts: BTreeMap<TraceId, u32>,
    /// The first position that has not been searched for later seals of those traces.
    unseen: u64,
    /// Those whose last seals the parts lack.
    outdated: BTreeSet<TraceId>,
    /// The lowest position of any entry that has been uploaded.
    oldest: u64,
}

impl Replica {
    /// Moves the oldest traces if they are due, and drops the parts that have expired.
    pub(super) async fn move_oldest(self: &Arc<Self>, folder: &Folder) -> Result<(), Unavailable> {
        let (leader, version) = (self.leadership()?, self.context.view.cluster_version());
        let Some(settings) = self.context.bucket.as_ref().filter(|_| version >= FIRST_VERSION) else { return Ok(()) };
        let (shelf, agreement, before) = (self.shelf(0).await?, self.agreement()?, self.last_move());
        self.release_moved(agreement).await.ok();

        let mut manifest = shelf.manifest.clone();
        manifest.expire(self.context.expiry(agreement));
        let mut refoundings = self.moved_refoundings();
        refoundings.retain(|_, unix_us| *unix_us >= agreement.expired_before_us);
        let after = manifest.through.max(self.horizon().position);
        let (replica, now_us) = (self.clone(), agreement.unix_us);
        let due_us = now_us.saturating_sub(micros(settings.move_after));
        let overdue_us = due_us.saturating_sub(micros((settings.move_after / PERIODS).min(LONGEST_PERIOD)));
        let find_due = move || {
            let last_older = |before_us| replica.log.last_older(after, before_us, now_us);
            // An entry with no date passes for as old as its segment, and the last move's own must not call for another.
            replica.log.first_date(after + 1..last_older(overdue_us)? + 1).and_then(|_| last_older(due_us))
        };
        let due = blocking(find_due).await;
        // Only the log says which traces a void entry casts doubt on.
        let due = due.filter(|_| self.losses().void.is_empty());
        if due.is_none() && manifest == shelf.manifest && refoundings == self.moved_refoundings() {
            return Ok(());
        }

        let unseen = self.applied().next_index();
        let survey = self.survey(after + 1..due.unwrap_or(after) + 1, Survey::is_full).await?;
        manifest.through = if due.is_some() { survey.through } else { manifest.through };
        for position in self.refoundings().into_iter().filter(|it| (after..=manifest.through).contains(it)) {
            let replica = self.clone();
            let date = blocking(move || replica.log.first_date(position + 1..unseen)).await;
            refoundings.entry(position).or_insert(date.unwrap_or(now_us));
        }
        let prefix = Prefix::at(self.owner()?, now_us);
        let (traces, outdated, parts) = (survey.written.clone(), survey.written, BTreeMap::new());
        let mut it = Move {
            replica: self,
            folder,
            prefix,
            version,
            manifest,
            traces,
            parts,
            unseen,
            outdated,
            oldest: u64::MAX,
        };
        it.upload_decrees(survey.decrees).await?;
        it.upload_refusals(survey.refused).await?;
        it.upload_outdated().await?;

        for _ in 0..CLAIMS_A_MOVE {
            it.look_again().await?;
            let mut manifest = it.upload_with_manifest().await?;
            let _claim = self.claim(it.traces.iter().copied().collect()).await?;
            let catch_up = async {
                it.look_again().await?;
                if !it.outdated.is_empty() {
                    manifest = it.upload_with_manifest().await?;
                }
                Ok::<_, Unavailable>(())
            };
            let Ok(caught_up) = timeout(CLAIMED_PATIENCE, catch_up).await else { continue };
            caught_up?;
            if it.oldest <= self.horizon().position || due.is_some() && !self.losses().void.is_empty() {
                return Err(self.problem("has lost some of the traces that it was moving, or they have expired"));
            }
            let last_body = before.map_or(0, |(_, moved)| moved.last_body).max(survey.last_body);
            let note = Note::Moved(Moved { manifest, through: it.manifest.through, last_body, refoundings });
            self.propose_as(leader, self.command_at(&note, Bytes::new(), 0)?).await?;
            self.context.bucket.iter().for_each(|bucket| bucket.moved_traces.inc_by(it.parts.len() as u64));
            return Ok(());
        }
        Err(self.problem("has old traces that are revised faster than the bucket takes them"))
    }

    async fn survey(
        self: &Arc<Self>,
        mut range: Range<u64>,
        is_enough: fn(&Survey) -> bool,
    ) -> Result<Survey, Unavailable> {
        let mut survey = Survey::default();
        while !range.is_empty() && !is_enough(&survey) {
            let (mut entries, first) = (self.read_heads(range.clone()).await, range.start);
            if entries.is_empty() {
                entries = self
                    .entries(range.clone())
                    .await
                    .map_err(|_| self.problem(format!("cannot read position {first}")))?;
            }
            for entry in entries {
                let added = Command::of(&entry).map_or(Ok(()), |command| survey.add(command, entry.log_id.index));
                added.map_err(|error| self.problem(error))?;
                (survey.through, range.start) = (entry.log_id.index, entry.log_id.index + 1);
                if is_enough(&survey) {
                    break;
                }
            }
        }
        Ok(survey)
    }
}

/// Each step may be dropped at any await, and then has changed nothing.
impl Move<'_> {
    async fn upload_decrees(&mut self, decrees: Vec<Entered>) -> Result<(), Unavailable> {
        let Some(unix_us) = decrees.iter().map(|entered| entered.committed_unix_us).max() else { return Ok(()) };
        let name = self.folder.put(self.prefix, backtrail_archive::encode(self.version, &decrees).into()).await?;
        self.manifest.decrees.push(Decrees { name, unix_us });
        Ok(())
    }

    async fn upload_refusals(&mut self, refused: BTreeMap<TraceId, u64>) -> Result<(), Unavailable> {
        if refused.is_empty() {
            return Ok(());
        }
        let mut writer = PartWriter::new(self.version, None);
        let build = self.replica.with_index(move |index, horizon| {
            for (trace, unix_us) in refused {
                let refusal = index.refusals(trace, horizon)?.and_then(|filed| filed.refusals().highest(trace));
                writer.add_card(Card { trace, seals: Vec::new(), refusal }, unix_us, []);
            }
            Ok(writer.finish())
        });
        self.upload(vec![(build.await??, Vec::new())]).await
    }

    async fn upload(&mut self, parts: Vec<(Built, Vec<TraceId>)>) -> Result<(), Unavailable> {
        let mut uploaded = Vec::new();
        for ((built, traces), number) in parts.into_iter().zip(self.manifest.parts_made + 1..) {
            uploaded.push((built.upload(self.folder, self.prefix, number).await?, traces));
        }
        for (listing, traces) in uploaded {
            self.parts.extend(traces.into_iter().map(|trace| (trace, listing.number)));
            self.manifest.parts_made = listing.number;
            self.manifest.parts.push(listing);
        }
        Ok(())
    }

    async fn upload_outdated(&mut self) -> Result<(), Unavailable> {
        let (traces, through) = (self.outdated.clone(), self.manifest.through);
        let oldest = |seals: &[Revision]| seals.iter().flat_map(Revision::entries).map(|entry| entry.position).min();
        let looking = self.replica.with_index(move |index, horizon| {
            let seals = |trace| Ok((trace, shard::history(index, trace, horizon)?.revisions()));
            let mut all: Vec<_> = traces.into_iter().map(seals).collect::<std::io::Result<_>>()?;
            // The others have only a chunk in the range that no seal names, or have moved already.
            all.retain(|(_, seals)| oldest(seals).is_some_and(|position| position <= through));
            all.sort_by_key(|(_, seals)| (seals[0].seal.position, seals[0].seal.location.note.offset));
            Ok(all)
        });
        let all = looking.await?;
        self.oldest = all.iter().filter_map(|(_, seals)| oldest(seals)).fold(self.oldest, u64::min);
        let api = self.replica.context.api.lock().clone().ok_or_else(|| self.replica.problem("is starting"))?;
        self.upload(api.repack(self.version, all).await?).await?;
        self.outdated.clear();
        Ok(())
    }

    async fn upload_with_manifest(&mut self) -> Result<Name, Unavailable> {
        self.upload_outdated().await?;
        Ok(self.folder.put(self.prefix, backtrail_archive::encode(self.version, &self.manifest).into()).await?)
    }

    /// Takes the traces that have been sealed since the last look out of their parts.
    async fn look_again(&mut self) -> Result<(), Unavailable> {
        let end = self.replica.applied().next_index();
        let sealed = self.replica.survey(self.unseen..end, |_| false).await?.sealed;
        for &trace in sealed.intersection(&self.traces) {
            let number = self.parts.remove(&trace);
            let part = self.manifest.parts.iter_mut().rfind(|part| Some(part.number) == number);
            part.into_iter().for_each(|part| part.omitted.push(trace));
            self.outdated.insert(trace);
        }
        self.unseen = end;
        Ok(())
    }
}
