//! The hosts: what each truly holds and has lost, and what it says when it is asked.

use backtrail_proof::Instant;

use crate::Bug;
use crate::request::{Op, Records, Request, moment};

/// The part of a host's state that its answer to a roll call reports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Losses {
    pub epoch: u8,
    pub pool_lost_at: Option<u8>,
    pub dropped_at: Option<u8>,
    pub forgot_at: Option<u8>,
    pub vanished_at: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Piece {
    pub records: Records,
    pub epoch: u8,
    pub stream: u8,
    pub has_more: bool,
    pub has_evicted: bool,
    pub began_at: Option<Instant>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Host {
    pub held: Records,
    /// Those that it remembers evicting, and does not know to be stored.
    pub evicted: Records,
    /// On the present stream.
    pub sent: Records,
    has_told_eviction: bool,
    stream: u8,
    /// It has claimed or sent records. A pin may lose records, but never forgets that it has.
    pub is_pinned: bool,
    /// It has been told that a revision has all that it recorded.
    is_stored: bool,
    pub losses: Losses,
    /// It has answered the roll call that named the trace, on its present link.
    pub is_covered: bool,
    /// A record has come since then.
    pub has_alert: bool,
}

impl Host {
    pub fn write(&mut self, records: Records) {
        self.held |= records;
        self.is_stored &= records == 0;
        self.has_alert |= self.is_covered && records != 0;
    }

    /// The applications go on, and write to the new pool.
    pub fn lose_pool(&mut self, now: u8) {
        let losses = Losses { epoch: self.losses.epoch + 1, pool_lost_at: Some(now), ..Losses::default() };
        *self = Self { stream: self.stream + 1, losses, ..Self::default() };
    }

    pub fn vanish(&mut self, now: u8) {
        *self = Self { losses: Losses { vanished_at: Some(now), ..self.losses }, ..Self::default() };
    }

    pub fn evict(&mut self, records: Records) {
        self.held &= !records;
        self.evicted |= if self.is_stored { 0 } else { records };
    }

    pub fn forget(&mut self, request: &Request) {
        let newest = request.list(std::mem::take(&mut self.evicted)).last();
        self.losses.forgot_at = newest.map(|record| moment(record.step).0 as u8);
    }

    /// The next piece starts again from the first record.
    pub fn reconnect(&mut self, bug: Option<Bug>) {
        (self.sent, self.has_told_eviction) = (0, false);
        (self.is_covered, self.has_alert) = (self.is_covered && bug == Some(Bug::NewLinkStaysCovered), false);
        self.stream += u8::from(bug != Some(Bug::RepeatKeepsItsStream));
    }

    pub fn unsent(&self) -> Records {
        self.held & !self.sent
    }

    pub fn has_news(&self) -> bool {
        !self.is_stored && (self.unsent() != 0 || (self.evicted != 0 && !self.has_told_eviction))
    }

    pub fn send(&mut self, records: Records, request: &Request) -> Piece {
        self.sent |= records;
        (self.is_pinned, self.has_told_eviction) = (true, self.evicted != 0);
        let began = request.list(self.held | self.evicted).map(|record| match record.op {
            Op::Export(_) => request.first(record.visit).step,
            _ => record.step,
        });
        Piece {
            records,
            epoch: self.losses.epoch,
            stream: self.stream,
            has_more: self.unsent() != 0,
            has_evicted: self.evicted != 0,
            began_at: began.min().map(moment),
        }
    }

    /// A revision has been stored. A host that does not hear so offers its records again.
    pub fn release(&mut self, is_heard: bool) {
        if is_heard && self.is_pinned && !self.has_news() {
            (self.is_stored, self.is_pinned, self.evicted) = (true, false, 0);
        }
        (self.sent, self.has_told_eviction, self.stream) = (0, false, 0);
    }
}
