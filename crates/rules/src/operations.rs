//! A bounded table by service and operation. Names come from clients, and may hold an ID each.

use backtrail_model::Text;

use crate::failure::shortened;

/// The name under which a service's operations are pooled once the table has no room for them.
pub const OTHER_OPERATIONS: &str = "(other operations)";
const MAX_NAME_LEN: usize = 128;

/// Its order is repeatable, for the simulator. The bounds on its size bound what colliding names can cost.
pub type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// A service's or operation's name as the table keeps it.
pub fn name(bytes: &[u8]) -> Text {
    shortened(bytes, MAX_NAME_LEN)
}

/// Holds at most `max_total` named operations, and a pool for each of at most `max_total` services.
#[derive(Debug)]
pub struct Operations<T> {
    services: Map<Text, Map<Text, T>>,
    total: usize,
    max_total: usize,
    max_per_service: usize,
}

impl<T: Default> Operations<T> {
    pub fn new(max_total: usize, max_per_service: usize) -> Self {
        Self { services: Map::default(), total: 0, max_total, max_per_service }
    }

    pub fn get_mut(&mut self, service: &str, operation: &str) -> Option<&mut T> {
        self.services.get_mut(service)?.get_mut(operation)
    }

    /// The operation's entry, else its service's pool, and `None` if even the service has no room.
    pub fn entry(&mut self, service: Text, operation: Text) -> Option<&mut T> {
        if self.services.len() >= self.max_total && !self.services.contains_key(&service) {
            return None;
        }
        let operations = self.services.entry(service).or_default();
        let is_full = self.total >= self.max_total || operations.len() >= self.max_per_service;
        let key = if is_full && !operations.contains_key(&operation) { OTHER_OPERATIONS.into() } else { operation };
        Some(operations.entry(key).or_insert_with(|| {
            self.total += 1;
            T::default()
        }))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&Text, &Text, &mut T)> {
        self.services.iter_mut().flat_map(|(service, operations)| {
            operations.iter_mut().map(move |(operation, entry)| (service, operation, entry))
        })
    }

    /// `keep` is also told whether the entry takes room that others lack.
    pub fn retain(&mut self, mut keep: impl FnMut(&mut T, bool) -> bool) {
        self.services.retain(|_, operations| {
            let is_full = self.total >= self.max_total || operations.len() >= self.max_per_service;
            operations.retain(|_, entry| keep(entry, is_full));
            !operations.is_empty()
        });
        self.total = self.services.values().map(Map::len).sum();
    }
}
