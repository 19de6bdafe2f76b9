//! What the store has of each request.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use backtrail_model::proto::repeated;

use super::exporter::Exporter;
use super::services::{Fate, Request};
use crate::api::{Api, Frame, Head};

#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    pub is_stored: bool,
    pub is_undecided: bool,
    /// It is undecided, and [lacks proof](Request::lacks_proof), so its host's allowance has stored it.
    pub is_presumed: bool,
    /// From the first export of a failure until a revision had every span. A trace whose gateway died may have any gap.
    pub whole_after: Option<Duration>,
    /// A revision is called complete, though a stock SDK had a part.
    pub is_called_complete: bool,
}

/// The number of spans in each revision, the sum of their IDs, and its head.
async fn read(api: &Api, store: &str, revision: usize, requests: &[&Request]) -> Result<Vec<((u32, u64), Head)>> {
    let traces = requests.iter().map(|request| request.trace).collect();
    let (mut frames, mut found) = (api.traces(store, &revision.to_string(), traces).await?, Vec::new());
    while let Some(frame) = frames.next().await? {
        match frame {
            Frame::Head(head) => found.push(((0, 0), head)),
            Frame::Spans(spans) => {
                let ((count, sum), _): &mut ((u32, u64), _) = found.last_mut().context("spans before a head")?;
                for span in repeated(&spans, 1).flat_map(|it| repeated(it, 2)).flat_map(|it| repeated(it, 2)) {
                    let id = repeated(span, 2).next().and_then(|id| id.try_into().ok()).context("a span has no ID")?;
                    (*count, *sum) = (*count + 1, sum.wrapping_add(u64::from_be_bytes(id)));
                }
            }
            Frame::Failed(why) => bail!("{store}: {why}"),
        }
    }
    ensure!(found.len() == requests.len(), "{store} sent {} of {} traces", found.len(), requests.len());
    Ok(found)
}

/// Backtrail's own SDK fires as the request ends.
fn fired_at(request: &Request, exporters: &[Exporter]) -> SystemTime {
    let exports = request.failures.iter().filter_map(|&(host, batch)| exporters[host].sent_at(batch));
    exports.min().unwrap_or(request.ended_at)
}

pub async fn outcomes(api: &Api, store: &str, requests: &[Request], exporters: &[Exporter]) -> Result<Vec<Outcome>> {
    let mut all = Vec::new();
    for requests in requests.chunks(Api::MAX_BULK / 8) {
        let stamps = api.stamps(store, &Vec::from_iter(requests.iter().map(|request| request.trace))).await?;
        let stamps: Vec<_> = stamps.into_iter().collect::<Option<_>>().context("the store cannot say what it has")?;
        let mut outcomes = Vec::from_iter(stamps.iter().map(|revisions| Outcome {
            is_stored: !revisions.is_empty(),
            is_undecided: false,
            is_presumed: false,
            whole_after: None,
            is_called_complete: revisions.iter().any(|revision| revision.complete),
        }));
        for revision in 1.. {
            let is_open = |&place: &usize| stamps[place].len() >= revision && outcomes[place].whole_after.is_none();
            let places = Vec::from_iter((0..requests.len()).filter(is_open));
            if places.is_empty() {
                break;
            }
            let found =
                read(api, store, revision, &Vec::from_iter(places.iter().map(|&place| &requests[place]))).await?;
            for (place, (spans, head)) in places.into_iter().zip(found) {
                let (request, has_only_doubts) = (&requests[place], head.gaps.iter().all(|gap| gap.is_doubt()));
                outcomes[place].is_undecided = head.class == "undecided";
                outcomes[place].is_presumed = outcomes[place].is_undecided && request.lacks_proof;
                if spans == request.spans && (has_only_doubts || request.fate == Fate::Died) {
                    let waited = stamps[place][revision - 1].stored_at.duration_since(fired_at(request, exporters));
                    outcomes[place].whole_after = Some(waited.unwrap_or_default());
                }
            }
        }
        all.extend(outcomes);
    }
    Ok(all)
}
