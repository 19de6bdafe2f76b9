//! Other hosts' held triggers, which this host *witnesses* in case a host and its coordinator are lost together.
//!
//! A coordinator lists the fingerprints of its open suspects to every host. A list is only kept, and is read if that
//! coordinator is lost before it has settled the list. Hosts that live give their suspects to an heir, which lists them
//! again. Nobody knows the outcome of the rest, so each host that has records of one fires `outcome_lost`.
//!
//! A list is in the journal until it is settled, so it outlasts a restart of the agent as a pin does.

use std::collections::{BTreeMap, BTreeSet};

use backtrail_model::{Cause, Class, HostId};
use backtrail_wire::ancestry::Standing;
use backtrail_wire::fingerprints::Fingerprints;
use serde::{Deserialize, Serialize};

use super::Flagged;
use super::fates::Fate;
use crate::core::Agent;
use crate::core::links::Link;
use crate::core::watch::Ending;

/// The suspects' own hosts have this long to notice the loss, and an heir to list them again.
const RENEWAL_MS: u64 = 2_000;
/// A settled list can be the renewal of one whose loss this host has yet to notice.
const SETTLED_KEPT_MS: u64 = 15_000;
/// A coordinator with open lists is pinged once it has not told of them for this long.
const QUIET_MS: u64 = 1_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    coordinator: HostId,
    run: u64,
    number: u64,
    traces: Fingerprints,
    came_ms: u64,
    #[serde(skip)]
    is_settled: bool,
    /// Since when its coordinator has been lost while another could take its suspects.
    #[serde(skip)]
    lost_ms: Option<u64>,
}

impl List {
    /// A coordinator that has told no standing has no lists.
    fn is_from(&self, link: &Link) -> bool {
        link.standing.run != 0 && (self.coordinator, self.run) == (link.id, link.standing.run)
    }
}

#[derive(Debug, Default)]
pub struct Witnessed {
    /// Numbered in the order in which they came.
    lists: BTreeMap<u64, List>,
    /// Those that have come or been settled since the last commit.
    pub unsaved: Vec<u64>,
}

impl Witnessed {
    pub fn is_empty(&self) -> bool {
        self.lists.is_empty()
    }

    pub fn get_open(&self, place: u64) -> Option<&List> {
        self.lists.get(&place).filter(|list| !list.is_settled)
    }

    pub fn open_places(&self) -> impl Iterator<Item = u64> {
        self.lists.iter().filter(|(_, list)| !list.is_settled).map(|(&place, _)| place)
    }

    pub fn restore(&mut self, place: u64, list: Option<List>) {
        match list {
            Some(list) => self.lists.insert(place, list),
            None => self.lists.remove(&place),
        };
    }
}

impl Agent {
    pub(super) fn note_standing(&mut self, link: usize, standing: Standing) {
        let (link, Witnessed { lists, unsaved }) = (&mut self.links[link], &mut self.suspects.witnessed);
        (link.standing, link.standing_ms) = (standing, self.now.ms);
        for (&place, list) in lists.iter_mut().filter(|(_, list)| !list.is_settled && list.is_from(link)) {
            list.is_settled = list.number < standing.oldest;
            unsaved.extend(list.is_settled.then_some(place));
        }
        self.suspects.late_ms = self.links.iter().map(|link| link.standing.late_ms).max().unwrap_or(0);
    }

    /// Adds these to the link's newest list.
    pub(super) fn witness(&mut self, link: usize, traces: Fingerprints) {
        let Link { id: coordinator, standing: Standing { run, newest: number, .. }, .. } = self.links[link];
        let Witnessed { lists, unsaved } = &mut self.suspects.witnessed;
        let is_copy =
            |it: &List| (it.number, it.coordinator, it.run) == (number, coordinator, run) && it.traces == traces;
        if traces.is_empty() || lists.values().any(is_copy) {
            return;
        }
        let place = lists.last_key_value().map_or(0, |(last, _)| last.wrapping_add(1));
        let came_ms = self.now.ms;
        lists.insert(place, List { coordinator, run, number, traces, came_ms, is_settled: false, lost_ms: None });
        unsaved.push(place);
    }

    /// With no coordinator to take them, lost lists wait until their spans are `longest_ms` old.
    pub(super) fn review_witnessed(&mut self, longest_ms: u64) {
        let (now_ms, lists) = (self.now.ms, &mut self.suspects.witnessed.lists);
        lists.retain(|_, list| !list.is_settled || now_ms.saturating_sub(list.came_ms) < SETTLED_KEPT_MS);
        let has_heir = self.links.iter().any(|link| link.is_live() && link.takes_suspects);
        let mut abandoned = Vec::new();
        for (&place, list) in lists.iter_mut().filter(|(_, list)| !list.is_settled) {
            if let Some(link) = self.links.iter_mut().find(|link| link.is_live() && list.is_from(link)) {
                list.lost_ms = None;
                if now_ms >= link.standing_ms + QUIET_MS {
                    link.begin_expecting(now_ms);
                    (link.unconfirmed, link.standing_ms) = (true, now_ms);
                }
                continue;
            }
            list.lost_ms = has_heir.then(|| list.lost_ms.unwrap_or(now_ms));
            // An agent that has just started has yet to reach its coordinators.
            let last_ms = list.came_ms.saturating_add(longest_ms).max(self.resumed_ms + longest_ms.min(RENEWAL_MS));
            let waits = now_ms < list.lost_ms.map_or(last_ms, |ms| ms + RENEWAL_MS);
            abandoned.extend((!waits).then_some(place));
        }
        abandoned.into_iter().for_each(|place| self.take_over(place));
    }

    fn take_over(&mut self, place: u64) {
        self.suspects.witnessed.unsaved.push(place);
        let list = self.suspects.witnessed.lists.get_mut(&place).expect("only a list that is kept is abandoned");
        list.is_settled = true;
        let (traces, came_ms, author) = (std::mem::take(&mut list.traces), list.came_ms, (list.coordinator, list.run));
        let found = self.find_all(&traces);
        if found.is_empty() {
            return;
        }
        let mut unrenewed = BTreeSet::from_iter(found.iter().map(|&(trace, _)| self.settings.key.fingerprint(trace)));
        let later = self.suspects.witnessed.lists.range(place..).map(|(_, list)| list);
        for later in later.filter(|it| (it.coordinator, it.run) != author) {
            later.traces.to_vec().iter().for_each(|fingerprint| _ = unrenewed.remove(fingerprint));
        }
        for (trace, hash) in found {
            let is_in_hand = self.pins.get(hash).is_some_and(|pin| !pin.is_late_work())
                || matches!(self.ending(hash), Some(Ending::Stored(_)))
                || self.suspects.holds(trace);
            if unrenewed.contains(&self.settings.key.fingerprint(trace)) && !is_in_hand {
                let (rule, error) = ("outcome_lost".into(), "its held trigger was lost".into());
                let cause = Cause { rule, error, is_undecided: true, ..Cause::default() };
                self.conclude(Flagged::new(trace, Class::Error, cause, Vec::new(), came_ms), Fate::Fired);
            }
        }
    }
}
