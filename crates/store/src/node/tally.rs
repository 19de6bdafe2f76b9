//! Carries the shards' commits to the ledger. [`crate::fleet::Tally`] says what is done with them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use backtrail_api::{Commit, Unavailable};
use backtrail_model::version::Version;
use backtrail_model::{StoredBy, TraceId};
use backtrail_pack::Directory;
use bytes::Bytes;
use futures::future::join_all;
use openraft::LogIdOptionExt;
use tokio::time::{sleep, timeout};

use super::Context;
use crate::fleet::{Answer, Claims, Count, Question, Survey, by_class};
use crate::protocol::Inner;
use crate::raft::{Group, Leader, LogId, Note};
use crate::replica::Replica;
use crate::{blocking, unavailable};

const PERIOD: Duration = Duration::from_millis(250);
/// A shard that takes longer is asked again in the next round, and holds up no other.
const PATIENCE: Duration = Duration::from_secs(2);
/// In one round of so many, the shards are checked for commits that were lost before they were counted.
const ROUNDS_AN_AUDIT: u64 = 20;
/// The packs that one answer covers, which is several seconds of a storm.
const MOST_PACKS: usize = 512;
/// Those that it counts again, from the disk.
const MOST_RECOUNTED: usize = 128;
/// An earlier version's tally cannot hold [`Survey::expired`] or [`Survey::voids`].
const FULL_SURVEYS_SINCE: Version = Version(12);

impl Context {
    /// Keeps the ledger level with the shards, whenever this node leads the fleet's group.
    pub(super) async fn keep_tally(&self) {
        for round in 0_u64.. {
            sleep(PERIOD).await;
            self.tally(round.is_multiple_of(ROUNDS_AN_AUDIT)).await.ok();
        }
    }

    async fn tally(&self, may_audit: bool) -> Result<(), Unavailable> {
        let (replica, shards) = (self.fleet_replica()?, self.layout()?.shards());
        let leader = replica.leadership()?;
        let (questions, claims) = {
            let fleet = &replica.fleet.lock().fleet;
            (fleet.questions(shards), if may_audit { fleet.claims() } else { Claims::default() })
        };
        let is_audit = !claims.is_empty();
        let ask = async |(shard, question): (Group, &Question)| {
            let is_full = self.view.cluster_version() >= FULL_SURVEYS_SINCE;
            let oldest = question.oldest.clone().filter(|_| is_full);
            let request = Inner::Tally(shard, Question { is_audit, oldest, ..question.clone() }).into();
            let mut answer: Answer = self.view.call_leader(shard, &request, None, PATIENCE).await.ok()?;
            answer.survey.voids.take_if(|_| !is_full);
            Some(answer)
        };
        let answers = join_all((0..).zip(&questions.by_shard).map(ask)).await;
        let losses = (0..).zip(&answers).filter_map(|(shard, answer)| Some((shard, answer.as_ref()?.may_have_lost)));
        self.dispatcher.lock().may_have_lost.extend(losses);
        let is_whole = answers.iter().all(|answer| answer.as_ref().is_some_and(|answer| answer.is_whole));
        let commit = async |note: &Note| {
            let committing = replica.propose_as(leader, replica.command(note, Bytes::new())?);
            timeout(PATIENCE, committing).await.map_err(unavailable)?.map(drop)
        };
        if let Some(tally) = questions.draw_up(answers) {
            if tally.skips_refusals_of(&replica.fleet.lock().fleet) {
                commit(&Note::RefusalsDropped).await?;
            }
            commit(&Note::Tally(Box::new(tally.clone()))).await?;
            // One that was given up in an earlier round may have committed first.
            if !tally.is_applied_to(&replica.fleet.lock().fleet) {
                return Ok(());
            }
        }
        let lost = replica.fleet.lock().fleet.uncounted(claims);
        if is_whole && !lost.is_empty() {
            tracing::warn!("hosts were told of commits that the shards no longer have; the ledger counts them as lost");
            commit(&Note::Grant(lost)).await?;
        }
        Ok(())
    }

    pub(super) async fn answer_tally(&self, shard: Group, question: Question) -> Result<Answer, Unavailable> {
        let replica = self.replica(shard)?;
        let leader = replica.leadership()?;
        let is_behind = || replica.applied().index() < Some(question.after);
        if question.is_audit || is_behind() {
            replica.barrier().await?;
        }
        let mut answer = Answer { may_have_lost: replica.losses().until_unix_us.is_some(), ..Answer::default() };
        answer.survey = Survey { term: leader.term, horizon: replica.horizon().position, ..Survey::default() };
        // A shard that has lost entries which were counted uses their positions again, in later terms.
        let is_behind = is_behind();
        let repeated = if is_behind { Some(leader) } else { repeated_leader(&replica, &question).await };
        let is_uncounted =
            |id: &LogId| (1..id.leader_id.term).contains(&question.term) || Some(id.leader_id) == repeated;
        let first_uncounted = replica.log.leaders().into_iter().find(is_uncounted);
        match first_uncounted.map(|first| replica.last_retained_before(first)).filter(|&last| last < question.after) {
            Some(through) => return Ok(Answer { through, ..answer }),
            None if is_behind => return Err(unavailable(format!("shard {shard} on {} is behind", self.name))),
            _ => {}
        }
        // These are read before any count, so that each count allows for them.
        let mut voids = replica.voids();
        if let Some(positions) = question.recount {
            // A damaged entry must not hold up the new commits.
            answer.survey.recount = count(&replica, positions).await.ok();
        }
        let expired = question
            .oldest
            .map(|oldest| oldest.start..oldest.end.min(answer.survey.horizon + 1))
            .filter(|it| !it.is_empty());
        if let Some(positions) = expired {
            answer.survey.expired = timeout(PERIOD * 2, count(&replica, positions)).await.ok().and_then(Result::ok);
        }
        let after = if question.after == 0 { last_of_older_format(&replica).await? } else { question.after };
        answer.sifted = replica.file_refusals(question.refused).await.ok();
        let commits = replica.commits(after, MOST_PACKS).await?;
        answer.through = commits.last().map_or(after, |last| last.position);
        answer.survey.unix_us = commits.last().map_or(question.unix_us, |last| last.committed_unix_us);
        voids.retain(|&position| position <= answer.through);
        answer.survey.voids = Some(voids);
        // This replica may have lost the lead meanwhile. Its successor's entries must not pass for positions that were used again.
        answer.survey.term = replica.log.log_id(answer.through).map_or(0, |id| id.leader_id.term).max(leader.term);
        (answer.commits, answer.is_whole) = (stored_by(&replica, &commits)?, commits.len() < MOST_PACKS);
        answer.overturned = replica.refusals_of(answer.commits.iter().map(|(trace, _)| *trace).collect()).await?;
        Ok(answer)
    }
}

/// The leader of the entry that stands in place of the last counted one, if a lone node has led that term a second time.
async fn repeated_leader(replica: &Arc<Replica>, &Question { after, unix_us, .. }: &Question) -> Option<Leader> {
    let (id, read) = (replica.log.log_id(after).filter(|_| unix_us > 0 && replica.is_sole_voter())?, replica.clone());
    let date = blocking(move || read.log.first_date(after..after + 1)).await?;
    // What stands in for a damaged entry has another date too.
    (date != unix_us && !replica.voids().contains(&after)).then_some(id.leader_id)
}

/// Of the first of these positions.
async fn count(replica: &Arc<Replica>, positions: Range<u64>) -> Result<Count, Unavailable> {
    let most = MOST_RECOUNTED.min((positions.end - positions.start) as usize);
    let mut commits = replica.commits(positions.start - 1, most).await?;
    let end = commits.get(MOST_RECOUNTED - 1).map_or(u64::MAX, |last| last.position + 1).min(positions.end);
    commits.retain(|commit| commit.position < end);
    Ok(Count {
        positions: positions.start..end,
        traces: by_class(stored_by(replica, &commits)?.iter().map(|(_, by)| by.class)),
    })
}

/// The traces that these commits store, each with its trigger. A moved trace that was deleted has no prior, so its next seal
/// passes for a first. That seal stores nothing, and the ledger then counts its trigger as merged.
fn stored_by(replica: &Replica, commits: &[Commit]) -> Result<Vec<(TraceId, StoredBy)>, Unavailable> {
    let (mut traces, marks, shelf) = (Vec::new(), replica.marks(), replica.last_shelf());
    for commit in commits.iter().filter(|commit| commit.decree.is_none()) {
        let Directory { entries, stored_by, .. } = directory(commit)?;
        let counted = |&place: &u32| Some((entries.get(place as usize)?.trace, (*stored_by.get(place as usize)?)?));
        let is_new =
            |&(trace, _): &(TraceId, _)| !(marks.is_deleted(trace) && shelf.holds_before(trace, commit.position));
        traces.extend(commit.sealed.iter().filter_map(counted).filter(is_new));
    }
    Ok(traces)
}

fn directory(commit: &Commit) -> Result<Directory, Unavailable> {
    Directory::parse(&commit.head).map_err(unavailable)
}

/// The position of the last pack that names no triggers, or zero. A binary search spares an upgraded store from
/// reading its whole log before its ledger moves again.
async fn last_of_older_format(replica: &Arc<Replica>) -> Result<u64, Unavailable> {
    let (mut low, mut high) = (0, replica.applied().index().unwrap_or(0));
    while low < high {
        let middle = low.midpoint(high);
        match replica.commits(middle, 1).await?.first() {
            Some(next) if next.decree.is_none() && directory(next)?.stored_by.is_empty() => low = next.position,
            _ => high = middle,
        }
    }
    Ok(low)
}
