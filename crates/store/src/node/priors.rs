//! Reads back what coordinators need of stored traces in order to revise them.

use backtrail_api::{Revision, Store, Stored, Unavailable};
use backtrail_model::TraceId;
use backtrail_model::version::Version;
use backtrail_pack::{Entries, Extent};
use backtrail_wire::store::Prior;
use foldhash::HashMap;
use futures::future::join_all;
use tokio::time::timeout;

use super::Context;
use super::store::PATIENCE;
use crate::protocol::Unread;
use crate::raft::Group;
use crate::shard::{self, History};
use crate::{blocking, unavailable};

/// All of a node's calls together hold this many bytes of blocks. After an overload the coordinators want tens of
/// thousands of traces at once, each from a block of about 160 kB.
pub(super) const BLOCK_BYTES: usize = 48 << 20;
/// Once an answer has this many bytes of skeletons, its other traces are left to be asked for again.
const AMPLE_BYTES: usize = 16 << 20;
/// So many blocks are read one after the other, since waking a thread costs as much as a read.
const BLOCKS_A_THREAD: usize = 16;

/// An earlier version's coordinator cannot read [`Unread::InBucket`].
const PUTS_OFF_SINCE: Version = Version(13);

/// By a block's position and extent, its entries.
type Blocks = HashMap<(u64, Extent), Result<Entries, Unread>>;

impl Context {
    /// The traces share one barrier, and each block is read once. A trace that cannot be read fails alone.
    pub(super) async fn priors(
        &self,
        shard: Group,
        traces: Vec<TraceId>,
    ) -> Result<Vec<Result<Option<Prior>, Unread>>, Unavailable> {
        let replica = self.replica(shard)?;
        replica.barrier().await?;
        let ruled_through = replica.docket()?.last_position();
        let histories: Vec<_> =
            replica.unmarked_histories(traces.clone()).await?.into_iter().map(History::revisions).collect();
        // The log is asked first, so a trace that moves between the two questions is not missed.
        let absent = traces.iter().zip(&histories).filter(|(_, all)| all.is_empty()).map(|(&trace, _)| trace);
        let moved = replica.maybe_moved(absent).await?;
        let unread = if self.view.cluster_version() >= PUTS_OFF_SINCE { Unread::InBucket } else { Unread::Unavailable };
        let read = async |trace| (trace, replica.moved_prior(trace, ruled_through).await.map_err(unread));
        let moved = HashMap::from_iter(join_all(moved.into_iter().map(read)).await);
        let seals = histories.iter().flat_map(|revisions| chain(revisions));
        let mut places: Vec<_> = seals.map(|seal| (seal.position, seal.location.block)).collect();
        places.sort_unstable_by_key(|(position, block)| (*position, block.offset));
        places.dedup();
        let bytes = BLOCK_BYTES.min(places.iter().map(|(_, block)| block.len as usize).sum());
        // A call outlives its caller's patience, so an endless wait would fill the queue with repeats.
        let room = timeout(PATIENCE, self.prior_bytes.acquire_many(bytes as u32)).await;
        let _room = room.map_err(|_| unavailable(format!("{} is busy reading other stored traces", self.name)))?;
        let reads = join_all(places.chunks(BLOCKS_A_THREAD).map(|places| self.read_once(shard, places))).await;
        let read = async |(place, block): ((u64, Extent), Result<_, _>)| match block {
            Err(_) if replica.has_lost(place.0, place.1).await => (place, Err(Unread::Lost)),
            block => (place, block.map_err(Unread::Unavailable)),
        };
        let (blocks, now_us) = (join_all(places.into_iter().zip(reads.concat()).map(read)).await, self.now_us());
        let answer = move || {
            let decode = |block: Result<bytes::Bytes, Unread>| Entries::open(&block?).map_err(|_| Unread::Lost);
            let blocks: Blocks = blocks.into_iter().map(|(place, block)| (place, decode(block))).collect();
            let mut bytes = 0;
            let answer = |(trace, revisions): (&TraceId, &Vec<Revision>)| {
                if bytes > AMPLE_BYTES {
                    return Err(Unread::Unavailable(unavailable("the answer is full")));
                }
                let prior =
                    moved.get(trace).cloned().unwrap_or_else(|| prior(revisions, &blocks, ruled_through, now_us))?;
                bytes += prior.iter().flat_map(|prior| &prior.skeletons).map(|skeleton| skeleton.len()).sum::<usize>();
                Ok(prior)
            };
            traces.iter().zip(&histories).map(answer).collect()
        };
        Ok(blocking(answer).await)
    }
}

/// The seals that the trace's [`Prior`] is made from, the latest first.
fn chain(revisions: &[Revision]) -> impl Iterator<Item = Stored> {
    let numbers = revisions.last().map(|_| Prior::chain(revisions.len() as u32));
    numbers.into_iter().flatten().map(|number| revisions[number as usize - 1].seal)
}

fn prior(revisions: &[Revision], blocks: &Blocks, ruled_through: u64, now_us: u64) -> Result<Option<Prior>, Unread> {
    let Some(latest) = revisions.last() else { return Ok(None) };
    let evidence = |number: u32| {
        let Stored { position, location } = revisions[number as usize - 1].seal;
        let entries = blocks[&(position, location.block)].as_ref().map_err(Clone::clone)?;
        entries.evidence(location.slot).ok().flatten().ok_or(Unread::Lost)
    };
    let age_ms = now_us.saturating_sub(latest.committed_unix_us) / 1000;
    shard::prior((revisions.len() as u32, latest), age_ms, ruled_through, evidence).map(Some)
}
