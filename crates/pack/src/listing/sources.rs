//! A block's sources. Processes of one sort differ mostly in their host and service, which their resources repeat.
//! So a source is those two *names* and a *pattern*, which is the rest of it without them.
//!
//! ```text
//! source   its pattern's number, host, service
//! pattern  parts, with a byte between each two: 0 for the host, and 1 for the service
//! ```
//!
//! Each name, pattern and part follows its length. A pattern with its names put back is the source as postcard.

use backtrail_model::{HostId, Source, plain};
use backtrail_span::take_sized;
use serde_bytes::Bytes;
use smallvec::SmallVec;
use std::sync::Arc;

use crate::templates::shared_bytes;
use crate::term::{self, Term};

/// A shorter name is left in its pattern.
const SHORTEST_NAME: usize = 4;

/// A source as a listing has it, and the hashes of its terms.
#[derive(Debug)]
pub struct ListedSource {
    /// The process has one copy of each.
    pub(super) pattern: Arc<[u8]>,
    pub(super) names: SmallVec<[u8; 48]>,
    pub(super) host_id: u64,
    pub(super) terms: SmallVec<[u64; 10]>,
}

impl ListedSource {
    pub fn new(source: &Source) -> Self {
        // The bytes serve packs of every format, so a new field of a source needs a decision here.
        let Source { host, service, resource, resource_schema_url, scope, scope_schema_url } = source;
        let (mut bytes, mut terms) = (Vec::with_capacity(128 + resource.len() + scope.len()), SmallVec::new());
        plain::append(&(host, service), &mut bytes);
        let names = SmallVec::from_slice(&bytes);
        plain::append(&(Bytes::new(resource), resource_schema_url, Bytes::new(scope), scope_schema_url), &mut bytes);
        term::of_source(source, &mut |term: Term<'_>| terms.push(term.hash()));
        let pattern = shared_bytes(&pattern_of(&bytes, [host.as_bytes(), service.as_bytes()]));
        Self { pattern, names, host_id: HostId::of(host).0, terms }
    }
}

fn pattern_of(bytes: &[u8], names: [&[u8]; 2]) -> Vec<u8> {
    let (mut pattern, mut done, mut at) = (Vec::with_capacity(bytes.len()), 0, 0);
    while at < bytes.len() {
        let is_here =
            |name: &&[u8]| name.len() >= SHORTEST_NAME && name[0] == bytes[at] && bytes[at..].starts_with(name);
        let Some(which) = names.iter().position(is_here) else {
            at += 1;
            continue;
        };
        plain::append(&(Bytes::new(&bytes[done..at]), which as u8), &mut pattern);
        at += names[which].len();
        done = at;
    }
    plain::append(&Bytes::new(&bytes[done..]), &mut pattern);
    pattern
}

/// The source as postcard.
pub(super) fn fill(mut pattern: &[u8], mut names: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(pattern.len() + 2 * names.len());
    let names = [take_sized(&mut names)?, take_sized(&mut names)?];
    while bytes.len() <= crate::block::MOST_BYTES {
        bytes.extend_from_slice(take_sized(&mut pattern)?);
        let Some(&which) = pattern.split_off_first() else { return Some(bytes) };
        bytes.extend_from_slice(names.get(usize::from(which))?);
    }
    None
}

pub(super) fn host_id(mut names: &[u8]) -> Option<u64> {
    Some(HostId::of(str::from_utf8(take_sized(&mut names)?).ok()?).0)
}
