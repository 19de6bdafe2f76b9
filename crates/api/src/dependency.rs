//! What a slow trace waited for, where its cause is a call to something that records no spans, such as a database.

use backtrail_model::attribute::{self, field};
use backtrail_model::outcome::{KIND_CLIENT, KIND_CONSUMER, KIND_SERVER};
use backtrail_model::proto::{SpanHead, repeated};
use backtrail_model::{Basis, RootCause, Text};
use backtrail_rules::{Callee, Redactor};
use futures::TryStreamExt;

use crate::Unavailable;
use crate::reader::Opened;

const KIND_PRODUCER: u64 = 4;
/// Each list has OpenTelemetry's present key, and then the older ones.
const SYSTEM_KEYS: [&str; 3] = ["db.system.name", "db.system", "messaging.system"];
const NAME_KEYS: [&str; 3] = ["db.namespace", "db.name", "messaging.destination.name"];
const PEER_KEYS: [&str; 3] = ["network.peer.address", "net.sock.peer.addr", "net.peer.ip"];

/// Such as `postgresql tariffs at db-1:5432`, or `api.example.com:443`. `None` unless the span is a call that names one.
pub(crate) fn of_span(span: &[u8]) -> Option<Text> {
    let read = |keys: [&str; 3]| {
        let values = keys.into_iter().filter_map(|key| attribute::find(span, field::SPAN_ATTRIBUTES, key));
        values.map(|value| backtrail_rules::name(&attribute::text(value))).find(|text| !text.is_empty())
    };
    match SpanHead::scan(span).kind.into() {
        KIND_CLIENT | KIND_PRODUCER => {}
        KIND_SERVER | KIND_CONSUMER => return None,
        // A span that is written by hand often has no kind.
        _ => drop(read(SYSTEM_KEYS)?),
    }
    // A stored span has been redacted already.
    let address = Some(Callee::of(span, &Redactor::default()).name).filter(|name| !name.is_empty());
    let what = [SYSTEM_KEYS, NAME_KEYS].into_iter().filter_map(read).reduce(|system, name| system + " " + &name);
    what.into_iter().chain(address.or_else(|| read(PEER_KEYS))).reduce(|what, address| what + " at " + &address)
}

impl Opened {
    /// The dependency that its cause waited for, if that is a wait.
    pub(crate) async fn find_dependency(&self) -> Result<Option<Text>, Unavailable> {
        let evidence = &self.evidence;
        let RootCause { basis, site, .. } = evidence.cause();
        if basis != Basis::Wait || site.span == 0 || !self.is_small() {
            return Ok(None);
        }
        let mut contents = self.contents();
        while let Some(content) = contents.try_next().await? {
            // Where the cause is a callee whose spans are lost, the span is its caller's.
            let groups = content
                .spans
                .iter()
                .filter(|group| backtrail_rules::name(group.source.service.as_bytes()) == site.service);
            let mut spans = groups.flat_map(|group| repeated(&group.bytes, 2));
            if let Some(found) =
                spans.find_map(|span| (SpanHead::scan_timing(span).id == site.span).then(|| of_span(span))?)
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Sets [`Self::dependency`]. The trace is worth showing without it, so a failure to read is passed over.
    pub(crate) async fn with_dependency(mut self) -> Self {
        self.dependency = self.find_dependency().await.ok().flatten();
        self
    }
}
