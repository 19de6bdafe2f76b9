//! What is known of one host's part in a trace, apart from the records that have arrived.

use backtrail_model::{Crumb, HostId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lead {
    host: HostId,
    /// The epoch tags of the first crumbs that named the host: it may have had several pools, and one may be forged.
    named: [Option<u32>; 4],
    /// The epoch tag of the first pool that holds records which have not been read.
    unread: Option<u32>,
    has_evicted: bool,
    /// It has evicted the trace since a revision took its piece, and a later visit may have gone with that.
    #[serde(skip)]
    pub(crate) may_have_evicted: bool,
    /// It has claimed records that no pin keeps, so it may forget them before it is asked.
    #[serde(skip)]
    pub(crate) may_forget: bool,
}

impl Lead {
    pub fn new(host: HostId) -> Self {
        Self { host, named: [None; 4], unread: None, has_evicted: false, may_have_evicted: false, may_forget: false }
    }

    /// A trail or a trigger says that this pool served the request.
    pub fn name(&mut self, epoch_tag: u32) {
        if let Some(place) = self.named.iter_mut().find(|tag| tag.is_none_or(|tag| tag == epoch_tag)) {
            *place = Some(epoch_tag);
        }
    }

    /// This pool says that it holds records which it has not sent.
    pub fn claim(&mut self, epoch_tag: u32) {
        self.unread.get_or_insert(epoch_tag);
    }

    /// As [`Self::claim`], from a pool that has only the trace's fingerprint left, and so cannot pin it.
    pub fn claim_unpinned(&mut self, epoch_tag: u32) {
        self.claim(epoch_tag);
        self.may_forget = true;
    }

    /// This pool has sent all that it holds. A new pool's empty piece does not answer for an old pool's claim.
    pub fn read(&mut self, epoch_tag: u32) {
        self.unread.take_if(|unread| *unread == epoch_tag);
    }

    /// The host says that it has evicted records of the trace.
    pub fn evict(&mut self) {
        self.has_evicted = true;
    }

    /// The same from a host whose piece a stored revision has, so that what it evicted may be only that.
    pub fn evict_after_storing(&mut self) {
        self.may_have_evicted = true;
    }

    /// A stored revision turns out to have the host's piece. Call it before [`Self::absorb`].
    pub fn excuse_eviction(&mut self) {
        self.may_have_evicted |= std::mem::take(&mut self.has_evicted);
    }

    /// Adds what an earlier revision knew of the host.
    pub fn absorb(&mut self, earlier: Self) {
        debug_assert_eq!(self.host, earlier.host);
        earlier.named().for_each(|crumb| self.name(crumb.epoch_tag));
        self.unread = earlier.unread.or(self.unread);
        self.has_evicted |= earlier.has_evicted;
    }

    pub fn may_forget(&self) -> bool {
        self.may_forget
    }

    pub fn host(&self) -> HostId {
        self.host
    }

    pub fn named(&self) -> impl Iterator<Item = Crumb> + Clone + '_ {
        self.named.iter().flatten().map(|&epoch_tag| Crumb { host: self.host, epoch_tag })
    }

    pub fn unread(&self) -> Option<Crumb> {
        self.unread.map(|epoch_tag| Crumb { host: self.host, epoch_tag })
    }

    pub fn has_evicted(&self) -> bool {
        self.has_evicted
    }
}
