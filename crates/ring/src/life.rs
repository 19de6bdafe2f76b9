//! The lock by which a writer shows that it lives.

use std::fs::File;
use std::io;
use std::path::Path;

use memmap2::{Advice, MmapOptions, MmapRaw};

/// An exclusive `flock` that only a mapping keeps, and which no forked child gets. A child would inherit a descriptor,
/// and so hide its parent's death.
pub struct LifeLock {
    page: Option<MmapRaw>,
    process: u32,
}

impl LifeLock {
    pub fn take(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        file.lock()?;
        let page = MmapOptions::new().len(1).map_raw_read_only(&file)?;
        page.advise(Advice::DontFork)?;
        Ok(Self { page: Some(page), process: std::process::id() })
    }
}

impl Drop for LifeLock {
    fn drop(&mut self) {
        // In a child, the address may have gone to another mapping.
        if self.process != std::process::id() {
            std::mem::forget(self.page.take());
        }
    }
}
