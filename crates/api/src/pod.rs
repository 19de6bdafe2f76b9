//! The Kubernetes pod in which a trace's cause ran.

use backtrail_model::origin::{NAMESPACE_KEY, POD_KEY};
use backtrail_model::proto::{SpanHead, repeated};
use backtrail_model::{RootCause, SpanGroup, Text};
use backtrail_rules::name;
use futures::TryStreamExt;
use serde::Serialize;

use crate::reader::Opened;

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Pod {
    name: Text,
    namespace: Option<Text>,
    /// Its Deployment, StatefulSet, DaemonSet or Job.
    workload: Option<Text>,
}

impl Opened {
    /// Sets [`Self::pod`]. The trace is worth showing without it, so a failure to read is passed over.
    pub(crate) async fn with_pod(mut self) -> Self {
        let evidence = &self.evidence;
        let RootCause { site, .. } = evidence.cause();
        if site.span == 0 || !self.is_small() {
            return self;
        }
        // Where the cause is a callee that gave no answer, the span is its caller's, whose pod is not to blame.
        let pod_of = |SpanGroup { source, bytes, .. }: &SpanGroup| {
            let text = |text: &str| name(text.as_bytes());
            let pod = source.text(POD_KEY).filter(|_| text(&source.service) == site.service)?;
            let is_cause = |head: SpanHead<'_>| head.id == site.span && name(head.name) == site.operation;
            repeated(bytes, 2).map(SpanHead::scan_timing).any(is_cause).then(|| Pod {
                name: text(pod),
                namespace: source.text(NAMESPACE_KEY).map(text),
                workload: source.workload().map(text),
            })
        };
        let mut contents = self.contents();
        while self.pod.is_none()
            && let Ok(Some(content)) = contents.try_next().await
        {
            self.pod = content.spans.iter().find_map(pod_of);
        }
        self
    }
}
