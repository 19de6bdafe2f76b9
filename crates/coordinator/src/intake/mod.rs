//! Sorts what a link has read for the core. Each link does this on its own thread, so the threads that decide only
//! copy a span's bytes.

mod inbound;

use std::sync::Arc;

use backtrail_model::{GroupHead, HostId, Origin, Text};
use backtrail_pack::{LinkOrigin, Templates};
use backtrail_wire::frame::{Codec, FrameError};
use backtrail_wire::link::ToCoordinator;
use backtrail_wire::uplink::{self, Group, MOST_TEMPLATE_BYTES, Parcel, Received, Sender, Shared};
use foldhash::HashMap;

pub(crate) use self::inbound::{Arrival, Contents, Inbound, Item, Places, Read, Share};
use crate::ids::{LinkId, part_of_ticket, part_of_trace};

/// A link that defines more sources than this is closed, and starts afresh.
const MAX_SOURCES: usize = 1 << 16;
/// A thread's buffer that has grown past this is cut back once it is empty.
pub(crate) const KEEP_BYTES: usize = 4 << 20;

#[derive(Debug, thiserror::Error)]
pub enum IntakeError {
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("the agent's certificate is not for the name {0:?}")]
    WrongName(Text),
    #[error("the agent sent a piece before its hello")]
    NoHello,
    #[error("the agent sent a malformed piece or template")]
    Malformed,
    #[error("the agent used source {0} without defining it")]
    UnknownSource(u32),
    #[error("the agent defined over {MAX_SOURCES} sources")]
    TooManySources,
    #[error("the agent defined more templates than a link may have")]
    TooManyTemplates,
}

/// A thread's buffers. One set for each thread stays in cache; one for each of 2,000 links would not.
#[derive(Debug, Default)]
pub(crate) struct Sorter {
    /// What the thread's links have read, and the core has yet to be given.
    pub inbound: Inbound,
}

/// What a link may decide about its agent's messages.
pub(crate) struct Policy<F> {
    pub may_be_named: F,
    /// The link answers a ping itself, so the core need not see it.
    pub answers_ping: bool,
    /// How many parts share the traces.
    pub parts: usize,
}

/// The receiving side of one link.
#[derive(Debug, Default)]
pub(crate) struct LinkIntake {
    /// As in its last `Hello`.
    host: Option<HostId>,
    /// By the number of their source.
    origins: HashMap<u32, Arc<dyn Origin>>,
    templates: Arc<Templates>,
    template_bytes: usize,
}

impl LinkIntake {
    /// Adds the whole frames at the start of `input` to the sorter. Returns their length, and whether the link is to answer
    /// a ping. After an error, close the link.
    pub(crate) fn take(
        &mut self,
        (link, policy): (LinkId, Policy<impl Fn(&str) -> bool>),
        (codec, input): (&mut Codec, &[u8]),
        sorter: &mut Sorter,
    ) -> Result<(usize, bool), IntakeError> {
        let (mut read, before) = (Read::default(), sorter.inbound.messages.len());
        let (mut result, mut is_pinged, mut is_only_bulk) = (Ok(()), false, true);
        let used = uplink::receive(codec, input, |received| match received {
            _ if result.is_err() => {}
            Received::Message(ToCoordinator::Ping) if policy.answers_ping => is_pinged = true,
            Received::Message(ToCoordinator::Hello(hello)) if !(policy.may_be_named)(&hello.info.name) => {
                result = Err(IntakeError::WrongName(hello.info.name));
            }
            received => {
                is_only_bulk &=
                    matches!(received, Received::Message(ToCoordinator::Source { .. }) | Received::Template(_));
                result = self.sort(received, policy.parts, &mut read, sorter);
            }
        });
        let used = result.and(used.map_err(IntakeError::from));
        sorter.inbound.reads.push(Read {
            link: used.is_ok().then_some(link),
            messages: sorter.inbound.messages.len() - before,
            // A host that can send but not receive goes on offering, reporting and streaming, which is no sign that it
            // will answer. An answer may be queued behind bulk, though, which is a sign of life too.
            is_answering: read.is_answering || is_only_bulk,
            ..read
        });
        Ok((used?, is_pinged))
    }

    fn sort(
        &mut self,
        received: Received<'_>,
        parts: usize,
        read: &mut Read,
        sorter: &mut Sorter,
    ) -> Result<(), IntakeError> {
        let (part, item) = match received {
            Received::Piece(parcel) => {
                read.pieces += 1;
                read.record_bytes = read.record_bytes.saturating_add(parcel.label.record_bytes);
                read.is_answering |= parcel.label.left > 0;
                let part = part_of_ticket(parcel.label.ticket);
                (part, Item::Piece(self.unpack(parcel, part, sorter)?))
            }
            Received::Message(ToCoordinator::Offer(offer)) => {
                read.offers += 1;
                (part_of_trace(offer.trace, parts), Item::Offer(offer))
            }
            Received::Message(ToCoordinator::GaveUp { trace, rank }) => {
                (part_of_trace(trace, parts), Item::GaveUp(trace, rank))
            }
            Received::Message(ToCoordinator::Withdrawn { trace }) => {
                (part_of_trace(trace, parts), Item::Withdrawn(trace))
            }
            Received::Message(ToCoordinator::Spare(trace)) => (part_of_trace(trace, parts), Item::Spare(trace)),
            Received::Message(ToCoordinator::Source { number, source, .. }) => {
                self.origins.insert(number, Arc::new(LinkOrigin::new(source.into(), Arc::clone(&self.templates))));
                return (self.origins.len() <= MAX_SOURCES).then_some(()).ok_or(IntakeError::TooManySources);
            }
            Received::Template(definition) => {
                self.template_bytes += self.templates.define(definition).map_err(|_| IntakeError::Malformed)?;
                return (self.template_bytes <= 2 * MOST_TEMPLATE_BYTES)
                    .then_some(())
                    .ok_or(IntakeError::TooManyTemplates);
            }
            Received::NoTemplates => {
                (self.templates, self.template_bytes) = Default::default();
                for origin in self.origins.values_mut() {
                    *origin = Arc::new(LinkOrigin::new(Arc::clone(origin).into_source(), Arc::clone(&self.templates)));
                }
                return Ok(());
            }
            Received::Message(other) => {
                if let ToCoordinator::Hello(hello) = &other {
                    self.host = Some(HostId::of(&hello.info.name));
                }
                read.is_answering |= matches!(
                    other,
                    ToCoordinator::Pong { .. } | ToCoordinator::RollAnswer(_) | ToCoordinator::Hello(_)
                );
                sorter.inbound.messages.push(other);
                return Ok(());
            }
        };
        let place = sorter.inbound.reads.len() as u32;
        sorter.inbound.share(part).push(place, item);
        Ok(())
    }

    fn unpack(&self, parcel: Parcel<'_>, part: usize, sorter: &mut Sorter) -> Result<Arrival, IntakeError> {
        self.host.ok_or(IntakeError::NoHello)?;
        let messages_before = sorter.inbound.messages.len() as u32;
        let contents = &mut sorter.inbound.share(part).contents;
        let (facts, digest) = (contents.add_bytes(parcel.facts), contents.add_bytes(parcel.digest));
        let mut spans = Places::after(&contents.spans);
        for group in parcel.groups() {
            let Group { visit, source, count, size, bytes } = group.ok_or(IntakeError::Malformed)?;
            let origin = Arc::clone(self.origins.get(&source).ok_or(IntakeError::UnknownSource(source))?);
            let (head, bytes) = (GroupHead { origin, count, size }, contents.add_bytes(bytes));
            contents.spans.push(Some((visit, head, bytes)));
        }
        spans.end_with(&contents.spans);
        Ok(Arrival {
            label: parcel.label,
            messages_before,
            facts,
            digest,
            spans,
            links: contents.add_bytes(parcel.links),
        })
    }
}

/// Both ends of a link that has no socket, for a caller that runs an agent's core beside the coordinator's.
#[derive(Debug, Default)]
pub struct Intake {
    sender: Sender,
    shared: Shared,
    receiving: LinkIntake,
}

impl Intake {
    pub(crate) fn pass(
        &mut self,
        link: LinkId,
        parts: usize,
        mut messages: Vec<ToCoordinator>,
    ) -> Result<Inbound, IntakeError> {
        let (mut codec, mut frames, mut sorter) = (Codec::default(), Vec::new(), Sorter::default());
        self.sender.encode(&mut codec, &mut self.shared, &mut messages, &mut frames);
        let policy = Policy { may_be_named: |_: &str| true, answers_ping: false, parts };
        self.receiving.take((link, policy), (&mut codec, &frames), &mut sorter)?;
        Ok(sorter.inbound)
    }
}

#[test]
fn spans_keep_the_source_that_their_number_had_when_they_were_sent() {
    use backtrail_model::Source;
    use backtrail_model::record::{self, Body};
    let mut messages = vec![ToCoordinator::Hello(Box::default())];
    for service in ["first", "second"] {
        let source = Box::new(Source { service: service.into(), ..Source::default() });
        messages.push(ToCoordinator::Source { number: 7, source, is_local: false });
        let (mut records, header) = (Vec::new(), record::Header { trace: 1.into(), visit: 1, source: 7, flags: 0 });
        record::Record { header, body: Body::Span(service.as_bytes()) }.append_to(&mut records);
        messages.push(ToCoordinator::Piece(backtrail_wire::link::Piece { records, ..Default::default() }));
    }
    let inbound = Intake::default().pass(LinkId(1), 1, messages).unwrap();
    let Contents { spans, bytes } = &inbound.shares[0].contents;
    let groups =
        spans.iter().flatten().map(|(_, head, places)| (&*head.origin.source().service, &bytes[places.range()][2..]));
    let groups: Vec<_> = groups.collect();
    assert_eq!(groups, [("first", &b"first"[..]), ("second", b"second")]);
}

#[test]
fn spans_that_wait_while_their_link_forgets_its_templates_are_packed_as_they_were() {
    use backtrail_model::proto::{Value, write_field};
    use backtrail_model::record::{Body, Header, Record};
    use backtrail_model::{Chunk, Class};
    use backtrail_pack::{Content, Directory, Effort, Packer};
    let source = ToCoordinator::Source { number: 0, source: Box::default(), is_local: false };
    let (mut messages, mut recorded) = (vec![ToCoordinator::Hello(Box::default()), source], Vec::new());
    let mut template_bytes = 0;
    while template_bytes < 3 * MOST_TEMPLATE_BYTES {
        let (mut span, mut values, mut learner) = (Vec::new(), Vec::new(), backtrail_span::Learner::new(1 << 20));
        write_field(&mut span, 2, Value::Bytes(&[1; 8]));
        write_field(&mut span, 5, Value::Bytes(format!("{:~<2000}", messages.len()).as_bytes()));
        let template = (0..20).find_map(|_| learner.encode(&span, &mut values)).expect("a recurring span is learnt");
        let mut piece = backtrail_wire::link::Piece::default();
        let header = Header { trace: 1.into(), visit: 1, source: 0, flags: 0 };
        Record { header, body: Body::Templated { template, values: &values } }.append_to(&mut piece.records);
        piece.templates.extend(learner.get(template).cloned());
        template_bytes += piece.templates[0].as_bytes().len();
        messages.push(ToCoordinator::Piece(piece));
        write_field(&mut recorded, 2, Value::Bytes(&span));
    }
    let inbound = Intake::default().pass(LinkId(1), 1, messages).unwrap();
    let Contents { spans, bytes } = &inbound.shares[0].contents;
    let spans =
        spans.iter().flatten().map(|(_, head, places)| (head.clone(), bytes[places.range()].to_vec())).collect();
    let chunk = Chunk { trace: 1.into(), attempt: <_>::default(), class: Class::Error, index: 0, spans };
    let pack = Packer::default().pack(&[backtrail_pack::Item::Chunk(&chunk)], Effort::Fast);
    let block = Directory::verify(&pack).unwrap().entries[0].location.block;
    let read = Content::read(block.of(&pack).unwrap(), 0).unwrap();
    assert!(read.spans.iter().flat_map(|group| &group.bytes).eq(&recorded));
}
