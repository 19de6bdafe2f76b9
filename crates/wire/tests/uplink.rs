//! Spans cross a link as templates' values, and come out as they went in.

use std::sync::Arc;

use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{Body, Header, Record};
use backtrail_span::{Learner, Template, group};
use backtrail_wire::frame::Codec;
use backtrail_wire::link::{Piece, ToCoordinator};
use backtrail_wire::uplink::{self, MOST_TEMPLATE_BYTES, Received, Sender, Shared};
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
