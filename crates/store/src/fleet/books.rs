//! How the ledger is held to the shards' commits.
//!
//! An origin knows what it fired. It cannot know what was stored: it may die before it is told, or be refused by one
//! coordinator while another stores the trace. So the fleet's leader follows each shard's log, and commits a [`Tally`]:
//!
//! - Each first revision counts as stored for the trigger that it names. The position reached in each shard is in the
//!   same entry, so no commit is counted twice or left out, whichever node leads.
//! - A refused trigger whose trace is stored is overturned. Either may come first: each new refusal is looked up in its
//!   shard once, and each new commit is looked up among the refusals.

use std::collections::{BTreeMap, BTreeSet};

use backtrail_api::Stretch;
use backtrail_model::{
    Cause, Class, Epoch, HostId, Ledger, OpenTriggers, PendingTrigger, RefusedTriggers, StoredBy, TraceId,
};
use backtrail_wire::store::ManualOutcome;
use serde::{Deserialize, Serialize};

use super::account::{Account, End};
use super::refused::{Origin, Refused, RefusedTable, Row};
use super::{Fleet, close};

pub(super) const API: Origin = (HostId::API, Epoch(0));
/// The refusals that one tally looks up.
const MOST_LOOKUPS: usize = 100_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Books {
    /// The log has reached the entries of a version that keeps books. Before that, only origins counted.
    pub(super) is_open: bool,
    pub(super) accounts: BTreeMap<Origin, Account>,
    /// Of the API's pending triggers, by sequence number. Those from a snapshot of 0.3.0 have none.
    pub(super) causes: BTreeMap<u64, Cause>,
    refused: RefusedTable,
    progress: Progress,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Progress {
    /// For each shard, the position up to which its commits are counted.
    positions: BTreeMap<u32, u64>,
    /// The refusals numbered below this have been looked up in their shards.
    looked_up: u64,
}

/// What the fleet's leader asks of a shard's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Question {
    pub after: u64,
    pub refused: Vec<TraceId>,
}

/// It must come from a replica that has applied [`Question::after`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// `commits` are the first revisions after the question's position, up to this one.
    pub through: u64,
    pub commits: Vec<(TraceId, StoredBy)>,
    /// Those of the question's traces that are stored.
    pub stored: Vec<TraceId>,
}

/// One question for each shard.
#[derive(Clone, Debug)]
pub struct Questions {
    pub by_shard: Vec<Question>,
    asked_at: Progress,
    looked_up: u64,
}

/// A change to the books, which applies only to the state that it was made from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tally {
    from: Progress,
    to: Progress,
    /// The sequence number and class of each trigger that stored a trace.
    stored: BTreeMap<Origin, Vec<(u64, Class)>>,
    /// How many refused triggers of each sort turned out to have a stored trace.
    overturned: BTreeMap<(Origin, Refused), u64>,
    /// Those traces, and the number of refusals that there had been when they were looked up.
    cleared: BTreeSet<TraceId>,
    refusals: u64,
}

impl Books {
    pub(super) fn refuse(&mut self, origin: Origin, RefusedTriggers { trace, class, reason, count }: RefusedTriggers) {
        if self.is_open && count > 0 {
            self.refused.add(Row { trace, origin, refused: Refused::Reported(class, reason), count });
        }
    }

    /// Reads the refusals that are new. A status that has been overtaken may have some, too.
    pub(super) fn read_refusals(&mut self, origin: Origin, open: &OpenTriggers) {
        let Some(account) = self.account(origin) else { return };
        let new = open.refusals_made.saturating_sub(account.refusals_read);
        account.refusals_read += new;
        open.refused.iter().rev().take(new as usize).for_each(|&refused| self.refuse(origin, refused));
    }

    /// Takes the newest status of a pool.
    pub(super) fn report(&mut self, origin: Origin, open: &OpenTriggers, unix_ms: u64) {
        let Some(account) = self.account(origin) else { return };
        account.set_pending(&open.pending, open.next_sequence);
        account.reported_unix_ms = account.reported_unix_ms.max((unix_ms > 0).then_some(unix_ms));
        if let Some(End { unix_ms: ended_unix_ms, is_clean }) = account.end {
            self.end(origin, ended_unix_ms.max(unix_ms), is_clean);
        }
    }

    /// The pool's pending triggers count as refused from now on, until their traces turn out to be stored.
    pub(super) fn end(&mut self, origin: Origin, unix_ms: u64, is_clean: bool) {
        let Some(account) = self.account(origin) else { return };
        account.end = Some(End { unix_ms, is_clean });
        for PendingTrigger { trace, sequence, count, .. } in self.accounts[&origin].uncovered() {
            self.refused.add(Row { trace, origin, refused: Refused::WithOrigin(sequence), count });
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

    pub fn questions(&self, shards: u32) -> Questions {
        let asked_at = self.books.progress.clone();
        let after = |shard| asked_at.positions.get(&shard).copied().unwrap_or(0);
        let mut by_shard: Vec<_> = (0..shards).map(|shard| Question { after: after(shard), refused: vec![] }).collect();
        let mut looked_up = asked_at.looked_up;
        for (number, Row { trace, .. }) in self.books.refused.since(asked_at.looked_up).take(MOST_LOOKUPS) {
            by_shard[trace.shard(shards) as usize].refused.push(trace);
            looked_up = number + 1;
        }
        Questions { by_shard, asked_at, looked_up }
    }

    /// Makes a tally of each shard's answer, if it gave one. `None` if nothing would change.
    pub fn draw_up(&self, questions: Questions, answers: Vec<Option<Answer>>) -> Option<Tally> {
        let Questions { by_shard, asked_at: from, looked_up } = questions;
        let (mut to, mut stored) = (Progress { looked_up, ..from.clone() }, BTreeMap::<_, Vec<_>>::new());
        let (refused, mut overturned, mut cleared) = (&self.books.refused, BTreeMap::new(), BTreeSet::new());
        for ((shard, question), answer) in (0..).zip(by_shard).zip(answers) {
            let Some(answer) = answer else {
                to.looked_up = if question.refused.is_empty() { to.looked_up } else { from.looked_up };
                continue;
            };
            to.positions.insert(shard, answer.through);
            for (_, StoredBy { id, class }) in &answer.commits {
                stored.entry((id.host, id.epoch)).or_default().push((id.sequence, *class));
            }
            let traces = answer.commits.iter().map(|(trace, _)| *trace).chain(answer.stored);
            for trace in traces.filter(|&trace| refused.of(trace).next().is_some()) {
                if cleared.insert(trace) {
                    refused.of(trace).for_each(|row| {
                        *overturned.entry((row.origin, row.refused)).or_default() += u64::from(row.count);
                    });
                }
            }
        }
        // A tally that moves no cursor could be applied twice.
        (to != from).then_some(Tally { from, to, stored, overturned, cleared, refusals: refused.next_number() })
    }

    pub fn tally(&mut self, tally: Tally) {
        self.open_books();
        if tally.from != self.books.progress {
            return;
        }
        self.books.progress = tally.to;
        for (origin, triggers) in tally.stored {
            let account = self.books.accounts.entry(origin).or_default();
            triggers.iter().for_each(|&(sequence, class)| account.count_stored(sequence, class, origin == API));
            if origin == API {
                triggers.iter().for_each(|&(sequence, _)| self.settle(sequence, ManualOutcome::Stored));
            }
        }
        tally.cleared.into_iter().for_each(|trace| self.books.refused.overturn(trace, tally.refusals));
        for ((origin, refused), count) in tally.overturned {
            self.books.accounts.entry(origin).and_modify(|account| match refused {
                Refused::Reported(class, reason) => account.overturn(class, reason, count),
                Refused::WithOrigin(sequence) => account.cover(sequence),
            });
        }
    }
}
