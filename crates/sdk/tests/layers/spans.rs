//! Which trace `tracing`'s spans, events and tasks join, and when they fail it.

use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::Request;
use axum::routing::get;
use backtrail_model::ending::Ending;
use backtrail_sdk::tower::{ClientLayer, ServerLayer};
use backtrail_sdk::{InSpan, Inbound, TracingLayer, span};
use http_body_util::BodyExt;
use tower::ServiceExt;
use tracing::{Instrument, debug_span, error, info, info_span};
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::layer::{Layer as _, SubscriberExt};
use tracing_subscriber::registry;

use crate::common::{Host, show};
use crate::{fetch, serve, tree_of};

fn subscribe(host: &Host) -> tracing::subscriber::DefaultGuard {
    tracing::subscriber::set_default(tracing_subscriber::registry().with(TracingLayer::new(host.recorder.clone())))
}

#[tokio::test]
async fn tracing_spans_and_events_join_the_visit() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    info_span!("outside any visit").in_scope(|| info!("ignored"));
    let handler = async {
        error!(code = 7, "handled");
        let lookup = info_span!("lookup", zone = 3, huge = u64::MAX, found = tracing::field::Empty);
        let work = async {
            tokio::task::yield_now().await;
            debug_span!("too verbose").in_scope(|| drop(span("native")));
            tracing::Span::current().record("found", tracing::field::debug(Some(1)));
            error!(error = "no tariff");
        };
        tokio::spawn(work.instrument(lookup)).await.unwrap();
    };
    handler.in_span(host.recorder.visit("request", Inbound::default())).await;
    assert_eq!(tree_of(&mut host, 1).await, "request\n  lookup !no tariff\n    native\n");
    let spans = host.spans();
    assert_eq!(show(&spans[1].attributes), "zone=3 huge='18446744073709551615' found='Some(1)'");
    let event = &spans[0].events[0];
    assert_eq!((&*event.name, &*show(&event.attributes)), ("handled", "code=7 level='ERROR' target='layers::spans'"));
    assert!(host.triggers.is_empty());
}

#[tokio::test]
async fn a_consumer_span_begins_a_visit() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    let traceparent = "00-0000000000000000000000000000002a-00f067aa0ba902b7-01";
    info_span!("job", otel.kind = "consumer", otel.name = "print label", traceparent).in_scope(|| {
        drop(info_span!("render"));
        error!("out of paper");
    });
    assert_eq!(tree_of(&mut host, 1).await, "print label !out of paper\n  render\n");
    assert_eq!(host.triggers[0].trace, 42.into());
}

#[tokio::test]
async fn a_guard_held_across_an_await_does_not_adopt_another_request() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    let careless = async {
        let _guard = info_span!("careless").entered();
        tokio::task::yield_now().await;
    };
    let other = async { drop(info_span!("own child")) };
    let [first, second] = ["first", "second"].map(|name| host.recorder.visit(name, Inbound::default()));
    tokio::join!(biased; careless.in_span(first), other.in_span(second));
    assert_eq!(tree_of(&mut host, 2).await, "first\n  careless\nsecond\n  own child\n");
}

#[tokio::test]
async fn a_task_in_a_span_that_is_not_recorded_keeps_its_spans() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    let task = async |name| {
        let work = async move { drop(info_span!("work", otel.name = name)) };
        tokio::spawn(work.instrument(debug_span!("task"))).await.unwrap();
    };
    let handler = async {
        task("under a recorded span").instrument(info_span!("quote")).await;
        task("under the request").await;
    };
    handler.in_span(host.recorder.visit("request", Inbound::default())).await;
    assert_eq!(tree_of(&mut host, 2).await, "request\n  quote\n    under a recorded span\n  under the request\n");
}

#[tokio::test]
async fn a_task_in_tracings_current_span_directly_under_the_server_layer_is_in_its_trace() {
    let subscribers: [fn(TracingLayer) -> tracing::Dispatch; 6] = [
        |layer| registry().with(layer).into(),
        |layer| registry().with(layer).with(LevelFilter::INFO).into(),
        |layer| registry().with(layer.with_filter(LevelFilter::INFO)).into(),
        |layer| registry().with(layer.max_level(tracing::Level::DEBUG)).into(),
        |layer| registry().with(layer.all_roots()).into(),
        |layer| registry().with(tracing_subscriber::reload::Layer::new(layer).0).into(),
    ];
    for (place, subscriber) in subscribers.into_iter().enumerate() {
        let mut host = Host::new("host-0");
        let _subscriber = tracing::dispatcher::set_default(&subscriber(TracingLayer::new(host.recorder.clone())));
        let handler = get(async || tokio::spawn(async { drop(info_span!("work")) }.in_current_span()).await.unwrap());
        let router = Router::new().route("/", handler).layer(ServerLayer::new(host.recorder.clone()));
        let connection = info_span!("connection");
        for _ in 0..2 {
            let request = router.clone().oneshot(Request::get("/").body(Body::empty()).unwrap());
            drop(request.instrument(connection.clone()).await.unwrap());
        }
        assert_eq!(host.drain().tree(), "GET /\n  work\n".repeat(2), "subscriber {place}");
    }
}

#[tokio::test]
async fn the_server_layers_tracing_span_hides_an_outer_one_only_for_the_tracing_layer() {
    for (has_layer, is_off, current) in [(true, false, "request"), (true, true, "outer"), (false, false, "outer")] {
        let host = Host::new("host-0");
        let subscriber = registry().with(has_layer.then(|| TracingLayer::new(host.recorder.clone())));
        let _subscriber = tracing::subscriber::set_default(subscriber.with(LevelFilter::INFO));
        let layer = ServerLayer::new(host.recorder.clone());
        let handler = get(async || tracing::Span::current().metadata().unwrap().name());
        let router = Router::new().route("/", handler).layer(if is_off { layer.without_tracing_span() } else { layer });
        let response = router.oneshot(Request::new(Body::empty())).instrument(info_span!("outer")).await.unwrap();
        assert_eq!(response.into_body().collect().await.unwrap().to_bytes(), current);
    }
}

#[test]
fn a_recorded_value_may_log_as_it_is_formatted() {
    let (sender, tree) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let mut host = Host::new("host-0");
        let _subscriber = subscribe(&host);
        let talkative = std::fmt::from_fn(|text| {
            error!("no tariff");
            text.write_str("value")
        });
        let job = info_span!("job", otel.kind = "consumer", found = tracing::field::Empty).entered();
        job.record("found", tracing::field::display(talkative));
        drop(job);
        sender.send(host.drain().tree())
    });
    assert_eq!(tree.recv_timeout(Duration::from_secs(60)).as_deref(), Ok("job !no tariff\n"));
}

#[test]
fn a_long_lived_debug_span_keeps_its_visit_open_unless_it_has_no_parent() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    let job = || info_span!("job", otel.kind = "consumer");
    let (child, _root) = (job().in_scope(|| debug_span!("a")), job().in_scope(|| debug_span!(parent: None, "b")));
    assert_eq!(host.drain().whole_visits(), 1);
    drop(child);
    assert_eq!(host.drain().whole_visits(), 2);
}

#[test]
fn an_event_of_a_task_in_a_debug_span_directly_under_the_request_is_kept() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    let mut visit = host.recorder.visit("request", Inbound::default());
    visit.in_scope(|| debug_span!("task")).in_scope(|| info!("printed"));
    drop(visit);
    assert_eq!(host.drain().whole_visits(), host.spans().len());
    let events: usize = host.spans().iter().map(|span| span.events.len()).sum();
    assert_eq!(events, 1);
}

#[tokio::test]
async fn a_call_from_a_task_in_a_debug_span_directly_under_the_request_is_in_its_trace() {
    let (mut front, mut back) = (Host::new("host-0"), Host::new("host-0"));
    let _subscriber = subscribe(&front);
    let behind = serve(&back, Router::new().route("/", get(async || "ok"))).await;
    let mut visit = front.recorder.visit("request", Inbound::default());
    let (trace, task) = (visit.trace_id(), visit.in_scope(|| debug_span!("task")));
    drop(visit);
    assert_eq!(task.in_scope(backtrail_sdk::current).trace_id(), trace);
    fetch(ClientLayer::new().service("tariffs"), format!("http://{behind}/")).instrument(task).await.unwrap();
    assert!(tree_of(&mut front, 3).await.contains("GET tariffs"));
    assert_eq!((front.replies(), tree_of(&mut back, 1).await.as_str()), (vec![true], "GET /\n"));
    assert!(!backtrail_sdk::current().is_recording());
}

#[tokio::test]
async fn an_event_of_a_task_that_has_only_a_context_is_kept() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    let visit = host.recorder.visit("request", Inbound::default());
    async { error!("out of paper") }.in_span(visit.context()).await;
    drop(visit);
    assert_eq!(tree_of(&mut host, 1).await, "request\n  event\n");
    let events: usize = host.spans().iter().map(|span| span.events.len()).sum();
    assert_eq!((events, host.triggers.len()), (1, 0));
}

#[tokio::test]
async fn tracings_current_span_leads_back_to_a_span_that_was_made_current_by_hand() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    let mut visit = host.recorder.visit("request", Inbound::default());
    let task = async { tokio::spawn(async { drop(info_span!("task")) }.in_current_span()).await.unwrap() };
    tokio::spawn(task.in_span(visit.context())).await.unwrap();
    visit.in_scope(tracing::Span::current).in_scope(|| drop(info_span!("job", otel.kind = "consumer")));
    drop(visit);
    assert_eq!(host.drain().tree(), "request\n  task\n  job\n");
}

#[test]
fn a_job_that_another_request_runs_stays_in_its_own_trace() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    let job = host.recorder.visit("queue", Inbound::default()).in_scope(|| debug_span!("job"));
    host.recorder.visit("flush", Inbound::default()).in_scope(|| job.in_scope(|| drop(info_span!("work"))));
    assert_eq!(host.drain().tree(), "queue\n  work\nflush\n");
}

#[test]
fn a_consumers_span_fires_inside_another_span_and_in_its_messages_trace() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    let mut poll = host.recorder.visit("poll", Inbound::default());
    for traceparent in [&format!("00-{:032x}-{:016x}-01", 7, 8), ""] {
        poll.in_scope(|| info_span!("job", otel.kind = "consumer", traceparent).in_scope(|| error!("bad")));
    }
    let fired = Vec::from_iter(host.drain().triggers.iter().map(|fired| fired.trace));
    assert_eq!(fired, [7.into(), poll.trace_id()]);
}

#[test]
fn a_panic_aborts_a_consumers_span_that_outlives_it() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    let job = info_span!("job", otel.kind = "consumer");
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| job.in_scope(|| panic!("bad message")))).unwrap_err();
    drop(job);
    assert_eq!((host.drain().endings(), host.triggers.len()), (vec![Ending::Aborted], 0));
}

/// A layer that notes the span and the values of each `record`.
#[derive(Clone, Default)]
struct Records(std::sync::Arc<std::sync::Mutex<Vec<(tracing::Id, String)>>>);

impl<S: tracing::Subscriber> tracing_subscriber::Layer<S> for Records {
    fn on_record(
        &self,
        id: &tracing::Id,
        values: &tracing::span::Record<'_>,
        _: tracing_subscriber::layer::Context<'_, S>,
    ) {
        values.record(&mut |field: &tracing::field::Field, value: &dyn std::fmt::Debug| {
            self.0.lock().unwrap().push((id.clone(), format!("{field}={value:?}")));
        });
    }
}

#[test]
fn a_span_that_is_made_current_by_hand_takes_no_field_from_the_tracing_span_around_it() {
    let (host, records) = (Host::new("host-0"), Records::default());
    let logs = tracing_subscriber::Layer::with_filter(records.clone(), tracing::level_filters::LevelFilter::INFO);
    let layers = tracing_subscriber::registry().with(logs).with(TracingLayer::new(host.recorder.clone()));
    let _subscriber = tracing::subscriber::set_default(layers);
    let outer = info_span!("worker", shard = 1, order = tracing::field::Empty).entered();
    let visit = || host.recorder.visit("job", Inbound::default());
    visit().in_scope(|| {
        tracing::Span::current().record("order", 7);
        visit().in_scope(|| _ = tracing::Span::current().record("shard", 2));
    });
    assert_eq!(*records.0.lock().unwrap(), ["order=7", "shard=2"].map(|text| (outer.id().unwrap(), text.to_owned())));
}

#[test]
fn a_task_under_a_tracing_span_from_outside_its_visit_stays_in_its_trace() {
    for outer in [|| info_span!("worker"), || info_span!("worker", shard = 1)] {
        let mut host = Host::new("host-0");
        let _subscriber = subscribe(&host);
        let _outer = outer().entered();
        let task_of = |job| host.recorder.visit(job, Inbound::default()).in_scope(tracing::Span::current);
        let [first, second] = ["first", "second"].map(task_of);
        drop(info_span!("no job's work"));
        first.in_scope(|| drop(info_span!("a")));
        second.in_scope(|| drop(info_span!("b")));
        assert_eq!(host.drain().tree(), "first\n  a\nsecond\n  b\n");
    }
}

#[test]
fn a_consumer_that_survives_the_panic_of_a_task_in_its_span_has_not_failed() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    info_span!("job", otel.kind = "consumer").in_scope(|| {
        let task = tracing::Span::current();
        std::thread::spawn(move || task.in_scope(|| panic!("no preview"))).join().unwrap_err();
    });
    assert_eq!((host.drain().endings(), host.triggers.len()), (vec![Ending::Aborted], 0));
}

#[tokio::test]
async fn a_handlers_panic_fires_though_its_dispatcher_logs_in_its_span() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    let job = info_span!("job", otel.kind = "consumer");
    job.in_scope(|| info!("received"));
    tokio::spawn(async { panic!("bad message") }.instrument(job.clone())).await.unwrap_err();
    job.in_scope(|| info!("done"));
    drop(job);
    assert_eq!((host.drain().endings(), host.triggers.len()), (vec![Ending::Aborted], 0));
}

#[tokio::test]
async fn a_consumers_panic_fires_though_a_task_in_its_span_goes_on() {
    for has_moved in [false, true] {
        let mut host = Host::new("host-0");
        let _subscriber = subscribe(&host);
        let (job, (give, task)) = (info_span!("job", otel.kind = "consumer"), tokio::sync::oneshot::channel());
        if has_moved {
            job.in_scope(|| info!("received"));
        }
        let consume = async {
            give.send(tokio::spawn(async {}.in_current_span())).unwrap();
            panic!("bad message")
        };
        tokio::spawn(consume.instrument(job)).await.unwrap_err();
        task.await.unwrap().await.unwrap();
        assert_eq!((host.drain().endings(), host.triggers.len()), (vec![Ending::Aborted], 0));
    }
}

#[test]
fn a_panic_fails_a_consumers_span_that_closes_as_it_unwinds() {
    let mut host = Host::new("host-0");
    let _subscriber = subscribe(&host);
    std::panic::catch_unwind(|| info_span!("job", otel.kind = "consumer").in_scope(|| panic!("bad message")))
        .unwrap_err();
    assert_eq!((host.drain().tree().as_str(), host.triggers.len()), ("job !panicked\n", 1));
}
