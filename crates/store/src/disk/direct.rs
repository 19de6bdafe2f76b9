//! Files that bypass the page cache.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rustix::fs::OFlags;

/// Their reads and writes are of whole pages, from memory that is aligned to one.
pub const PAGE: usize = 4096;

/// A file system that cannot bypass the cache, such as tmpfs, gives an ordinary file.
pub fn open(options: &OpenOptions, path: &Path) -> io::Result<File> {
    match options.clone().custom_flags(OFlags::DIRECT.bits() as i32).open(path) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => options.open(path),
        file => file,
    }
}

/// A buffer with room for `len` more bytes, whose next byte will lie `offset` into a page.
pub fn buffer(len: usize, offset: usize) -> Vec<u8> {
    let mut buffer = Vec::<u8>::with_capacity(len + PAGE);
    buffer.resize(offset.wrapping_sub(buffer.as_ptr().addr()) % PAGE, 0);
    buffer
}
