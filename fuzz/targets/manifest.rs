//! Any bytes, with a right checksum, as a backup's manifest. A backup that has no logs must be refused without a panic.
#![no_main]

use xxhash_rust::xxh3::xxh3_64;

libfuzzer_sys::fuzz_target!(|content: &[u8]| {
    let dir = tempfile::tempdir().unwrap();
    let copy = [&xxh3_64(content).to_le_bytes()[..], content].concat();
    std::fs::write(dir.path().join("manifest"), copy.repeat(2)).unwrap();
    assert!(backtrail_store::open_backup(dir.path()).is_err());
});
