//! A visit, as a language with a garbage collector needs it: a reference to it does not keep it open.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex};

use backtrail_model::ending::{ABORTED_RULE, ENDED_BY_KEY, EndedBy};
use backtrail_model::record::{SPAN_ID_STEP, STALLED_KEY, WITHHELD_KEY, flag};
use backtrail_model::{Class, TraceId};
use backtrail_sdk::manual::{Beginning, Cause, Finished, OpenVisit, Passed, Status, with_reserve};
use backtrail_sdk::{Route, Value};

use crate::{Origin, Outlet, Role, has_failed, lock, unix_ns};

/// Gives the outlet for a new visit. With none, the visit's spans are left to the application's exporter.
pub type FindOutlet<'a> = &'a mut dyn FnMut() -> Option<Arc<Outlet>>;

/// It is open from its first span's start until its last span's end.
pub struct Visit {
    pub id: u64,
    trace: TraceId,
    parent: u64,
    /// The name of its first span.
    pub operation: String,
    passed: Passed,
    /// This and the outlet are `None` for another process's visit.
    origin: Option<Arc<Origin>>,
    outlet: Option<Arc<Outlet>>,
    pub(crate) is_entry: bool,
    /// It came with a trail that was not signed for its trace.
    pub is_stray: bool,
    /// Its server holds the response's head back, so a span with the status does not show a stream.
    pub is_withheld: AtomicBool,
    span_ids: AtomicU32,
    /// The span and number of its last few calls that came from no client's or producer's span.
    pub(crate) loose_calls: Mutex<Vec<(u64, u32)>>,
    state: Mutex<State>,
}

enum State {
    /// `holders` counts those that have entered the visit and not left it.
    Open {
        visit: OpenVisit,
        holders: u32,
    },
    Ended {
        reply_trail: Option<String>,
    },
}

/// The work with which a visit begins.
#[derive(Clone, Copy)]
pub(crate) struct Work<'a> {
    pub operation: &'a str,
    /// Zero stands for now.
    pub unix_ns: u64,
    pub origin: Option<&'a Arc<Origin>>,
}

impl Visit {
    /// Begins a visit, and enters it.
    pub(crate) fn begin(
        outlet: Arc<Outlet>,
        trace: TraceId,
        parent: u64,
        cause: Cause<'_>,
        work: Work<'_>,
    ) -> Arc<Self> {
        let unix_ns = if work.unix_ns == 0 { unix_ns() } else { work.unix_ns };
        let (operation, source) =
            (work.operation, work.origin.and_then(|origin| outlet.number_of(origin)).unwrap_or(0));
        let visit = outlet.ring.begin(&Beginning { trace, parent, cause, operation, unix_ns, source });
        let visit = Arc::new(Self {
            id: visit.id(),
            trace,
            parent,
            operation: operation[..operation.floor_char_boundary(255)].into(),
            passed: visit.passed().clone(),
            origin: work.origin.cloned(),
            outlet: Some(outlet.clone()),
            is_entry: visit.is_entry,
            is_stray: visit.is_stray(),
            is_withheld: false.into(),
            span_ids: AtomicU32::new(1),
            loose_calls: Mutex::default(),
            state: Mutex::new(State::Open { visit, holders: 1 }),
        });
        lock(&outlet.open).insert((trace, parent, visit.id), Arc::downgrade(&visit));
        visit
    }

    fn unlist(&self) {
        if let Some(outlet) = &self.outlet {
            lock(&outlet.open).remove(&(self.trace, self.parent, self.id));
        }
    }

    /// Stands for another process's visit. It cannot be entered, so work under it is a visit of its own.
    pub fn elsewhere(trace: TraceId, id: u64, passed: &str, operation: &str) -> Arc<Self> {
        Arc::new(Self {
            id,
            trace,
            parent: 0,
            operation: operation.into(),
            passed: Passed::from_text(passed),
            origin: None,
            outlet: None,
            is_entry: false,
            is_stray: false,
            is_withheld: false.into(),
            span_ids: AtomicU32::new(1),
            loose_calls: Mutex::default(),
            state: Mutex::new(State::Ended { reply_trail: None }),
        })
    }

    /// The crumbs that its calls pass on.
    pub fn passed(&self) -> &str {
        self.passed.text()
    }

    /// Whether this process began it.
    pub fn is_ours(&self) -> bool {
        self.outlet.as_ref().is_some_and(|outlet| !outlet.is_inherited())
    }

    /// In a forked child, a visit of the parent's stays as it was at the fork.
    pub fn is_open(&self) -> bool {
        matches!(*lock(&self.state), State::Open { .. })
    }

    /// False for a visit from [`Visit::elsewhere`], of which that is not known.
    pub fn has_ended(&self) -> bool {
        self.outlet.is_some() && !self.is_open()
    }

    /// The trail for its request's response. Only a caller inside the fleet is told of hosts.
    pub fn reply_trail(&self) -> Option<String> {
        match &*lock(&self.state) {
            State::Open { visit, .. } => reply_trail(visit),
            State::Ended { reply_trail } => reply_trail.clone(),
        }
    }

    /// The same from a server that listens on `address`, which lets its caller prove the call direct.
    pub fn reply_trail_from(&self, address: &str) -> Option<String> {
        let trail = self.reply_trail()?;
        Some(if self.is_stray || address.is_empty() { trail } else { [&trail, ".", address].concat() })
    }

    /// Answers the call whose trail a hook has found in the response's own `tracestate`, since it has no receiver.
    pub fn take_back(&self, tracestate: &str) {
        let is_named =
            |&mut (span, number): &mut (u64, u32)| tracestate.contains(&format!("bt=1{span:016x}{number:x}."));
        let named: Vec<_> = lock(&self.loose_calls).extract_if(.., is_named).collect();
        for (span, number) in named {
            self.write(false, |visit| visit.reply(span, number, "", Route::Unknown));
        }
    }

    /// IDs that are a few steps from their visit's take one byte in the agent's pool.
    pub(crate) fn new_span_id(&self) -> u64 {
        self.id.wrapping_add(u64::from(self.span_ids.fetch_add(1, Ordering::Relaxed)) * SPAN_ID_STEP)
    }

    /// Enters the visit. Work that begins after its end, or in another process, is a visit with this one as parent.
    pub(crate) fn enter(self: Arc<Self>, work: Option<Work<'_>>, outlet: FindOutlet<'_>) -> Option<Arc<Self>> {
        if self.is_ours() && self.add_holder() {
            return Some(self);
        }
        let work = work.unwrap_or(Work { operation: &self.operation, unix_ns: 0, origin: self.origin.as_ref() });
        Some(Self::begin(outlet()?, self.trace, self.id, Cause::LateWork(&self.passed), work))
    }

    fn add_holder(&self) -> bool {
        let State::Open { holders, .. } = &mut *lock(&self.state) else { return false };
        *holders += 1;
        true
    }

    /// Writes records for one who has entered the visit, and who then `leaves` it or not. The last to leave ends it.
    pub(crate) fn write<T>(&self, leaves: bool, write: impl FnOnce(&mut OpenVisit) -> T) -> Option<T> {
        let mut state = self.is_ours().then(|| lock(&self.state))?;
        let State::Open { visit, holders } = &mut *state else { return None };
        let result = write(visit);
        *holders -= u32::from(leaves);
        if *holders == 0 {
            *state = State::Ended { reply_trail: reply_trail(visit) };
            self.unlist();
        }
        Some(result)
    }

    /// Records a span and leaves the visit. The agent judges an entry's span, unless the ring has no room for it.
    pub(crate) fn record(&self, span: &Finished<'_>, role: Role, origin: &Origin) {
        let is_failure = matches!(role, Role::Entry | Role::Cancelled) && has_failed(span);
        let begins_response = crate::conventions::begins_response(span);
        let withheld = (begins_response && self.is_withheld.load(Ordering::Relaxed))
            .then(|| crate::place::with_value(span.attributes, WITHHELD_KEY, true));
        let span = &Finished { attributes: withheld.as_deref().unwrap_or(span.attributes), ..*span };
        let find = |key| span.attributes.iter().find(|(other, _)| *other == key).map(|(_, value)| value);
        let is_stalled = role == Role::Span && find(STALLED_KEY).is_some();
        let flags = role.flags() | if is_stalled { flag::STALLED } else { 0 };
        let record = |visit: &mut OpenVisit| {
            if begins_response && withheld.is_none() {
                visit.note_response();
            }
            let is_written = match self.outlet.as_ref().and_then(|outlet| outlet.number_of(origin)) {
                Some(source) => visit.span(span, source, flags),
                None => {
                    let attributes =
                        crate::place::with_value(span.attributes, "otel.scope.name", origin.scope_name.as_str());
                    visit.span(&Finished { attributes: &attributes, ..*span }, 0, flags)
                }
            };
            match role {
                _ if is_written => {}
                _ if is_failure => {
                    let message = if let Status::Error(message) = span.status { message } else { "" };
                    visit.fire(Class::Error, "failed", span.name, message);
                }
                Role::Cancelled if matches!(find(ENDED_BY_KEY), Some(Value::Text(side)) if *side != EndedBy::Client.name()) =>
                {
                    visit.fire(Class::Error, ABORTED_RULE, span.name, "");
                }
                Role::Cancelled => visit.fire(Class::Slow, "cancelled", span.name, ""),
                _ => {}
            }
        };
        with_reserve(is_failure || role == Role::Cancelled, || self.write(true, record));
    }
}

/// A request whose span was dropped without an end has hung, and a parent's visit is not the child's to end.
impl Drop for Visit {
    fn drop(&mut self) {
        if let State::Open { visit, .. } =
            std::mem::replace(&mut *lock(&self.state), State::Ended { reply_trail: None })
        {
            visit.abandon();
            self.unlist();
        }
    }
}

fn reply_trail(visit: &OpenVisit) -> Option<String> {
    visit.reply_trail().map(|trail| trail.as_str().into())
}
