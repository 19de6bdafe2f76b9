//! Sealed traces to pack, with their spans as OTLP.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use backtrail_lab::content::Content as SpanContent;
use backtrail_lab::load::{Key, Load, Mix, Schedule, Shape, Stream};
use backtrail_model::proto::{Fields, Value, repeated, write_field};
use backtrail_model::{Seal, Source, SpanGroup};
use backtrail_pack::{Content, Directory};

use crate::workload::{Workload, source};

/// The requests of the lab's storm: services, visits, spans and sizes all have heavy tails.
pub fn storm(hosts: u32, seed: u64, traces: u64) -> Vec<Seal> {
    let schedule = Schedule::new(hosts, seed, vec![Stream::flagged("", Shape::Mixed(Mix::USUAL), (0.0, 1.0), 1.0)]);
    let sources = Vec::from_iter(schedule.cast().processes.iter().map(|it| source(&it.host_name, &it.service)));
    let (mut workload, mut content) = (Workload::new(seed), SpanContent::default());
    let mut trace = |number| {
        let request = schedule.request(Key::new(0, number));
        let groups = request.visits.iter().zip(0..).map(|(visit, place)| {
            let mut bytes = Vec::new();
            for index in (1..visit.spans).chain([0]) {
                let mut span = Vec::new();
                content.encode(request.span_spec(place, index), &mut span);
                write_field(&mut bytes, 2, Value::Bytes(&span));
            }
            SpanGroup { source: sources[visit.process as usize].clone(), count: visit.spans, bytes: bytes.into() }
        });
        Seal { spans: groups.collect(), ..workload.seal(number) }
    };
    (0..traces).map(&mut trace).collect()
}

/// The traces in OTLP export requests, such as `crates/agent/benches/codec/real/capture.py` writes.
pub fn exported(requests: &[u8], seed: u64) -> Vec<Seal> {
    let (mut traces, mut sources) = (BTreeMap::<_, BTreeMap<Arc<Source>, (u32, Vec<u8>)>>::new(), HashSet::new());
    let first = |message| repeated(message, 1).next().unwrap_or_default();
    for (resource, scope) in repeated(requests, 1).flat_map(|it| repeated(it, 2).map(move |scope| (it, scope))) {
        let (resource, scope_head) = (first(resource).to_vec(), first(scope).to_vec());
        let source = Arc::new(Source { resource, scope: scope_head, ..(*source("host", "service")).clone() });
        sources.insert(source.clone());
        let source = sources.get(&source).unwrap();
        for span in repeated(scope, 2) {
            let mut bare = Vec::new();
            Fields::new(span).filter(|field| field.0 != 1).for_each(|(at, value)| write_field(&mut bare, at, value));
            let (count, bytes) = traces.entry(first(span)).or_default().entry(source.clone()).or_default();
            *count += 1;
            write_field(bytes, 2, Value::Bytes(&bare));
        }
    }
    let mut workload = Workload::new(seed);
    let group = |(source, (count, bytes)): (_, (_, Vec<u8>))| SpanGroup { source, count, bytes: bytes.into() };
    let spans = traces.into_values().map(|groups| groups.into_iter().map(group).collect());
    spans.zip(0..).map(|(spans, number)| Seal { spans, ..workload.seal(number) }).collect()
}

/// The seals in files of a store's log, with their real evidence.
pub fn stored(log: &[u8], seed: u64) -> Vec<Seal> {
    let packs = (0..log.len()).map(|place| &log[place..]).filter(|rest| rest.starts_with(b"BTP"));
    let (mut seals, mut workload) = (Vec::new(), Workload::new(seed));
    for (pack, directory) in packs.filter_map(|pack| Some((pack, Directory::parse(pack).ok()?))) {
        for location in directory.entries.iter().map(|entry| entry.location) {
            let Content { evidence, spans } = Content::read(location.block.of(pack).unwrap(), location.slot).unwrap();
            let other = Seal { spans: spans.into(), ..workload.seal(seals.len() as u64) };
            seals.extend(evidence.map(|it| Seal {
                gaps: it.gaps,
                triggers: it.triggers,
                trigger_count: it.trigger_count,
                headline: it.headline,
                as_of_unix_us: it.as_of_unix_us,
                watched_until_unix_us: it.watched_until_unix_us,
                skeleton: it.skeleton,
                ..other
            }));
        }
    }
    seals
}
