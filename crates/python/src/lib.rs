//! `backtrail_opentelemetry._native`: OpenTelemetry's tracer and span for Python, over `backtrail-plugin`.
//!
//! It handles the usual cases itself, and leaves the others to the plug-in's Python, which leaves most of those to the
//! stock SDK. Python code may run at any allocation or release of an object, so none is made or freed under a lock.
//! `_native.pyi` gives the types.

mod activation;
mod api;
mod content;
mod ending;
mod exit;
mod hub;
mod outlet;
mod place;
mod process;
mod span;
mod tracer;
mod values;

use pyo3::prelude::*;

// Under the GIL no other thread can hold one of the plug-in's locks during a fork.
#[pymodule(gil_used = true)]
mod _native {
    use backtrail_plugin::{TraceId, Traceparent, grpc};
    use pyo3::prelude::*;
    use pyo3::types::PyString;

    #[pymodule_export]
    use crate::{
        activation::Activation, hub::Hub, outlet::Outlet, outlet::Relay, place::Place, process::claim_interpreter,
        process::environment, process::is_in_uwsgi, span::Span, tracer::OwnOrigin, tracer::Tracer,
    };

    pub(crate) fn number(trace: TraceId) -> u128 {
        u128::from_be_bytes(trace.0)
    }

    #[pyfunction]
    fn new_trace_id() -> u128 {
        number(backtrail_plugin::new_trace_id())
    }

    #[pyfunction]
    fn new_span_id() -> u64 {
        backtrail_plugin::new_span_id()
    }

    #[pyfunction]
    fn mark_span_id(random: u64) -> u64 {
        backtrail_plugin::mark_span_id(random)
    }

    #[pyfunction]
    fn find_trail(tracestate: &Bound<'_, PyString>) -> Option<String> {
        backtrail_plugin::find_trail(&tracestate.to_string_lossy()).map(Into::into)
    }

    #[pyfunction]
    fn other_members(tracestate: &Bound<'_, PyString>) -> String {
        backtrail_plugin::other_members(&tracestate.to_string_lossy())
    }

    /// The trace, the parent span and the flags of a `traceparent` as this plug-in or the Rust SDK writes it.
    #[pyfunction]
    fn parse_usual_parent(header: &Bound<'_, PyString>) -> Option<(u128, u64, u8)> {
        let header = header.to_str().ok()?;
        let parent = Traceparent::parse(header.as_bytes()).filter(|parent| parent.to_text().as_str() == header)?;
        Some((number(parent.trace), parent.span, parent.flags))
    }

    /// Whether an environment variable has a value. `os.environ.get` raises and catches an error to say no.
    #[pyfunction]
    fn is_set(variable: &str) -> bool {
        std::env::var_os(variable).is_some_and(|value| !value.is_empty())
    }

    #[pyfunction]
    fn is_status_key(key: &Bound<'_, PyString>) -> bool {
        backtrail_plugin::is_status_key(key.to_string_lossy().as_bytes())
    }

    /// From a number, or from a name in gRPC's, Connect's or Go's spelling.
    #[pyfunction]
    fn grpc_code(value: &Bound<'_, PyAny>) -> Option<u16> {
        let text = value.extract::<&str>().unwrap_or_default();
        let number = value.extract::<u16>().ok().or(text.parse().ok());
        number.filter(|&code| grpc::code_name(code).is_some()).or_else(|| grpc::code_named(text.as_bytes()))
    }

    #[pyfunction]
    fn grpc_blames_server(code: u16) -> bool {
        grpc::blames_server(code)
    }
}
