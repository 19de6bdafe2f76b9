//! Calls to the store, as MessagePack with each field and variant under its name.
//!
//! A call may be relayed or sent to several nodes, so its writer does not know its reader's version. A reader skips the fields
//! that it does not know, and fails on such a variant. Names make a value two to seven times as long, so links and stored data
//! are positional instead (journal/rolling-upgrades.md).

use backtrail_model::version::Version;
use serde::{Deserialize, Serialize};

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    Version::NEWEST.scope(|| rmp_serde::to_vec_named(value)).expect("plain data always encodes")
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Unreadable> {
    Version::NEWEST.scope(|| rmp_serde::from_slice(bytes)).map_err(Unreadable)
}

#[derive(Debug, thiserror::Error)]
#[error("a message is corrupt, or needs a newer release than this node runs: {0}")]
pub struct Unreadable(rmp_serde::decode::Error);

#[test]
fn two_releases_read_each_others_fields_and_a_new_variant_is_named() {
    use backtrail_model::version::Since;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Old {
        Status { pins: u64 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum New {
        Status {
            #[serde(default, with = "Since::<10>")]
            watches: Vec<u64>,
            pins: u64,
        },
        Pause(u32),
    }

    assert_eq!(decode::<Old>(&encode(&New::Status { watches: vec![7], pins: 3 })).unwrap(), Old::Status { pins: 3 });
    assert_eq!(decode::<New>(&encode(&Old::Status { pins: 3 })).unwrap(), New::Status { watches: vec![], pins: 3 });
    assert!(decode::<Old>(&encode(&New::Pause(1))).unwrap_err().to_string().contains("Pause"));
}
