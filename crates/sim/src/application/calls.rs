//! Calls between services, and what proxies and queues do to them.

use backtrail_model::record::{Body, flag};
use rand::Rng;

use super::{Applications, Call, Event, Inbound, Visit};
use crate::agenda::{MS, NEVER, SECOND, Time};
use crate::recording::{self, Down, Mark};
use crate::truth::{self, Truth};
use crate::workload::{Hop, Step};
use crate::{host_name, service_name};

/// How long a caller waits for a callee that is gone or slow.
const PATIENCE: Time = 30 * SECOND;

impl Applications {
    pub(super) fn hop(&mut self, visit: usize, step: usize, now: Time, truth: &mut Truth) {
        let hop = self.plans[self.visits[visit].trace][step].hop;
        let first = self.call(visit, step, now, truth);
        if hop == Hop::Hedge {
            let second = self.call(visit, step, now, truth);
            (self.calls[first].twin, self.calls[second].twin) = (Some(second), Some(first));
        }
        self.visits[visit].waiting += usize::from(!hop.is_message());
    }

    fn call(&mut self, number: usize, step: usize, now: Time, truth: &mut Truth) -> usize {
        let Visit { trace, place, host, loose, top_span, .. } = self.visits[number];
        let Step { service, hop, .. } = self.plans[trace][step];
        let span = if loose || self.rng.random() { self.new_span_id(loose) } else { top_span };
        if span != top_span {
            self.write_span(number, span, now, truth);
        }
        let (call, target, own) = (self.calls.len(), self.pick_host(service), self.own_mark(host));
        let is_message = hop.is_message();
        let is_dialled = matches!(hop, Hop::Direct | Hop::Timeout | Hop::Hedge | Hop::Truncated);
        let visit = &mut self.visits[number];
        let call_number = visit.call_number;
        visit.call_number += 1;
        // A stock SDK passes `tracestate` on unchanged.
        let mut down = visit.inbound.down.clone();
        let is_named = !loose && hop != Hop::Untraced && self.rng.random_bool(self.workload.named);
        if !loose {
            down = Some(Down { span, number: call_number, marks: Down::passed_on(down.as_ref(), own) });
            let dialled = if is_dialled { host_name(target) } else { "gateway:80".into() };
            let service = if is_named { service_name(service) } else { String::new() };
            let body =
                Body::Call { span, number: call_number, dialled: dialled.as_bytes(), service: service.as_bytes() };
            self.write(number, u8::from(is_message) * flag::MESSAGE, body, now, truth);
        }
        match (hop, &mut down) {
            _ if hop.is_stripped() => down = None,
            (Hop::Truncated, Some(down)) => down.marks.truncate(1),
            _ => {}
        }
        self.calls.push(Call {
            visit: number,
            place: truth.traces[trace].calls.len(),
            number: call_number,
            direct: is_dialled,
            is_over: is_message,
            twin: None,
        });
        let facts = &mut truth.traces[trace].calls;
        let dialled = (is_dialled && !loose).then_some(target);
        let is_signed = own.is_some() && !loose && !hop.is_stripped();
        facts.push(truth::Call {
            visit: place,
            span,
            sent: now,
            hop,
            is_signed,
            dialled,
            replied: NEVER,
            is_reply_plain: false,
            replier: None,
        });
        let inbound = Inbound {
            parent_span: span,
            down,
            cause: Some(facts.len() - 1),
            reply_to: None,
            consumer: is_message,
            is_stray: false,
        };
        // The longest delay of each delivery. Only the first can reply.
        let deliveries: &[Time] = match hop {
            Hop::Untraced => &[],
            Hop::Queue => &[3 * SECOND],
            Hop::Redelivered => &[100 * MS, 100 * MS, 12 * SECOND],
            Hop::RedeliveredLate => &[100 * MS, 55 * SECOND],
            Hop::StrippedMessage => &[40 * SECOND],
            Hop::Retried => &[300 * MS, MS],
            Hop::Mirrored | Hop::Canary => &[MS, 50 * MS],
            _ => &[MS],
        };
        for (copy, &longest) in deliveries.iter().enumerate() {
            let is_stray = copy > 0 && hop == Hop::Canary;
            let host = match copy {
                0 => target,
                _ if is_stray => self.rng.random_range(0..self.hosts.len()),
                _ => self.pick_host(service),
            };
            let inbound = Inbound { reply_to: (copy == 0 && !is_message).then_some(call), is_stray, ..inbound.clone() };
            self.agenda.add(now + self.rng.random_range(50..longest), Event::Arrive { host, trace, step, inbound });
        }
        let (wait, marks) = match hop {
            Hop::Untraced => (MS, Some(Vec::new())),
            Hop::Timeout => (self.rng.random_range(50..5 * MS), None),
            _ => (PATIENCE, None),
        };
        self.agenda.add(now + wait, Event::Answer { call, marks });
        call
    }

    /// `marks` is `None` where no reply came.
    pub(super) fn answered(&mut self, call: usize, marks: Option<Vec<Mark>>, now: Time, truth: &mut Truth) {
        let Call { visit, place, number, direct, is_over, twin } = self.calls[call];
        if is_over {
            return;
        }
        [Some(call), twin].into_iter().flatten().for_each(|call| self.calls[call].is_over = true);
        if let Some(marks) = &marks {
            let fact = &mut truth.traces[self.visits[visit].trace].calls[place];
            (fact.replied, fact.is_reply_plain) = (now, marks.is_empty());
        }
        if let Some(marks) = marks.filter(|_| !self.visits[visit].loose) {
            let body = Body::Reply { number, trail: &recording::reply_text(&marks) };
            self.write(visit, u8::from(direct) * flag::DIRECT, body, now, truth);
            self.fact(visit, truth).names.extend(recording::hosts(&marks));
            let own = self.own_mark(self.visits[visit].host);
            let served = &mut self.visits[visit].served;
            for mark in marks {
                if mark.is_some() && mark != own && !served.contains(&mark) && served.len() < 7 {
                    served.push(mark);
                }
            }
        }
        self.visits[visit].waiting -= 1;
        self.proceed(visit, now, truth);
    }
}
