//! The agent's side of [inquiries](backtrail_wire::inquiry).

use backtrail_wire::inquiry::{HostAnswer, HostQuestion};
use backtrail_wire::link::ToCoordinator;

use super::Agent;

impl Agent {
    pub(super) fn take_question(&mut self, link: usize, question: &HostQuestion) {
        match question {
            HostQuestion::Search(search) => self.begin_search(link, search),
            &HostQuestion::Rates { store_unix_ms, after } => {
                self.rates.set_clock(store_unix_ms, self.now.ms);
                self.close_interval_if_due();
                self.place_callees(true);
                self.own_up_to_unreported_time();
                let reports = self.rates.reports_after(after);
                if !reports.is_empty() {
                    self.answer(link, HostAnswer::Rates(reports));
                }
            }
        }
    }

    pub(super) fn advance_inquiries(&mut self) {
        self.close_interval_if_due();
        self.advance_searches();
    }

    pub(super) fn answer(&mut self, link: usize, answer: HostAnswer) {
        if self.links[link].up {
            self.links[link].out.push(ToCoordinator::Answer(Box::new(answer)));
        }
    }
}
