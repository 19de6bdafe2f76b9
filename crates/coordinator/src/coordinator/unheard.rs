//! The hosts that may hold a trigger which this coordinator could not be offered. A reader who is told that no trigger is known
//! for a trace is told of them too. The store itself takes 15 s to call a host silent.

use std::cmp::Reverse;

use backtrail_wire::link::HEARTBEAT_MS;
use backtrail_wire::store::Unheard;

use crate::fleet::Host;
use crate::ids::HostIndex;
use crate::time::{Instant, LONG_AGO, Micros, SILENCE, millis};
use crate::trace::Common;

/// A host that has sent nothing for this long has missed a heartbeat.
const LONGEST_PAUSE: Micros = millis(2 * HEARTBEAT_MS);
/// A host that is heard again offers its triggers only once it has heard this coordinator too, and has read its rings.
const CATCHING_UP: Micros = SILENCE;

#[derive(Clone, Copy, Debug)]
struct LastRead {
    at: Instant,
    /// When its last silence began and ended.
    silence: (Instant, Instant),
}

/// By the host's index.
#[derive(Debug, Default)]
pub(super) struct LastReads(Vec<Option<LastRead>>);

impl LastReads {
    pub(super) fn note_read(&mut self, host: HostIndex, now: Instant) {
        self.0.resize(self.0.len().max(host as usize + 1), None);
        let since = self.unheard_since(host, now);
        let last = self.0[host as usize].get_or_insert(LastRead { at: now, silence: (LONG_AGO, LONG_AGO) });
        if let Some(since) = since.filter(|_| now - last.at > LONGEST_PAUSE) {
            last.silence = (since, now);
        }
        last.at = now;
    }

    fn unheard_since(&self, host: HostIndex, now: Instant) -> Option<Instant> {
        match self.0.get(host as usize).copied().flatten() {
            None => Some(LONG_AGO),
            Some(LastRead { silence: (began_at, ended_at), .. }) if now < ended_at + CATCHING_UP => Some(began_at),
            Some(LastRead { at, .. }) => (now - at > LONGEST_PAUSE).then_some(at),
        }
    }

    pub(super) fn unheard(&self, Common { fleet, store_clock, now, .. }: &Common) -> Unheard {
        let present = fleet.iter().filter(|(_, host)| host.departure.is_none());
        let mut hosts =
            Vec::from_iter(present.filter_map(|(index, host)| Some((self.unheard_since(index, *now)?, host))));
        hosts.sort_by_key(|&(since, _)| Reverse(since));
        // A trigger from just before the silence may have been in its ring still.
        let name = |&(since, host): &(Instant, &Host)| {
            let unix_ms = store_clock.remote_us(since - SILENCE - host.export_delay(), *now) / 1000;
            (host.info.name.clone(), (unix_ms > 0).then_some(unix_ms))
        };
        Unheard { latest: hosts.iter().take(Unheard::MOST_NAMED).map(name).collect(), count: hosts.len() }
    }
}
