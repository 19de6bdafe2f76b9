//! A bounded table by service and operation. Names come from clients, and may hold an ID each.

use std::borrow::Cow;

use backtrail_model::{OperationKey, Text};

use crate::failure::shortened;

const MAX_NAME_LEN: usize = 128;

/// Its order is repeatable, for the simulator. The bounds on its size bound what colliding names can cost.
pub type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// A service's or operation's name as triggers and thresholds have it.
pub fn name(bytes: &[u8]) -> Text {
    shortened(bytes, MAX_NAME_LEN)
}

/// The same as [`name`], with no copy of a name that stays as it is.
#[inline]
pub fn borrowed_name(bytes: &[u8]) -> Cow<'_, str> {
    let unchanged = Some(bytes).filter(|bytes| bytes.len() <= MAX_NAME_LEN).and_then(|it| str::from_utf8(it).ok());
    unchanged.map_or_else(|| name(bytes).into_string().into(), Cow::Borrowed)
}

/// Holds at most `max_total` operations, and a pool for each of at most `max_total` services.
#[derive(Debug)]
pub struct Operations<T> {
    services: Map<Text, Map<OperationKey, T>>,
    total: usize,
    max_total: usize,
    max_per_service: usize,
}

impl<T: Default> Operations<T> {
    pub fn new(max_total: usize, max_per_service: usize) -> Self {
        Self { services: Map::default(), total: 0, max_total, max_per_service }
    }

    pub fn get(&self, service: &str, operation: OperationKey) -> Option<&T> {
        self.services.get(service)?.get(&operation)
    }

    pub fn services(&self) -> impl Iterator<Item = &Text> {
        self.services.keys()
    }

    pub fn len_of(&self, service: &str) -> usize {
        self.services.get(service).map_or(0, Map::len)
    }

    pub fn get_mut(&mut self, service: &str, operation: OperationKey) -> Option<&mut T> {
        self.services.get_mut(service)?.get_mut(&operation)
    }

    /// The operation's entry, else its service's pool, with its key. `None` if even the service has no room.
    pub fn entry(&mut self, service: &str, operation: OperationKey) -> Option<(OperationKey, &mut T)> {
        if self.services.len() >= self.max_total && !self.services.contains_key(service) {
            return None;
        }
        let operations = self.services.entry(service.into()).or_default();
        let is_full = self.total >= self.max_total || operations.len() >= self.max_per_service;
        let key = if is_full && !operations.contains_key(&operation) { OperationKey::OTHERS } else { operation };
        let entry = operations.entry(key).or_insert_with(|| {
            self.total += 1;
            T::default()
        });
        Some((key, entry))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.services.values().flat_map(Map::values)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&Text, OperationKey, &mut T)> {
        self.services.iter_mut().flat_map(|(service, operations)| {
            operations.iter_mut().map(move |(&operation, entry)| (service, operation, entry))
        })
    }

    /// `keep` is also told whether the entry takes room that others lack.
    pub fn retain(&mut self, mut keep: impl FnMut(&mut T, bool) -> bool) {
        self.services.retain(|_, operations| {
            let is_full = self.total >= self.max_total || operations.len() >= self.max_per_service;
            operations.retain(|&key, entry| keep(entry, is_full && key != OperationKey::OTHERS));
            !operations.is_empty()
        });
        self.total = self.services.values().map(Map::len).sum();
    }
}
