//! The cost of packing a storm's traces, in time and bytes: `cargo bench -p backtrail-pack --bench pack`.

mod workload;

use std::hint::black_box;
use std::time::Instant;

use backtrail_model::Seal;
use backtrail_pack::{Content, Directory, Effort, Item, Note, Packer, salted, term};
use sbbf_rs_safe::Filter;
use workload::Workload;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRACES: usize = 20_000;
const RUNS: usize = 5;
const ABSENT_VALUES: usize = 2000;
const STORM_TRACES_PER_S: f64 = 75_000.0;

/// The median, least and greatest µs a trace.
fn time(mut work: impl FnMut()) -> [f64; 3] {
    let mut runs = [0.0; RUNS].map(|_| {
        let start = Instant::now();
        work();
        start.elapsed().as_secs_f64() * 1e6 / TRACES as f64
    });
    runs.sort_by(f64::total_cmp);
    [runs[RUNS / 2], runs[0], runs[RUNS - 1]]
}

/// How many traces in a million pass their filters for a value that none has, over many such values.
fn false_candidates(items: &[Item<'_>]) {
    let mut packer = Packer::default();
    let mut filters = Vec::new();
    for pack in items.chunks(100).map(|items| packer.pack(items, Effort::Fast)) {
        for entry in Directory::parse(&pack).unwrap().entries {
            let note = Note::parse(entry.location.note.of(&pack).unwrap()).unwrap();
            filters.push((entry.trace, Filter::from_bytes(note.filter).unwrap()));
        }
    }
    let passed =
        |hash: u64| filters.iter().filter(|(trace, filter)| filter.contains_hash(salted(hash, *trace))).count();
    let mut counts: Vec<_> = (0..ABSENT_VALUES).map(|_| passed(rand::random()) * 1_000_000 / filters.len()).collect();
    counts.sort_unstable();
    let [median, p99, most] = [50, 99, 100].map(|percent| counts[(ABSENT_VALUES - 1) * percent / 100]);
    println!("false candidates in a million traces: p50 {median}, p99 {p99}, most {most}");
}

fn main() {
    let seed = rand::random();
    let mut workload = Workload::new(seed);
    let seals: Vec<Seal> = (0..TRACES as u64).map(|number| workload.seal(number)).collect();
    let items: Vec<Item<'_>> = seals.iter().map(Item::Seal).collect();
    println!("seed {seed}; {} B a trace before packing", items.iter().map(|item| item.size()).sum::<usize>() / TRACES);

    let [hashing, ..] = time(|| {
        let groups = seals.iter().flat_map(|seal| seal.spans.to_otlp());
        groups.for_each(|group| term::of_group(&group, &mut |term| _ = black_box(term.hash())));
    });
    println!("finding and hashing terms in a pass of their own: {hashing:.1} µs a trace");

    false_candidates(&items);

    println!(
        "effort    traces a pack  µs a trace (range)  cores in the storm  B a trace  of which index  µs to read one"
    );
    let efforts = [Effort::Smallest, Effort::Small, Effort::Fast];
    for (effort, per_pack) in efforts.into_iter().flat_map(|effort| [1, 4, 100].map(|count| (effort, count))) {
        let (mut packer, mut packs) = (Packer::default(), Vec::new());
        let [median, least, greatest] = time(|| {
            packs.clear();
            packs.extend(items.chunks(per_pack).map(|items| packer.pack(items, effort)));
        });
        let directories: Vec<Directory> = packs.iter().map(|pack| Directory::verify(pack).unwrap()).collect();
        let entries =
            || packs.iter().zip(&directories).flat_map(|(pack, all)| all.entries.iter().map(move |e| (pack, e)));
        let [read, ..] = time(|| {
            for ((pack, entry), seal) in entries().zip(&seals) {
                let content = Content::read(entry.location.block.of(pack).unwrap(), entry.location.slot).unwrap();
                assert_eq!(content.spans, seal.spans.to_otlp());
            }
        });
        let bytes = packs.iter().map(Vec::len).sum::<usize>() / TRACES;
        let index = entries().map(|(_, entry)| entry.location.note.len as usize).sum::<usize>() / TRACES;
        let (effort, cores) = (format!("{effort:?}"), median * STORM_TRACES_PER_S / 1e6);
        println!(
            "{effort:8}  {per_pack:13}  {median:5.1} ({least:4.1}–{greatest:4.1})  {cores:19.2}  {bytes:9}  {index:14}  {read:14.1}"
        );
    }
}
