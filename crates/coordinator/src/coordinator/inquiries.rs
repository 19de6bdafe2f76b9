//! What [inquiries](backtrail_wire::inquiry) need of the core. It only passes their messages on, and the shell merges the answers.

use std::sync::Arc;
use std::time::Duration;

use backtrail_model::{HostId, OperationKey, Text};
use backtrail_wire::inquiry::{HostAnswer, HostQuestion, PoolSearch, UncountedService};
use backtrail_wire::link::ToAgent;

use super::Coordinator;
use crate::time::{Instant, Micros};

pub(crate) type AnswerSink = futures::channel::mpsc::UnboundedSender<(HostId, HostAnswer)>;

/// A host of the roster, with the time for which it owes rates, by the store's clock.
#[derive(Clone, Debug)]
pub(crate) struct Member {
    pub name: Text,
    /// When its first pool was made, if that is known.
    pub joined_unix_ms: Option<u64>,
    /// `None` while it may be serving requests.
    pub left_unix_ms: Option<u64>,
}

impl Coordinator {
    pub(crate) fn pass_answers_to(&mut self, sink: AnswerSink) {
        self.answers = Some(sink);
    }

    /// A host that has no link is not asked.
    pub(crate) fn ask_host(&mut self, host: HostId, question: Arc<HostQuestion>) {
        if let Some(index) = self.common.fleet.find(host) {
            self.common.fleet.send(index, ToAgent::Question(question));
        }
    }

    /// Dates the search, which was asked for `age` ago, by the host's clock. A host whose clock is not known yet is not asked.
    pub(crate) fn ask_to_search(&mut self, host: HostId, search: &PoolSearch, age: Duration) {
        let (clock, now) = (self.common.fleet.get(host).map(|host| host.clock), self.common.now);
        if let Some(asked_at_us @ 1..) = clock.map(|clock| clock.remote_us(now - Micros::from(age), now)) {
            let search = PoolSearch { asked_at_ms: Some(asked_at_us / 1000), ..search.clone() };
            self.ask_host(host, HostQuestion::Search(search).into());
        }
    }

    /// With the hosts that have lately left, once the store's roster has been read.
    pub(crate) fn members(&self) -> Option<Vec<(HostId, Member)>> {
        let (fleet, now) = (&self.common.fleet, self.common.now);
        let unix_ms = |time: Instant| self.common.store_clock.remote_us(time, now) / 1000;
        let members = fleet.iter().filter(|(_, host)| !host.info.name.is_empty()).map(|(_, host)| {
            let left_unix_ms = host.departure.as_ref().filter(|_| !host.may_return()).map(|it| unix_ms(it.at));
            let joined_unix_ms = host.first_pool_made_at(now).map(unix_ms);
            (host.id, Member { name: host.info.name.clone(), joined_unix_ms, left_unix_ms })
        });
        fleet.has_roster().then(|| members.collect())
    }

    /// The hosts that may be serving requests, once the store's roster has been read.
    pub(crate) fn roster(&self) -> Option<Vec<(HostId, Text)>> {
        let serving = self.common.fleet.iter().filter(|(_, host)| host.may_return() && !host.info.name.is_empty());
        self.common.fleet.has_roster().then(|| serving.map(|(_, host)| (host.id, host.info.name.clone())).collect())
    }

    pub(crate) fn uncounted_services(&mut self, clear: Option<&Text>) -> Option<Vec<UncountedService>> {
        self.common.fleet.uncounted_services(clear)
    }

    pub(crate) fn store_unix_ms(&self) -> Option<u64> {
        Some(self.common.store_clock.remote_us(self.common.now, self.common.now) / 1000).filter(|&unix_ms| unix_ms > 0)
    }

    /// The names that stored traces have shown.
    pub(crate) fn operation_names(&mut self) -> Vec<((Text, OperationKey), Text)> {
        self.merger.names().map(|(service, key, name)| ((service.clone(), key), name.clone())).collect()
    }
}
