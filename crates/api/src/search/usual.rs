//! Finding the baselines that one trace can be compared with.

use std::time::Instant;

use backtrail_model::{Category, TraceId};

use super::breakdown::is_usual_at;
use super::{Bounds, READING_TIME, Terms};
use crate::reader::Opened;
use crate::{Api, Unavailable};

const DAY_NS: u64 = 86_400_000_000_000;
const SAMPLE: usize = 100;

impl Api {
    /// The duration and ID of some baselines that entered where the trace did. They are a uniform sample of the day before it, so
    /// that an incident's own are few among them. If that day has none, they are from any time.
    pub(crate) async fn baselines_for(
        &self,
        opened: &Opened,
        deadline: Instant,
    ) -> Result<Vec<(u64, TraceId)>, Unavailable> {
        let (headline, start) = (&opened.evidence.headline, opened.searched_outline().start_unix_ns);
        let (own, entry) = (opened.trace, (headline.service.clone(), headline.operation.clone()));
        let terms =
            Terms { service: Some(entry.0.to_string()), operation: Some(entry.1.to_string()), ..Terms::default() };
        let describe = move |other: Opened| async move {
            let (headline, triggers) = (&other.evidence.headline, &other.evidence.triggers);
            let is_fair = other.trace != own
                && (&headline.service, &headline.operation) == (&entry.0, &entry.1)
                && triggers.iter().any(|trigger| is_usual_at(&trigger.cause, &entry.0, &entry.1));
            Ok(is_fair.then_some((headline.duration_ns, other.trace)))
        };
        for active_unix_ns in [start.saturating_sub(DAY_NS)..=start, 0..=u64::MAX] {
            let bounds = Bounds { active_unix_ns, class: Some(Category::Baseline), ..Bounds::default() };
            let mut sample = self.draw(&bounds, &terms, SAMPLE, deadline - READING_TIME).await?;
            let read = self.read_sample(&mut sample, (&bounds, &terms), deadline, describe.clone()).await;
            let found = Vec::from_iter(read.into_iter().flatten());
            if !found.is_empty() {
                return Ok(found);
            } else if let Some(error) = sample.unreachable.0.into_values().next() {
                return Err(Unavailable(format!("no baseline was found, and a shard could not be searched: {error}")));
            } else if sample.searched_back_to_unix_ns.is_some() || Instant::now() > deadline {
                return Err(Unavailable(
                    "no baseline was found in the time that a search has: name a usual trace".into(),
                ));
            }
        }
        Ok(Vec::new())
    }
}
