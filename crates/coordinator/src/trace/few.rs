//! A short list of keys, which are all compared at once.

use wide::u32x4;

const MOST: usize = super::USUAL;

#[derive(Debug, Default)]
pub(crate) struct Few {
    keys: [u32; MOST],
    len: u32,
}

impl Few {
    /// The place of the first that equals `key`.
    #[inline]
    pub(crate) fn position(&self, key: u32) -> Option<usize> {
        let matches = |&keys| u32x4::from_array(keys).simd_eq(u32x4::splat(key)).to_bitmask();
        let place = self.keys.as_chunks().0.iter().rev().fold(0, |all, keys| all << 4 | matches(keys)).trailing_zeros();
        (place < self.len).then_some(place as usize)
    }

    /// Returns the key's place, unless the list is full.
    pub(crate) fn push(&mut self, key: u32) -> Option<usize> {
        let place = self.len as usize;
        (*self.keys.get_mut(place)?, self.len) = (key, self.len + 1);
        Some(place)
    }
}

#[test]
fn only_the_keys_that_it_took_are_found() {
    let mut few = Few::default();
    for key in (0..MOST as u32).rev() {
        assert_eq!(few.position(key), None);
        assert!(few.push(key).is_some());
        assert_eq!(few.position(key), Some(MOST - 1 - key as usize));
    }
    assert!(few.push(99).is_none());
    assert_eq!(few.position(99), None);
}
