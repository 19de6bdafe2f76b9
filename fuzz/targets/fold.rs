//! Any records must come back from a cold block of the pool, and any block must be safe to read.
#![no_main]

use backtrail_agent::{Folder, segments};
use backtrail_model::record::records;

libfuzzer_sys::fuzz_target!(|input: (u16, &[u8])| {
    let (len, bytes, mut out) = (usize::from(input.0), input.1, Vec::new());
    assert!(segments::unpack(bytes, len, 0..len, &mut out).is_none() || out.len() == len);

    let raw: Vec<u8> = records(bytes).flatten().flat_map(|(_, bytes)| bytes).copied().collect();
    let packed = segments::pack(&mut Folder::default(), &raw, &mut Vec::new()).to_vec();
    out.clear();
    assert!(packed.len() <= raw.len() + segments::OVERHEAD);
    assert!(segments::unpack(&packed, raw.len(), 0..raw.len(), &mut out).is_some() && out == raw);
});
