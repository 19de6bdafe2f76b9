//! The hosts' names that have passed to another key while an earlier key's certificate is still valid.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};

use rustls::pki_types::CertificateDer;

use super::Issued;
use crate::certificates::{Subject, expiry, key_id};

/// Clones share the list, which a coordinator has from the store.
#[derive(Clone, Debug, Default)]
pub(crate) struct Holders(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    by_name: HashMap<String, Issued>,
    is_confirmed: bool,
    /// The certificates that got a link before the list was confirmed.
    on_trust: HashSet<CertificateDer<'static>>,
}

impl Holders {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }

    /// Returns whether the list displaces a certificate that was [taken on trust](Self::take_on_trust).
    pub fn set(&self, holders: Vec<Issued>, is_confirmed: bool) -> bool {
        let mut state = self.lock();
        state.by_name = holders.into_iter().map(|holder| (holder.name.clone(), holder)).collect();
        state.is_confirmed |= is_confirmed;
        let (displaced, others): (HashSet<_>, _) =
            std::mem::take(&mut state.on_trust).into_iter().partition(|it| state.has_displaced(it));
        if !state.is_confirmed {
            state.on_trust = others;
        }
        !displaced.is_empty()
    }

    /// Call it before a host's certificate is checked for the last time.
    pub fn take_on_trust(&self, certificate: &CertificateDer<'static>) {
        let mut state = self.lock();
        if !state.is_confirmed {
            state.on_trust.insert(certificate.clone());
        }
    }

    pub fn has_displaced(&self, certificate: &CertificateDer) -> bool {
        self.lock().has_displaced(certificate)
    }
}

impl State {
    /// A certificate that is newer than the list is not displaced, so a new host need not wait for the next list.
    fn has_displaced(&self, certificate: &CertificateDer) -> bool {
        let is_displaced = |subject: Subject| {
            let holder = self.by_name.get(&subject.name).filter(|holder| holder.role == subject.role);
            holder.is_some_and(|it| it.key != key_id(&subject.public_key) && expiry(certificate) <= it.expiry_unix_s)
        };
        !self.by_name.is_empty() && Subject::of(certificate).is_some_and(is_displaced)
    }
}
