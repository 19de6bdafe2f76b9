//! Old traces in a bucket.
//!
//! A shard's [`Manifest`] lists its *parts*. A part holds whole traces of one class, and is two objects:
//!
//! ```text
//! data   the blocks of its traces, then pages of cards, then pages of terms
//! guide  the fingerprints of its traces' IDs, and where those pages lie
//! ```
//!
//! A [`Card`] says where one trace's entries lie. Replicas keep the manifest and the guides on their own disks, as a [`Shelf`],
//! so they know without the bucket that a trace is not in it. A trace that is there costs two requests: its card and its block.
//!
//! Every object is named by the hash of its content, and so never changes. Every read is checked. Its path is
//! `OWNER/CLASS/HOUR/HASH`, by which it is [deleted](Bucket::sweep).

mod bucket;
mod card;
mod manifest;
mod part;
mod shelf;
mod sweep;
mod terms;
mod writer;

pub use bucket::{Bucket, Error, Name, Prefix};
pub use card::{Card, Entry, Sealed};
pub use manifest::{Decrees, Listing, Manifest};
pub use object_store;
pub use part::Part;
pub use shelf::{Folder, Shelf};
pub use writer::{Built, Loaded, PartWriter};

/// The first cluster version that can have a bucket.
pub const FIRST_VERSION: backtrail_model::version::Version = backtrail_model::version::Version(12);

/// The value, after the version that it is written in.
pub fn encode(version: backtrail_model::version::Version, value: &impl serde::Serialize) -> Vec<u8> {
    version.stamp(value).expect("what the log holds can be written in the cluster version")
}

pub fn decode<T: serde::de::DeserializeOwned>(name: Name, bytes: &[u8]) -> Result<T, Error> {
    let (version, value) = backtrail_model::version::Version::unstamp(bytes).map_err(|_| Error::Unreadable(name))?;
    version.scope(|| postcard::from_bytes(value)).map_err(|_| Error::Unreadable(name))
}

#[test]
fn golden_archive() {
    backtrail_golden::versioned::<(Manifest, part::Guide, Card)>("archive");
}
