//! The rig's store of one trace, with the real store's rules for rulings.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;

use backtrail_api::{Docket, Entered, Revision};
use backtrail_model::ruling::Decree;
use backtrail_model::{Gap, Seal};
use backtrail_pack::Item;
use backtrail_store::shard::{self, Horizon, Key, MemoryCatalog, Placed};
use backtrail_wire::store::{Prior, SealResult, StoreRequest, Watched};

use crate::rig::Rig;

#[derive(Default)]
pub struct Shard {
    docket: Docket,
    /// The places among the rig's revisions of those that rulings made.
    ruled: BTreeSet<usize>,
    /// By the same place, the own gaps of a seal that carries more.
    own_gaps: BTreeMap<usize, Vec<Gap>>,
    pub decrees: Vec<Decree>,
    /// Every stored trace has moved, and the bucket is away.
    pub waits_for_bucket: bool,
    /// While there is a list, decrees wait in it.
    pub held_decrees: Option<Vec<StoreRequest>>,
}

/// The position in the log of the seal with this place, which leaves room for the decrees that follow it.
fn position(place: usize) -> u64 {
    (place as u64 + 1) << 20
}

impl Rig {
    fn seal_places(&self) -> Vec<usize> {
        (0..self.revisions.len()).filter(|place| !self.shard.ruled.contains(place)).collect()
    }

    pub fn watched(&self, during_unix_us: Range<u64>) -> Vec<Watched> {
        let own = self.seal_places().into_iter().map(|place| (position(place), &self.revisions[place]));
        let seals = own.chain(self.other_seals.iter().map(|other| (0, other)));
        let watched = |(position, (at_ms, seal)): (u64, &(u64, Seal))| {
            let watch = seal.watch().filter(|_| during_unix_us.contains(&(at_ms * 1000)))?;
            Some(
                shard::watched(
                    &self.shard.docket,
                    &Item::Seal(seal).entry(<_>::default()),
                    watch,
                    (position, at_ms * 1000),
                )
                .unwrap(),
            )
        };
        let mut all: Vec<Watched> = seals.filter_map(watched).collect();
        all.extend(std::iter::repeat_n(all.last().cloned(), self.copies_of_other_seals).flatten());
        all
    }

    fn last_seal(&self) -> Option<Revision> {
        let trace = self.revisions.last()?.1.trace;
        let placed = (1..).zip(self.seal_places()).map(|(number, place)| {
            let entry = Item::Seal(&self.revisions[place].1).entry(<_>::default());
            (Key::Revision(trace, number), Placed { chunks: 0, ..Placed::of(&entry, position(place), 0) })
        });
        let catalog: MemoryCatalog = placed.collect();
        let Ok(history) = shard::ruled_history(&catalog, &self.shard.docket, trace, Horizon::default());
        history.unwrap().revisions().pop()
    }

    pub fn prior(&self) -> Option<Prior> {
        let (places, ruled_through) = (self.seal_places(), self.shard.docket.last_position());
        let at_ms = self.revisions[*places.last()?].0;
        let latest = Revision { may_have_lost_next: Some(at_ms) < self.restored_ms, ..self.last_seal()? };
        let evidence = |number: u32| {
            let place = places[number as usize - 1];
            let mut evidence = shard::evidence_of(&self.revisions[place].1);
            evidence.gaps = self.shard.own_gaps.get(&place).cloned().unwrap_or(evidence.gaps);
            Ok::<_, Infallible>(evidence)
        };
        shard::prior((places.len() as u32, &latest), self.now_ms - at_ms, ruled_through, evidence).ok()
    }

    pub fn commit(&mut self, seal: &Seal) -> SealResult {
        if seal.base as usize != self.seal_places().len() {
            return SealResult::Conflict;
        }
        self.shard.own_gaps.insert(self.revisions.len(), seal.gaps.clone());
        self.revisions.push((self.now_ms, seal.clone()));
        self.show_ruled_gaps();
        SealResult::Committed
    }

    pub fn rule(&mut self, decree: &Decree) {
        if self.shard.docket.has(decree).unwrap() {
            return;
        }
        self.shard.decrees.push(decree.clone());
        let position = position(self.revisions.len()) - position(0) + self.shard.decrees.len() as u64;
        self.shard.docket.enter(&Entered { position, committed_unix_us: 0, after: 0, decree: decree.clone() });
        if self.last_seal().is_some_and(|seal| seal.rulings.last().is_some_and(|last| last.position == position)) {
            self.shard.ruled.insert(self.revisions.len());
            self.revisions.push((self.now_ms, self.revisions[self.revisions.len() - 1].1.clone()));
            self.show_ruled_gaps();
        }
    }

    fn show_ruled_gaps(&mut self) {
        let gaps = self.prior().map(|prior| prior.gaps);
        self.revisions.last_mut().into_iter().zip(gaps).for_each(|((_, last), gaps)| last.gaps = gaps);
    }
}
