//! Carries the shards' commits to the ledger. [`crate::fleet::Tally`] says what is done with them.

use std::sync::Arc;
use std::time::Duration;

use backtrail_api::{Commit, Unavailable};
use backtrail_pack::{Directory, Part};
use futures::future::join_all;
use openraft::LogIdOptionExt;
use tokio::time::{sleep, timeout};

use super::Context;
use crate::fleet::{Answer, Question};
use crate::protocol::Inner;
use crate::raft::{Group, Note};
use crate::replica::Replica;
use crate::unavailable;

const PERIOD: Duration = Duration::from_millis(250);
/// A shard that takes longer is asked again in the next round, and holds up no other.
const PATIENCE: Duration = Duration::from_secs(2);
/// The packs that one answer covers, which is several seconds of a storm.
const MOST_PACKS: usize = 512;

impl Context {
    /// Keeps the ledger level with the shards, whenever this node leads the fleet's group.
    pub(super) async fn keep_tally(&self) {
        loop {
            sleep(PERIOD).await;
            self.tally().await.ok();
        }
    }

    async fn tally(&self) -> Result<(), Unavailable> {
        let replica = self.fleet_replica()?;
        replica.leadership()?;
        let questions = replica.fleet.lock().fleet.questions(self.layout()?.shards());
        let ask = async |(shard, question): (Group, &Question)| {
            let request = Inner::Tally(shard, question.clone()).into();
            self.view.call_leader(shard, &request, None, PATIENCE).await.ok()
        };
        let answers = join_all((0..).zip(&questions.by_shard).map(ask)).await;
        let Some(tally) = questions.draw_up(answers) else { return Ok(()) };
        timeout(PATIENCE, replica.propose(&Note::Tally(Box::new(tally)))).await.map_err(unavailable)?
    }

    pub(super) async fn answer_tally(&self, shard: Group, question: Question) -> Result<Answer, Unavailable> {
        let replica = self.replica(shard)?;
        replica.leadership()?;
        if replica.applied().index() < Some(question.after) {
            return Err(unavailable(format!("shard {shard} on {} is behind", self.name)));
        }
        let after = if question.after == 0 { last_of_older_format(&replica).await? } else { question.after };
        let sifted = replica.file_refusals(question.refused).await.ok();
        let mut answer = Answer { through: after, sifted, ..Answer::default() };
        for commit in replica.commits(after, MOST_PACKS).await? {
            let Directory { entries, stored_by, .. } = directory(&commit)?;
            let first_revision = |&place: &u32| {
                let entry =
                    entries.get(place as usize).filter(|entry| matches!(entry.part, Part::Seal { base: 0, .. }));
                Some((entry?.trace, (*stored_by.get(place as usize)?)?))
            };
            answer.commits.extend(commit.sealed.iter().filter_map(first_revision));
            answer.through = commit.position;
        }
        answer.overturned = replica.refusals_of(answer.commits.iter().map(|(trace, _)| *trace).collect()).await?;
        Ok(answer)
    }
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
            Some(next) if directory(next)?.stored_by.is_empty() => low = next.position,
            _ => high = middle,
        }
    }
    Ok(low)
}
