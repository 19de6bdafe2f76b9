//! fastrace and the OpenTelemetry SDK, each at its cheapest: static keys, no encoding, and nothing exported.

use std::collections::HashMap;
use std::hint::black_box;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use fastrace::collector::{Config, Reporter, SpanContext, SpanRecord};
use fastrace::local::LocalSpan;
use opentelemetry::propagation::TextMapPropagator;
use opentelemetry::trace::{TraceContextExt, Tracer, TracerProvider};
use opentelemetry::{Context, KeyValue};
use opentelemetry_sdk::error::OTelSdkResult;
use opentelemetry_sdk::propagation::TraceContextPropagator;
use opentelemetry_sdk::trace::{SdkTracer, SdkTracerProvider, Span, SpanData, SpanProcessor};

use crate::workload::{NUMBER_KEYS, TEXT_KEYS, Values, Workload, spans_of};
use crate::{BURST, Row};

static SPANS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// Counted apart, so that the count is no point of contention.
    static ENDED: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

#[derive(Debug)]
struct Count;

impl Reporter for Count {
    fn report(&mut self, spans: Vec<SpanRecord>) {
        SPANS.fetch_add(spans.len(), Ordering::Relaxed);
    }
}

impl SpanProcessor for Count {
    fn on_start(&self, _: &mut Span, _: &Context) {}

    fn on_end(&self, span: SpanData) {
        ENDED.set(ENDED.get() + usize::from(black_box(span).attributes.len() == 8));
    }

    fn force_flush(&self) -> OTelSdkResult {
        Ok(())
    }

    fn shutdown_with_timeout(&self, _: Duration) -> OTelSdkResult {
        Ok(())
    }
}

/// fastrace takes only text.
fn properties(Values { numbers, texts }: &Values) -> [(&'static str, String); 8] {
    std::array::from_fn(|place| match place.checked_sub(3) {
        None => (NUMBER_KEYS[place], numbers[place].to_string()),
        Some(place) => (TEXT_KEYS[place], texts[place].clone()),
    })
}

fn otel_span(tracer: &SdkTracer, name: &'static str, parent: &Context, Values { numbers, texts }: &Values) -> Span {
    let numbers = NUMBER_KEYS.into_iter().zip(numbers).map(|(key, &number)| KeyValue::new(key, number));
    let texts = TEXT_KEYS.into_iter().zip(texts).map(|(key, text)| KeyValue::new(key, text.clone()));
    tracer.span_builder(name).with_attributes(numbers.chain(texts)).start_with_context(tracer, parent)
}

pub fn rows(workload: &'static Workload) -> Vec<Row> {
    fastrace::set_reporter(Count, Config::default());
    let flushed = || {
        fastrace::flush();
        SPANS.swap(0, Ordering::Relaxed)
    };
    let ended = || SPANS.swap(0, Ordering::Relaxed);
    let provider = Box::leak(Box::new(SdkTracerProvider::builder().with_span_processor(Count).build()));
    let tracer: &SdkTracer = Box::leak(Box::new(provider.tracer("bench")));
    let carriers: Vec<_> = (0..BURST)
        .map(|number| workload.headers(number))
        .map(|headers| [("traceparent", &headers.traceparent), ("tracestate", &headers.tracestate)])
        .map(|headers| HashMap::from(headers.map(|(name, value)| (name.to_owned(), value.clone()))))
        .collect();
    let constants = &*Vec::from_iter((0..BURST).map(|span| properties(workload.values(span)))).leak();
    let local_span = |span| {
        drop(LocalSpan::enter_with_local_parent("look up tariff").with_properties(|| properties(workload.values(span))))
    };
    vec![
        Row::new("span: fastrace", BURST + 1, flushed, move |burst| {
            let root = fastrace::Span::root("GET /quote/{id}", SpanContext::random());
            let _parent = root.set_local_parent();
            burst.each(local_span);
        }),
        // Its best case, which only values that live for ever allow: nothing is copied or formatted.
        Row::new("span: fastrace, 'static", BURST + 1, flushed, move |burst| {
            let root = fastrace::Span::root("GET /quote/{id}", SpanContext::random());
            let _parent = root.set_local_parent();
            burst.each(|span| {
                let properties = || constants[span % BURST].each_ref().map(|(key, value)| (*key, value.as_str()));
                drop(LocalSpan::enter_with_local_parent("look up tariff").with_properties(properties));
            });
        }),
        Row::new("visit: fastrace", BURST * 10 / 3, flushed, move |burst| {
            burst.each(|number| {
                let parent = SpanContext::decode_w3c_traceparent(&workload.headers(number).traceparent).unwrap();
                let spans = spans_of(number);
                let root = fastrace::Span::root("GET /quote/{id}", parent);
                let root = root.with_properties(|| properties(workload.values(spans.start)));
                let _parent = root.set_local_parent();
                spans.skip(1).for_each(local_span);
                black_box(SpanContext::current_local_parent().unwrap().encode_w3c_traceparent());
            });
        }),
        Row::new("span: opentelemetry", BURST + 1, ended, move |burst| {
            let parent =
                Context::new().with_span(otel_span(tracer, "GET /quote/{id}", &Context::new(), workload.values(0)));
            burst.each(|number| drop(otel_span(tracer, "look up tariff", &parent, workload.values(number))));
            drop(parent);
            SPANS.fetch_add(ENDED.take(), Ordering::Relaxed);
        }),
        Row::new("visit: opentelemetry", BURST * 10 / 3, ended, move |burst| {
            let (propagator, mut out) = (TraceContextPropagator::new(), HashMap::new());
            burst.each(|number| {
                let (caller, spans) = (propagator.extract(&carriers[number % BURST]), spans_of(number));
                let visit =
                    caller.with_span(otel_span(tracer, "GET /quote/{id}", &caller, workload.values(spans.start)));
                spans.skip(1).for_each(|span| drop(otel_span(tracer, "look up tariff", &visit, workload.values(span))));
                propagator.inject_context(&visit, &mut out);
            });
            SPANS.fetch_add(ENDED.take(), Ordering::Relaxed);
        }),
    ]
}
