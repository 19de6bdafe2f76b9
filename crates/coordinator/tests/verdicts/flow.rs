//! How fast a large piece may flow.

use backtrail_model::Class;
use backtrail_model::record::{Body, Header, LOOSE_VISIT, Record};

use crate::rig::{Rig, TRACE, Via};

#[test]
fn a_lone_large_piece_has_nearly_the_whole_window_ahead_of_it_at_all_times() {
    let (mut rig, mut record, mut sent) = (Rig::new(8), Vec::new(), 0);
    let header = Header { trace: TRACE, visit: LOOSE_VISIT, source: 0, flags: 0 };
    Record { header, body: Body::Span(&[0; 256 << 10]) }.append_to(&mut record);
    rig.pair(Via::Direct);
    rig.hosts[1].has_more = true;
    rig.fire(0, Class::Error);
    rig.run(200);
    for _ in 0..40 {
        rig.append(1, &record);
        sent += record.len() as u64;
        rig.run(50);
        assert!((7 << 20..9 << 20).contains(&(rig.hosts[1].allowed - sent)), "after {sent} bytes");
    }
}
