//! Calls to the store, as MessagePack with each field and variant under its name.
//!
//! A call may be relayed or sent to several nodes, so its writer does not know its reader's version. A reader skips the fields
//! that it does not know, and fails on such a variant. Names make a value two to seven times as long, so links and stored data
//! are positional instead (journal/rolling-upgrades.md).
//!
//! MessagePack writes `Some(None)` and `Some(())` as it does `None`, so no call may hold them.

use backtrail_model::version::Version;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// No MessagePack begins with this byte. It comes before the value's length (u32 LE) and the value as one LZ4 block.
const COMPRESSED: u8 = 0xc1;
/// A longer value is mostly lists, whose items repeat their names.
const SMALLEST_WORTH_COMPRESSING: usize = 512;
/// A value longer than this is mostly a backup's packs, which are compressed already.
const MOST_BYTES: usize = 4 << 20;

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    let plain = Version::NEWEST.scope(|| rmp_serde::to_vec_named(value)).expect("plain data always encodes");
    if !(SMALLEST_WORTH_COMPRESSING..=MOST_BYTES).contains(&plain.len()) {
        return plain;
    }
    [&[COMPRESSED][..], &lz4_flex::block::compress_prepend_size(&plain)].concat()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    let plain =
        bytes.strip_prefix(&[COMPRESSED]).map(|block| decompress(block).ok_or(Unreadable::Block)).transpose()?;
    Version::NEWEST.scope(|| rmp_serde::from_slice(plain.as_deref().unwrap_or(bytes))).map_err(Unreadable::Value)
}

fn decompress(bytes: &[u8]) -> Option<Vec<u8>> {
    let (len, block) = lz4_flex::block::uncompressed_size(bytes).ok().filter(|&(len, _)| len <= MOST_BYTES)?;
    lz4_flex::block::decompress(block, len).ok()
}

#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("a message is corrupt")]
    Block,
    #[error("a message is corrupt, or needs a newer release than this node runs: {0}")]
    Value(rmp_serde::decode::Error),
}

#[test]
fn a_list_pays_for_its_names_about_once_and_a_false_length_is_refused() {
    let statuses: Vec<_> =
        (0..100).map(|sequence| backtrail_model::HostStatus { sequence, ..<_>::default() }).collect();
    let mut bytes = encode(&statuses);
    assert!(bytes.len() < postcard::to_stdvec(&statuses).unwrap().len());
    assert_eq!(decode::<Vec<backtrail_model::HostStatus>>(&bytes).unwrap(), statuses);
    bytes[4] = 0xff;
    assert!(matches!(decode::<()>(&bytes), Err(Unreadable::Block)));
}

#[test]
fn two_releases_read_each_others_fields_and_a_new_variant_is_named() {
    use backtrail_model::version::Since;
    use serde::Deserialize;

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
