//! What an operator can choose.

use std::time::Duration;

use backtrail_model::ClusterKey;
use backtrail_model::tier::Identity;

use crate::Route;

#[derive(Clone, Debug)]
pub struct Settings {
    pub identity: Identity,
    pub cluster_key: ClusterKey,
    /// Drawn at random for each process. It names this coordinator's attempts.
    pub sealer: u64,
    /// The memory that spans may take. Past this, traces wait pinned on their hosts.
    pub memory: u64,
    /// Traces being collected or waiting their turn; about 3 kB each, apart from their spans.
    pub max_traces: usize,
    /// How long each trace waits, in case a stock SDK that has never exported holds a span of it. Less than the default is
    /// the operator's word that every stock SDK exports sooner, and zero that there is none.
    pub export_delay: Duration,
    pub routes: Vec<Route>,
    /// Seals a trace whose recorded calls all got direct replies without a roll call. That saves 5 bytes to every host for
    /// each such trace, and keeps it `complete` beside a dead host or a stock SDK. It is off because a call that no SDK saw,
    /// or a mirror that adds no header, then leaves a `complete` trace short of a visit. Turn it on only where neither can
    /// happen. See journal/bugs/direct-replies-skipped-the-roll-call.md.
    pub all_calls_direct: bool,
    pub merger: backtrail_rules::MergerConfig,
    /// How many parts share the traces: from 1 to 16.
    pub parts: usize,
    /// Parts take their turns as [`Job`](crate::Job)s that the caller runs, and not within a tick.
    pub lends_parts: bool,
    /// A trace with this many visits and calls is judged in a [`Job`](crate::Job) of its own.
    pub giant_facts: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            identity: Identity::default(),
            cluster_key: ClusterKey::default(),
            sealer: 0,
            memory: 2 << 30,
            max_traces: 500_000,
            export_delay: Duration::from_secs(6),
            routes: Vec::new(),
            all_calls_direct: false,
            merger: backtrail_rules::MergerConfig::default(),
            parts: 4,
            lends_parts: false,
            giant_facts: 10_000,
        }
    }
}
