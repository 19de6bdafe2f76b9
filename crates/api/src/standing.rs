//! The standing baseline: a few healthy requests that are kept at intervals, so that an incident has usual ones from before it.

use std::time::Duration;

use backtrail_node::{parse, throttled};

use crate::Api;
use crate::keep::Request;

const RULE: &str = "standing";
/// Each round takes so many requests from the whole fleet, and so many at one service. The services take turns, so that
/// quiet ones get some too.
const OF_FLEET: usize = 40;
const OF_SERVICE: usize = 10;
/// Every host searches its pool twice for each sample.
const SHORTEST_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) fn interval(text: &str) -> Result<Duration, String> {
    let interval = parse::duration(text).map_err(|error| error.to_string())?;
    if interval < SHORTEST_INTERVAL { Err(format!("give at least {SHORTEST_INTERVAL:?}")) } else { Ok(interval) }
}

impl Api {
    /// The leader of the first shard takes the samples. Rounds are numbered by the store's clock, so a new leader goes on in turn.
    pub(crate) async fn keep_standing_baseline(&self, interval: Duration) {
        let interval_us = interval.as_micros().try_into().unwrap_or(u64::MAX);
        loop {
            tokio::time::sleep(Duration::from_micros(interval_us - self.store.now_unix_us() % interval_us)).await;
            if !self.index.leads(0) {
                continue;
            }
            let hosts = self.store.fleet().await.map(|fleet| fleet.hosts).unwrap_or_default();
            let mut services = Vec::from_iter(hosts.into_iter().flat_map(|host| host.entry.info.services));
            services.sort_unstable();
            services.dedup();
            let round = (self.store.now_unix_us() / interval_us) as usize;
            let service = round.checked_rem(services.len()).map(|turn| (Some(services.swap_remove(turn)), OF_SERVICE));
            for (service, limit) in [(None, OF_FLEET)].into_iter().chain(service) {
                if let Err(error) = self.keep(Request::baseline(service, limit), RULE).await {
                    throttled!(warn, error = error.message(), "the standing baseline missed a sample");
                }
            }
        }
    }
}
