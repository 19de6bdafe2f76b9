//! The chunk protocol under every interleaving and every reordering that the memory model allows.

use loom::cell::UnsafeCell;
use loom::sync::Arc;
use loom::sync::atomic::{AtomicU64, Ordering};
use loom::thread;

#[path = "../src/cursor.rs"]
mod cursor;

const LONE_WRITERS: [&[&[u8]]; 3] = [&[&[1, 2]], &[&[0, 3]], &[&[1, 5]]];

/// A chunk whose records are one byte long. Loom fails the test if two accesses to a byte are not ordered.
struct Chunk {
    cursor: cursor::Cursor,
    active: AtomicU64,
    bytes: Vec<UnsafeCell<u8>>,
}

#[allow(unsafe_code)]
impl Chunk {
    fn new(capacity: usize) -> Arc<Self> {
        let bytes = (0..capacity).map(|_| UnsafeCell::new(0)).collect();
        Arc::new(Self { cursor: cursor::Cursor::default(), active: AtomicU64::new(1), bytes })
    }

    /// `window` is where this writer's last append ended, if it saw room there.
    fn append(&self, byte: u8, window: &mut Option<u64>) -> Option<u8> {
        let (cursor, capacity) = (&self.cursor, self.bytes.len() as u64);
        // Only a 0 looks for a window and only a 3 uses one, which keeps the interleavings few. A 5 comes from another
        // ring, and opens its window wherever the chunk stands.
        let opened = || Some(cursor.committed()).filter(|&position| cursor.room(position, capacity) > 0);
        let window_at = if byte == 5 { opened() } else { window.take().filter(|_| byte == 3) };
        let quickly = window_at.filter(|&position| cursor.claim_at(position));
        let position = quickly.or_else(|| cursor.claim(1, capacity, &self.active, 1))?;
        // SAFETY: loom checks that the access is exclusive.
        self.bytes[position as usize % self.bytes.len()].with_mut(|cell| unsafe { *cell = byte });
        self.cursor.publish(position + 1);
        *window = (byte == 0 && cursor.room(position + 1, capacity) > 0).then_some(position + 1);
        Some(byte)
    }

    fn drain(&self, seen: &mut Vec<u8>) {
        if self.active.load(Ordering::Acquire) == 0 {
            return;
        }
        for position in self.cursor.consumed()..self.cursor.committed() {
            // SAFETY: loom checks that no write is concurrent.
            seen.push(self.bytes[position as usize % self.bytes.len()].with(|cell| unsafe { *cell }));
        }
        self.cursor.consume(seen.len() as u64);
    }
}

/// Each list of bytes is written by one thread, while `read` runs. Every accepted byte must be read once.
fn check(capacity: usize, writers: &'static [&'static [u8]], read: fn(&Chunk, &mut Vec<u8>)) {
    loom::model(move || {
        let chunk = Chunk::new(capacity);
        let spawn = |bytes: &'static &[u8]| {
            let chunk = Arc::clone(&chunk);
            let mut window = None;
            thread::spawn(move || bytes.iter().filter_map(|&byte| chunk.append(byte, &mut window)).collect::<Vec<_>>())
        };
        let threads: Vec<_> = writers.iter().map(spawn).collect();
        let mut seen = Vec::new();
        read(&chunk, &mut seen);
        let accepted: Vec<_> = threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect();
        chunk.drain(&mut seen);
        seen.sort_unstable();
        assert!(!accepted.is_empty());
        assert_eq!(seen, accepted);
    });
}

#[test]
fn two_writers_never_share_a_byte() {
    check(2, &[&[1], &[2]], Chunk::drain);
    check(3, &[&[0, 3], &[4]], |_, _| ());
    check(2, &[&[1], &[5]], |_, _| ());
    check(2, &[&[1], &[2]], |chunk, seen| {
        while chunk.cursor.committed() == 0 {
            thread::yield_now();
        }
        chunk.drain(seen);
    });
}

#[test]
fn a_byte_is_overwritten_only_after_it_was_read() {
    for writers in LONE_WRITERS {
        check(1, writers, |chunk, seen| (0..2).for_each(|_| chunk.drain(seen)));
    }
}

#[test]
fn parking_never_hides_a_record() {
    for writers in LONE_WRITERS {
        check(2, writers, |chunk, seen| {
            for _ in 0..2 {
                chunk.drain(seen);
                chunk.cursor.park(seen.len() as u64, &chunk.active, 1);
            }
        });
    }
}
