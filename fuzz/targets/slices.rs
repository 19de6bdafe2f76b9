//! Any bytes as a slice of rates. One that is read must add up, and survive being written again.
#![no_main]

use std::io::Cursor;

use backtrail_query::slices::Slice;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(mut slice) = Slice::read(Cursor::new(bytes), |_| true) {
        slice.add(&slice.clone());
        assert_eq!(Slice::read(Cursor::new(slice.encode()), |_| true).unwrap(), slice);
    }
});
