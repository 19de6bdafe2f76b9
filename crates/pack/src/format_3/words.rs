//! Text as numbered words.
//!
//! A *word* is a run of letters and digits with what follows it up to the next run, cut at [`LONGEST`] bytes.
//!
//! ```text
//! code  0, a number       that many of the letters, as they are
//!       1 to 13           a new word of that length, which is next in the letters and takes the next number
//!       14 to 191         word 0 to 177
//!       192 to 255, low   a later word, from 178 up
//! ```

use std::hint::select_unpredictable;

use super::number;
use crate::ample::padded;

const LONGEST: usize = 13;
const VERBATIM: u8 = 0;
const FIRST_SHORT: usize = LONGEST + 1;
const FIRST_LONG: usize = 192;
const SHORT_WORDS: usize = FIRST_LONG - FIRST_SHORT;
const NUMBERED_WORDS: usize = SHORT_WORDS + ((256 - FIRST_LONG) << 8);

/// The text that was encoded.
pub fn decode(codes: &[u8], letters: &[u8]) -> Option<Vec<u8>> {
    const UNNUMBERED: usize = NUMBERED_WORDS.next_power_of_two() - 1;
    // Each word's place in the letters, above its length.
    let mut words = vec![0; codes.len().min(UNNUMBERED) + 1];
    let (mut text, mut len) = (vec![0; letters.len() + 4 * codes.len()], 0);
    let (mut at, mut count, mut letters_used) = (0, 0, 0);
    while at < codes.len() {
        let [first, second] = padded(&codes[at..]).map(usize::from);
        if first == VERBATIM.into() {
            let mut rest = &codes[at + 1..];
            let run = letters.get(letters_used..)?.get(..number::read(&mut rest)? as usize)?;
            text.resize(text.len().max(len + run.len()), 0);
            text[len..len + run.len()].copy_from_slice(run);
            (at, len, letters_used) = (codes.len() - rest.len(), len + run.len(), letters_used + run.len());
            continue;
        }
        let (is_new, is_long) = (first < FIRST_SHORT, first >= FIRST_LONG);
        let long = (first << 8 | second).wrapping_sub((FIRST_LONG << 8) - SHORT_WORDS);
        let number = select_unpredictable(is_long, long, first.saturating_sub(FIRST_SHORT));
        let known = *words.get(number)?;
        let word = select_unpredictable(is_new, letters_used << 4 | first, known);
        words[count.min(UNNUMBERED)] = word;
        if text.len() < len + 16 {
            text.resize(2 * len + 16, 0);
        }
        text[len..len + 16].copy_from_slice(&padded::<16>(letters.get(word >> 4..)?));
        (count, letters_used) = (count + usize::from(is_new), letters_used + select_unpredictable(is_new, first, 0));
        (at, len) = (at + 1 + usize::from(is_long), len + word % 16);
    }
    text.truncate(len);
    Some(text)
}
