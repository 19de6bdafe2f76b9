//! Spans, and the places in a visit under which they are made.

use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::sync::Arc;
use std::time::SystemTime;
use std::{fmt, thread};

use backtrail_model::{Class, TraceId};

use crate::clock::unix_ns;
use crate::draft::Draft;
use crate::fields::{Fields, attribute_len};
use crate::handle::Handle;
use crate::local::{Local, Spare};
use crate::ownerless;
use crate::recorder::{Reason, Scope};
use crate::value::{Attributes, Value};
use crate::visit;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Internal = 1,
    Server,
    Client,
    Producer,
    Consumer,
}

/// A reference to another span. If this trace is flagged, the linked one is collected too, as a trace of its own.
#[derive(Clone, Copy, Debug, Default)]
pub struct Link<'a> {
    pub trace: TraceId,
    pub span: u64,
    pub trace_state: &'a str,
    /// OTLP's `SpanFlags`.
    pub flags: u32,
    pub attributes: Attributes<'a>,
}

/// A place in a visit, under which spans and calls are made. Clone it into tasks and threads: the visit stays open
/// while any clone lives. The default is outside every visit, and records nothing.
#[derive(Default)]
pub struct Context {
    pub(crate) visit: Option<Handle>,
    pub(crate) span: u64,
}

impl Context {
    /// Begins a child span, which ends when it is dropped.
    #[inline(always)]
    pub fn span(&self, name: &str) -> Span {
        let Some((visit, number)) = self.visit.as_ref().and_then(|visit| visit.share(1)) else {
            return Span::default();
        };
        let (id, mut draft) = (visit.span_id(number), Local::with(|local| local.drafts.take(Draft::new)));
        draft.begin(&visit, id, self.span, name, Kind::Internal, visit.automatic_flag, visit.now());
        Span::new(visit, id, draft)
    }

    #[inline]
    pub fn is_recording(&self) -> bool {
        self.visit.is_some()
    }

    /// Zero outside a visit.
    #[inline]
    pub fn trace_id(&self) -> TraceId {
        self.visit.as_ref().map(|visit| visit.trace).unwrap_or_default()
    }

    /// Zero outside a visit.
    #[inline]
    pub fn span_id(&self) -> u64 {
        self.span
    }

    /// Flags this trace. False if the trigger was refused, which the agent then counts.
    pub fn trigger(&self, class: Class, reason: Reason<'_>) -> bool {
        self.trigger_with_related(class, reason, &[])
    }

    /// As [`Context::trigger`], and the first 32 traces of `related` are collected too, at the lowest priority.
    pub fn trigger_with_related(&self, class: Class, reason: Reason<'_>, related: &[TraceId]) -> bool {
        self.visit.as_ref().is_some_and(|visit| visit.shared.fire_explicit(visit.trace, class, reason, related))
    }
}

impl Clone for Context {
    #[inline]
    fn clone(&self) -> Self {
        Self { visit: self.visit.as_ref().and_then(|visit| visit.share(0)).map(|(visit, _)| visit), span: self.span }
    }
}

impl Drop for Context {
    #[inline(always)]
    fn drop(&mut self) {
        if let Some(visit) = self.visit.take() {
            visit::release(visit, 0);
        }
    }
}

impl fmt::Debug for Context {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.trace_id(), self.span)
    }
}

/// A span that is being recorded. It ends when it is dropped, as failed if that is by a panic.
///
/// Once a span has a quarter of the ring, further attributes, events and links are dropped and counted in it.
#[derive(Default)]
#[must_use = "a span ends when it is dropped"]
pub struct Span {
    // `drop` empties both. Without the wrappers the compiler would look at them again, and not inline it.
    context: ManuallyDrop<Context>,
    draft: ManuallyDrop<Option<Box<Draft>>>,
}

impl Span {
    #[inline]
    pub(crate) fn new(visit: Handle, span: u64, draft: Box<Draft>) -> Self {
        Self { context: ManuallyDrop::new(Context { visit: Some(visit), span }), draft: ManuallyDrop::new(Some(draft)) }
    }

    #[inline(always)]
    fn edit(&mut self, edit: impl FnOnce(&mut Draft)) -> &mut Self {
        if let Some(draft) = &mut *self.draft {
            edit(draft);
        }
        self
    }

    /// A context for a task that may outlive this span.
    #[inline]
    pub fn context(&self) -> Context {
        Context::clone(self)
    }

    /// Sets an attribute, in place of any with the same key.
    #[inline(always)]
    pub fn attribute<'a>(&mut self, key: &str, value: impl Into<Value<'a>>) -> &mut Self {
        if let Some(draft) = &mut *self.draft {
            draft.attribute(key, value.into());
        }
        self
    }

    pub fn event(&mut self, name: &str, attributes: Attributes<'_>) -> &mut Self {
        self.add_event(self.now(), name, attributes)
    }

    pub fn event_at(&mut self, time: SystemTime, name: &str, attributes: Attributes<'_>) -> &mut Self {
        self.add_event(unix_ns(time), name, attributes)
    }

    fn add_event(&mut self, unix_ns: u64, name: &str, attributes: Attributes<'_>) -> &mut Self {
        let len = attributes.iter().map(|&(key, value)| attribute_len(key, value)).sum();
        let add = |fields: &mut Fields| attributes.iter().for_each(|&(key, value)| fields.attribute(key, value));
        self.edit(|draft| draft.event(unix_ns, name, len, add))
    }

    #[cfg(feature = "tracing")]
    pub(crate) fn encoded_event(&mut self, name: &str, attributes: &Fields) {
        let now = self.now();
        self.edit(|draft| draft.event(now, name, attributes.len(), |fields| fields.extend(attributes)));
    }

    #[cfg(feature = "tracing")]
    pub(crate) fn make_entry(&mut self) {
        self.edit(Draft::make_entry);
    }

    #[cfg(feature = "tracing")]
    pub(crate) fn is_editable(&self) -> bool {
        self.draft.is_some()
    }

    fn now(&self) -> u64 {
        self.context.visit.as_ref().map_or(0, |visit| visit.now())
    }

    pub fn link(&mut self, link: Link<'_>) -> &mut Self {
        self.edit(|draft| draft.link(link, 0))
    }

    /// Sets the status to an error. On the own span of an entry or a consumer, that flags the trace when it ends.
    pub fn fail(&mut self, message: &str) -> &mut Self {
        self.edit(|draft| draft.status(true, message))
    }

    /// Sets the status to OK, in place of any error.
    pub fn succeed(&mut self) -> &mut Self {
        self.edit(|draft| draft.status(false, ""))
    }

    #[inline]
    pub fn set_kind(&mut self, kind: Kind) -> &mut Self {
        self.edit(|draft| draft.set_kind(kind))
    }

    pub fn set_name(&mut self, name: &str) -> &mut Self {
        self.edit(|draft| draft.set_name(name))
    }

    pub fn set_start(&mut self, time: SystemTime) -> &mut Self {
        self.edit(|draft| draft.set_start(unix_ns(time)))
    }

    /// A scope of another recorder is ignored.
    pub fn set_scope(&mut self, scope: Scope) -> &mut Self {
        match &self.context.visit {
            Some(visit) if Arc::as_ptr(&visit.shared) as usize == scope.recorder => {
                self.edit(|draft| draft.set_source(scope.source))
            }
            _ => self,
        }
    }

    /// Ends the span now, as dropping it does.
    #[inline]
    pub fn end(self) {}

    pub fn end_at(mut self, time: SystemTime) {
        self.finish(|_| unix_ns(time));
    }

    #[inline(always)]
    fn finish(&mut self, end_unix_ns: impl FnOnce(u64) -> u64) {
        if let Some(handle) = self.context.visit.take() {
            finish(handle, self.draft.take(), end_unix_ns);
        }
    }

    /// Asks for this span's memory, which another core may have had last. Left to the code that uses it, the misses
    /// would come one after another.
    #[inline]
    #[cfg_attr(not(feature = "tower"), expect(dead_code))]
    pub(crate) fn prefetch(&self) {
        if let (Some(visit), Some(draft)) = (&self.context.visit, &*self.draft) {
            visit.prefetch();
            draft.prefetch();
        }
    }

    /// Whether this is the span that began its visit.
    #[cfg(feature = "tower")]
    pub(crate) fn is_top(&self) -> bool {
        self.context.visit.as_ref().is_some_and(|visit| visit.id == self.context.span)
    }

    #[cfg(feature = "tower")]
    pub(crate) fn has_attribute(&self, key: &str) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.has_attribute(key))
    }

    /// Fires a built-in trigger, if this is the span of an entry where those apply.
    #[cfg(feature = "tower")]
    pub(crate) fn fire_at_entry(&self, class: Class, rule: &str) {
        if let (Some(visit), Some(draft)) = (&self.context.visit, &*self.draft)
            && let Some(name) = draft.name_at_entry()
        {
            visit.shared.fire(visit.trace, class, rule, name, b"");
        }
    }

    /// Has the SDK's thread fire if this is an entry's span, and its response stops moving.
    #[cfg(feature = "tower")]
    pub(crate) fn watch_progress(&self) -> Option<std::sync::Arc<crate::stalls::Progress>> {
        let (visit, draft) = (self.context.visit.as_ref()?, (*self.draft).as_ref()?);
        Some(visit.shared.stalls.watch(visit.trace, draft.name_at_entry()?))
    }

    #[cfg(feature = "tracing")]
    pub(crate) fn is_entry(&self) -> bool {
        (*self.draft).as_ref().is_some_and(|draft| draft.name_at_entry().is_some())
    }

    /// For work that ended early, with nothing to show who ended it. An entry then fires `aborted`, unless it has failed.
    #[cfg(any(feature = "tower", feature = "tracing"))]
    pub(crate) fn abort(&mut self) {
        use backtrail_model::ending::{ENDED_BY_KEY, EndedBy};
        self.attribute(ENDED_BY_KEY, EndedBy::Unknown.name()).attribute(backtrail_model::record::CANCELLED_KEY, true);
        self.edit(|draft| draft.mark_aborted());
    }

    /// Keeps an error that was set before, which says more.
    pub(crate) fn fail_unless_failed(&mut self, message: &str) {
        self.edit(|draft| draft.fail_unless_failed(message));
    }
}

#[inline(never)]
fn finish(handle: Handle, draft: Option<Box<Draft>>, end_unix_ns: impl FnOnce(u64) -> u64) {
    let Some(mut draft) = draft else { return visit::release(handle, 0) };
    if thread::panicking() {
        draft.fail_unless_failed("panicked");
    }
    let now_ns = handle.now();
    let end_unix_ns = end_unix_ns(now_ns);
    let mut only = handle.into_only();
    if let Ok((visit, records)) = &mut only {
        *records = ownerless::declare(visit, *records);
    }
    Local::with(|local| {
        match only {
            Ok((visit, records)) => {
                visit.unlist();
                draft.finish(&visit, end_unix_ns, Some(visit.ending(records, now_ns)), local);
                local.visits.put(visit);
            }
            Err(handle) => {
                draft.finish(&handle, end_unix_ns, None, local);
                visit::release(handle, 0);
            }
        }
        local.drafts.put(draft);
    });
}

impl Drop for Span {
    #[inline(always)]
    fn drop(&mut self) {
        self.finish(|now_ns| now_ns);
    }
}

impl Deref for Span {
    type Target = Context;

    #[inline]
    fn deref(&self) -> &Context {
        &self.context
    }
}

/// A stand-in for a span that is recorded elsewhere: it has children and calls, and ignores edits.
impl From<Context> for Span {
    #[inline]
    fn from(context: Context) -> Self {
        Self { context: ManuallyDrop::new(context), draft: ManuallyDrop::new(None) }
    }
}

impl fmt::Debug for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Context::fmt(self, f)
    }
}
