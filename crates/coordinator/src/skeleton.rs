//! What a revision keeps of its evidence, so that any coordinator can make the next one.

use backtrail_model::plain::{self, Writer};
use backtrail_model::{Class, Crumb, HostId, Trigger};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::evidence::{Call, End, Evidence, Visit, VisitId};
use crate::headline::Title;
use crate::time::Time;

/// The first byte of a skeleton. The rest is postcard: a [`Skeleton`], its [`Evidence`], and, unless
/// crumbs proved it whole, a [`Moment`].
const VERSION: u8 = 1;
/// Larger evidence is left out, and the next revision proves itself afresh from what the hosts still hold.
const MAX_FACTS: usize = 200_000;

/// When a seal was made, on a clock that only the process that made it can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub sealer: u64,
    pub at: Time,
}

/// A host that a gap names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Suspect {
    pub host: HostId,
    pub epoch_tags: SmallVec<[u32; 4]>,
    pub evicted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Skeleton {
    /// The trigger that stored the trace.
    pub first: Trigger,
    pub class: Class,
    /// See [`Evidence::weight`].
    pub weight: u64,
    /// Span bytes in this revision and all before it.
    pub bytes: u64,
    /// At the seal, the age of the oldest record that may not have been found.
    pub doubt_ms: u64,
    /// At the seal, the least age of the request.
    pub age_ms: u64,
    pub title: Option<Box<Title>>,
    pub suspects: Vec<Suspect>,
}

impl Skeleton {
    pub(crate) fn encode(&self, evidence: &Evidence, sealed: Option<Moment>) -> Vec<u8> {
        let none = Evidence::default();
        let evidence = if evidence.len() <= MAX_FACTS { evidence } else { &none };
        let mut bytes = Vec::with_capacity(256 + 64 * evidence.len());
        bytes.push(VERSION);
        write_evidence(evidence, Writer(&mut bytes).any(self));
        sealed.inspect(|sealed| plain::append(sealed, &mut bytes));
        bytes
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<(Self, Evidence, Option<Moment>)> {
        let ((skeleton, mut evidence), rest): ((Self, Evidence), _) =
            postcard::take_from_bytes(bytes.strip_prefix(&[VERSION])?).ok()?;
        evidence.join_stored_streams();
        Some((skeleton, evidence, postcard::from_bytes(rest).ok()))
    }
}

/// As serde would.
fn write_evidence(Evidence { visits, calls, marks }: &Evidence, out: &mut Writer<'_>) {
    out.number(visits.len() as u64);
    for &Visit { id, stream: _, epoch_tag, begin, end, records, spans } in visits {
        write_visit_id(out, id).number(epoch_tag).option(begin, |out, begin| {
            out.bytes(begin.parent_span.to_le_bytes());
            out.option(begin.call, |out, call| out.bytes(call.span.to_le_bytes()).number(call.number));
            out.option(begin.caller, write_crumb).number(begin.service.0)
        });
        match end {
            End::Open => out.bytes([0]),
            End::Crashed => out.bytes([1]),
            End::Counted(records) => out.bytes([2]).number(records),
        };
        out.number(records).number(spans);
    }
    out.number(calls.len() as u64);
    for Call { visit, number, sent, reply } in calls {
        write_visit_id(out, *visit).number(*number).option(sent.as_ref(), |out, sent| {
            out.bytes(sent.span.to_le_bytes()).flag(sent.message);
            out.option(sent.service, |out, service| out.number(service.0)).option(sent.target.as_ref(), Writer::any)
        });
        out.option(*reply, |out, reply| out.option(reply.replier, write_crumb).flag(reply.direct));
    }
    out.number(marks.len() as u64);
    for mark in marks {
        write_visit_id(out, mark.visit).bytes(mark.hash.to_le_bytes());
        out.bytes(mark.span.to_le_bytes()).bytes(mark.parent_span.to_le_bytes());
    }
}

#[inline(always)]
fn write_visit_id<'a, 'b>(out: &'a mut Writer<'b>, id: VisitId) -> &'a mut Writer<'b> {
    out.number(id.host.0).bytes(id.id.to_le_bytes())
}

#[inline(always)]
fn write_crumb<'a, 'b>(out: &'a mut Writer<'b>, crumb: Crumb) -> &'a mut Writer<'b> {
    out.number(crumb.host.0).number(crumb.epoch_tag)
}

#[test]
fn evidence_is_written_as_serde_writes_it() {
    use crate::evidence::{Begin, CallId, Mark, Reply, Sent, ServiceId, Target};

    let mut evidence = Evidence::default();
    for choices in 0..256u32 {
        let has = |bit: u32| choices >> bit & 1 == 1;
        let wide = |seed: u64| seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (choices % 61);
        let narrow = |seed| wide(seed) as u32;
        let (visit, service) = (VisitId { host: HostId(wide(1)), id: wide(2) }, ServiceId(narrow(3)));
        let crumb = has(0).then_some(Crumb { host: HostId(wide(4)), epoch_tag: narrow(5) });
        let call = has(1).then_some(CallId { span: wide(6), number: narrow(7) });
        let begin = has(2).then_some(Begin { parent_span: wide(8), call, caller: crumb, service });
        let end = [End::Open, End::Crashed, End::Counted(narrow(9))][choices as usize % 3];
        let (epoch_tag, records, spans) = (narrow(10), narrow(11), narrow(12));
        evidence.visits.push(Visit { id: visit, stream: 1, epoch_tag, begin, end, records, spans });
        let target = has(1).then(|| Box::new(Target { dialled: "host-1".into(), service: "rates".into() }));
        let sent =
            has(2).then_some(Sent { span: wide(13), message: has(3), service: has(4).then_some(service), target });
        let reply = has(5).then_some(Reply { replier: crumb, direct: has(6) });
        evidence.calls.push(Call { visit, number: narrow(14), sent, reply });
        evidence.marks.extend(has(7).then_some(Mark { visit, hash: wide(15), span: wide(16), parent_span: wide(17) }));
    }
    let mut written = Vec::new();
    write_evidence(&evidence, &mut Writer(&mut written));
    assert_eq!(written, postcard::to_stdvec(&evidence).unwrap());
}
