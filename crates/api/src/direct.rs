//! Files that bypass the page cache.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::path::Path;

use rustix::fs::{OFlags, fcntl_setfl};

/// Their reads and writes are of whole pages, from memory that is aligned to one.
pub const PAGE: usize = 4096;

/// Bypassing the cache is advice. A file system that declines it takes the same reads and writes.
pub fn open(options: &OpenOptions, path: &Path) -> io::Result<File> {
    options.open(path).inspect(|file| _ = fcntl_setfl(file, OFlags::DIRECT))
}

/// A buffer with room for `len` more bytes, whose next byte will lie `offset` into a page.
pub fn buffer(len: usize, offset: usize) -> Vec<u8> {
    let mut buffer = Vec::<u8>::with_capacity(len + PAGE);
    buffer.resize(offset.wrapping_sub(buffer.as_ptr().addr()) % PAGE, 0);
    buffer
}

/// Writes a whole file from a [`buffer`], whose bytes begin at `start`.
pub fn write(path: &Path, mut buffer: Vec<u8>, start: usize) -> io::Result<()> {
    let (mut file, len) = (open(File::options().write(true).create(true), path)?, buffer.len() - start);
    buffer.resize(start + len.next_multiple_of(PAGE), 0);
    file.write_all(&buffer[start..])?;
    file.set_len(len as u64)
}
