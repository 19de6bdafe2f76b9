//! Reading one [draft](backtrail_query::drafts).

use std::time::Duration;

use backtrail_model::TraceId;
use backtrail_pack::{Content, Directory};
use backtrail_query::drafts::{DraftQuestion, settling};
use backtrail_wire::tagged;
use futures::StreamExt;

use crate::error::Failure;
use crate::params::Params;
use crate::reader::{Opened, offload};
use crate::{Api, Unavailable};

/// A read waits this long for the coordinators, and then goes on as a plain read.
const READ_PATIENCE: Duration = Duration::from_millis(300);

pub(crate) fn is_wanted(params: &mut Params) -> Result<bool, Failure> {
    Ok(params.take("draft", "true or false", |text| text.parse().ok())?.unwrap_or(false))
}

impl Api {
    /// `None` if the trace is stored or deleted, or no coordinator gives a draft of it in time.
    pub(crate) async fn draft(&self, trace: TraceId) -> Result<Option<Opened>, Unavailable> {
        let reader = self.reader();
        if !reader.revisions(&[trace]).await.remove(0)?.is_empty()
            || reader.deletions(&[trace]).await.remove(0)?.is_some()
        {
            return Ok(None);
        }
        let answers = self.store.ask_coordinators(tagged::encode(&DraftQuestion::Read(trace)).into(), READ_PATIENCE);
        let mut packs = answers.filter_map(|answer| std::future::ready(answer.filter(|pack| !pack.is_empty())));
        let Some(pack) = packs.next().await else { return Ok(None) };
        let malformed = || Unavailable("a coordinator sent a malformed draft".into());
        let entry = Directory::parse(&pack)?.entries.pop().filter(|entry| entry.trace == trace);
        let location = entry.ok_or_else(malformed)?.location;
        let mut content = offload(pack.len(), move || Content::read(location.block.of(&pack)?, location.slot)).await?;
        let evidence = settling(content.evidence.take().ok_or_else(malformed)?);
        Ok(Some(reader.open_draft(trace, evidence, content.spans)))
    }
}
