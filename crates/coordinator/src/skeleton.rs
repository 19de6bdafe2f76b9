//! What a revision keeps of its evidence, so that any coordinator can make the next one.

use backtrail_model::{Class, HostId, Trigger, plain};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::evidence::Evidence;
use crate::headline::Title;
use crate::time::Time;

/// The first byte of a skeleton. The rest is postcard: a [`Skeleton`], its [`Evidence`], and, unless
/// crumbs proved it whole, a [`Moment`].
const VERSION: u8 = 1;
/// Larger evidence is left out, and the next revision proves itself afresh from what the hosts still hold.
const MAX_FACTS: usize = 200_000;

/// When a seal was made, on a clock that only the process that made it can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub sealer: u64,
    pub at: Time,
}

/// A host that a gap names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Suspect {
    pub host: HostId,
    pub epoch_tags: SmallVec<[u32; 4]>,
    pub evicted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Skeleton {
    /// The trigger that stored the trace.
    pub first: Trigger,
    pub class: Class,
    /// See [`Evidence::weight`].
    pub weight: u64,
    /// Span bytes in this revision and all before it.
    pub bytes: u64,
    /// At the seal, the age of the oldest record that may not have been found.
    pub doubt_ms: u64,
    /// At the seal, the least age of the request.
    pub age_ms: u64,
    pub title: Option<Box<Title>>,
    pub suspects: Vec<Suspect>,
}

impl Skeleton {
    pub(crate) fn encode(&self, evidence: &Evidence, sealed: Option<Moment>) -> Vec<u8> {
        let none = Evidence::default();
        let evidence = if evidence.len() <= MAX_FACTS { evidence } else { &none };
        let mut bytes = Vec::with_capacity(128 + 64 * evidence.len());
        bytes.push(VERSION);
        plain::append(&(self, evidence), &mut bytes);
        sealed.inspect(|sealed| plain::append(sealed, &mut bytes));
        bytes
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<(Self, Evidence, Option<Moment>)> {
        let ((skeleton, mut evidence), rest): ((Self, Evidence), _) =
            postcard::take_from_bytes(bytes.strip_prefix(&[VERSION])?).ok()?;
        evidence.join_stored_streams();
        Some((skeleton, evidence, postcard::from_bytes(rest).ok()))
    }
}
