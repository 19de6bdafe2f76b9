//! Counts over all of a trace's spans, for Jaeger's summaries and dependencies.

use backtrail_model::Text;
use backtrail_model::outcome::KIND_CLIENT;
use backtrail_model::proto::SpanHead;
use backtrail_rules::has_failed;
use foldhash::HashMap;

use super::model::parent_of;

#[derive(Default)]
pub(super) struct Service {
    pub name: Text,
    pub spans: u64,
    pub failed: u64,
}

#[derive(Default)]
pub(super) struct Census {
    pub services: Vec<Service>,
    pub end_unix_ns: u64,
    places: HashMap<Text, u32>,
    /// Each span's service, by its place in `services`.
    by_id: HashMap<u64, u32>,
    /// The same for client spans. In Zipkin's model a callee's span has its caller's ID, and children name the callee's.
    calls_by_id: HashMap<u64, u32>,
    /// The ID, the parent and the service of each span that has a parent. A client span's ID is left zero.
    children: Vec<(u64, u64, u32)>,
}

impl Census {
    /// About the most memory that it takes for each span.
    pub const BYTES_PER_SPAN: u64 = 72;

    pub fn add(&mut self, name: &Text, span: &[u8]) {
        let place = *self.places.entry(name.clone()).or_insert_with(|| {
            self.services.push(Service { name: name.clone(), ..Service::default() });
            self.services.len() as u32 - 1
        });
        let (head, service) = (SpanHead::scan(span), &mut self.services[place as usize]);
        (service.spans, service.failed) = (service.spans + 1, service.failed + u64::from(has_failed(span)));
        self.end_unix_ns = self.end_unix_ns.max(head.end_unix_ns);
        let is_call = u64::from(head.kind) == KIND_CLIENT;
        if is_call { &mut self.calls_by_id } else { &mut self.by_id }.insert(head.id, place);
        self.children.extend(parent_of(&head, span).map(|parent| (if is_call { 0 } else { head.id }, parent, place)));
    }

    fn service_of(&self, id: &u64) -> Option<u32> {
        self.by_id.get(id).or_else(|| self.calls_by_id.get(id)).copied()
    }

    pub fn orphans(&self) -> usize {
        self.children.iter().filter(|(_, parent, _)| self.service_of(parent).is_none()).count()
    }

    /// The caller and the callee, for each span whose parent is of another service.
    pub fn calls(&self) -> impl Iterator<Item = (&Text, &Text)> {
        let name = |place: u32| &self.services[place as usize].name;
        let shared = self.calls_by_id.iter().filter_map(|(id, caller)| Some((*caller, *self.by_id.get(id)?)));
        let own = self.children.iter().filter(|(id, ..)| *id == 0 || !self.calls_by_id.contains_key(id));
        let pairs = own.filter_map(|(_, parent, callee)| Some((self.service_of(parent)?, *callee))).chain(shared);
        pairs.filter(|(caller, callee)| caller != callee).map(move |(caller, callee)| (name(caller), name(callee)))
    }
}

#[test]
fn a_server_span_with_the_id_of_a_client_span_is_its_callee() {
    use backtrail_model::proto::{Value, write_field};
    let mut census = Census::default();
    for (service, id, parent, kind) in
        [("back", 3, 2, 2), ("middle", 3, 2, 3), ("middle", 2, 1, 2), ("front", 2, 1, 3), ("front", 1, 0, 2)]
    {
        let mut span = Vec::new();
        write_field(&mut span, 2, Value::Bytes(&u64::to_be_bytes(id)));
        write_field(&mut span, 4, Value::Bytes(&u64::to_be_bytes(parent)));
        write_field(&mut span, 6, Value::Varint(kind));
        census.add(&service.into(), &span);
    }
    let mut calls = Vec::from_iter(census.calls().map(|(caller, callee)| format!("{caller}>{callee}")));
    calls.sort();
    assert_eq!((calls, census.orphans()), (vec!["front>middle".to_owned(), "middle>back".to_owned()], 0));
}
