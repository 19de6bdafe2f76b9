//! A node's wall clock, and how the node gathers the others' to find an [`Agreement`].

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use backtrail_node::throttled;
use backtrail_wire::store::HostsClock;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::Context;
use super::retention::least_retention;
use crate::agreement::{Agreement, Dissent, Opinion, micros};
use crate::beat::{self, BEAT};
use crate::blocking;
use crate::disk::small;
use crate::past::Past;
use crate::view::Seen;

/// A node's last reading counts for this long, carried forward on this node's steady clock, so that a late status does
/// not hold up writes.
const READING_LIFE: Duration = Duration::from_secs(10);
/// The same for the hosts' clocks. It outlasts a restart of the coordinators, which would otherwise make the time jump twice.
const HOSTS_READING_LIFE: Duration = Duration::from_secs(60);
const TIME_FILE: &str = "time";
/// After a reboot, up to this much of the time before it does not count toward the retention.
const SAVE_INTERVAL: Duration = Duration::from_secs(30);

/// The system's clock. Tests run several nodes in one process, and set one of them wrong through a clone of this.
#[derive(Clone, Debug, Default)]
pub struct WallClock {
    error_s: Arc<AtomicI64>,
    skipped_s: Arc<AtomicI64>,
}

impl WallClock {
    pub fn set_error(&self, seconds: i64) {
        self.error_s.store(seconds, Relaxed);
    }

    /// Has the node find that so much more time has really passed.
    pub fn set_skipped(&self, seconds: i64) {
        self.skipped_s.store(seconds, Relaxed);
    }

    pub(crate) fn unix_us(&self) -> u64 {
        let ahead_s = self.error_s.load(Relaxed).saturating_add(self.skipped_s.load(Relaxed));
        crate::unix_us().saturating_add_signed(ahead_s.saturating_mul(1_000_000))
    }

    /// The time since the machine booted, which nothing can set.
    pub(crate) fn steady_us(&self) -> i64 {
        let now = clock_gettime(ClockId::Boottime);
        (now.tv_sec + self.skipped_s.load(Relaxed)) * 1_000_000 + now.tv_nsec / 1000
    }
}

/// Empty if the kernel does not give it.
pub fn boot_id() -> String {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// What a node keeps of the agreed time, also across restarts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TimeMemory {
    /// The boot that the steady times count from, and the steady time at which this was saved.
    boot_id: String,
    saved_us: i64,
    past: Past,
    /// The last confirmed time less the steady time, if that was during this boot.
    confirmed_offset_us: Option<i64>,
    /// The nodes whose clocks were wrong when they were last compared with a confirmed time.
    wrong_clocks: BTreeSet<String>,
    /// The last look at the other nodes' pasts, by both of this process's clocks.
    #[serde(skip)]
    looked: Option<(Instant, i64)>,
    /// When the machine was last found to have slept. The age of a status from before then is unknown.
    #[serde(skip)]
    woke: Option<Instant>,
    /// By process, what each coordinator last said of its hosts' clocks, and when.
    #[serde(skip)]
    hosts_clocks: BTreeMap<u64, (HostsClock, Instant)>,
}

impl TimeMemory {
    /// Nothing tells for how long a machine was off, so the time across a reboot counts as none.
    pub fn load(data_dir: &Path, clock: &WallClock) -> Self {
        let boot_id = boot_id();
        let saved: Self = small::load(&data_dir.join(TIME_FILE)).ok().flatten().unwrap_or_default();
        let now_us = clock.steady_us();
        if !boot_id.is_empty() && saved.boot_id == boot_id && saved.saved_us <= now_us {
            return saved;
        }
        Self { boot_id, past: saved.past.rebooted(now_us - saved.saved_us), confirmed_offset_us: None, ..saved }
    }

    /// The past in a copy of a data folder, with its steady times counted from when it was saved.
    pub fn past_when_saved(data_dir: &Path) -> Past {
        let saved: Self = small::load(&data_dir.join(TIME_FILE)).ok().flatten().unwrap_or_default();
        saved.past.shifted(-saved.saved_us)
    }
}

/// The opinion of each member that was heard from lately, by address, and what those that stay agree on.
pub struct Poll {
    pub opinions: BTreeMap<String, Opinion>,
    pub agreement: Agreement,
    steady_us: i64,
}

impl Poll {
    pub fn dissent(&self, address: &str) -> Option<Dissent> {
        self.opinions.get(address).map(|opinion| self.agreement.dissent(opinion))
    }
}

fn opinion(seen: &Seen, inherited_retention: Duration) -> Option<Opinion> {
    let status = seen.status.as_ref()?;
    let (least, most) = (seen.answered.elapsed(), seen.asked.elapsed());
    (least < READING_LIFE).then(|| Opinion {
        earliest_us: status.unix_us.saturating_add(micros(least)),
        latest_us: status.unix_us.saturating_add(micros(most.max(least))),
        retention: status.given_retention.unwrap_or(status.retention.max(inherited_retention)),
    })
}

impl Context {
    pub fn poll_clocks(&self) -> Poll {
        let layout = self.view.layout();
        let others = layout.iter().flat_map(|layout| layout.members.keys()).filter(|other| **other != self.address);
        let inherited = self.inherited_retention();
        let heard = |address: &String| Some((address.clone(), opinion(&self.view.peer(address).seen(), inherited)?));
        let mut opinions: BTreeMap<String, Opinion> = others.filter_map(heard).collect();
        let (own_us, steady_us) = (self.wall_clock.unix_us(), self.wall_clock.steady_us());
        let own =
            Opinion { earliest_us: own_us, latest_us: own_us, retention: self.given_retention.unwrap_or(inherited) };
        let staying = opinions.iter().filter(|(node, _)| layout.as_ref().is_some_and(|it| !it.is_leaving(node)));
        let all: Vec<Opinion> = [own].into_iter().chain(staying.map(|(_, opinion)| *opinion)).collect();
        opinions.insert(self.address.clone(), own);
        let agreement = Agreement::of(&all, || self.expected_us(&opinions, steady_us));
        let agreement = self.hosts_clock().map_or(agreement, |hosts| agreement.heeding(hosts, &all));
        let least = layout.and_then(|layout| least_retention(&layout, &opinions, agreement.retention));
        let agreement = agreement.keeping(least.unwrap_or_default());
        if agreement.is_confirmed {
            let memory = &mut *self.time.lock();
            memory.confirmed_offset_us = Some(agreement.unix_us as i64 - steady_us);
            for (address, opinion) in &opinions {
                _ = match agreement.dissent(opinion).is_clock_wrong {
                    true => memory.wrong_clocks.insert(address.clone()),
                    false => memory.wrong_clocks.remove(address),
                };
            }
        }
        Poll { opinions, agreement, steady_us }
    }

    pub(super) fn note_hosts_clock(&self, coordinator: u64, clock: HostsClock) {
        let all = &mut self.time.lock().hosts_clocks;
        all.retain(|_, (_, told)| told.elapsed() < HOSTS_READING_LIFE);
        all.insert(coordinator, (clock, Instant::now()));
    }

    /// By the coordinator that has the most hosts behind it.
    fn hosts_clock(&self) -> Option<HostsClock> {
        let memory = self.time.lock();
        let recent = memory.hosts_clocks.values().filter(|(_, told)| told.elapsed() < HOSTS_READING_LIFE);
        recent.max_by_key(|(clock, told)| (clock.hosts, *told)).map(|(clock, told)| clock.later_by(told.elapsed()))
    }

    /// The agreement of a poll that reached a quorum, by which entries are dated and expire. However the clocks have
    /// jumped, it lets nothing expire until its retention has really passed.
    pub fn act_on(&self, poll: &Poll) -> Agreement {
        let Poll { agreement, steady_us, .. } = *poll;
        if self.time.lock().past.is_behind(steady_us) {
            self.learn_past(agreement.retention);
        }
        let past = &mut self.time.lock().past;
        past.observe(steady_us, agreement.unix_us, agreement.retention);
        let earliest_us = past.earliest_within(steady_us, agreement.retention).unwrap_or(0);
        Agreement { expired_before_us: agreement.expired_before_us.min(earliest_us), ..agreement }
    }

    /// As [`Agreement::expired_before_us`], for a retention that is no longer than the agreed one.
    pub(super) fn expired_before_us(&self, agreement: Agreement, retention: Duration) -> u64 {
        let by_clock =
            agreement.expired_before_us.saturating_add(micros(agreement.retention.saturating_sub(retention)));
        by_clock.min(self.time.lock().past.earliest_within(self.wall_clock.steady_us(), retention).unwrap_or(0))
    }

    /// For this node's status.
    pub fn past(&self) -> Past {
        self.time.lock().past.shifted(-self.wall_clock.steady_us())
    }

    /// Takes and saves a backup's past. The time since the backup counts as none, like that of a machine that was off.
    pub(super) fn inherit_past(&self, past: &Past) -> std::io::Result<()> {
        let saved_us = self.wall_clock.steady_us();
        self.time.lock().past = past.rebooted(saved_us);
        let memory = TimeMemory { saved_us, ..self.time.lock().clone() };
        small::save(&self.data_dir.join(TIME_FILE), &memory)
    }

    fn learn_past(&self, retention: Duration) {
        let own = self.view.layout().map(|layout| layout.cluster);
        let is_own = |seen: &Seen| {
            seen.status.as_ref().and_then(|it| own.zip(it.cluster)).is_some_and(|(own, its)| own.matches(its))
        };
        let seen: Vec<Seen> = self.view.peers().iter().map(|peer| peer.seen()).filter(is_own).collect();
        let memory = &mut *self.time.lock();
        let (now, now_us) = (Instant::now(), self.wall_clock.steady_us());
        let slept_us = |(then, then_us): (Instant, i64)| now_us - then_us - micros(now - then) as i64;
        if memory.looked.replace((now, now_us)).is_some_and(|looked| slept_us(looked) > 1_000_000) {
            memory.woke = Some(now + BEAT);
        }
        for Seen { status, asked, answered, .. } in seen {
            let is_usable = Some(asked) > memory.woke && now - answered < READING_LIFE;
            if let Some(status) = status.filter(|status| is_usable && status.address != self.address) {
                memory.past.learn(&status.past.shifted(now_us - micros(now - answered) as i64), now_us, retention);
            }
        }
    }

    pub(super) async fn remember_time(&self) {
        let (mut saved, mut saved_at) = (<_>::default(), Instant::now());
        loop {
            beat::next(BEAT * 2).await;
            self.learn_past(self.poll_clocks().agreement.retention);
            let memory = TimeMemory { saved_us: self.wall_clock.steady_us(), ..self.time.lock().clone() };
            let lasting = (memory.past.stretches().to_vec(), memory.wrong_clocks.clone());
            if lasting != saved || saved_at.elapsed() > SAVE_INTERVAL {
                let (path, lock) = (self.data_dir.join(TIME_FILE), self.lock.clone());
                match blocking(move || small::save(&path, &memory).map(|()| drop(lock))).await {
                    Ok(()) => (saved, saved_at) = (lasting, Instant::now()),
                    Err(error) => throttled!(error, %error, "cannot save the agreed time"),
                }
            }
        }
    }

    /// The cluster's time. Whatever compares with the date of a log entry uses this.
    pub fn now_us(&self) -> u64 {
        self.poll_clocks().agreement.unix_us
    }

    /// The last confirmed time plus the time since. After a reboot, the clock of a node that was right when another was
    /// wrong, or else the date of the newest entry.
    fn expected_us(&self, opinions: &BTreeMap<String, Opinion>, steady_us: i64) -> Option<u64> {
        let memory = self.time.lock();
        let carried = memory.confirmed_offset_us.map(|offset_us| (steady_us + offset_us) as u64);
        let (wrong, right): (Vec<_>, Vec<_>) =
            opinions.iter().partition(|(node, _)| memory.wrong_clocks.contains(*node));
        drop(memory);
        let trusted = right.first().filter(|_| !wrong.is_empty()).map(|(_, opinion)| opinion.earliest_us);
        carried.or(trusted).or_else(|| self.replicas().iter().filter_map(|replica| replica.log.newest_unix_us()).max())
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
            let (own, agreed) = (self.retention(), poll.agreement.retention);
            throttled!(
                warn,
                ?own,
                ?agreed,
                "this node's --retention differs from the other store nodes', and is not used"
            );
        }
    }
}
