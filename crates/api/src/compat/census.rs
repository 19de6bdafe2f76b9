//! Counts over all of a trace's spans, for Jaeger's summaries and dependencies.

use backtrail_model::Text;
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
    /// The parent and the service of each span that has a parent.
    children: Vec<(u64, u32)>,
}

impl Census {
    /// About the most memory that it takes for each span.
    pub const BYTES_PER_SPAN: u64 = 64;

    pub fn add(&mut self, name: &Text, span: &[u8]) {
        let place = *self.places.entry(name.clone()).or_insert_with(|| {
            self.services.push(Service { name: name.clone(), ..Service::default() });
            self.services.len() as u32 - 1
        });
        let (head, service) = (SpanHead::scan(span), &mut self.services[place as usize]);
        (service.spans, service.failed) = (service.spans + 1, service.failed + u64::from(has_failed(span)));
        self.end_unix_ns = self.end_unix_ns.max(head.end_unix_ns);
        self.by_id.insert(head.id, place);
        self.children.extend(parent_of(&head, span).map(|parent| (parent, place)));
    }

    pub fn orphans(&self) -> usize {
        self.children.iter().filter(|(parent, _)| !self.by_id.contains_key(parent)).count()
    }

    /// The caller and the callee, for each span whose parent is of another service.
    pub fn calls(&self) -> impl Iterator<Item = (&Text, &Text)> {
        let name = |place: u32| &self.services[place as usize].name;
        let pairs = self.children.iter().filter_map(|(parent, callee)| Some((*self.by_id.get(parent)?, *callee)));
        pairs.filter(|(caller, callee)| caller != callee).map(move |(caller, callee)| (name(caller), name(callee)))
    }
}
