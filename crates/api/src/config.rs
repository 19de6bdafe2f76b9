//! The API's settings, which are a store node's.

use std::time::Duration;

use crate::{Forwarding, standing};

#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "api")]
pub struct Config {
    #[command(flatten)]
    pub forwarding: Forwarding,

    /// Store up to 50 healthy requests this often, such as 5m, to compare slow ones with. This sends unflagged spans off
    /// their hosts [default: never]
    // It gives comparisons a usual trace from before an incident. It is off because otherwise no unflagged span leaves its
    // host unasked. Turn it on wherever that is acceptable. See journal/beside-a-usual-trace.md.
    #[arg(long, env = "BACKTRAIL_BASELINE_EVERY", value_name = "DURATION", value_parser = standing::interval)]
    pub baseline_every: Option<Duration>,
}
