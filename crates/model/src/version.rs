//! Versions of the formats, which let two releases run in one cluster.
//!
//! Messages and stored values are ordinary serde types. Whoever writes one as postcard picks a [`Version`] that its readers
//! know, and puts that number before it. Links use the version that their greeting agreed on. Stored data uses the *cluster
//! version*, which an operator raises once every node runs the new release.
//!
//! # Changing a type
//!
//! Raise [`Version::NEWEST`] if a release has it, and mark what you add with that number:
//!
//! ```
//! use backtrail_model::version::Since;
//!
//! #[derive(serde::Serialize, serde::Deserialize)]
//! enum Message {
//!     Status {
//!         pins: u64,
//!         #[serde(default, with = "Since::<11>")]
//!         watches: u64,
//!     },
//!     #[serde(serialize_with = "Since::<11>::variant")]
//!     Pause(u32),
//! }
//! ```
//!
//! - An earlier version leaves the field out, and every reader gets its default. The default must therefore mean "not known".
//! - A new variant goes last. An earlier version refuses to write it, so its writer checks the version first.
//! - Nothing is removed, renamed, reordered or given another type.
//! - A type that is also written with no version gains nothing in this way: facts, digests, a ring's sources, the store's index
//!   rows and its small files.
//!
//! The golden tests (`crates/golden`) fail on a change that breaks these rules.

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Text;

const NEWEST_NUMBER: u8 = 13 + cfg!(feature = "next-version") as u8;

/// The number of one release's formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u8);

thread_local! {
    /// Serde passes no context to a field, so [`Since`] finds the version here.
    static IN_SCOPE: Cell<Version> = const { Cell::new(Version::UNNUMBERED) };
}

/// Comes before the version of a [stamped](Version::stamp) value. It is a padded varint, which postcard never writes.
const STAMP: [u8; 2] = [0x80, 0];

impl Version {
    /// Releases up to 0.5.0, and any bytes that carry no version. It has none of the fields that [`Since`] marks.
    pub const UNNUMBERED: Self = Self(9);
    /// Release 0.6.0, the first that runs beside its successor. Greetings stay in this version for good.
    pub const FIRST: Self = Self(10);
    /// The oldest that a peer may speak, which is the previous release's newest. Stored data may be in any earlier version.
    pub const OLDEST: Self = Self(12);
    pub const NEWEST: Self = Self(NEWEST_NUMBER);

    /// Runs `work`, which encodes or decodes in this version.
    #[inline]
    pub fn scope<R>(self, work: impl FnOnce() -> R) -> R {
        struct Restore(Version);

        impl Drop for Restore {
            #[inline]
            fn drop(&mut self) {
                IN_SCOPE.set(self.0);
            }
        }

        let _restore = Restore(IN_SCOPE.replace(self));
        work()
    }

    /// The version of the innermost [scope](Self::scope).
    #[inline]
    pub fn in_scope() -> Self {
        IN_SCOPE.get()
    }

    /// Fails if this program is too old to read the version.
    pub fn known(self) -> Result<Self, TooNew> {
        if self <= Self::NEWEST { Ok(self) } else { Err(TooNew(self)) }
    }

    /// This version and then the value, for storing. It fails if the value holds a variant of a later version.
    pub fn stamp<T: Serialize>(self, value: &T) -> postcard::Result<Vec<u8>> {
        self.scope(|| postcard::to_stdvec(&(STAMP, self, value)))
    }

    /// Splits off what [`Self::stamp`] put first. A value from before there were stamps must begin with a varint.
    pub fn unstamp(bytes: &[u8]) -> Result<(Self, &[u8]), TooNew> {
        match bytes.strip_prefix(&STAMP) {
            Some([number, value @ ..]) => Ok((Self(*number).known()?, value)),
            _ => Ok((Self::UNNUMBERED, bytes)),
        }
    }
}

/// What a node writes until it learns that its readers know more.
impl Default for Version {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster version has been raised to {0}, and this program knows only versions up to {newest}: run a newer release",
    newest = Version::NEWEST
)]
pub struct TooNew(pub Version);

/// The versions that one side of a connection offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
}

impl Versions {
    pub const OURS: Self = Self { oldest: Version::OLDEST, newest: Version::NEWEST };

    /// The newest version that both sides offer.
    pub fn agree(self, theirs: Self) -> Result<Version, TooFarApart> {
        let agreed = self.newest.min(theirs.newest);
        if agreed >= self.oldest.max(theirs.oldest) { Ok(agreed) } else { Err(TooFarApart { ours: self, theirs }) }
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { oldest, newest } = self;
        if oldest == newest { write!(f, "version {newest}") } else { write!(f, "versions {oldest} to {newest}") }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the peer speaks {theirs}, and this node {ours}: upgrade {}",
    if ours.newest < theirs.newest { "this node" } else { "the peer" }
)]
pub struct TooFarApart {
    pub ours: Versions,
    pub theirs: Versions,
}

/// The program that a node runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build {
    pub release: Text,
    /// The newest that it knows.
    pub format_version: Version,
    /// It makes links, calls, Raft entries and snapshots differ between the two builds that `.ci/upgrade` runs.
    #[cfg(feature = "next-version")]
    #[serde(default, with = "Since::<NEWEST_NUMBER>")]
    architecture: Text,
}

impl Build {
    pub const THIS: Self = Self::knowing(Version::NEWEST);

    /// This release, as if it had that version.
    pub const fn knowing(format_version: Version) -> Self {
        Self {
            release: Text::const_new(env!("CARGO_PKG_VERSION")),
            format_version,
            #[cfg(feature = "next-version")]
            architecture: Text::const_new(std::env::consts::ARCH),
        }
    }
}

/// Marks a field or a variant that version `N` added; see [the module](self).
pub struct Since<const N: u8>;

impl<const N: u8> Since<N> {
    #[inline]
    fn is_in_scope() -> bool {
        Version::in_scope() >= Version(N)
    }

    pub fn serialize<T: Serialize, S: Serializer>(field: &T, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() || Self::is_in_scope() { field.serialize(to) } else { to.serialize_unit() }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        if from.is_human_readable() || Self::is_in_scope() { T::deserialize(from) } else { Ok(T::default()) }
    }

    pub fn variant<T: Serialize, S: Serializer>(content: &T, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() || Self::is_in_scope() {
            content.serialize(to)
        } else {
            Err(serde::ser::Error::custom(format_args!("the variant needs version {N}")))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Old {
        Status { pins: u64, name: String },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum New {
        Status {
            pins: u64,
            #[serde(default, with = "Since::<10>")]
            watches: u64,
            name: String,
        },
        #[serde(serialize_with = "Since::<10>::variant")]
        Pause(u32),
    }

    fn status(watches: u64) -> New {
        New::Status { pins: 3, watches, name: "a".into() }
    }

    fn read(bytes: &[u8]) -> New {
        let (version, value) = Version::unstamp(bytes).unwrap();
        version.scope(|| postcard::from_bytes(value)).unwrap()
    }

    #[test]
    fn an_earlier_version_has_the_earlier_bytes_and_every_reader_gets_the_default() {
        let old = Old::Status { pins: 3, name: "a".into() };
        assert_eq!(Version(9).stamp(&status(7)), Version(9).stamp(&old));
        assert_eq!(read(&Version(9).stamp(&status(7)).unwrap()), status(0));
        assert_eq!(read(&postcard::to_stdvec(&old).unwrap()), status(0));
        assert_eq!(read(&Version(10).stamp(&status(7)).unwrap()), status(7));
        assert_eq!(postcard::to_stdvec(&status(7)), postcard::to_stdvec(&old), "the scope has ended");
    }

    #[test]
    fn an_earlier_version_refuses_a_new_variant_and_a_later_one_is_not_read() {
        assert!(Version(9).stamp(&New::Pause(1)).is_err());
        assert_eq!(read(&Version(10).stamp(&New::Pause(1)).unwrap()), New::Pause(1));
        assert_eq!(Version::unstamp(&Version(200).stamp(&status(7)).unwrap()), Err(TooNew(Version(200))));
    }

    #[test]
    fn neighbours_agree_and_a_pair_too_far_apart_is_told_which_to_upgrade() {
        let release = |newest| Versions { oldest: Version(newest - 1), newest: Version(newest) };
        assert_eq!(release(11).agree(release(12)), Ok(Version(11)));
        assert_eq!(release(12).agree(release(11)), Ok(Version(11)));
        let refusal = |ours, theirs| release(ours).agree(release(theirs)).unwrap_err().to_string();
        assert_eq!(
            refusal(11, 13),
            "the peer speaks versions 12 to 13, and this node versions 10 to 11: upgrade this node"
        );
        assert!(refusal(13, 11).ends_with("upgrade the peer"));
    }

    #[test]
    fn this_program_speaks_with_0_8_0_and_refuses_0_7_0() {
        let up_to = |newest| Versions { oldest: Version::FIRST, newest: Version(newest) };
        assert_eq!(Versions::OURS.agree(up_to(12)), Ok(Version(12)));
        assert_eq!(up_to(12).agree(Versions::OURS), Ok(Version(12)));
        assert!(Versions::OURS.agree(up_to(11)).unwrap_err().to_string().ends_with("upgrade the peer"));
        assert!(up_to(11).agree(Versions::OURS).unwrap_err().to_string().ends_with("upgrade this node"));
    }
}
