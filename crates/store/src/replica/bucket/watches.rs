//! An heir learns of the dead coordinators' seals wherever those lie.
//!
//! Only the log has a seal's round, by which the heir takes up its watch. So the log of a moved seal stays until the fleet says that no
//! succession reads back that far. Of an older seal the heir asks only whether it waits for a host, which its card shows.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use backtrail_api::Unavailable;
use backtrail_archive::{Card, Error, Part};
use backtrail_model::{Attempt, Awaits, Class, Watch};
use backtrail_pack::{Entry, Verdict};
use backtrail_store_client::protocol::PUT_OFF;
use backtrail_wire::store::Watched;
use tokio::time::timeout;

use crate::blocking;
use crate::protocol::Inner;
use crate::replica::Replica;

/// A card lacks the end of its seal's watch, which is at most this long after the commit.
const WATCH_S: u64 = 60;
/// It is shorter than a coordinator's patience.
const PART_PATIENCE: Duration = Duration::from_secs(6);

impl Replica {
    /// The last position up to `last` such that no succession needs a watch between `after` and it.
    pub(super) async fn end_before_inherited(self: &Arc<Self>, after: u64, last: u64) -> Result<u64, Unavailable> {
        let first_watch = |replica: Arc<Self>, since_us: u64| {
            blocking(move || {
                let has_watch =
                    |&at: &u64| replica.directory(at).is_some_and(|it| it.watches.iter().any(Option::is_some));
                (replica.last_position_before(since_us).max(after) + 1..=last).find(has_watch)
            })
        };
        if first_watch(self.clone(), 0).await.is_none() {
            return Ok(last);
        }
        let fleet = self.context.layout()?.fleet_group();
        let since_ms: u64 = self.context.at_leader(fleet, Inner::InheritedSince(fleet)).await?;
        Ok(first_watch(self.clone(), since_ms * 1000).await.map_or(last, |first| first - 1))
    }

    /// A page of the seals that have left the log, and the position of the next page. A page is one part, and its position is
    /// [`PUT_OFF`] plus its number.
    pub async fn watched_in_parts(
        self: &Arc<Self>,
        live: &[u64],
        during_unix_us: Range<u64>,
        from: u64,
    ) -> Result<(Vec<Watched>, Option<u64>), Unavailable> {
        // A coordinator of release 0.8.0 takes that notice for a position.
        if from == PUT_OFF {
            return Ok((Vec::new(), None));
        }
        let (shelf, marks, horizon) = (self.shelf_or_unread(0).await?, self.marks(), self.horizon().position);
        if shelf.unread.as_ref().is_some_and(|(_, why)| !why.is_loss()) {
            return Ok((Vec::new(), Some(PUT_OFF)));
        }
        let may_have_one = |Part { listing, .. }: &&Part| {
            let dates = *listing.stored_unix_us.start()..listing.data.uploaded_by_us();
            let overlaps = dates.start < during_unix_us.end && during_unix_us.start < dates.end;
            overlaps && listing.class.is_some() && u64::from(listing.number) >= from - PUT_OFF
        };
        let Some(part) = shelf.parts.iter().find(may_have_one) else { return Ok((Vec::new(), None)) };
        let cards = match timeout(PART_PATIENCE, part.scan(&[], 0)).await.unwrap_or(Err(Error::Silent)) {
            Ok(cards) => cards,
            // No seal can build on those traces.
            Err(error) if error.is_loss() => Vec::new(),
            Err(_) => return Ok((Vec::new(), Some(PUT_OFF))),
        };
        let seals = cards.iter().filter(|(card, _)| !marks.is_deleted(card.trace)).flat_map(|(card, _)| seals_on(card));
        let is_wanted = |(entry, _, (position, unix_us)): &(Entry, Watch, (u64, u64))| {
            *position <= horizon && during_unix_us.contains(unix_us) && !live.contains(&entry.attempt.sealer)
        };
        let watched = self.watched(seals.filter(is_wanted).collect()).await?;
        Ok((watched, Some(PUT_OFF + u64::from(part.listing.number) + 1)))
    }
}

/// Each seal as its pack's directory had it, as far as the card tells. Any gap of the last may be for a host.
fn seals_on(Card { trace, seals, .. }: &Card) -> impl Iterator<Item = (Entry, Watch, (u64, u64))> {
    seals.iter().zip(0..).map(move |(sealed, base)| {
        let (complete, is_last) = (sealed.outline.verdict == Verdict::Complete, base as usize + 1 == seals.len());
        let entry = Entry {
            trace: *trace,
            attempt: Attempt { sealer: sealed.sealer, ..Attempt::default() },
            class: Class::Error,
            part: backtrail_pack::Part::Seal { base, chunks: sealed.chunks.len() as u32 },
            complete,
            location: <_>::default(),
            filing: sealed.filing,
        };
        let awaits = if is_last && !complete { Awaits::Host } else { Awaits::Nothing };
        let watch = Watch { round: 0, until_unix_s: sealed.committed_unix_us / 1_000_000 + WATCH_S, awaits };
        (entry, watch, (sealed.seal.position, sealed.committed_unix_us))
    })
}
