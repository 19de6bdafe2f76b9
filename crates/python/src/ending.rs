//! What happens between a span's end and its record.

use std::sync::atomic::Ordering;

use backtrail_plugin::{Kind, lock};
use pyo3::exceptions::PySystemExit;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

use crate::api::{Api, handled_exception};
use crate::content::Content;
use crate::span::Span;
use crate::values;

/// Returns whether the processor holds the span, to record it once its response's body has ended.
///
/// `older` was being handled when the span began, so it is not what ends it.
pub fn settle(
    span: &Bound<'_, Span>,
    content: &Content,
    error: Option<Py<PyAny>>,
    older: Option<Py<PyAny>>,
) -> PyResult<bool> {
    let (py, tracer, place) = (span.py(), content.tracer.get(), content.place.get());
    let (hub, is_request) = (tracer.hub(), place.inner.is_request());
    let processor = hub.processor.bind(py);
    let mut error = error
        .or_else(|| handled_exception(py).map(Bound::unbind))
        .filter(|error| older.is_none_or(|older| !older.is(error)));
    place.inner.end();
    if place.inner.is_inherited() {
        error.take_if(|error| is_clean_exit(error.bind(py)));
        let (name, origin) = (values::name(content.name.bind(py)), tracer.fresh_origin(py)?);
        let name = name.to_string_lossy();
        hub.with_outlet(py, |outlet| place.inner.leave_parent(&name, content.start_ns, &origin, outlet))?;
    }
    if content.kind == Some(Kind::Client) {
        take_reply(span, content, error.as_ref())?;
    }
    if error.is_some() && (is_request || content.kind == Some(Kind::Consumer) || place.inner.ids.is_parent_remote) {
        processor.call_method1(intern!(py, "interrupt"), (span, error))?;
    }
    if !place.has_visit() || hub.has_listeners(py)? {
        span.call_method0(intern!(py, "_export"))?;
    }
    let may_stream = || {
        PyResult::Ok(
            place.may_stream.load(Ordering::Relaxed)
                || Api::get(py)?.get_may_stream.bind(py).call0()?.call0()?.is(span),
        )
    };
    Ok(is_request && may_stream()? && processor.call_method1(intern!(py, "keep"), (span,))?.is_truthy()?)
}

fn is_clean_exit(error: &Bound<'_, PyAny>) -> bool {
    let is_success = |code: Bound<'_, PyAny>| code.is_none() || code.extract::<i64>().is_ok_and(|code| code == 0);
    error.is_instance_of::<PySystemExit>() && error.getattr("code").is_ok_and(is_success)
}

/// Takes the response's headers off a client's span, where the stock instrumentation has put them for the plug-in.
fn take_reply(span: &Bound<'_, Span>, content: &Content, error: Option<&Py<PyAny>>) -> PyResult<()> {
    let (py, place, hub) = (span.py(), content.place.get(), content.tracer.get().hub());
    let values = content.values.bind(py);
    let take = |key, is_ours_alone: bool| {
        let lines = values.get_item(key).ok()??;
        if is_ours_alone {
            values.del_item(key).ok()?;
        }
        Some(lines)
    };
    let trail = take(intern!(py, "http.response.header.backtrail_trail"), true);
    let proxies =
        [intern!(py, "http.response.header.via"), intern!(py, "http.response.header.x_envoy_upstream_service_time")];
    let is_proxied = proxies.map(|key| take(key, !hub.keeps_proxy_headers)).iter().any(Option::is_some);
    if !place.inner.awaits_reply() {
        return Ok(());
    }
    if hub.processor.call_method1(py, intern!(py, "is_answered"), (span, error))?.is_truthy(py)? {
        let captured = trail.and_then(|lines| lines.cast::<PyTuple>().ok()?.get_item(0).ok()?.extract::<String>().ok());
        place.inner.replied(&captured.unwrap_or_else(|| lock(&place.reply).clone()), is_proxied);
    }
    Ok(())
}
