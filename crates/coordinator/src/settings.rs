//! What an operator can choose.

use std::str::FromStr;
use std::time::Duration;

use backtrail_model::conceal::is_alias;
use backtrail_model::service::answers_to;
use backtrail_model::tier::Identity;
use backtrail_model::{ClusterKey, Text};
use backtrail_proof::Sent;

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
    pub notes: Following,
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
            notes: Following::default(),
            merger: backtrail_rules::MergerConfig::default(),
            parts: 4,
            lends_parts: false,
            giant_facts: 10_000,
        }
    }
}

/// When hosts send this coordinator [notes](crate::notes). At 2,000 hosts they save four fifths of what it sends to them. They are
/// off because they miss a visit that has run for over 75 s, and because every storm at full size has collapsed with them. Turn
/// them on only to measure. See journal/notes-for-every-trace.md.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Following {
    /// While that costs less than naming each flagged trace to every host.
    Auto,
    Always,
    #[default]
    Never,
}

/// An operator's word that a service is reached only by calls that name it, or that dial this address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    pub service: Text,
    /// With no port, it stands for every port.
    pub address: Option<Text>,
}

impl Route {
    /// A call that says nothing of its receiver, or has a redacted name for it, may be on any route.
    pub(crate) fn may_carry(&self, call: &Sent) -> bool {
        let Some(target) = call.target.as_deref().filter(|to| !(to.service.is_empty() && to.dialled.is_empty())) else {
            return true;
        };
        let without_port = target.dialled.rsplit_once(':').map_or("", |(host, _)| host);
        let is_dialled =
            |address: &Text| [&*target.dialled, without_port].iter().any(|name| address.eq_ignore_ascii_case(name));
        [&target.service, &target.dialled].iter().any(|name| is_alias(name.as_bytes()))
            || answers_to(&target.service, &self.service)
            || answers_to(&self.service, &target.service)
            || self.address.as_ref().is_some_and(is_dialled)
    }
}

impl FromStr for Route {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (service, address) = text.split_once('=').map_or((text, None), |(service, to)| (service, Some(to.trim())));
        if service.trim().is_empty() || address == Some("") {
            return Err("give SERVICE or SERVICE=ADDRESS, as in billing=billing.internal:8080");
        }
        Ok(Self { service: service.trim().into(), address: address.map(Into::into) })
    }
}
