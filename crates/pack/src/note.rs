//! Notes: what search knows of an entry without decompressing it.

use std::borrow::Cow;

use backtrail_model::open_calls::{HostMask, Proximity};
use backtrail_model::version::Version;
use backtrail_model::{
    Basis, Category, Class, Gap, GapReason, Headline, RootCause, Seal, Site, TraceId, TriggerNote, plain,
};
use sbbf_rs_safe::Filter;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::section::{self, PackError};
use crate::{Extent, Item, format_3, format_6, term};

/// The bytes in one block of a split-block Bloom filter, as Parquet specifies it.
pub const FILTER_BLOCK: usize = 32;
const BITS_PER_TERM: usize = 20;
/// A trace that is active for longer than this is more than one ordinary request.
const LONG_LIVED_NS: u64 = 60_000_000_000;
/// A host's time is believed if it is at most this far past the store's.
pub const CLOCK_SLACK_NS: u64 = 1_000_000_000;
/// A trace is normally stored within this time of its trigger.
const COLLECTION_NS: u64 = 10_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Complete,
    /// Nothing is known to be missing.
    Unverified,
    Partial,
}

impl Verdict {
    pub const ALL: [Self; 3] = [Self::Complete, Self::Unverified, Self::Partial];

    pub fn of(gaps: &[Gap]) -> Self {
        match gaps {
            [] => Self::Complete,
            _ if gaps.iter().all(|gap| gap.reason == GapReason::Unverified) => Self::Unverified,
            _ => Self::Partial,
        }
    }

    pub fn name(self) -> &'static str {
        ["complete", "unverified", "partial"][self as usize]
    }
}

/// The fields of a revision that search filters and sorts by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// The request's start, or its first trigger's time where the start is unknown.
    pub start_unix_ns: u64,
    pub duration_ns: u64,
    /// From the start to the latest work or trigger.
    pub active_ns: u64,
    pub spans: u64,
    pub class: Category,
    /// It has a manual trigger, whatever its class.
    pub is_manual: bool,
    pub verdict: Verdict,
    /// A hash of the class and of [`Outline::cause`]'s service, operation and error.
    pub kind: u64,
    /// It is unverified, and one of its gaps bears on its own calls.
    pub is_near: bool,
    /// The hosts whose gap would do so.
    pub suspects: HostMask,
}

impl Outline {
    pub fn of(headline: &Headline, triggers: &[TriggerNote], gaps: &[Gap]) -> Self {
        let class = Category::of(triggers, gaps);
        let fired_unix_ns = triggers.first().map_or(0, |trigger| trigger.unix_us.saturating_mul(1000));
        let cause = Self::cause(headline, triggers, gaps);
        let parts = [&cause.site.service, &cause.site.operation, &cause.error];
        let start_unix_ns = if headline.start_unix_ns == 0 { fired_unix_ns } else { headline.start_unix_ns };
        let last_fired_unix_ns = triggers.iter().map(|trigger| trigger.unix_us.saturating_mul(1000)).max().unwrap_or(0);
        Self {
            start_unix_ns,
            duration_ns: headline.duration_ns,
            active_ns: headline.duration_ns.max(last_fired_unix_ns.saturating_sub(start_unix_ns)),
            spans: headline.spans,
            class,
            is_manual: triggers.iter().any(|trigger| trigger.class == Class::Manual),
            verdict: Verdict::of(gaps),
            kind: parts.iter().fold(class as u64, |seed, part| xxh3_64_with_seed(part.as_bytes(), seed)),
            is_near: Verdict::of(gaps) == Verdict::Unverified && headline.open_calls.near(gaps).next().is_some(),
            suspects: headline.open_calls.suspects(),
        }
    }

    /// `None` unless it is unverified.
    #[inline]
    pub fn doubt(&self) -> Option<Proximity> {
        (self.verdict == Verdict::Unverified).then_some(if self.is_near { Proximity::Near } else { Proximity::Remote })
    }

    /// Corrects the start for its host's clock. A note's outline has been corrected.
    pub fn on_stores_clock(self, headline: &Headline) -> Self {
        Self { start_unix_ns: self.start_unix_ns.saturating_sub_signed(headline.clock_ahead_ns), ..self }
    }

    /// The outline by which search finds a revision, given when its trace's first revision and it were committed.
    ///
    /// Nothing is stored before it happens, so a later time comes from a wrong clock, and the store's time replaces it.
    /// The start is then put as early as is likely, so that such traces do not come before ones that are really newer.
    /// A true start may follow the first commit, if that revision had no span.
    pub fn as_stored(self, first_commit_unix_us: u64, commit_unix_us: u64) -> Self {
        let [first, commit] = [first_commit_unix_us, commit_unix_us].map(|unix_us| unix_us.saturating_mul(1000));
        let believed =
            |unix_ns: u64, stored: u64| (unix_ns.saturating_sub(stored) <= CLOCK_SLACK_NS).then_some(unix_ns);
        let start_unix_ns = believed(self.start_unix_ns, commit).unwrap_or(first.saturating_sub(COLLECTION_NS));
        let last_unix_ns = believed(self.last_unix_ns(), commit).unwrap_or(commit);
        Self { start_unix_ns, active_ns: last_unix_ns.saturating_sub(start_unix_ns), ..self }
    }

    /// The time of the latest work or trigger.
    #[inline]
    pub fn last_unix_ns(&self) -> u64 {
        self.start_unix_ns.saturating_add(self.active_ns)
    }

    /// The time by which a trace is listed and counted: its start, unless it was still active much later. A new failure
    /// under an old trace ID is then among the newest.
    #[inline]
    pub fn listed_unix_ns(&self) -> u64 {
        if self.active_ns > LONG_LIVED_NS { self.last_unix_ns() } else { self.start_unix_ns }
    }

    /// What went wrong: the headline's cause, or else that of the [main trigger](TriggerNote::main). Where the
    /// trigger names no service or operation, the headline's stand in.
    pub fn cause(headline: &Headline, triggers: &[TriggerNote], gaps: &[Gap]) -> RootCause {
        // Up to 0.5.0, a manual trigger could replace a failure's cause with its longest wait.
        let is_replaced =
            |cause: &RootCause| cause.basis == Basis::Wait && Category::of(triggers, gaps) == Category::Error;
        headline.cause.as_deref().filter(|cause| !is_replaced(cause)).cloned().unwrap_or_else(|| {
            let cause = TriggerNote::main(triggers, gaps).map(|trigger| trigger.cause.clone()).unwrap_or_default();
            let service = if cause.service.is_empty() { headline.service.clone() } else { cause.service };
            let operation = if cause.operation.is_empty() { headline.operation.clone() } else { cause.operation };
            RootCause {
                basis: Basis::Trigger,
                site: Site { service, operation, ..Site::default() },
                error: cause.error,
            }
        })
    }

    fn of_seal(seal: &Seal) -> Self {
        let mut triggers = Cow::from(&seal.triggers);
        // The outline must agree with the triggers as they are stored.
        if Version::in_scope() < Version(12) && triggers.iter().any(|trigger| trigger.cause.is_undecided) {
            triggers.to_mut().iter_mut().for_each(|trigger| trigger.cause.is_undecided = false);
        }
        Self::of(&seal.headline, &triggers, &seal.gaps).on_stores_clock(&seal.headline)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Note<'a> {
    /// `None` for a chunk.
    pub outline: Option<Outline>,
    /// A split-block Bloom filter of the entry's [`term`]s, [`salted`]: one block or more.
    pub filter: &'a [u8],
    /// An earlier release wrote it, by other rules for the outline and for [`term::of_seal`]. The entry's evidence gives both.
    pub is_outdated: bool,
}

impl<'a> Note<'a> {
    pub fn parse(section: &'a [u8]) -> Result<Self, PackError> {
        let (version, content) = section::open_versioned(section)?;
        let is_outdated = version <= format_6::VERSION;
        let (outline, filter) = match version {
            ..=format_3::VERSION => {
                let (outline, filter) = postcard::take_from_bytes::<Option<format_3::Outline>>(content)?;
                (outline.map(Outline::from), filter)
            }
            _ if is_outdated => {
                let (outline, filter) = postcard::take_from_bytes::<Option<format_6::Outline>>(content)?;
                (outline.map(Outline::from), filter)
            }
            _ => section::take(version, content)?,
        };
        let is_whole = !filter.is_empty() && filter.len().is_multiple_of(FILTER_BLOCK);
        if is_whole { Ok(Self { outline, filter, is_outdated }) } else { Err(PackError::Corrupt) }
    }
}

/// What a trace's filters hold for a term's hash. The high half picks a filter's block, and is kept. The low half picks
/// bits, and differs by trace: otherwise a value whose bits overlap a common term's would pass many traces' filters.
#[inline]
pub fn salted(hash: u64, trace: TraceId) -> u64 {
    hash ^ salt(trace)
}

#[inline]
fn salt(trace: TraceId) -> u64 {
    let product = u128::from_be_bytes(trace.0).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
    (product >> 96) as u64
}

/// Writes notes, reusing its buffers.
#[derive(Default)]
pub(crate) struct NoteWriter {
    seen: Vec<u64>,
}

impl NoteWriter {
    /// `hashes` has those of the terms in the item's spans.
    pub fn write(&mut self, item: Item<'_>, hashes: &mut Vec<u64>, out: &mut Vec<u8>) -> Extent {
        if let Some(seal) = item.seal() {
            term::of_seal(&seal.headline, &seal.triggers, &seal.gaps, &mut |term| hashes.push(term.hash()));
        }
        let filter = filter_of(item.trace(), hashes, self.count_distinct(hashes));
        section::write(out, |out| {
            plain::append(&item.seal().map(Outline::of_seal), out);
            out.extend_from_slice(filter.as_bytes());
        })
    }

    /// Counts the bits that the hashes set in a sparse bitmap, which is at most 3% under the true number.
    fn count_distinct(&mut self, hashes: &[u64]) -> usize {
        let words = (hashes.len() / 4).next_power_of_two();
        self.seen.clear();
        self.seen.resize(words, 0);
        let seen = &mut self.seen[..words];
        let is_new = |&&hash: &&u64| {
            let (word, bit) = (&mut seen[(hash >> 6) as usize & (words - 1)], 1 << (hash & 63));
            std::mem::replace(word, *word | bit) & bit == 0
        };
        hashes.iter().filter(is_new).count()
    }
}

/// A [`Note::filter`] of these hashes, about `distinct` of which differ.
#[inline]
pub fn filter_of(trace: TraceId, hashes: &[u64], distinct: usize) -> Filter {
    let mut filter = Filter::new(FILTER_BLOCK * 8, filter_blocks(distinct));
    hashes.iter().for_each(|&hash| _ = filter.insert_hash(salted(hash, trace)));
    filter
}

/// Sizes have four significant bits, so that many filters share a size and can be searched as one column.
fn filter_blocks(terms: usize) -> usize {
    let blocks = (terms * BITS_PER_TERM).div_ceil(FILTER_BLOCK * 8).max(1);
    blocks.next_multiple_of(1 << blocks.ilog2().saturating_sub(3))
}
