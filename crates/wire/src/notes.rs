//! What is left of *notes*, by which a coordinator of 0.8.0 that runs with `--notes` names a trace only to the hosts that have
//! told of it. These types keep the messages of version 12 readable.
//!
//! No agent sends notes now. It answers a link that has asked for them as if it had just dropped records, so that the
//! coordinator doubts the host, and does not take its silence for a "no".

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::fingerprints::Fingerprints;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots(Bytes);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    slots: Slots,
    since_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    fingerprints: Fingerprints,
    forgot_at_ms: Option<u64>,
    may_lack_some: bool,
    #[serde(default, with = "backtrail_model::version::Since::<12>")]
    running: Fingerprints,
}
