//! Backtrail's own rows.

use std::convert::Infallible;
use std::hint::black_box;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use axum::http::{HeaderValue, Request, Response, Uri};
use backtrail_model::Epoch;
use backtrail_model::record::{self, Body};
use backtrail_ring::Rings;
use backtrail_sdk::tower::{ClientLayer, ServerLayer};
use backtrail_sdk::{Call, Inbound, Peer, REPLY_HEADER, Recorder, Route, Span, TracingLayer};
use backtrail_span::inline;
use tower::{Layer, Service, service_fn};
use tracing::Dispatch;
use tracing_subscriber::layer::SubscriberExt;

use crate::workload::{SPAN_BYTES, Values, Workload, fill, spans_of};
use crate::{BURST, Burst, Row};

const ADDRESS: &str = "10.0.0.7:8080";
/// A record's span has no trace ID.
const TRACE_ID_BYTES: usize = 18;

/// A recorder with the default settings, and its agent. With `sized`, the agent checks the size of the spans.
fn recorder(sized: bool) -> (Recorder, impl FnMut() -> usize) {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let shared = folder.path().join(backtrail_ring::RINGS_FOLDER);
    std::fs::create_dir(&shared).unwrap();
    std::fs::write(shared.join(backtrail_model::trail::KEY_FILE), crate::workload::KEY.to_string()).unwrap();
    let recorder = Recorder::builder("rates").data_dir(folder.path()).build().unwrap();
    let mut rings = Rings::open(folder.path(), "host-0", Epoch(1), 0).unwrap();
    let collect = move || {
        let (_keep, mut spans, mut bytes, mut span) = (&folder, 0, 0, Vec::new());
        rings.drain(Instant::now(), 1, |batch| {
            assert!(!batch.corrupt && batch.dropped_records == 0);
            for (record, _) in record::records(batch.records).map(Result::unwrap) {
                if let Body::Templated { template, values } = record.body {
                    span.clear();
                    inline::decode(batch.templates, template, values, &mut span).unwrap();
                    (spans, bytes) = (spans + 1, bytes + span.len() + TRACE_ID_BYTES);
                }
            }
        });
        rings.commit();
        assert!(!sized || (bytes / spans).abs_diff(SPAN_BYTES) < 25, "spans have {} bytes", bytes / spans);
        spans
    };
    (recorder, collect)
}

/// Trail in, 3.33 spans, and a call whose two headers go out.
#[inline]
fn visit(recorder: &Recorder, workload: &Workload, number: usize) -> (Call, Span) {
    let (headers, spans) = (workload.headers(number), spans_of(number));
    let mut visit = recorder.visit("GET /quote/{id}", Inbound::new(&headers.traceparent, &headers.tracestate));
    fill(&mut visit, workload.values(spans.start));
    for span in spans.skip(1) {
        fill(&mut visit.span("look up tariff"), workload.values(span));
    }
    let call = visit.call(Peer { dialled: ADDRESS, service: "tariffs" });
    black_box((&call.traceparent(), &call.tracestate()));
    (call, visit)
}

fn ready<T>(future: impl Future<Output = Result<T, Infallible>>) -> T {
    match pin!(future).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(Ok(output)) => output,
        Poll::Pending => unreachable!("nothing here waits"),
    }
}

fn request(workload: &'static Workload, number: usize) -> Request<()> {
    let (headers, mut request) = (workload.headers(number), Request::new(()));
    *request.uri_mut() = Uri::from_static("/quote/1234");
    request.headers_mut().insert("traceparent", HeaderValue::from_static(&headers.traceparent));
    request.headers_mut().insert("tracestate", HeaderValue::from_static(&headers.tracestate));
    request
}

fn outbound() -> Request<()> {
    let mut request = Request::new(());
    *request.uri_mut() = Uri::from_static("http://10.0.0.7:8080/tariff/3");
    request
}

async fn callee(workload: &'static Workload, request: Request<()>) -> Result<Response<String>, Infallible> {
    let mut response = Response::new(String::new());
    response.headers_mut().insert(REPLY_HEADER, HeaderValue::from_static(&workload.headers(0).reply));
    black_box(request);
    Ok(response)
}

/// Serves a burst of requests, each of which makes one call.
fn serve<Server, Body>(burst: &mut Burst<'_>, workload: &'static Workload, mut server: Server)
where
    Server: Service<Request<()>, Response = Response<Body>, Error = Infallible>,
{
    burst.each(|number| drop(black_box(ready(server.call(request(workload, number))))));
}

fn tracing_spans(burst: &mut Burst<'_>, workload: &Workload) {
    burst.each(|number| {
        let Values { numbers: [a, b, c], texts: [d, e, f, g, h] } = workload.values(number);
        let _entered = tracing::info_span!(
            "look up tariff",
            parcel.count = a,
            retry.count = b,
            message.size = c,
            request.id = d,
            session.id = e,
            shipment.id = f,
            code.function = g,
            db.query.text = h
        )
        .entered();
    });
}

pub fn rows(workload: &'static Workload) -> Vec<Row> {
    let row = |name, spans, sized, record: fn(&Recorder, &'static Workload, &mut Burst<'_>)| {
        let (recorder, collect) = recorder(sized);
        Row::new(name, spans, collect, move |burst| record(&recorder, workload, burst))
    };
    let (traced, collect) = recorder(true);
    let with_layer = Dispatch::new(tracing_subscriber::registry().with(TracingLayer::new(traced.clone())));
    let bare = Dispatch::new(tracing_subscriber::registry());
    vec![
        row("span: backtrail", BURST + 1, true, |recorder, workload, burst| {
            let visit = recorder.visit("GET /quote/{id}", Inbound::default());
            burst.each(|number| fill(&mut visit.span("look up tariff"), workload.values(number)));
        }),
        row("visit: backtrail", BURST * 10 / 3, true, |recorder, workload, burst| {
            burst.each(|number| drop(visit(recorder, workload, number)));
        }),
        row("visit: with both replies", BURST * 10 / 3, true, |recorder, workload, burst| {
            burst.each(|number| {
                let (call, visit) = visit(recorder, workload, number);
                call.replied(&workload.headers(number).reply, Route::Dialled(ADDRESS));
                black_box(&visit.reply_trail(ADDRESS));
            });
        }),
        row("tower: both layers", 2 * BURST, false, |recorder, workload, burst| {
            let mut client =
                ClientLayer::new().service("tariffs").layer(service_fn(|request| callee(workload, request)));
            let layer = ServerLayer::new(recorder.clone()).listening_on(ADDRESS.parse().unwrap());
            serve(burst, workload, layer.layer(service_fn(|_| client.call(outbound()))));
        }),
        Row::new(
            "tower: no layer",
            0,
            || 0,
            move |burst| serve(burst, workload, service_fn(|_| callee(workload, outbound()))),
        ),
        Row::new("tracing: with the layer", BURST + 1, collect, move |burst| {
            let mut visit = traced.visit("GET /quote/{id}", Inbound::default());
            visit.in_scope(|| tracing::dispatcher::with_default(&with_layer, || tracing_spans(burst, workload)));
        }),
        Row::new(
            "tracing: registry alone",
            0,
            || 0,
            move |burst| {
                tracing::dispatcher::with_default(&bare, || tracing_spans(burst, workload));
            },
        ),
    ]
}
