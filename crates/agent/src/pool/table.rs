//! A table in memory of its own, which can have huge pages. In small ones, nearly every look-up would miss the TLB.

use std::ops::{Deref, DerefMut};

use memmap2::{Advice, MmapMut};

/// Its entries have so many bytes.
#[derive(Debug, Default)]
pub struct Table<const WIDTH: usize>(Option<MmapMut>);

impl<const WIDTH: usize> Table<WIDTH> {
    pub fn zeroed(len: usize) -> Self {
        let map = MmapMut::map_anon(len * WIDTH).expect("the host has memory for the index");
        // Without them it is only slower.
        let _ = map.advise(Advice::HugePage);
        Self(Some(map))
    }
}

impl<const WIDTH: usize> Deref for Table<WIDTH> {
    type Target = [[u8; WIDTH]];

    #[inline]
    fn deref(&self) -> &Self::Target {
        self.0.as_deref().unwrap_or_default().as_chunks().0
    }
}

impl<const WIDTH: usize> DerefMut for Table<WIDTH> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.0.as_deref_mut().unwrap_or_default().as_chunks_mut().0
    }
}
