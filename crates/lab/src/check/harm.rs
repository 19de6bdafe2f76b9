//! What was done to the hosts, which decides the gaps that are true and the spans that may be lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::stalls::Stalls;
use crate::scenario::{Act, Who};
use crate::truth::NEVER;

/// How long after a host's return it may still be called unreachable, while its agent dials again.
pub const RECONNECT_MS: u32 = 10_000;
/// How long an application may take to find that its agent has a new pool, and to make a new ring.
pub const REATTACH_MS: u32 = 2_000;

/// The sum of what befell one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Harm {
    pub from_ms: u32,
    pub until_ms: u32,
    /// Its agent could not be reached.
    pub silent: bool,
    /// When the silence began, if the latest harm is one.
    pub silent_from_ms: u32,
    /// Its agent was slow, and may have answered too late.
    pub slow: bool,
    /// It was not in the roster.
    pub outside: bool,
    /// It has a stock SDK.
    pub stock: bool,
    /// Its application died, so its last facts may be missing too.
    pub application_died: bool,
    /// Its pool was lost, with its pending triggers.
    pub pool_lost: bool,
    /// Records were lost on the way to its pool.
    pub ring_lost: bool,
}

impl Harm {
    pub const NONE: Self = Self {
        from_ms: NEVER,
        until_ms: 0,
        silent: false,
        silent_from_ms: NEVER,
        slow: false,
        outside: false,
        stock: false,
        application_died: false,
        pool_lost: false,
        ring_lost: false,
    };
    pub const SILENT: Self = Self { silent: true, ..Self::NONE };

    pub fn is_gone(&self) -> bool {
        self.silent && self.until_ms == NEVER
    }

    /// The harm went on at some time between these two, or its agent may still have been dialling again.
    pub fn overlaps(&self, from_ms: u32, until_ms: u32) -> bool {
        self.from_ms <= until_ms && from_ms <= self.until_ms.saturating_add(RECONNECT_MS)
    }

    /// Its spans and triggers may never reach the store.
    pub fn loses_data(&self) -> bool {
        self.is_gone() || self.pool_lost || self.ring_lost
    }

    /// Likewise for what it recorded at this time. What comes after the harm is owed again.
    pub fn may_lose(&self, at_ms: u32) -> bool {
        self.loses_data() && at_ms <= self.until_ms.saturating_add(REATTACH_MS)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Circumstances {
    pub harms: BTreeMap<u32, Harm>,
    pub stalls: Stalls,
    /// The time in which the coordinators were pressed, so that any host's records could miss a seal.
    pub pressed_ms: Range<u32>,
    /// Pools are meant to evict flagged requests.
    pub evicts: bool,
    /// These have evicted nothing all the same.
    pub unfilled_pools: BTreeSet<u32>,
    /// Triggers may be refused.
    pub refuses: bool,
    /// Applications that die fire for their visits in flight.
    pub fires_on_crash: bool,
    /// The coordinators were told that every call is traced and direct.
    pub all_calls_direct: bool,
    /// Traces wait for the first export of a new stock SDK.
    pub export_wait: bool,
    /// The scenario has faults, or more load than there is room for.
    pub is_strained: bool,
    /// When on-call took a host out of the roster.
    pub host_removed_ms: Option<u32>,
    /// The store forgets traces after this long.
    pub retention_ms: Option<u32>,
    /// How far the clocks of the lab's machines may disagree.
    pub skew_ms: u32,
}

impl Circumstances {
    pub fn harm(&self, host: u32) -> Harm {
        self.harms.get(&host).copied().unwrap_or(Harm::NONE)
    }

    /// Every host can say at any time that it holds nothing more of a request.
    pub fn leaves_no_doubt(&self) -> bool {
        self.harms.is_empty() && !self.evicts
    }

    /// Notes what a step did to these hosts, between its start and its end.
    pub fn account(&mut self, act: Act, who: Who, hosts: Vec<u32>, from_ms: u32, until_ms: u32) {
        let harm = match act {
            Act::Kill if who == Who::Applications => Harm { application_died: true, ..Harm::NONE },
            Act::Leave | Act::Join => Harm { outside: true, ..Harm::NONE },
            Act::Kill | Act::Stop | Act::Pause | Act::CutOff => Harm::SILENT,
            Act::ShutDown => Harm { pool_lost: true, ..Harm::SILENT },
            Act::Slow | Act::Starve => Harm { slow: true, ..Harm::NONE },
            Act::Export => Harm { stock: true, ..Harm::NONE },
            Act::Wipe => Harm { pool_lost: true, ..Harm::NONE },
            Act::CorruptRings | Act::TruncateRings => Harm { ring_lost: true, ..Harm::NONE },
            Act::Start | Act::Resume | Act::Reconnect => {
                return hosts.into_iter().for_each(|host| self.mend(host, until_ms));
            }
            Act::RemoveHost => return self.host_removed_ms = Some(until_ms),
            _ => return,
        };
        for host in hosts {
            self.strike(host, from_ms, harm);
            if act == Act::Join {
                self.mend(host, until_ms);
            }
        }
    }

    /// Adds harm that begins at `from_ms` and lasts until [`Self::mend`].
    pub fn strike(&mut self, host: u32, from_ms: u32, new: Harm) {
        let harm = self.harms.entry(host).or_insert(Harm::NONE);
        *harm = Harm {
            from_ms: harm.from_ms.min(from_ms),
            until_ms: NEVER,
            silent: harm.silent || new.silent,
            silent_from_ms: match (new.silent, harm.until_ms) {
                (true, NEVER) => harm.silent_from_ms.min(from_ms),
                (true, _) => from_ms,
                (false, NEVER) => harm.silent_from_ms,
                (false, _) => NEVER,
            },
            slow: harm.slow || new.slow,
            outside: harm.outside || new.outside,
            stock: harm.stock || new.stock,
            application_died: harm.application_died || new.application_died,
            pool_lost: harm.pool_lost || new.pool_lost,
            ring_lost: harm.ring_lost || new.ring_lost,
        };
    }

    pub fn mend(&mut self, host: u32, at_ms: u32) {
        self.harms.entry(host).and_modify(|harm| harm.until_ms = at_ms);
    }

    /// How many hosts have lost a pool or records.
    pub fn lossy_hosts(&self) -> usize {
        self.harms.values().filter(|harm| harm.pool_lost || harm.ring_lost).count()
    }
}
