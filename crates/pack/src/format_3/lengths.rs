//! The lengths in a field's head.

/// Rewrites a head's lengths, each in as many bytes as it has now, for a field of another length.
#[inline]
pub fn set_lengths(head: &mut [u8], field_len: usize) -> Option<()> {
    let mut at = set_length(head, 1, field_len)?;
    if let Some(&key_len) = head.get(at + 1) {
        at = set_length(head, at + 3 + usize::from(key_len), field_len)?;
        if at + 1 < head.len() {
            set_length(head, at + 1, field_len)?;
        }
    }
    Some(())
}

/// Makes the length at `at` reach to the end of the field, and returns its own end.
#[inline(always)]
fn set_length(head: &mut [u8], at: usize, field_len: usize) -> Option<usize> {
    let end = at + 1 + usize::from(head.get(at)? >> 7);
    write_length(head.get_mut(at..end)?, field_len - end);
    Some(end)
}

/// Fills `room` with a varint, which an SDK may have padded.
#[inline(always)]
pub fn write_length(room: &mut [u8], mut len: usize) {
    let last = room.len() - 1;
    for (place, byte) in room.iter_mut().enumerate() {
        (*byte, len) = (len as u8 & 0x7f | u8::from(place < last) << 7, len >> 7);
    }
}
