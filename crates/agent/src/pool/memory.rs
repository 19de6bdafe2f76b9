//! The pool's bytes. Everything that must outlive the agent is written through [`Memory`].
//!
//! A killed process loses no store that it has executed, so the pool needs only the compiler to keep stores in
//! order: [`Memory::store`] is a barrier on both sides, and is the one write that cannot be torn.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering, compiler_fence};

use memmap2::MmapMut;

/// The memory of one pool.
#[derive(Debug)]
pub struct Memory {
    map: MmapMut,
    /// Holds the lock against a second agent.
    _file: Option<File>,
    #[cfg(test)]
    pub(crate) fuse: Fuse,
}

/// Copies the memory as a kill would leave it, halfway through a chosen write.
#[cfg(test)]
#[derive(Debug, Default)]
pub(crate) struct Fuse {
    pub writes: u64,
    pub blows_at: u64,
    pub remains: Option<Vec<u8>>,
}

impl Memory {
    /// Zeroed memory with no file, for tests and simulation.
    pub fn anonymous(bytes: usize) -> io::Result<Self> {
        Ok(Self::new(MmapMut::map_anon(bytes)?, None))
    }

    /// Maps the whole of a file on which the caller holds an exclusive lock, and whose pages are all allocated.
    #[allow(unsafe_code)]
    pub(crate) fn map(locked: File) -> io::Result<Self> {
        // SAFETY: only its owner can open the file, and the lock keeps other agents from changing or truncating it.
        let map = unsafe { MmapMut::map_mut(&locked) }?;
        Ok(Self::new(map, Some(locked)))
    }

    fn new(map: MmapMut, file: Option<File>) -> Self {
        Self {
            map,
            _file: file,
            #[cfg(test)]
            fuse: Fuse::default(),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.map.len()
    }

    #[inline]
    pub(crate) fn read(&self, at: usize, len: usize) -> &[u8] {
        &self.map[at..][..len]
    }

    #[inline]
    pub(crate) fn write(&mut self, at: usize, bytes: &[u8]) {
        #[cfg(test)]
        self.burn(at, &bytes[..bytes.len() / 2]);
        self.map[at..][..bytes.len()].copy_from_slice(bytes);
    }

    #[inline]
    pub(crate) fn load(&self, at: usize) -> u64 {
        u64::from_ne_bytes(self.read(at, 8).try_into().expect("eight bytes were read"))
    }

    /// Writes an aligned word, after every earlier write and before every later one.
    #[inline]
    #[allow(unsafe_code)]
    pub(crate) fn store(&mut self, at: usize, value: u64) {
        #[cfg(test)]
        self.burn(at, &[]);
        assert!(at.is_multiple_of(8));
        let word = self.map[at..][..8].as_mut_ptr().cast::<u64>();
        compiler_fence(Ordering::SeqCst);
        // SAFETY: the word is in bounds, aligned because the mapping starts a page, and borrowed exclusively.
        unsafe { AtomicU64::from_ptr(word) }.store(value, Ordering::Relaxed);
        compiler_fence(Ordering::SeqCst);
    }

    #[cfg(test)]
    fn burn(&mut self, at: usize, part: &[u8]) {
        self.fuse.writes += 1;
        if self.fuse.writes == self.fuse.blows_at {
            let mut remains = self.map.to_vec();
            remains[at..][..part.len()].copy_from_slice(part);
            self.fuse.remains = Some(remains);
        }
    }
}
