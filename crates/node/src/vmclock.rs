//! The hypervisor's count of this machine's restores from a snapshot, as Linux's VMClock device gives it. See `struct vmclock_abi`
//! in the kernel's `vmclock-abi.h`.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Places in that structure, in words.
const FLAGS: usize = 3;
const GENERATION: usize = 13;
const HAS_GENERATION: u64 = 1 << 8;

pub struct VmClock {
    device: Option<File>,
    /// The count when it was opened. Zero on a machine that has none.
    pub generation: u64,
}

impl VmClock {
    pub fn open(path: &Path) -> Self {
        let device = File::open(path).inspect_err(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!(path = %path.display(), %error, "a restore of this machine's snapshot may go unnoticed");
            }
        });
        let (generation, device) = device.ok().and_then(|device| Some((read_generation(&device)?, device))).unzip();
        Self { device, generation: generation.unwrap_or(0) }
    }

    pub fn shows_restore(&self) -> bool {
        self.present() != self.generation
    }

    /// The count now.
    pub fn present(&self) -> u64 {
        self.device.as_ref().and_then(read_generation).unwrap_or(self.generation)
    }
}

fn read_generation(device: &File) -> Option<u64> {
    let mut words = [[0; 8]; GENERATION + 1];
    device.read_exact_at(words.as_flattened_mut(), 0).ok()?;
    let words = words.map(u64::from_le_bytes);
    (words[FLAGS] & HAS_GENERATION != 0).then_some(words[GENERATION])
}
