//! The CPU and memory that a coordinator's parts take for a trace, among scripted hosts on a simulated clock.
//!
//! It runs on one thread, so it leaves out what memory costs when it moves between cores.

mod request;
mod storm;

use std::time::Duration;

use clap::Parser;

use self::storm::{STEADY_FROM, STORM_BEGINS, Storm, Trouble};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 2000)]
    hosts: usize,
    #[arg(long, default_value_t = 12_500)]
    traces_per_s: u64,
    /// How long the steady storm is measured, in simulated time
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// What befalls the coordinator while it is measured
    #[arg(long)]
    trouble: Option<Trouble>,
    /// `cargo bench` passes it
    #[arg(long, hide = true)]
    bench: bool,
}

fn resident_bytes() -> u64 {
    let statm = std::fs::read_to_string("/proc/self/statm").expect("Linux has this file");
    4096 * statm.split(' ').nth(1).and_then(|pages| pages.parse::<u64>().ok()).expect("its second field is a number")
}

fn main() {
    let args = Args::parse();
    let mut storm = Storm::new(args.hosts, args.seed);
    storm.run_until(STORM_BEGINS, 0);
    let idle_bytes = resident_bytes();
    storm.run_until(STEADY_FROM, args.traces_per_s);
    storm.trouble = args.trouble;
    let (before, spent_before) = (storm.core.stats(), storm.spent);
    storm.run_until(STEADY_FROM + Duration::from_secs(args.seconds), args.traces_per_s);
    let stats = storm.core.stats();
    let stored = (stats.revisions() - before.revisions()) as f64;
    assert!(storm.doubted == 0 || args.trouble.is_some(), "a healthy storm has no gap");
    let own_bytes: usize = storm.requests.values().map(|request| size_of_val(&request.visits[..])).sum();
    println!(
        "{stored} traces stored; for each {:.1} µs and {:.2} verdicts; {} bytes resident for each of the {} in the table",
        (storm.spent - spent_before).as_secs_f64() * 1e6 / stored,
        (stats.verdicts - before.verdicts) as f64 / stored,
        (resident_bytes() - idle_bytes - own_bytes as u64) / stats.traces,
        stats.traces,
    );
    if args.trouble.is_some() {
        storm.run_until(STEADY_FROM + Duration::from_secs(args.seconds + 20), 0);
        print_totals(&storm);
    }
}

fn print_totals(storm: &Storm) {
    let stats = storm.core.stats();
    let each = |count: u64| count as f64 / stats.revisions() as f64;
    println!(
        "{} of {} in all; for each {:.0} µs, {:.2} verdicts, {:.2} roll calls, {:.2} reopenings, {:.3} seals with a gap \
         and {:.3} reads; the slowest took {:.1?}",
        stats.revisions(),
        storm.fired,
        each(storm.spent.as_micros() as u64),
        each(stats.verdicts),
        each(stats.rolled),
        each(stats.reopened.iter().sum()),
        each(storm.doubted),
        each(stats.prior_reads),
        storm.slowest_seal,
    );
}
