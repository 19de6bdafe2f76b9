//! Ruling on a dead coordinator's seals before they have been read, which after a storm takes seconds.
//!
//! A ruling needs only the numbers of the rounds that were being watched, and each sync tells of every process's.

use std::collections::BTreeMap;
use std::ops::Range;

use backtrail_model::HostId;
use foldhash::HashSet;

use super::{OUTLIVED_BY, TIME_TO_VOUCH};
use crate::fleet::Fleet;
use crate::rulings::{Batch, Loss, Lost, Rulings};
use crate::time::{Instant, WATCH};

#[derive(Debug, Default)]
struct Peer {
    watched_rounds: Range<u64>,
    /// Each of those rounds had been called by then.
    called_by: Instant,
    listed_at: Instant,
    ruled: HashSet<(HostId, Lost)>,
}

/// By process.
#[derive(Debug, Default)]
pub(crate) struct Peers(BTreeMap<u64, Peer>);

impl Peers {
    pub(crate) fn note(&mut self, listed: Vec<(u64, Range<u64>)>, now: Instant) {
        for (sealer, watched_rounds) in listed {
            let peer = self.0.entry(sealer).or_default();
            if peer.watched_rounds.end != watched_rounds.end {
                peer.called_by = now;
                peer.ruled.clear();
            }
            (peer.watched_rounds, peer.listed_at) = (watched_rounds, now);
        }
        self.0.retain(|_, peer| now - peer.listed_at < OUTLIVED_BY);
    }

    /// Rules on the losses that have followed a process's last known round. The reading then brings the rest.
    pub(super) fn rule(&mut self, is_unread: impl Fn(u64) -> bool, fleet: &Fleet, rulings: &mut Rulings, now: Instant) {
        for (&sealer, peer) in self.0.iter_mut().filter(|(sealer, _)| is_unread(**sealer)) {
            let asked_at = peer.called_by - WATCH - TIME_TO_VOUCH;
            for (host, (lost, at)) in fleet.iter().flat_map(|(_, host)| host.losses(now).map(move |it| (host, it))) {
                if (peer.called_by..=now).contains(&at) && peer.ruled.insert((host.id, lost)) {
                    let loss = Loss { host: host.info.name.clone(), lost, at };
                    for number in peer.watched_rounds.clone() {
                        rulings.doubt(Batch { sealer, number, asked_at }, &loss, std::iter::empty());
                    }
                }
            }
        }
    }
}
