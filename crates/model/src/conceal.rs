//! Aliases for the names and addresses that redaction keeps on their host.
//!
//! A coordinator must still tell which host was dialled, and on-call must still tell one callee from another. So such
//! a name leaves as a hash under the cluster's key. A node can test a guess against it, and a reader of traces cannot.

use compact_str::format_compact;
use siphasher::sip::{SipHasher13, SipHasher24};

use crate::{ClusterKey, OperationKey, Text};

pub const PREFIX: &str = "redacted~";

impl ClusterKey {
    /// The alias of a name, such as `redacted~5f0c41d2a9b3`. An empty name stays empty.
    pub fn conceal(self, name: &[u8]) -> Text {
        match name {
            [] => Text::default(),
            _ => format_compact!("{PREFIX}{:012x}", self.secret_hash(name) >> 16),
        }
    }

    /// The alias of `host` or `host:port`. Without its port, the alias of an address is the alias of its host.
    pub fn conceal_address(self, address: &str) -> Text {
        let host = self.conceal(without_port(address).as_bytes());
        if address.contains(':') {
            format_compact!("{host}:{:08x}", self.secret_hash(address.as_bytes()) >> 32)
        } else {
            host
        }
    }

    /// The key under which an operation's durations leave their host.
    #[inline]
    pub fn operation(self, name: &str) -> OperationKey {
        OperationKey(SipHasher13::new_with_keys(self.0, 1).hash(name.as_bytes()).max(1))
    }

    fn secret_hash(self, bytes: &[u8]) -> u64 {
        SipHasher24::new_with_keys(self.0, 0).hash(bytes)
    }
}

pub fn without_port(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

pub fn is_alias(name: &[u8]) -> bool {
    name.starts_with(PREFIX.as_bytes())
}

/// Whether a part of the name is an alias.
pub fn has_alias(name: &[u8]) -> bool {
    name.contains(&b'~') && name.windows(PREFIX.len()).any(is_alias)
}

/// The first name that is neither empty nor an alias, or else the first alias.
pub fn plainest<T: AsRef<[u8]>>(names: impl IntoIterator<Item = T>) -> Option<T> {
    names.into_iter().filter(|name| !name.as_ref().is_empty()).min_by_key(|name| is_alias(name.as_ref()))
}
