//! The checker is shown what a faulty product would return, and must say so.

use backtrail_model::Class;
use backtrail_model::proto::{Value, write_field};

use super::{Case, Circumstances, Harm, Revision, Tally};
use crate::api::{Gap, Head};
use crate::content::{self, Content};
use crate::load::{Cast, Hop, Key, Request, Topology, Visit};
use crate::truth::{NEVER, TriggerFact, VisitFact, id_digest};

const FIRED_MS: u32 = 100;

#[derive(Clone, Copy)]
struct Stored {
    visit: u32,
    span: u32,
    id: u64,
    host: u32,
    seed: u64,
}

/// Host 0 calls host 1, which calls host 2. Host 0 also sends a message to host 3, and a copy goes to host 4.
struct World {
    cast: Cast,
    request: Request,
    facts: Vec<VisitFact>,
    fired_ms: u32,
    circumstances: Circumstances,
    stored: Vec<Stored>,
    gaps: Vec<Gap>,
    doubt: Option<String>,
}

fn span_id(visit: u32, span: u32) -> u64 {
    u64::from(100 * (visit + 1) + span)
}

fn message(fields: &[(u32, Value<'_>)]) -> Vec<u8> {
    let mut out = Vec::new();
    fields.iter().for_each(|&(number, value)| write_field(&mut out, number, value));
    out
}

fn attribute(key: &str, value: content::Value<'_>) -> Vec<u8> {
    let any = match value {
        content::Value::Text(text) => message(&[(1, Value::Bytes(text.as_bytes()))]),
        content::Value::Int(number) => message(&[(3, Value::Varint(number as u64))]),
    };
    message(&[(1, Value::Bytes(key.as_bytes())), (2, Value::Bytes(&any))])
}

impl World {
    fn new() -> Self {
        let visit = |process, parent| Visit { process, parent, spans: 3, span_bytes: 500, ..Visit::default() };
        let sent = |process| Visit { hop: Hop::Message { service_known: true }, ..visit(process, 0) };
        let visits = vec![visit(0, 0), visit(1, 0), visit(2, 1), sent(3), Visit { copy: true, ..sent(4) }];
        let ids = |visit| (0..3).fold(0u64, |sum, span| sum.wrapping_add(id_digest(span, span_id(visit, span))));
        let fact =
            |visit| VisitFact { key: Key::default(), visit, spans: 3, began_ms: 10, ended_ms: 20, ids: ids(visit) };
        let stored = |n: u32| Stored { visit: n / 3, span: n % 3, id: span_id(n / 3, n % 3), host: n / 3, seed: 7 };
        Self {
            cast: Topology::new(8).cast(),
            request: Request::new(1.into(), 7, visits),
            facts: (0..5).map(fact).collect(),
            fired_ms: FIRED_MS,
            circumstances: Circumstances::default(),
            stored: (0..15).map(stored).collect(),
            gaps: Vec::new(),
            doubt: None,
        }
    }

    fn without(mut self, visit: u32) -> Self {
        self.stored.retain(|span| span.visit != visit);
        self
    }

    fn gap(mut self, host: u32, reason: &str) -> Self {
        self.gaps.push(Gap { host: Some(format!("host-{host}")), reason: reason.into(), ..Gap::default() });
        self
    }

    fn doubt(self, host: u32, cause: &str) -> Self {
        self.gap(host, "unverified").edit(|world| world.gaps.last_mut().unwrap().cause = Some(cause.into()))
    }

    fn struck(mut self, host: u32, harm: Harm) -> Self {
        self.circumstances.strike(host, 50, harm);
        self
    }

    /// Only the three direct calls, which their replies close.
    fn closed(mut self) -> Self {
        self.request.visits.truncate(3);
        self.facts.truncate(3);
        self.without(3).without(4)
    }

    fn killed(self, host: u32) -> Self {
        self.struck(host, Harm::SILENT)
    }

    fn edit(mut self, edit: impl FnOnce(&mut Self)) -> Self {
        edit(&mut self);
        self
    }

    fn encode(&self, Stored { visit, span, id, host, seed }: Stored) -> Vec<u8> {
        let caller = self.request.visits.get(visit as usize).map_or(0, |plan| plan.parent);
        let parent = if span > 0 { span_id(visit, 0) } else { u64::from(visit > 0) * span_id(caller, 0) };
        let mut bytes = message(&[
            (1, Value::Bytes(&self.request.trace.0)),
            (2, Value::Bytes(&id.to_be_bytes())),
            (4, Value::Bytes(&parent.to_be_bytes())),
            (5, Value::Bytes(self.cast.operations[0].as_bytes())),
            (7, Value::Fixed64(1)),
            (8, Value::Fixed64(2)),
        ]);
        let spec = content::SpanSpec { trace_seed: seed, operation: 0, visit, span, bytes: 500 };
        for (key, value) in Content::default().attributes(spec) {
            write_field(&mut bytes, 9, Value::Bytes(&attribute(key, value)));
        }
        let process = &self.cast.processes[host as usize];
        let [host, service] = [("host.name", &process.host_name), ("service.name", &process.service)]
            .map(|(key, text)| attribute(key, content::Value::Text(text)));
        let resource = message(&[(1, Value::Bytes(&host)), (1, Value::Bytes(&service))]);
        let scope = message(&[(2, Value::Bytes(&bytes))]);
        message(&[(1, Value::Bytes(&message(&[(1, Value::Bytes(&resource)), (2, Value::Bytes(&scope))])))])
    }

    /// The kinds of what is wrong with the revision, and with it as the last one.
    fn judged(&self) -> [Vec<&'static str>; 2] {
        self.judged_with(None)
    }

    /// The same where a read of the latest revision gave no trace, but this `state`.
    fn judged_with(&self, state: Option<&str>) -> [Vec<&'static str>; 2] {
        let mut tally = Tally::new(&self.request, &self.cast);
        self.stored.iter().for_each(|&span| tally.add_protobuf(&self.encode(span)));
        let (gaps, doubt) = (self.gaps.clone(), self.doubt.clone());
        let head = Head { revision: 1, complete: gaps.is_empty(), gaps, doubt, ..Head::default() };
        let triggers =
            [TriggerFact { key: Key::default(), host: 0, class: Class::Error, at_us: u64::from(self.fired_ms) * 1000 }];
        let case = Case::new(&self.request, &self.cast, &self.circumstances, &self.facts, &triggers);
        let later = state.map(|state| Revision {
            head: Head { state: state.into(), ..Head::default() },
            tally: Tally::new(&self.request, &self.cast),
        });
        let (lasting, passing) = case.judge_stored(&Revision { head, tally }, later.as_ref());
        [lasting, passing].map(|found| found.iter().map(|f| f.kind).collect())
    }

    #[track_caller]
    fn shows(&self, kinds: &[&str]) {
        assert_eq!(self.judged()[0], kinds);
    }
}

#[test]
fn a_whole_trace_passes_in_any_order() {
    assert_eq!(World::new().edit(|world| world.stored.reverse()).judged(), [[""; 0]; 2]);
}

#[test]
fn a_latest_revision_that_is_unavailable_is_read_again_and_one_that_is_unknown_is_lost() {
    assert_eq!(World::new().judged_with(Some("unavailable")), [vec![], vec!["unavailable"]]);
    assert!(World::new().judged_with(Some("unknown"))[0].contains(&"later revision lost spans"));
}

#[test]
fn a_dropped_span_is_caught() {
    for place in 0..15 {
        World::new().edit(|world| _ = world.stored.remove(place)).shows(&["false complete"]);
    }
}

#[test]
fn a_duplicated_span_is_caught() {
    World::new().edit(|world| world.stored.push(world.stored[4])).shows(&["duplicate span"]);
}

#[test]
fn a_foreign_span_is_caught() {
    let added = |edit: fn(Stored) -> Stored| World::new().edit(|world| world.stored.push(edit(world.stored[4])));
    added(|span| Stored { seed: 8, ..span }).shows(&["foreign span"]);
    added(|span| Stored { visit: 9, ..span }).shows(&["foreign span"]);
    added(|span| Stored { span: 3, ..span }).shows(&["foreign span"]);
    added(|span| Stored { host: 5, ..span }).shows(&["foreign span"]);
    World::new().edit(|world| world.stored[4].id = 1).shows(&["span with another ID"]);
    World::new().edit(|world| _ = world.facts.pop()).shows(&["span that was never recorded"]);
}

#[test]
fn a_false_complete_is_caught_whichever_visit_is_missing() {
    for visit in 0..5 {
        World::new().without(visit).shows(&["false complete"]);
        World::new().without(visit).killed(visit).shows(&["false complete"]);
    }
}

#[test]
fn a_remote_doubt_may_hide_a_second_receiver_and_never_the_only_one() {
    let remote = |world: World| world.killed(4).doubt(4, "unreachable").edit(|it| it.doubt = Some("remote".into()));
    remote(World::new().without(4)).shows(&[]);
    remote(World::new().without(3).without(4)).shows(&["remote without a callee"]);
}

#[test]
fn only_a_host_that_has_joined_or_has_a_stock_sdk_is_doubted_for_that() {
    for (cause, harm) in
        [("joined", Harm { outside: true, ..Harm::NONE }), ("no_counts", Harm { stock: true, ..Harm::NONE })]
    {
        World::new().struck(7, harm).doubt(7, cause).shows(&[]);
        World::new().killed(7).doubt(7, cause).shows(&["untrue gap"]);
        World::new().struck(7, Harm { pool_lost: true, ..Harm::NONE }).doubt(7, cause).shows(&["untrue gap"]);
    }
}

#[test]
fn a_missing_host_must_be_named_with_the_true_reason() {
    let dead = || World::new().without(1).killed(1);
    dead().gap(1, "unreachable").shows(&[]);
    dead().gap(1, "crashed").shows(&["untrue gap"]);
    dead().gap(1, "evicted").shows(&["untrue gap"]);
    dead().gap(1, "unreachable").gap(2, "unreachable").shows(&["untrue gap"]);
    dead().gap(1, "running").shows(&["wrong reason", "untrue gap"]);
    dead().killed(6).doubt(6, "unreachable").shows(&["missing host not named"]);
    dead().without(2).gap(1, "unreachable").shows(&["missing host not named"]);
    World::new().gap(2, "running").shows(&["untrue gap"]);
    World::new().gap(2, "late").shows(&["untrue gap"]);
    World::new().gap(2, "unrecorded").shows(&["untrue gap"]);
    World::new().gap(2, "unanswered").shows(&["untrue gap"]);
}

#[test]
fn a_host_that_was_long_dead_is_not_late() {
    let dead_since = |ms| {
        World::new().without(1).edit(|world| (world.fired_ms, world.facts[1].ended_ms) = (5_000, NEVER)).edit(|world| {
            world.circumstances.strike(1, 50, Harm::SILENT);
            world.circumstances.mend(1, 60);
            world.circumstances.strike(1, ms, Harm::SILENT);
        })
    };
    dead_since(3_000).gap(1, "late").shows(&[]);
    dead_since(2_999).gap(1, "late").shows(&["wrong reason", "untrue gap"]);
    dead_since(2_999).gap(1, "unreachable").shows(&[]);
}

#[test]
fn only_an_answer_that_its_own_host_s_fault_held_up_may_stay_late() {
    let latest = |struck: u32, detail: &str| {
        let world = World::new().struck(struck, Harm::SILENT).gap(1, "late");
        let world = world.edit(|world| world.circumstances.mend(struck, 900));
        let [_, latest] = world.edit(|world| world.gaps[0].detail = detail.into()).judged();
        latest
    };
    assert_eq!(latest(1, "did not answer in time"), [""; 0]);
    assert_eq!(latest(2, "did not answer in time"), ["running for ever"]);
    assert_eq!(latest(1, "recorded more after the last roll call"), ["running for ever"]);
}

#[test]
fn an_evicted_host_is_named() {
    let evicted = |visit| World::new().edit(|world| world.circumstances.evicts = true).without(visit);
    let nameless = |world: &mut World| world.gaps.push(Gap { reason: "evicted".into(), ..Gap::default() });
    evicted(1).gap(1, "evicted").shows(&[]);
    evicted(1).gap(1, "evicted").edit(|world| world.circumstances.unfilled_pools = [1].into()).shows(&["untrue gap"]);
    evicted(1).edit(nameless).shows(&["missing host not named", "untrue gap"]);
    evicted(1).without(2).gap(1, "evicted").shows(&["missing host not named"]);
    evicted(1).without(2).gap(1, "evicted").edit(nameless).shows(&["missing host not named", "untrue gap"]);
    assert_eq!(evicted(1).without(2).gap(1, "evicted").doubt(2, "evicted").judged(), [[""; 0]; 2]);
}

#[test]
fn only_a_second_delivery_may_begin_after_a_complete_revision() {
    let late =
        |visit: u32| World::new().without(visit).edit(|world| world.facts[visit as usize].began_ms = FIRED_MS + 1);
    assert_eq!(late(4).judged(), [vec![], vec!["spans of a live host never stored"]]);
    late(2).shows(&["false complete"]);
    late(2).gap(2, "unanswered").shows(&[]);
    late(3).without(4).shows(&["false complete"]);
}

#[test]
fn a_running_visit_must_be_declared_and_later_stored() {
    let running = |ended_ms| {
        World::new().edit(|world| {
            world.stored.remove(9);
            world.facts[3].ended_ms = ended_ms;
        })
    };
    running(NEVER).shows(&["false complete"]);
    assert_eq!(running(9000).gap(3, "running").judged(), [vec![], vec!["spans of a live host never stored"]]);
}

const MISHAPS: [(&str, Harm); 4] = [
    ("unreachable", Harm::SILENT),
    ("crashed", Harm { pool_lost: true, ..Harm::NONE }),
    ("crashed", Harm { application_died: true, ..Harm::NONE }),
    ("evicted", Harm { ring_lost: true, ..Harm::NONE }),
];

#[test]
fn a_host_that_was_dialled_gets_its_mishap_as_the_reason() {
    for (reason, harm) in MISHAPS {
        let lost = || World::new().without(2).struck(2, harm);
        lost().gap(2, reason).shows(&[]);
        lost().gap(2, "unanswered").shows(&["wrong reason"]);
        lost().doubt(2, reason).shows(&["wrong reason"]);
    }
}

#[test]
fn a_host_that_nothing_names_is_listed_with_the_true_cause() {
    for (cause, harm) in MISHAPS {
        let lost = || World::new().without(3).without(4).struck(3, harm).struck(4, harm).doubt(3, cause);
        lost().doubt(4, cause).shows(&[]);
        lost().shows(&["missing host not named"]);
        lost().gap(4, "unverified").shows(&["untrue gap"]);
        for other in ["unreachable", "crashed", "evicted", "no_counts"].into_iter().filter(|&other| other != cause) {
            lost().doubt(4, other).shows(&["untrue gap"]);
        }
    }
}

#[test]
fn a_host_that_never_served_the_request_has_lost_none_of_it() {
    for (reason, harm) in MISHAPS {
        World::new().struck(6, harm).doubt(6, reason).shows(&[]);
        World::new().struck(6, harm).gap(6, reason).shows(&["untrue gap"]);
    }
}

#[test]
fn only_a_crowd_shares_a_gap_and_each_is_named() {
    let crowd = |silent: u32, named: std::ops::Range<u32>| {
        let world = (4..4 + silent).fold(World::new().without(4), World::killed).doubt(4, "unreachable");
        let detail = named.map(|host| format!("host-{host}, ")).collect();
        world.edit(|world| (world.gaps[0].host, world.gaps[0].detail) = (None, detail))
    };
    crowd(65, 4..69).shows(&[]);
    crowd(64, 4..68).shows(&["untrue gap"]);
    crowd(65, 4..70).shows(&["untrue gap"]);
    crowd(66, 5..70).shows(&["missing host not named"]);
}

#[test]
fn a_trace_whose_edges_are_closed_owes_nothing_to_another_host_if_all_calls_are_declared_direct() {
    assert_eq!(World::new().closed().killed(6).doubt(6, "unreachable").judged(), [[""; 0]; 2]);
    let beside_dead = || World::new().closed().killed(6).edit(|world| world.circumstances.all_calls_direct = true);
    assert_eq!(beside_dead().judged(), [[""; 0]; 2]);
    assert_eq!(beside_dead().doubt(6, "unreachable").judged(), [["needless gap"], ["never complete"]]);
}

#[test]
fn work_after_a_reboot_or_before_joining_is_owed() {
    let redelivered = |harm: Harm, began_ms| {
        let world = World::new().without(4).struck(4, harm).edit(|world| world.circumstances.mend(4, 1000));
        world.edit(|world| (world.facts[4].began_ms, world.facts[4].ended_ms) = (began_ms, 9000)).judged()
    };
    let (wiped, outside) = (Harm { pool_lost: true, ..Harm::NONE }, Harm { outside: true, ..Harm::NONE });
    assert_eq!(redelivered(wiped, 900), [[""; 0]; 2]);
    assert_eq!(redelivered(wiped, 5000), [vec![], vec!["spans of a live host never stored"]]);
    assert_eq!(redelivered(outside, 10), [vec![], vec!["spans of a live host never stored"]]);
}

#[test]
fn a_visit_does_not_run_on_in_a_dead_process() {
    let killed = World::new().struck(3, Harm { application_died: true, ..Harm::NONE });
    let killed = killed.edit(|world| world.facts[3].ended_ms = NEVER).gap(3, "running");
    assert_eq!(killed.judged(), [vec![], vec!["running for ever"]]);
}

#[test]
fn a_doubt_of_the_whole_fleet_needs_a_reply_with_no_trail_or_a_missing_entry() {
    let is_untrue = |mut world: World, cause: &str| {
        world.gaps.push(Gap { reason: "unverified".into(), cause: Some(cause.into()), ..Gap::default() });
        world.judged()[0].contains(&"untrue gap")
    };
    let calling_outside = || World::new().edit(|world| world.request.visits[1].calls_outside = true);
    assert!(is_untrue(World::new(), "no_counts") && !is_untrue(calling_outside(), "no_counts"));
    assert!(is_untrue(World::new().without(2), "crashed") && !is_untrue(World::new().without(0), "crashed"));
    assert!(is_untrue(calling_outside().without(0), "unreachable"));
}

#[test]
fn pools_that_were_lost_long_before_a_request_count_only_if_its_entry_is_missing() {
    let is_untrue = |missing: u32, wiped: u32, host: Option<&str>, cause: &str| {
        let mut world = World::new().without(missing);
        world.facts.iter_mut().for_each(|fact| (fact.began_ms, fact.ended_ms) = (30_000, 30_010));
        for host in 7..7 + wiped {
            world.circumstances.strike(host, 50, Harm { pool_lost: true, ..Harm::NONE });
            world.circumstances.mend(host, 1000);
        }
        let (host, cause) = (host.map(Into::into), Some(cause.into()));
        world.gaps.push(Gap { host, reason: "unverified".into(), cause, ..Gap::default() });
        world.judged()[0].contains(&"untrue gap")
    };
    assert_eq!(
        [(0, 1), (2, 1), (0, 0)].map(|(it, wiped)| is_untrue(it, wiped, Some("host-7"), "crashed")),
        [false, true, true]
    );
    assert_eq!(
        [(0, 65), (2, 65), (0, 64)].map(|(it, wiped)| is_untrue(it, wiped, None, "evicted")),
        [false, true, true]
    );
}

#[test]
fn an_entry_that_is_still_running_dates_its_request() {
    let mut world = World::new().without(0).gap(0, "running");
    world.facts.iter_mut().for_each(|fact| (fact.began_ms, fact.ended_ms) = (30_000, NEVER));
    world.circumstances.strike(7, 50, Harm { pool_lost: true, ..Harm::NONE });
    world.circumstances.mend(7, 1000);
    assert!(!world.judged()[0].contains(&"untrue gap"));
    assert!(world.doubt(7, "crashed").judged()[0].contains(&"untrue gap"));
}

#[test]
fn a_gap_for_a_first_export_needs_a_strained_cluster_or_a_request_that_ran_on() {
    let is_untrue = |edit: fn(&mut World)| {
        let mut world = World::new().edit(|world| world.circumstances.export_wait = true).edit(edit);
        let (cause, detail) = (Some("no_counts".into()), "a stock SDK that has never exported".into());
        world.gaps.push(Gap { reason: "unverified".into(), cause, detail, ..Gap::default() });
        world.judged()[0].contains(&"untrue gap")
    };
    assert!(is_untrue(|_| {}));
    assert!(!is_untrue(|world| world.circumstances.is_strained = true));
    assert!(!is_untrue(|world| world.facts[3].ended_ms = FIRED_MS + 401));
}
