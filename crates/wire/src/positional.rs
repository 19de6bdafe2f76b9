//! Writes a large field of a [tagged](crate::tagged) message as postcard, without the names of its parts.
//!
//! The field stays in the first version for good, so a part that a later version adds is left out. Send such a part in a
//! new field of the message.

use backtrail_model::version::Version;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Golden samples know such a field by this name.
#[derive(Deserialize)]
struct Positional(Bytes);

pub fn serialize<T: Serialize, S: Serializer>(field: &T, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(&Version::FIRST.scope(|| postcard::to_stdvec(field)).map_err(serde::ser::Error::custom)?)
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    let Positional(bytes) = Positional::deserialize(from)?;
    Version::FIRST.scope(|| postcard::from_bytes(&bytes)).map_err(serde::de::Error::custom)
}
