//! Any bytes on a link, in either direction. Whatever decodes must survive being sent again.
#![no_main]

use backtrail_model::record::records;
use backtrail_wire::frame::{Codec, VERSION};
use backtrail_wire::link::{ToAgent, ToCoordinator};
use backtrail_wire::uplink::{Received, Receiver, Sender, Shared};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let framed = [&(bytes.len() as u32).to_le_bytes()[..], &[VERSION, 0, 0, 0, 0], bytes].concat();
    for input in [bytes, &framed] {
        let codec = &mut Codec::default();
        let (mut first, mut frames, mut second) = (Vec::<ToAgent>::new(), Vec::new(), Vec::<ToAgent>::new());
        let _ = codec.decode(input, |message| first.push(message));
        codec.encode(&first, true, &mut frames);
        assert_eq!(codec.decode(&frames, |message| second.push(message)).unwrap(), frames.len());
        assert_eq!(first, second);

        let (mut first, mut frames, mut second) = (Received::default(), Vec::new(), Received::default());
        let _ = Receiver::default().decode(codec, input, &mut first);
        let first: Vec<_> = first.into_messages().collect();
        if first.is_empty() {
            continue;
        }
        Sender::default().encode(codec, &mut Shared::default(), &mut first.clone(), &mut frames);
        Receiver::default().decode(codec, &frames, &mut second).unwrap();
        assert_eq!(first, Vec::from_iter(second.into_messages()));
        for message in first {
            if let ToCoordinator::Piece(piece) = message {
                records(&piece.records).flatten().for_each(|(record, _)| _ = record.crumbs().count());
            }
        }
    }
});
