//! Any bytes on a link, in either direction. A message that decodes must survive being sent again, and no piece may
//! panic the coordinator's readers.
#![no_main]

use backtrail_digest::{Clocks, Merger};
use backtrail_model::version::Version;
use backtrail_model::{Crumb, HostId};
use backtrail_wire::facts;
use backtrail_wire::frame::Codec;
use backtrail_wire::link::{ToAgent, ToCoordinator};
use backtrail_wire::repeats::Restorer;
use backtrail_wire::uplink::{Parcel, Received, Sender, Shared, receive};

fn read_piece(parcel: Parcel<'_>) {
    let _ = facts::read(parcel.facts, Crumb { host: HostId(1), epoch_tag: 1 }, 0, &mut Default::default());
    let mut merger = Merger::default();
    merger.add(parcel.digest);
    merger.merged().finish(&[], &[], &Clocks::default());
}

/// The messages in an agent's frames, other than pieces and their templates.
fn messages(codec: &mut Codec, input: &[u8]) -> Vec<ToCoordinator> {
    let mut messages = Vec::new();
    let _ = receive(codec, input, |received| match received {
        Received::Message(message) => messages.push(message),
        Received::Piece(parcel) => read_piece(parcel),
        Received::Template(_) | Received::NoTemplates => {}
    });
    messages
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let framed = [&(bytes.len() as u32).to_le_bytes()[..], &[Version::NEWEST.0, 0, 0, 0, 0], bytes].concat();
    for input in [bytes, &framed] {
        let codec = &mut Codec::default();
        let (mut first, mut frames, mut second) = (Vec::<ToAgent>::new(), Vec::new(), Vec::<ToAgent>::new());
        let _ = codec.decode(input, |message| first.push(message));
        let mut restorer = Restorer::default();
        for message in &first {
            let ToAgent::RollCall(call) = message else { continue };
            assert!(call.asked.iter().all(|batch| batch.to_vec().len() <= batch.len().min(8 * batch.size())));
            let _ = restorer.restore(&mut call.clone());
        }
        codec.encode(&first, true, &mut frames);
        assert_eq!(codec.decode(&frames, |message| second.push(message)).unwrap(), frames.len());
        assert_eq!(first, second);

        let (first, mut frames) = (messages(codec, input), Vec::new());
        Sender::default().encode(codec, &mut Shared::default(), &mut first.clone(), &mut frames);
        assert_eq!(first, messages(codec, &frames));
    }
});
