//! Reading and writing more bytes than are wanted: a copy of a fixed length is two instructions, and any other a call.

/// The first `N` bytes, with zeros for those that are lacking.
#[inline(always)]
pub fn padded<const N: usize>(bytes: &[u8]) -> [u8; N] {
    #[cold]
    fn pad<const N: usize>(bytes: &[u8]) -> [u8; N] {
        std::array::from_fn(|place| bytes.get(place).copied().unwrap_or(0))
    }
    bytes.first_chunk().copied().unwrap_or_else(|| pad(bytes))
}

/// Appends the first `len` of `bytes`.
#[inline(always)]
pub fn push_cut<const N: usize>(out: &mut Vec<u8>, bytes: [u8; N], len: usize) {
    let end = out.len() + len;
    out.extend_from_slice(&bytes);
    out.truncate(end);
}

/// Appends the first `len` of `ample`, which are mostly few.
#[inline(always)]
pub fn push_short(out: &mut Vec<u8>, ample: &[u8], len: usize) {
    match ample.first_chunk::<32>() {
        Some(&ample) if len <= 32 => push_cut(out, ample, len),
        _ => out.extend_from_slice(&ample[..len]),
    }
}
