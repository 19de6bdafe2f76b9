//! What a pack keeps of a seal apart from its spans: its skeleton, its sources and its row in the directory.

mod compactor;

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{Body, Header, Record};
use backtrail_model::ruling::{Cohort, Filing};
use backtrail_model::{Attempt, Class, Epoch, HostId, Seal, Source, SpanGroup, StoredBy, Ticket, TriggerId};
use backtrail_pack::{Content, Directory, Effort, Item, Packer};
use compactor::Compactor;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const HOSTS: usize = 6;
const SPANS_A_HOST: usize = 8;

fn any_number(random: &mut StdRng) -> u64 {
    *[0, 1, random.random_range(0..300), random.random(), u64::MAX].choose(random).unwrap()
}

/// Its skeleton has each host's ID and digest. Names may be short, or parts of each other.
fn seal(link: &mut Compactor, random: &mut StdRng) -> Seal {
    let (mut skeleton, mut ids, mut digests) = (Vec::new(), vec![0u64], backtrail_digest::Builder::default());
    let names: [_; HOSTS] =
        [("web-1", "web-12"), ("web-12", "web-1"), ("", "api"), ("aaaa", "aaaa"), ("h", ""), ("db-01", "ledger")];
    let group = |(host, service): (&str, &str)| {
        let resource = format!("{host}aaa{service}{host}").into_bytes();
        let (source, mut bytes) =
            (Source { host: host.into(), service: service.into(), resource, ..<_>::default() }, Vec::new());
        for _ in 0..SPANS_A_HOST {
            let (parent, id, mut span) = (*ids.choose(random).unwrap(), random.random::<u64>(), Vec::new());
            let start = (1 << 60) + random.random_range(0..1 << 30);
            write_field(&mut span, 2, Value::Bytes(&id.to_be_bytes()));
            write_field(&mut span, 4, Value::Bytes(&parent.to_be_bytes()));
            write_field(&mut span, 5, Value::Bytes(b"a name that is long enough to be worth a template"));
            write_field(&mut span, 7, Value::Fixed64(start));
            write_field(&mut span, 8, Value::Fixed64(start + random.random_range(0..1 << 20)));
            let header = Header { trace: 1.into(), visit: 1, source: 0, flags: 0 };
            digests.add(&Record { header, body: Body::Span(&span) }, &source, &<_>::default());
            write_field(&mut bytes, 2, Value::Bytes(&span));
            ids.push(id);
        }
        skeleton.extend_from_slice(&HostId::of(host).0.to_le_bytes()[..6]);
        digests.finish(&mut skeleton);
        link.compact(&SpanGroup { source: source.into(), count: SPANS_A_HOST as u32, bytes: bytes.into() })
    };
    let (spans, mut number) = (names.into_iter().map(group).collect(), || any_number(random));
    let id = TriggerId { host: HostId(number()), epoch: Epoch(number()), sequence: number() };
    let cohort = Cohort { batch: number(), silent: <_>::default(), lacks_nothing_else: true };
    let (gaps, triggers, trigger_count, headline) = Default::default();
    Seal {
        trace: u128::from(ids[1]).into(),
        attempt: Attempt { sealer: number() % 2, ticket: Ticket(number()) },
        base: number() as u32 % 2,
        class: Class::ALL[number() as usize % 3],
        chunks: 0,
        stored_by: (number() > 0).then_some(StoredBy { id, class: Class::Slow }),
        as_of_unix_us: number(),
        watched_until_unix_us: 7_000_000,
        round: Some(number()).filter(|&round| round < 2),
        filing: Filing { cohort: (cohort.batch < 2).then_some(cohort), heeded: 0 },
        is_correction: false,
        spans,
        gaps,
        triggers,
        trigger_count,
        headline,
        skeleton,
    }
}

fn seals(count: usize, random: &mut StdRng) -> Vec<Seal> {
    let mut link = Compactor::default();
    // The first spans come before their template.
    (0..count + 1).map(|_| seal(&mut link, random)).skip(1).collect()
}

/// Returns the length of the seals' pack.
fn check(seals: &[Seal]) -> usize {
    let pack = Packer::default().pack(&Vec::from_iter(seals.iter().map(Item::Seal)), Effort::Small);
    let Directory { entries, stored_by, watches } = Directory::verify(&pack).unwrap();
    assert!(seals.iter().map(|seal| (seal.stored_by, seal.watch())).eq(stored_by.into_iter().zip(watches)));
    for (entry, seal) in entries.iter().zip(seals) {
        assert_eq!(*entry, Item::Seal(seal).entry(entry.location));
        let content = Content::read(entry.location.block.of(&pack).unwrap(), entry.location.slot).unwrap();
        assert!(content.spans == seal.spans.to_otlp() && content.evidence.unwrap().skeleton == seal.skeleton);
    }
    pack.len()
}

#[test]
fn a_digest_takes_a_few_bytes_for_each_span_that_it_repeats() {
    let seals = seals(200, &mut StdRng::seed_from_u64(1));
    let bare = Vec::from_iter(seals.iter().map(|seal| Seal { skeleton: Vec::new(), ..seal.clone() }));
    let bytes_a_span = (check(&seals) - check(&bare)) as f64 / (seals.len() * HOSTS * SPANS_A_HOST) as f64;
    assert!(bytes_a_span < 5.0, "{bytes_a_span}, where a node's IDs and times have 22");
}

#[test]
fn a_skeleton_that_nearly_repeats_its_spans_comes_back_as_it_was() {
    let random = &mut StdRng::seed_from_u64(2);
    let mut seals = seals(500, random);
    for Seal { skeleton, .. } in &mut seals {
        for _ in 0..random.random_range(1..40) {
            let place = random.random_range(0..skeleton.len());
            match random.random_range(0..3) {
                0 => skeleton[place] ^= 1 << random.random_range(0..8),
                1 => drop(skeleton.remove(place)),
                // At a varint's end, this gives the same number in more bytes.
                _ => drop(skeleton.splice(place..=place, [skeleton[place] | 0x80, 0])),
            }
        }
        skeleton.truncate(random.random_range(0..2 * skeleton.len()));
    }
    check(&seals);
}
