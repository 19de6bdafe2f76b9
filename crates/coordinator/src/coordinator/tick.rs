//! What happens as time passes: collections advance, and the chores are done.

use std::time::Duration;

use crate::late;
use crate::part::Errand;
use crate::stats::Stats;
use crate::table::{part_of_ticket, part_of_trace};
use crate::time::{GRACE, Time, millis};

use super::Coordinator;

const STALL: Time = millis(500);
/// The period of the chores that look at every collection or host.
const CHORES_EVERY: Time = millis(100);
/// When more than half of at least this many linked hosts are silent at once, the delay is more likely here.
const CROWD: usize = 16;

impl Coordinator {
    /// Call it after each batch of input, and at least every [`MAX_TICK_INTERVAL`].
    pub fn tick(&mut self, now: Duration) {
        self.set_time(now);
        let now = self.common.now;
        if now - std::mem::replace(&mut self.ticked_at, now) > STALL {
            self.common.grace_until = now + GRACE;
        }
        self.links.stamp_pings(&mut self.common);
        self.common.fleet.refresh();
        if now >= self.chores_at {
            self.chores_at = now + CHORES_EVERY;
            self.do_chores();
        }
        let mut woken = Vec::new();
        self.common.rolls.tick(&mut self.common.fleet, now, &mut woken);
        for ticket in woken {
            self.parts[part_of_ticket(ticket)].input.errands.push(Errand::Wake(ticket));
        }
        self.take_turns(true);
        let common = &mut self.common;
        if common.stats.held_bytes < common.settings.memory {
            common.credit.give_back(&mut common.fleet, now);
        }
        self.report.tick(common, || self.merger.thresholds(now as u64 / 1000));
        self.links.flush(common, self.admission.is_shedding() || self.admission.pressure.is_strained());
    }

    fn do_chores(&mut self) {
        let now = self.common.now;
        let (load, Stats { complete, unverified, partial, .. }) = (self.common.load(), self.common.stats);
        let has_new_share =
            self.balance.tick(now, complete + unverified + partial, load, self.admission.pressure.is_strained());
        if self.admission.tick(now, load) || has_new_share {
            self.common.fleet.indices().for_each(|host| self.advertise(host));
        }
        let has_new_links = std::mem::take(&mut self.links.has_news);
        self.parts.iter_mut().for_each(|part| part.input.errands.push(Errand::Chores { has_new_links }));
        let linked = self.common.fleet.hosts.iter().filter(|host| host.link.is_some());
        let silent = linked.filter(|host| host.is_silent(now)).count();
        if self.links.len() >= CROWD && 2 * silent > self.links.len() {
            self.common.grace_until = now + GRACE;
        }
        self.late_window.adjust(self.common.stats.late_work, self.admission.pressure.round_trip());
        self.newcomers.review(&self.common.fleet, now, &mut self.returns);
        self.strangers.review(&mut self.common.fleet, self.common.settings.cluster_key, now);
        if late::may_begin(self.admission.is_shedding(), self.common.load(), &self.common.fleet) {
            let room = self.late_window.room(self.common.stats.late_work) as usize;
            for (host, trace) in self.returns.take(&self.common.fleet, now, room) {
                self.parts[part_of_trace(trace)].input.errands.push(Errand::Return { host, trace });
            }
        }
    }
}
