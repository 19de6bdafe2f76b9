//! Subscriptions, allowances, roll calls and late records.

use backtrail_model::proto::{Value, write_field};
use backtrail_wire::link::{Cursor, HOLD_MS, Losses, MAX_PIECE_BYTES};

use super::*;

fn reply_from(trace: u64, host: u64) -> (Vec<u8>, Crumb) {
    let crumb = Crumb::new(HostId(host), Epoch(1));
    (record(trace, 1, 0, Body::Reply { number: 0, trail: &[b"1".as_slice(), &crumb.to_text()].concat() }), crumb)
}

fn stored(taken: usize) -> Outcome {
    Outcome::Stored { class: Class::Error, by: None, taken: taken as u64 }
}

#[test]
fn a_subscription_gets_each_record_once_and_a_new_ticket_starts_again() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.ask(0, 1, Class::Error);
    rig.record(&[span(1, 0, 50), span(2, 0, 50), span(1, 1, 50)]);
    rig.ask(0, 1, Class::Error);
    rig.record(&[span(1, 2, 50)]);
    rig.receive(0, ask(1, 77, Class::Error));
    let spans = |numbers: std::ops::Range<u64>| numbers.flat_map(|number| span(1, number, 50)).collect::<Vec<_>>();
    let got: Vec<_> = rig.pieces().into_iter().map(|piece| (piece.ticket.0, piece.asks, piece.records)).collect();
    assert_eq!(got, [(1, 1, vec![]), (1, 1, spans(0..2)), (1, 2, vec![]), (1, 2, spans(2..3)), (77, 1, spans(0..3))]);
    rig.release(0, 1, stored(1_000));
    assert!(rig.is_pinned(1), "a release of the old ticket is ignored");
}

#[test]
fn a_source_is_defined_once_with_the_host_before_its_first_piece_and_its_service_is_announced() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.sent.clear();
    rig.record(&[span(1, 0, 50), span(2, 0, 50)]);
    rig.ask(0, 1, Class::Error);
    rig.ask(0, 2, Class::Error);
    use ToCoordinator::{Hello, Piece, Source};
    let sent = rig.take(|link, message| (link == 0).then(|| message.clone()));
    let [Hello(hello), Source { number: 0, source, .. }, Piece(_), Piece(_)] = &sent[..] else { panic!("{sent:?}") };
    assert_eq!((hello.info.services.as_slice(), source.host.as_str()), (["rates".into()].as_slice(), "host"));
    assert_eq!(source.resource, b"\n\x13\n\x09host.name\x12\x06\n\x04host");
    assert_eq!(&sources::with_host((**source).clone(), &"host".into()), &**source);
}

#[test]
fn an_idle_exporter_is_announced_for_a_week_though_its_service_also_keeps_counts() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let announced = |rig: &mut Rig| {
        rig.take(|link, message| match message {
            ToCoordinator::Hello(hello) if link == 0 => Some((hello.info.export_delay_ms, hello.info.uncounted)),
            _ => None,
        })
    };
    rig.ingest(Batch { records: &record(1, 0, 0, Body::Span(b"")), ..Batch::new(Feed::Exporter { delay_ms: 5_500 }) });
    rig = rig.restart();
    rig.wait(30 * HORIZON_MS);
    assert_eq!(announced(&mut rig).pop(), Some((5_500, true)));
    rig.record(&[span(2, 0, 50)]);
    rig.wait(HORIZON_MS);
    assert!(rig.agent.exported_ms().is_some());
    rig.now.ms += 7 * 24 * 3_600_000;
    rig.wait(HORIZON_MS);
    assert!(matches!(rig.agent.hello(), ToCoordinator::Hello(hello) if !hello.info.uncounted));
}

#[test]
fn a_plugins_heartbeat_makes_its_host_one_that_cannot_say_no() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.ingest(Batch::new(Feed::Exporter { delay_ms: 700 }));
    assert!(matches!(rig.agent.hello(), ToCoordinator::Hello(hello) if hello.info.uncounted));
}

#[test]
fn on_a_full_link_an_ask_still_gets_its_crumbs_and_then_higher_classes_go_first_in_turns() {
    let mut rig = Rig::new(16 << 20);
    for trace in 1..=4 {
        rig.record(&(0..300).map(|number| span(trace, number, 468)).collect::<Vec<_>>());
    }
    let (reply, crumb) = reply_from(2, 42);
    rig.record(&[reply]);
    rig.ask(0, 1, Class::Slow);
    rig.allow(0, 1, u64::MAX);
    rig.pieces();
    rig.agent.set_congested(0, true);
    rig.ask(0, 2, Class::Slow);
    let [piece] = rig.pieces().try_into().unwrap();
    assert_eq!((piece.records.len(), piece.left > 0, piece.crumbs), (0, true, vec![crumb]));
    rig.ask(0, 3, Class::Error);
    rig.ask(0, 4, Class::Error);
    rig.pieces();
    assert_eq!(rig.call_roll(0, &[1, 2]).hits, [1], "only the first has been sent in full");
    (2..=4).for_each(|trace| rig.allow(0, trace, u64::MAX));
    assert!(rig.agent.set_congested(0, false));
    rig.wait(0);
    let pieces = rig.pieces();
    assert!(pieces.iter().all(|piece| piece.records.len() <= MAX_PIECE_BYTES && piece.crumbs.is_empty()));
    assert_eq!(pieces.iter().map(|piece| piece.ticket.0).collect::<Vec<_>>(), [3, 4, 3, 4, 3, 4, 2, 2, 2]);
}

#[test]
fn a_stream_stops_at_its_allowance_and_others_pass_it() {
    let mut rig = Rig::new(16 << 20);
    rig.record(&(0..2000).map(|number| span(1, number, 468)).chain([span(2, 0, 50)]).collect::<Vec<_>>());
    rig.ask(0, 1, Class::Error);
    let sent = |rig: &mut Rig| rig.pieces().iter().map(|piece| piece.records.len() as u64).sum::<u64>();
    // The first turn goes to searching the trace for credentials.
    rig.wait(0);
    let first = sent(&mut rig);
    assert!((ALLOWANCE..ALLOWANCE + MAX_PIECE_BYTES as u64).contains(&first));
    rig.ask(0, 2, Class::Slow);
    assert_eq!(sent(&mut rig), span(2, 0, 50).len() as u64);
    rig.allow(0, 1, u64::MAX);
    rig.wait(0);
    assert_eq!(first + sent(&mut rig), (0..2000).map(|number| span(1, number, 468).len() as u64).sum::<u64>());
}

#[test]
fn a_roll_call_finds_held_and_evicted_traces_and_owns_up_to_losses() {
    let mut rig = Rig::new(1 << 20);
    rig.record(&[span(1, 0, 50)]);
    rig.fill(2_300_000);
    rig.record(&[span(2, 0, 50), span(3, 0, 50)]);
    rig.ask(0, 3, Class::Error);
    assert_eq!(
        rig.call_roll(0, &[9, 1, 2, 3]),
        RollAnswer {
            alerts: Default::default(),
            recalled: Default::default(),
            visits: 0,
            round: 5,
            hits: vec![1, 2],
            losses: Losses::default(),
            watch_ms: HORIZON_MS,
            has_kept_watches: true,
            has_kept_accepted_watches: true,
            declined_at_ms: None,
            is_short_of_pins: false,
            is_crowded: false,
            dropped_links_at_ms: None,
            unstored_at_ms: None,
            overlooked_at_ms: None,
            evicted: vec![1],
            stored: Vec::new(),
            cursors: Vec::new()
        }
    );
    assert_eq!(rig.call_roll(1, &[3]).hits, [0]);
    assert_eq!(rig.pull(0, 1), (vec![], true));
    rig.wait(500);
    rig.fill(5 << 20);
    rig.wait(300);
    assert_eq!(rig.call_roll(0, &[]).losses, Losses { dropped_at_ms: None, forgot_at_ms: Some(rig.now.ms - 300) });
    rig.ingest(Batch { dropped_records: 1, ..Batch::new(PROCESS) });
    let dropped_at_ms = Some(rig.now.ms);
    rig.wait(40);
    assert_eq!(rig.restart().call_roll(0, &[]).losses.dropped_at_ms, dropped_at_ms);
}

#[test]
fn a_watched_trace_is_offered_when_it_arrives_and_let_go_after_half_a_minute_of_denials() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let caller = owners(1)[1];
    rig.call_roll(caller, &[1, 2]);
    rig = rig.restart();
    rig.record(&[span(1, 0, 50), span(3, 0, 50)]);
    let denials = [1_000, 2_000, 4_000, 8_000, 16_000, 0].map(|pause_ms| (Outcome::Unflagged, pause_ms));
    for (outcome, pause_ms) in [(Outcome::Later, 2_000)].into_iter().chain(denials) {
        let [(link, offer)] = rig.offers().try_into().unwrap();
        assert_eq!((link, offer.trace, offer.reason), (caller, id(1), OfferReason::Late));
        rig.answer_offer(caller, 1, outcome);
        rig.wait(pause_ms - pause_ms.min(1));
        assert_eq!(rig.offers(), []);
        rig.wait(51);
    }
    assert!(!rig.is_pinned(1));
    rig.wait(HORIZON_MS);
    rig.record(&[span(2, 0, 50)]);
    assert!(!rig.is_pinned(2), "the watch lasts one horizon");
}

#[test]
fn a_hit_is_pinned_at_once_and_offered_if_no_ask_follows() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[span(1, 0, 50), span(2, 0, 50)]);
    rig.store(2, Class::Error, None);
    assert_eq!(rig.call_roll(0, &[1, 2]).hits, [0], "a revision has all of the second");
    assert!(rig.is_pinned(1) && !rig.is_pinned(2) && rig.offers().is_empty());
    rig.wait(2_050);
    assert_eq!(Vec::from_iter(rig.offers().into_iter().map(|(_, offer)| offer.trace)), [id(1)]);
}

#[test]
fn a_held_trace_outlives_the_history_until_its_hold_ends_and_sends_nothing() {
    let mut rig = Rig::new(1 << 20);
    rig.record(&[span(1, 0, 50), span(2, 0, 50)]);
    rig.receive(0, roll_call(&[], &[1, 2, 3]));
    rig.fill(5 << 20);
    rig.wait(HOLD_MS / 3);
    rig.receive(0, roll_call(&[], &[1]));
    rig.wait(HOLD_MS - 100);
    assert!(rig.is_pinned(1) && !rig.is_pinned(2) && !rig.is_pinned(3));
    assert!(rig.offers().is_empty() && rig.pieces().is_empty());
    assert_eq!(rig.pull(0, 1), (span(1, 0, 50), false));
}

#[test]
fn late_work_that_finds_no_room_for_its_pin_is_offered_once_there_is_some() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.call_roll(0, &[1]);
    (2..400).for_each(|trace| rig.ask(0, trace, Class::Error));
    rig.record(&[span(1, 0, 50)]);
    assert!(!rig.is_pinned(1));
    (2..400).for_each(|trace| rig.release(0, trace, stored(0)));
    rig.wait(5_000);
    assert!(rig.offers().iter().any(|(_, offer)| (offer.trace, &offer.reason) == (id(1), &OfferReason::Late)));
}

#[test]
fn records_that_a_revision_lacks_are_offered_late_until_the_trace_is_closed() {
    let (owner, mut rig) = (owners(1)[0], Rig::new(MIN_POOL_BYTES));
    rig.record(&[span(1, 0, 68), span(1, 1, 68)]);
    rig.ask(owner, 1, Class::Error);
    rig.release(owner, 1, stored(100));
    assert_eq!(rig.offers()[0].1.reason, OfferReason::Late);
    rig.store(1, Class::Error, None);
    assert!(!rig.is_pinned(1));
    rig.record(&[span(1, 2, 68)]);
    assert_eq!(rig.offers()[0].1.reason, OfferReason::Late);
    rig.answer_offer(owner, 1, Outcome::Closed);
    rig.record(&[span(1, 3, 68)]);
    assert!(!rig.is_pinned(1) && rig.offers().is_empty());
}

#[test]
fn a_running_visit_keeps_its_pin_and_is_offered_every_quarter_horizon_and_when_it_ends() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[begin(1, 1, 0)]);
    rig.store(1, Class::Error, None);
    rig.wait(HORIZON_MS);
    assert!(rig.is_pinned(1) && rig.offers().is_empty());
    rig.record(&[span(1, 0, 50)]);
    assert_eq!(rig.offers().len(), 1);
    rig.store(1, Class::Error, None);
    rig.record(&[span(1, 1, 50)]);
    rig.wait(HORIZON_MS / 4 - 1);
    assert_eq!(rig.offers(), []);
    rig.record(&[end(1, 1)]);
    assert_eq!(rig.offers().len(), 1);
    rig.store(1, Class::Error, None);
    assert!(!rig.is_pinned(1));
}

#[test]
fn a_silent_subscriber_that_wakes_finds_its_stream_where_it_left_it() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    let [first, second, _] = owners(1);
    rig.record(&[span(1, 0, 68)]);
    rig.ask(second, 1, Class::Error);
    rig.paused[second] = true;
    rig.wait(1_000);
    rig.pieces();
    rig.ask(first, 1, Class::Error);
    rig.release(first, 1, stored(100));
    rig.pieces();
    rig.ask(second, 1, Class::Error);
    assert_eq!(rig.pieces().iter().map(|piece| (piece.asks, piece.records.len())).collect::<Vec<_>>(), [(2, 0)]);
    rig.release(second, 1, stored(100));
    assert!(!rig.is_pinned(1));
}

#[test]
fn a_pong_follows_the_pieces_of_its_turn_and_leads_the_answers() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.sent.clear();
    rig.agent.receive(rig.now, 0, ToAgent::Ping);
    rig.agent.receive(rig.now, 0, roll_call(&[2], &[]));
    rig.ask(0, 1, Class::Slow);
    use ToCoordinator::{Piece, Pong, RollAnswer};
    assert!(matches!(rig.sent[..], [(0, Piece(_)), (0, Pong { .. }), (0, RollAnswer(_))]), "{:?}", rig.sent);
}

#[test]
fn a_host_that_is_far_behind_with_its_pieces_answers_no_round_of_0_8_0_ahead_of_them() {
    let mut rig = Rig::new(64 << 20);
    rig.agent.set_link_version(0, Version(12));
    (1..=20_000).for_each(|trace| rig.record(&[span(trace, 0, 1_500)]));
    (1..=20_000).for_each(|trace| rig.agent.receive(rig.now, 0, ask(trace, trace, Class::Slow)));
    rig.sent.clear();
    for round in 1..=10 {
        rig.receive(0, ToAgent::RollCall(Box::new(RollCall { round, ..RollCall::default() })));
    }
    rig.wait(0);
    let first_answer = rig.sent.iter().position(|(_, message)| matches!(message, ToCoordinator::RollAnswer(_)));
    let last_piece = rig.sent.iter().rposition(|(_, message)| matches!(message, ToCoordinator::Piece(_)));
    assert!(last_piece.is_some() && last_piece < first_answer, "a closing round would miss the piece's visit");
}

#[test]
fn a_heap_of_asks_is_pinned_at_once_and_answered_in_slices_that_hold_up_no_ping() {
    for is_congested in [true, false] {
        let mut rig = Rig::new(64 << 20);
        let replies: Vec<_> = (1..=3_000).map(|trace| reply_from(trace, trace)).collect();
        replies.iter().zip(1..).for_each(|((reply, _), trace)| rig.record(&[reply.clone(), span(trace, 0, 1_500)]));
        rig.agent.set_congested(0, is_congested);
        rig.sent.clear();
        for trace in 1..=3_000 {
            rig.agent.receive(rig.now, 0, ask(trace, trace, Class::Slow));
        }
        assert!((1..=3_000).all(|trace| rig.is_pinned(trace)));
        rig.receive(0, ToAgent::Ping);
        assert!(rig.sent.len() < 600 && rig.agent.deadline_ms() <= rig.now.ms, "{} at once", rig.sent.len());
        let Some(&(0, ToCoordinator::Pong { sent_at_ms, unix_us, .. })) = rig.sent.last() else {
            panic!("no pong ends the first slice")
        };
        assert_eq!(Now { ms: sent_at_ms, unix_us }, rig.now);
        rig.wait(0);
        let mut pieces = rig.pieces();
        pieces.sort_by_key(|piece| piece.ticket.0);
        assert_eq!(pieces.len(), 3_000);
        for (piece, (reply, crumb)) in pieces.iter().zip(&replies) {
            assert!(if piece.left > 0 {
                is_congested && piece.crumbs == [*crumb]
            } else {
                piece.records.starts_with(reply)
            });
        }
    }
}

#[test]
fn redacted_attributes_never_leave_and_taken_counts_what_did() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.agent.set_rules(Rules::parse("redact = [\"card\"]").unwrap());
    let mut content = Vec::new();
    write_field(&mut content, 9, Value::Bytes(b"\n\x04card\x12\x12\n\x104111111111111111"));
    rig.record(&[record(1, 1, 0, Body::Span(&content))]);
    let stream = rig.store(1, Class::Error, None);
    assert!(stream.windows(4).any(|text| text == b"card") && !stream.windows(4).any(|text| text == b"4111"));
    assert!(!rig.is_pinned(1));
}

#[test]
fn an_inherited_round_is_answered_with_the_latest_cursor_in_each_log() {
    let mut rig = Rig::new(1 << 20);
    let mut answer_to = |round, cursor| {
        rig.receive(0, ToAgent::RollCall(Box::new(RollCall { round, cursor, ..RollCall::default() })));
        let pick = |_, message: &_| match message {
            ToCoordinator::RollAnswer(answer) => Some(answer.cursors.clone()),
            _ => None,
        };
        rig.take(pick).concat()
    };
    let cursors = [(7, 1), (8, 5), (7, 2)].map(|(sealer, next)| Cursor { sealer, next, noted_until_ms: None });
    cursors.into_iter().for_each(|cursor| assert_eq!(answer_to(cursor.next - 1, Some(cursor)), []));
    assert_eq!(answer_to(RollCall::INHERITED, None), cursors[1..]);
}

#[test]
fn the_stored_start_of_a_running_visit_is_called_a_repeat() {
    let mut rig = Rig::new(16 << 20);
    let spans = |numbers: std::ops::Range<u64>| numbers.map(|number| span(1, number, 40_000)).collect::<Vec<_>>();
    rig.record(&[begin(1, 1, 0)]);
    rig.record(&spans(0..2));
    rig.store(1, Class::Error, None);
    rig.record(&spans(2..3));
    let repeats = |rig: &mut Rig, ticket| {
        rig.receive(0, ask(1, ticket, Class::Error));
        rig.pieces().iter().map(|piece| piece.is_repeat).collect::<Vec<_>>()
    };
    assert_eq!(repeats(&mut rig, 2), [true, true, false]);
    rig.agent.pins.mark_evicted(rig.agent.settings.key.hash(id(1)));
    assert_eq!(repeats(&mut rig, 4), [true, true, false], "an eviction moves no record's place");
    rig.agent.set_rules(Rules::parse("redact = ['card']").unwrap());
    assert_eq!(repeats(&mut rig, 3).first(), Some(&true), "nor do the rules");
}

#[test]
fn a_job_that_has_outgrown_its_pin_tells_stored_records_from_new_ones_after_a_restart() {
    let spans = |numbers: std::ops::Range<u64>| Vec::from_iter(numbers.map(|number| span(1, number, 468)));
    for (stored, new) in [(40, 10), (4_000, 100), (6_000, 2_000), (4_000, 40_000)] {
        let mut rig = Rig::new(1 << 20);
        let write = |rig: &mut Rig, numbers| {
            for burst in spans(numbers).chunks(300) {
                rig.record(burst);
                rig.now.ms += 1;
            }
        };
        rig.record(&[begin(1, 1, 0)]);
        rig.fire(1, Class::Error);
        write(&mut rig, 0..stored);
        rig.store(1, Class::Error, None);
        write(&mut rig, stored..stored + new);
        rig = rig.restart();
        rig.receive(
            0,
            ToAgent::Ask {
                trace: id(1),
                ticket: Ticket(7),
                trigger: foreign(Class::Error),
                allowance: u64::MAX,
                links: [].into(),
            },
        );
        rig.wait(10);
        let (pieces, is_new) = (rig.pieces(), std::collections::BTreeSet::from_iter(spans(stored..stored + new)));
        assert!(pieces[0].is_repeat && pieces.is_sorted_by_key(|piece| !piece.is_repeat), "{stored} {new}");
        assert!(!pieces.last().unwrap().is_repeat);
        for piece in pieces {
            assert!(sorted_records(&piece.records).iter().all(|record| is_new.contains(record) != piece.is_repeat));
        }
    }
}

#[test]
fn a_stream_that_has_shed_all_its_stored_records_begins_with_an_empty_repeat() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    rig.record(&[begin(1, 1, 0), span(1, 0, 468)]);
    rig.store(1, Class::Error, None);
    rig.wait(2_000);
    rig.record(&[span(1, 1, 468)]);
    let pin = rig.agent.pins.get_mut(rig.agent.settings.key.hash(id(1))).unwrap();
    (pin.records.parts[0].extent, pin.records.evicted) = (None, true);
    rig.receive(0, ask(1, 2, Class::Error));
    let pieces = Vec::from_iter(rig.pieces().into_iter().map(|piece| (piece.is_repeat, piece.records)));
    assert_eq!(pieces, [(true, Vec::new()), (false, span(1, 1, 468))]);
}

#[test]
fn a_coordinator_that_asks_for_notes_is_made_to_doubt_the_host() {
    let mut rig = Rig::new(MIN_POOL_BYTES);
    assert_eq!(rig.call_roll(0, &[]).losses.dropped_at_ms, None);
    rig.receive(0, ToAgent::Follow(Box::default()));
    rig.wait(100);
    assert_eq!(rig.call_roll(0, &[]).losses.dropped_at_ms, Some(rig.now.ms));
}
