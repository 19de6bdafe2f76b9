//! The core's counts, as Prometheus metrics.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use backtrail_model::Class;
use backtrail_node::prometheus::local::LocalHistogram;
use backtrail_node::prometheus::{Counter, HistogramOpts, HistogramVec};
use backtrail_node::{Metrics, throttled};
use backtrail_wire::link::Share;

use crate::admission::Bottleneck;
use crate::stats::{Reopening, Skip, Stats};
use crate::trace::Stages;

type Reading = fn(&Stats) -> u64;

const COUNTERS: [(&str, &str, Reading); 17] = [
    ("offers_total", "Offers from agents, repeats included.", |stats| stats.offers),
    ("pieces_total", "Pieces received.", |stats| stats.pieces),
    ("record_bytes_total", "Record bytes received, after decompression.", |stats| stats.record_bytes),
    ("roll_calls_total", "Times that a trace was put on a roll call.", |stats| stats.rolled),
    ("holds_total", "Times that hosts were told to keep a waiting trace pinned.", |stats| stats.held),
    ("suspects_total", "Stock spans whose ancestors were to be looked at, probes included.", |stats| stats.suspects),
    ("wide_looks_total", "Times that every host was asked for such a span's ancestors.", |stats| stats.wide_looks),
    (
        "dropped_searches_total",
        "Stored traces that may lack late work, and found no room to be judged again.",
        |stats| stats.dropped_searches,
    ),
    ("verdicts_total", "Times that a trace was judged.", |stats| stats.verdicts),
    ("later_revisions_total", "Seals committed after a trace's first.", |stats| stats.later_revisions),
    ("first_export_gaps_total", "Seals committed with the gap for a first export.", |stats| stats.first_export_gaps),
    ("revisits_total", "Times that a stored trace was due to be judged again.", |stats| stats.revisits),
    ("prior_reads_total", "Times that the store was asked for a trace's last revision.", |stats| stats.prior_reads),
    ("rulings_total", "Rulings sent to the store, each on the doubts of many traces.", |stats| stats.rulings),
    ("conflicts_total", "Seals that lost to another revision.", |stats| stats.conflicts),
    ("spares_total", "Traces dropped because another coordinator had them too.", |stats| stats.spares),
    ("chunks_total", "Chunks of spans sent ahead of their seal.", |stats| stats.chunks),
];
const GAUGES: [(&str, &str, Reading); 19] = [
    ("traces", "Traces being collected, or waiting their turn.", |stats| stats.traces),
    ("backlog", "Traces that wait their turn, pinned on their hosts.", |stats| stats.backlog),
    ("inherited", "A dead coordinator's traces that wait until they are due.", |stats| stats.inherited),
    ("settling", "Finished traces that wait only for a stock SDK's export.", |stats| stats.settling),
    ("held_bytes", "Memory of the spans that the store has not acknowledged.", |stats| stats.held_bytes),
    ("agents", "Agents with a link.", |stats| stats.links),
    ("round_trip_microseconds", "The median time from asking a host to reading its answer.", |stats| {
        stats.round_trip_us
    }),
    ("commit_microseconds", "The median time that the store takes to commit.", |stats| stats.commit_us),
    ("weight", "100 while it is in touch with the store and the hosts, and otherwise 0.", |stats| stats.weight),
    ("in_hand_bytes", "The span bytes that are being pulled.", |stats| stats.in_hand_bytes),
    ("pull_window", "The most traces that may be pulled at once.", |stats| stats.pull_window),
    ("waiting_seals", "Seals that wait for room on their way to the store.", |stats| stats.waiting_seals),
    ("capacity", "The traces that it can store in a second, or 0 if no work has lately waited.", |stats| {
        stats.capacity
    }),
    ("limited_by_pulls", "1 while traces wait to be pulled.", |stats| (stats.bottleneck == Bottleneck::Pulls).into()),
    ("limited_by_commits", "1 while seals wait to be committed.", |stats| {
        (stats.bottleneck == Bottleneck::Commits).into()
    }),
    ("wanted_percent", "Its share of new traces that does not go to a peer with room.", |stats| {
        percent(stats.shares.wanted)
    }),
    ("slow_taken_percent", "The share of slow traces that agents do not refuse.", |stats| percent(stats.shares.slow)),
    ("errors_taken_percent", "The share of errors that agents do not refuse.", |stats| percent(stats.shares.errors)),
    ("shedding", "1 while new traces are being refused for overload.", |stats| stats.is_shedding.into()),
];

/// Finer around the wait for a first export, which most of a trace's time is.
const STAGE_BUCKETS_S: [f64; 21] =
    [0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 0.7, 1.0, 1.5, 2.0, 3.0, 4.0, 5.0, 5.5, 6.0, 6.5, 7.0, 8.0, 10.0, 20.0];

fn percent(share: Share) -> u64 {
    (100.0 * share.fraction()) as u64
}

pub(super) struct CoreMetrics {
    /// The counts, and the time that the core's thread has been busy.
    latest: Arc<Mutex<(Stats, Duration)>>,
    stages: [LocalHistogram; Stages::NAMES.len()],
}

impl CoreMetrics {
    pub(super) fn new(metrics: &Metrics) -> Self {
        let latest = Arc::new(Mutex::new((Stats::default(), Duration::ZERO)));
        let counters = COUNTERS.map(|(name, help, read)| (metrics.counter(name, help), read));
        let gauges = GAUGES.map(|(name, help, read)| (metrics.gauge(name, help), read));
        let sealed = metrics.counter_vec("revisions_total", "Revisions committed.", &["verdict"]);
        let refused =
            metrics.counter_vec("refused_total", "Offers and traces that this coordinator refused.", &["class"]);
        let skipped =
            metrics.counter_vec("skipped_waits_total", "Waits for a first export that were given up.", &["reason"]);
        let reopened =
            metrics.counter_vec("reopened_total", "Times that a settling trace went back to its walk.", &["reason"]);
        let busy = metrics
            .register(Counter::new("core_busy_seconds_total", "Time that ticks have taken, on however many threads."));
        let source = Arc::clone(&latest);
        metrics.on_scrape(move || {
            let (stats, busy_for) = *source.lock().unwrap_or_else(PoisonError::into_inner);
            counters.iter().for_each(|(counter, read)| Metrics::advance(counter, read(&stats)));
            gauges.iter().for_each(|(gauge, read)| gauge.set(read(&stats) as i64));
            for (verdict, total) in
                [("complete", stats.complete), ("unverified", stats.unverified), ("partial", stats.partial)]
            {
                Metrics::advance(&sealed.with_label_values(&[verdict]), total);
            }
            for class in Class::ALL {
                let related = if class == Class::Slow { stats.refused_related } else { 0 };
                Metrics::advance(&refused.with_label_values(&[class.name()]), stats.refused[class as usize] - related);
            }
            Metrics::advance(&refused.with_label_values(&["related"]), stats.refused_related);
            for (reason, total) in Skip::NAMES.into_iter().zip(stats.skipped_waits) {
                Metrics::advance(&skipped.with_label_values(&[reason]), total);
            }
            for (reason, total) in Reopening::NAMES.into_iter().zip(stats.reopened) {
                Metrics::advance(&reopened.with_label_values(&[reason]), total);
            }
            busy.inc_by((busy_for.as_secs_f64() - busy.get()).max(0.0));
        });
        let help = "The time of each stage from a trigger to the commit of its trace's first revision.";
        let stages = HistogramOpts::new("stage_seconds", help).buckets(STAGE_BUCKETS_S.into());
        let stages = metrics.register(HistogramVec::new(stages, &["stage"]));
        Self { latest, stages: Stages::NAMES.map(|stage| stages.with_label_values(&[stage]).local()) }
    }

    pub(super) fn observe(&self, traces: impl Iterator<Item = Stages>) {
        for (length, stage) in traces.flat_map(|Stages(lengths)| lengths.into_iter().zip(&self.stages)) {
            stage.observe(length.0 as f64 / 1e6);
        }
        self.stages.iter().for_each(LocalHistogram::flush);
    }

    pub(super) fn update(&self, stats: Stats, busy: Duration) {
        let mut latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        if stats.refused != latest.0.refused {
            let [slow, error, manual] = stats.refused;
            throttled!(
                warn,
                slow,
                error,
                manual,
                backlog = stats.backlog,
                round_trip_ms = stats.round_trip_us / 1000,
                "refusing traces; totals so far"
            );
        }
        *latest = (stats, latest.1 + busy);
    }
}
