//! Any bytes as a page of a part's term index. A lookup must end without a panic.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: (u64, &[u8])| {
    backtrail_archive::holders(input.1, input.0);
});
