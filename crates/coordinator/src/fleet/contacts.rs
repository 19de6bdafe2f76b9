//! What a walk needs of each host that has a link, in a table that stays in the cache. A [`Host`] is many
//! cache lines, and another core has just written it.

use backtrail_model::HostId;
use backtrail_model::fetch::fetch;

use super::{Fleet, Host};
use crate::ids::HostIndex;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Contact {
    id: HostId,
    /// Zero while the host has no link.
    generation: u32,
}

impl Host {
    pub(crate) fn fetch_for_piece(&self) {
        fetch(&self.clock);
        fetch(&self.id);
        fetch(&self.info.epoch);
    }
}

impl Fleet {
    /// Call it whenever the host gains or loses a link.
    pub(super) fn note_link(&mut self, index: HostIndex) {
        let (host, len) = (&self[index], self.hosts.len());
        let contact = Contact { id: host.id, generation: host.link.as_ref().map_or(0, |_| host.generation) };
        self.contacts.resize(len, Contact::default());
        self.contacts[index as usize] = contact;
    }

    /// Reading the tables in order costs far less than missing each of their lines by itself.
    pub(crate) fn fetch_contacts(&self) {
        self.contacts.chunks(256).for_each(fetch);
        self.by_id.values().for_each(fetch);
    }

    fn contact(&self, index: HostIndex) -> Option<&Contact> {
        self.contacts.get(index as usize).filter(|contact| contact.generation != 0)
    }

    /// The generation of the host's link, if it has one.
    #[inline]
    pub(crate) fn link_of(&self, index: HostIndex) -> Option<u32> {
        let generation = self.contact(index).map(|contact| contact.generation);
        debug_assert_eq!(generation, self[index].link.as_ref().map(|_| self[index].generation));
        generation
    }

    #[inline]
    pub(crate) fn id_of(&self, index: HostIndex) -> HostId {
        self.contact(index).map_or_else(|| self[index].id, |contact| contact.id)
    }
}
