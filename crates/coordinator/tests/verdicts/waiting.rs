//! Runs the cases that use [`Rig::new`] a second time, with the default wait for a first export.
//!
//! They must give the same verdicts, apart from the wait itself. So each stretch of time is drawn out until a trace that only
//! waits has been sealed. Verdicts leave out the gap for a first export, and the revision that only lifts that gap.

use std::process::Command;

use backtrail_coordinator::Timer;
use backtrail_model::{Gap, GapReason, Seal};

use crate::rig::Rig;

const SWITCH: &str = "BACKTRAIL_VERDICTS_WAIT";

pub fn is_on() -> bool {
    std::env::var_os(SWITCH).is_some()
}

impl Rig {
    pub fn sit_out_wait(&mut self) {
        let is_waiting = |rig: &mut Self| {
            rig.core.progress(rig.trace).is_some_and(|it| match it.next_timer {
                Timer::FirstExport => true,
                Timer::Ping => it.open.iter().all(|gap| gap.reason != GapReason::Running),
                _ => it.state == "settling",
            })
        };
        if is_waiting(self) {
            while is_waiting(self) {
                // Asking for its progress judges the trace, which is dear for a large one.
                self.pass(200);
            }
            self.pass(100);
        }
    }

    pub fn shown_gaps<'a>(&self, seal: &'a Seal) -> impl Iterator<Item = &'a Gap> {
        seal.gaps.iter().filter(|gap| !(self.sits_out_waits && gap.awaits_export()))
    }

    pub fn only_ends_a_wait(&self, revision: usize) -> bool {
        let [.., (_, before), (_, seal)] = &self.revisions[..=revision] else { return false };
        let rest = |seal: &Seal| {
            let gaps = seal.gaps.iter().filter(|gap| !gap.awaits_export()).map(|gap| (gap.reason, gap.host.clone()));
            (seal.headline.spans, seal.triggers.len(), Vec::from_iter(gaps))
        };
        before.gaps.len() > seal.gaps.len() && rest(before) == rest(seal)
    }
}

#[test]
fn every_case_holds_with_the_default_wait_too() {
    let mut cases = Command::new(std::env::current_exe().unwrap());
    let output = cases
        .env(SWITCH, "1")
        .args(["--quiet", "--skip", "waiting::", "--skip", "exports::", "--skip", "lateness::"])
        .output()
        .unwrap();
    assert!(output.status.success(), "with {SWITCH}=1: {}", String::from_utf8_lossy(&output.stdout));
}
