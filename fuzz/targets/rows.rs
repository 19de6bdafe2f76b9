//! Any template and values, which must come back from a pack as the link's decoder gives them, with all their terms, as must
//! a skeleton that repeats them. And any change to the rows of that pack, behind its checksum.
#![no_main]

use std::collections::BTreeSet;
use std::sync::Arc;

use backtrail_model::{Attempt, Class, GroupHead, Seal, Source};
use backtrail_pack::{Block, Directory, Effort, Item, LinkOrigin, Note, Packer, Templates, salted, term};
use backtrail_query::{Exhibit, Sieve, Terms, Trial};
use backtrail_span::{FIXED_LEN, group};

type Damage = Vec<(u16, u8)>;

libfuzzer_sys::fuzz_target!(|input: (&[u8], Vec<&[u8]>, Damage)| {
    let (template, all_values, changes) = input;
    let (templates, mut writer, mut bytes) = (Arc::new(Templates::default()), group::Writer::default(), Vec::new());
    templates.define(&[&[0], template].concat()).ok();
    for values in all_values.iter().filter(|values| values.len() >= FIXED_LEN).cycle().take(5) {
        writer.values(0, values, &mut bytes);
    }
    let head = GroupHead { origin: Arc::new(LinkOrigin::new(Source::default().into(), templates)), count: 5, size: 0 };
    let spans = [(head, bytes)].into_iter().collect();
    // Values have their IDs in the other byte order.
    let echo =
        |values: &&[u8]| Vec::from_iter(values.iter().take(8).rev().chain(values.iter().skip(FIXED_LEN)).copied());
    let (base, chunks, gaps, triggers, trigger_count, stored_by, headline, round, filing) = Default::default();
    let seal = Seal {
        trace: 1.into(),
        attempt: Attempt::default(),
        class: Class::Error,
        as_of_unix_us: 0,
        watched_until_unix_us: 0,
        skeleton: all_values.iter().flat_map(echo).collect(),
        spans,
        base,
        chunks,
        gaps,
        triggers,
        trigger_count,
        stored_by,
        headline,
        round,
        filing,
        is_correction: false,
    };
    let pack = Packer::default().pack(&[Item::Seal(&seal)], Effort::Fast);
    let location = Directory::verify(&pack).unwrap().entries[0].location;
    let mut section = location.block.of(&pack).unwrap().to_vec();
    let (block, expected, mut indexed) = (Block::open(&section).unwrap(), seal.spans.to_otlp(), BTreeSet::new());
    let content = block.entry(0).unwrap();
    assert!(content.spans == expected && content.evidence.unwrap().skeleton == seal.skeleton);
    block.terms([0], &mut |hash| _ = indexed.insert(hash)).unwrap();
    let filter =
        sbbf_rs_safe::Filter::from_bytes(Note::parse(location.note.of(&pack).unwrap()).unwrap().filter).unwrap();
    term::of_group(&expected[0], &mut |term| {
        assert!(indexed.contains(&term.hash()) && filter.contains_hash(salted(term.hash(), seal.trace)), "{term:?}");
    });

    let (checksum, content) = section.split_at_mut(8);
    changes.into_iter().for_each(|(place, byte)| content[1 + usize::from(place) % (content.len() - 1)] = byte);
    checksum.copy_from_slice(&xxhash_rust::xxh3::xxh3_64(content).to_le_bytes());
    let _ = Block::open(&section).map(|block| {
        (block.entry(0), block.terms([0], &mut drop), block.numbers(&[0], &mut <_>::default(), &mut |_, _| {}))
    });
    let query = Some("{name =~ \"a.*\" || .a > 1} > {.backtrail.failed = true}".parse().unwrap());
    let (exhibit, trial) = (Exhibit { trial: 0, slot: 0, is_seal: true }, Trial::new(seal.trace, 1, false));
    let _ = Sieve::new(&Terms { query, ..Terms::default() }).examine(&section, &[exhibit], &mut [trial]);
});
