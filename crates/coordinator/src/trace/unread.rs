//! The facts and digests of a usual trace's pieces, as they came. They are read at its verdict.
//!
//! Pieces arrive far apart, so whatever a trace holds has left the cache each time. Appending a piece here touches two or
//! three cache lines in one place.

use backtrail_digest::Merger;
use backtrail_model::{Crumb, HostId};
use backtrail_proof::Facts;
use backtrail_wire::facts;
use bytes::{Buf, BufMut};

const USUAL_BYTES: usize = 2 << 10;
/// A larger trace's pieces are read as they come, so that no turn has to read them all.
const MOST_BYTES: usize = 16 << 10;

#[derive(Debug, Default)]
pub(super) struct Unread {
    /// For each piece: its pool, its stream, the lengths of its facts and its digest, and those.
    pub bytes: Vec<u8>,
}

impl Unread {
    pub(super) fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub(super) fn has_room(&self, facts: &[u8], digest: &[u8]) -> bool {
        self.bytes.len() + facts.len() + digest.len() <= MOST_BYTES
    }

    /// The facts must be well formed.
    pub(super) fn push(&mut self, (pool, stream): (Crumb, u32), facts: &[u8], digest: &[u8]) {
        let bytes = &mut self.bytes;
        bytes.reserve(USUAL_BYTES.saturating_sub(bytes.len()));
        bytes.put_u64_le(pool.host.0);
        [pool.epoch_tag, stream].into_iter().for_each(|number| bytes.put_u32_le(number));
        [facts, digest].iter().for_each(|part| bytes.put_u16_le(part.len() as u16));
        [facts, digest].iter().for_each(|part| bytes.put_slice(part));
    }

    pub(super) fn read_into(&mut self, all_facts: &mut Facts, digests: &mut Merger) {
        let bytes = std::mem::take(&mut self.bytes);
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let pool = Crumb { host: HostId(rest.get_u64_le()), epoch_tag: rest.get_u32_le() };
            let stream = rest.get_u32_le();
            let lengths = [rest.get_u16_le(), rest.get_u16_le()].map(usize::from);
            let [facts, digest] = lengths.map(|len| rest.split_off(..len).expect("it was pushed whole"));
            facts::read(facts, pool, stream, all_facts).expect("they were checked as they came");
            digests.add(digest);
        }
    }
}
