//! Any bytes as a call to the store or its answer. One that decodes must survive being sent again.
#![no_main]

use backtrail_wire::store::{Prior, Sync, Synced};
use backtrail_wire::tagged::{decode, encode};

type Message = Result<Sync, Result<Synced, Prior>>;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(message) = decode::<Message>(bytes) {
        assert_eq!(decode::<Message>(&encode(&message)).unwrap(), message);
    }
});
