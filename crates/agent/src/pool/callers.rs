//! The coordinators that have had traces watched here. A watch names its coordinator by a place in this table, in one byte.
//!
//! ```text
//! word  bit 0: the low bits of the coordinator's ID    24: when it last called
//! ```

use backtrail_model::HostId;

use super::Memory;

/// Enough for a tier of 40 coordinators that is replaced twice within one watch.
const PLACES: u8 = 128;
const ID_BITS: u32 = 24;
pub const LEN: usize = 8 * PLACES as usize;

#[derive(Debug)]
pub struct Callers {
    pub at: usize,
}

impl Callers {
    fn word(&self, memory: &Memory, place: u8) -> u64 {
        memory.load(self.at + 8 * usize::from(place % PLACES))
    }

    #[inline]
    pub fn has(&self, memory: &Memory, place: u8, id: HostId) -> bool {
        (self.word(memory, place) ^ id.0).trailing_zeros() >= ID_BITS
    }

    /// The coordinator's place. A new one takes that of one which has not called since `ended_ms`, if there is any.
    pub fn place(&self, memory: &mut Memory, id: HostId, ended_ms: u64, now_ms: u64) -> Option<u8> {
        let oldest = || (0..PLACES).min_by_key(|&place| self.word(memory, place));
        let vacant = || oldest().filter(|&place| self.word(memory, place) >> ID_BITS <= ended_ms);
        let place = (0..PLACES).find(|&place| self.has(memory, place, id)).or_else(vacant)?;
        memory.store(self.at + 8 * usize::from(place), now_ms << ID_BITS | id.0 & ((1 << ID_BITS) - 1));
        Some(place)
    }
}

#[test]
fn a_place_goes_to_another_coordinator_only_once_its_watches_have_ended() {
    let (callers, memory) = (Callers { at: 0 }, &mut Memory::anonymous(LEN).unwrap());
    for place in 0..PLACES {
        assert_eq!(callers.place(memory, HostId(1 + u64::from(place)), 0, 100 + u64::from(place)), Some(place));
    }
    assert_eq!(callers.place(memory, HostId(1), 0, 300), Some(0));
    assert_eq!(callers.place(memory, HostId(999), 100, 300), None);
    assert_eq!(callers.place(memory, HostId(999), 101, 300), Some(1));
}
