//! Which service calls each service. A parent that a trace lacks is otherwise taken for one outside the fleet.

use backtrail_model::Text;
use backtrail_model::open_calls::OpenCall;
use backtrail_proof::Mark;

use super::table::Entry;
use super::{Survey, bounded, hash};

/// A service that more others call may have been called from any host.
const MOST_CALLERS: usize = 16;

/// The services that have been seen to call one service. An empty name stands for those that are not known.
#[derive(Debug, Default)]
pub(super) struct Callers(Vec<Text>);

impl Entry for Callers {
    fn has_receivers(&self) -> bool {
        true
    }

    fn forgotten() -> Self {
        Self(vec![Text::default()])
    }
}

impl super::Routes {
    pub(super) fn learn_caller(&self, service: &str, caller: &str) {
        self.callers.update(hash(0, service), true, |Callers(known)| {
            let caller = if known.len() < MOST_CALLERS { caller } else { "" };
            if !known.iter().any(|it| it == caller) {
                known.push(caller.into());
            }
        });
    }

    /// Until this coordinator has seen a caller of the service for itself, any host may have had one.
    pub(super) fn learn_of_unknown_caller(&self, service: &str) {
        self.callers.update(hash(0, service), true, |_| ());
    }
}

impl Survey<'_> {
    /// Lists the call that led to each stock span whose parent is missing, if its service has been called from inside.
    pub(super) fn add_missing_callers(&mut self) {
        let facts = self.trace.facts;
        if facts.loose().next().is_none() {
            return;
        }
        let mut spans = Vec::from_iter(facts.marks.iter().map(|mark| mark.span));
        spans.extend(facts.calls.iter().filter_map(|call| Some(call.sent.as_ref()?.span)));
        spans.sort_unstable();
        let is_orphan = |mark: &&Mark| mark.parent_span != 0 && spans.binary_search(&mark.parent_span).is_err();
        for orphan in facts.loose().filter(is_orphan).take(super::MOST_LISTED) {
            let service = self.service_at((orphan.visit.host, orphan.parent_span));
            let Some(callers) = self.known.callers.update(hash(0, service), false, |it| it.0.clone()) else { continue };
            let call = OpenCall { span: orphan.parent_span, may_reach_stock_sdk: true, ..OpenCall::default() };
            let call = OpenCall { may_reach_any_host: callers.is_empty(), ..call };
            let mut call = callers.iter().fold(call, |call, caller| self.leading_to(caller.clone(), call));
            if callers.len() > 1 || call.callee.is_empty() {
                call.callee = Text::const_new("its caller");
            }
            self.open.push(bounded(call));
        }
    }
}
