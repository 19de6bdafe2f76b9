//! The places of a thread's open spans. JavaScript names each by a small number, its *slot*.
//!
//! Nothing is kept here for a span that has ended, so nothing needs a finalizer. Work under such a span names the
//! span's visit by a *token*: the visit's ID in hex, and then the crumbs that its calls pass on.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::{Arc, Weak};

use backtrail_plugin::{self as plugin, Caller, EndedBy, Ids, Kind, Origin, Place, Role, Scope, Start, Trail, Visit};
use bumpalo::Bump;
use napi::{Error, Result};
use napi_derive::napi;

use crate::message::{Message, span_id, trace_id};
use crate::outlet::Outlet;

/// A larger arena is freed after use.
const MOST_KEPT_BYTES: usize = 64 << 10;

#[derive(Default)]
struct Spans {
    places: Vec<Option<Place>>,
    /// Those that have a span in `places`.
    visits: HashMap<u64, Weak<Visit>>,
    origins: Vec<Arc<Origin>>,
    /// For new visits.
    outlet: Option<Arc<plugin::Outlet>>,
}

thread_local! {
    /// Each of Node's workers has a thread to itself.
    static STATE: RefCell<(Spans, Bump)> = RefCell::default();
}

fn with_spans<T>(work: impl FnOnce(&mut Spans) -> T) -> T {
    STATE.with_borrow_mut(|(spans, _)| work(spans))
}

fn with_message<T>(numbers: &[f64], texts: &str, work: impl FnOnce(&mut Spans, Message<'_>) -> T) -> T {
    STATE.with_borrow_mut(|(spans, arena)| {
        let result = work(spans, Message::new(numbers, texts, arena));
        match arena.allocated_bytes() {
            ..=MOST_KEPT_BYTES => arena.reset(),
            _ => *arena = Bump::new(),
        }
        result
    })
}

pub fn origin(number: u32) -> Arc<Origin> {
    with_spans(|spans| spans.origins[number as usize].clone())
}

pub fn token(visit: &Visit) -> String {
    format!("{:016x}{}", visit.id, visit.passed())
}

fn malformed() -> Error {
    Error::from_reason("a span has a malformed ID")
}

/// A span under which work begins.
enum Above<'a> {
    Open(&'a Place),
    Ended(Place),
    /// Another process's span, or none.
    Unknown(Ids),
}

impl Above<'_> {
    fn ids_and_place(&self) -> (Ids, Option<&Place>) {
        match *self {
            Self::Open(place) => (place.ids, Some(place)),
            Self::Ended(ref place) => (place.ids, Some(place)),
            Self::Unknown(ids) => (ids, None),
        }
    }
}

impl Spans {
    fn place(&self, slot: u32) -> Option<&Place> {
        self.places.get(slot as usize)?.as_ref()
    }

    fn read_above(&self, message: &mut Message<'_>) -> Result<Above<'_>> {
        if let Some(place) = self.place(message.number() as u32) {
            return Ok(Above::Open(place));
        }
        let trace = trace_id(message.text()).ok_or_else(malformed)?;
        let ids = Ids { trace, span: span_id(message.text()).unwrap_or(0), ..Ids::default() };
        let Some((id, passed)) = message.text().split_at_checked(16) else { return Ok(Above::Unknown(ids)) };
        let id = span_id(id).ok_or_else(malformed)?;
        let open = self.visits.get(&id).and_then(Weak::upgrade);
        Ok(Above::Ended(Place::elsewhere(ids, Some(open.unwrap_or_else(|| Visit::elsewhere(trace, id, passed, ""))))))
    }

    fn read_start(&self, mut message: Message<'_>) -> Result<Place> {
        let above = self.read_above(&mut message)?;
        let (Ids { trace, span: parent, .. }, above) = above.ids_and_place();
        let span = span_id(message.text()).ok_or_else(malformed)?;
        let start = Start {
            ids: Ids { trace, span, parent, is_parent_remote: message.flag() },
            name: message.text(),
            kind: message.kind(),
            unix_ns: message.unix_ns(),
            origin: &self.origins[message.number() as usize],
            takes_request: message.flag(),
            trail: Trail {
                text: plugin::find_trail(message.text()).unwrap_or_default(),
                is_parents: message.flag(),
                is_delivery: message.flag() | plugin::delivery::is_queue(message.text().as_bytes()),
            },
        };
        Ok(Place::start(&start, above, &mut || self.outlet.clone()))
    }

    /// Empties the slot once `last` has had its place.
    fn remove(&mut self, slot: u32, last: impl FnOnce(&Self, &Place)) {
        let Some(place) = self.places.get_mut(slot as usize).and_then(Option::take) else { return };
        place.end();
        last(self, &place);
        if let Some(visit) = place.marks().visit.as_ref().filter(|visit| Arc::strong_count(visit) == 1) {
            self.visits.remove(&visit.id);
        }
    }
}

#[napi(catch_unwind)]
fn add_origin(numbers: &[f64], texts: String) -> u32 {
    with_message(numbers, &texts, |spans, mut message| {
        let (resource, _dropped, schema_url) = (message.attributes(), message.number(), message.text());
        let scope =
            Scope { name: message.text(), version: message.text(), schema_url: message.text(), attributes: &[] };
        spans.origins.push(Origin::new(resource, schema_url, scope).into());
        spans.origins.len() as u32 - 1
    })
}

#[napi]
fn use_outlet(outlet: Option<&Outlet>) {
    with_spans(|spans| spans.outlet = outlet.map(|outlet| outlet.inner.clone()));
}

#[napi(catch_unwind)]
fn start(slot: u32, numbers: &[f64], texts: String) -> Result<Option<String>> {
    with_message(numbers, &texts, |spans, message| {
        if spans.place(slot).is_some() {
            return Err(Error::from_reason("another copy of the plug-in has an open span in this slot"));
        }
        let place = spans.read_start(message)?;
        let Some(visit) = place.visit() else { return Ok(Some(String::new())) };
        if spans.places.len() <= slot as usize {
            spans.places.resize_with(slot as usize + 1, || None);
        }
        spans.places[slot as usize] = Some(place);
        // This function and the new place hold the only references to a new visit.
        Ok((Arc::strong_count(&visit) == 2).then(|| {
            spans.visits.insert(visit.id, Arc::downgrade(&visit));
            token(&visit)
        }))
    })
}

#[napi]
fn is_entry(slot: u32) -> bool {
    with_spans(|spans| spans.place(slot).is_some_and(|place| place.marks().role == Role::Entry))
}

#[napi]
fn set_role(slot: u32, name: String) {
    let role = Role::ALL.into_iter().find(|role| role.name() == name);
    with_spans(|spans| spans.place(slot).zip(role).map(|(place, role)| place.marks().role = role));
}

#[napi(catch_unwind)]
fn end_early(slot: u32, side: String, has_begun: bool) {
    with_spans(|spans| spans.place(slot).map(|place| place.end_early(EndedBy::named(side.as_bytes()), has_begun)));
}

#[napi(catch_unwind)]
fn fire_aborted(slot: u32) {
    with_spans(|spans| spans.place(slot).map(Place::fire_aborted));
}

#[napi(catch_unwind)]
fn hand_to(slot: u32, span: String) -> Result<()> {
    let span = span_id(&span).ok_or_else(malformed)?;
    with_spans(|spans| spans.places.get_mut(slot as usize)?.as_mut().map(|place| place.hand_to(span)));
    Ok(())
}

#[napi(catch_unwind)]
fn withdraw(slot: u32) {
    with_spans(|spans| spans.remove(slot, |_, place| place.withdraw()));
}

#[napi(catch_unwind)]
fn end(slot: u32, numbers: &[f64], texts: String) {
    with_message(numbers, &texts, |spans, mut message| {
        spans.remove(slot, |spans, place| {
            place.record(&message.span(place.ids), &spans.origins[message.number() as usize]);
        });
    });
}

#[napi(catch_unwind)]
fn leave_short(slot: u32) {
    with_spans(|spans| spans.remove(slot, |_, place| place.leave_short()));
}

#[napi(catch_unwind)]
fn abandon(slot: u32) {
    with_spans(|spans| spans.remove(slot, |_, _| ()));
}

#[napi(catch_unwind)]
fn call(numbers: &[f64], texts: String) -> Result<Option<String>> {
    with_message(numbers, &texts, |spans, mut message| {
        let above = spans.read_above(&mut message)?;
        let (name, kind, origin) = (message.text(), message.kind(), &spans.origins[message.number() as usize]);
        let (inbound, [url, host, port]) = (message.text(), [(); 3].map(|()| message.text()));
        let dialled = match kind {
            // The address on such a span is where its own work came in.
            Some(Kind::Server | Kind::Consumer) => String::new(),
            _ => plugin::dialled(|key| {
                let known = [("url.full", url), ("server.address", host), ("server.port", port)];
                known.iter().find(|(name, text)| *name == key && !text.is_empty()).map(|(_, text)| (*text).into())
            }),
        };
        let (caller, (_, place)) = (Caller { name, kind, origin, dialled }, above.ids_and_place());
        let tracestate = place.and_then(|place| place.call(Some(caller), inbound, &mut || spans.outlet.clone()));
        Ok(tracestate.map(|text| text.as_str().into()))
    })
}

#[napi(catch_unwind)]
fn replied(slot: u32, trail: String, is_proxied: bool) {
    with_spans(|spans| spans.place(slot).map(|place| place.replied(&trail, is_proxied)));
}

#[napi(catch_unwind)]
fn take_back(slot: u32, tracestate: String) {
    with_spans(|spans| spans.place(slot)?.visit().map(|visit| visit.take_back(&tracestate)));
}

#[napi(catch_unwind)]
fn reply_trail(slot: u32, address: String) -> Option<String> {
    with_spans(|spans| spans.place(slot)?.visit()?.reply_trail_from(&address))
}

#[napi(catch_unwind)]
fn stray_reply(slot: u32) -> Option<String> {
    with_spans(|spans| spans.place(slot)?.visit().filter(|visit| visit.is_stray)?.reply_trail())
}

#[napi(catch_unwind)]
fn has_failed(has_local_parent: bool, numbers: &[f64], texts: String) -> bool {
    let ids = Ids { parent: has_local_parent.into(), ..Ids::default() };
    with_message(numbers, &texts, |_, mut message| plugin::has_failed(&message.span(ids)))
}

#[napi(catch_unwind)]
fn grpc_code(numbers: &[f64], texts: String) -> Option<u16> {
    with_message(numbers, &texts, |_, mut message| plugin::grpc_code(&message.span(Ids::default())))
}
