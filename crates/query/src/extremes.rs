//! The keys that some traces have, and the greatest and least number under each. A search for `key>5` skips the traces if the
//! greatest is 5, and a search for `key^=a` skips them if they lack the key.
//!
//! A number is kept as a *level*: 32 bits that keep its order, rounded outwards. The least number is kept as the greatest of the
//! negated ones, so every question is whether a level is reached.
//!
//! The term index holds only hashes, so it lists a level as *steps*. A step is the first few hex digits of a level, with the last
//! of them perhaps lowered: 0x32… has the steps 1, 2, 3, 31, 32 and so on. To ask for 0x25… or more, a search looks for 3, for
//! 26, and so on: one step of each length.

use std::cmp::Ordering;

use backtrail_pack::fact::Subject;
use backtrail_pack::{Block, PackError, key_of};
use foldhash::{HashMap, HashSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// With more keys than this, as when keys hold IDs, nothing is ruled out.
const MOST_KEYS: usize = 4096;
/// From here on, a double cannot tell neighbouring whole numbers from each other.
const INEXACT: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// The lowest level that is not under the number. No number has level zero.
#[inline]
fn level_over(number: f64) -> u32 {
    let near = number as f32;
    // Adding zero makes a negative zero positive.
    let bits = (if f64::from(near) < number { near.next_up() } else { near } + 0.0).to_bits();
    if bits >> 31 == 1 { !bits } else { bits | 1 << 31 }
}

/// The hash of a step that leaves out a level's last `shift` bits. It is part of the term index's format.
fn step(key: u64, is_negated: bool, shift: u32, digits: u32) -> u64 {
    xxh3_64_with_seed(&(u64::from(digits) << 8 | u64::from(shift) << 1 | u64::from(is_negated)).to_le_bytes(), key)
}

/// Each length of a step, as the bits that it leaves out, with the level's digits of that length.
fn prefixes(level: u32) -> impl Iterator<Item = (u32, u32)> {
    (0..u32::BITS).step_by(4).map(move |shift| (shift, level >> shift))
}

/// A level that some value of a key must reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reach {
    key: u64,
    is_negated: bool,
    level: u32,
}

/// For each condition, the reaches of which a trace that meets it has one.
pub type Reaches = Vec<Vec<Reach>>;

impl Reach {
    /// Any value will do. `None` for a subject that has no extremes.
    pub(crate) fn any(subject: Subject<'_>) -> Option<Self> {
        Some(Self { key: key_of(subject)?, is_negated: false, level: 0 })
    }

    /// A value must lie on this side of the limit, or unless `is_strict` on it.
    pub(crate) fn beyond(subject: Subject<'_>, side: Ordering, limit: f64, is_strict: bool) -> Option<Self> {
        let (is_negated, limit) = if side.is_lt() { (true, -limit) } else { (false, limit) };
        let is_own_level = f64::from(limit as f32) == limit && limit.abs() < INEXACT;
        let level = if limit.is_nan() { 0 } else { level_over(limit) + u32::from(is_strict && is_own_level) };
        Some(Self { key: key_of(subject)?, is_negated, level })
    }

    /// Extremes reach it exactly if their [hashes](Extremes::hashes) have one of these.
    pub fn hashes(self) -> impl Iterator<Item = u64> {
        let wanted = prefixes(self.level).filter(|&(shift, digits)| shift == 0 || digits % 16 < 15);
        wanted.map(move |(shift, digits)| step(self.key, self.is_negated, shift, digits + u32::from(shift > 0)))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Extremes {
    /// For each key, the levels of its greatest number and of its greatest negated one. They are zero if it has no number.
    levels: HashMap<u64, [u32; 2]>,
    is_partial: bool,
}

impl Extremes {
    /// Among the [hashes](Self::hashes) of any extremes that can rule something out.
    pub const MARK: u64 = 0x9fb2_1c65_1e98_df25;

    /// Takes in these entries of a block. `sources` has the hashes of the sources that have been taken in.
    pub fn add(&mut self, block: &Block, slots: &[u32], sources: &mut HashSet<u64>) -> Result<(), PackError> {
        block.numbers(slots, sources, &mut |key, number| self.note(key, number))
    }

    /// Notes that some of the traces' spans were not taken in.
    pub fn give_up(&mut self) {
        *self = Self { levels: HashMap::default(), is_partial: true };
    }

    #[inline]
    fn note(&mut self, key: u64, number: Option<f64>) {
        if self.is_partial {
            return;
        }
        let levels = self.levels.entry(key).or_default();
        if let Some(number) = number.filter(|number| !number.is_nan()) {
            *levels = [levels[0].max(level_over(number)), levels[1].max(level_over(-number))];
        }
        if self.levels.len() > MOST_KEYS {
            self.give_up();
        }
    }

    /// False only if none of the traces meets every condition.
    pub fn may_meet(&self, conditions: &Reaches) -> bool {
        let has = |it: &Reach| self.levels.get(&it.key).is_some_and(|all| all[usize::from(it.is_negated)] >= it.level);
        self.is_partial || conditions.iter().all(|any| any.iter().any(has))
    }

    /// What the term index holds of them.
    pub fn hashes(&self, each: &mut impl FnMut(u64)) {
        for (&key, &levels) in &self.levels {
            for (is_negated, level) in [false, true].into_iter().zip(levels) {
                for (shift, digits) in prefixes(level) {
                    let lowest = digits - digits % 16 + u32::from(shift > 0);
                    (lowest..=digits).for_each(|digits| each(step(key, is_negated, shift, digits)));
                }
            }
        }
        if !self.is_partial {
            each(Self::MARK);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: Subject<'_> = Subject::Attribute(backtrail_pack::fact::Scope::Span, b"k");

    #[test]
    fn a_limit_rules_out_no_number_beyond_it_and_every_plain_number_short_of_it() {
        let plain = [0.0, 0.5, 1.0, 15.0, 16.0, 17.0, 255.0, 499.0, 500.0, 1e6, 16_777_215.0];
        let awkward = [1e-50, 0.1, 0.1f64.next_up(), 16_777_217.0, INEXACT, INEXACT + 2.0, 1e300, f64::INFINITY];
        let numbers = Vec::from_iter(plain.iter().chain(&awkward).flat_map(|&number| [number, -number]));
        for &number in &numbers {
            let (mut extremes, mut held) = (Extremes::default(), HashSet::default());
            extremes.note(key_of(KEY).unwrap(), Some(number));
            extremes.hashes(&mut |hash| _ = held.insert(hash));
            for &limit in &numbers {
                for (side, is_strict) in
                    [Ordering::Less, Ordering::Greater].into_iter().flat_map(|it| [(it, true), (it, false)])
                {
                    let reach = Reach::beyond(KEY, side, limit, is_strict).unwrap();
                    let may_meet = extremes.may_meet(&vec![vec![reach]]);
                    assert_eq!(reach.hashes().any(|hash| held.contains(&hash)), may_meet, "{number} {reach:?}");
                    // Whole numbers that differ may be one double.
                    let may_be_on_it = number == limit && (!is_strict || limit.abs() >= INEXACT);
                    let is_met = number.partial_cmp(&limit) == Some(side) || may_be_on_it;
                    let is_plain = plain.contains(&number.abs()) && plain.contains(&limit.abs());
                    assert!(may_meet == is_met || may_meet && !is_plain, "{number} {side:?} {limit} {is_strict}");
                }
            }
        }
    }

    #[test]
    fn too_many_keys_rule_out_nothing() {
        let (mut extremes, absent) = (Extremes::default(), vec![vec![Reach::any(KEY).unwrap()]]);
        (0..MOST_KEYS as u64).for_each(|key| extremes.note(key, None));
        assert!(!extremes.may_meet(&absent));
        extremes.note(u64::MAX, None);
        assert!(extremes.may_meet(&absent));
        extremes.hashes(&mut |hash| panic!("the term index is given {hash}"));
    }
}
