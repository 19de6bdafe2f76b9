//! Old traces in a bucket.
//!
//! A shard's [`Manifest`] lists its *parts*. A part holds whole traces of one class, and is two objects:
//!
//! ```text
//! data   the blocks of its traces, then pages of cards, then pages of terms, then a copy of its guide
//! guide  the fingerprints of its traces' IDs, and where those pages lie
//! ```
//!
//! A [`Card`] says where one trace's entries lie. Replicas keep the manifest and the guides on their own disks, as a [`Shelf`],
//! so they know without the bucket that a trace is not in it. A trace that is there costs two requests: its card and its block.
//!
//! Each of these objects is named by the hash of its content, and changes only when a trace is [erased](Bucket::erase) from it.
//! Every read is checked. Its path is `OWNER/CLASS/HOUR/HASH`, by which it is [deleted](Bucket::sweep).

mod bucket;
mod card;
mod erase;
mod groups;
mod http;
mod inventory;
mod location;
mod manifest;
mod marks;
mod part;
mod records;
mod shelf;
mod sweep;
mod terms;
mod writer;

pub use bucket::{Bucket, Error, Name, Prefix};
pub use card::{Card, Entry, Sealed};
pub use location::Location;
pub use manifest::{Decrees, Listing, Manifest, Reach};
pub use marks::{Mark, Marks};
pub use object_store;
pub use part::{Part, Wanted};
pub use shelf::{Folder, Shelf};
pub use terms::holders;
pub use writer::{Built, Loaded, PartWriter};

/// The first cluster version that can have a bucket.
pub const FIRST_VERSION: backtrail_model::version::Version = backtrail_model::version::Version(12);

/// The value, after the version that it is written in.
pub fn encode(version: backtrail_model::version::Version, value: &impl serde::Serialize) -> Vec<u8> {
    version.stamp(value).expect("what the log holds can be written in the cluster version")
}

pub fn decode<T: serde::de::DeserializeOwned>(name: Name, bytes: &[u8]) -> Result<T, Error> {
    unstamp(bytes).ok_or(Error::Unreadable(name))
}

fn unstamp<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (version, value) = backtrail_model::version::Version::unstamp(bytes).ok()?;
    version.scope(|| postcard::from_bytes(value)).ok()
}

#[test]
fn golden_archive() {
    backtrail_golden::versioned::<(Manifest, part::Guide, Card)>("archive");
    backtrail_golden::fixed::<Marks>("marks");
}
