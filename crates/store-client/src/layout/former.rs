//! Layouts as earlier releases stored them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Bar, Layout, Standing};
use crate::cluster_id::ClusterId;

/// A layout as versions before 0.5.0 wrote it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FormerLayout {
    version: u64,
    members: BTreeMap<String, Standing>,
    places: Vec<Vec<String>>,
}

impl From<FormerLayout> for Layout {
    fn from(FormerLayout { version, members, places }: FormerLayout) -> Self {
        let cluster = ClusterId::migrated(places.len().saturating_sub(1) as u32);
        Self::new(cluster, version, members, places)
    }
}

/// A layout as 0.5.0 wrote it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnzonedLayout {
    cluster: ClusterId,
    version: u64,
    members: BTreeMap<String, Standing>,
    places: Vec<Vec<String>>,
    bars: BTreeMap<String, Bar>,
    retention: Option<Duration>,
    unnamed: BTreeSet<String>,
    in_earlier_era: BTreeSet<String>,
}

impl From<UnzonedLayout> for Layout {
    fn from(old: UnzonedLayout) -> Self {
        let UnzonedLayout { cluster, version, members, places, bars, retention, unnamed, in_earlier_era } = old;
        Self { bars, retention, unnamed, in_earlier_era, ..Self::new(cluster, version, members, places) }
    }
}
