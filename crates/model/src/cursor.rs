//! Writing short pieces into a buffer that is already long enough.
//!
//! Most pieces are a few bytes. A copy of a fixed length is two instructions where one of any length is a call, so
//! the cursor copies [`SLACK`] bytes where it can, and the next piece overwrites the excess.

pub const SLACK: usize = 32;

/// Each write returns `None` if it does not fit.
pub struct Cursor<'a> {
    room: &'a mut [u8],
    len: usize,
}

impl<'a> Cursor<'a> {
    #[inline(always)]
    pub fn new(room: &'a mut [u8]) -> Self {
        Self { room, len: 0 }
    }

    #[inline(always)]
    #[allow(clippy::len_without_is_empty)]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub fn put<const N: usize>(&mut self, bytes: [u8; N]) -> Option<()> {
        *self.room.get_mut(self.len..)?.first_chunk_mut()? = bytes;
        self.len += N;
        Some(())
    }

    /// Writes all `N` bytes, and keeps the first `len`.
    #[inline(always)]
    pub fn put_cut<const N: usize>(&mut self, bytes: [u8; N], len: usize) -> Option<()> {
        self.put(bytes)?;
        self.len -= N.saturating_sub(len);
        Some(())
    }

    /// Writes the first `len` of `bytes`.
    #[inline(always)]
    pub fn put_start(&mut self, bytes: &[u8], len: usize) -> Option<()> {
        let room = self.room.get_mut(self.len..)?;
        match (len, bytes.first_chunk::<SLACK>(), room.first_chunk_mut()) {
            (..=SLACK, Some(ample), Some(room)) => *room = *ample,
            _ => room.get_mut(..len)?.copy_from_slice(bytes.get(..len)?),
        }
        self.len += len;
        Some(())
    }

    /// Writes the first `len` of `bytes`, and takes them off it.
    #[inline(always)]
    pub fn take(&mut self, bytes: &mut &[u8], len: usize) -> Option<()> {
        self.put_start(bytes, len)?;
        bytes.split_off(..len).map(drop)
    }

    /// Writes again the `len` bytes that begin `distance` back.
    #[inline(always)]
    pub fn put_earlier(&mut self, distance: usize, len: usize) -> Option<()> {
        let (written, room) = self.room.split_at_mut_checked(self.len)?;
        Cursor::new(room).put_start(written.get(self.len.checked_sub(distance)?..)?, len)?;
        self.len += len;
        Some(())
    }

    #[inline(always)]
    pub fn put_varint(&mut self, mut value: usize) -> Option<()> {
        while value >= 0x80 {
            self.put([value as u8 | 0x80])?;
            value >>= 7;
        }
        self.put([value as u8])
    }

    /// What is still free. [`Cursor::advance`] keeps the start of it.
    #[inline(always)]
    pub fn room(&mut self) -> &mut [u8] {
        self.room.get_mut(self.len..).unwrap_or_default()
    }

    #[inline(always)]
    pub fn advance(&mut self, len: usize) {
        self.len += len;
    }

    /// What has been written from `start` on.
    #[inline(always)]
    pub fn written_from(&mut self, start: usize) -> Option<&mut [u8]> {
        self.room.get_mut(start..self.len)
    }

    /// Sets bits of a byte that was written before.
    #[inline(always)]
    pub fn amend(&mut self, place: usize, bits: u8) {
        self.room[place] |= bits;
    }
}
