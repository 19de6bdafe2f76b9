//! The hosts' names that have passed to another key while an earlier key's certificate is still valid.

use std::collections::HashMap;
use std::sync::{Arc, RwLock};

use rustls::pki_types::CertificateDer;

use super::Issued;
use crate::certificates::{Subject, expiry, key_id};

/// Clones share the list, which a coordinator has from the store.
#[derive(Clone, Debug, Default)]
pub(crate) struct Holders(Arc<RwLock<HashMap<String, Issued>>>);

impl Holders {
    pub fn set(&self, holders: Vec<Issued>) {
        let holders = holders.into_iter().map(|holder| (holder.name.clone(), holder)).collect();
        *self.0.write().expect("no writer panics") = holders;
    }

    /// A certificate that is newer than the list is not displaced, so a new host need not wait for the next list.
    pub fn has_displaced(&self, certificate: &CertificateDer) -> bool {
        let holders = self.0.read().expect("no writer panics");
        let is_displaced = |subject: Subject| {
            let holder = holders.get(&subject.name).filter(|holder| holder.role == subject.role);
            holder.is_some_and(|it| it.key != key_id(&subject.public_key) && expiry(certificate) <= it.expiry_unix_s)
        };
        !holders.is_empty() && Subject::of(certificate).is_some_and(is_displaced)
    }
}
