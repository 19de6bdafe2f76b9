//! Whether a caller or its callee is named, and that the answer says when the spans cannot tell.

use backtrail_model::{Basis, Class, GapReason, Headline};
use opentelemetry_proto::tonic::trace::v1::span::SpanKind;

use crate::trace::*;
use crate::{Case, failed_quote, kept};

fn cancelled(from_ms: u64, to_ms: u64) -> Tree {
    client("GET", from_ms, to_ms).unanswered_by("depots")
}

fn route(error: &str, to_ms: u64, children: impl IntoIterator<Item = Tree>) -> Case {
    kept(Class::Error, "routing", "route", server("routing", "route", 0, to_ms).failed(error).over(children))
}

fn is_approximate(headline: Headline) -> bool {
    headline.is_cause_approximate
}

#[test]
fn tries_that_each_time_out_name_the_service_that_was_called() {
    for (tries, every_ms) in [(3, 201), (3, 900), (12, 201)] {
        for error in ["HTTP 504", "NoRoute"] {
            // The last try is the shortest, so a reduction does not keep it for its length.
            let calls = (0..tries).map(|at| cancelled(1 + at * every_ms, 201 + at * every_ms - at));
            route(error, 203 + (tries - 1) * every_ms, calls)
                .counted_only()
                .blames(Basis::Missing, &format!("depots GET: {error}"));
        }
    }
}

#[test]
fn a_call_that_times_out_after_other_work_names_the_service_that_was_called() {
    for (error, to_ms) in [("HTTP 504", 503), ("HTTP 503", 503), ("TimeoutError", 503), ("TimeoutError", 600)] {
        route(error, to_ms, [inner("SELECT", 1, 300), cancelled(301, 501)])
            .counted_only()
            .blames(Basis::Missing, &format!("depots GET: {error}"));
    }
}

#[test]
fn a_caller_that_may_have_failed_for_a_call_that_it_gave_up_is_named_with_doubt() {
    for (error, from_ms) in [("HTTP 504", 480), ("NoRoute", 301)] {
        route(error, 503, [inner("SELECT", 1, from_ms), cancelled(from_ms, 501)])
            .counted_only()
            .blames(Basis::Failure, &format!("routing route: {error}"))
            .gives(true, is_approximate);
    }
    route("NoRoute", 503, [cancelled(1, 20), inner("SELECT", 21, 500)]).gives(false, is_approximate);
}

#[test]
fn a_caller_that_goes_on_after_a_failed_call_and_then_fails_is_named_with_doubt() {
    let rates = || call(server("rates", "lookup", 3, 6).failed("ValueError")).http_500();
    for failed in [rates(), inner("price", 1, 8).failed("ValueError").over([rates()])] {
        route("BookingFailed", 90, [failed, inner("release the seats", 9, 88)])
            .blames(Basis::Failure, "routing route: BookingFailed")
            .gives(true, is_approximate);
    }
    route("KeyError", 90, [inner("price", 1, 8).over([rates()]), inner("SELECT", 9, 88)]).gives(false, is_approximate);
}

#[test]
fn a_service_that_answered_is_not_missing_though_its_spans_are() {
    let rates = || client("GET", 2, 48).answered_by("rates").with("peer.service", "rates");
    let without_agent = |case: Case| case.gap("rates-1", GapReason::Unreachable, id("GET", 2));
    without_agent(failed_quote([rates().with("http.response.status_code", "504").failed("")]))
        .blames(Basis::Failure, "rates GET: HTTP 504");
    without_agent(failed_quote([rates()])).counted_only().blames(Basis::Failure, "gateway quote: HTTP 500");
    without_agent(kept(Class::Slow, "gateway", "quote", server("gateway", "quote", 0, 50).over([rates()])))
        .counted_only()
        .blames(Basis::Wait, "rates-1 GET: ");
}

#[test]
fn a_stock_sdks_request_with_no_status_explains_only_a_timeout() {
    let get = || client("GET", 1, 201).with("http.method", "GET").with("http.url", "http://depots/");
    route("HTTP 504", 203, [get()]).stock_only().blames(Basis::Missing, "depots GET: HTTP 504");
    route("HTTP 504", 203, [get().with("http.status_code", "200")]).blames(Basis::Failure, "routing route: HTTP 504");
    // A span that was made by hand may just leave the status out.
    route("KeyError", 203, [get()])
        .stock_only()
        .blames(Basis::Failure, "routing route: KeyError")
        .gives(true, is_approximate);
    kept(Class::Slow, "routing", "route", server("routing", "route", 0, 203).over([get()]))
        .blames(Basis::Wait, "routing GET: ");
}

#[test]
fn other_work_between_two_tries_is_no_time_spent_waiting() {
    route("HTTP 504", 1003, [cancelled(1, 11), inner("SELECT", 11, 991), cancelled(991, 1001)])
        .counted_only()
        .blames(Basis::Failure, "routing route: HTTP 504");
}

#[test]
fn a_request_with_no_status_was_answered_if_its_callee_ended_within_it() {
    let get = client("GET", 1, 201).with("http.method", "GET").over([server("depots", "find", 5, 150)]);
    route("HTTP 504", 300, [get]).stock_only().blames(Basis::Failure, "routing route: HTTP 504");
}

#[test]
fn a_span_is_not_blamed_for_the_child_of_another_span_with_its_id() {
    let handled = inner("warm", 3, 9).with_id(7).over([inner("read cache", 4, 8).failed("CacheMiss")]);
    let rates = server("rates", "GET /rates", 2, 10).over([handled]);
    failed_quote([call(rates), inner("price", 20, 49).with_id(7).failed("CacheMiss")])
        .blames(Basis::Failure, "gateway price: CacheMiss")
        .gives(7, |it| it.cause.unwrap().site.span);

    let handled = inner("warm", 3, 9).with_id(7).over([inner("read cache", 4, 8).failed("CacheMiss")]);
    failed_quote([handled, inner("price", 20, 49).with_id(7).failed("CacheMiss")])
        .blames(Basis::Failure, "gateway price: CacheMiss");
}

#[test]
fn a_caller_whose_callee_may_not_have_exported_its_failure_is_named_with_doubt() {
    let failed =
        || failed_quote([client("GET", 2, 48).with("http.response.status_code", "500").failed("")]).stock_only();
    failed().gap("rates-1", GapReason::Unverified, 0).gives(true, is_approximate);
    failed().gives(false, is_approximate);
}

#[test]
fn a_quick_failure_that_came_after_its_callers_timeout_is_not_the_cause() {
    let late = server("customs", "GET /duty", 2465, 2467).failed("ValueError");
    let get = client("GET", 15, 1055).with("http.request.method", "GET").failed("ReadTimeout").over([late]);
    route("ReadTimeout", 1060, [get]).stock_only().blames(Basis::Missing, "customs GET /duty: ReadTimeout");
}

#[test]
fn a_jobs_last_try_is_the_cause() {
    let tries = || {
        [(20, 1025, "TimeoutError"), (2000, 2030, "KeyError"), (3500, 3530, "KeyError")].map(
            |(from_ms, to_ms, error)| server("worker", "charge", from_ms, to_ms).kind(SpanKind::Consumer).failed(error),
        )
    };
    kept(Class::Error, "worker", "charge", server("shop", "order", 0, 10).over([inner("publish", 2, 5).over(tries())]))
        .blames(Basis::Failure, "worker charge: KeyError")
        .gives(id("charge", 3500), |it| it.cause.unwrap().site.span);
}

#[test]
fn an_exception_is_the_cause_though_writing_its_answer_took_longer() {
    let thrown = || inner("middleware", 0, 3).over([inner("handler", 1, 2).failed("TypeError")]);
    route("HTTP 500", 8, [thrown()]).blames(Basis::Failure, "routing handler: TypeError");
    route("HTTP 500", 8, [thrown(), inner("render", 3, 7)]).blames(Basis::Failure, "routing route: HTTP 500");
    route("HTTP 500", 80, [thrown()]).blames(Basis::Failure, "routing route: HTTP 500");
}

#[test]
fn a_crash_points_to_its_callers_span() {
    let get = client("GET", 2, 48).failed("ConnectionError").over([server("rates", "lookup", 3, 40).never_ends()]);
    failed_quote([get])
        .counted_only()
        .gap("rates-1", GapReason::Crashed, id("GET", 2))
        .blames(Basis::Missing, "rates lookup: the process died")
        .gives(id("GET", 2), |it| it.cause.unwrap().site.span);
}
