//! What [inquiries](backtrail_wire::inquiry) need of the core. It only passes their messages on, and the shell merges the answers.

use std::sync::Arc;

use backtrail_model::{HostId, OperationKey, Text};
use backtrail_wire::inquiry::{HostAnswer, HostQuestion};
use backtrail_wire::link::ToAgent;

use super::Coordinator;

pub(crate) type AnswerSink = futures::channel::mpsc::UnboundedSender<(HostId, HostAnswer)>;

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

    /// The hosts that may be serving requests, once the store's roster has been read.
    pub(crate) fn roster(&self) -> Option<Vec<(HostId, Text)>> {
        let serving = self.common.fleet.iter().filter(|(_, host)| host.may_return() && !host.info.name.is_empty());
        self.common.fleet.has_roster().then(|| serving.map(|(_, host)| (host.id, host.info.name.clone())).collect())
    }

    pub(crate) fn store_unix_ms(&self) -> Option<u64> {
        Some(self.common.store_clock.remote_us(self.common.now, self.common.now) / 1000).filter(|&unix_ms| unix_ms > 0)
    }

    /// The names that stored traces have shown.
    pub(crate) fn operation_names(&mut self) -> Vec<((Text, OperationKey), Text)> {
        self.merger.names().map(|(service, key, name)| ((service.clone(), key), name.clone())).collect()
    }
}
