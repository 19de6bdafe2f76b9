//! Giving each End in a spool the [length](lasted) that its plug-in does not write. A visit had ended by the time that its End was
//! read, which is far closer than the pool's date for it.

use std::collections::BTreeMap;

use backtrail_model::TraceId;
use backtrail_model::record::{Body, HEADER_LEN, Header, Record, lasted};

/// More starts than this are mostly of visits whose Ends were lost. An End with no length is only dated later.
const MOST_STARTS: usize = 1 << 16;

#[derive(Default)]
pub struct Lengths {
    starts_ms: BTreeMap<(TraceId, u64), u32>,
}

impl Lengths {
    /// `now_ms` is by the boot clock, and from after the records were read.
    pub fn add_to(&mut self, mut records: &mut [u8], now_ms: u64) {
        if self.starts_ms.len() > MOST_STARTS {
            self.starts_ms.clear();
        }
        while let Ok((Record { header, body }, len)) = Record::parse(records) {
            let visit = (header.trace, header.visit);
            if let Body::Begin { start_boot_ms: start_ms @ 1.., .. } = body {
                self.starts_ms.insert(visit, start_ms);
            } else if let Body::End { .. } = body
                && let Some(start_ms) = self.starts_ms.remove(&visit)
            {
                // A plug-in's reading of the boot clock may be slightly ahead.
                let lasted_ms = ((now_ms as u32).wrapping_sub(start_ms) as i32).max(0) as u64;
                let bytes =
                    Header { flags: header.flags | lasted::to_flags(lasted_ms), ..header }.to_bytes(records[3], len);
                records[..HEADER_LEN].copy_from_slice(&bytes);
            }
            records = &mut records[len..];
        }
    }
}
