//! Finding bytes that a block has had already.

use wide::u8x16;

/// IDs are most values, and repeat soon or never. They have slots of their own, so that they push out no text.
const ID_SLOTS: usize = 1 << 10;
const TEXT_SLOTS: usize = 1 << 13;
const PLACE_BITS: u32 = 24;
const STEP: usize = 32;

/// The place of the latest value with each hash, under more bits of the hash. It may be stale, so a hit is compared.
pub struct Values {
    places: Box<[u32; ID_SLOTS + TEXT_SLOTS]>,
    /// Changes those bits for each block.
    blocks: u32,
}

#[derive(Clone, Copy)]
pub struct Slot {
    index: usize,
    check: u32,
}

impl Default for Values {
    fn default() -> Self {
        Self { places: Box::new([0; _]), blocks: 0 }
    }
}

impl Values {
    pub fn begin_block(&mut self) {
        self.blocks = self.blocks.wrapping_add(1);
    }

    #[inline(always)]
    pub fn id_slot(&self, hash: u64) -> Slot {
        self.slot(hash, 0, ID_SLOTS)
    }

    #[inline(always)]
    pub fn text_slot(&self, hash: u64) -> Slot {
        self.slot(hash, ID_SLOTS, TEXT_SLOTS)
    }

    #[inline(always)]
    fn slot(&self, hash: u64, first: usize, slots: usize) -> Slot {
        let check = ((hash >> 40) as u32).wrapping_add(self.blocks) << PLACE_BITS;
        Slot { index: first + (hash >> 48) as usize % slots, check }
    }

    /// The distance from `at` back to the slot's value, or zero if that has another hash.
    #[inline(always)]
    pub fn distance(&self, slot: Slot, at: u32) -> u32 {
        (at % (1 << PLACE_BITS)).saturating_sub(self.places[slot.index] ^ slot.check)
    }

    #[inline(always)]
    pub fn note(&mut self, slot: Slot, at: u32) {
        self.places[slot.index] = slot.check | (at % (1 << PLACE_BITS));
    }

    /// The distance back to the same `len` bytes as are at `at`, which take their place for the next time.
    #[inline(always)]
    pub fn find(&mut self, slot: Slot, bytes: &[u8], at: u32, len: u32) -> Option<u32> {
        let distance = self.distance(slot, at);
        self.note(slot, at);
        (distance >= len && common_len(bytes, at - distance, at, len) >= len).then_some(distance)
    }
}

/// `N` bytes, which may reach into the slack after the block's spans.
#[inline(always)]
pub fn load<const N: usize>(bytes: &[u8], at: u32) -> &[u8; N] {
    bytes[at as usize..at as usize + N].first_chunk().expect("it has that length")
}

/// How many bytes are the same from two places on. It stops counting soon after `enough`.
#[inline(always)]
pub fn common_len(bytes: &[u8], one: u32, other: u32, enough: u32) -> u32 {
    let same_from = |skip: u32| {
        let (one, other) =
            (load::<STEP>(bytes, one + skip).as_chunks().0, load::<STEP>(bytes, other + skip).as_chunks().0);
        let half = |half: usize| u8x16::from_array(one[half]).simd_eq(u8x16::from_array(other[half])).to_bitmask();
        (u64::from(half(0) | half(1) << 16) + 1).trailing_zeros()
    };
    let (mut len, mut most) = (same_from(0), STEP as u32);
    while len == most && len < enough {
        (len, most) = (len + same_from(len), most + STEP as u32);
    }
    len
}
