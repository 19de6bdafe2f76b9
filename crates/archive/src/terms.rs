//! A part's term index, which says which of its traces have a term.
//!
//! A *posting* is the number `fingerprint << 32 | place`, where the fingerprint is the top of a term's hash and the place is
//! that of a card. Postings are sorted, and cut into pages of equal ranges of fingerprints, so a lookup is one request.
//!
//! ```text
//! page  for each posting, as numbers: the step from the fingerprint before, then the place, or its step if that was zero
//! ```

use backtrail_pack::number;

use crate::bucket::Page;

const POSTINGS_A_PAGE: usize = 4096;

pub(crate) fn posting(hash: u64, place: u32) -> u64 {
    hash & !u64::from(u32::MAX) | u64::from(place)
}

/// Which of so many pages has the postings of a hash.
pub(crate) fn page_of(hash: u64, pages: usize) -> usize {
    (((hash >> 32) * pages as u64) >> 32) as usize
}

/// Appends one page or more.
pub(crate) fn write(mut postings: Vec<u64>, object: &mut Vec<u8>) -> Vec<Page> {
    postings.sort_unstable();
    postings.dedup();
    let (pages, mut rest) = (postings.len() / POSTINGS_A_PAGE + 1, &postings[..]);
    let write = |page| {
        let (own, mut content, mut last);
        (own, rest) = rest.split_at(rest.partition_point(|&posting| page_of(posting, pages) == page));
        (content, last) = (Vec::new(), 0);
        for &posting in own {
            let step = (posting >> 32) - (last >> 32);
            number::write(&mut content, step);
            number::write(&mut content, if step == 0 { posting - last } else { posting & u64::from(u32::MAX) });
            last = posting;
        }
        Page::append(object, &content)
    };
    (0..pages).map(write).collect()
}

/// The places of the traces that may have the term. `None` if the page is malformed.
pub(crate) fn holders(mut page: &[u8], hash: u64) -> Option<Vec<u32>> {
    let (mut fingerprint, mut place, mut found) = (0_u64, 0_u64, Vec::new());
    while !page.is_empty() {
        let (step, number) = (number::read(&mut page)?, number::read(&mut page)?);
        fingerprint = fingerprint.checked_add(step)?;
        place = if step == 0 { place.checked_add(number)? } else { number };
        if fingerprint == hash >> 32 {
            found.push(place.try_into().ok()?);
        }
    }
    Some(found)
}
