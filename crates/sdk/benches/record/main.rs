//! What recording costs the request thread, beside other tracers.
//!
//! ```text
//! cargo bench -p backtrail-sdk --bench record -- [--only TEXT] [--threads 1,8] [--hindsight libtracer.so]
//! ```
//!
//! Threads record a burst at the same time. Between bursts, untimed, another thread collects what they recorded, as
//! an agent would, and counts the spans: a tracer that dropped any fails the run.

mod backtrail;
mod hindsight;
mod peers;
#[path = "../common/workload.rs"]
mod workload;

use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Instant;

use clap::Parser;
use workload::Workload;

/// Operations in a burst: at 9,000 visits/s, those of 27 ms. A multiple of three, for 3.33 spans a visit.
const BURST: usize = 240;
const WARM_BURSTS: usize = 30;

#[derive(Parser)]
struct Arguments {
    /// Runs only the rows whose names contain this.
    #[arg(long, default_value = "")]
    only: String,
    #[arg(long, value_delimiter = ',', default_value = "1,2,4,8")]
    threads: Vec<usize>,
    /// Bursts in each run.
    #[arg(long, default_value_t = 200)]
    bursts: usize,
    /// Runs of each row. The rows take turns.
    #[arg(long, default_value_t = 5)]
    runs: usize,
    /// How long each row runs first, untimed. With zero, most of Backtrail's spans have no template yet.
    #[arg(long, default_value_t = 3)]
    warm_seconds: u64,
    /// The shared library of Hindsight's client.
    #[arg(long)]
    hindsight: Option<PathBuf>,
    #[arg(long, hide = true)]
    bench: bool,
}

/// One thread's burst. With `laps` it also times each operation.
pub struct Burst<'a> {
    first: usize,
    clock: &'a quanta::Clock,
    laps: Option<&'a mut Vec<u64>>,
}

impl Burst<'_> {
    /// Calls `operation` with numbers that go on rising from burst to burst.
    #[inline(always)]
    pub fn each(&mut self, mut operation: impl FnMut(usize)) {
        let mut before = self.clock.raw();
        for number in self.first..self.first + BURST {
            operation(number);
            if let Some(laps) = &mut self.laps {
                let after = self.clock.raw();
                laps.push(after - std::mem::replace(&mut before, after));
            }
        }
    }
}

pub struct Row {
    name: &'static str,
    spans_in_burst: usize,
    record: Box<dyn Fn(&mut Burst<'_>) + Sync>,
    /// Returns the number of spans recorded since the last call.
    collect: Box<dyn FnMut() -> usize>,
}

impl Row {
    pub fn new(
        name: &'static str,
        spans_in_burst: usize,
        collect: impl FnMut() -> usize + 'static,
        record: impl Fn(&mut Burst<'_>) + Sync + 'static,
    ) -> Self {
        Self { name, spans_in_burst, record: Box::new(record), collect: Box::new(collect) }
    }

    /// The ticks of every burst, or with `by_operation` of every operation.
    fn run(&mut self, clock: &quanta::Clock, threads: usize, bursts: usize, by_operation: bool) -> Vec<u64> {
        let (started, finished, record) = (&AtomicUsize::new(0), &AtomicUsize::new(0), &self.record);
        let collector = &thread::current();
        let work = move |thread: usize| {
            // Filled, so that no lap includes a page fault of this list.
            let mut ticks = vec![1; (WARM_BURSTS + bursts) * BURST];
            for burst in 0..WARM_BURSTS + bursts {
                if burst <= WARM_BURSTS {
                    ticks.clear();
                }
                while started.load(Ordering::Acquire) <= burst {
                    thread::yield_now();
                }
                let (first, before) = ((burst + 7 * thread) * BURST, clock.raw());
                record(&mut Burst { first, clock, laps: by_operation.then_some(&mut ticks) });
                ticks.extend((!by_operation).then(|| clock.raw() - before));
                if finished.fetch_add(1, Ordering::AcqRel) + 1 == (burst + 1) * threads {
                    collector.unpark();
                }
            }
            ticks
        };
        let mut spans = 0;
        let ticks = thread::scope(|scope| {
            let workers: Vec<_> = (0..threads).map(|thread| scope.spawn(move || work(thread))).collect();
            for burst in 1..=WARM_BURSTS + bursts {
                started.store(burst, Ordering::Release);
                // It sleeps, as an agent does. Spinning would slow a recorder on the same core's other thread.
                while finished.load(Ordering::Acquire) < burst * threads {
                    thread::park();
                }
                spans += (self.collect)();
            }
            workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
        });
        assert_eq!(spans, (WARM_BURSTS + bursts) * threads * self.spans_in_burst, "{} lost spans", self.name);
        ticks
    }
}

fn quantile(mut values: Vec<u64>, share: f64) -> u64 {
    let place = (values.len() as f64 * share) as usize;
    *values.select_nth_unstable(place).1
}

fn main() {
    let arguments = Arguments::parse();
    let (clock, workload) = (quanta::Clock::new(), &*Box::leak(Box::new(Workload::new(rand::random()))));
    let mut rows = backtrail::rows(workload);
    rows.extend(peers::rows(workload));
    rows.extend(arguments.hindsight.map(|library| hindsight::row(&library, workload)));
    rows.retain(|row| row.name.contains(&arguments.only));
    rows.sort_by_key(|row| row.name.split(':').next());

    for row in &mut rows {
        let started = Instant::now();
        while started.elapsed().as_secs() < arguments.warm_seconds {
            row.run(&clock, 1, 0, false);
        }
    }
    println!("ns an operation: the median run's median burst (range of runs), and the 99.9th percentile of operations");
    for &threads in &arguments.threads {
        let mut runs = vec![Vec::new(); rows.len()];
        for _ in 0..arguments.runs {
            for (row, runs) in rows.iter_mut().zip(&mut runs) {
                let ticks = quantile(row.run(&clock, threads, arguments.bursts, false), 0.5);
                runs.push(clock.delta_as_nanos(0, ticks) / BURST as u64);
            }
        }
        println!("{threads} threads");
        for (row, mut runs) in rows.iter_mut().zip(runs) {
            let slowest = clock.delta_as_nanos(0, quantile(row.run(&clock, threads, arguments.bursts, true), 0.999));
            runs.sort_unstable();
            let (least, median, most) = (runs[0], runs[runs.len() / 2], runs[runs.len() - 1]);
            println!("  {:<26}{median:>5} ({least}-{most}) {slowest}", row.name);
        }
    }
}
