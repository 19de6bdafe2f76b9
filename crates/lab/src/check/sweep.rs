//! The order and the time limits of the read-back. Its parts run at once, and none can hold up the verdict.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rayon::prelude::*;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::Promise;
use super::audit::{Audit, Audited, Look, Outcome};
use crate::load::Key;
use crate::random::mix;
use crate::truth::{Book, Page};

/// Past this many pages, the other store nodes are compared on an even sample of this many.
const PAGES_COMPARED: usize = 256;
/// The suspects are all read at once, in batches of so many.
const SUSPECTS_IN_BATCH: usize = 64;
const RETRY: Duration = Duration::from_millis(500);
/// What has failed is looked at so often, however late that is.
const LEAST_LOOKS: u32 = 3;
/// What is under way when the time is up has this long to end.
const GRACE: Duration = Duration::from_secs(10);
/// The index is asked about every trace that was not read back, which is 11 million in the full storm.
const LEAST_LOOKUPS_PER_S: u64 = 500_000;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// No batch of the sample is begun after this.
    pub sample_until: Instant,
    /// Until then, what is merely not there yet is looked for again.
    pub settle_until: Instant,
}

impl Limits {
    /// Gives up on work that outlasts the limits.
    pub async fn hold<T>(self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let end = self.sample_until.max(self.settle_until).max(Instant::now()) + GRACE;
        timeout_at(end, work).await.context("it had not ended when the time to check ran out")?
    }
}

impl Audit {
    /// Reads back what the time allows, and asks the index about the rest of the `census`.
    pub async fn run(self: &Arc<Self>, census: Vec<Outcome>) -> Audited {
        let (suspects, start, limits) = (self.suspects(&census), Instant::now(), self.limits);
        let misses = suspects.chunks(SUSPECTS_IN_BATCH).map(<[Key]>::to_vec);
        let (mut audited, misses, unflagged) = tokio::join!(
            self.sample(&suspects),
            self.read(misses, suspects.len(), None),
            limits.hold(self.unflagged()),
        );
        audited.merge(misses);
        eprintln!("Read back {} traces after {:.1?}.", audited.outcomes.len(), start.elapsed());
        audited.place_among(census);
        // These come last, to see what was lost or stored meanwhile.
        let lookups = Duration::from_secs(audited.outcomes.len() as u64 / LEAST_LOOKUPS_PER_S);
        let limits = Limits { sample_until: limits.sample_until.max(Instant::now() + lookups), ..limits };
        let (completed, again) = tokio::join!(limits.hold(self.complete(&mut audited)), limits.hold(self.unflagged()));
        let again = again.map(|again| Audited { unflagged_checked: 0, ..again });
        let errors = [unflagged, again].map(|unflagged| unflagged.map(|unflagged| audited.merge(unflagged)).err());
        for error in errors.into_iter().chain([completed.err()]).flatten() {
            audited.findings.add(Promise::Durable, "unreadable", format!("{error:#}"));
        }
        let is_readable = !audited.findings.kinds.contains_key(&(Promise::Durable, "unreadable"));
        let streams = &self.subject.schedule.streams;
        audited.is_whole = is_readable && streams.iter().all(|stream| stream.tracked || !stream.flagged);
        audited
    }

    /// Reads batches until the time is up, without the `suspects`. Each batch is spread over the whole load, so that a few
    /// of them are a fair sample of a run whose troubles come and go.
    async fn sample(self: &Arc<Self>, suspects: &[Key]) -> Audited {
        let (book, streams) = (&self.watched.book, &self.subject.schedule.streams);
        // A stream of a few extreme requests would be missed by any sample, so it goes first.
        let few = (0..streams.len()).filter(|&stream| streams[stream].requests() <= Book::PAGE);
        let few: Vec<u64> = few.map(|stream| Key::new(stream, 0).bits() / Book::PAGE).collect();
        let keys = |page: &Page| Vec::from_iter(page.keys().filter(|key| suspects.binary_search(key).is_err()));
        let (first, rest): (Vec<_>, Vec<_>) = book.pages.iter().partition(|(page, _)| few.contains(page));
        let all: Vec<Key> = rest.par_iter().flat_map_iter(|(_, page)| keys(page)).collect();
        let mut offsets = Vec::from_iter((0..rest.len()).step_by(self.one_in));
        offsets.sort_by_key(|&offset| mix(offset as u64, 0));
        let spread = |offset: usize| Vec::from_iter(all.iter().skip(offset).step_by(rest.len()).copied());
        let batches = first.into_iter().map(|(_, page)| keys(page)).chain(offsets.into_iter().map(spread));
        // More than the cores, since each waits for the network.
        self.read(batches, 2 * crate::cores().min(8), Some(self.limits.sample_until)).await
    }

    /// Reads batches of keys, and begins none after `until`.
    async fn read(
        self: &Arc<Self>,
        batches: impl Iterator<Item = Vec<Key>>,
        at_once: usize,
        until: Option<Instant>,
    ) -> Audited {
        let compare_one_in = (self.watched.book.pages.len() / self.one_in).div_ceil(PAGES_COMPARED).max(1);
        let (seats, mut readers) = (Arc::new(Semaphore::new(at_once)), JoinSet::new());
        for (turn, keys) in batches.filter(|keys| !keys.is_empty()).enumerate() {
            let seat = seat(&seats).await;
            if until.is_some_and(|until| Instant::now() > until) {
                break;
            }
            let look = Look {
                store: turn / compare_one_in + turn,
                compare: turn % compare_one_in == 0,
                number: 1,
                is_last: false,
            };
            readers.spawn(self.clone().settle(keys, look, seat));
        }
        let mut audited = Audited::default();
        readers.join_all().await.into_iter().for_each(|part| audited.merge(part));
        audited
    }

    /// Looks at `keys` until their findings stand, each time on another store node.
    async fn settle(self: Arc<Self>, mut keys: Vec<Key>, first: Look, first_seat: OwnedSemaphorePermit) -> Audited {
        let (seats, mut audited) = (first_seat.semaphore().clone(), Audited::default());
        let looking = async {
            let (mut held, mut faulted) = (first_seat, Default::default());
            for number in 1.. {
                let is_last = number >= LEAST_LOOKS && Instant::now() > self.limits.settle_until;
                let look = Look { store: first.store + number as usize, number, is_last, ..first };
                match self.examine(&keys, look, &mut faulted).await {
                    Ok((examined, unsettled)) => {
                        audited.merge(examined);
                        keys = unsettled;
                    }
                    Err(error) if is_last => return Err(error),
                    Err(error) => eprintln!("Reading {} traces again: {error:#}", keys.len()),
                }
                if keys.is_empty() {
                    break;
                }
                drop(held);
                tokio::time::sleep(RETRY).await;
                held = seat(&seats).await;
            }
            Ok(())
        };
        if let Err(error) = self.limits.hold(looking).await {
            let first = self.subject.schedule.trace(keys[0]);
            audited.findings.add(Promise::Durable, "unreadable", format!("{} from {first}: {error:#}", keys.len()));
        }
        audited
    }
}

async fn seat(seats: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    seats.clone().acquire_owned().await.expect("it is never closed")
}
