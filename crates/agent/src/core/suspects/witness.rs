//! Other hosts' held triggers, which this host *witnesses* in case a host and its coordinator are lost together.
//!
//! A coordinator lists the fingerprints of its open suspects to every host. A list is only kept, and is read if that
//! coordinator is lost before it has settled the list. Hosts that live give their suspects to an heir, which lists them
//! again. Nobody knows the outcome of the rest, so each host that has records of one fires `outcome_lost`.

use std::collections::BTreeSet;

use backtrail_model::{Cause, Class, HostId};
use backtrail_wire::ancestry::Standing;
use backtrail_wire::fingerprints::Fingerprints;

use super::Flagged;
use crate::core::Agent;
use crate::core::links::Link;
use crate::core::watch::Ending;

/// The suspects' own hosts have this long to notice the loss, and an heir to list them again.
const RENEWAL_MS: u64 = 2_000;
/// A settled list can be the renewal of one whose loss this host has yet to notice.
const SETTLED_KEPT_MS: u64 = 15_000;
/// A coordinator with open lists is pinged once it has not told of them for this long.
const QUIET_MS: u64 = 1_000;

#[derive(Debug)]
pub(super) struct List {
    coordinator: HostId,
    run: u64,
    number: u64,
    traces: Fingerprints,
    came_ms: u64,
    is_settled: bool,
    /// Since when its coordinator has been lost while another could take its suspects.
    lost_ms: Option<u64>,
}

impl List {
    fn is_from(&self, link: &Link) -> bool {
        (self.coordinator, self.run) == (link.id, link.standing.run)
    }
}

impl Agent {
    pub(super) fn note_standing(&mut self, link: usize, standing: Standing) {
        let link = &mut self.links[link];
        (link.standing, link.standing_ms) = (standing, self.now.ms);
        for list in self.suspects.witnessed.iter_mut().filter(|list| list.is_from(link)) {
            list.is_settled |= list.number < standing.oldest;
        }
    }

    /// Adds these to the link's newest list.
    pub(super) fn witness(&mut self, link: usize, traces: Fingerprints) {
        let Link { id: coordinator, standing: Standing { run, newest: number, .. }, .. } = self.links[link];
        let list = List { coordinator, run, number, traces, came_ms: self.now.ms, is_settled: false, lost_ms: None };
        self.suspects.witnessed.extend(Some(list).filter(|list| !list.traces.is_empty()));
    }

    /// With no coordinator to take them, lost lists wait until their spans are `longest_ms` old.
    pub(super) fn review_witnessed(&mut self, longest_ms: u64) {
        let (now_ms, lists) = (self.now.ms, &mut self.suspects.witnessed);
        lists.retain(|list| !list.is_settled || now_ms < list.came_ms + SETTLED_KEPT_MS);
        let has_heir = self.links.iter().any(|link| link.is_live() && link.takes_suspects);
        let mut abandoned = Vec::new();
        for (place, list) in lists.iter_mut().enumerate().filter(|(_, list)| !list.is_settled) {
            if let Some(link) = self.links.iter_mut().find(|link| link.is_live() && list.is_from(link)) {
                list.lost_ms = None;
                if now_ms >= link.standing_ms + QUIET_MS {
                    link.begin_expecting(now_ms);
                    (link.unconfirmed, link.standing_ms) = (true, now_ms);
                }
                continue;
            }
            list.lost_ms = has_heir.then(|| list.lost_ms.unwrap_or(now_ms));
            let waits = list.lost_ms.map_or(now_ms < list.came_ms + longest_ms, |ms| now_ms < ms + RENEWAL_MS);
            abandoned.extend((!waits).then_some(place));
        }
        abandoned.into_iter().for_each(|place| self.take_over(place));
    }

    fn take_over(&mut self, place: usize) {
        let list = &mut self.suspects.witnessed[place];
        list.is_settled = true;
        let (traces, came_ms, author) = (std::mem::take(&mut list.traces), list.came_ms, (list.coordinator, list.run));
        let found = self.find_all(&traces);
        if found.is_empty() {
            return;
        }
        let mut unrenewed = BTreeSet::from_iter(found.iter().map(|&(trace, _)| self.settings.key.fingerprint(trace)));
        for later in self.suspects.witnessed[place..].iter().filter(|it| (it.coordinator, it.run) != author) {
            later.traces.to_vec().iter().for_each(|fingerprint| _ = unrenewed.remove(fingerprint));
        }
        for (trace, hash) in found {
            let is_in_hand = self.pins.get(hash).is_some_and(|pin| !pin.is_late_work())
                || matches!(self.ending(hash), Some(Ending::Stored(_)))
                || self.suspects.by_trace.range((trace, 0)..=(trace, u64::MAX)).next().is_some();
            if unrenewed.contains(&self.settings.key.fingerprint(trace)) && !is_in_hand {
                let (rule, error) = ("outcome_lost".into(), "its held trigger was lost".into());
                let cause = Cause { rule, error, is_undecided: true, ..Cause::default() };
                self.fire_as_of(Flagged { trace, class: Class::Error, cause, message: Vec::new(), parent: 0, came_ms });
            }
        }
    }
}
