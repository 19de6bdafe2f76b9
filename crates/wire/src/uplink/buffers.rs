//! The buffers of pieces that have been sent, for the next ones. A new buffer's memory is seldom in the cache.

use backtrail_model::fetch::fetch;

const MOST_KEPT: usize = 256;
const USUAL_BYTES: usize = 1 << 10;
const LONGEST_KEPT: usize = 4 * USUAL_BYTES;

#[derive(Debug, Default)]
pub struct Buffers(Vec<Vec<u8>>);

impl Buffers {
    /// An empty buffer with room for so many bytes.
    #[inline]
    pub fn take(&mut self, bytes: usize) -> Vec<u8> {
        let mut buffer = self.0.pop().unwrap_or_default();
        buffer.reserve_exact(bytes.next_multiple_of(USUAL_BYTES));
        self.0.last_mut().and_then(|next| next.spare_capacity_mut().get(..USUAL_BYTES)).inspect(|&start| fetch(start));
        buffer
    }

    #[inline]
    pub(super) fn give_back(&mut self, mut buffer: Vec<u8>) {
        if self.0.len() < MOST_KEPT && (USUAL_BYTES..=LONGEST_KEPT).contains(&buffer.capacity()) {
            buffer.clear();
            self.0.push(buffer);
        }
    }
}
