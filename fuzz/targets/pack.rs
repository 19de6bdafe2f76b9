//! Any bytes as spans, which must come back; and any bytes behind a pack's checksums and compression.
#![no_main]

use backtrail_model::proto::{Value, write_field};
use backtrail_model::{Attempt, Chunk, Class, Source, SpanGroup, Ticket};
use backtrail_pack::{Block, Content, Directory, Effort, Entries, Item, Note, Packer, VERSION};

fn section(version: u8, content: &[u8]) -> Vec<u8> {
    let rest = [&[version], content].concat();
    [&xxhash_rust::xxh3::xxh3_64(&rest).to_le_bytes()[..], &rest].concat()
}

fn stream(raw: &[u8]) -> Vec<u8> {
    let packed = lz4_flex::block::compress(raw);
    [&(packed.len() as u32).to_le_bytes()[..], &(raw.len() as u32).to_le_bytes(), &packed].concat()
}

libfuzzer_sys::fuzz_target!(|parts: [&[u8]; 4]| {
    let mut bytes = Vec::new();
    [0, 1, 0].into_iter().for_each(|part| write_field(&mut bytes, 2, Value::Bytes(parts[part])));
    bytes.extend(parts[2]);
    let spans = vec![SpanGroup { source: Source::default().into(), count: 3, bytes: bytes.into() }].into();
    let attempt = Attempt { sealer: 1, ticket: Ticket(1) };
    let chunk = Chunk { trace: 1.into(), attempt, class: Class::Error, index: 0, spans };
    let pack = Packer::default().pack(&[Item::Chunk(&chunk)], Effort::Fast);
    let block = Directory::verify(&pack).unwrap().entries[0].location.block.of(&pack).unwrap();
    assert!(Content::read(block, 0).unwrap().spans == chunk.spans.to_otlp());

    let (codec, any) = (&block[9..10], section(VERSION, parts[0]));
    let [shape, codes, listed] = [0, 1, 3].map(|part| stream(parts[part]));
    for (version, more) in [(6, Vec::new()), (VERSION, stream(parts[2]))] {
        let block = section(version, &[codec, &shape, &codes, &listed, &more, parts[2]].concat());
        let _ = (Content::read(&block, 0), Entries::open(&block).map(|entries| entries.evidence(0)));
    }
    let _ = Block::open(&section(2, &[codec, &shape, &listed, parts[2]].concat()));
    let _ = (Block::open(&any), Note::parse(&any));
    let other = section(VERSION, parts[1]);
    let _ = Directory::verify(&[&pack[..4], &(any.len() as u32).to_le_bytes(), &any, &other].concat());
});
