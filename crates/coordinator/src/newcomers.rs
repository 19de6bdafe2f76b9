//! The traces that were sealed without a silent host because it was not known to run the service that was called.
//!
//! Nothing can tell a coordinator that a silent host has started a service. Once the host says so, those traces are
//! collected again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use backtrail_model::TraceId;

use crate::evidence::ServiceId;
use crate::fleet::{Fleet, HostIndex};
use crate::returns::{GIVE_UP, Returns};
use crate::roll::ROUND_LIMIT;
use crate::time::{Time, millis};

/// Past this many, at 32 bytes each, the oldest are forgotten.
const MAX_PASSED_OVER: usize = 1 << 20;
/// A host that is back has named all its services after this long.
const SETTLED_IN: Time = millis(5000);

#[derive(Debug)]
struct Absence {
    /// Those that it was known to run.
    services: Arc<[ServiceId]>,
    since: Time,
    until: Time,
}

#[derive(Debug, Default)]
pub(crate) struct Newcomers {
    /// By the time of the seal.
    passed_over: VecDeque<(Time, ServiceId, TraceId)>,
    absences: BTreeMap<HostIndex, Absence>,
}

impl Newcomers {
    /// A trace is being sealed on the word of these services' hosts, while some other host has not answered.
    pub(crate) fn note(&mut self, trace: TraceId, services: &[ServiceId], now: Time) {
        for &service in services {
            if self.passed_over.len() == MAX_PASSED_OVER {
                self.passed_over.pop_front();
            }
            self.passed_over.push_back((now, service, trace));
        }
    }

    /// Hands over the traces that a host may have served under a service which it has only now named.
    pub(crate) fn review(&mut self, fleet: &Fleet, now: Time, returns: &mut Returns) {
        for (index, host) in fleet.indices().zip(&fleet.hosts) {
            // A host with no service is suspected of every one anyway.
            if host.is_silent(now) && !host.departed && !host.services.is_empty() {
                let since = host.quiet_since().unwrap_or(now) - ROUND_LIMIT;
                let absence = || Absence { services: Arc::clone(&host.services), since, until: now };
                self.absences.entry(index).or_insert_with(absence).until = now + ROUND_LIMIT;
            }
        }
        self.absences.retain(|&index, absence| {
            let host = &fleet[index];
            if !host.services.is_empty() && host.services != absence.services {
                let known = std::mem::replace(&mut absence.services, Arc::clone(&host.services));
                let first = self.passed_over.partition_point(|&(at, ..)| at < absence.since);
                let meanwhile = self.passed_over.range(first..).take_while(|&&(at, ..)| at <= absence.until);
                let is_new = |service| host.runs(service) && known.binary_search(&service).is_err();
                for &(.., trace) in meanwhile.filter(|&&(_, service, _)| is_new(service)) {
                    returns.remember(index, trace, false);
                }
            }
            now < absence.until + SETTLED_IN
        });
        let oldest = self.absences.values().map(|absence| absence.since).fold(now - SETTLED_IN, Time::min);
        let expired = self.passed_over.partition_point(|&(at, ..)| at < oldest.max(now - GIVE_UP));
        self.passed_over.drain(..expired);
    }
}
