//! Writing plain data.

use serde::Serialize;

/// Appends a value as postcard. Postcard's own writers call `memcpy` for each byte of an ID.
pub fn append<T: Serialize>(value: &T, out: &mut Vec<u8>) {
    struct Appender<'a>(&'a mut Vec<u8>);

    impl postcard::ser_flavors::Flavor for Appender<'_> {
        type Output = ();

        #[inline(always)]
        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.0.push(byte);
            Ok(())
        }

        #[inline(always)]
        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            match bytes.len() {
                ..=10 => bytes.iter().for_each(|&byte| self.0.push(byte)),
                _ => self.0.extend_from_slice(bytes),
            }
            Ok(())
        }

        fn finalize(self) -> postcard::Result<()> {
            Ok(())
        }
    }

    postcard::serialize_with_flavor(value, Appender(out)).expect("the value is plain data and a Vec never fills");
}

/// Writes postcard field by field, for the few types that a trace has dozens of. Serde goes a byte at a time.
pub struct Writer<'a>(pub &'a mut Vec<u8>);

impl Writer<'_> {
    /// An integer wider than a byte, a length, or the place of a variant.
    #[inline(always)]
    pub fn number(&mut self, number: impl Into<u64>) -> &mut Self {
        let mut number = number.into();
        if number < 0x80 {
            return self.bytes([number as u8]);
        }
        if number >> 56 != 0 {
            self.bytes((spread(number) | MORE).to_le_bytes());
            number >>= 56;
        }
        let digits = spread(number);
        let unused = digits.leading_zeros() / 8;
        self.bytes((digits | MORE >> 8 >> (8 * unused)).to_le_bytes());
        self.0.truncate(self.0.len() - unused as usize);
        self
    }

    #[inline(always)]
    pub fn bytes<const N: usize>(&mut self, bytes: [u8; N]) -> &mut Self {
        self.0.extend_from_slice(&bytes);
        self
    }

    #[inline(always)]
    pub fn flag(&mut self, flag: bool) -> &mut Self {
        self.bytes([flag.into()])
    }

    #[inline(always)]
    pub fn option<T>(&mut self, option: Option<T>, write: impl FnOnce(&mut Self, T) -> &mut Self) -> &mut Self {
        match option {
            Some(value) => write(self.flag(true), value),
            None => self.flag(false),
        }
    }

    /// Through serde, for what is rare.
    pub fn any(&mut self, value: &impl Serialize) -> &mut Self {
        append(value, self.0);
        self
    }
}

/// In each byte of a varint, the bit that says that another follows.
const MORE: u64 = 0x8080_8080_8080_8080;

/// The low 56 bits, seven to a byte.
#[inline(always)]
fn spread(bits: u64) -> u64 {
    let bits = bits & 0x0fff_ffff | (bits & 0x00ff_ffff_f000_0000) << 4;
    let bits = bits & 0x0000_3fff_0000_3fff | (bits & 0x0fff_c000_0fff_c000) << 2;
    bits & 0x007f_007f_007f_007f | (bits & 0x3f80_3f80_3f80_3f80) << 1
}

#[test]
fn numbers_of_every_width_are_written_as_postcard_writes_them() {
    for number in (0..64).flat_map(|shift| [1 << shift, u64::MAX >> shift, 0x9e37_79b9_7f4a_7c15 >> shift, 0]) {
        let mut written = vec![7];
        Writer(&mut written).number(number);
        assert_eq!(written, postcard::to_stdvec(&(7u8, number)).unwrap(), "{number:#x}");
    }
}
