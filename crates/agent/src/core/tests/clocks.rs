//! Records that are older than their arrival shows.

use backtrail_model::record::flag;

use super::*;

const LEAD_MS: u64 = 1_000_000;

fn at(ms: u64, lead_ms: u64) -> Now {
    Now { ms, unix_us: (ms + lead_ms) * 1_000 }
}

fn begun(trace: u64, now: Now) -> Vec<u8> {
    let body = Body::Begin { start_unix_ns: now.unix_us * 1_000, parent_span: 0, trail: b"", operation: b"GET /" };
    record(trace, 1, flag::AUTOMATIC | flag::ENTRY, body)
}

fn new_pool(now: Now) -> Rig {
    Rig::open(Memory::anonymous(MIN_POOL_BYTES).unwrap(), now)
}

fn age_ms(rig: &mut Rig, trace: u64) -> u64 {
    rig.ask(0, trace, Class::Error);
    rig.pieces().pop().unwrap().age_ms
}

#[test]
fn a_clock_that_is_set_back_while_no_agent_runs_makes_no_request_seem_younger() {
    let (written, back) = (at(5_000, LEAD_MS), at(25_000, LEAD_MS - 12_000));
    let kept = Rig::open(new_pool(at(1_000, LEAD_MS)).agent.into_memory(), back);
    for (mut rig, clock_lead_ms) in [(kept, 0), (new_pool(back), LEAD_MS)] {
        rig.ingest(Batch { records: &begun(1, written), clock_lead_ms, ..Batch::new(PROCESS) });
        assert_eq!(age_ms(&mut rig, 1), 20_000);

        rig.now = at(28_000, LEAD_MS - 12_000);
        rig.ingest(Batch { records: &begun(2, at(27_900, LEAD_MS - 12_000)), clock_lead_ms, ..Batch::new(PROCESS) });
        assert_eq!(age_ms(&mut rig, 2), 100, "later records are dated as usual");
    }
}

#[test]
fn an_exporters_begin_from_before_the_pool_is_not_taken_for_a_hung_request() {
    let mut rig = new_pool(at(5_000, LEAD_MS));
    rig.now = at(5_500, LEAD_MS);
    let records = [begun(1, at(4_500, LEAD_MS)), begun(2, at(5_200, LEAD_MS))].concat();
    rig.ingest(Batch { records: &records, ..Batch::new(Feed::Exporter { delay_ms: 1_000 }) });
    rig.now = at(5_500 + HORIZON_MS / 2, LEAD_MS);
    rig.advance();
    assert_eq!([1, 2].map(|trace| rig.is_pinned(trace)), [false, true]);
}

#[test]
fn a_greeting_that_is_answered_late_is_sent_again_with_the_pools_present_age() {
    let mut rig = new_pool(at(1_000, LEAD_MS));
    rig.receive(0, ToAgent::Ping);
    rig.now.ms += 4_000;
    [0, 1, 1].into_iter().for_each(|link| rig.receive(link, ToAgent::Ping));
    let ages = rig.sent.iter().filter_map(|(link, message)| match message {
        ToCoordinator::Hello { pool_age_ms, .. } => Some((*link, *pool_age_ms)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(ages.filter(|(link, _)| *link < 2)), [(0, 0), (1, 0), (1, 4_000)]);
}
