//! A shard's traces in the bucket: what a replica knows of them, and how it answers for them.
//!
//! A [`Moved`] entry names the shard's manifest. From that entry on, the log shows no trace that has an entry at
//! [`Moved::through`] or before, exactly as if it had expired, and the manifest's parts stand for those traces.
//! A [later seal](revising) of such a trace builds on its moved ones, and no other write asks the bucket.

mod erasure;
mod lease;
mod marks;
mod mover;
mod pace;
mod publish;
mod quiet;
mod release;
mod resumption;
mod revising;
mod sparing;
mod survey;
mod watches;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use backtrail_api::{Absence, Docket, Entered, Revision, Unavailable, Whole};
use backtrail_archive::{Card, Decrees, Error, Folder, Marks, Name, Reach, Shelf, decode};
use backtrail_model::TraceId;
use backtrail_node::throttled;
use backtrail_pack::Extent;
use bytes::Bytes;
use futures::{StreamExt, stream};
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

pub use self::release::owner_of;
pub(super) use self::revising::WithMoved;
use super::Replica;
use super::lookup::Lookup;
use crate::beat::{self, BEAT};
use crate::disk::log::Base;
use crate::fleet::Filed;
use crate::shard::{self, History, Horizon};

/// How long a question waits for this replica to catch up, before another is asked.
const CATCH_UP: Duration = Duration::from_millis(400);
/// For all the cards of one question.
const CARDS_PATIENCE: Duration = Duration::from_millis(2500);
const CARDS_AT_ONCE: usize = 64;
/// How often a replica looks for an object that it needs and the bucket lacks.
const LOST_OBJECT_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved {
    pub manifest: Name,
    /// These two are the manifest's.
    pub through: u64,
    pub reach: Reach,
    /// No later position up to `through` holds a body for another shard.
    pub last_body: u64,
    /// The position and date of each [refounding](Replica::refoundings) and each lost seal that a move has passed, for as long as
    /// it casts doubt.
    pub refoundings: BTreeMap<u64, u64>,
}

impl Moved {
    /// As a position among the refoundings, it says that a restore has dropped parts which had not expired.
    pub const LOST_PARTS: u64 = 0;
}

/// The [`Moved`] entries that a replica has applied, by position: the last that its base covers, and all later ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Moves(BTreeMap<u64, Arc<Moved>>);

impl Moves {
    /// The last up to this position, with its own.
    pub fn as_of(&self, position: u64) -> Option<(u64, Arc<Moved>)> {
        self.0.range(..=position).next_back().map(|(&position, moved)| (position, moved.clone()))
    }

    pub fn last(&self) -> Option<(u64, Arc<Moved>)> {
        self.as_of(u64::MAX)
    }

    pub fn insert(&mut self, position: u64, moved: Moved, base: u64) {
        self.0.insert(position, moved.into());
        let first = self.as_of(base).map_or(0, |(position, _)| position);
        self.0.retain(|&position, _| position >= first);
    }

    /// The horizon by which the log is read and written. Only the shard's own horizon deletes.
    pub fn hiding(&self, horizon: Horizon) -> Horizon {
        Horizon { position: self.last().map_or(0, |(_, moved)| moved.through).max(horizon.position), ..horizon }
    }
}

/// A replica's shelf, which follows its last [`Moved`] as soon as the objects can be had.
#[derive(Default)]
pub struct Shelving {
    shelf: watch::Sender<Arc<Shelf>>,
    /// Why the last try to bring it up to date failed. Nothing waits for it meanwhile.
    failure: parking_lot::Mutex<Option<Error>>,
    fetches: revising::Fetches,
    lease: lease::Lease,
    /// The replica has taken a horizon from its leader's status, which a move up to this position may explain.
    followed: AtomicU64,
    /// Of the packs since the replica opened.
    pub(super) applied_bytes: AtomicU64,
    pub(super) service: quiet::Service,
    /// Held while a move is under way.
    moving: tokio::sync::Mutex<()>,
    revised: tokio::sync::Mutex<sparing::Revised>,
    /// When this leader began a sweep that has failed ever since.
    unswept_since_us: parking_lot::Mutex<Option<u64>>,
    /// What this replica last wrote to its shard's record.
    published: parking_lot::Mutex<Option<publish::News>>,
    /// Held while a mark commits, and from the last look at what must be spared until an expiry commits.
    pub(super) marking: tokio::sync::Mutex<()>,
}

impl Shelving {
    pub fn note_followed(&self, leaders_position: u64) {
        self.followed.fetch_max(leaders_position, Relaxed);
    }
}

impl Replica {
    pub fn last_move(&self) -> Option<(u64, Arc<Moved>)> {
        self.index.as_ref()?.moves.read().last()
    }

    pub(super) fn apply_move(&self, position: u64, moved: Moved) {
        self.context.has_moved.store(true, Relaxed);
        if let Some(index) = &self.index {
            let base = self.log.base_last().index().unwrap_or(0);
            index.moves.write().insert(position, moved, base);
        }
    }

    /// What a base that ends at this position holds after its horizon. Without a bucket that is nothing.
    pub(super) fn for_base(&self, position: u64) -> Vec<u8> {
        let (moved, marks) = (self.index.as_ref().and_then(|index| index.moves.read().as_of(position)), self.marks());
        if moved.is_none() && marks.is_empty() { Vec::new() } else { crate::encode(&(moved, marks)) }
    }

    /// Takes what [`Self::for_base`] gave. The base is not `current` if a saved index is ahead of it, and that has the later marks.
    pub(super) fn restore_from_base(&self, state: &[u8], is_current: bool) -> io::Result<()> {
        let (moved, marks) = read_from_base(state).map_err(io::Error::other)?;
        moved.into_iter().for_each(|(position, moved)| self.apply_move(position, moved));
        if let Some(index) = self.index.as_ref().filter(|_| is_current) {
            *index.marks.write() = marks.into();
        }
        Ok(())
    }

    /// It may be behind the last move.
    pub fn last_shelf(&self) -> Arc<Shelf> {
        self.shelving.shelf.borrow().clone()
    }

    pub(super) fn moved_refoundings(&self) -> BTreeMap<u64, u64> {
        self.last_move().map(|(_, moved)| moved.refoundings.clone()).unwrap_or_default()
    }

    fn folder(&self) -> Option<Folder> {
        self.index.as_ref()?;
        let path = self.context.data_dir.join("bucket").join(self.group.to_string());
        Some(Folder { bucket: self.context.bucket.as_ref()?.bucket.clone(), path })
    }

    /// Keeps the shelf current for as long as the replica is open, also while it has no quorum.
    pub(super) async fn keep_shelf<Never>(self: &Arc<Self>) -> Never {
        // A move that the saved index has is not applied again.
        self.context.has_moved.fetch_or(self.last_move().is_some() || !self.marks().is_empty(), Relaxed);
        let replica = self.clone();
        self.on_buckets_threads(async move { replica.follow_moves().await }).await
    }

    /// Without a bucket it does nothing.
    async fn on_buckets_threads<Never>(&self, work: impl Future<Output = ()> + Send + 'static) -> Never {
        if let Some(settings) = &self.context.bucket {
            backtrail_node::joined(AbortOnDropHandle::new(settings.threads.spawn(work)).await).await;
        }
        std::future::pending().await
    }

    async fn follow_moves(&self) {
        let Some(folder) = self.folder() else { return };
        let mut applied = self.applied.subscribe();
        loop {
            let is_outdated = |_: &_| self.last_move().map(|(_, it)| it.manifest) != self.shelving.shelf.borrow().name;
            let is_whole = self.shelving.shelf.borrow().unread.is_none();
            tokio::select! {
                _ = applied.wait_for(is_outdated) => {}
                () = sleep(LOST_OBJECT_PAUSE), if !is_whole => {}
            }
            let failure = self.stock(&folder).await.err();
            self.shelving.failure.lock().clone_from(&failure);
            if let Some(error) = failure {
                throttled!(warn, shard = self.group, %error, "cannot read what the shard has in the bucket");
                beat::next(BEAT).await;
            }
        }
    }

    /// Does a leader's work in the bucket whenever this replica leads.
    pub(super) async fn tend_bucket<Never>(self: &Arc<Self>) -> Never {
        let this = self.clone();
        let work = async move { _ = tokio::join!(this.keep_moving(), this.keep_erasing(), this.keep_publishing()) };
        self.on_buckets_threads(work).await
    }

    async fn keep_moving(self: &Arc<Self>) {
        let Some(folder) = self.folder() else { return };
        let (mut pause, mut swept, mut pace) = (BEAT, None, pace::Pace::default());
        loop {
            beat::next(pause).await;
            let may_move = self.leadership().is_ok() && self.owner().is_ok() && !self.gives_way(&mut pace).await;
            let moved = if may_move { Box::pin(self.move_oldest(&folder)).await } else { Ok(()) };
            let sweep = Box::pin(self.sweep(&folder, &mut swept)).await;
            if let Err(error) = &sweep {
                throttled!(warn, shard = self.group, %error, "expired objects stay in the bucket for now");
            }
            // Each try repacks its traces, which must not take a core for as long as the bucket is away.
            pause = if moved.is_ok() && sweep.is_ok() { BEAT } else { LONGEST_PAUSE.min(pause * 2) };
            if let Err(error) = moved {
                throttled!(warn, shard = self.group, %error, "old traces stay in the log for now");
            }
        }
    }

    async fn stock(&self, folder: &Folder) -> Result<(), Error> {
        let (before, Some(index)) = (self.shelving.shelf.borrow().clone(), &self.index) else { return Ok(()) };
        let Some((_, moved)) = self.last_move() else { return Ok(()) };
        let mut shelf = before.succeeded_by(moved.manifest, folder).await?;
        if shelf.manifest.decrees != before.manifest.decrees || before.unread.is_some() || shelf.unread.is_some() {
            let docket = Docket::default();
            for Decrees { name, unix_us } in shelf.manifest.decrees.clone() {
                match folder.get(name).await {
                    Err(error) if error.is_loss() => shelf = shelf.without_decree(unix_us, error),
                    bytes => decode::<Vec<Entered>>(name, &bytes?)?.iter().for_each(|entered| docket.enter(entered)),
                }
            }
            index.docket.set_moved(docket, moved.through);
        }
        if let Some((_, error)) = &shelf.unread {
            throttled!(warn, shard = self.group, %error, "some moved traces get 503 until that object is put back");
        }
        if (shelf.name, &shelf.unread_parts) == (before.name, &before.unread_parts) {
            return Ok(());
        }
        // The leader's next move waits for this shelf, so none of its copies is removed. A replay's later moves do not wait.
        if self.applied() >= self.log.committed_at_start() && self.last_move().is_some_and(|(_, last)| last == moved) {
            folder.tidy(&shelf).await;
        }
        self.shelving.shelf.send_replace(shelf.into());
        Ok(())
    }

    /// The shelf of the last move, once this replica has applied the position. It may have [unread parts](Shelf::unread_parts).
    pub async fn shelf(&self, applied: u64) -> Result<Arc<Shelf>, Unavailable> {
        let shelf = self.shelf_or_unread(applied).await?;
        if shelf.unread_parts.is_empty() { self.check_whole(&shelf).map(|()| shelf) } else { Ok(shelf) }
    }

    /// It comes before anything is concluded from a trace's absence from the shelf.
    fn check_whole(&self, shelf: &Shelf) -> Result<(), Unavailable> {
        let problem = |why| self.problem(format!("cannot read what its shard has moved to the bucket: {why}"));
        shelf.unread.as_ref().map_or(Ok(()), |(_, why)| Err(problem(why)))
    }

    /// The same, but it gives an [unread](Shelf::unread) one if the objects cannot be had.
    pub async fn shelf_or_unread(&self, applied: u64) -> Result<Arc<Shelf>, Unavailable> {
        let until = Instant::now() + CATCH_UP;
        let needed = self.last_move().map_or(0, |(position, _)| position).max(self.shelving.followed.load(Relaxed));
        timeout_at(until, self.wait_until_applied(needed.max(applied))).await.map_err(|_| self.problem("is behind"))?;
        let mut shelves = self.shelving.shelf.subscribe();
        let is_current = |shelf: &Arc<Shelf>| shelf.name == self.last_move().map(|(_, moved)| moved.manifest);
        let lacks_bucket = self.context.bucket.is_none().then(|| Error::Failed("the node has no --bucket".into()));
        let failure = lacks_bucket.or_else(|| self.shelving.failure.lock().clone());
        if failure.is_none() {
            timeout_at(until, shelves.wait_for(is_current)).await.ok();
        }
        let (last, shelf) = (self.last_move(), self.last_shelf());
        Ok(match last.filter(|(_, moved)| Some(moved.manifest) != shelf.name) {
            Some((_, it)) => {
                Shelf::unread((it.manifest, it.through), it.reach, failure.unwrap_or(Error::Silent)).into()
            }
            None => shelf,
        })
    }

    pub async fn moved_block(&self, part: u32, block: Extent) -> Result<Result<Bytes, Unavailable>, Unavailable> {
        let shelf = self.shelf(0).await?;
        let part = shelf.part(part).ok_or_else(|| self.problem(format!("has no part {part}")))?;
        Ok(part.block(block).await.map_err(Unavailable::from))
    }

    /// As [`backtrail_api::MovedTraces::wholes`].
    pub async fn wholes(self: &Arc<Self>, traces: Vec<TraceId>, applied: u64) -> Result<Vec<Whole>, Unavailable> {
        loop {
            let (shelf, known) = (self.shelf(applied).await?, self.docket()?.last_position());
            let wholes = self.wholes_on(shelf.clone(), traces.clone(), known).await?;
            // The shelf must be that of the moment at which the log was read, or a seal could be in both or in neither.
            if Arc::ptr_eq(&shelf, &self.shelf(applied).await?) {
                return Ok(wholes);
            }
        }
    }

    async fn wholes_on(
        self: &Arc<Self>,
        shelf: Arc<Shelf>,
        traces: Vec<TraceId>,
        known: u64,
    ) -> Result<Vec<Whole>, Unavailable> {
        let cards = cards(&shelf, &self.marks(), traces.clone(), false).await;
        let lack = self.check_whole(&shelf).err();
        if lack.is_none() && cards.iter().all(|cards| cards.as_ref().is_ok_and(Vec::is_empty)) {
            return Ok(vec![Ok(Vec::new()); traces.len()]);
        }
        let histories = self.histories(traces.clone()).await?;
        let may_be_unread = |cards: &[_], history: &History| {
            cards.is_empty() && !matches!(history, History::Deleted(_)) && history.clone().revisions().is_empty()
        };
        // Another replica may have a copy of the object.
        if let Some(lack) = lack.clone()
            && cards
                .iter()
                .zip(&histories)
                .all(|(cards, it)| cards.as_ref().is_ok_and(|cards| may_be_unread(cards, it)))
        {
            return Err(lack);
        }
        self.look_up(move |lookup| {
            let whole = |((trace, cards), history): ((_, Result<Vec<_>, _>), _)| match cards {
                Ok(cards) if let Some(lack) = lack.as_ref().filter(|_| may_be_unread(&cards, &history)) => {
                    Ok(Err(lack.clone()))
                }
                Ok(cards) => join(&lookup, &shelf, (trace, cards, history), known).map(Ok),
                Err(error) => Ok(Err(Unavailable::from(error))),
            };
            traces.into_iter().zip(cards).zip(histories).map(whole).collect()
        })
        .await
    }

    /// For each trace that the log has filed nothing for, what has moved. It fails only while waiting can help, so that an object
    /// which is lost does not stop the ledger.
    pub(super) async fn add_moved_filed(&self, all: &mut [(TraceId, Option<Filed>)]) -> Result<(), Unavailable> {
        if self.last_move().is_none() {
            return Ok(());
        }
        let (shelf, mut open) = (self.shelf_or_unread(0).await?, Vec::from_iter(all.iter_mut()));
        open.retain(|(_, filed)| filed.is_none());
        if let Some((_, why)) = shelf.unread.as_ref().filter(|(_, why)| !why.is_loss()) {
            return Err(why.clone().into());
        }
        let cards = cards(&shelf, &Marks::default(), open.iter().map(|(trace, _)| *trace).collect(), true).await;
        for ((_, filed), cards) in open.into_iter().zip(cards) {
            *filed = match cards {
                Err(error) if error.is_loss() => None,
                cards => filed_on(cards?),
            };
        }
        Ok(())
    }

    /// Adds the refusals that have moved. Without its shelf, a replica cannot say why any trace is absent.
    pub(super) async fn add_moved_refusals(
        &self,
        traces: &[TraceId],
        absences: &mut [Absence],
    ) -> Result<(), Unavailable> {
        if self.last_move().is_none() {
            return Ok(());
        }
        let shelf = self.shelf(0).await?;
        if !absences.iter().all(|absence| matches!(absence, Absence::Deleted(_))) {
            self.check_whole(&shelf)?;
        }
        // The log calls a moved trace expired. The asker would have found it, had it been given the bucket.
        for cards in cards(&shelf, &self.marks(), traces.into(), false).await {
            cards?.is_empty().then_some(()).ok_or_else(|| self.problem("has moved the trace to its bucket"))?;
        }
        let is_open = |absence: &Absence| matches!(absence, Absence::Unknown | Absence::MaybeLost);
        let open = traces.iter().zip(&*absences).filter(|(_, absence)| is_open(absence)).map(|(&trace, _)| trace);
        let open = Vec::from_iter(open);
        let cards = open.iter().zip(cards(&shelf, &self.marks(), open.clone(), true).await);
        for (absence, (&trace, cards)) in absences.iter_mut().filter(|absence| is_open(absence)).zip(cards) {
            if let Some(refusal) = filed_on(cards?).and_then(|filed| filed.refusals().highest(trace)) {
                *absence = Absence::Refused(refusal);
            }
        }
        Ok(())
    }
}

/// What [`Replica::for_base`] gave.
fn read_from_base(state: &[u8]) -> postcard::Result<(Option<(u64, Moved)>, Marks)> {
    if state.is_empty() { Ok(<_>::default()) } else { postcard::from_bytes(state) }
}

/// The same, out of a shard's whole base.
pub fn read_published(base: &Base) -> postcard::Result<(Option<(u64, Moved)>, Marks)> {
    read_from_base(postcard::take_from_bytes::<Horizon>(&base.state)?.1)
}

async fn cards(
    shelf: &Shelf,
    marks: &Marks,
    traces: Vec<TraceId>,
    refusals: bool,
) -> Vec<Result<Vec<(u32, Card)>, Error>> {
    let until = Instant::now() + CARDS_PATIENCE;
    // A trace that is in no part needs no request, and is answered even after the time is up.
    let read = |trace| async move {
        if marks.is_deleted(trace) {
            return Ok(Vec::new());
        }
        let cards = tokio::task::unconstrained(shelf.cards(trace, refusals));
        timeout_at(until, cards).await.unwrap_or(Err(Error::Silent))
    };
    stream::iter(traces).map(read).buffered(CARDS_AT_ONCE).collect().await
}

/// The last of a trace's cards of refusals includes the earlier ones.
fn filed_on(mut cards: Vec<(u32, Card)>) -> Option<Filed> {
    postcard::from_bytes(&cards.pop()?.1.refusals).ok()
}

/// The seals on each of a trace's cards.
fn stays_on(shelf: &Shelf, cards: Vec<(u32, Card)>) -> Vec<Vec<Revision>> {
    cards.into_iter().filter_map(|(part, card)| Some(Revision::of_card(&shelf.part(part)?.listing, card))).collect()
}

/// All of a trace's stays with their rulings, or nothing if none has moved. `known` is as for [`Docket::rule`].
fn join(
    lookup: &Lookup,
    shelf: &Shelf,
    (trace, cards, in_log): (TraceId, Vec<(u32, Card)>, History),
    known: u64,
) -> io::Result<Vec<Revision>> {
    let (index, in_log, mut stays) = (lookup.index, in_log.revisions(), stays_on(shelf, cards));
    let Some(last_stay) = stays.last_mut() else { return Ok(Vec::new()) };
    if in_log.is_empty() {
        let has_all = shard::add_later_seals(index, trace, lookup.horizon, last_stay)?;
        if let Some(last) = last_stay.last_mut() {
            lookup.note_losses_of_moved(last);
            // The next left the log without a move.
            last.may_have_lost_next |= !has_all;
        }
    }
    stays.push(in_log.into_iter().map(|revision| Revision { rulings: Vec::new(), ..revision }).collect());
    stays.iter_mut().skip(1).filter_map(|stay| stay.first_mut()).for_each(|first| first.begins_sequel = true);
    let mut all = stays.concat();
    all[0].lifetime.is_kept = lookup.marks.is_kept(trace);
    index.docket.rule(trace, &mut all, known)?;
    let first_void = all.last().and_then(|last| index.void_after(last.seal.position).first().copied());
    let rulings = all.last_mut().into_iter().flat_map(|last| &mut last.rulings);
    rulings.for_each(|ruled| ruled.follows_loss = first_void.is_some_and(|void| ruled.position > void));
    // No sequel closes a gap of an earlier stay.
    let (mut earlier_are_complete, mut is_complete) = (true, true);
    for revision in &mut all {
        earlier_are_complete &= is_complete || !revision.begins_sequel;
        revision.complete &= earlier_are_complete;
        revision.rulings.iter_mut().for_each(|ruled| ruled.complete &= earlier_are_complete);
        is_complete = revision.verdicts().next_back().is_some_and(|(_, complete)| complete);
    }
    Ok(all)
}
