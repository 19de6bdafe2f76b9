//! Writing plain data.

use serde::Serialize;

/// Appends a value as postcard. Postcard's own writers call `memcpy` for each byte of an ID.
pub fn append<T: Serialize>(value: &T, out: &mut Vec<u8>) {
    try_append(value, out).expect("the version in scope has each of the value's variants");
}

/// As [`append`], but fails part of the way if the value holds a variant of a later [version](crate::version).
pub fn try_append<T: Serialize>(value: &T, out: &mut Vec<u8>) -> postcard::Result<()> {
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

    postcard::serialize_with_flavor(value, Appender(out))
}
