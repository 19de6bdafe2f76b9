//! What a closing roll call adds to the one that named a trace.
//!
//! A host that answered the first has vouched for the time before it, so only its later losses count. A host that was
//! outside the roster then has a new pool, and vouches for an older request only if it knows that it has lost no pool since.

use backtrail_model::{Doubt, HostId};

use crate::Instant;
use crate::roll_call::{RollCall, Since};

/// Two roll calls of one coordinator, between which it learnt nothing that a verdict on the trace needed.
#[derive(Clone, Copy, Debug)]
pub struct Closing<'a> {
    pub named: &'a RollCall,
    pub last: &'a RollCall,
}

/// When a request began, as far as that decides which hosts are too young to vouch for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Start {
    /// A host whose first known pool is no older may have lost an earlier pool that served the request.
    pub by: Instant,
    /// A [newcomer](Closing::newcomer_vouches_after) has to vouch for the time from this moment on.
    pub earliest: Instant,
}

impl Start {
    /// The hosts that have answered the roll call, and are too young. `closing` may clear newcomers.
    pub(crate) fn young_hosts<'a>(
        self,
        roll: &'a RollCall,
        closing: Option<Closing<'a>>,
    ) -> impl Iterator<Item = HostId> + use<'a> {
        let vouches =
            move |host| closing.and_then(|it| it.newcomer_vouches_after(host)).is_some_and(|at| at < self.earliest);
        roll.first_pools_since(self.by).filter(move |&host| !vouches(host))
    }
}

impl Closing<'_> {
    /// The losses that the last roll call tells of and the first could not. `lacks_a_part` says that the trace's entry, a
    /// caller or a receiver is missing, which a host that has only just joined may have had.
    pub fn losses(self, since: Since, lacks_a_part: bool) -> impl Iterator<Item = (HostId, Doubt)> {
        let Self { named, last } = self;
        let hosts = last.changed_since(named.asked_at()).chain(named.awaited());
        hosts.filter_map(move |host| Some((host, last.answer(host)?))).flat_map(move |(host, answer)| {
            let earlier = named.answer(host);
            let is_unbroken = answer.unbroken_since.is_some_and(|at| at < since.lost);
            let mut since = since;
            if earlier.is_some_and(|earlier| earlier.vanished_at.is_none()) {
                since.lost = since.lost.max(named.asked_at());
                since.forgot = since.forgot.max(if answer.has_nothing_new { Instant::MAX } else { named.asked_at() });
            }
            let has_rejoined =
                earlier.is_some_and(|it| it.has_said_goodbye && answer.former_epoch_tags.last() == Some(&it.epoch_tag));
            let counts =
                move |&doubt: &Doubt| doubt != Doubt::Crashed || !(has_rejoined && is_unbroken) || lacks_a_part;
            answer.losses(since).filter(counts).map(move |doubt| (host, doubt))
        })
    }

    /// If the host was outside the roster at the first roll call, and no earlier pool of it is known: it vouches only for the
    /// requests that began after this moment.
    pub fn newcomer_vouches_after(self, host: HostId) -> Option<Instant> {
        let answer =
            self.last.answer(host).filter(|_| self.named.answer(host).is_none() && !self.named.awaits(host))?;
        Some(answer.first_pool_at?.min(answer.unbroken_since.unwrap_or(Instant::MAX)))
    }

    /// The latest such moment of any host.
    pub fn newcomers_vouch_after(self) -> Option<Instant> {
        self.last.changed_since(self.named.asked_at()).filter_map(|host| self.newcomer_vouches_after(host)).max()
    }

    /// Whether the last roll call changes no verdict that rests on the first, of a trace that lacks no part and for which
    /// [newcomers vouch](Self::newcomers_vouch_after).
    pub fn is_quiet(self) -> bool {
        self.last.awaited().eq(self.named.awaited())
            && self.last.stock_hosts().eq(self.named.stock_hosts())
            && self.losses(Since::EVER, false).next().is_none()
    }
}
