//! Spans cross a link as templates' values, and come out as they went in.

use std::sync::Arc;

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{Body, Header, Record, flag};
use backtrail_span::{Learner, Template, group};
use backtrail_wire::frame::Codec;
use backtrail_wire::link::{Piece, ToCoordinator};
use backtrail_wire::uplink::{self, MOST_TEMPLATE_BYTES, Received, Sender, Shared};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

/// As values, once the learner has a template for it.
fn add_span(header: Header, span: &[u8], learner: &mut Learner, piece: &mut Piece) {
    let mut values = Vec::new();
    let number = learner.encode(span, &mut values);
    let body = number.map_or(Body::Span(span), |template| Body::Templated { template, values: &values });
    Record { header, body }.append_to(&mut piece.records);
    piece.templates.extend(number.map(|number| Arc::clone(learner.get(number).unwrap())));
}

/// A piece of four spans whose 2 kB name changes with `era`, and those spans as a group of OTLP.
fn piece(learner: &mut Learner, random: &mut SmallRng, era: u64) -> (Piece, Vec<u8>) {
    let (mut piece, mut expected, mut name) = (Piece::default(), Vec::new(), vec![0; 2_000]);
    SmallRng::seed_from_u64(era).fill_bytes(&mut name);
    for _ in 0..4 {
        let mut span = Vec::new();
        write_field(&mut span, 2, Value::Bytes(&random.random::<[u8; 8]>()));
        write_field(&mut span, 5, Value::Bytes(&name));
        let header = Header { trace: 1.into(), visit: random.random_range(1..3), source: 0, flags: 0 };
        add_span(header, &span, learner, &mut piece);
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
            Received::NoTemplates => (*templates, resets) = (Vec::new(), resets + 1),
            Received::Template(definition) => {
                let base = Template::base_of(definition).map(|base| &templates[base as usize]);
                templates.push(Template::from_definition(definition, base).unwrap());
            }
            Received::Piece(parcel) => {
                for sent in parcel.groups().map(Option::unwrap) {
                    let before = got.len();
                    group::decode(sent.bytes, |number| templates.get(number as usize), &mut got);
                    assert!((sent.size as usize).abs_diff(got.len() - before) < 32 * sent.count as usize);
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

#[test]
fn values_give_the_facts_and_digest_that_their_spans_give() {
    let (mut learner, random, mut sender) = (Learner::new(1 << 20), &mut SmallRng::seed_from_u64(3), Sender::default());
    let mut read = |piece: Piece| {
        let mut parts = Vec::new();
        uplink::receive(&mut Codec::default(), &frames(&mut sender, &mut Shared::default(), piece), |received| {
            if let Received::Piece(parcel) = received {
                parts = vec![parcel.facts.to_vec(), parcel.digest.to_vec()];
            }
        })
        .unwrap();
        parts
    };
    let mut templated = 0;
    for _ in 0..2_000 {
        let (mut plain, mut compact) = (Piece::default(), Piece::default());
        for id in 1..5u64 {
            let (mut span, start) = (Vec::new(), random.random_range(1..1 << 40));
            write_field(&mut span, 2, Value::Bytes(&id.to_be_bytes()));
            write_field(&mut span, 4, Value::Bytes(&(id / 2).to_be_bytes()));
            write_field(&mut span, 5, Value::Bytes([&b"GET /orders"[..], b"SELECT"][id as usize % 2]));
            write_field(&mut span, 6, Value::Varint([3, 1 + id][id as usize % 2]));
            write_field(&mut span, 7, Value::Fixed64(start));
            write_field(&mut span, 8, Value::Fixed64(start + random.random_range(0..1 << 30)));
            match random.random_range(0..8) {
                0 => write_field(&mut span, 15, Value::Bytes(b"\x18\x02")),
                1 => write_field(&mut span, 9, Value::Bytes(b"\x0a\x10http.status_code\x12\x03\x18\xf7\x03")),
                2 => write_field(&mut span, 11, Value::Bytes(b"\x12\x09exception")),
                _ => {}
            }
            let flags = [0, flag::TOP, flag::REPEATABLE][random.random_range(0..3)];
            let header = Header { trace: 1.into(), visit: 1, source: 0, flags };
            Record { header, body: Body::Span(&span) }.append_to(&mut plain.records);
            add_span(header, &span, &mut learner, &mut compact);
        }
        templated += compact.templates.len();
        assert_eq!(read(compact), read(plain));
    }
    assert!(templated > 7_000, "{templated}");
}
