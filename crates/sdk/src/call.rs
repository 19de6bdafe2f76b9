//! Outbound hops, and the trails that go down with them and come back.

use std::sync::atomic::Ordering;

use backtrail_model::record::{HEADER_LEN, flag, kind};
use backtrail_model::trail::call_number;

use crate::local::Local;
use crate::span::Context;
use crate::text::{HeaderText, number_to_hex};
use crate::trail::{self, Back, MAX_REPLY_LEN};
use crate::visit::{self, Visit};
use crate::w3c::{self, MAX_TRACESTATE_LEN, TRACEPARENT_LEN, Traceparent};

/// What the caller knows of a call's receiver. Either may be empty, but each helps to name a host that never replies.
#[derive(Clone, Copy, Debug, Default)]
pub struct Peer<'a> {
    /// The host name or address that is dialled, with or without a port.
    pub dialled: &'a str,
    /// The `service.name` of every possible receiver. A wrong name can hide a receiver; leave it empty if unsure.
    pub service: &'a str,
}

/// Whether a reply can have come from one of several hosts that got the request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Route<'a> {
    /// A proxy may have retried or mirrored the request. If the trace is flagged, a roll call finds out.
    #[default]
    Unknown,
    /// The connection was made to this `host:port`. It counts as direct if the replier says that it listens there.
    Dialled(&'a str),
    /// Declares that nothing on the way retries or mirrors. If that is wrong, a partial trace can be called complete.
    Direct,
}

/// One attempt at an outbound request or message; a retry is a new call. Dropping it leaves it unanswered.
#[derive(Debug, Default)]
#[must_use = "send the call's headers with the request"]
pub struct Call {
    context: Context,
    number: u32,
}

impl Context {
    /// Records a request whose parent is this span. Give it a span of its own first, if it should have one.
    #[inline]
    pub fn call(&self, peer: Peer<'_>) -> Call {
        self.send(peer, 0)
    }

    /// Records a message, for which no reply is expected. Drop the call once its headers are in the message.
    #[inline]
    pub fn message(&self, peer: Peer<'_>) -> Call {
        self.send(peer, flag::MESSAGE)
    }

    #[inline]
    fn send(&self, peer: Peer<'_>, flags: u8) -> Call {
        let Some((visit, count)) = self.visit.as_ref().and_then(|visit| visit.share(1)) else {
            return Call::default();
        };
        let number = call_number(count, visit.shared.clock.boot_s());
        append_call(&visit, self.span, number, peer, flags);
        Call { context: Context { visit: Some(visit), span: self.span }, number }
    }

    /// The value of the response's [`REPLY_HEADER`](crate::REPLY_HEADER). It names hosts only if the request
    /// carried a signed trail, so that none is named outside the fleet. `listening_on` is this server's own
    /// `host:port`, or empty.
    #[inline(always)]
    pub fn reply_trail(&self, listening_on: &str) -> Option<HeaderText<MAX_REPLY_LEN>> {
        let visit = self.visit.as_ref().filter(|visit| visit.is_signed || visit.is_stray)?;
        let mut text = Some(HeaderText::default());
        write_reply_trail(visit, listening_on, text.as_mut()?);
        text
    }
}

/// It writes in place, since returning the text would copy all its room.
fn write_reply_trail(visit: &Visit, listening_on: &str, text: &mut HeaderText<MAX_REPLY_LEN>) {
    if visit.is_stray {
        return trail::write_stray_back(text, &visit.echo, visit.trace);
    }
    let served = visit.was_served.load(Ordering::Relaxed).then(|| visit.served.try_lock().ok()).flatten();
    let served = served.as_ref().map_or(&[][..], |served| served);
    trail::write_back(text, &visit.shared.writer.crumb(), served, &visit.echo, listening_on.as_bytes());
}

impl Call {
    /// The request's `traceparent`. Outside a visit it is empty, and neither header should be sent.
    #[inline]
    pub fn traceparent(&self) -> HeaderText<TRACEPARENT_LEN> {
        let Some(visit) = &self.context.visit else { return HeaderText::default() };
        Traceparent { trace: visit.trace, span: self.context.span, flags: visit.trace_flags }.to_text()
    }

    /// The request's `tracestate`: the trail, then other vendors' members.
    #[inline]
    pub fn tracestate(&self) -> HeaderText<MAX_TRACESTATE_LEN> {
        let Some(visit) = &self.context.visit else { return HeaderText::default() };
        if self.number >> 28 == 0 || !visit.others.is_empty() {
            return long_tracestate(visit, self.context.span, self.number, &visit.others);
        }
        trail::down(
            self.context.span,
            &number_to_hex(self.number.into())[8..],
            &visit.shared.writer.crumb(),
            &visit.passed,
            visit.signature(),
        )
    }

    /// Records that a response came, whatever its status. `trail` is its [`REPLY_HEADER`](crate::REPLY_HEADER), or
    /// empty.
    #[inline]
    pub fn replied(self, trail: &(impl AsRef<[u8]> + ?Sized), route: Route<'_>) {
        self.record_reply(trail.as_ref(), route);
    }

    /// Records that no connection was made, so the request reached nobody: it was refused, had no route, or its
    /// name did not resolve. After a reset or a timeout on an open connection, drop the call instead.
    pub fn never_connected(self) {
        self.record_reply(&[], Route::Unknown);
    }

    fn record_reply(mut self, trail: &[u8], route: Route<'_>) {
        let Some(visit) = self.context.visit.take() else { return };
        append_reply(&visit, self.context.span, self.number, trail, route);
        visit::release(visit, 1);
    }
}

#[inline(always)]
pub fn append_call(visit: &Visit, span: u64, number: u32, peer: Peer<'_>, flags: u8) {
    // Half a name would name someone else.
    let [dialled, service] = [peer.dialled, peer.service].map(|text| if text.len() > 255 { "" } else { text });
    let (dialled_len, len) = (dialled.len() as u8, dialled.len() + service.len());
    let head = move || -> [u8; HEADER_LEN + 13] {
        visit.head(kind::CALL, flags, [&span.to_le_bytes(), &number.to_le_bytes(), &[dialled_len]], len)
    };
    Local::with(|local| {
        visit.shared.writer.append_parts::<2, _, _>(&local.lane, head, [dialled.as_bytes(), service.as_bytes()], 1)
    });
}

#[inline(never)]
pub fn long_tracestate(visit: &Visit, span: u64, number: u32, others: &[u8]) -> HeaderText<MAX_TRACESTATE_LEN> {
    let digits = &number_to_hex(number.into())[15 - (number | 1).ilog2() as usize / 4..];
    let mut text = trail::down(span, digits, &visit.shared.writer.crumb(), &visit.passed, visit.signature());
    w3c::append_others(&mut text, others);
    text
}

#[inline(always)]
pub fn append_reply(visit: &Visit, span: u64, number: u32, trail: &[u8], route: Route<'_>) {
    let back = Back::parse(trail, span).filter(|back| !back.is_stray_in(visit.trace));
    let own = visit.shared.writer.crumb();
    let direct = match route {
        Route::Unknown => false,
        Route::Dialled(dialled) => back.is_some_and(|back| back.proves_direct(dialled, &own)),
        Route::Direct => true,
    };
    if let Some(back) = back.filter(|_| visit.is_signed)
        && let Ok(mut served) = visit.served.try_lock()
    {
        back.add_to(&mut served, &own);
        visit.was_served.store(true, Ordering::Relaxed);
    }
    let (trail, flags) = (back.map_or(&[][..], |back| back.text), if direct { flag::DIRECT } else { 0 });
    let len = trail.len();
    let head = move || -> [u8; HEADER_LEN + 4] { visit.head(kind::REPLY, flags, [&number.to_le_bytes()], len) };
    Local::with(|local| visit.shared.writer.append_parts::<2, _, _>(&local.lane, head, [trail], 1));
}
