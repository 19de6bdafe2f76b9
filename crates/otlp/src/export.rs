//! One export request to batches of records, handed to the agent one at a time.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, PoisonError};

use backtrail_model::origin::THIS_MACHINE;
use backtrail_model::proto::{Fields, SpanHead, Value};
use backtrail_model::record::VERDICT_KEY;
use backtrail_model::schema::{Message, OLD_SCOPE_SPANS, RESOURCE, SCOPE};
use backtrail_model::trail::TrailKey;
use backtrail_model::{Source, Text, service};
use tokio::sync::{mpsc, oneshot};

use crate::canonical::{self, finished, text_attribute};
use crate::exporter::Exporter;
use crate::failure::Failure;
use crate::resends::Resends;
use crate::span::{self, Appended, Rejection};
use crate::{Batch, Pods, Rejected};

/// A batch is made from this much input, so it stays in the cache and the agent's other work waits for little.
const BATCH_INPUT: usize = 128 << 10;
const MAX_SOURCE_LEN: usize = 1 << 20;
/// The specification's name for a service that gives none.
const UNKNOWN_SERVICE: &[u8] = b"unknown_service";

/// What became of a request's spans.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub accepted: u64,
    pub rejected: u64,
    pub first_rejection: Option<Rejection>,
}

impl Tally {
    fn reject(&mut self, rejection: Rejection, spans: u64) {
        self.rejected += spans;
        self.first_rejection = self.first_rejection.or((spans > 0).then_some(rejection));
    }
}

/// The way to the agent.
pub struct Outlet {
    batches: mpsc::Sender<Batch>,
    stock_delay_ms: u32,
    resends: Mutex<Resends>,
    pods: Arc<Pods>,
}

/// What one batch of input gave, beside its records.
struct Filled {
    accepted: u64,
    rejected: Vec<Rejected>,
    dropped_failures: u64,
    export_delay_ms: u32,
    unfit: Option<Text>,
}

/// `ResourceSpans` or `ScopeSpans`, which have one shape: a head, children and a schema URL.
struct Group<'a> {
    head: Vec<u8>,
    schema_url: &'a [u8],
    children: Fields<'a>,
    /// Of the head and URL as they were sent.
    len: usize,
}

impl<'a> Group<'a> {
    fn read(bytes: &'a [u8], head_schema: &Message, depth: usize) -> Result<Self, Failure> {
        let mut group = Self { head: Vec::new(), schema_url: &[], children: Fields::new(bytes), len: 0 };
        let (mut fields, mut head) = (Fields::new(bytes), None);
        for field in &mut fields {
            match field {
                (1, Value::Bytes(part)) => {
                    group.len += part.len();
                    if group.len <= MAX_SOURCE_LEN {
                        canonical::merge(&mut head, part)?;
                    }
                }
                (2, Value::Bytes(_)) | (4.., _) => {}
                (3, Value::Bytes(url)) => group.schema_url = url,
                _ => return Err(Failure::Malformed),
            }
        }
        canonical::message(head_schema, &head.unwrap_or_default(), depth + 1, &mut group.head)?;
        group.len += group.schema_url.len();
        finished(&fields).map(|()| group)
    }
}

pub fn repeated(fields: Fields<'_>, number: u32) -> impl Iterator<Item = &[u8]> {
    fields.filter_map(move |field| match field {
        (found, Value::Bytes(bytes)) if found == number => Some(bytes),
        _ => None,
    })
}

/// `parts` are those of a `Resource`.
fn service_name<'a>(parts: impl Iterator<Item = &'a [u8]>) -> Text {
    let (mut namespace, mut name) = (&[][..], UNKNOWN_SERVICE);
    for (key, value) in parts.flat_map(|part| repeated(Fields::new(part), 1)).filter_map(text_attribute) {
        if key == service::NAME_KEY.as_bytes() {
            name = value;
        } else if key == service::NAMESPACE_KEY.as_bytes() {
            namespace = value;
        }
    }
    service::full_name(&String::from_utf8_lossy(namespace), &String::from_utf8_lossy(name))
}

/// Its labels would make each span a new one, so that a trace grew with every round.
fn is_forwarded(resource: &Group) -> bool {
    repeated(Fields::new(&resource.head), 1).filter_map(text_attribute).any(|(key, _)| key == VERDICT_KEY.as_bytes())
}

/// Stands for a source that is too large to keep.
fn service_alone(resource: &Group) -> Source {
    Source {
        service: backtrail_rules::name(service_name(repeated(resource.children.clone(), 1)).as_bytes()),
        ..Source::default()
    }
}

fn source(resource: &Group, scope: &Group) -> Source {
    Source {
        host: Text::default(),
        service: service_name(std::iter::once(&resource.head[..])),
        resource: resource.head.clone(),
        resource_schema_url: Text::from_utf8_lossy(resource.schema_url),
        scope: scope.head.clone(),
        scope_schema_url: Text::from_utf8_lossy(scope.schema_url),
    }
}

/// The source that the first scope of a `ResourceSpans` has.
pub fn first_source(resource_spans: &[u8]) -> Option<Source> {
    let resource = Group::read(resource_spans, &RESOURCE, 1).ok()?;
    let scope = Group::read(repeated(resource.children.clone(), 2).next()?, &SCOPE, 2).ok()?;
    (resource.len + scope.len <= MAX_SOURCE_LEN).then(|| source(&resource, &scope))
}

impl Outlet {
    pub fn new(batches: mpsc::Sender<Batch>, stock_delay_ms: u32, pods: Arc<Pods>) -> Self {
        Self { batches, stock_delay_ms, resends: Mutex::default(), pods }
    }

    /// Returns once the agent has taken every span. After a failure, it may have taken some.
    pub async fn export(
        &self,
        request: &[u8],
        exporter: Exporter,
        peer: IpAddr,
        sender: Option<u64>,
        tally: &mut Tally,
    ) -> Result<(), Failure> {
        let mut fields = Fields::new(request);
        if fields.any(|field| matches!(field, (1, value) if !matches!(value, Value::Bytes(_)))) {
            return Err(Failure::Malformed);
        }
        finished(&fields)?;
        let mut buffer = Vec::new();
        for resource in repeated(Fields::new(request), 1) {
            tokio::task::coop::consume_budget().await;
            let resource = Group::read(resource, &RESOURCE, 1)?;
            // An exporter that sends both fields has the same spans in each.
            let number = if repeated(resource.children.clone(), 2).next().is_some() { 2 } else { OLD_SCOPE_SPANS };
            let is_forwarded = is_forwarded(&resource);
            for scope in repeated(resource.children.clone(), number) {
                tokio::task::coop::consume_budget().await;
                let scope = Group::read(scope, &SCOPE, 2)?;
                let mut spans = repeated(scope.children.clone(), 2).peekable();
                if is_forwarded {
                    tally.reject(Rejection::Forwarded, spans.by_ref().count() as u64);
                }
                if spans.peek().is_none() {
                    continue;
                }
                let is_too_large = resource.len + scope.len > MAX_SOURCE_LEN;
                let mut source = if is_too_large { service_alone(&resource) } else { source(&resource, &scope) };
                self.pods.name(&mut source, exporter, Some(peer));
                if source.bare_host_name().is_some_and(|name| exporter.is_local(name)) {
                    source.host = THIS_MACHINE.into();
                }
                let source = Arc::new(source);
                buffer.reserve(scope.children.rest().len().min(BATCH_INPUT) * 5 / 4);
                while spans.peek().is_some() {
                    // Nothing may wait between noting a span as seen and sending it: the client could hang up there.
                    let permit = self.batches.reserve().await.map_err(|_| Failure::Unavailable)?;
                    let Filled { accepted, rejected, dropped_failures, export_delay_ms, unfit } =
                        self.fill(&mut spans, is_too_large, &mut buffer, tally)?;
                    if accepted == 0 && rejected.is_empty() && dropped_failures == 0 {
                        continue;
                    }
                    // A batch of nothing but resends is sent too, so that its answer follows that of the originals.
                    let (taken, answer) = oneshot::channel();
                    permit.send(Batch {
                        source: source.clone(),
                        records: buffer,
                        rejected,
                        of_strangers: Vec::new(),
                        dropped_failures,
                        export_delay_ms,
                        sender,
                        unfit,
                        taken,
                    });
                    let left_out;
                    (buffer, left_out) = answer.await.map_err(|_| Failure::Unavailable)?;
                    buffer.clear();
                    tally.reject(Rejection::TooLargeForPool, left_out.too_large);
                    tally.reject(Rejection::NoRoomForSource, left_out.without_source);
                    tally.accepted += accepted - left_out.too_large - left_out.without_source;
                }
            }
        }
        Ok(())
    }

    /// Takes nothing from a request with no token, but gives a gap to the traces that so lose a span. Those that the fleet has
    /// not signed get one as far as `room_for` allows. Returns how many of them it did not allow.
    pub async fn note_refused(
        &self,
        request: &[u8],
        key: TrailKey,
        room_for: impl FnOnce(usize) -> usize,
    ) -> Result<usize, Failure> {
        let children = |bytes| repeated(Fields::new(bytes), 2);
        let (mut rejected, mut unsigned) = (Vec::new(), Vec::new());
        for span in repeated(Fields::new(request), 1).flat_map(children).flat_map(children) {
            tokio::task::coop::consume_budget().await;
            match Rejected::if_signed(span, key) {
                Some(signed) => rejected.push(signed),
                None => unsigned.extend(crate::rejected::trace_that_lacks(span)),
            }
        }
        rejected.dedup();
        unsigned.sort_unstable();
        unsigned.dedup();
        let unnoted = unsigned.split_off(room_for(unsigned.len())).len();
        if !rejected.is_empty() || !unsigned.is_empty() {
            let batch = Batch {
                source: Arc::default(),
                records: Vec::new(),
                rejected,
                of_strangers: unsigned,
                dropped_failures: 0,
                export_delay_ms: self.stock_delay_ms,
                sender: None,
                unfit: None,
                taken: oneshot::channel().0,
            };
            self.batches.send(batch).await.map_err(|_| Failure::Unavailable)?;
        }
        Ok(unnoted)
    }

    /// Appends one batch of records.
    fn fill<'a>(
        &self,
        spans: impl Iterator<Item = &'a [u8]>,
        is_source_too_large: bool,
        out: &mut Vec<u8>,
        tally: &mut Tally,
    ) -> Result<Filled, Failure> {
        let (mut accepted, mut delay_ms, mut input) = (0, 0, 0);
        let (mut counted, mut rejected, mut dropped_failures) = (false, Vec::new(), 0);
        let mut unfit = None;
        let resends = || self.resends.lock().unwrap_or_else(PoisonError::into_inner);
        for span in spans {
            match if is_source_too_large {
                Appended::Nothing(Rejection::SourceTooLarge)
            } else if crate::early::is_copy(span) {
                Appended::Copy
            } else {
                span::append(span, out)?
            } {
                appended @ (Appended::Loose | Appended::Unfit) => {
                    if appended == Appended::Unfit {
                        unfit = Some(backtrail_rules::name(SpanHead::scan(span).name));
                    }
                    (accepted, delay_ms) = (accepted + 1, delay_ms.max(self.stock_delay_ms))
                }
                Appended::Counted { export_delay_ms } => {
                    (accepted, delay_ms) = (accepted + 1, delay_ms.max(export_delay_ms));
                    counted = true;
                }
                Appended::Dropped { failures } if resends().is_new(span) => dropped_failures += u64::from(failures),
                Appended::Copy | Appended::Dropped { .. } => {}
                Appended::Nothing(rejection) => {
                    tally.reject(rejection, 1);
                    rejected.extend(Rejected::of(span));
                }
            }
            input += span.len() + 2;
            if input >= BATCH_INPUT {
                break;
            }
        }
        if counted {
            resends().remove_from(out);
        }
        let export_delay_ms = if accepted == 0 && !rejected.is_empty() { self.stock_delay_ms } else { delay_ms };
        Ok(Filled { accepted, rejected, dropped_failures, export_delay_ms, unfit })
    }
}
