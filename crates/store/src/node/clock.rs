//! A node's wall clock, and how the node gathers the others' to find an [`Agreement`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use backtrail_node::throttled;

use super::Context;
use crate::agreement::{Agreement, Dissent, Opinion, micros};
use crate::view::Seen;

/// A node's last reading counts for this long, carried forward on this node's steady clock, so that a late status does
/// not hold up writes.
const READING_LIFE: Duration = Duration::from_secs(10);

/// The system's clock. Tests run several nodes in one process, and set one of them wrong through a clone of this.
#[derive(Clone, Debug, Default)]
pub struct WallClock {
    error_s: Arc<AtomicI64>,
}

impl WallClock {
    pub fn set_error(&self, seconds: i64) {
        self.error_s.store(seconds, Relaxed);
    }

    pub(crate) fn unix_us(&self) -> u64 {
        crate::unix_us().saturating_add_signed(self.error_s.load(Relaxed).saturating_mul(1_000_000))
    }
}

/// The opinion of each member that was heard from lately, by address, and what they agree on.
pub struct Poll {
    pub opinions: BTreeMap<String, Opinion>,
    pub agreement: Agreement,
}

impl Poll {
    pub fn dissent(&self, address: &str) -> Option<Dissent> {
        self.opinions.get(address).map(|opinion| self.agreement.dissent(opinion))
    }
}

fn opinion(seen: &Seen) -> Option<Opinion> {
    let status = seen.status.as_ref()?;
    let (least, most) = (seen.answered.elapsed(), seen.asked.elapsed());
    (least < READING_LIFE).then(|| Opinion {
        earliest_us: status.unix_us.saturating_add(micros(least)),
        latest_us: status.unix_us.saturating_add(micros(most.max(least))),
        retention: status.retention,
    })
}

impl Context {
    pub fn poll_clocks(&self) -> Poll {
        let layout = self.view.layout();
        let others = layout.iter().flat_map(|layout| layout.members.keys()).filter(|other| **other != self.address);
        let heard = |address: &String| Some((address.clone(), opinion(&self.view.peer(address).seen())?));
        let mut opinions: BTreeMap<String, Opinion> = others.filter_map(heard).collect();
        let own_us = self.wall_clock.unix_us();
        let own = Opinion { earliest_us: own_us, latest_us: own_us, retention: self.retention };
        let all: Vec<Opinion> = [own].into_iter().chain(opinions.values().copied()).collect();
        let agreement = Agreement::of(&all, || self.expected_us());
        if agreement.is_confirmed {
            *self.confirmed_time.lock() = Some((agreement.unix_us, Instant::now()));
        }
        opinions.insert(self.address.clone(), own);
        Poll { opinions, agreement }
    }

    /// The cluster's time. Whatever compares with the date of a log entry uses this.
    pub fn now_us(&self) -> u64 {
        self.poll_clocks().agreement.unix_us
    }

    /// The last confirmed time plus the time since, or after a restart the date of the newest entry.
    fn expected_us(&self) -> Option<u64> {
        let carried = self.confirmed_time.lock().map(|(unix_us, at)| unix_us.saturating_add(micros(at.elapsed())));
        carried.or_else(|| self.replicas().iter().filter_map(|replica| replica.log.newest_unix_us()).max())
    }

    /// Shows in metrics and in the log where this node differs from the others.
    pub(super) fn report_dissent(&self) {
        let poll = self.poll_clocks();
        let dissent = poll.dissent(&self.address).expect("a poll has this node's own opinion");
        let offset_s = dissent.clock_offset_us as f64 / 1e6;
        self.metrics.clock_offset.set(offset_s);
        for (subject, disagrees) in dissent.subjects() {
            self.metrics.disagrees.with_label_values(&[subject]).set(disagrees.into());
        }
        if dissent.is_clock_wrong {
            throttled!(warn, offset_s, "this node's clock differs from the other store nodes', and is not used");
        }
        if dissent.is_retention_wrong {
            let (own, agreed) = (self.retention, poll.agreement.retention);
            throttled!(
                warn,
                ?own,
                ?agreed,
                "this node's --retention differs from the other store nodes', and is not used"
            );
        }
    }
}
