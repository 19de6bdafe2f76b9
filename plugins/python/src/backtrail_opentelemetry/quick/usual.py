"""What makes a request a usual one, and how a usual one's context is propagated."""

import functools
import inspect
import re
from collections.abc import Callable, MutableMapping
from typing import Any

from opentelemetry import baggage, propagate
from opentelemetry.baggage.propagation import W3CBaggagePropagator
from opentelemetry.context import Context
from opentelemetry.metrics import NoOpHistogram
from opentelemetry.propagators.composite import CompositePropagator
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

from .. import _native, api, w3c

METHODS = frozenset(("GET", "HEAD", "POST", "PUT", "DELETE", "OPTIONS", "PATCH"))

_USUAL_PROPAGATORS = ([TraceContextTextMapPropagator], [TraceContextTextMapPropagator, W3CBaggagePropagator])
_NO_CONTEXT = Context()


def settings_of(stock: Callable[..., object], args: tuple[Any, ...], kwargs: dict[str, Any]) -> dict[str, Any]:
    """All the arguments of a call, by their names."""
    bound = inspect.signature(stock).bind(*args, **kwargs)
    bound.apply_defaults()
    return bound.arguments


def native_of(tracer: Any) -> _native.Tracer | None:
    native = getattr(getattr(getattr(tracer, "_tracer", tracer), "start_span", None), "__self__", None)
    return native if type(native) is _native.Tracer else None


def is_unread(histogram: Any) -> bool:
    """Whether no metric reader would get what the instrument records. A reader may be added at any time."""
    histogram = getattr(histogram, "_real_instrument", histogram)
    if histogram is None or type(histogram) is NoOpHistogram:
        return True
    return not getattr(getattr(histogram, "_measurement_consumer", None), "_reader_storages", True)


def exclusions(excluded_urls: Any) -> Any:
    """`None` for a list that excludes nothing, so that no URL is built for it."""
    return excluded_urls if getattr(excluded_urls, "_excluded_urls", True) else None


@functools.cache
def conventions(mode: Any) -> tuple[bool, bool]:
    """Whether spans get the old HTTP attributes, and whether they get the stable ones."""
    from opentelemetry.instrumentation import _semconv

    return _semconv._report_old(mode), _semconv._report_new(mode)


@functools.cache
def _secret_parameters() -> "re.Pattern[str]":
    from opentelemetry.util.http import PARAMS_TO_REDACT

    return re.compile(f"&(?:[^=&%]*%|(?:{'|'.join(map(re.escape, PARAMS_TO_REDACT))})=)")


def may_have_secret(url: str) -> bool:
    """Whether the stock instrumentation might redact any of it."""
    query = url.partition("?")[2].replace("?", "&")
    return "@" in url or not url.isprintable() or bool(query and _secret_parameters().search(f"&{query}"))


def _has_usual_propagators() -> bool:
    textmap = api.get_global_textmap()
    return type(textmap) is CompositePropagator and list(map(type, textmap._propagators)) in _USUAL_PROPAGATORS


def extract(traceparent: object, tracestate: object) -> Context | None:
    """The context of a request that has no baggage, unless only the propagators can give it."""
    if not _has_usual_propagators():
        return None
    if type(traceparent) is str and type(tracestate) is str:
        return w3c.extract_usual(traceparent, tracestate)
    return _NO_CONTEXT if traceparent is tracestate is None else None


def inject(tracer: _native.Tracer, headers: MutableMapping[str, str]) -> None:
    context = api.get_current()
    if _has_usual_propagators() and baggage._BAGGAGE_KEY not in context and (ours := tracer.hub.call(context)):
        headers["traceparent"], headers["tracestate"] = ours
    else:
        propagate.inject(headers)
