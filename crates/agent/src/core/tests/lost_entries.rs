//! The requests in flight at an entry whose host is lost: what the entry reports, and what other hosts fire.

use std::collections::BTreeSet;

use backtrail_model::Fingerprint;
use backtrail_model::proto::{Value, write_field};
use backtrail_model::record::{LOOSE_VISIT, flag};
use backtrail_model::trail::{TrailKey, call_number, mark_trace_id};
use backtrail_wire::in_flight::{FoundEntry, LostEntries, LostEntry, MOST_OPEN};

use super::super::visits::AUTOMATIC_ENTRY;
use super::*;

mod witnesses;

const ENTRY: u64 = 11;
const MIDDLE: u64 = 12;
const OTHER: u64 = 13;
const ALL_LINKS: [usize; LINKS] = [0, 1, 2];
/// The lost hosts booted this long before the callee, so the time in their numbers soon begins another lap.
const AHEAD_MS: u64 = 2_000_400;

fn crumb(host: u64) -> Crumb {
    Crumb::new(HostId(host), Epoch(host << 8))
}

/// A whole visit whose trail names these hosts: its caller, and then its entry.
fn visit_as(flags: u8, trace: u64, hosts: &[u64]) -> Vec<u8> {
    visit_at(flags, trace, &Vec::from_iter(hosts.iter().copied().map(crumb)), 0)
}

fn visit_at(flags: u8, trace: u64, pools: &[Crumb], start_boot_ms: u32) -> Vec<u8> {
    numbered_visit(flags, trace, pools, start_boot_ms, 1)
}

/// A visit whose call has the time of its sending, as those of the other helpers do not.
fn sent_at(sent_ms: u64, trace: u64, hosts: &[u64]) -> Vec<u8> {
    let pools = Vec::from_iter(hosts.iter().copied().map(crumb));
    numbered_visit(flag::AUTOMATIC, trace, &pools, 0, call_number(1, (sent_ms + AHEAD_MS) / 1_000))
}

fn numbered_visit(flags: u8, trace: u64, pools: &[Crumb], start_boot_ms: u32, number: u32) -> Vec<u8> {
    let mut trail = format!("10000000000000001{number:x}.").into_bytes();
    pools.iter().for_each(|pool| trail.extend(pool.to_text()));
    let body = Body::Begin { start_unix_ns: 0, parent_span: 1, start_boot_ms, trail: &trail, operation: b"" };
    [record(trace, 1, flags, body), end(trace, 1)].concat()
}

fn visit(trace: u64, hosts: &[u64]) -> Vec<u8> {
    visit_as(flag::AUTOMATIC, trace, hosts)
}

/// These coordinators report that the host was last heard at `heard_ms`, with these traces listed as open.
fn report(rig: &mut Rig, links: &[usize], host: u64, heard_ms: u64, listed: &[u64]) {
    report_with(rig, links, lost_entry(rig, host, heard_ms, listed));
}

fn lost_entry(rig: &Rig, host: u64, heard_ms: u64, listed: &[u64]) -> LostEntry {
    let mut open = Vec::new();
    listed.iter().for_each(|&trace| KEY.fingerprint(id(trace)).append_to(&mut open));
    let (silent_ms, open) = ((rig.now.ms - heard_ms) as u32, open.into());
    let (name, clock_ms) = (format!("host-{host}").into(), Some(rig.now.ms + AHEAD_MS));
    LostEntry {
        crumb: crumb(host),
        silent_ms,
        unlisted_ms: silent_ms + 300,
        open,
        omitted_ms: 0,
        has_consumers: false,
        name,
        clock_ms,
    }
}

fn report_with(rig: &mut Rig, links: &[usize], entry: LostEntry) {
    let lost = LostEntries { at_ms: rig.now.ms, entries: [entry].into(), found: [].into() };
    links.iter().for_each(|&link| rig.receive(link, ToAgent::LostEntries(lost.clone())));
}

/// The traces for which `entry_lost` is offered within the next 1.1 s, each with the host that it names.
fn named_soon(rig: &mut Rig) -> BTreeSet<(u64, String)> {
    rig.wait(1_100);
    let mut traces = BTreeSet::new();
    for (_, offer) in rig.offers() {
        let OfferReason::Fired { trigger, cause, .. } = &offer.reason else { continue };
        if cause.rule == "entry_lost" {
            assert!(cause.is_undecided && trigger.class == Class::Error && offer.waited_ms >= 4_000, "{offer:?}");
            traces.insert((u128::from_be_bytes(offer.trace.0) as u64, cause.silent_host.to_string()));
        }
    }
    traces
}

fn fired_soon(rig: &mut Rig) -> Vec<u64> {
    named_soon(rig).into_iter().map(|(trace, _)| trace).collect()
}

fn priorities(rig: &mut Rig) -> [u64; 2] {
    [Class::Error, Class::Slow].map(|class| rig.counts(class).fired)
}

/// Returns when the entry was last heard, 4 s ago. Traces 1 and 2 came long before that, and the `recent` ones just after.
fn lose_entry(rig: &mut Rig, recent: &[Vec<u8>]) -> u64 {
    rig.record(&[visit(1, &[ENTRY]), visit(2, &[ENTRY])]);
    rig.wait(20_000);
    rig.record(&[visit(3, &[ENTRY])]);
    rig.wait(1_500);
    let heard_ms = rig.now.ms;
    rig.wait(100);
    rig.record(recent);
    rig.wait(3_900);
    heard_ms
}

#[test]
fn a_lost_entrys_listed_and_recent_requests_fire_once_and_its_finished_ones_do_not() {
    for restarts in [false, true] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY]), visit(5, &[OTHER])]);
        rig = if restarts { rig.restart() } else { rig };
        report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[2, 99]);
        assert_eq!(fired_soon(&mut rig), [2, 4]);
        rig = rig.restart();
        report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[2, 99]);
        rig.wait(2_000);
        assert_eq!(rig.counts(Class::Error).fired, 2);
    }
}

#[test]
fn a_message_an_inner_hosts_loss_or_a_visit_with_no_automatic_triggers_fires_nothing() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let recent = [visit_as(AUTOMATIC_ENTRY, 4, &[ENTRY]), visit(5, &[ENTRY, OTHER]), visit_as(0, 6, &[ENTRY])];
    let heard_ms = lose_entry(&mut rig, &recent);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
    assert_eq!(fired_soon(&mut rig), [0; 0]);
}

#[test]
fn a_deeper_visit_fires_only_if_its_caller_was_lost_too() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let heard_ms = lose_entry(&mut rig, &[visit(4, &[MIDDLE, ENTRY]), visit(5, &[OTHER, ENTRY])]);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[5]);
    rig.wait(500);
    report(&mut rig, &ALL_LINKS, MIDDLE, heard_ms + 500, &[]);
    assert_eq!(fired_soon(&mut rig), [4]);
}

#[test]
fn a_host_that_goes_on_calling_was_only_cut_off_and_its_later_death_still_fires() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY])]);
    rig.record(&[visit(5, &[ENTRY])]);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[2]);
    assert_eq!(fired_soon(&mut rig), [0; 0]);
    let heard_ms = lose_entry(&mut rig, &[visit(6, &[ENTRY])]);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
    assert_eq!(fired_soon(&mut rig), [6]);
}

/// The entry sent its second call before it died, and that call waited 3 s to be accepted.
#[test]
fn a_lost_entrys_requests_fire_on_a_callee_with_a_backlog() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[visit(1, &[ENTRY])]);
    rig.wait(1_500);
    let heard_ms = rig.now.ms;
    rig.wait(3_000);
    rig.record(&[visit(2, &[ENTRY])]);
    rig.wait(1_000);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[1]);
    rig.wait(25_000);
    assert_eq!(fired_soon(&mut rig), [1, 2]);
}

#[test]
fn calls_that_leave_a_backlog_after_the_loss_is_known_fire_too() {
    for restarts in [false, true] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        let heard_ms = lose_entry(&mut rig, &[]);
        report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
        rig.wait(15_000);
        rig.record(&[visit(4, &[ENTRY]), visit(5, &[OTHER, ENTRY]), visit(6, &[ENTRY, OTHER])]);
        if restarts {
            rig = rig.restart();
            report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
        }
        rig.wait(10_000);
        assert_eq!(fired_soon(&mut rig), [4]);
    }
}

#[test]
fn a_silent_host_that_keeps_calling_fires_nothing() {
    for pause_ms in [500, 3_000, 9_000] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY])]);
        report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[2]);
        for trace in 5..5 + 70_000 / pause_ms {
            rig.record(&[visit(trace, &[ENTRY])]);
            rig.wait(pause_ms);
        }
        assert_eq!(rig.counts(Class::Error).fired, 0);
    }
}

#[test]
fn a_host_that_is_heard_again_fires_nothing_unless_that_was_an_old_checkpoint() {
    for (silent_ms, fired) in [(0, &[][..]), (13_000, &[2, 4, 5])] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY])]);
        rig.record(&[visit(5, &[ENTRY])]);
        report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[2]);
        rig.wait(10_000);
        let found = [FoundEntry { crumb: crumb(ENTRY), silent_ms, has_stopped: false }].into();
        rig.receive(0, ToAgent::LostEntries(LostEntries { at_ms: rig.now.ms, found, ..LostEntries::default() }));
        rig.wait(15_000);
        assert_eq!(fired_soon(&mut rig), fired);
    }
}

#[test]
fn a_loss_in_doubt_does_not_delay_another() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let heard_ms = lose_entry(&mut rig, &[visit(4, &[OTHER])]);
    rig.record(&[visit(5, &[ENTRY])]);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
    assert_eq!(fired_soon(&mut rig), [0; 0]);
    report(&mut rig, &ALL_LINKS, OTHER, heard_ms, &[]);
    assert_eq!(fired_soon(&mut rig), [4]);
}

#[test]
fn a_loss_needs_most_of_the_coordinators_that_could_have_heard_the_host() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY])]);
    report(&mut rig, &[0], ENTRY, heard_ms, &[]);
    assert_eq!(fired_soon(&mut rig), [0; 0]);
    rig.agent.link_down(rig.now, 1);
    assert_eq!(fired_soon(&mut rig), [0; 0]);
    rig.agent.link_up(rig.now, 2);
    assert_eq!(fired_soon(&mut rig), [4]);
}

#[test]
fn the_newest_of_the_coordinators_checkpoints_decides() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY])]);
    report(&mut rig, &[0, 1], ENTRY, heard_ms - 1_500, &[1]);
    rig.wait(700);
    report(&mut rig, &[2], ENTRY, heard_ms, &[2]);
    assert_eq!(fired_soon(&mut rig), [2, 4]);
}

#[test]
fn a_checkpoint_lists_the_changes_among_entries_that_have_been_open_for_a_while() {
    let toggled = |rig: &mut Rig, link: usize| {
        rig.wait(200);
        rig.advance();
        rig.agent.add_checkpoint(link);
        let Some(ToCoordinator::Checkpoint(Some(checkpoint))) = rig.agent.output(link).pop() else { return None };
        Some(BTreeSet::from_iter(Fingerprint::read_all(&checkpoint.toggled)))
    };
    let of = |traces: &[u64]| Some(traces.iter().map(|&trace| KEY.fingerprint(id(trace))).collect());
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[1, 2, 3].map(|trace| begin(trace, 1, AUTOMATIC_ENTRY)));
    rig.record(&[end(3, 1), begin(4, 1, flag::AUTOMATIC), begin(5, 1, flag::ENTRY)]);
    assert_eq!(toggled(&mut rig, 0), of(&[1, 2]));
    rig.record(&[end(1, 1)]);
    assert_eq!([toggled(&mut rig, 0), toggled(&mut rig, 0), toggled(&mut rig, 1)], [of(&[1]), of(&[]), of(&[2])]);
    rig.agent.link_up(rig.now, 0);
    assert_eq!(toggled(&mut rig, 0), of(&[2]));
    rig.agent.stop_checkpoints();
    assert!(rig.agent.output(0).contains(&ToCoordinator::Checkpoint(None)));
    assert_eq!(toggled(&mut rig, 0), None);
}

#[test]
fn a_request_that_a_manual_trigger_has_kept_still_fires_when_its_entry_is_lost() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY]), visit(5, &[ENTRY])]);
    rig.store(4, Class::Manual, None);
    rig.ask(0, 5, Class::Manual);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
    assert_eq!(fired_soon(&mut rig), [4, 5]);
}

/// How many requests a link's first checkpoint lists, and how old the omitted ones may be.
fn listed(rig: &mut Rig) -> (usize, u32) {
    rig.wait(200);
    rig.advance();
    rig.agent.add_checkpoint(0);
    let Some(ToCoordinator::Checkpoint(Some(checkpoint))) = rig.agent.output(0).pop() else { panic!("none is sent") };
    (checkpoint.toggled.len() / Fingerprint::BYTES, checkpoint.omitted_ms)
}

#[test]
fn a_checkpoint_lists_the_requests_that_were_open_when_their_ring_overflowed() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[1, 2].map(|trace| begin(trace, 1, AUTOMATIC_ENTRY)));
    rig.ingest(Batch { dropped_records: 1, ..Batch::new(PROCESS) });
    rig.record(&[end(2, 1)]);
    assert_eq!(listed(&mut rig), (1, 0));
}

#[test]
fn every_request_in_flight_at_a_crowded_entry_is_listed_or_younger_than_the_omitted_age() {
    let mut rig = Rig::new(16 << 20);
    for traces in [1..4_000, 4_000..4_500, 4_500..5_000] {
        rig.record(&Vec::from_iter(traces.map(|trace| begin(trace, 1, AUTOMATIC_ENTRY))));
        rig.wait(1_000);
    }
    assert_eq!(listed(&mut rig), (MOST_OPEN, 2_300));
}

#[test]
fn requests_that_a_lost_entrys_list_may_omit_fire() {
    for restarts in [false, true] {
        let mut rig = Rig::new(16 << 20);
        rig.record(&[visit(1, &[ENTRY]), visit(2, &[ENTRY])]);
        rig.wait(1_000);
        rig.record(&Vec::from_iter((3..1_003).map(|trace| visit(trace, &[ENTRY]))));
        rig.wait(20_000);
        rig = if restarts { rig.restart() } else { rig };
        let entry = lost_entry(&rig, ENTRY, rig.now.ms - 4_000, &[2, 3]);
        report_with(&mut rig, &ALL_LINKS, LostEntry { omitted_ms: 20_500, ..entry });
        rig.wait(1_100);
        assert_eq!((priorities(&mut rig), rig.is_pinned(1), rig.is_pinned(2)), ([1_001, 0], false, true));
    }
}

#[test]
fn a_lost_entrys_request_fires_though_its_call_waited_25_seconds() {
    for waited_ms in [25_000, 40_000, 59_000] {
        for listed in [&[4][..], &[]] {
            let mut rig = Rig::new(MIN_POOL_BYTES);
            let heard_ms = lose_entry(&mut rig, &[]);
            report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, listed);
            rig.wait(waited_ms - 4_000);
            rig.record(&[visit(4, &[ENTRY]), visit(5, &[ENTRY])]);
            rig.wait(10_100);
            assert_eq!(priorities(&mut rig), [2, 0]);
            assert!(rig.is_pinned(4) && rig.is_pinned(5));
        }
    }
}

fn report_found(rig: &mut Rig) {
    let found = [FoundEntry { crumb: crumb(ENTRY), silent_ms: 0, has_stopped: false }].into();
    rig.receive(0, ToAgent::LostEntries(LostEntries { at_ms: rig.now.ms, found, ..LostEntries::default() }));
}

#[test]
fn a_silent_hosts_late_batch_of_a_few_seconds_fires_unless_the_host_is_heard_again() {
    for (is_heard, fired) in [(false, 30), (true, 0)] {
        let mut rig = Rig::new(1 << 20);
        let heard_ms = lose_entry(&mut rig, &[]);
        report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
        rig.wait(21_000);
        for trace in 4..34 {
            rig.record(&[visit(trace, &[ENTRY])]);
            rig.wait(100);
        }
        rig.wait(9_000);
        if is_heard {
            report_found(&mut rig);
        }
        rig.wait(60_000);
        assert_eq!(priorities(&mut rig), [fired, 0]);
    }
}

/// The callee takes 31 calls, one a second, and `sent_ms` says when each was sent, given the loss and the time.
fn after_31_calls(listed: std::ops::Range<u64>, trail: &[u64], sent_ms: impl Fn(u64, u64) -> u64) -> Rig {
    let mut rig = Rig::new(1 << 20);
    let heard_ms = lose_entry(&mut rig, &[]);
    let entry = lost_entry(&rig, ENTRY, heard_ms, &Vec::from_iter(listed));
    report_with(&mut rig, &ALL_LINKS, LostEntry { has_consumers: trail.len() > 1, ..entry });
    for trace in 4..35 {
        rig.record(&[sent_at(sent_ms(heard_ms, rig.now.ms), trace, trail)]);
        rig.wait(1_000);
    }
    rig
}

#[test]
fn a_steady_backlog_fires_at_once_for_the_requests_that_had_not_ended() {
    for trail in [&[ENTRY][..], &[ENTRY, OTHER]] {
        let young = after_31_calls(0..0, trail, |heard_ms, _| heard_ms);
        let old = after_31_calls(4..33, trail, |heard_ms, _| heard_ms - 5_000);
        assert_eq!([young, old].map(|mut rig| priorities(&mut rig)), [[31, 0], [29, 0]]);
    }
}

/// It may have died then, and the whole seconds in the numbers add one call to those of its last 2 s.
#[test]
fn a_silent_host_that_serves_on_and_then_falls_idle_fires_only_its_last_calls_and_none_if_it_is_heard_again() {
    for (is_heard, fired) in [(false, &[33, 34][..]), (true, &[])] {
        let mut rig = after_31_calls(0..0, &[ENTRY], |_, now_ms| now_ms);
        if is_heard {
            report_found(&mut rig);
        }
        rig.wait(60_000);
        assert_eq!(Vec::from_iter(fired_soon(&mut rig).into_iter().filter(|&trace| trace != 32)), fired);
    }
}

#[test]
fn a_silent_host_that_serves_on_and_moves_to_a_new_pool_fires_only_the_old_pools_last_calls() {
    let mut rig = after_31_calls(0..0, &[ENTRY], |_, now_ms| now_ms);
    for trace in 35..90 {
        rig.record(&[visit_at(flag::AUTOMATIC, trace, &[Crumb::new(HostId(ENTRY), Epoch(u64::MAX))], 0)]);
        rig.wait(1_000);
    }
    assert_eq!(Vec::from_iter(fired_soon(&mut rig).into_iter().filter(|&trace| trace != 32)), [33, 34]);
}

/// A machine that runs out of memory may starve its agent first. No list shows which of the later requests were open at its death.
#[test]
fn a_death_that_follows_a_brief_silence_fires_for_every_call_of_that_silence() {
    let mut rig = Rig::new(1 << 20);
    let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY])]);
    rig.record(&[sent_at(rig.now.ms, 5, &[ENTRY])]);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[2]);
    for trace in 6..20 {
        rig.wait(1_000);
        rig.record(&[sent_at(rig.now.ms, trace, &[ENTRY])]);
    }
    rig.wait(11_000);
    assert_eq!(fired_soon(&mut rig), Vec::from_iter([2].into_iter().chain(4..20)));
}

#[test]
fn one_silent_hosts_requests_do_not_use_up_the_priority_of_anothers() {
    let mut rig = Rig::new(16 << 20);
    let heard_ms = lose_entry(&mut rig, &Vec::from_iter((4..2_000).map(|trace| visit(trace, &[ENTRY]))));
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
    rig.wait(1_100);
    assert_eq!(priorities(&mut rig), [1_024, 972]);
    let heard_ms = lose_entry(&mut rig, &Vec::from_iter((2_000..2_100).map(|trace| visit(trace, &[OTHER]))));
    report(&mut rig, &ALL_LINKS, OTHER, heard_ms, &[]);
    rig.wait(1_100);
    assert_eq!(priorities(&mut rig), [1_124, 972]);
}

#[test]
fn a_death_that_follows_a_long_silence_fires_for_the_listed_requests_and_the_last_calls() {
    let mut rig = Rig::new(1 << 20);
    let heard_ms = lose_entry(&mut rig, &[]);
    rig.record(&[sent_at(rig.now.ms, 4, &[ENTRY])]);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[2]);
    for trace in 5..60 {
        rig.wait(5_000);
        rig.record(&[sent_at(rig.now.ms, trace, &[ENTRY])]);
    }
    rig.wait(9_000);
    assert_eq!(priorities(&mut rig), [0, 0]);
    assert_eq!(fired_soon(&mut rig), [2, 59]);
}

/// How many triggers fire for a silent host's unlisted requests, if so many calls come in each second from 4 s after its loss.
fn fired_for_young(each_second: u64, seconds: u64, is_timed: bool) -> [u64; 2] {
    let mut rig = Rig::new(16 << 20);
    let heard_ms = lose_entry(&mut rig, &[]);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
    let call = |trace| if is_timed { sent_at(heard_ms + 900, trace, &[ENTRY]) } else { visit(trace, &[ENTRY]) };
    for second in 0..seconds {
        rig.record(&Vec::from_iter((0..each_second).map(|place| call(4 + second * each_second + place))));
        rig.wait(1_000);
    }
    rig.wait(15_000);
    priorities(&mut rig)
}

#[test]
fn a_dead_entrys_requests_fire_though_their_backlog_lasts_over_a_minute() {
    for is_timed in [false, true] {
        assert_eq!([31, 60, 900].map(|seconds| fired_for_young(1, seconds, is_timed)), [[31, 0], [60, 0], [900, 0]]);
    }
}

#[test]
fn any_number_of_timed_calls_fire_and_of_untimed_ones_as_many_as_a_backlog_holds() {
    let [timed, untimed] = [true, false].map(|is_timed| fired_for_young(200, 31, is_timed));
    assert_eq!([timed.iter().sum::<u64>(), untimed.iter().sum()], [6_200, 4_096]);
}

#[test]
fn listed_requests_are_the_first_to_get_an_errors_priority() {
    let mut rig = Rig::new(16 << 20);
    let heard_ms = lose_entry(&mut rig, &Vec::from_iter((4..2_000).map(|trace| visit(trace, &[ENTRY]))));
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[1_999]);
    rig.wait(1_100);
    let rank = rig.agent.pins.get(KEY.hash(id(1_999))).map(|pin| pin.rank);
    assert_eq!((rank, priorities(&mut rig)), (Some(backtrail_model::Rank::Error), [1_024, 972]));
}

/// A coordinator that has restarted does not know of the loss, and so never says that the pool is back.
#[test]
fn a_rare_call_a_minute_after_a_loss_fires_only_while_some_coordinator_would_have_retracted_it() {
    for (relinks, fired) in [(false, 1), (true, 0)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        let heard_ms = lose_entry(&mut rig, &[]);
        report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
        rig.wait(60_000);
        ALL_LINKS.into_iter().filter(|_| relinks).for_each(|link| rig.agent.link_up(rig.now, link));
        rig.record(&[sent_at(rig.now.ms, 4, &[ENTRY])]);
        rig.wait(60_000);
        assert_eq!(priorities(&mut rig), [fired, 0]);
    }
}

#[test]
fn a_checkpoint_disowns_the_numbers_of_a_process_with_another_boot_clock() {
    for (ahead_s, expected) in [(0, true), (100, false), (2_000, false)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        let number = call_number(1, rig.now.ms / 1_000 + ahead_s);
        rig.record(&[record(1, 1, 0, Body::Call { span: 1, number, dialled: b"", service: b"" })]);
        rig.agent.add_checkpoint(0);
        let sent = rig.agent.output(0).pop();
        assert!(matches!(sent, Some(ToCoordinator::Checkpoint(Some(it))) if it.has_true_numbers == expected));
    }
}

#[test]
fn a_lost_consumers_young_jobs_fire_though_their_calls_name_the_senders_entry() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[visit(9, &[MIDDLE, OTHER])]);
    let heard_ms = lose_entry(&mut rig, &[visit(4, &[MIDDLE, OTHER]), visit(5, &[MIDDLE]), visit(6, &[ENTRY, OTHER])]);
    let entry = LostEntry { has_consumers: true, ..lost_entry(&rig, MIDDLE, heard_ms, &[]) };
    report_with(&mut rig, &ALL_LINKS, entry);
    assert_eq!(named_soon(&mut rig), [4, 5].map(|trace| (trace, format!("host-{MIDDLE}"))).into());
    rig.record(&[visit(7, &[MIDDLE, OTHER])]);
    rig.wait(30_000);
    assert_eq!((rig.counts(Class::Error).fired, rig.is_pinned(7)), (3, true));
}

#[test]
fn a_checkpoint_tells_of_consumers_once_an_entry_has_come_with_a_trail() {
    for (record, expected) in [
        (begin(1, 1, AUTOMATIC_ENTRY), false),
        (visit(1, &[OTHER]), false),
        (visit_as(AUTOMATIC_ENTRY, 1, &[OTHER]), true),
    ] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        rig.record(&[record]);
        rig.agent.add_checkpoint(0);
        let sent = rig.agent.output(0).pop();
        assert!(matches!(sent, Some(ToCoordinator::Checkpoint(Some(it))) if it.has_consumers == expected));
    }
}

#[test]
fn dead_coordinators_have_no_vote_though_nothing_else_is_expected_of_them() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY])]);
    rig.paused = [false, true, true];
    report(&mut rig, &[0], ENTRY, heard_ms, &[]);
    rig.wait(600);
    assert_eq!(fired_soon(&mut rig), [4]);
}

fn report_blind(rig: &mut Rig, links: &[usize]) {
    let entry = LostEntry {
        unlisted_ms: 0,
        omitted_ms: 40_000,
        clock_ms: None,
        ..lost_entry(rig, ENTRY, rig.now.ms - 1_000, &[])
    };
    report_with(rig, links, entry);
}

#[test]
fn a_blind_report_fires_every_recent_request_unless_this_agent_is_new_too() {
    for (restarts, fired) in [(false, 5), (true, 0)] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        lose_entry(&mut rig, &[visit(4, &[ENTRY]), visit(5, &[ENTRY, OTHER])]);
        rig = if restarts { rig.restart() } else { rig };
        report_blind(&mut rig, &ALL_LINKS);
        assert_eq!((fired_soon(&mut rig).len() as u64, priorities(&mut rig)), (fired, [fired, 0]));
    }
}

#[test]
fn a_blind_report_is_only_a_vote_beside_one_that_has_the_checkpoint() {
    for is_first in [false, true] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY])]);
        report_blind(&mut rig, &[1][..usize::from(is_first)]);
        report(&mut rig, &[0], ENTRY, heard_ms, &[2]);
        report_blind(&mut rig, &[1][usize::from(is_first)..]);
        assert_eq!(fired_soon(&mut rig), [2, 4]);
        report_blind(&mut rig, &ALL_LINKS);
        rig.wait(5_000);
        assert_eq!(priorities(&mut rig), [2, 0]);
    }
}

#[test]
fn an_agent_that_stops_on_purpose_says_so_in_a_status() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.wait(2_000);
    assert!(rig.agent.status().means_to_stay);
    rig.agent.stop_checkpoints();
    rig.advance();
    assert!(rig.sent.iter().any(|it| matches!(&it.1, ToCoordinator::Status { status, .. } if !status.means_to_stay)));
}

/// An agent that stops this long after its host's last call.
fn stopped_after(idle_ms: u64, is_raised: bool, restarts: bool) -> Rig {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    if is_raised {
        rig.receive(0, ToAgent::ClusterVersion(backtrail_model::version::Version::NEWEST));
    }
    let call = Body::Call { span: 1, number: 1, dialled: b"", service: b"" };
    rig.record(&[begin(1, 1, AUTOMATIC_ENTRY), record(1, 1, 0, call), end(1, 1)]);
    rig.wait(idle_ms);
    rig.advance();
    rig = if restarts { rig.restart() } else { rig };
    rig.agent.stop_checkpoints();
    rig
}

#[test]
fn a_stopping_agent_waits_for_the_store_only_while_its_silence_could_fire() {
    for restarts in [false, true] {
        assert!(!stopped_after(1_000, false, restarts).agent.is_stop_unheard());
        assert!(!stopped_after(92_000, true, restarts).agent.is_stop_unheard());
        let mut rig = stopped_after(1_000, true, restarts);
        rig.wait(59_000);
        assert!(rig.agent.is_stop_unheard());
        rig.wait(1_000);
        rig.advance();
        assert!(!rig.agent.is_stop_unheard());
    }
}

#[test]
fn a_stopping_agent_tells_each_new_link_and_goes_once_the_store_has_a_later_status() {
    let mut rig = stopped_after(1_000, true, false);
    rig.agent.link_up(rig.now, 0);
    assert!(rig.agent.output(0).contains(&ToCoordinator::Checkpoint(None)));
    for (sequence, stays) in [(0, true), (rig.agent.status().sequence, false)] {
        rig.receive(0, ToAgent::CountedFormer { epoch: rig.agent.epoch(), sequence });
        assert_eq!(rig.agent.is_stop_unheard(), stays);
    }
}

#[test]
fn a_callee_whose_agent_was_away_fires_for_the_calls_in_its_pool_and_in_its_ring() {
    for away_ms in [15_000, 40_000, 400_000] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        let heard_ms = lose_entry(&mut rig, &[visit(4, &[ENTRY])]);
        let in_ring = [5, 6, 7].map(|trace| visit_at(flag::AUTOMATIC, trace, &[crumb(ENTRY)], heard_ms as u32));
        rig.now.ms += away_ms;
        rig = rig.restart();
        rig.wait(500);
        rig.record(&in_ring);
        report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[2]);
        rig.wait(if away_ms > 30_000 { 19_000 } else { 0 });
        assert_eq!(rig.counts(Class::Error).fired, 0, "the entry may be on its way back too");
        assert_eq!(fired_soon(&mut rig), [2, 4, 5, 6, 7], "{away_ms} ms");
    }
}

/// A visit behind a proxy that strips trails.
fn stripped_visit(trace: u64) -> Vec<u8> {
    let body = Body::Begin { start_unix_ns: 0, parent_span: 1, start_boot_ms: 0, trail: b"", operation: b"" };
    [record(trace, 1, AUTOMATIC_ENTRY, body), end(trace, 1)].concat()
}

#[test]
fn a_silent_hosts_listed_requests_are_undecided_on_callees_that_got_no_trail() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let heard_ms = lose_entry(&mut rig, &[4, 5].map(stripped_visit));
    let exported = [6, 7].map(|trace| record(trace, LOOSE_VISIT, 0, Body::Span(b""))).concat();
    rig.ingest(Batch { records: &exported, ..Batch::new(Feed::Exporter { delay_ms: 5_000 }) });
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[4, 6]);
    assert_eq!(named_soon(&mut rig), [4, 6].map(|trace| (trace, format!("host-{ENTRY}"))).into());
}

const TRAIL_KEY: TrailKey = TrailKey([3; 16]);

/// The records, moved to a trace whose ID was made on this host.
fn begun_on(host: u64, bytes: &[u8]) -> Vec<u8> {
    let mut moved = Vec::new();
    for (mut record, _) in records(bytes).flatten() {
        record.header.trace = TRAIL_KEY.name_entry(mark_trace_id(record.header.trace), crumb(host).epoch_tag);
        record.append_to(&mut moved);
    }
    moved
}

/// A stock SDK's server span, which began so long ago.
fn export(rig: &mut Rig, host: u64, trace: u64, age_ms: u64) {
    rig.now.unix_us = (1_700_000_000_000 + rig.now.ms) * 1_000;
    let (mut span, start_ns) = (Vec::new(), (rig.now.unix_us - age_ms * 1_000) * 1_000);
    write_field(&mut span, 6, Value::Varint(backtrail_model::outcome::KIND_SERVER));
    write_field(&mut span, 7, Value::Fixed64(start_ns));
    let records = begun_on(host, &record(trace, LOOSE_VISIT, flag::TOP | flag::ENTRY, Body::Span(&span)));
    rig.ingest(Batch { records: &records, ..Batch::new(Feed::Exporter { delay_ms: 5_000 }) });
}

#[test]
fn a_lost_entrys_young_request_fires_on_a_callee_that_got_no_trail() {
    for restarts in [false, true] {
        let mut rig = Rig::new(MIN_POOL_BYTES);
        let heard_ms =
            lose_entry(&mut rig, &[begun_on(ENTRY, &stripped_visit(4)), begun_on(OTHER, &stripped_visit(5))]);
        export(&mut rig, ENTRY, 6, 4_000);
        export(&mut rig, ENTRY, 7, 6_000);
        rig = if restarts { rig.restart() } else { rig };
        rig.agent.losses.trail_key = Some(TRAIL_KEY);
        report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
        assert_eq!(fired_soon(&mut rig), [4, 6]);
        rig.wait(100_000);
        let age_ms = rig.now.ms - heard_ms;
        export(&mut rig, ENTRY, 8, age_ms);
        assert!(fired_soon(&mut rig).contains(&8));
    }
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: nothing names the caller")]
fn known_issue_a_lost_entrys_young_request_with_an_outside_id_fires_on_a_callee_that_got_no_trail() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.agent.losses.trail_key = Some(TRAIL_KEY);
    let heard_ms = lose_entry(&mut rig, &[stripped_visit(4)]);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[]);
    rig.wait(1_100);
    assert!(rig.is_pinned(4), "KNOWN ISSUE: nothing names the caller of an unlisted request");
}

#[test]
fn a_lost_entrys_listed_request_fires_once_though_its_stock_callee_exports_late() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let exporter = || Batch::new(Feed::Exporter { delay_ms: 5_000 });
    let heard_ms = lose_entry(&mut rig, &[]);
    report(&mut rig, &ALL_LINKS, ENTRY, heard_ms, &[4, 5, 6]);
    for (trace, fired) in [(4, 1), (5, 2), (5, 2), (7, 2), (6, 3)] {
        rig.wait(45_000);
        let exported = record(trace, LOOSE_VISIT, 0, Body::Span(b""));
        rig.ingest(Batch { records: &exported, ..exporter() });
        rig.wait(5_000);
        assert_eq!(priorities(&mut rig), [fired, 0]);
    }
}
