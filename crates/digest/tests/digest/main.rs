//! Each trace gets its true headline, from either sort of SDK and however its records are split into pieces.

mod blame;
mod large;
mod plain;
mod proxies;
mod trace;

use backtrail_digest::{Builder, Clocks, Digest};
use backtrail_model::{Basis, Cause, Class, Gap, GapReason, Headline, TriggerNote};
use opentelemetry_proto::tonic::trace::v1::span::SpanKind;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use trace::*;

const SEEDS: u64 = 200;

struct Case {
    tree: Tree,
    gaps: Vec<Gap>,
    trigger: TriggerNote,
    clocks: Clocks,
    /// For each sort of SDK to try, whether it is a stock one.
    sdks: &'static [bool],
}

fn kept(class: Class, service: &str, operation: &str, tree: Tree) -> Case {
    let cause = Cause { service: service.into(), operation: operation.into(), ..Cause::default() };
    let trigger =
        TriggerNote { host: format!("{service}-1").into(), class, unix_us: (START_NS + 9000 * MS) / 1000, cause };
    Case { tree, gaps: Vec::new(), trigger, clocks: Clocks::default(), sdks: &[false, true] }
}

/// A request of 50 ms that ends in HTTP 500.
fn failed_quote(children: impl IntoIterator<Item = Tree>) -> Case {
    kept(Class::Error, "gateway", "quote", server("gateway", "quote", 0, 50).http_500().over(children))
}

impl Case {
    fn gap(mut self, host: &str, reason: GapReason, parent_span: u64) -> Self {
        self.gaps.push(Gap { host: Some(host.into()), reason, cause: None, detail: "".into(), parent_span });
        self
    }

    /// Each host's clock has been measured to be ahead by so many milliseconds. The verdict is as of 20 s.
    fn measured(self, ahead_ms: &[(&str, i64)]) -> Self {
        let mut ahead_ns: Vec<_> = ahead_ms.iter().map(|&(host, ms)| (host.into(), ms * MS as i64)).collect();
        ahead_ns.sort();
        Self { clocks: Clocks { as_of_unix_ns: START_NS + 20_000 * MS, ahead_ns, common_ahead_ns: 0 }, ..self }
    }

    fn headline(&self, digest: &Digest) -> Headline {
        digest.finish(&self.gaps, std::slice::from_ref(&self.trigger), &self.clocks)
    }

    fn stock_only(self) -> Self {
        Self { sdks: &[true], ..self }
    }

    fn counted_only(self) -> Self {
        Self { sdks: &[false], ..self }
    }

    #[track_caller]
    fn gives<T: PartialEq + std::fmt::Debug>(&self, expected: T, read: impl Fn(Headline) -> T) -> &Self {
        for &is_stock in self.sdks {
            let visits = self.tree.visits(is_stock);
            for seed in 0..SEEDS {
                let headline = self.headline(&merged(&visits, seed));
                assert_eq!(read(headline), expected, "seed {seed}, stock SDK: {is_stock}");
            }
        }
        self
    }

    #[track_caller]
    fn blames(&self, basis: Basis, what: &str) -> &Self {
        let shown = |headline: Headline| {
            headline
                .cause
                .map(|cause| (cause.basis, format!("{} {}: {}", cause.site.service, cause.site.operation, cause.error)))
        };
        self.gives(Some((basis, what.into())), shown)
    }

    #[track_caller]
    fn is_listed_as(&self, title: &str, duration_ms: u64, response_ms: Option<u64>) -> &Self {
        let shown = |it: Headline| {
            (format!("{} {}", it.service, it.operation), it.duration_ns / MS, it.response_ns.map(|ns| ns / MS))
        };
        self.gives((title.into(), duration_ms, response_ms), shown)
    }
}

fn http_send(at_ms: u64) -> Tree {
    inner("GET /rates http send", at_ms, at_ms + 1).http_500()
}

#[test]
fn the_cause_is_where_the_failure_began_and_never_the_span_that_sent_the_response() {
    let sql = client("SELECT tariffs", 5, 9).failed("no such table: tariffs");
    let rates = server("rates", "GET /rates", 3, 20).http_500().over([sql, http_send(12), http_send(14)]);
    failed_quote([call(rates).http_500(), http_send(40)])
        .blames(Basis::Failure, "rates SELECT tariffs: no such table")
        .gives(("rates-1".into(), id("SELECT tariffs", 5)), |it| {
            it.cause.map(|it| (it.site.host, it.site.span)).unwrap()
        });
    failed_quote([http_send(40)]).blames(Basis::Failure, "gateway quote: HTTP 500");
}

#[test]
fn a_status_code_with_no_error_status_is_a_failure() {
    let rates = server("rates", "lookup", 3, 20).with("rpc.grpc.status_code", "13");
    failed_quote([call(rates).with("rpc.grpc.status_code", "13")]).blames(Basis::Failure, "rates lookup: gRPC 13");
}

#[test]
fn a_handled_failure_is_not_the_cause() {
    let cache = |from_ms| {
        inner("cache", from_ms, from_ms + 6).over([client("GET key", from_ms + 1, from_ms + 5).failed("timeout")])
    };
    failed_quote([client("INSERT", 2, 9).failed("deadlock"), cache(40)])
        .blames(Basis::Failure, "gateway INSERT: deadlock");
    failed_quote([cache(40)]).blames(Basis::Failure, "gateway quote: HTTP 500");

    // A stock SDK's inner service fires the first trigger, though its caller got by without it.
    let optional = inner("suggest", 1, 12).over([call(server("ads", "pick", 3, 9).http_500()).http_500()]);
    let tree = failed_quote([optional, client("INSERT", 20, 40).failed("deadlock")]).tree;
    kept(Class::Error, "ads", "pick", tree).blames(Basis::Failure, "gateway INSERT: deadlock");
}

#[test]
fn the_last_retry_decides_and_the_first_of_parallel_failures() {
    failed_quote([client("try", 1, 9).failed("busy"), client("try", 20, 30).failed("full")])
        .blames(Basis::Failure, "gateway try: full");
    failed_quote([client("left", 1, 30).failed("cancelled"), client("right", 2, 29).failed("full")])
        .blames(Basis::Failure, "gateway right: full");
}

#[test]
fn a_failure_is_followed_through_a_framework_span_that_never_fails() {
    let handler = inner("handler", 1, 49).over([call(server("rates", "lookup", 5, 44).failed("no tariff")).http_500()]);
    failed_quote([handler]).blames(Basis::Failure, "rates lookup: no tariff");
}

/// Express's spans. Only the middle one fails, and only if the handler throws.
fn express(to_ms: u64, thrown: Option<&'static str>, children: impl IntoIterator<Item = Tree>) -> Tree {
    let handler = thrown.into_iter().fold(inner("request handler", 2, to_ms), Tree::failed);
    let noise = (0..20).map(|at| inner("middleware", at, at + 1));
    inner("router", 1, to_ms).over([handler.over([inner("route", 3, to_ms).over(noise).over(children)])])
}

#[test]
fn a_query_or_a_handler_that_fails_under_framework_spans_is_the_cause() {
    let query = |from_ms| client("SELECT", from_ms, from_ms + 4).failed("timeout");
    for thrown in [None, Some("Error")] {
        failed_quote([express(48, thrown, [query(26), query(42)])])
            .blames(Basis::Failure, "gateway SELECT: timeout")
            .gives(id("SELECT", 42), |it| it.cause.unwrap().site.span);
    }
    failed_quote([express(48, Some("TypeError"), [query(4)])])
        .blames(Basis::Failure, "gateway request handler: TypeError");
    failed_quote([express(48, None, [inner("cache", 41, 47).over([query(42)])])])
        .blames(Basis::Failure, "gateway quote: HTTP 500");
}

#[test]
fn a_failure_beside_a_failed_callee_under_framework_spans_does_not_take_its_place() {
    let rates = || call(server("rates", "lookup", 5, 30).failed("no tariff")).http_500();
    for beside in [client("get", 4, 27).failed("timeout"), inner("audit", 44, 46).failed("full")] {
        failed_quote([express(48, None, [rates(), beside])]).blames(Basis::Failure, "rates lookup: no tariff");
    }
}

#[test]
fn a_call_that_could_not_connect_names_its_callee() {
    let refused = |to_ms| {
        let connect = inner("tcp.connect", 46, 47).failed("ECONNREFUSED");
        client("GET", 45, to_ms).failed("ECONNREFUSED").with("http.url", "http://rates/").over([connect])
    };
    let refused = |to_ms| refused(to_ms).with("http.method", "GET");
    failed_quote([refused(48)]).blames(Basis::Missing, "rates GET: ECONNREFUSED");
    // Node dates a start to the millisecond, so a span can seem to end after its visit.
    failed_quote([express(51, None, [refused(51)])]).blames(Basis::Missing, "rates GET: ECONNREFUSED");
    let unsigned = client("GET", 45, 48).failed("no key").with("http.method", "GET").with("http.url", "http://rates/");
    failed_quote([unsigned.over([inner("sign", 46, 47).failed("no key")])])
        .blames(Basis::Failure, "gateway sign: no key");
}

#[test]
fn a_killed_service_is_the_cause_and_not_its_caller() {
    let refused = || client("GET", 2, 4).failed("connection refused").with("http.method", "GET");
    failed_quote([refused().unanswered_by("rates"), http_send(40)])
        .counted_only()
        .blames(Basis::Missing, "rates GET: connection refused")
        .gives(id("GET", 2), |it| it.cause.unwrap().site.span);
    failed_quote([refused().with("http.url", "http://user:secret@rates:8000/a?b")])
        .blames(Basis::Missing, "rates:8000 GET: connection refused");
    failed_quote([client("GET", 2, 4).failed("reset")])
        .gap("rates-1", GapReason::Unreachable, id("GET", 2))
        .blames(Basis::Missing, "rates-1 GET: reset");

    let dying = server("rates", "lookup", 3, 9).never_ends().over([inner("parse", 4, 5)]);
    failed_quote([call(dying).unanswered_by("rates").failed("reset")])
        .gap("rates-1", GapReason::Crashed, id("call rates", 2))
        .counted_only()
        .blames(Basis::Missing, "rates lookup: the process died");
}

#[test]
fn a_refused_call_names_its_service_though_it_records_a_reply() {
    let refused = call(server("rates", "lookup", 3, 4).lost()).failed("refused").with("http.method", "GET");
    let case = failed_quote([refused.with("server.address", "10.0.0.9")]);
    let cause = case.headline(&merged(&case.tree.visits(false), 0)).cause.unwrap();
    assert_eq!((cause.basis, cause.site.service.as_str()), (Basis::Missing, "rates"));
}

#[test]
fn a_deadline_names_the_service_that_did_not_answer_and_the_call_that_gave_up() {
    let call = client("Rates/Lookup", 2, 40).failed("").with("rpc.grpc.status_code", "4").unanswered_by("");
    failed_quote([call.over([server("rates", "lookup", 3, 900).failed("cancelled")]), http_send(45)])
        .blames(Basis::Missing, "rates lookup: gRPC 4")
        .gives(id("Rates/Lookup", 2), |it| it.cause.unwrap().site.span)
        .is_listed_as("gateway quote", 900, Some(50));
}

#[test]
fn a_timeout_that_cancels_a_call_names_the_service_that_was_called() {
    let cancelled = |from_ms, to_ms| client("GET depots", from_ms, to_ms).unanswered_by("depots");
    let routing =
        |calls: Vec<_>| failed_quote([call(server("routing", "route", 2, 42).http_500().over(calls)).http_500()]);
    routing(vec![cancelled(5, 41), cancelled(6, 41)])
        .counted_only()
        .blames(Basis::Missing, "depots GET depots: HTTP 500");
    routing(vec![cancelled(5, 41).over([server("depots", "capacity", 900, 905)])])
        .counted_only()
        .blames(Basis::Missing, "depots GET depots: HTTP 500");
    // A call that the failure itself cut short, and one that was given up long before the failure.
    for calls in [vec![cancelled(35, 41)], vec![cancelled(3, 30)]] {
        routing(calls).counted_only().blames(Basis::Failure, "routing route: HTTP 500");
    }
}

#[test]
fn a_stored_digest_keeps_the_call_that_a_timeout_gave_up() {
    let depots = server("depots", "capacity", 6, 900).over([inner("count", 7, 899)]);
    let given_up = client("GET depots", 5, 41).unanswered_by("depots").over([depots]);
    let tiles = (0..12).map(|at| call(server("maps", "tile", 3 + at, 5 + 2 * at)));
    let route = server("routing", "route", 2, 42).http_500().over(tiles).over([given_up]);
    failed_quote([call(route).http_500()]).counted_only().blames(Basis::Missing, "depots GET depots: HTTP 500");
}

#[test]
fn a_failure_just_after_a_hedge_is_not_put_down_to_the_replica_that_lost_it() {
    let loser = || client("call depots", 3, 40).unanswered_by("depots");
    let winner = |from_ms, to_ms| call(server("depots", "capacity", from_ms, to_ms));
    let routing = |calls: [_; 2]| {
        let work = (0..12).map(|at| call(server("maps", "tile", 4 + at, 20 + at)));
        let route = server("routing", "route", 2, 42).failed("no depot").over(work).over(calls);
        failed_quote([call(route).http_500()]).counted_only()
    };
    // The winner ends as the loser is given up, or is still being read then.
    for winner in [winner(39, 39), winner(30, 39), winner(30, 40)] {
        routing([loser(), winner]).blames(Basis::Failure, "routing route: no depot");
    }
    // One shard answered long before the timeout that ended the wait for another.
    routing([loser(), winner(6, 30)]).blames(Basis::Missing, "depots call depots: no depot");
}

#[test]
fn a_failure_beyond_a_host_whose_spans_are_lost_is_still_the_cause() {
    let customs = server("customs", "duty", 10, 30).http_500().over([inner("load tariffs", 12, 28).failed("no table")]);
    let rates = server("rates", "lookup", 3, 40).http_500().over([call(customs).http_500()]).lost();
    failed_quote([call(rates).with("http.method", "GET").http_500()])
        .gap("rates-1", GapReason::Unreachable, id("call rates", 2))
        .blames(Basis::Failure, "customs load tariffs: no table");
}

#[test]
fn a_call_that_was_answered_with_an_error_from_outside_the_fleet_is_a_failure() {
    let bank =
        call(server("bank", "pay", 3, 45).lost()).with("http.method", "POST").with("server.address", "bank.example");
    failed_quote([bank.http_500()]).blames(Basis::Failure, "gateway call bank: HTTP 500");
}

#[test]
fn a_queue_task_sets_the_duration_and_has_the_wait() {
    let task = server("mailer", "send mail", 60, 4060).kind(SpanKind::Consumer).over([client("SMTP", 70, 4050)]);
    let publish = inner("publish", 40, 42).kind(SpanKind::Producer).over([task]);
    let tree = server("gateway", "order", 0, 49).over([client("INSERT", 2, 38), publish]);
    kept(Class::Slow, "mailer", "send mail", tree)
        .is_listed_as("gateway order", 4060, Some(49))
        .blames(Basis::Wait, "mailer SMTP: ")
        .gives(3980 * MS, |it| it.longest_wait.unwrap().duration_ns);
}

#[test]
fn a_slow_request_does_not_wait_for_its_queue_task() {
    let task = server("mailer", "send mail", 60, 4060).kind(SpanKind::Consumer).over([client("SMTP", 70, 4050)]);
    let tree = server("gateway", "order", 0, 49).over([client("INSERT", 2, 38), inner("publish", 40, 42).over([task])]);
    kept(Class::Slow, "gateway", "order", tree).blames(Basis::Wait, "gateway INSERT: ");
}

#[test]
fn a_failed_queue_task_is_the_cause_only_of_its_own_trigger() {
    let task = || {
        server("mailer", "send", 20, 45)
            .kind(SpanKind::Consumer)
            .failed("")
            .over([client("SMTP", 21, 44).failed("bounced")])
    };
    kept(Class::Error, "mailer", "send", server("gateway", "order", 0, 9).over([task()]))
        .blames(Basis::Failure, "mailer SMTP: bounced");
    failed_quote([task()]).blames(Basis::Failure, "gateway quote: HTTP 500");
}

#[test]
fn the_longest_wait_is_found_deep_in_a_chain_of_hosts_whose_clocks_differ() {
    let services = ["a", "b", "c", "d", "e", "f", "g", "h"];
    let cache = client("GET key", 41, 45).failed("miss");
    let mut tree = server("db", "query", 40, 960).over([cache, inner("lock", 50, 950)]);
    for (depth, service) in (1..).zip(services) {
        let (from_ms, skew_ms) = (40 - depth * 4, (depth as i64 % 3 - 1) * 180_000);
        tree = server(service, "serve", from_ms, 960 + depth * 4)
            .over([inner("check", from_ms, from_ms + 1), call(tree)])
            .skewed(skew_ms);
    }
    kept(Class::Slow, "h", "serve", tree).blames(Basis::Wait, "db lock: ").is_listed_as("h serve", 984, Some(984));
}

#[test]
fn a_slow_network_is_the_callers_wait() {
    let tree =
        server("gateway", "quote", 0, 900).over([client("GET", 1, 890).over([server("rates", "lookup", 880, 885)])]);
    kept(Class::Slow, "gateway", "quote", tree).blames(Basis::Wait, "gateway GET: ");
}

#[test]
fn a_trace_without_its_entry_has_a_title_and_its_true_duration() {
    let visits =
        [call(server("auth", "check", 2, 4)), call(server("rates", "lookup", 7, 21).over([inner("scan", 8, 20)]))];
    kept(Class::Manual, "", "", server("gateway", "quote", 0, 30).lost().over(visits))
        .gap("gateway-1", GapReason::Unreachable, 0)
        .is_listed_as("auth check", 19, None)
        .blames(Basis::Wait, "rates scan: ");
}

#[test]
fn a_request_that_is_still_running_lasts_until_its_trigger_and_blames_no_finished_span() {
    kept(Class::Slow, "gateway", "quote", server("gateway", "quote", 0, 0).never_ends().over([inner("parse", 1, 2)]))
        .counted_only()
        .is_listed_as("gateway quote", 9000, None)
        .gives(None, |it| it.cause);
}

#[test]
fn a_request_that_hangs_lasts_until_the_verdict_and_has_the_wait() {
    let hung = |callee: Tree| {
        let tree = server("gateway", "quote", 0, 0).never_ends().over([callee]).skewed(60_000);
        let mut case = kept(Class::Manual, "api", "", tree).gap("gateway-1", GapReason::Running, 0).counted_only();
        case.trigger.host = "api".into();
        case.gap("depots-1", GapReason::Running, 0).measured(&[("gateway-1", 60_000), ("depots-1", 0)])
    };
    let wait = |it: Headline| it.longest_wait.map(|wait| (wait.site.service, wait.duration_ns / MS));
    hung(call(server("rates", "lookup", 2, 8)))
        .is_listed_as("gateway quote", 20_000, None)
        .gives(START_NS + 60_000 * MS, |it| it.start_unix_ns)
        .gives(Some(("gateway".into(), 19_991)), wait);
    hung(server("depots", "list", 5, 5).never_ends()).gives(Some(("depots".into(), 19_995)), wait);
}

#[test]
fn a_call_that_is_answered_after_a_revision_is_not_missing() {
    let quote = server("gateway", "quote", 0, 900);
    let case = kept(Class::Slow, "gateway", "quote", quote.over([client("GET", 1, 890).answered_by("rates")]));
    let Visit { source, records, .. } = &case.tree.visits(false)[0];
    let read = |records| trace::read_piece(source, records);
    // The first revision has the visit's beginning and its call. The host then sends the whole visit.
    let mut digest = read(&records[..2]).compacted();
    digest.merge(read(records));
    assert_eq!(case.headline(&digest).cause.unwrap().basis, Basis::Wait);
}

#[test]
fn a_failure_that_its_parent_caught_and_long_outlived_is_not_the_cause() {
    let quote = |error: &str, children: Vec<Tree>| {
        kept(Class::Error, "gateway", "quote", server("gateway", "quote", 0, 900).failed(error).over(children))
    };
    let cache = |to_ms| inner("cache", 1, to_ms).failed("miss");
    quote("no key", vec![cache(2), inner("SELECT", 3, 800)]).blames(Basis::Failure, "gateway quote: no key");
    // The same error, an error that wraps it at once, and one that waits for the rest of a fan-out.
    for case in [
        quote("miss", vec![cache(2)]),
        quote("wrapped", vec![cache(890)]),
        quote("one failed", vec![cache(5), inner("SELECT", 2, 890)]),
    ] {
        case.blames(Basis::Failure, "gateway cache: miss");
    }
}

#[test]
fn a_caller_that_is_slow_to_pass_a_failure_on_is_not_the_cause() {
    let quote = |error: &str, to_ms, later: Vec<Tree>| {
        let rates = call(server("rates", "lookup", 6, 16).failed("ValueError")).http_500();
        kept(
            Class::Error,
            "gateway",
            "quote",
            server("gateway", "quote", 0, to_ms).failed(error).over([rates]).over(later),
        )
    };
    for case in [
        quote("QuoteFailed", 200, vec![]),
        quote("HTTPError", 3000, vec![]),
        quote("HTTPError", 90, vec![inner("render the error page", 20, 88)]),
    ] {
        case.blames(Basis::Failure, "rates lookup: ValueError");
    }
    for case in [quote("KeyError", 90, vec![inner("SELECT", 20, 88)]), quote("KeyError", 900, vec![])] {
        case.blames(Basis::Failure, "gateway quote: KeyError");
    }
}

#[test]
fn a_caller_that_rolls_back_before_it_passes_a_failure_on_is_not_the_cause() {
    let book = |to_ms, later: Vec<Tree>| {
        let rates = call(server("rates", "lookup", 62, 66).failed("ValueError")).http_500();
        // One earlier query outlasts the rollback, so a reduction has no other reason to keep that.
        let earlier = [inner("SELECT", 1, 60)].into_iter().chain((0..40).map(|_| inner("decode", 2, 59)));
        let handler = inner("book", 60, to_ms).failed("BookingFailed").over([rates]).over(later);
        let tree = server("gateway", "book", 0, to_ms + 1).http_500().over(earlier).over([handler]);
        kept(Class::Error, "gateway", "book", tree)
    };
    for name in ["ROLLBACK", "pg.query:ROLLBACK freight", "sql.tx.rollback"] {
        book(110, vec![inner(name, 68, 108)]).blames(Basis::Failure, "rates lookup: ValueError");
    }
    book(200, vec![inner("ROLLBACK", 68, 70), inner("SELECT", 70, 198)])
        .blames(Basis::Failure, "gateway book: BookingFailed");
}

#[test]
fn a_callee_whose_clock_is_behind_does_not_name_the_trace() {
    let work = (0..40).map(|at| inner("render", 100 + 40 * at, 130 + 40 * at));
    let auth = call(server("auth", "check", 2, 12));
    let tree = server("gateway", "quote", 0, 2000).over([auth]).over(work).called_from_outside().skewed(5);
    Case { sdks: &[true], ..kept(Class::Manual, "", "", tree) }.is_listed_as("gateway quote", 2000, Some(2000));
}

#[test]
fn a_measured_skew_changes_neither_cause_nor_duration() {
    let tries = [
        server("rates", "lookup", 2, 20).failed("first try"),
        server("spare", "lookup", 25, 48).failed("last try").skewed(-5000),
    ];
    let mail = server("mailer", "mail", 20, 70).kind(SpanKind::Consumer).skewed(5000);
    failed_quote([client("call rates", 1, 49).http_500().over(tries), inner("send", 10, 11).over([mail])])
        .measured(&[("gateway-1", 0), ("rates-1", 0), ("spare-1", -5000), ("mailer-1", 5000)])
        .blames(Basis::Failure, "spare lookup: last try")
        .is_listed_as("gateway quote", 70, Some(50));
}

#[test]
fn a_callee_that_runs_after_its_caller_gave_up_sets_the_duration() {
    let late = |call: Tree| {
        failed_quote([call.over([server("rates", "lookup", 5000, 5010)])]).measured(&[("gateway-1", 0), ("rates-1", 0)])
    };
    late(client("GET", 1, 49).failed("timeout")).is_listed_as("gateway quote", 5010, Some(50));
    // A callee that answered ran during its call, whatever its spans' times say.
    late(client("GET", 1, 49)).is_listed_as("gateway quote", 50, Some(50));
}

#[test]
fn an_applications_own_trigger_is_not_explained_by_a_handled_failure() {
    let tree = server("gateway", "quote", 0, 50).over([client("GET key", 1, 5).failed("miss")]);
    kept(Class::Error, "gateway", "quote", tree).gives(None, |it| it.cause);
}

#[test]
fn the_last_request_under_a_reused_trace_id_gives_the_cause() {
    let later = server("gateway", "quote", 7_200_000, 7_200_050).failed("out of memory");
    let case = failed_quote([]);
    let visits: Vec<Visit> = [&case.tree, &later].iter().flat_map(|tree| tree.visits(false)).collect();
    let headline = case.headline(&merged(&visits, 0));
    assert_eq!((headline.start_unix_ns, headline.cause.unwrap().error.as_str()), (START_NS, "out of memory"));
}

#[test]
fn a_giant_has_a_small_digest_and_its_true_cause() {
    let shard = |number: u64| {
        let spans = (0..300).map(|at| client("read", 10 + at, 11 + at).failed("stale"));
        call(server("shard", &format!("scan {number}"), 2 + number % 7, 400 + number).over(spans))
    };
    let guilty = server("index", "merge", 900, 940).http_500().over([client("write", 901, 939).failed("disk full")]);
    let tree = server("gateway", "quote", 0, 999).http_500().over((0..300).map(shard).chain([call(guilty).http_500()]));
    let visits = tree.visits(false);
    for visit in &visits {
        // Only the shards can tell which of the gateway's calls had the longest wait, so its piece has up to 128.
        let most_bytes = if visit.source.service == "gateway" { 6000 } else { 800 };
        assert!(piece(&mut Builder::default(), &visit.source, &visit.records).len() < most_bytes);
    }
    for seed in 0..3 {
        let digest = merged(&visits, seed).compacted();
        let bytes = postcard::to_stdvec(&digest).unwrap().len();
        assert!(bytes < 6500, "seed {seed}: {bytes} bytes");
        assert_eq!(failed_quote([]).headline(&digest).cause.unwrap().error, "disk full", "seed {seed}");
    }
}

#[test]
fn a_healthy_visit_takes_tens_of_bytes() {
    let spans = (0..40).map(|at| inner("parse", 10 + at, 11 + at));
    let visits =
        server("gateway", "quote", 0, 99).over([call(server("rates", "lookup", 2, 50).over(spans))]).visits(false);
    assert!(piece(&mut Builder::default(), &visits[0].source, &visits[0].records).len() < 100);
}

#[test]
fn a_damaged_digest_never_panics() {
    let case = failed_quote([call(server("rates", "lookup", 3, 20).http_500()).http_500(), inner("parse", 30, 40)]);
    let (intact, random) =
        (postcard::to_stdvec(&merged(&case.tree.visits(false), 0)).unwrap(), &mut StdRng::seed_from_u64(1));
    let mut finished = 0;
    for _ in 0..20_000 {
        let mut bytes = intact.clone();
        (0..3).for_each(|_| bytes[random.random_range(0..intact.len())] = random.random());
        if let Ok(digest) = postcard::from_bytes::<Digest>(&bytes) {
            case.headline(&digest.compacted());
            finished += 1;
        }
    }
    assert!(finished > 1000);
}
