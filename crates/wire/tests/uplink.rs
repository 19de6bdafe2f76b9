//! Spans cross a link as templates' values, and come out as they went in.

use std::sync::Arc;

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{Body, Header, Record};
use backtrail_pack::parts::{Address, Batcher, Page, Placement, Start, Stub, read_part};
use backtrail_span::{Learner, Template, group};
use backtrail_wire::frame::Codec;
use backtrail_wire::link::{Piece, ToCoordinator};
use backtrail_wire::uplink::{self, MOST_TEMPLATE_BYTES, Received, Sender, Shared};
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

/// A piece of four spans whose 2 kB name changes with `era`, and those spans as a group of OTLP.
fn piece(learner: &mut Learner, random: &mut SmallRng, era: u64) -> (Piece, Vec<u8>) {
    let (mut piece, mut expected, mut name) = (Piece::default(), Vec::new(), vec![0; 2_000]);
    SmallRng::seed_from_u64(era).fill_bytes(&mut name);
    for _ in 0..4 {
        let mut span = Vec::new();
        write_field(&mut span, 2, Value::Bytes(&random.random::<[u8; 8]>()));
        write_field(&mut span, 5, Value::Bytes(&name));
        let (start, before) = (piece.records.len(), piece.templated.values.len());
        let header = Header { trace: 1.into(), visit: random.random_range(1..3), source: 0, flags: 0 };
        Record { header, body: Body::Span(&span) }.append_to(&mut piece.records);
        if let Some(number) = learner.encode(&span, &mut piece.templated.values) {
            let template = Arc::clone(learner.get(number).unwrap());
            piece.templated.spans.push((start, template, piece.templated.values.len() - before));
        }
        write_field(&mut expected, 2, Value::Bytes(&span));
    }
    (piece, expected)
}

fn frames(sender: &mut Sender, shared: &mut Shared, piece: Piece) -> Vec<u8> {
    let mut frames = Vec::new();
    sender.encode(
        &mut Codec::default(),
        shared,
        &mut vec![ToCoordinator::Ping, ToCoordinator::Piece(piece)],
        &mut frames,
    );
    frames
}

#[test]
fn links_that_come_go_and_fill_up_get_each_template_before_its_spans() {
    let (mut sender, mut learner, random) =
        (Sender::default(), Learner::new(64 << 20), &mut SmallRng::seed_from_u64(1));
    let (mut links, mut resets, mut least) = (<[(Shared, Vec<Template>); 2]>::default(), 0, usize::MAX);
    for round in 0..8_000 {
        if round % 1_001 == 0 {
            links[0] = Default::default();
        }
        let ((shared, templates), (piece, expected)) =
            (&mut links[round % 2], piece(&mut learner, random, round as u64 / 8));
        let (frames, mut got) = (frames(&mut sender, shared, piece), Vec::new());
        let used = uplink::receive(&mut Codec::default(), &frames, |received| match received {
            Received::Message(message) => assert_eq!(message, ToCoordinator::Ping),
            Received::Stubs(_) | Received::Placed(..) => panic!("nothing is uploaded"),
            Received::NoTemplates => (*templates, resets) = (Vec::new(), resets + 1),
            Received::Template(definition) => {
                let base = Template::base_of(definition).map(|base| &templates[base as usize]);
                templates.push(Template::from_definition(definition, base).unwrap());
            }
            Received::Piece(parcel) => {
                for sent in parcel.groups().map(Option::unwrap) {
                    let before = got.len();
                    group::decode(sent.bytes, |number| templates.get(number as usize), &mut got);
                    assert_eq!(sent.size as usize, got.len() - before);
                }
            }
        });
        assert!(used.unwrap() == frames.len() && got == expected, "round {round}");
        assert!(
            templates.iter().map(|template| template.as_bytes().len()).sum::<usize>() < MOST_TEMPLATE_BYTES + 10_000
        );
        least = least.min(frames.len());
    }
    assert!(resets > 0 && least < 1_000, "{resets} resets, and {least} bytes at best");
}

/// A log of batches, in which a position is an index.
fn section(log: &[Bytes], address: Address) -> &[u8] {
    &log[address.position as usize][address.extent.range()]
}

#[test]
fn uploads_that_commit_in_any_order_are_read_back_with_a_few_pages() {
    let (mut sender, mut learner, random) =
        (Sender::default(), Learner::new(64 << 20), &mut SmallRng::seed_from_u64(3));
    let (mut shared, mut batcher, mut codec) = (Shared::default(), Batcher::default(), Codec::default());
    let (mut log, mut under_way, mut most_pages, mut read) = (Vec::new(), Vec::new(), 0, 0);
    // The eras' templates fill one dictionary and begin a second.
    for round in 0..1_500 {
        let ((piece, expected), mut frames, mut stubs) = (piece(&mut learner, random, round / 2), Vec::new(), vec![]);
        let mut messages = vec![ToCoordinator::Piece(piece)];
        sender.encode_uploading(&mut codec, (&mut shared, Some(&mut batcher)), &mut messages, &mut frames);
        let used = uplink::receive(&mut codec, &frames, |received| match received {
            Received::Stubs(parcel) => stubs.extend(parcel.groups().map(|group| group.unwrap().bytes.to_vec())),
            other => panic!("{other:?} crossed the link"),
        });
        assert!(used.unwrap() == frames.len() && frames.len() < 1_000);
        under_way.push((batcher.cut(), stubs, expected));
        while !under_way.is_empty() && (round == 1_499 || random.random_bool(0.6)) {
            let (batch, stubs, expected) = under_way.swap_remove(random.random_range(0..under_way.len()));
            let start = Start { shard: 0, position: log.len() as u64, offset: 0 };
            log.push(batch.bytes.clone());
            let Placement { page, .. } = batcher.committed(batch, start);
            let last = Page::parse(section(&log, page)).unwrap();
            let earlier: Vec<_> = last.earlier.iter().map(|&page| Page::parse(section(&log, page)).unwrap()).collect();
            let pages: Vec<_> = earlier.iter().chain([&last]).collect();
            let part = |stub: &Vec<u8>| section(&log, start.address(Stub::parse(stub).unwrap().extent));
            let got: Vec<u8> = stubs.iter().flat_map(|stub| read_part(part(stub), &pages).unwrap().bytes).collect();
            assert!(got == expected, "round {round}");
            (most_pages, read) = (most_pages.max(pages.len()), read + 1);
        }
    }
    assert!(read == 1_500 && (3..=10).contains(&most_pages), "{most_pages} pages");
}

#[test]
fn a_damaged_frame_never_panics() {
    let (mut learner, random, mut refused) = (Learner::new(1 << 20), &mut SmallRng::seed_from_u64(2), 0);
    let (mut sender, mut shared) = (Sender::default(), Shared::default());
    for _ in 0..5_000 {
        let mut frames = frames(&mut sender, &mut shared, piece(&mut learner, random, 0).0);
        let place = random.random_range(0..frames.len());
        frames[place] = random.random();
        let read = uplink::receive(&mut Codec::default(), &frames, |received| {
            let Received::Piece(parcel) = received else { return };
            for sent in parcel.groups().flatten() {
                group::decode(sent.bytes, |_| learner.get(1).cloned(), &mut Vec::new());
            }
        });
        refused += usize::from(read.is_err());
    }
    assert!(refused > 50, "{refused}");
}
