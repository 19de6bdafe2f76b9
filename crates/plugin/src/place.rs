//! A span's part in its visit.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use backtrail_model::ending::{ABORTED_RULE, ENDED_BY_KEY, EndedBy};
use backtrail_model::record::{CANCELLED_KEY, flag};
use backtrail_model::{Class, TraceId};
use backtrail_sdk::manual::{self, Cause, Finished, OpenVisit, Status, Tracestate};
use backtrail_sdk::{Attributes, Kind, Route, Value};

use crate::visit::{FindOutlet, Visit, Work};
use crate::{Origin, lock};

/// How many calls a visit keeps for [`Visit::take_back`].
const MOST_LOOSE_CALLS: usize = 16;

/// The roles of plugins/README.md.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    #[default]
    Span,
    Top,
    Entry,
    Cancelled,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Span, Self::Top, Self::Entry, Self::Cancelled];

    pub fn name(self) -> &'static str {
        ["span", "top", "entry", "cancelled"][self as usize]
    }

    pub(crate) fn flags(self) -> u8 {
        [0, flag::TOP, flag::TOP | flag::ENTRY, flag::TOP | flag::ENTRY | flag::CANCELLED][self as usize]
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Ids {
    pub trace: TraceId,
    /// In a [`Start`], zero asks for a new ID.
    pub span: u64,
    /// Zero for a trace's root.
    pub parent: u64,
    pub is_parent_remote: bool,
}

impl Ids {
    pub fn has_local_parent(&self) -> bool {
        self.parent != 0 && !self.is_parent_remote
    }
}

/// The trail among the headers of a request or a message.
#[derive(Clone, Copy, Default)]
pub struct Trail<'a> {
    pub text: &'a str,
    /// It came with the span's parent. Otherwise a hop has dropped or replaced the `traceparent`.
    pub is_parents: bool,
    /// The span's first attributes [show](crate::delivery::is_shown_by) that a queue has pushed its request.
    pub is_delivery: bool,
}

/// A span as it starts.
pub struct Start<'a> {
    pub ids: Ids,
    pub name: &'a str,
    pub kind: Option<Kind>,
    pub unix_ns: u64,
    pub origin: &'a Arc<Origin>,
    /// As [`crate::takes_request`].
    pub takes_request: bool,
    pub trail: Trail<'a>,
}

/// What is known of a span that makes a call. A wrapper that stands in for the span gives none of it.
pub struct Caller<'a> {
    pub name: &'a str,
    pub kind: Option<Kind>,
    pub origin: &'a Arc<Origin>,
    pub dialled: String,
}

/// A request that this process is taking. It is open until its server span ends.
struct Request {
    span: u64,
    parent: u64,
    is_open: AtomicBool,
}

/// A failure that a hook has seen, and that the span does not show.
pub struct Fault {
    pub error_type: String,
    pub message: String,
    /// Otherwise it fails only a span that has no status.
    pub overrides_status: bool,
}

/// What changes while a span is open.
#[derive(Default)]
pub struct Marks {
    /// Without a visit, the span is left to the application's exporter.
    pub visit: Option<Arc<Visit>>,
    pub role: Role,
    pub fault: Option<Box<Fault>>,
    /// The agent has been told of a failure that the span does not show.
    pub has_failed: bool,
    /// The error status with which the span will end is only the way in which a client was refused.
    pub is_excused: bool,
    /// It stands for a copy of a span's context. Work that begins a visit under it may be a job, for which nobody waits.
    pub is_copy: bool,
    /// The client of this inner request has given up. The agent fires for that if the request is a queue's delivery.
    is_cancelled: bool,
    /// The side that was seen to end the request's response early.
    pub ended_by: Option<EndedBy>,
    /// The number and address of its last call, which is the one that a response answers.
    call: Option<(u32, String)>,
    is_recorded: bool,
    /// A forked child is ending the span, which its parent may record too.
    is_moved: bool,
}

pub struct Place {
    pub ids: Ids,
    /// The span continues its parent's work in this process, and takes no new request.
    pub is_child: bool,
    /// The request that the span or its nearest such ancestor takes.
    request: Option<Arc<Request>>,
    marks: Mutex<Marks>,
}

impl Place {
    /// Places a new span. `above` is its parent's place, if this process knows that.
    pub fn start(start: &Start<'_>, above: Option<&Self>, outlet: FindOutlet<'_>) -> Self {
        // A request that finds some other span current, such as the one that started its server, is new all the same.
        let is_request = start.takes_request && above.and_then(Self::open_requests_parent).is_none();
        let (is_consumer, mut ids) = (start.kind == Some(Kind::Consumer), start.ids);
        let work = Work { operation: start.name, unix_ns: start.unix_ns, origin: Some(start.origin) };
        // A call under an unrecorded span of this process is a step of that span's work, which may survive it.
        let is_step = matches!(start.kind, Some(Kind::Client | Kind::Producer)) && ids.has_local_parent();
        let (visit, role) = match above.filter(|_| !is_request) {
            Some(above) => {
                let (visit, is_same) = above.enter(Some(work), outlet).unzip();
                let role = if is_same == Some(false) { Role::Top } else { Role::Span };
                let is_job = role == Role::Top && !is_step && above.marks().is_copy;
                (visit, if is_consumer || is_job { Role::Entry } else { role })
            }
            None => {
                // Nobody waits for a message, so no caller's failure would stand for this one's.
                let is_message = !is_request && (is_consumer || ids.is_parent_remote);
                let Trail { text: trail, is_parents, is_delivery } = start.trail;
                let cause = if is_parents {
                    Cause::Inbound { trail, is_message, is_delivery }
                } else {
                    Cause::Restarted { trail }
                };
                let visit = outlet().map(|outlet| Visit::begin(outlet, ids.trace, ids.parent, cause, work));
                let is_entry = !is_step && visit.as_ref().is_none_or(|visit| visit.is_entry);
                (visit, if is_entry { Role::Entry } else { Role::Top })
            }
        };
        if ids.span == 0 {
            ids.span = visit.as_ref().map_or_else(manual::new_span_id, |visit| visit.new_span_id());
        }
        let request = match is_request {
            true => Some(Arc::new(Request { span: ids.span, parent: ids.parent, is_open: true.into() })),
            false => above.and_then(|above| above.request.clone()),
        };
        Self {
            ids,
            is_child: above.is_some() && !is_request,
            request,
            marks: Mutex::new(Marks { visit, role, ..Marks::default() }),
        }
    }

    /// Stands for the place of another process's span.
    pub fn elsewhere(ids: Ids, visit: Option<Arc<Visit>>) -> Self {
        Self { ids, is_child: false, request: None, marks: Mutex::new(Marks { visit, ..Marks::default() }) }
    }

    pub fn marks(&self) -> MutexGuard<'_, Marks> {
        lock(&self.marks)
    }

    pub fn visit(&self) -> Option<Arc<Visit>> {
        self.marks().visit.clone()
    }

    /// Enters the span's visit, or one for late work. Also says whether that is the span's own.
    fn enter(&self, work: Option<Work<'_>>, outlet: FindOutlet<'_>) -> Option<(Arc<Visit>, bool)> {
        let own = self.visit()?;
        let id = own.id;
        let entered = own.enter(work, outlet)?;
        let is_same = entered.id == id;
        Some((entered, is_same))
    }

    /// Whether this is the server span of a request.
    pub fn is_request(&self) -> bool {
        self.request.as_ref().is_some_and(|request| request.span == self.ids.span)
    }

    pub fn is_in_request(&self) -> bool {
        self.request.is_some()
    }

    /// The parent, or zero, of the request that the span is part of. `None` unless that request is open.
    pub fn open_requests_parent(&self) -> Option<u64> {
        self.request.as_ref().filter(|request| request.is_open.load(Ordering::Relaxed)).map(|request| request.parent)
    }

    /// Records a call from the span, and returns its `tracestate`. `inbound` is the span's own.
    pub fn call(&self, caller: Option<Caller<'_>>, inbound: &str, outlet: FindOutlet<'_>) -> Option<Tracestate> {
        let work =
            caller.as_ref().map(|caller| Work { operation: caller.name, unix_ns: 0, origin: Some(caller.origin) });
        let (visit, is_same) = self.enter(work, outlet)?;
        let (kind, dialled) = caller.map(|caller| (caller.kind, caller.dialled)).unwrap_or_default();
        let is_message = kind == Some(Kind::Producer);
        let (number, tracestate) =
            visit.write(true, |visit| visit.call(self.ids.span, &dialled, is_message, inbound))?;
        if kind == Some(Kind::Client) && is_same {
            self.marks().call = Some((number, dialled));
        } else if !is_message && is_same {
            let mut loose = lock(&visit.loose_calls);
            loose.truncate(MOST_LOOSE_CALLS - 1);
            loose.insert(0, (self.ids.span, number));
        }
        Some(tracestate)
    }

    /// Whether the span has made a call that a response can answer.
    pub fn awaits_reply(&self) -> bool {
        self.marks().call.is_some()
    }

    /// Records the answer to that call. `trail` is the response's, or empty.
    pub fn replied(&self, trail: &str, is_proxied: bool) {
        let call = self.marks().call.take();
        if let Some(((number, dialled), visit)) = call.zip(self.visit()) {
            let route = if is_proxied { Route::Unknown } else { Route::Dialled(&dialled) };
            visit.write(false, |visit| visit.reply(self.ids.span, number, trail, route));
        }
    }

    /// For a request whose client has given up before the response.
    pub fn cancel(&self) {
        self.end_early(EndedBy::Client, false);
    }

    /// Reports that the request's response was seen to end early, and whether it had begun. The agent judges that.
    pub fn end_early(&self, side: EndedBy, has_begun: bool) {
        let marks = &mut *self.marks();
        marks.ended_by = Some(side);
        match marks.role {
            _ if side == EndedBy::Server || side == EndedBy::Client && has_begun => {}
            Role::Entry if marks.visit.is_some() => marks.role = Role::Cancelled,
            Role::Top => marks.is_cancelled = true,
            _ => {}
        }
    }

    /// Gives the place of a request that began with no span to the server span that has now come for it.
    pub fn hand_to(&mut self, span: u64) {
        self.ids.span = span;
        self.request = Some(Arc::new(Request { span, parent: self.ids.parent, is_open: true.into() }));
    }

    /// Leaves the visit of such a request with no span, since its server span has begun another.
    pub fn withdraw(&self) {
        if let Some(visit) = self.visit() {
            visit.write(true, |_| ());
        }
    }

    /// Fires `aborted` for an open span that is no request's, and whose work may have been cut short.
    pub fn fire_aborted(&self) {
        if let Some(visit) = self.visit() {
            let fire = |open: &mut OpenVisit| open.fire(Class::Error, ABORTED_RULE, &visit.operation, "");
            manual::with_reserve(true, || visit.write(false, fire));
        }
    }

    /// Call it as the span ends.
    pub fn end(&self) {
        if let Some(request) = self.request.as_ref().filter(|_| self.is_request()) {
            request.is_open.store(false, Ordering::Relaxed);
        }
    }

    /// Whether the span began before a fork, in the parent.
    pub fn is_inherited(&self) -> bool {
        self.marks().visit.as_ref().is_some_and(|visit| !visit.is_ours())
    }

    /// Moves such a span to a visit of the child's, where it is recorded as a child of itself.
    pub fn leave_parent(&self, name: &str, start_unix_ns: u64, origin: &Arc<Origin>, outlet: FindOutlet<'_>) {
        let moved = self.enter(Some(Work { operation: name, unix_ns: start_unix_ns, origin: Some(origin) }), outlet);
        let marks = &mut *self.marks();
        (marks.visit, marks.call) = (moved.map(|(visit, _)| visit), None);
        marks.is_moved = true;
    }

    /// Whether the agent will take the span for failed, even without a [`Fault`].
    pub fn shows_failure(&self, span: &Finished<'_>) -> bool {
        let status = if self.marks().is_excused { Status::Unset } else { span.status };
        crate::has_failed(&Finished { status, ..*span })
    }

    /// For a span that cannot be written. Its visit counts it and lacks it, which is a gap, and can still end.
    pub fn leave_short(&self) {
        let marks = &mut *self.marks();
        if let Some(visit) = marks.visit.as_ref().filter(|_| !std::mem::replace(&mut marks.is_recorded, true)) {
            visit.write(true, |visit| visit.count_missing_span());
        }
    }

    /// Records the span as its marks amend it, and leaves its visit. Only the first call does anything.
    pub fn record(&self, span: &Finished<'_>, origin: &Origin) {
        let marks = &mut *self.marks();
        let Some(visit) = marks.visit.as_ref().filter(|_| !marks.is_recorded) else { return };
        marks.is_recorded = true;
        let moved = || {
            let (id, kind) = (visit.new_span_id(), Some(Kind::Internal));
            Finished { id, parent: span.id, is_parent_remote: false, kind, ..*span }
        };
        let span = if marks.is_moved { &moved() } else { span };
        let cancelled = marks.is_cancelled.then(|| with_value(span.attributes, CANCELLED_KEY, true));
        let span = &Finished { attributes: cancelled.as_deref().unwrap_or(span.attributes), ..*span };
        let ended = marks.ended_by.map(|side| with_value(span.attributes, ENDED_BY_KEY, side.name()));
        let span = &Finished { attributes: ended.as_deref().unwrap_or(span.attributes), ..*span };
        let status = if marks.is_excused { Status::Unset } else { span.status };
        match marks.fault.take().filter(|fault| fault.overrides_status || status == Status::Unset) {
            Some(fault) => {
                marks.has_failed = true;
                let attributes = &with_value(span.attributes, "error.type", fault.error_type.as_str());
                visit.record(
                    &Finished { status: Status::Error(&fault.message), attributes, ..*span },
                    marks.role,
                    origin,
                );
            }
            None => visit.record(&Finished { status, ..*span }, marks.role, origin),
        }
    }
}

/// The attributes, with `key` set to `value`.
pub(crate) fn with_value<'a>(
    attributes: Attributes<'a>,
    key: &'a str,
    value: impl Into<Value<'a>>,
) -> Vec<(&'a str, Value<'a>)> {
    attributes.iter().copied().filter(|(other, _)| *other != key).chain([(key, value.into())]).collect()
}
