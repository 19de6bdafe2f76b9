//! How an [index](super::index) keeps decrees in its tree.
//!
//! Each key begins with [`PREFIX`]. Each value begins with its decree's position, by which it expires.
//!
//! | the rest of the key | the rest of the value |
//! | --- | --- |
//! | [`LAST`] | Nothing. It is the newest decree's. |
//! | [`NAME`], author, serial number | Nothing |
//! | [`RULINGS`], sealer, run, position | The decree's date, and its rulings on that run |

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use backtrail_api::Entered;
use backtrail_api::docket::{Archive, Filed, Run};
use backtrail_model::ruling::{Decree, Ruling};
use lsm_tree::{AbstractTree, AnyTree, Guard, SeqNo, Slice};

use super::index::{PROGRESS_KEY as PREFIX, decode};

const LAST: u64 = 0;
const NAME: u64 = 1;
const RULINGS: u64 = 2;

pub struct Decrees(pub AnyTree);

fn key(words: &[u64]) -> Slice {
    Vec::from_iter(PREFIX.iter().copied().chain(words.iter().flat_map(|word| word.to_be_bytes()))).into()
}

fn name_key(decree: &Decree) -> Slice {
    key(&[NAME, decree.author, decree.serial])
}

fn rulings_key(run: Run, position: u64) -> Slice {
    key(&[RULINGS, run.sealer, run.number, position])
}

/// The keys and values that stand for these decrees.
pub fn items<'a>(decrees: impl Iterator<Item = &'a Entered>) -> BTreeMap<Slice, Slice> {
    let mut decrees = Vec::from_iter(decrees);
    decrees.sort_unstable_by_key(|entered| entered.position);
    let mut items = BTreeMap::new();
    for &Entered { position, committed_unix_us, ref decree, .. } in decrees {
        items.extend([key(&[LAST]), name_key(decree)].map(|key| (key, crate::encode(&position).into())));
        let mut by_run = BTreeMap::<Run, Vec<&Ruling>>::new();
        for ruling in &decree.rulings {
            Run::touched_by(ruling).for_each(|run| by_run.entry(run).or_default().push(ruling));
        }
        for (run, rulings) in by_run {
            items.insert(rulings_key(run, position), crate::encode(&(position, committed_unix_us, rulings)).into());
        }
    }
    items
}

impl Decrees {
    /// Zero if there is none.
    pub fn last_position(&self) -> io::Result<u64> {
        Ok(decode(self.0.get(key(&[LAST]), SeqNo::MAX))?.unwrap_or(0))
    }
}

impl Archive for Decrees {
    fn rulings(&self, run: Run, through: u64) -> io::Result<Vec<Filed>> {
        let mut filed = Vec::new();
        for item in self.0.range(rulings_key(run, 0)..=rulings_key(run, through), SeqNo::MAX, None) {
            let (position, committed_unix_us, rulings): (u64, u64, Vec<Arc<Ruling>>) =
                decode(item.value().map(Some))?.unwrap_or_default();
            filed.extend(rulings.into_iter().map(|ruling| Filed { position, committed_unix_us, ruling }));
        }
        Ok(filed)
    }

    fn has(&self, decree: &Decree) -> io::Result<bool> {
        Ok(decode::<u64>(self.0.get(name_key(decree), SeqNo::MAX))?.is_some())
    }
}
