//! A part's term index, which says which of its traces have a term.
//!
//! A *posting* is the number `fingerprint << 32 | place`, where the fingerprint is the top of a term's hash and the place is
//! that of a card. Postings are sorted, and cut into pages of equal ranges of fingerprints, so a lookup is one request.
//!
//! ```text
//! page  as numbers: the fingerprints' width, the part's traces, the page's terms, the first fingerprint, and the usual step
//!       then as bits, for each term: the step from the fingerprint before, its number of places, and the gap before each place
//! ```
//!
//! Steps and gaps are Rice codes, and counts are Elias's gamma codes.

use backtrail_pack::number;

use crate::bucket::Page;

const POSTINGS_A_PAGE: usize = 4096;
/// A part has a term that none of its traces has with a chance of at most one in two to this power. That costs a search one read.
const SPARE_BITS: u32 = 9;

pub(crate) fn posting(hash: u64, place: u32) -> u64 {
    hash & !u64::from(u32::MAX) | u64::from(place)
}

/// Which of so many pages has the postings of a hash. The bits that it goes by are in every fingerprint.
pub(crate) fn page_of(hash: u64, pages: usize) -> usize {
    let bits = pages.max(1).ilog2() + SPARE_BITS;
    (((hash >> (64 - bits.min(32))) * pages as u64) >> bits.min(32)) as usize
}

#[derive(Default)]
struct Writer {
    bytes: Vec<u8>,
    /// The low `count` bits wait for a whole byte.
    waiting: u64,
    count: u32,
}

impl Writer {
    fn bits(&mut self, value: u64, count: u32) {
        (self.waiting, self.count) = (self.waiting | (value & ((1 << count) - 1)) << self.count, self.count + count);
        while self.count >= 8 {
            self.bytes.push(self.waiting as u8);
            (self.waiting, self.count) = (self.waiting >> 8, self.count - 8);
        }
    }

    fn unary(&mut self, value: u64) {
        (0..value / 32).for_each(|_| self.bits(0, 32));
        self.bits(1 << (value % 32), (value % 32) as u32 + 1);
    }

    fn rice(&mut self, value: u64, low_bits: u32) {
        self.unary(value >> low_bits);
        self.bits(value, low_bits);
    }
}

struct Reader<'a> {
    bytes: &'a [u8],
    bit: usize,
}

impl Reader<'_> {
    /// At least 57 bits, with zeros past the end.
    fn peek(&self) -> Option<u64> {
        let rest = self.bytes.get(self.bit / 8..).filter(|rest| !rest.is_empty())?;
        let padded = || std::array::from_fn(|place| rest.get(place).copied().unwrap_or(0));
        Some(u64::from_le_bytes(rest.first_chunk().copied().unwrap_or_else(padded)) >> (self.bit % 8))
    }

    fn bits(&mut self, count: u32) -> Option<u64> {
        let value = if count == 0 { 0 } else { self.peek().filter(|_| count <= 32)? & ((1 << count) - 1) };
        self.bit += count as usize;
        Some(value)
    }

    fn unary(&mut self) -> Option<u64> {
        let start = self.bit;
        while self.peek()? as u32 == 0 {
            self.bit += 32;
        }
        self.bit += self.peek()?.trailing_zeros() as usize + 1;
        Some((self.bit - start - 1) as u64)
    }

    fn rice(&mut self, low_bits: u32) -> Option<u64> {
        self.unary()?.checked_mul(1_u64.checked_shl(low_bits)?)?.checked_add(self.bits(low_bits)?)
    }
}

/// Writes or reads the gaps between so many places among so many traces.
fn gap_bits(traces: u64, places: u64) -> u32 {
    (traces / places).max(1).ilog2()
}

/// Appends one page or more, for a part of so many traces.
pub(crate) fn write(mut postings: Vec<u64>, traces: usize, object: &mut Vec<u8>) -> Vec<Page> {
    let same_term = |one: &u64, next: &u64| one >> 32 == next >> 32;
    postings.sort_unstable();
    let (terms, pages) = (postings.chunk_by(same_term).count().max(1), postings.len() / POSTINGS_A_PAGE + 1);
    let width = (terms.max(pages).next_power_of_two().ilog2() + SPARE_BITS).min(32);
    postings.iter_mut().for_each(|it| *it = posting(*it & u64::MAX << (64 - width), *it as u32));
    // Two terms with one fingerprint have their places mixed.
    postings.chunk_by_mut(same_term).for_each(<[u64]>::sort_unstable);
    postings.dedup();
    let (step_bits, mut rest) = (gap_bits(1 << width, terms as u64), &postings[..]);
    let write = |page| {
        let (own, mut out): (&[u64], Writer);
        (own, rest) = rest.split_at(rest.partition_point(|&posting| page_of(posting, pages) == page));
        let mut last = own.first().map_or(0, |first| first >> (64 - width));
        out = Writer::default();
        for value in [width.into(), traces as u64, own.chunk_by(same_term).count() as u64, last, step_bits.into()] {
            number::write(&mut out.bytes, value);
        }
        for places in own.chunk_by(same_term) {
            let (fingerprint, count, mut next) = (places[0] >> (64 - width), places.len() as u64, 0);
            out.rice(fingerprint - std::mem::replace(&mut last, fingerprint), step_bits);
            out.unary(count.ilog2().into());
            out.bits(count, count.ilog2());
            for place in places.iter().map(|&posting| u64::from(posting as u32)) {
                out.rice(place - std::mem::replace(&mut next, place + 1), gap_bits(traces as u64, count));
            }
        }
        out.bits(0, 7);
        Page::append(object, &out.bytes)
    };
    (0..pages).map(write).collect()
}

/// The places of the traces that may have the term. `None` if the page is malformed.
pub fn holders(mut page: &[u8], hash: u64) -> Option<Vec<u32>> {
    let mut next = || number::read(&mut page);
    let (width, traces, terms, mut fingerprint, step_bits) = (next()?, next()?, next()?, next()?, next()?);
    let (wanted, mut bits) =
        (hash >> (64 - Some(width).filter(|it| (1..=32).contains(it))?), Reader { bytes: page, bit: 0 });
    for _ in 0..terms {
        fingerprint = fingerprint.checked_add(bits.rice(step_bits.try_into().ok()?)?)?;
        if fingerprint > wanted {
            break;
        }
        let count_bits = bits.unary()?.try_into().ok()?;
        let (count, mut next, mut found) = (bits.bits(count_bits)? | 1 << count_bits, 0_u64, Vec::new());
        for _ in 0..count {
            let place = next.checked_add(bits.rice(gap_bits(traces, count))?).filter(|&place| place < traces)?;
            found.extend(u32::try_from(place).ok().filter(|_| fingerprint == wanted));
            next = place + 1;
        }
        if fingerprint == wanted {
            return Some(found);
        }
    }
    Some(Vec::new())
}

#[test]
fn every_holder_is_found_few_others_are_and_no_page_panics() {
    use rand::{Rng, SeedableRng};

    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    for (traces, terms) in [(0, 0), (1, 1), (1, 20_000), (3000, 3), (700, 30_000)] {
        let places = |random: &mut rand::rngs::StdRng| {
            let count = if terms < 5 || random.random_ratio(1, 200) { random.random_range(1..=traces) } else { 1 };
            Vec::from_iter(rand::seq::index::sample(random, traces, count).into_iter().map(|place| place as u32))
        };
        let all = Vec::from_iter((0..terms).map(|_| (random.random::<u64>(), places(&mut random))));
        let postings = all.iter().flat_map(|(hash, places)| places.iter().map(|&place| posting(*hash, place)));
        let mut object = Vec::new();
        let pages = write(postings.collect(), traces, &mut object);
        let page = |hash| &object[pages[page_of(hash, pages.len())].extent().range()];
        for (hash, places) in all.iter().step_by(terms / 500 + 1) {
            let found = holders(page(*hash), *hash).unwrap();
            assert!(places.iter().all(|place| found.contains(place)));
        }
        let strangers =
            (0..1000).map(|_| random.random()).filter(|&hash| holders(page(hash), hash) != Some(Vec::new()));
        assert!(strangers.count() < 8);
        for _ in 0..200 {
            let mut broken = page(0).to_vec();
            let reach = random.random_range(1..=broken.len());
            broken[random.random_range(0..reach)] = random.random();
            broken[random.random_range(0..reach.min(8))] = random.random();
            holders(&broken, u64::MAX);
        }
    }
}
