//! Makes the digest of one piece, on its agent.

use backtrail_model::conceal::plainest;
use backtrail_model::origin::is_same_machine;
use backtrail_model::outcome::Outcome;
use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Body, LOOSE_VISIT, Record, flag};
use backtrail_model::{Source, Text};
use backtrail_rules::{Callee, Redactor, failure, name};

use crate::name::Name;
use crate::node::{Failure, Node, role};
use crate::reduce::Budget;
use crate::{Call, Digest, Dropped, MAX_NODES};

/// OTLP's span kinds.
const INTERNAL: u8 = 1;
const SERVER: u8 = 2;
const CLIENT: u8 = 3;
const CONSUMER: u8 = 5;

/// The name and kind of spans that cannot have failed.
#[derive(Debug)]
pub struct Outline {
    name: Name,
    /// `None` where each span gives its own.
    kind: Option<u8>,
}

impl Outline {
    pub fn new(span_name: &[u8], kind: Option<u8>) -> Self {
        Self { name: Name::new(name(span_name)), kind }
    }
}

/// Keep one for each thread: it reuses its buffers.
#[derive(Debug, Default)]
pub struct Builder {
    /// Its nodes are in the order of their records.
    digest: Digest,
    /// The spans that made requests since the last reduction.
    callers: Vec<u64>,
    /// The keys of the replies that had no trail since then. A call that failed to connect records one too.
    bare_replies: Vec<u32>,
    begins: usize,
    ends: usize,
    has_loose_spans: bool,
    process: LastProcess,
    /// Further names of the agent's own machine.
    pub own_names: Vec<Text>,
}

/// The host and service of the last span, which the next span mostly shares.
#[derive(Debug, Default)]
struct LastProcess {
    /// As the source has them.
    texts: [Text; 2],
    names: [Name; 2],
}

impl LastProcess {
    #[inline]
    fn names(&mut self, Source { host, service, .. }: &Source) -> &[Name; 2] {
        if self.texts.each_ref() != [host, service] {
            self.texts = [host.clone(), service.clone()];
            self.names = [Name::new(host), Name::new(name(service.as_bytes()))];
        }
        &self.names
    }
}

impl Builder {
    /// Adds one record of the piece. `source` is read only for a Begin or a Span, and `redactor` only for a Span.
    pub fn add(&mut self, record: &Record<'_>, source: &Source, redactor: &Redactor) {
        let header = record.header;
        match record.body {
            Body::Begin { .. } | Body::End { .. } if header.flags & flag::RECEIPT != 0 => {}
            Body::Begin { start_unix_ns, parent_span, trail, operation, .. } => {
                self.begins += 1;
                // An entry that a trail led to can only be a consumer.
                let is_consumer = header.flags & flag::ENTRY != 0 && !trail.is_empty();
                let kind = if is_consumer { CONSUMER } else { 0 };
                let head = SpanHead { parent: parent_span, start_unix_ns, ..SpanHead::default() };
                self.add_node(header.flags | flag::TOP, &head, Outline::new(operation, Some(kind)), source, None);
            }
            Body::Span(span) => {
                self.has_loose_spans |= header.visit == LOOSE_VISIT;
                let head = SpanHead::scan_timing(span);
                if head.id != 0 {
                    let failure = failure_of(span, &head, header.flags, redactor);
                    let is_stock_call = header.visit == LOOSE_VISIT && head.kind == CLIENT;
                    if is_stock_call && failure.is_none() && Callee::has_answered(span) == Some(false) {
                        let callee = Callee::of(span, redactor).name;
                        // A proxy always records a status, so its call surely had no answer.
                        self.digest.calls.push(match Outcome::scan(span).proxy {
                            Some(_) => Call { key: call_key(head.id, 0) >> 1, span: head.id, callee },
                            None => Call::without_status(head.id, callee),
                        });
                    }
                    self.add_node(
                        header.flags,
                        &head,
                        Outline::new(&redactor.name(head.name, span), None),
                        source,
                        failure,
                    );
                    if header.visit == LOOSE_VISIT {
                        self.place_last_node(source);
                    }
                }
            }
            Body::Call { span, number, dialled, service, .. } if header.flags & flag::MESSAGE == 0 => {
                let callee: Text = name(plainest([service, dialled]).unwrap_or_default());
                self.digest.calls.push(Call { key: call_key(header.visit, number), span, callee });
                self.callers.push(span);
            }
            Body::Call { .. } | Body::Templated { .. } => {}
            Body::Reply { number, trail: [] } => self.bare_replies.push(call_key(header.visit, number)),
            Body::Reply { number, .. } => self.digest.replies.push(call_key(header.visit, number)),
            Body::End { .. } => self.ends += 1,
        }
        self.keep_bounded();
    }

    /// Adds a span of a counted visit, given only its IDs and times.
    #[inline]
    pub fn add_outlined(&mut self, flags: u8, timing: &SpanHead<'_>, outline: &Outline, source: &Source) {
        if timing.id != 0 {
            self.add_node(flags, timing, Outline { name: outline.name.clone(), ..*outline }, source, None);
            self.keep_bounded();
        }
    }

    /// Only a stock SDK's span can have come from another machine.
    fn place_last_node(&mut self, source: &Source) {
        if let Some(node) = self.digest.nodes.last_mut()
            && let Some(machine) = source.other_machine()
            && !self.own_names.iter().any(|own| is_same_machine(own, machine))
        {
            node.host = Name::new(name(machine.as_bytes()));
        }
    }

    fn keep_bounded(&mut self) {
        if self.digest.is_full() || self.bare_replies.len() > MAX_NODES {
            self.reduce(Budget::WIDE);
        }
    }

    /// Appends the digest of the records added since the last call, for [`crate::Merger::add`].
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        let is_whole = self.begins == 1 && self.ends == 1 && !self.has_loose_spans;
        self.reduce(if is_whole { Budget::WHOLE_VISIT } else { Budget::PART });
        (self.begins, self.ends, self.has_loose_spans) = (0, 0, false);
        self.digest.append_piece(out);
        self.digest.nodes.clear();
        self.digest.covers.clear();
        self.digest.dropped = Dropped::default();
        self.digest.calls.clear();
        self.digest.replies.clear();
    }

    #[inline]
    fn add_node(
        &mut self,
        flags: u8,
        head: &SpanHead<'_>,
        outline: Outline,
        source: &Source,
        failure: Option<Box<Failure>>,
    ) {
        let mut roles = match outline.kind.unwrap_or(head.kind) {
            CLIENT => role::CLIENT | role::CALLS,
            CONSUMER => role::CONSUMER | role::QUEUED,
            _ => 0,
        };
        roles |= if flags & flag::TOP == 0 { 0 } else { role::TOP };
        roles |= if flags & flag::ENTRY == 0 { 0 } else { role::ENTRY };
        let duration_ns = head.duration_ns().unwrap_or(0);
        let [host, service] = self.process.names(source);
        self.digest.nodes.push(Node {
            id: head.id,
            parent: head.parent,
            host: host.clone(),
            service: service.clone(),
            name: outline.name,
            roles,
            start_unix_ns: head.start_unix_ns,
            duration_ns,
            own_ns: duration_ns,
            failure,
        });
    }

    fn reduce(&mut self, budget: Budget) {
        let nodes = &mut self.digest.nodes;
        self.callers.sort_unstable();
        for node in nodes.iter_mut().filter(|node| self.callers.binary_search(&node.id).is_ok()) {
            node.roles |= role::CALLS;
        }
        self.callers.clear();
        // A call whose span shows that nobody answered stays open, so that its callee's name is kept.
        let is_silent = |node: &Node| node.failure.as_ref().is_some_and(|failure| failure.is_answered == Some(false));
        let is_refused = |call: &Call| nodes.iter().any(|node| node.id == call.span && is_silent(node));
        let is_answer = |key: &u32| !self.digest.calls.iter().any(|call| call.key == *key && is_refused(call));
        self.digest.replies.extend(self.bare_replies.drain(..).filter(is_answer));

        self.digest.tidy();
        self.digest.reduce(budget);
    }
}

fn failure_of(span: &[u8], head: &SpanHead<'_>, flags: u8, redactor: &Redactor) -> Option<Box<Failure>> {
    let is_inner = head.kind <= INTERNAL && flags & flag::TOP == 0;
    // ASGI's `http send` span repeats the response's status, so it reports a failure and never causes one.
    if is_inner && head.name.ends_with(b"http send") {
        return None;
    }
    let label = failure(span, redactor)?;
    // A proxy that records only a server span has made a call all the same.
    let is_proxys_call = head.kind == SERVER && Outcome::scan(span).proxy.is_some_and(|account| account.lacks_answer);
    let callee = (head.kind == CLIENT || is_proxys_call).then(|| Callee::of(span, redactor));
    let callee = callee.filter(|callee| !is_proxys_call || !callee.name.is_empty());
    let (callee, is_answered) = callee.map(|callee| (callee.name, callee.has_answered)).unwrap_or_default();
    Some(Box::new(Failure { label, callee, is_answered }))
}

fn call_key(visit: u64, number: u32) -> u32 {
    ((visit.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32).wrapping_add(number)
}
