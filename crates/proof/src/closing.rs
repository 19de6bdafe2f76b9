//! What a closing roll call adds to the one that named a trace.
//!
//! A host that answered the first has vouched for the time before it, so only its later losses count. A host that was
//! outside the roster then would have cast no doubt on a seal made at once, and waiting must not make the verdict worse.

use backtrail_model::{Doubt, HostId};

use crate::Instant;
use crate::roll_call::{RollCall, Since};

/// Two roll calls of one coordinator, between which it learnt nothing that a verdict on the trace needed.
#[derive(Clone, Copy, Debug)]
pub struct Closing<'a> {
    pub named: &'a RollCall,
    pub last: &'a RollCall,
}

impl Closing<'_> {
    /// The losses that the last roll call tells of and the first could not. `lacks_a_part` says that the trace's entry, a
    /// caller or a receiver is missing, which a host that has only just joined may have had.
    pub fn losses(self, since: Since, lacks_a_part: bool) -> impl Iterator<Item = (HostId, Doubt)> {
        let Self { named, last } = self;
        let hosts = last.changed_since(named.asked_at()).chain(named.awaited());
        hosts.filter_map(move |host| Some((host, last.answer(host)?))).flat_map(move |(host, answer)| {
            let earlier = named.answer(host);
            let mut since = since;
            if earlier.is_some_and(|earlier| earlier.vanished_at.is_none()) {
                since.lost = since.lost.max(named.asked_at());
                since.forgot = since.forgot.max(if answer.has_nothing_new { Instant::MAX } else { named.asked_at() });
            }
            let has_rejoined =
                earlier.is_some_and(|it| it.has_said_goodbye && answer.former_epoch_tags.last() == Some(&it.epoch_tag));
            let counts = move |&doubt: &Doubt| doubt != Doubt::Crashed || !has_rejoined || lacks_a_part;
            answer.losses(since).filter(counts).map(move |doubt| (host, doubt))
        })
    }

    /// Whether the host was outside the roster at the first roll call.
    pub fn is_newcomer(self, host: HostId) -> bool {
        self.named.answer(host).is_none() && !self.named.awaits(host)
    }

    /// Whether the last roll call changes no verdict that rests on the first, of a trace that lacks no part.
    pub fn is_quiet(self) -> bool {
        self.last.awaited().eq(self.named.awaited())
            && self.last.stock_hosts().eq(self.named.stock_hosts())
            && self.losses(Since::EVER, false).next().is_none()
    }
}
