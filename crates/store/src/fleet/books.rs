//! How the ledger is held to the shards' commits.
//!
//! An origin knows what it fired. It cannot know what was stored: it may die before it is told, or be refused by one
//! coordinator while another stores the trace. So the fleet's leader follows each shard's log, and commits a [`Tally`]:
//!
//! - Each first revision counts as stored for the trigger that it names. The position reached in each shard is in the
//!   same entry, so no commit is counted twice or left out, whichever node leads.
//! - A refused trigger whose trace is stored is overturned. Either may come first, so each refusal goes to its trace's
//!   shard, which either has the trace or keeps the refusal for its commit.
//! - A commit can be lost before it is counted, as in a restore. Once every shard has been read to its end, the origins'
//!   earlier [`Claims`] show how many such commits there were.
//! - One can also be lost after it was [counted](super::counted), as in an abandon.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::{Deref, Range};

use backtrail_api::{Absence, Stretch};
use backtrail_model::{
    Cause, Class, Epoch, HostId, Ledger, OpenTriggers, PendingTrigger, RefusedTriggers, StoredBy, TraceId,
};
use backtrail_wire::store::{HostReport, ManualOutcome};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::Fleet;
use super::account::{Account, End, close};
use super::counted::{ByClass, Counted, Step, Survey, by_class, plus};
use super::refused::{Filed, Origin, Queue, Refusals, Refused, Row, Sifted, sift};
use super::revivable::{Revivable, Revivables};
use super::unaccounted::Unaccounted;
use super::unnamed::Unnamed;

pub(super) const API: Origin = (HostId::API, Epoch(0));
/// The refusals that one tally hands to the shards, in equal shares.
const MOST_HANDED: usize = 100_000;
/// Yet a shard's share is at least this. A tally takes over 2 s while any shard is slow, and the others must keep up with a
/// storm in which every trigger is refused.
const LEAST_SHARE: usize = 32_000;
const ACCOUNTS_AT_ONCE: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Books {
    /// The log has reached the entries of a version that keeps books. Before that, only origins counted.
    pub(super) is_open: bool,
    pub(super) accounts: BTreeMap<Origin, Account>,
    /// Of the API's pending triggers, by sequence number. Those from a snapshot of 0.3.0 have none.
    pub(super) causes: BTreeMap<u64, Cause>,
    refused: Queue,
    progress: Progress,
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub(super) revivable: Revivables,
    /// The sequence numbers of the API's pending triggers that have had an outcome before.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub(super) revived: BTreeSet<u64>,
    /// By shard.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    counted: BTreeMap<u32, Counted>,
    /// As in [`backtrail_api::Fleet::lost_traces`]. A snapshot holds this and the next two as parts of their own.
    #[serde(skip)]
    pub(crate) lost_traces: ByClass,
    #[serde(skip)]
    pub(crate) unnamed: Unnamed,
    #[serde(skip)]
    pub(crate) unaccounted: Unaccounted,
}

/// By shard.
type Progress = BTreeMap<u32, Cursor>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Cursor {
    /// The shard's commits are counted up to this position.
    position: u64,
    /// It has taken its refusals that are numbered below this.
    taken: u64,
}

/// What the fleet's leader asks of a shard's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Question {
    pub after: u64,
    /// For the shard to [sift], each with its number.
    #[serde(with = "backtrail_wire::positional")]
    pub refused: Vec<(u64, Row)>,
    /// The shard must have a quorum confirm that it has every commit.
    pub is_audit: bool,
    /// The entries up to `after` had no later term when they were counted. Zero if that is not known.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub term: u64,
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub recount: Option<Range<u64>>,
    /// The shard counts the first of these positions that have expired.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub oldest: Option<Range<u64>>,
    /// The date that the entry at `after` had when it was counted, or zero.
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    pub unix_us: u64,
}

/// By class, the traces that origins were told they had stored, where that is more than was counted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Claims(BTreeMap<Origin, ByClass>);

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// It must come from a replica that has applied [`Question::after`], or from a leader whose shard has lost that entry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// `commits` are the first revisions after the question's position, up to this one. A lower one says that the shard has lost what followed it.
    pub through: u64,
    #[serde(with = "backtrail_wire::positional")]
    pub commits: Vec<(TraceId, StoredBy)>,
    /// The refusals that were filed for those traces.
    pub overturned: Refusals,
    /// The question's refusals whose trace was stored already. `None` if the shard could not file the others.
    pub sifted: Option<Refusals>,
    /// The shard had no later commit.
    pub is_whole: bool,
    /// The shard may have lost commits, which may have been counted.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub may_have_lost: bool,
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub survey: Survey,
}

impl Answer {
    /// The traces of its commits. If one of the API's refusals came after its trace's commit, the answer does not say which, so
    /// the traces of all those follow.
    fn maybe_stored(&self, question: &Question) -> impl Iterator<Item = TraceId> {
        let was_late = self.sifted.iter().flat_map(|sifted| sifted.0.keys()).any(|(origin, _)| *origin == API);
        let late = question.refused.iter().filter(move |(_, row)| was_late && row.origin == API);
        self.commits.iter().map(|(trace, _)| *trace).chain(late.map(|(_, row)| row.trace))
    }
}

/// One question for each shard.
#[derive(Clone, Debug)]
pub struct Questions {
    pub by_shard: Vec<Question>,
    asked_at: Progress,
    /// For each shard, the number of the first refusal that was not considered for its question.
    ends: Vec<u64>,
    revivable: Revivables,
    counted: BTreeMap<u32, Counted>,
}

/// A change to the books, which applies only to the state that it was made from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tally {
    from: Progress,
    to: Progress,
    /// The sequence number and class of each trigger that stored a trace.
    stored: BTreeMap<Origin, Vec<(u64, Class)>>,
    /// The refused triggers that turned out to have a stored trace.
    overturned: Refusals,
    /// The API's among them.
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    revived: Vec<Revivable>,
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    steps: Vec<(u32, Step)>,
}

impl Tally {
    /// Whether it moves a shard past refusals that this replica's queue has dropped.
    pub fn skips_refusals_of(&self, fleet: &Fleet) -> bool {
        let taken = |shard| self.from.get(shard).map_or(0, |cursor: &Cursor| cursor.taken);
        self.to.iter().any(|(shard, to)| taken(shard) < to.taken.min(fleet.books.refused.first_number()))
    }

    /// Whether the books stand where this tally leaves them.
    pub fn is_applied_to(&self, fleet: &Fleet) -> bool {
        self.to == fleet.books.progress
    }
}

impl Questions {
    /// Makes a tally of each shard's answer, if it gave one. `None` if nothing would change.
    pub fn draw_up(self, answers: Vec<Option<Answer>>) -> Option<Tally> {
        let Questions { asked_at: from, ends, by_shard, revivable, mut counted } = self;
        let answered =
            by_shard.iter().zip(&answers).filter_map(|(question, answer)| Some((question, answer.as_ref()?)));
        let revived = revivable.of(answered.flat_map(|(question, answer)| answer.maybe_stored(question)));
        let (mut to, mut stored, mut overturned) = (from.clone(), BTreeMap::<_, Vec<_>>::new(), Refusals::default());
        let mut steps = Vec::new();
        for ((shard, end), answer) in (0..).zip(ends).zip(answers) {
            let cursor = to.entry(shard).or_default();
            let Some(mut answer) = answer else { continue };
            let counted = counted.entry(shard).or_default();
            counted.trim(&mut answer.survey);
            if cursor.position != answer.through || counted.has_use_for(&answer.survey) {
                let traces = by_class(answer.commits.iter().map(|(_, by)| by.class));
                steps.push((shard, Step { from: cursor.position, to: answer.through, traces, survey: answer.survey }));
            }
            cursor.position = answer.through;
            for (_, StoredBy { id, class }) in answer.commits {
                stored.entry((id.host, id.epoch)).or_default().push((id.sequence, class));
            }
            overturned.merge(answer.overturned);
            if let Some(sifted) = answer.sifted {
                overturned.merge(sifted);
                cursor.taken = end;
            }
        }
        // A tally that moves no cursor could be applied twice, which its steps allow for.
        (to != from || !steps.is_empty()).then_some(Tally { from, to, stored, overturned, revived, steps })
    }
}

impl Books {
    pub(super) fn refuse(&mut self, origin: Origin, RefusedTriggers { trace, class, reason, count }: RefusedTriggers) {
        if self.is_open && count > 0 {
            self.refused.add(Row { trace, origin, refused: Refused::Reported(class, reason), count });
        }
    }

    /// Whether the queue has dropped a refusal that some shard may not have taken.
    pub fn has_dropped_refusals(&self) -> bool {
        self.progress.values().map(|cursor| cursor.taken).min().unwrap_or(0) < self.refused.first_number()
    }

    /// As [`Synced::named`](backtrail_wire::store::Synced::named).
    pub(super) fn named(&self, &HostReport { host, epoch, ref open, .. }: &HostReport) -> Option<(HostId, Epoch, u64)> {
        let below = || self.accounts.get(&(host, epoch)).map_or(0, |account| account.named_below);
        (open.pending.len() + open.still_pending.len() > 0).then(|| (host, epoch, below()))
    }

    pub(super) fn is_behind_with_refusals(&self) -> bool {
        self.refused.is_crowded()
    }

    /// Reads the refusals that are new, and counts their triggers. A status that has been overtaken may have some, too.
    pub(super) fn read_refusals(&mut self, origin: Origin, open: &OpenTriggers) -> u64 {
        let Some(account) = self.account(origin) else { return 0 };
        let new = open.refusals_made.saturating_sub(account.refusals_read);
        account.refusals_read += new;
        let new = open.refused.iter().rev().take(new as usize);
        new.clone().for_each(|&refused| self.refuse(origin, refused));
        new.map(|refused| u64::from(refused.count)).sum()
    }

    /// Takes the newest status of a pool.
    pub(super) fn report(&mut self, origin: Origin, open: &OpenTriggers, unix_ms: u64) {
        let Some(account) = self.account(origin) else { return };
        account.set_pending(open);
        account.reported_unix_ms = account.reported_unix_ms.max((unix_ms > 0).then_some(unix_ms));
        if let Some(End { unix_ms: ended_unix_ms, is_clean }) = account.end {
            self.end(origin, ended_unix_ms.max(unix_ms), is_clean);
        }
    }

    /// The pool's pending triggers count as refused from now on, until their traces turn out to be stored.
    pub(super) fn end(&mut self, origin: Origin, unix_ms: u64, is_clean: bool) {
        let Some(account) = self.account(origin) else { return };
        account.end = Some(End { unix_ms, is_clean });
        for PendingTrigger { trace, sequence, count, class } in self.accounts[&origin].uncovered() {
            self.refused.add(Row { trace, origin, refused: Refused::WithOrigin(sequence, class), count });
        }
    }

    /// An expired host may have gone on serving until this time.
    pub(super) fn prolong(&mut self, origin: Origin, unix_ms: u64) {
        if let Some(end) = self.accounts.get_mut(&origin).and_then(|account| account.end.as_mut()) {
            end.unix_ms = unix_ms;
        }
    }

    /// The pool is alive, although its host may have expired.
    pub(super) fn resume(&mut self, origin: Origin) {
        self.accounts.entry(origin).and_modify(|account| account.end = None);
    }

    /// The origin's reported counts, as the commits correct them.
    pub(super) fn correct(&self, origin: Origin, reported: Ledger) -> Ledger {
        self.accounts.get(&origin).map_or(reported, |account| account.correct(reported))
    }

    pub(super) fn unknown(&self, origin: Origin) -> Option<Stretch> {
        self.accounts.get(&origin)?.unknown()
    }

    /// Drops the account, and returns its final counts.
    pub(super) fn retire(&mut self, origin: Origin, reported: Ledger) -> Ledger {
        self.unnamed.retire(origin);
        close(self.accounts.remove(&origin).map_or(reported, |account| account.correct(reported)))
    }

    fn account(&mut self, origin: Origin) -> Option<&mut Account> {
        self.is_open.then(|| self.accounts.entry(origin).or_default())
    }
}

impl Fleet {
    pub(super) fn open_books(&mut self) {
        if !std::mem::replace(&mut self.books.is_open, true) {
            let hosts = self.hosts.iter().map(|(&id, host)| {
                ((id, host.info.epoch), Account::carried_over(&host.status.ledger, host.reported_unix_ms))
            });
            self.books.accounts.extend(hosts.chain([(API, Account::carried_over(&self.api, None))]));
        }
    }

    /// For each trace: pending if a trigger for it is, whether manual or a host's, or else refused if a refusal has
    /// yet to reach its shard.
    ///
    /// A storm has a million pending triggers, so the fleet is `locked` for a few hosts at a time. The refusals are read
    /// last, and so include a trigger that is refused meanwhile.
    pub fn absences<F: Deref<Target = Self>>(locked: impl Fn() -> F, traces: &[TraceId]) -> Vec<Absence> {
        let mut is_pending: HashMap<_, _> = traces.iter().map(|&trace| (trace, false)).collect();
        let mut note = |trace| is_pending.get_mut(&trace).into_iter().for_each(|is_pending| *is_pending = true);
        let mut next = Some((HostId(0), Epoch(0)));
        while let Some(first) = next {
            let fleet = locked();
            let mut accounts = fleet.books.accounts.range(first..);
            let live = accounts.by_ref().take(ACCOUNTS_AT_ONCE).filter(|(_, account)| account.end.is_none());
            live.flat_map(|(_, account)| account.uncovered()).for_each(|trigger| note(trigger.trace));
            next = accounts.next().map(|(origin, _)| *origin);
        }
        let fleet = locked();
        fleet.triggered().for_each(note);
        let absence = |&trace| match fleet.books.refused.latest(trace) {
            _ if is_pending[&trace] => Absence::Pending,
            Some(row) => Absence::Refused(row.refused.describe(trace, row.origin)),
            None => Absence::Unknown,
        };
        traces.iter().map(absence).collect()
    }

    pub fn questions(&self, shards: u32) -> Questions {
        let (asked_at, queue) = (self.books.progress.clone(), &self.books.refused);
        let cursors: Vec<Cursor> = (0..shards).map(|shard| asked_at.get(&shard).copied().unwrap_or_default()).collect();
        let counted = self.books.counted.clone();
        let question = |(shard, at): (u32, &Cursor)| {
            let it = counted.get(&shard);
            let (term, unix_us) = it.map(|it| (it.term, it.unix_us)).unwrap_or_default();
            let (recount, oldest) = (it.and_then(Counted::to_recount), it.and_then(Counted::oldest));
            Question { after: at.position, term, unix_us, recount, oldest, ..<_>::default() }
        };
        let mut by_shard: Vec<_> = (0..).zip(&cursors).map(question).collect();
        let mut ends = vec![queue.next_number(); by_shard.len()];
        let share = MOST_HANDED.div_ceil(by_shard.len()).max(LEAST_SHARE);
        for (number, row) in queue.since(0) {
            let shard = row.trace.shard(shards) as usize;
            if by_shard[shard].refused.len() == share {
                ends[shard] = ends[shard].min(number);
            } else if number >= cursors[shard].taken {
                by_shard[shard].refused.push((number, row));
            }
        }
        Questions { by_shard, asked_at, ends, revivable: self.books.revivable.clone(), counted }
    }

    pub fn claims(&self) -> Claims {
        let claims =
            self.hosts.iter().map(|(&id, host)| ((id, host.info.epoch), host.status.ledger.map(|it| it.stored)));
        self.uncounted(Claims(claims.collect()))
    }

    /// Those of the claims that the counted commits do not bear out.
    pub fn uncounted(&self, Claims(mut claims): Claims) -> Claims {
        claims.retain(|origin, claimed| self.books.accounts.get(origin).is_some_and(|it| it.falls_short_of(claimed)));
        Claims(claims)
    }

    /// The claims must be from before an audit that every shard answered whole, and whose tally has been applied.
    pub fn grant(&mut self, claims: Claims) {
        for (origin, claimed) in claims.0 {
            self.books.accounts.entry(origin).and_modify(|account| account.grant(claimed, &mut self.books.lost_traces));
        }
    }

    pub fn tally(&mut self, tally: Tally) {
        self.open_books();
        if tally.from != self.books.progress {
            return;
        }
        self.books.progress = tally.to;
        if tally.steps.iter().any(|(_, step)| step.to < step.from) {
            self.books.unaccounted.note_cut();
        }
        for (shard, step) in tally.steps {
            self.books.lost_traces =
                plus(self.books.lost_traces, self.books.counted.entry(shard).or_default().take(step));
        }
        for (origin, triggers) in tally.stored {
            self.note_if_unregistered(origin);
            let account = self.books.accounts.entry(origin).or_default();
            triggers.iter().for_each(|&(sequence, class)| account.count_stored(sequence, class, origin == API));
            if origin == API {
                triggers.iter().for_each(|&(sequence, _)| self.settle(sequence, ManualOutcome::Stored));
            }
        }
        self.revive(tally.revived);
        self.books.refused.drop_taken(&Vec::from_iter(self.books.progress.values().map(|cursor| cursor.taken)));
        for ((origin, refused), count) in tally.overturned.0 {
            self.books.accounts.entry(origin).and_modify(|account| match refused {
                Refused::Reported(class, reason) => account.overturn(class, reason, count),
                Refused::WithOrigin(sequence, _) | Refused::FormerWithOrigin(sequence) => account.cover(sequence),
            });
        }
    }
}

/// A shard's part in the books, for a store that is kept in memory.
#[derive(Debug, Default)]
pub struct MemoryShard {
    /// The first revisions, in the order of their commits.
    pub commits: Vec<(TraceId, StoredBy)>,
    filed: BTreeMap<TraceId, Filed>,
}

impl MemoryShard {
    pub fn answer(&mut self, question: &Question, is_stored: impl Fn(TraceId) -> bool) -> Answer {
        let look_up = |trace| Ok::<_, Infallible>((is_stored(trace), self.filed.get(&trace).cloned()));
        let Ok(Sifted { overturned: sifted, filed }) = sift(&question.refused, look_up);
        self.filed.extend(filed);
        let (commits, mut overturned) = (self.commits[question.after as usize..].to_vec(), Refusals::default());
        let filed = commits.iter().filter_map(|(trace, _)| self.filed.get(trace));
        filed.for_each(|filed| overturned.merge(filed.refusals()));
        let through = self.commits.len() as u64;
        Answer { through, commits, overturned, sifted: Some(sifted), is_whole: true, ..Answer::default() }
    }
}
