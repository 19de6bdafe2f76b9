//! The compact form of a trace's [`Facts`], on a link and in a stored revision.
//!
//! Facts mostly repeat each other: a visit names its caller's span twice, and the caller names it again. So each pool is
//! written once and then referred to by its place, and a call whose callee is listed is three bytes.
//!
//! ```text
//! facts  pools, visits, calls and marks, each after its count
//! pool   a crumb: 9 bytes. They are numbered from 1, and 0 is the writer's own.
//! visit  flags, pool, ID, records, spans    [end]    [parent span  [call's span] [call's number]  [caller's pool]]
//! call   flags, visit's place or [host, ID]    callee's place, or number [span] [replier's pool]    [target]
//! mark   visit, hash, span, parent span    [identity, if their count has the bit `IDENTIFIED`] [local parent, likewise `PLACED`]
//! ```
//!
//! Each part is postcard. A part in brackets is there if a flag says so.

use backtrail_model::plain::append;
use backtrail_model::proto::{read_varint, write_varint};
use backtrail_model::{Crumb, HostId};
use backtrail_proof::{Begin, Call, CallId, FRESH, Facts, Mark, Reply, Sent, Visit, VisitId};
use serde::de::DeserializeOwned;
use smallvec::{SmallVec, smallvec};

mod visit_flag {
    pub const BEGAN: u16 = 1;
    /// Its end counts exactly the records that have arrived.
    pub const ENDED_WHOLE: u16 = 2;
    pub const HAS_CALL: u16 = 4;
    pub const HAS_CALLER: u16 = 8;
    pub const CALL_IS_NOT_PARENT: u16 = 16;
    pub const ENDED_OTHERWISE: u16 = 32;
    pub const CRASHED: u16 = 64;
    pub const RECEIPT: u16 = 128;
    pub const CONSUMER: u16 = 256;
}

mod call_flag {
    pub const SENT: u16 = 1;
    pub const REPLIED: u16 = 2;
    pub const HAS_TRAIL: u16 = 4;
    pub const HAS_REPLIER: u16 = 8;
    pub const DIRECT: u16 = 16;
    /// A listed visit has the call's span and number, and is in the replier's pool.
    pub const HAS_CALLEE: u16 = 32;
    pub const HAS_TARGET: u16 = 64;
    pub const MESSAGE: u16 = 128;
    pub const VISIT_UNLISTED: u16 = 256;
}

/// Set in the count of marks. The revisions of 0.4.0 and earlier lack it.
const IDENTIFIED: u64 = 1 << 33;
/// Set beside it where any mark has a local parent. The revisions of 0.5.0 and earlier lack it.
const PLACED: u64 = 1 << 34;
/// Set in the place of [`IDENTIFIED`] where the identities have the span's name in their frame. They cannot be compared with today's.
const FORMERLY_IDENTIFIED: u64 = 1 << 32;

/// A piece names the same few pools again and again, and so many are searched to spare their sorting.
const RECENT_CRUMBS: usize = 8;

/// A usual piece's are inline, and yet move without a call.
pub type Crumbs = SmallVec<[Crumb; 7]>;

/// The bytes are not facts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Malformed;

fn flags<const N: usize>(bits: [(u16, bool); N]) -> u16 {
    bits.into_iter().map(|(bit, is_set)| if is_set { bit } else { 0 }).sum()
}

/// As postcard writes them, without a call for each.
#[inline(always)]
fn write_numbers<const N: usize>(numbers: [u64; N], out: &mut Vec<u8>) {
    numbers.into_iter().for_each(|number| write_varint(out, number));
}

fn pool_of(visit: &Visit) -> Crumb {
    Crumb { host: visit.id.host, epoch_tag: visit.epoch_tag }
}

/// In the crumbs' own order, and compared without a branch.
fn number(crumb: Crumb) -> u128 {
    u128::from(crumb.host.0) << 64 | u128::from(crumb.epoch_tag)
}

/// Appends [tidy](Facts::tidy) facts, and any `further` crumbs. A visit or mark of host zero is the writer's own.
pub fn write(facts: &Facts, further: Crumbs, out: &mut Vec<u8>) {
    const OWN: Crumb = Crumb { host: HostId(0), epoch_tag: 0 };
    let mut crumbs: SmallVec<[Crumb; 32]> = smallvec![OWN];
    facts.visits.iter().map(pool_of).filter(|&pool| pool != OWN).for_each(|pool| crumbs.push(pool));
    crumbs.sort_unstable_by_key(|&crumb| number(crumb));
    // In a whole trace every caller and replier has a visit, and then the list is in order already.
    let visited = crumbs.len();
    let mut add = |crumb: Crumb| {
        let is_visited = crumbs[..visited].binary_search_by_key(&number(crumb), |&it| number(it)).is_ok();
        if !is_visited && !crumbs[visited..].iter().rev().take(RECENT_CRUMBS).any(|&it| it == crumb) {
            crumbs.push(crumb);
        }
    };
    facts.visits.iter().filter_map(|visit| visit.begin?.caller).for_each(&mut add);
    facts.calls.iter().filter_map(|call| call.reply?.replier).for_each(&mut add);
    further.iter().copied().for_each(add);
    crumbs.sort_unstable_by_key(|&crumb| number(crumb));
    crumbs.dedup();
    let place = |crumb: Crumb| crumbs.partition_point(|&listed| number(listed) < number(crumb));
    write_numbers([crumbs.len() as u64 - 1], out);
    for &crumb in &crumbs[1..] {
        out.extend_from_slice(&(u128::from(crumb.host.0) << 24 | u128::from(crumb.epoch_tag)).to_le_bytes()[..9]);
    }

    write_numbers([facts.visits.len() as u64], out);
    facts.visits.iter().for_each(|visit| write_visit(visit, place, out));

    let (called, mut callees) = (facts.visits.iter().zip(0..), SmallVec::<[(CallId, Crumb, u32); 16]>::new());
    called
        .filter_map(|(visit, place)| Some((visit.begin?.call?, pool_of(visit), place)))
        .for_each(|it| callees.push(it));
    callees.sort_unstable();
    write_numbers([facts.calls.len() as u64], out);
    for call in &facts.calls {
        let callee = call.sent.as_ref().zip(call.reply.and_then(|reply| reply.replier)).and_then(|(sent, replier)| {
            let wanted = (CallId { span: sent.span, number: call.number }, replier);
            Some(callees[callees.binary_search_by_key(&wanted, |&(call, pool, _)| (call, pool)).ok()?].2)
        });
        let visit = facts.visits.binary_search_by_key(&call.visit, |visit| visit.id).ok();
        write_call(call, visit, callee, place, out);
    }
    let placed = if facts.marks.iter().any(|mark| mark.has_local_parent) { PLACED } else { 0 };
    write_numbers([facts.marks.len() as u64 | if facts.marks.is_empty() { 0 } else { IDENTIFIED | placed }], out);
    for mark in &facts.marks {
        append(&(mark, mark.identity), out);
        out.extend((placed != 0).then_some(u8::from(mark.has_local_parent)));
    }
}

fn write_visit(visit: &Visit, place: impl Fn(Crumb) -> usize, out: &mut Vec<u8>) {
    use visit_flag::*;
    let (call, caller) = visit.begin.map_or((None, None), |begin| (begin.call, begin.caller));
    let other_end = visit.end.filter(|&end| end != visit.records);
    let other_span = call.map(|call| call.span).filter(|&span| visit.begin.is_some_and(|it| it.parent_span != span));
    let flags = flags([
        (BEGAN, visit.begin.is_some()),
        (ENDED_WHOLE, visit.end == Some(visit.records)),
        (HAS_CALL, call.is_some()),
        (HAS_CALLER, caller.is_some()),
        (CALL_IS_NOT_PARENT, other_span.is_some()),
        (ENDED_OTHERWISE, other_end.is_some()),
        (CRASHED, visit.has_crashed),
        (RECEIPT, visit.is_receipt()),
        (CONSUMER, visit.is_consumer),
    ]);
    write_numbers([flags.into(), place(pool_of(visit)) as u64], out);
    out.extend_from_slice(&visit.id.id.to_le_bytes());
    write_numbers([visit.records.into(), visit.spans.into()], out);
    other_end.inspect(|end| append(end, out));
    visit.begin.inspect(|begin| out.extend_from_slice(&begin.parent_span.to_le_bytes()));
    other_span.inspect(|span| out.extend_from_slice(&span.to_le_bytes()));
    call.inspect(|call| write_numbers([call.number.into()], out));
    caller.inspect(|&caller| write_numbers([place(caller) as u64], out));
}

fn write_call(
    call: &Call,
    visit: Option<usize>,
    callee: Option<u32>,
    place: impl Fn(Crumb) -> usize,
    out: &mut Vec<u8>,
) {
    use call_flag::*;
    let (sent, reply) = (call.sent.as_ref(), call.reply);
    let (target, replier) = (sent.and_then(|sent| sent.target.as_ref()), reply.and_then(|reply| reply.replier));
    let flags = flags([
        (SENT, sent.is_some()),
        (REPLIED, reply.is_some()),
        (HAS_TRAIL, reply.is_some_and(|reply| reply.has_trail)),
        (HAS_REPLIER, replier.is_some()),
        (DIRECT, reply.is_some_and(|reply| reply.is_direct)),
        (HAS_CALLEE, callee.is_some()),
        (HAS_TARGET, target.is_some()),
        (MESSAGE, sent.is_some_and(|sent| sent.is_message)),
        (VISIT_UNLISTED, visit.is_none()),
    ]);
    match visit {
        Some(visit) => write_numbers([flags.into(), visit as u64], out),
        None => append(&(flags, call.visit), out),
    }
    write_numbers([callee.unwrap_or(call.number).into()], out);
    if callee.is_none() {
        sent.inspect(|sent| out.extend_from_slice(&sent.span.to_le_bytes()));
        replier.inspect(|&replier| write_numbers([place(replier) as u64], out));
    }
    target.inspect(|target| append(target, out));
}

/// Adds the facts that `own` wrote on `stream`, and returns all the crumbs that they name. An error adds nothing.
pub fn read(bytes: &[u8], own: Crumb, stream: u32, facts: &mut Facts) -> Result<Crumbs, Malformed> {
    let before = (facts.visits.len(), facts.calls.len(), facts.marks.len());
    let mut reader = Reader { rest: bytes, own, pools: Crumbs::new() };
    if reader.facts(stream, facts).is_some() {
        return Ok(reader.pools);
    }
    facts.visits.truncate(before.0);
    facts.calls.truncate(before.1);
    facts.marks.truncate(before.2);
    Err(Malformed)
}

struct Reader<'a> {
    rest: &'a [u8],
    own: Crumb,
    pools: Crumbs,
}

impl Reader<'_> {
    #[inline(always)]
    fn take<T: DeserializeOwned>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(self.rest).ok()?;
        self.rest = rest;
        Some(value)
    }

    /// As [`Self::take`], for which postcard would make a call.
    #[inline(always)]
    fn number<T: TryFrom<u64>>(&mut self) -> Option<T> {
        read_varint(&mut self.rest)?.try_into().ok()
    }

    /// The outer `None` is an error.
    #[inline(always)]
    fn optional<T>(&mut self, is_there: bool, take: impl FnOnce(&mut Self) -> Option<T>) -> Option<Option<T>> {
        if is_there { take(self).map(Some) } else { Some(None) }
    }

    #[inline(always)]
    fn id(&mut self) -> Option<u64> {
        Some(u64::from_le_bytes(*self.rest.split_off(..8)?.first_chunk()?))
    }

    #[inline(always)]
    fn pool(&mut self) -> Option<Crumb> {
        self.number::<usize>()?.checked_sub(1).map_or(Some(self.own), |place| self.pools.get(place).copied())
    }

    fn placed(&self, visit: VisitId) -> VisitId {
        if visit.host == HostId(0) { VisitId { host: self.own.host, ..visit } } else { visit }
    }

    fn facts(&mut self, stream: u32, facts: &mut Facts) -> Option<()> {
        let len = self.number::<usize>()?.checked_mul(9)?;
        self.pools.extend(self.rest.split_off(..len)?.as_chunks().0.iter().map(|&[a, b, c, d, e, f, g, h, i]| Crumb {
            host: HostId(u64::from_le_bytes([d, e, f, g, h, i, 0, 0])),
            epoch_tag: u32::from_le_bytes([a, b, c, 0]),
        }));
        let first = facts.visits.len();
        for _ in 0..self.number::<usize>()? {
            facts.visits.push(Visit { stream, ..self.visit()? });
        }
        for _ in 0..self.number::<usize>()? {
            facts.calls.push(self.call(&facts.visits[first..])?);
        }
        let marks: u64 = self.number()?;
        let bits = marks & (IDENTIFIED | FORMERLY_IDENTIFIED);
        for _ in 0..marks & !(bits | PLACED) {
            let (mark, identity): (Mark, _) = (self.take()?, self.optional(bits != 0, Self::take)?);
            facts.marks.push(Mark {
                visit: self.placed(mark.visit),
                has_local_parent: self.optional(marks & PLACED != 0, Self::take)?.unwrap_or(false),
                identity: identity.flatten().filter(|_| bits == IDENTIFIED),
                layer: FRESH,
                ..mark
            });
        }
        self.rest.is_empty().then_some(())
    }

    fn visit(&mut self) -> Option<Visit> {
        use visit_flag::*;
        let (flags, pool) = (self.number::<u16>()?, self.pool()?);
        let has = |flag: u16| flags & flag != 0;
        let (id, records, spans) = (VisitId { host: pool.host, id: self.id()? }, self.number()?, self.number()?);
        let end = self.optional(has(ENDED_OTHERWISE), Self::take)?.or(has(ENDED_WHOLE).then_some(records));
        let begin = self.optional(has(BEGAN), |reader| {
            let parent_span = reader.id()?;
            let span = reader.optional(has(CALL_IS_NOT_PARENT), Self::id)?.unwrap_or(parent_span);
            let call = reader.optional(has(HAS_CALL), Self::number)?.map(|number| CallId { span, number });
            let caller = reader.optional(has(HAS_CALLER), Self::pool)?;
            Some(Begin { parent_span, call, caller, is_receipt: has(RECEIPT) })
        })?;
        Some(Visit {
            epoch_tag: pool.epoch_tag,
            begin,
            end,
            has_crashed: has(CRASHED),
            is_consumer: has(CONSUMER),
            records,
            spans,
            ..Visit::new(id)
        })
    }

    fn call(&mut self, visits: &[Visit]) -> Option<Call> {
        use call_flag::*;
        let flags: u16 = self.number()?;
        let has = |flag: u16| flags & flag != 0;
        let visit = if has(VISIT_UNLISTED) { self.take()? } else { visits.get(self.number::<usize>()?)?.id };
        let (number, span, replier) = if has(HAS_CALLEE) {
            let callee = visits.get(self.number::<usize>()?)?;
            let call = callee.begin?.call?;
            (call.number, Some(call.span), Some(pool_of(callee)))
        } else {
            (self.number()?, self.optional(has(SENT), Self::id)?, self.optional(has(HAS_REPLIER), Self::pool)?)
        };
        let target = self.optional(has(HAS_TARGET), Self::take)?;
        Some(Call {
            visit: self.placed(visit),
            number,
            layer: FRESH,
            sent: span.map(|span| Sent { span, is_message: has(MESSAGE), target }),
            reply: has(REPLIED).then(|| Reply { has_trail: has(HAS_TRAIL), replier, is_direct: has(DIRECT) }),
        })
    }
}
