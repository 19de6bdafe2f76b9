"""Flask's three hooks. They keep a request's state where the stock ones do, so each can give way by itself."""

import time
import weakref
from collections.abc import Callable
from typing import Any

from opentelemetry.trace import SpanKind

from .. import _native, api
from . import usual
from .attributes import status_attributes
from .wsgi import captures_request_headers

_Hook = Callable[..., Any]


def patch(module: Any) -> None:
    def replace(name: str, make: Callable[[Any, _Hook, dict[str, Any]], _Hook]) -> None:
        make_stock = getattr(module, name)

        def make_hook(*args: Any, **kwargs: Any) -> _Hook:
            settings = usual.settings_of(make_stock, args, kwargs)
            settings["excluded_urls"] = usual.exclusions(settings["excluded_urls"])
            return make(module, make_stock(**settings), settings)

        setattr(module, name, make_hook)

    if hasattr(module.flask.globals, "_cv_request"):
        replace("_rewrapped_app", _application)
        replace("_wrapped_before_request", _before_request)
        replace("_wrapped_teardown_request", _teardown)


def _application(module: Any, stock: _Hook, settings: dict[str, Any]) -> _Hook:
    inner, mode = settings["wsgi_app"], settings["sem_conv_opt_in_mode"]
    conventions = usual.conventions(mode)
    histogram = settings["duration_histogram_old"] or settings["duration_histogram_new"]

    def application(environ: dict[str, Any], start_response: _Hook) -> Any:
        if not usual.is_unread(histogram) or _native.is_set(
            "OTEL_INSTRUMENTATION_HTTP_CAPTURE_HEADERS_SERVER_RESPONSE"
        ):
            return stock(environ, start_response)

        def start(status: str, response_headers: Any, *args: Any, **kwargs: Any) -> Any:
            # A request that is excluded has no span.
            if span := environ.get(module._ENVIRON_SPAN_KEY):
                if propagator := module.get_global_response_propagator():
                    propagator.inject(response_headers, setter=module.otel_wsgi.default_response_propagation_setter)
                if status[3:4] == " " and status[:3].isdecimal() and 100 <= (code := int(status[:3])) < 500:
                    span.set_attributes(status_attributes(conventions, code))
                else:
                    module.otel_wsgi.add_response_attributes(span, status, response_headers, None, mode)
            return start_response(status, response_headers, *args, **kwargs)

        environ[module._ENVIRON_STARTTIME_KEY] = time.time_ns()
        return inner(environ, start)

    return stock if settings["response_hook"] else application


def _before_request(module: Any, stock: _Hook, settings: dict[str, Any]) -> _Hook:
    excluded, mode = settings["excluded_urls"], settings["sem_conv_opt_in_mode"]
    current, framework = module.flask.globals._cv_request.get, f"flask:{module.flask_version}"

    def before_request() -> Any:
        request, tracer = current().request, usual.native_of(settings["tracer"])
        environ, rule, method = request.environ, request.url_rule, request.environ.get("REQUEST_METHOD")
        if excluded and excluded.url_disabled(request.url):
            return None
        parent = usual.extract(environ.get("HTTP_TRACEPARENT"), environ.get("HTTP_TRACESTATE"))
        is_unusual = "HTTP_BAGGAGE" in environ or api.span_key in api.get_current() or captures_request_headers()
        if is_unusual or parent is None or not (tracer and rule and rule.endpoint and method in usual.METHODS):
            return stock()
        attributes = module.otel_wsgi.collect_request_attributes(environ, mode)
        attributes["http.route"] = rule.rule
        comment = {"framework": framework, "controller": rule.endpoint, "route": rule.rule}
        values = {"SQLCOMMENTER_ORM_TAGS_AND_VALUES": comment} if settings["enable_commenter"] else None
        start_ns = environ.get(module._ENVIRON_STARTTIME_KEY)
        span, activation = tracer.enter(f"{method} {rule.rule}", parent, SpanKind.SERVER, attributes, start_ns, values)
        environ[module._ENVIRON_SPAN_KEY], environ[module._ENVIRON_ACTIVATION_KEY] = span, activation
        environ[module._ENVIRON_REQCTX_REF_KEY] = weakref.ref(current())
        return None

    return stock if settings["request_hook"] or settings["commenter_options"] else before_request


def _teardown(module: Any, stock: _Hook, _: dict[str, Any]) -> _Hook:
    current = module.flask.globals._cv_request.get

    def teardown(error: BaseException | None) -> None:
        environ = current().request.environ
        if type(activation := environ.get(module._ENVIRON_ACTIVATION_KEY)) is not _native.Activation:
            stock(error)
        # A copy of the request's context is torn down too, in another thread.
        elif environ[module._ENVIRON_REQCTX_REF_KEY]() is current():
            activation.__exit__(None, error, None)

    return teardown
