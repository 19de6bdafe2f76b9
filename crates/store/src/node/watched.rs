//! Reads back which traces the fleet was told to watch, from the directories of a shard's packs and then from its parts.

use std::ops::Range;

use backtrail_api::Unavailable;
use backtrail_pack::{Directory, Entry};
use backtrail_store_client::protocol::PUT_OFF;
use backtrail_wire::store::Watched;
use openraft::LogIdOptionExt;

use super::Context;
use crate::raft::Group;
use crate::{blocking, unavailable};

/// The log entries that one answer covers, which is several seconds of a storm.
const MOST_ENTRIES: u64 = 512;

impl Context {
    /// The watched traces that other processes than the `live` ones sealed in the given time. It begins at a position in the
    /// log if it is given one, and gives the position to go on from, unless that was all.
    pub(super) async fn watched(
        &self,
        shard: Group,
        live: Vec<u64>,
        during_unix_us: Range<u64>,
        from: Option<u64>,
    ) -> Result<(Vec<Watched>, Option<u64>), Unavailable> {
        let replica = self.replica(shard)?;
        replica.barrier().await?;
        if let Some(cursor) = from.filter(|&from| from >= PUT_OFF) {
            return replica.watched_in_parts(&live, during_unix_us, cursor).await;
        }
        let (reader, now_us, end) = (replica.clone(), self.now_us(), replica.applied().next_index());
        let read = move || {
            let first_at = |unix_us: u64| reader.last_position_before(unix_us) + 1;
            let first = from.unwrap_or_else(|| first_at(during_unix_us.start));
            let end = if during_unix_us.end < now_us { end.min(first_at(during_unix_us.end)) } else { end };
            let positions = first..end.min(first + MOST_ENTRIES);
            // The log keeps the seals that a reading with no end is for. Older ones may have left it.
            let may_have_left = || first_at(during_unix_us.start) <= reader.horizon().position + 1;
            let in_parts = || during_unix_us.end < u64::MAX && reader.last_move().is_some() && may_have_left();
            let next = (positions.end < end).then_some(positions.end).or_else(|| in_parts().then_some(PUT_OFF + 1));
            (positions.map(|position| (position, reader.directory(position))).collect(), next)
        };
        let (directories, next): (Vec<_>, _) = blocking(read).await;
        let mut seals = Vec::new();
        let is_wanted = |entry: &Entry, watch: &Option<_>| watch.is_some() && !live.contains(&entry.attempt.sealer);
        for (position, directory) in directories {
            // Without a directory the entry has no pack, is not on the disk yet, or is damaged. The replica tells these apart.
            if directory.is_some_and(|it| !it.entries.iter().zip(&it.watches).any(|(one, watch)| is_wanted(one, watch)))
            {
                continue;
            }
            // Only the commit says which of the pack's seals won.
            let commit = replica.commits(position - 1, 1).await?.pop().filter(|commit| commit.position == position);
            let Some(commit) = commit.filter(|commit| commit.decree.is_none()) else { continue };
            let Directory { entries, watches, .. } = Directory::parse(&commit.head).map_err(unavailable)?;
            let won =
                commit.sealed.iter().filter_map(|&place| entries.get(place as usize).zip(watches.get(place as usize)));
            seals.extend(
                won.filter(|(entry, watch)| is_wanted(entry, watch))
                    .filter_map(|(&entry, &watch)| Some((entry, watch?, (position, commit.committed_unix_us)))),
            );
        }
        Ok((replica.watched(seals).await?, next))
    }
}
