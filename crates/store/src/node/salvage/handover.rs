//! Writing one group's log to the history that has won, in the log's order. What that has already changes nothing.

use backtrail_api::{Declaration, Unavailable};
use backtrail_model::ruling::Filing;
use backtrail_model::{Attempt, HostId, Text, TraceId, Watch};
use backtrail_pack::{Entry, Part};
use backtrail_wire::store::{SealResult, Sync};
use foldhash::{HashMap, HashSet};
use openraft::LogIdOptionExt;

use super::packs::{Pack, Unpacked, doubt};
use super::{GivenUp, Winner};
use crate::agreement::micros;
use crate::protocol::{Inner, Request};
use crate::raft::{Command, Note};
use crate::unavailable;

/// A coordinator's last ruling on a seal is stored within this time of the end of its watch.
const LAST_RULING_S: u64 = 60;
const MISSED_RULINGS: &str = "the store changed histories during its watch, and may have missed a host's loss";

/// A position in the log that is handed over, and a place in the pack there.
pub(super) type Spot = (u64, u32);

pub(super) struct Handover<'a> {
    pub winner: Winner<'a>,
    pub source: GivenUp,
    /// The source's history took rulings up to this time.
    ended_unix_us: u64,
    /// By trace, the seals since the first one whose number the winner has given to another. A seal names its base only by
    /// number, so these are [merged](super::merge) instead.
    rivals: HashMap<TraceId, Vec<Spot>>,
    pub chunks: HashMap<(TraceId, Attempt), Vec<Spot>>,
    /// The traces that are damaged here, or that the winner has refused.
    left: HashSet<TraceId>,
    /// The entries that are too damaged to name their traces.
    lost_entries: usize,
}

impl<'a> Handover<'a> {
    pub fn new(winner: Winner<'a>, source: GivenUp, ended_unix_us: u64) -> Self {
        let ended_unix_us = ended_unix_us.max(source.log().newest_unix_us().unwrap_or(0));
        let (rivals, chunks, left, lost_entries) = <_>::default();
        Self { winner, source, ended_unix_us, rivals, chunks, left, lost_entries }
    }

    /// Hands over the entries from this position on. Returns how many traces the winner has not taken whole. An entry that
    /// cannot be read counts as one.
    pub async fn run(mut self, first: u64) -> Result<usize, Unavailable> {
        let (context, log) = (self.winner.context, self.source.log());
        let (mut next, end) = (first.max(log.first()), log.last().next_index());
        let oldest_us = context.now_us().saturating_sub(micros(context.poll_clocks().agreement.retention));
        while next < end {
            for entry in self.source.read(next).await? {
                if let Some(command) = Command::of(&entry).filter(|command| command.unix_us >= oldest_us) {
                    self.send(next, command).await?;
                }
                next += 1;
            }
        }
        for (trace, seals) in std::mem::take(&mut self.rivals) {
            if !self.merge(trace, &seals).await? {
                self.left.insert(trace);
            }
        }
        Ok(self.left.len() + self.lost_entries)
    }

    async fn send(&mut self, position: u64, command: &Command) -> Result<(), Unavailable> {
        let winner = &self.winner;
        match command.read_note().map_err(unavailable)? {
            Note::Written(places) | Note::WrittenHead(places, _) => {
                self.send_pack(position, Pack::of(command)?, places).await
            }
            Note::Decree(decree, _) => winner.call(Request::Rule(winner.group, decree), None).await,
            Note::Trigger { trace, sequence, related } => {
                winner.call(Inner::Trigger { trace, sequence, related }, None).await
            }
            Note::Keep(keep) => winner.call(Inner::Keep(keep), None).await,
            Note::Mark((traces, mark)) if mark != backtrail_archive::Mark::Erased => {
                let marking = winner.call::<Result<(), String>>(Inner::Mark((winner.group, traces, mark)), None);
                marking.await?.map_err(unavailable)
            }
            Note::Sync(sync) => self.check_roster(&sync).await,
            Note::Lost => {
                self.lost_entries += 1;
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// An old registration could bring a lost pool back, so one that the winner lacks only puts its roster in doubt.
    async fn check_roster(&self, sync: &Sync) -> Result<(), Unavailable> {
        let hosts = Vec::from_iter(sync.registered.iter().map(|host| HostId::of(&host.name)));
        if hosts.is_empty() {
            return Ok(());
        }
        let names: Vec<Option<Text>> = self.winner.call(Inner::HostNames(hosts), None).await?;
        match names.contains(&None) {
            true => self.winner.call(Inner::Declare(Declaration::RosterInDoubt), None).await,
            false => Ok(()),
        }
    }

    async fn send_pack(&mut self, position: u64, mut pack: Pack, mut places: Vec<u32>) -> Result<(), Unavailable> {
        places.retain(|&place| pack.entry(place).is_ok_and(|entry| self.goes_by_its_number(&entry, (position, place))));
        let version = self.winner.context.view.cluster_version();
        let is_unchanged = |&place: &u32| {
            pack.entry(place).is_ok_and(|entry| entry.filing.heeded == 0) && !self.may_miss_rulings(&pack, place)
        };
        let results = if pack.is_only(&places, version) && places.iter().all(is_unchanged) {
            self.winner.call(Request::Write(self.winner.group), Some(pack.bytes.clone())).await?
        } else {
            let mut items = Vec::new();
            for place in std::mem::take(&mut places) {
                let Some(item) = pack.unpack(self.winner.context, place).await? else {
                    self.left.insert(pack.entry(place)?.trace);
                    continue;
                };
                items.push(refiled(item, self.may_miss_rulings(&pack, place)));
                places.push(place);
            }
            self.winner.write(items).await?
        };
        for (nth, place) in places.into_iter().enumerate() {
            let trace = pack.entry(place)?.trace;
            match results.get(nth) {
                Some(SealResult::Committed) => {}
                Some(SealResult::Conflict) => self.rivals.entry(trace).or_default().push((position, place)),
                _ => _ = self.left.insert(trace),
            }
        }
        Ok(())
    }

    /// Notes the entry for a merge, and says whether it is to be sent now.
    fn goes_by_its_number(&mut self, entry: &Entry, spot: Spot) -> bool {
        if self.left.contains(&entry.trace) {
            return false;
        }
        if let Part::Chunk { .. } = entry.part {
            self.chunks.entry((entry.trace, entry.attempt)).or_default().push(spot);
            return true;
        }
        self.rivals.get_mut(&entry.trace).map(|seals| seals.push(spot)).is_none()
    }

    /// A ruling reaches only the seals before it. This seal's coordinator may have ruled in the winner's history already.
    fn may_miss_rulings(&self, pack: &Pack, place: u32) -> bool {
        let outlasts = |watch: Watch| watch.until_unix_s + LAST_RULING_S >= self.ended_unix_us / 1_000_000;
        pack.entry(place).is_ok_and(|entry| entry.filing.cohort.is_some()) && pack.watch(place).is_some_and(outlasts)
    }
}

/// A position in the source's log says nothing of the winner's rulings, so the seal heeds none.
fn refiled(mut item: Unpacked, may_miss_rulings: bool) -> Unpacked {
    if let Unpacked::Seal(seal) = &mut item {
        let mut cohort = seal.filing.cohort;
        if may_miss_rulings {
            seal.gaps.push(doubt(MISSED_RULINGS));
            cohort.iter_mut().for_each(|cohort| cohort.lacks_nothing_else = false);
        }
        seal.filing = Filing { cohort, heeded: 0 };
    }
    item
}
