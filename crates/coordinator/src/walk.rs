//! The hosts that one collection has asked, and how far each has answered.

use backtrail_model::Crumb;
use backtrail_model::fetch::fetch_end;
use backtrail_wire::link::INITIAL_ALLOWANCE;
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::few::Few;
use crate::fleet::{Host, HostIndex};
use crate::inbound::Digest;
use crate::room::USUAL;
use crate::time::Time;

/// A host is remembered under at most this many epochs, however many a forger names.
const MAX_EPOCH_TAGS: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct Asked {
    pub host: HostIndex,
    /// The link that the stream is on, or zero if the host has had no link since it was named.
    pub generation: u32,
    pub first_asked_at: Time,
    asks: u32,
    /// The last ask that was answered at all, and the last after which nothing was left to send.
    answered: u32,
    drained: u32,
    /// Its open asks are only for work that began as the trace was being sealed.
    is_for_late_work: bool,
    /// The host has records that it has not sent, as far as is known.
    pub has_more: bool,
    /// Some stream has given all that the host held.
    ever_drained: bool,
    pub evicted: bool,
    /// It offered the trace, or said at a roll call that it holds it.
    pub has_claimed: bool,
    /// It offered records that no revision has.
    pub has_late_work: bool,
    /// It has claimed the trace since it last sent all that it held.
    has_news: bool,
    /// An earlier revision has this host's piece, so its eviction since then loses nothing.
    pub is_stored: bool,
    pub evicted_stored: bool,
    /// Record bytes received on this stream, and those that the seal covers.
    pub received: u64,
    pub taken: u64,
    /// The bytes that the stream may send.
    pub allowed: u64,
    /// The epochs under which the host is known to have served the request.
    pub epoch_tags: SmallVec<[u32; MAX_EPOCH_TAGS]>,
}

impl Asked {
    pub(crate) fn is_subscribed(&self, host: &Host) -> bool {
        host.link.is_some() && self.generation == host.generation
    }

    /// Whether the host has answered every ask in full, on a link that still stands.
    pub(crate) fn is_current(&self, host: &Host) -> bool {
        self.is_subscribed(host) && self.drained == self.asks
    }

    /// Whether all that the host owes is an answer that no seal waits for. A request may call new hosts for ever.
    pub(crate) fn is_trailing(&self, host: &Host) -> bool {
        self.is_for_late_work && self.is_subscribed(host) && self.drained != self.asks
    }

    /// Whether something shows that the host served the request, beyond its having been dialled.
    pub(crate) fn is_named(&self) -> bool {
        self.has_claimed || self.has_more || !self.epoch_tags.is_empty()
    }

    pub(crate) fn is_ask_on_its_way(&self, host: &Host) -> bool {
        self.is_subscribed(host) && self.answered < self.asks
    }

    pub(crate) fn asks_open(&self) -> u32 {
        self.asks.saturating_sub(self.answered)
    }

    pub(crate) fn is_unanswered(&self) -> bool {
        self.answered == 0
    }

    /// Whether the host may hold a piece that has never been collected in full.
    pub(crate) fn lacks_piece(&self, host: &Host) -> bool {
        self.has_more || (!self.is_current(host) && (self.has_news || !(self.ever_drained || self.is_stored)))
    }

    pub(crate) fn has_streamed(&self) -> bool {
        self.drained > 0
    }

    /// The host may have older records than late work would be, and those are never cut off.
    pub(crate) fn stop_trailing(&mut self) {
        self.is_for_late_work = false;
    }

    pub(crate) fn claim(&mut self) {
        (self.has_claimed, self.has_news) = (true, true);
    }

    pub(crate) fn name_epoch(&mut self, tag: u32) {
        if !self.epoch_tags.contains(&tag) && self.epoch_tags.len() < MAX_EPOCH_TAGS {
            self.epoch_tags.push(tag);
        }
    }

    /// Counts an ask on the host's present link, which starts a new stream if the link is new.
    pub(crate) fn count_ask(&mut self, host: &Host, is_for_late_work: bool, now: Time) {
        self.is_for_late_work = is_for_late_work;
        if self.generation != host.generation {
            (self.generation, self.first_asked_at) = (host.generation, now);
            (self.asks, self.answered, self.drained, self.received, self.taken) = (0, 0, 0, 0, 0);
            self.allowed = INITIAL_ALLOWANCE;
        }
        self.asks += 1;
    }

    pub(crate) fn count_piece(&mut self, piece: &Digest) {
        self.answered = piece.asks;
        self.has_more = piece.more;
        if !piece.more {
            (self.drained, self.ever_drained) = (piece.asks, true);
            self.has_news &= self.drained != self.asks;
        }
        self.evicted |= piece.evicted && !self.is_stored;
        self.evicted_stored |= piece.evicted && self.is_stored;
        self.received += u64::from(piece.record_bytes);
    }
}

#[derive(Debug, Default)]
pub(crate) struct Walk {
    asked: Vec<Asked>,
    /// The hosts of the first of `asked`, and the places of the rest.
    first: Few,
    later: HashMap<HostIndex, u32>,
    /// The first crumbs that were followed, and their keys. Most crumbs are repeats, and these settle them cheaply.
    followed: SmallVec<[Crumb; USUAL]>,
    followed_keys: Few,
}

impl Walk {
    pub(crate) fn new(room: Vec<Asked>) -> Self {
        Self { asked: room, ..Self::default() }
    }

    pub(crate) fn take_room(&mut self) -> Vec<Asked> {
        std::mem::take(self).asked
    }

    fn place(&self, host: HostIndex) -> Option<usize> {
        self.first.position(host).or_else(|| self.later.get(&host).map(|&place| place as usize))
    }

    pub(crate) fn get(&self, host: HostIndex) -> Option<&Asked> {
        self.place(host).map(|place| &self.asked[place])
    }

    pub(crate) fn get_mut(&mut self, host: HostIndex) -> Option<&mut Asked> {
        self.place(host).map(|place| &mut self.asked[place])
    }

    pub(crate) fn entry(&mut self, host: HostIndex) -> &mut Asked {
        let place = self.place(host).unwrap_or_else(|| {
            if !self.first.push(host) {
                self.later.insert(host, self.asked.len() as u32);
            }
            self.asked.push(Asked { host, ..Asked::default() });
            self.asked.len() - 1
        });
        &mut self.asked[place]
    }

    pub(crate) fn has_followed(&self, crumb: Crumb) -> bool {
        self.followed_keys.position(crumb.host.0 as u32).is_some_and(|place| self.followed[place] == crumb)
    }

    pub(crate) fn note_followed(&mut self, host: HostIndex, crumb: Crumb) {
        self.entry(host).name_epoch(crumb.epoch_tag);
        if self.followed_keys.push(crumb.host.0 as u32) {
            self.followed.push(crumb);
        }
    }

    pub(crate) fn fetch_end(&self) {
        fetch_end(&self.asked);
    }

    pub(crate) fn len(&self) -> usize {
        self.asked.len()
    }

    pub(crate) fn iter(&self) -> std::slice::Iter<'_, Asked> {
        self.asked.iter()
    }

    pub(crate) fn iter_mut(&mut self) -> std::slice::IterMut<'_, Asked> {
        self.asked.iter_mut()
    }
}
