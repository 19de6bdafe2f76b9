//! Packs give back exactly what they were given, find every term, and refuse damage.

mod compactor;

use std::collections::BTreeSet;

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::after_steps;
use backtrail_model::{
    Attempt, Chunk, Class, Doubt, Gap, GapReason, Headline, Seal, Source, SpanBuffer, SpanGroup, Ticket,
};
use backtrail_pack::{
    Block, Content, Directory, Effort, Entries, Entry, Evidence, Item, Note, Outline, PackError, Packer, Part,
    filter_of, is_intact, salted, term,
};
use compactor::Compactor;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sbbf_rs_safe::Filter;
use xxhash_rust::xxh3::xxh3_64;

fn field(number: u32, value: Value<'_>) -> Vec<u8> {
    let mut out = Vec::new();
    write_field(&mut out, number, value);
    out
}

fn attribute(key: &[u8], any: &[u8]) -> Vec<u8> {
    field(9, Value::Bytes(&[field(1, Value::Bytes(key)), field(2, Value::Bytes(any))].concat()))
}

/// Strings of every form that the codec treats apart, and near misses of them.
fn text(random: &mut StdRng) -> Vec<u8> {
    let len = *[0, 3, 11, 12, 13, 16, 24, 25, 36, 36, 127, 128, 300].choose(random).unwrap();
    let alphabet = *[&b"0123456789abcdef"[..], b"0123456789abcdef", b"0", b"09afAF/:`g"].choose(random).unwrap();
    let mut text: Vec<u8> = (0..len).map(|_| *alphabet.choose(random).unwrap()).collect();
    if len == 36 {
        [8, 13, 18, 23].into_iter().for_each(|place| text[place] = b'-');
    }
    if len > 0 && random.random_bool(0.3) {
        text[random.random_range(0..len)] = *b"-1x\xb1\xe1".choose(random).unwrap();
    }
    text
}

fn span(random: &mut StdRng) -> Vec<u8> {
    let mut span = Vec::new();
    for _ in 0..random.random_range(0..12) {
        let (text, number) = (text(random), random.random::<u64>() >> random.random_range(0..64));
        let key = &b"kkkkk"[random.random_range(0..5)..];
        span.extend(match random.random_range(0..8) {
            0 => field(random.random_range(1..20), Value::Bytes(&text)),
            1 => field(random.random_range(6..10), Value::Fixed64(number)),
            2 => field(random.random_range(1..20), Value::Varint(number)),
            3 => attribute(key, &field(3, Value::Varint(number))),
            4 => attribute(&text, &field(4, Value::Fixed64(number))),
            _ => attribute(key, &field(1, Value::Bytes(&text))),
        });
    }
    span
}

fn mutate(bytes: &mut [u8], random: &mut StdRng) {
    if !bytes.is_empty() {
        bytes[random.random_range(0..bytes.len())] ^= 1 << random.random_range(0..8);
    }
}

fn group(random: &mut StdRng, spans: u32) -> SpanGroup {
    let mut bytes: Vec<u8> = (0..spans).flat_map(|_| field(2, Value::Bytes(&span(random)))).collect();
    if random.random_bool(0.3) {
        mutate(&mut bytes, random);
    }
    let source =
        Source { host: "h".into(), service: format!("s{}", random.random_range(0..3)).into(), ..Source::default() };
    SpanGroup { source: source.into(), count: spans, bytes: bytes.into() }
}

/// A field whose length takes `width` bytes or more, as the Rust SDK pads it.
fn padded_field(tag: u8, width: usize, bytes: &[u8]) -> Vec<u8> {
    let mut field = field((tag >> 3).into(), Value::Bytes(bytes));
    while field.len() - bytes.len() <= width {
        let end = field.len() - bytes.len();
        field[end - 1] |= 0x80;
        field.insert(end, 0);
    }
    field
}

/// Spans that repeat a few layouts with other values and lengths, as one service's do.
fn alike_group(random: &mut StdRng, spans: u32) -> SpanGroup {
    let mut words = StdRng::seed_from_u64(random.random_range(0..3));
    let mut word = |place: usize| {
        format!("{}{}", words.random_range(0..400u64).pow(words.random_range(1..7)), [" ", ", ", "é="][place % 3])
    };
    let statement: String = (0..300).map(&mut word).collect();
    let (width, layout) = (random.random_range(1..3), random.random::<u16>() | random.random::<u16>());
    let keyed = |key: &str, any: Vec<u8>| {
        padded_field(0x4a, width, &[field(1, Value::Bytes(key.as_bytes())), padded_field(0x12, width, &any)].concat())
    };
    let mut span = |_| {
        let (few, start) = (random.random_range(0..3), (1 << 60) + random.random_range(0..1 << 30));
        let len = *[0, 9, 31, 32, 33, 100, 100, 100, 500, 1000].choose(random).unwrap();
        let fields = [
            field(2, Value::Bytes(&random.random::<[u8; 8]>())),
            field(4, Value::Bytes(&[few as u8; 8])),
            field(5, Value::Bytes(b"look up a tariff")),
            field(6, Value::Varint([1, 2, 300][few])),
            field(7, Value::Fixed64(start)),
            field(8, Value::Fixed64(start + random.random_range(0..1000))),
            keyed("a.key.that.is.longer.than.one.comparison", field(3, Value::Varint([200, 7, u64::MAX][few]))),
            keyed("a.key.that.is.longer.than.one.comparisoN", field(2, Value::Varint(few as u64 % 2))),
            keyed("id", padded_field(0x0a, width, &text(random))),
            keyed("statement", padded_field(0x0a, width, &statement.as_bytes()[..len])),
            keyed("excerpt", padded_field(0x0a, width, &statement.as_bytes()[len + few..][..200])),
            field(15, Value::Bytes(&field(3, Value::Varint(few as u64)))),
            field(16, Value::Fixed32(few as u32)),
        ];
        let chosen = fields.into_iter().enumerate().filter(|(place, _)| layout >> place & 1 == 1);
        let mut span: Vec<u8> = chosen.flat_map(|(_, field)| field).collect();
        if random.random_bool(0.1) {
            mutate(&mut span, random);
        }
        padded_field(0x12, random.random_range(1..7), &span)
    };
    let bytes: Vec<u8> = (0..spans).flat_map(&mut span).collect();
    SpanGroup { count: spans, bytes: bytes.into(), ..group(random, 0) }
}

fn seal(trace: u64, spans: impl Into<SpanBuffer>) -> Seal {
    let gap = Gap {
        host: None,
        reason: GapReason::Unverified,
        cause: Some(Doubt::NoCounts),
        detail: "d".into(),
        parent_span: 1,
    };
    Seal {
        trace: u128::from(trace).into(),
        attempt: Attempt { sealer: 7, ticket: Ticket(trace) },
        base: 2,
        class: Class::Error,
        chunks: 3,
        spans: spans.into(),
        gaps: vec![gap; trace as usize % 2],
        triggers: Vec::new(),
        headline: Headline { spans: trace, ..Headline::default() },
        as_of_unix_us: trace + 5,
        watched_until_unix_us: trace + 9,
        trigger_count: backtrail_model::TriggerCount::Exact(vec![(trace.to_le_bytes(), 40)]),
        stored_by: None,
        round: None,
        filing: Default::default(),
        is_correction: false,
        skeleton: trace.to_le_bytes().into(),
    }
}

fn seals(random: &mut StdRng, count: u64) -> Vec<Seal> {
    let mut groups = || {
        (0..random.random_range(0..5))
            .map(|spans| [alike_group, group, group][spans as usize % 3](random, spans * 4 + 3))
            .collect::<SpanBuffer>()
    };
    (1..=count).map(|trace| seal(trace, groups())).collect()
}

fn terms_of(Content { evidence, spans }: &Content) -> BTreeSet<u64> {
    let mut hashes = BTreeSet::new();
    let mut add = |term: term::Term<'_>| _ = hashes.insert(term.hash());
    spans.iter().for_each(|group| term::of_group(group, &mut add));
    evidence.iter().for_each(|it| term::of_seal(&it.headline, &it.triggers, &it.gaps, &mut add));
    hashes
}

/// The term index gets from a block exactly the terms that a search finds in the entry.
fn check_terms(entry: &Entry, pack: &[u8], content: &Content) {
    let (block, mut indexed) = (Block::open(entry.location.block.of(pack).unwrap()).unwrap(), BTreeSet::new());
    block.terms([entry.location.slot], &mut |hash| _ = indexed.insert(hash)).unwrap();
    assert!(indexed == terms_of(content), "{:?} is indexed under other terms", entry.trace);
}

fn check(packer: &mut Packer, items: &[Item<'_>], effort: Effort) -> usize {
    let pack = packer.pack(items, effort);
    let directory = Directory::verify(&pack).unwrap();
    assert_eq!(directory.entries.len(), items.len());
    for (entry, item) in directory.entries.iter().zip(items) {
        let content = Content::read(entry.location.block.of(&pack).unwrap(), entry.location.slot).unwrap();
        let evidence = Entries::open(entry.location.block.of(&pack).unwrap()).unwrap();
        assert_eq!(evidence.evidence(entry.location.slot).unwrap(), content.evidence);
        assert!(content.spans == item.spans().to_otlp(), "{:?} changed", entry.trace);
        let note = Note::parse(entry.location.note.of(&pack[..directory.head_len()]).unwrap()).unwrap();
        let filter = Filter::from_bytes(note.filter).unwrap();
        for group in &content.spans {
            term::of_group(group, &mut |term| {
                assert!(filter.contains_hash(salted(term.hash(), entry.trace)), "{term:?} is not indexed")
            });
        }
        check_terms(entry, &pack, &content);
        match (item, content.evidence) {
            (Item::Seal(seal), Some(evidence)) => {
                assert_eq!(
                    (entry.trace, entry.attempt, entry.complete),
                    (seal.trace, seal.attempt, seal.gaps.is_empty())
                );
                assert_eq!(
                    (entry.part, note.outline.unwrap().spans),
                    (Part::Seal { base: 2, chunks: 3 }, seal.headline.spans)
                );
                assert_eq!((&evidence.gaps, &evidence.skeleton), (&seal.gaps, &seal.skeleton));
                assert_eq!(
                    (evidence.as_of_unix_us, evidence.watched_until_unix_us, &evidence.trigger_count),
                    (seal.as_of_unix_us, seal.watched_until_unix_us, &seal.trigger_count)
                );
            }
            (Item::Chunk(chunk), None) => {
                assert_eq!((entry.part, note.outline), (Part::Chunk { index: chunk.index }, None))
            }
            _ => panic!("a seal and a chunk were confused"),
        }
    }
    pack.len()
}

#[test]
fn any_bytes_come_back_and_every_term_is_in_its_filter() {
    let mut packer = Packer::default();
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (seals, spans) = (seals(random, seed * 2), vec![group(random, 20)].into());
        let chunk = Chunk { trace: 1.into(), attempt: Attempt::default(), class: Class::Slow, index: 5, spans };
        let mut items: Vec<Item<'_>> = seals.iter().map(Item::Seal).collect();
        items.insert(items.len() / 2, Item::Chunk(&chunk));
        check(&mut packer, &items, [Effort::Fast, Effort::Small, Effort::Smallest][seed as usize % 3]);
    }
    check(&mut packer, &[], Effort::Fast);
}

#[test]
fn an_entry_may_have_more_stems_and_words_than_can_be_numbered() {
    let span = |number: u32| {
        let key = format!("key{}", number % 50_000);
        field(2, Value::Bytes(&attribute(key.as_bytes(), &field(3, Value::Varint(1)))))
    };
    let bytes: Vec<u8> = (0..100_000).flat_map(span).collect();
    let large = seal(1, vec![SpanGroup { source: Source::default().into(), count: 100_000, bytes: bytes.into() }]);
    let small = seal(2, vec![group(&mut StdRng::seed_from_u64(1), 5)]);
    let items = [&small, &large, &small].map(Item::Seal);
    check(&mut Packer::default(), &items, Effort::Fast);
    let directory = Directory::parse(&Packer::default().pack(&items, Effort::Fast)).unwrap();
    assert!(directory.entries.iter().all(|entry| entry.location.slot == 0), "a small trace shares a large one's block");
}

#[test]
fn fields_of_any_size_come_back() {
    let value = |len: usize| field(1, Value::Bytes(&b"0123456789abcdef".repeat(len / 16 + 1)[..len]));
    let lens = (16_360..16_390).chain([17 << 20, 40, 40, 41, 40]);
    let bytes: Vec<u8> = lens.flat_map(|len| field(2, Value::Bytes(&attribute(b"k", &value(len))))).collect();
    let seal = seal(1, vec![SpanGroup { source: Source::default().into(), count: 35, bytes: bytes.into() }]);
    check(&mut Packer::default(), &[Item::Seal(&seal)], Effort::Fast);
}

/// The length and hash of a stored pack's spans, once every term has been found in its filter.
fn digest(pack: &[u8]) -> (usize, u64) {
    let mut bytes = Vec::new();
    for entry in Directory::verify(pack).unwrap().entries {
        let filter = Filter::from_bytes(Note::parse(entry.location.note.of(pack).unwrap()).unwrap().filter).unwrap();
        let content = Content::read(entry.location.block.of(pack).unwrap(), entry.location.slot).unwrap();
        let evidence = Entries::open(entry.location.block.of(pack).unwrap()).unwrap();
        assert_eq!(evidence.evidence(entry.location.slot).unwrap(), content.evidence);
        assert_eq!(content.evidence.unwrap().skeleton, entry.attempt.ticket.0.to_le_bytes());
        for group in content.spans {
            term::of_group(&group, &mut |term| {
                assert!(matches!(term, term::Term::Echo(..)) || filter.contains_hash(salted(term.hash(), entry.trace)))
            });
            bytes.extend_from_slice(&group.bytes);
        }
    }
    (bytes.len(), xxh3_64(&bytes))
}

/// Each file is named for the release that wrote it, or for its format if none did. Those of 0.2.0 and 0.3.0 have the same seals.
#[test]
fn released_packs_open_whole_and_their_terms_hash_as_they_did() {
    assert_eq!(digest(include_bytes!("stored/0.1.0.pack")), (7904, 0xfb97528a399429cf));
    let later: [&[u8]; 4] = [
        include_bytes!("stored/0.2.0-lz4.pack"),
        include_bytes!("stored/0.2.0-zstd.pack"),
        include_bytes!("stored/0.3.0-lz4.pack"),
        include_bytes!("stored/0.3.0-zstd.pack"),
    ];
    assert_eq!(later.map(|pack| pack[3]), [2, 2, 3, 3]);
    assert_eq!(later.map(digest), [(19992, 0xc86a057400c10f2a); 4]);
    let fourth: [&[u8]; 2] = [include_bytes!("stored/0.4.0-lz4.pack"), include_bytes!("stored/0.4.0-zstd.pack")];
    assert_eq!(fourth.map(|pack| (pack[3], digest(pack))), [(4, (54241, 0xc8773242a46b57ca)); 2]);
    let fifth: [&[u8]; 2] = [include_bytes!("stored/format-5-lz4.pack"), include_bytes!("stored/format-5-zstd.pack")];
    assert_eq!(fifth.map(|pack| (pack[3], digest(pack))), [(5, (45723, 0xe8b80b9971e58995)); 2]);
    let location = Directory::verify(fifth[0]).unwrap().entries[0].location;
    let evidence = Content::read(location.block.of(fifth[0]).unwrap(), location.slot).unwrap().evidence.unwrap();
    assert_eq!((evidence.headline.clock_ahead_ns, evidence.gaps), (-7, seal(1, Vec::new()).gaps));
    assert!(!evidence.trigger_count.is_exact());
    for pack in [&include_bytes!("stored/0.5.0-lz4.pack")[..], include_bytes!("stored/0.5.0-zstd.pack")] {
        assert_eq!((pack[3], digest(pack)), (6, (34329, 0x9def2ba6c0e3047c)));
        let location = Directory::verify(pack).unwrap().entries[0].location;
        let evidence = Content::read(location.block.of(pack).unwrap(), location.slot).unwrap().evidence.unwrap();
        let Seal { gaps, trigger_count, headline, .. } = seal(1, Vec::new());
        assert_eq!((evidence.gaps, evidence.trigger_count, evidence.headline), (gaps, trigger_count, headline));
    }
}

#[test]
fn a_released_packs_evidence_opens_whole_and_has_its_triggers_cause() {
    let pack = include_bytes!("stored/0.3.0-evidence.pack");
    let location = Directory::verify(pack).unwrap().entries[0].location;
    let evidence = Content::read(location.block.of(pack).unwrap(), 0).unwrap().evidence.unwrap();
    let Evidence { gaps, triggers, trigger_count, headline, skeleton, .. } = &evidence;
    assert_eq!((trigger_count.total(triggers), trigger_count.is_exact()), (triggers.len() as u64, false));
    let gap = Gap {
        host: Some("host-7".into()),
        reason: GapReason::Unverified,
        cause: None,
        detail: "silent".into(),
        parent_span: 9,
    };
    assert_eq!((&gaps[..], &skeleton[..]), (&[gap][..], &b"bones"[..]));
    assert_eq!((&*triggers[1].host, triggers[1].unix_us, &*triggers[1].cause.rule), ("host-1", 4, "failed"));
    assert_eq!((&*headline.service, &*headline.operation, headline.hosts), ("gateway", "quote", 11));
    let cause = Outline::cause(headline, triggers, gaps);
    assert_eq!([&cause.site.service, &cause.site.operation, &cause.error], ["rates", "lookup", "HTTP 503"]);
    // The note's kind is still that of the cause, so old and new traces are counted together.
    assert_eq!(
        Note::parse(location.note.of(pack).unwrap()).unwrap().outline,
        Some(Outline::of(headline, triggers, gaps))
    );
}

#[test]
fn random_ids_are_stored_at_two_digits_a_byte() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut span = |_| {
        let [a, b]: [u128; 2] = random.random();
        let (hex, digits) = (format!("{a:032x}"), format!("{b:032x}"));
        let uuid = [0..8, 8..12, 12..16, 16..20, 20..32].map(|part| &digits[part]).join("-");
        field(2, Value::Bytes(&[hex, uuid].map(|id| attribute(b"id", &field(1, Value::Bytes(id.as_bytes())))).concat()))
    };
    let bytes: Vec<u8> = (0..1000).flat_map(&mut span).collect();
    let plain = SpanGroup { source: Source::default().into(), count: 1000, bytes: bytes.into() };
    let seal = seal(1, SpanBuffer::from_iter([Compactor::default().compact(&plain)]));
    // 16 bytes for each ID, and under 3 for its place in the filter.
    assert!(check(&mut Packer::default(), &[Item::Seal(&seal)], Effort::Fast) < 2000 * 20);
}

#[test]
fn the_ids_of_a_visits_spans_take_a_byte_each_on_a_link_and_in_a_pack() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut sizes = |is_near: bool| {
        let mut link = Compactor::default();
        let mut visit = |_| {
            let top: u64 = random.random();
            let mut span = |steps| {
                let id = if is_near { after_steps(top, steps) } else { random.random() };
                field(
                    2,
                    Value::Bytes(
                        &[(2, id), (4, top)].map(|(at, id)| field(at, Value::Bytes(&id.to_be_bytes()))).concat(),
                    ),
                )
            };
            let bytes: Vec<u8> = [1, 2, 100, 127, -128].into_iter().flat_map(&mut span).collect();
            link.compact(&SpanGroup { source: Source::default().into(), count: 5, bytes: bytes.into() })
        };
        let seal = seal(1, SpanBuffer::from_iter((0..200).map(&mut visit)));
        let on_link: usize = seal.spans.groups().map(|(_, bytes)| bytes.len()).sum();
        [on_link, check(&mut Packer::default(), &[Item::Seal(&seal)], Effort::Fast)]
    };
    let (near, far) = (sizes(true), sizes(false));
    // In each visit, four IDs are seven bytes shorter. The last span's is too far from the one before it.
    assert!((0..2).all(|place| near[place] + 190 * 4 * 7 < far[place]), "{near:?} against {far:?}");
}

#[test]
fn every_flipped_bit_and_every_cut_is_detected() {
    let seals = seals(&mut StdRng::seed_from_u64(3), 3);
    let pack = Packer::default().pack(&seals.iter().map(Item::Seal).collect::<Vec<_>>(), Effort::Small);
    for place in 0..pack.len() {
        let mut damaged = pack.clone();
        damaged[place] ^= 1 << (place % 8);
        assert!(Directory::verify(&damaged).is_err() && Directory::verify(&pack[..place]).is_err(), "{place}");
    }
    let newer = [&pack[..3], &[99], &pack[4..]].concat();
    assert_eq!(Directory::parse(&newer), Err(PackError::Version(99)));
}

#[test]
fn damage_behind_a_matching_checksum_never_panics() {
    let random = &mut StdRng::seed_from_u64(4);
    let mut seals = seals(random, 4);
    seals.insert(0, recurring_seals(random, 10).1.remove(9));
    let mut refused = 0;
    for effort in [Effort::Fast, Effort::Small] {
        let pack = Packer::default().pack(&seals.iter().map(Item::Seal).collect::<Vec<_>>(), effort);
        let first = Directory::parse(&pack).unwrap().entries[0].location;
        for range in [8..first.note.range().start, first.note.range(), first.block.range()].iter().cycle().take(9000) {
            let mut damaged = pack.clone();
            let (checksum, content) = damaged[range.clone()].split_at_mut(8);
            (0..random.random_range(1..4)).for_each(|_| mutate(&mut content[1..], random));
            checksum.copy_from_slice(&xxh3_64(content).to_le_bytes());
            let section = &damaged[range.clone()];
            assert!(is_intact(section));
            let _ = (Directory::verify(&damaged), Note::parse(section));
            let read = |block: Block| block.terms([0], &mut drop).and(block.entry(0));
            refused += usize::from(Block::open(section).and_then(read).is_err());
        }
    }
    assert!(refused > 12_000);
}

/// Spans of a few shapes, with a field of every sort that has terms. Each sort is constant in some shapes and varies in
/// others, and their statements end at different places.
fn recurring_span(random: &mut StdRng, ids: &mut [u64; 2]) -> Vec<u8> {
    let shape = random.random_range(0..4u64);
    let mut varied = |sort: u64| if (shape + sort).is_multiple_of(2) { 7 } else { random.random_range(0..1u64 << 40) };
    let string = |text: &str| field(1, Value::Bytes(text.as_bytes()));
    let statement = format!("statement {shape} {}", "SELECT parcel FROM depot ".repeat(20));
    let pair = attribute(b"cause", &string(&varied(0).to_string()))[2..].to_vec();
    let event = [field(1, Value::Fixed64(varied(1))), field(2, Value::Bytes(b"retry")), field(3, Value::Bytes(&pair))];
    let fields = [
        field(5, Value::Bytes(format!("operation {}", varied(2)).as_bytes())),
        field(7, Value::Fixed64(varied(3))),
        attribute(b"path", &string(&format!("/parcels/{:032x}", varied(4)))),
        attribute(b"count", &field(3, Value::Varint(varied(5)))),
        attribute(b"is_late", &field(2, Value::Varint(varied(6) % 2))),
        attribute(b"weight", &field(4, Value::Fixed64((varied(7) as f64 / 4.0).to_bits()))),
        attribute(b"tags", &field(5, Value::Bytes(&field(1, Value::Bytes(&string(&varied(8).to_string())))))),
        field(11, Value::Bytes(&event.concat())),
        field(13, Value::Bytes(&field(4, Value::Bytes(&pair)))),
        field(15, Value::Bytes(&field(3, Value::Varint(varied(9) % 5)))),
        attribute(b"statement", &string(&statement[..300 + 40 * random.random_range(0..5)])),
    ];
    *ids = [0, 1]
        .map(|_| *[ids[0], ids[1], random.random(), after_steps(ids[0], random.random())].choose(random).unwrap());
    [field(2, Value::Bytes(&ids[0].to_be_bytes())), field(4, Value::Bytes(&ids[1].to_be_bytes())), fields.concat()]
        .concat()
}

/// The same seals as OTLP, and compact from two links.
fn recurring_seals(random: &mut StdRng, count: u64) -> (Vec<Seal>, Vec<Seal>) {
    let (mut links, mut ids) = (<[Compactor; 2]>::default(), [1, 2]);
    let mut recurring = |_| {
        let spans = (0..6).flat_map(|_| field(2, Value::Bytes(&recurring_span(random, &mut ids))));
        SpanGroup { count: 6, bytes: Vec::from_iter(spans).into(), ..group(random, 0) }
    };
    let plain: Vec<Seal> =
        (1..=count).map(|trace| seal(trace, SpanBuffer::from_iter((0..2).map(&mut recurring)))).collect();
    let compact = |seal: &Seal| {
        let spans = seal.spans.to_otlp().iter().zip(&mut links).map(|(group, link)| link.compact(group)).collect();
        Seal { spans, ..seal.clone() }
    };
    let compact = plain.iter().map(compact).collect();
    (plain, compact)
}

fn items(seals: &[Seal]) -> Vec<Item<'_>> {
    seals.iter().map(Item::Seal).collect()
}

#[test]
fn compact_spans_come_back_as_they_were_and_have_the_same_filters() {
    let (plain, compact) = recurring_seals(&mut StdRng::seed_from_u64(5), 300);
    let held =
        |seals: &[Seal]| seals.iter().flat_map(|seal| seal.spans.groups()).map(|(_, bytes)| bytes.len()).sum::<usize>();
    assert!(held(&compact) < held(&plain) / 3);
    for packed in [&plain, &compact] {
        check_spans_and_notes(packed, &plain);
    }
}

/// A template's first span tells for all only where no value can change whether a span has failed.
#[test]
fn spans_of_one_template_are_found_as_failed_only_if_they_have() {
    let text = |key: &[u8], text: &str| attribute(key, &field(1, Value::Bytes(text.as_bytes())));
    let integer = |key: &[u8], number| attribute(key, &field(3, Value::Varint(number)));
    let status = |code| field(15, Value::Bytes(&field(3, Value::Varint(code))));
    let exception = field(11, Value::Bytes(&field(2, Value::Bytes(b"exception"))));
    let shapes: [&dyn Fn(u64) -> Vec<u8>; 6] = [
        &|number| [integer(b"n", number), status(2)].concat(),
        &|number| [integer(b"n", number), status(1)].concat(),
        &|number| status(number % 3),
        &|number| integer(b"http.response.status_code", 200 + number * 37 % 400),
        &|number| {
            [text(b"outcome", "CLIENT_ERROR"), integer(b"status", 400 + number), text(b"error.type", "E")].concat()
        },
        &|number| [field(6, Value::Varint(1 + number % 3)), exception.clone()].concat(),
    ];
    for shape in shapes {
        let (mut link, ids) = (Compactor::default(), [2, 4].map(|id| field(id, Value::Bytes(&[id as u8; 8]))).concat());
        let spans = |number| field(2, Value::Bytes(&[ids.clone(), shape(number)].concat())).into();
        let group = |number| SpanGroup { source: Source::default().into(), count: 1, bytes: spans(number) };
        let plain = Vec::from_iter((1..100).map(|number| seal(number, vec![group(number)])));
        let compact =
            Vec::from_iter((1..100).map(|number| seal(number, SpanBuffer::from_iter([link.compact(&group(number))]))));
        let (_, last) = compact[98].spans.groups().next().unwrap();
        assert!(backtrail_span::group::spans(last).all(|span| span.template.is_some()));
        check_spans_and_notes(&compact, &plain);
    }
}

/// A pack of `packed` has the spans and outlines of `plain`, and filters of exactly their terms.
fn check_spans_and_notes(packed: &[Seal], plain: &[Seal]) {
    let pack = Packer::default().pack(&items(packed), Effort::Small);
    let entries = Directory::verify(&pack).unwrap().entries;
    assert_eq!(entries.len(), plain.len());
    for (entry, seal) in entries.iter().zip(plain) {
        let content = Content::read(entry.location.block.of(&pack).unwrap(), entry.location.slot).unwrap();
        assert!(content.spans == seal.spans.to_otlp(), "{}", seal.trace);
        // A filter's size comes from an estimate of its distinct terms, which may be a few under their number.
        let (note, terms) =
            (Note::parse(entry.location.note.of(&pack).unwrap()).unwrap(), Vec::from_iter(terms_of(&content)));
        let mut filters = (terms.len() * 9 / 10..=terms.len()).map(|count| filter_of(seal.trace, &terms, count));
        assert!(filters.any(|filter| filter.as_bytes() == note.filter), "{}", seal.trace);
        assert_eq!(note.outline, Some(Outline::of(&seal.headline, &seal.triggers, &seal.gaps)));
    }
}

/// Each field of a span recurs, varies or is one of a few, as `shape` decides. Values of every form recur too.
fn span_of_shape(shape: u64, random: &mut StdRng) -> Vec<u8> {
    let mut layout = StdRng::seed_from_u64(shape);
    let mut one = |depth: u32| {
        let seed = [layout.random(), random.random_range(0..3), random.random()][layout.random_range(0..3)];
        let own = &mut StdRng::seed_from_u64(seed);
        let text = [&b"/parcels/"[..9 * layout.random_range(0..2)], &text(own)].concat();
        let number = own.random::<u64>() >> [0, own.random_range(0..64)][own.random_range(0..2)];
        let values = [
            Value::Bytes(&text),
            Value::Bytes(&text),
            Value::Varint(number),
            Value::Fixed64(number),
            Value::Fixed32(number as u32),
        ];
        let (value, key) = (
            *values.choose(&mut layout).unwrap(),
            *["", "id", "error", "http.status_code"].choose(&mut layout).unwrap(),
        );
        let pair = |any: Vec<u8>| [field(1, Value::Bytes(key.as_bytes())), field(2, Value::Bytes(&any))].concat();
        match layout.random_range(0..5) {
            0 => field(layout.random_range(1..20), value),
            1 if depth == 1 => field(1, Value::Fixed64(number)),
            1 => field(5, Value::Bytes(&text)),
            2 => field([9, 3][depth as usize], Value::Bytes(&pair(field(1, Value::Bytes(&text))))),
            _ => field([9, 3][depth as usize], Value::Bytes(&pair(field(layout.random_range(1..9), value)))),
        }
    };
    let (own, event) =
        (Vec::from_iter((0..shape % 9).flat_map(|_| one(0))), Vec::from_iter((0..shape % 4).flat_map(|_| one(1))));
    let [id, parent, start, end] =
        [0; 4].map(|_| [random.random(), random.random_range(0..300), 1 << 63][random.random_range(0..3)]);
    let ids = [(2, id), (4, parent)].map(|(at, id)| field(at, Value::Bytes(&u64::to_be_bytes(id))));
    let times = [(7, start), (8, end)].map(|(at, time)| field(at, Value::Fixed64(time)));
    [ids.concat(), times.concat(), own, if event.is_empty() { event } else { field(11, Value::Bytes(&event)) }].concat()
}

/// The groups as they were recorded, and a seal of them as two links send them.
fn recorded_and_sent(trace: u64, links: &mut [Compactor; 2], random: &mut StdRng) -> (Vec<SpanGroup>, Seal) {
    let mut record = |count: u32| {
        let mut any_span = |_| match random.random_range(0..8) {
            0 => field(2, Value::Bytes(&text(random))),
            shape => field(2, Value::Bytes(&span_of_shape(trace / 20 * 8 + shape, random))),
        };
        SpanGroup { count, bytes: Vec::from_iter((0..count).flat_map(&mut any_span)).into(), ..group(random, 0) }
    };
    let recorded = Vec::from_iter((0..trace as u32 % 6).map(&mut record));
    let sent = recorded.iter().zip(0..).map(|(group, place)| links[place % 2].compact(group));
    let sent = seal(trace, SpanBuffer::from_iter(sent));
    (recorded, sent)
}

#[test]
fn spans_of_any_shape_are_read_as_they_were_recorded() {
    let (mut packer, mut links, random) = (Packer::default(), Default::default(), &mut StdRng::seed_from_u64(6));
    for round in 0..30 {
        let traces = (20 * round..20 * round + 20).map(|trace| recorded_and_sent(trace, &mut links, random));
        let (recorded, sent): (Vec<_>, Vec<_>) = traces.unzip();
        assert!(sent.iter().map(|seal| seal.spans.to_otlp()).eq(recorded), "round {round}");
        check(&mut packer, &items(&sent), [Effort::Fast, Effort::Small][round as usize % 2]);
    }
}

#[test]
fn values_that_do_not_fit_their_template_are_kept_and_harm_no_other_span() {
    let (mut packer, random) = (Packer::default(), &mut StdRng::seed_from_u64(7));
    let sound = recurring_seals(random, 12).1.split_off(9);
    let span = |_| {
        field(
            2,
            Value::Bytes(&attribute(
                b"id",
                &field(1, Value::Bytes(format!("{:x}", random.random::<u128>()).as_bytes())),
            )),
        )
    };
    let plain =
        SpanGroup { source: Source::default().into(), count: 8, bytes: Vec::from_iter((0..8).flat_map(span)).into() };
    let mut link = Compactor::default();
    let (_, (head, whole)) = (link.compact(&plain), link.compact(&plain));
    let flipped = |place: usize| [&whole[..place], &[whole[place] ^ 1 << (place % 8)], &whole[place + 1..]].concat();
    // A span's length is its second byte or its third. One of these gives the first span a byte too many.
    let longer = |place: usize| {
        let end = whole.len().min(place + 1 + usize::from(whole[place]));
        [&whole[..place], &[whole[place].wrapping_add(1)], &whole[place + 1..end], &[0], &whole[end..]].concat()
    };
    let cuts = (0..whole.len()).step_by(29).map(|len| whole[..len].to_vec());
    for bytes in (0..whole.len().min(200)).map(flipped).chain(cuts).chain([1, 2].map(longer)) {
        let damaged = Seal { spans: SpanBuffer::from_iter([(head.clone(), bytes)]), ..sound[1].clone() };
        check(&mut packer, &[&sound[0], &damaged, &sound[2]].map(Item::Seal), Effort::Fast);
    }
}
