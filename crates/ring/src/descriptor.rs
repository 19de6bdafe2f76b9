//! A descriptor that the application may close behind the writer's back, as a program does to become a daemon.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

/// Once the application has closed the descriptor, its number goes to other files. Those are never used or closed.
pub struct Descriptor {
    file: Option<File>,
    identity: (u64, u64),
}

impl Descriptor {
    pub fn new(file: File) -> io::Result<Self> {
        Ok(Self { identity: identify(&file)?, file: Some(file) })
    }

    /// The file, if the descriptor still stands for it.
    pub fn get(&self) -> Option<&File> {
        self.file.as_ref().filter(|file| identify(file).ok() == Some(self.identity))
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        if self.get().is_none() {
            std::mem::forget(self.file.take());
        }
    }
}

fn identify(file: &File) -> io::Result<(u64, u64)> {
    file.metadata().map(|found| (found.dev(), found.ino()))
}
