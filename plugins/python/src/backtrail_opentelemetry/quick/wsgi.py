"""A WSGI request's attributes, for the instrumentations of WSGI itself, Flask, Django, Falcon and Pyramid."""

import functools
from typing import Any

from .._native import is_set
from . import usual
from .attributes import add_client, add_target

# Many requests agree in these.
_STEADY_KEYS = (
    "REQUEST_METHOD",
    "SERVER_NAME",
    "SERVER_PORT",
    "SERVER_PROTOCOL",
    "wsgi.url_scheme",
    "HTTP_HOST",
    "HTTP_USER_AGENT",
)


def captures_request_headers() -> bool:
    return is_set("OTEL_INSTRUMENTATION_HTTP_CAPTURE_HEADERS_SERVER_REQUEST")


def patch(wsgi: Any) -> None:
    stock_collect = wsgi.collect_request_attributes

    @functools.lru_cache(maxsize=256)
    def steady_attributes(mode: object, *values: object) -> tuple[dict[str, Any], tuple[bool, bool]]:
        environ = {key: value for key, value in zip(_STEADY_KEYS, values, strict=True) if value is not None}
        return stock_collect(environ | {"RAW_URI": "/"}, mode), usual.conventions(mode)

    @functools.wraps(stock_collect)
    def collect(environ: Any, sem_conv_opt_in_mode: object = wsgi._StabilityMode.DEFAULT, **options: bool) -> Any:
        get = environ.get
        target, query, port = get("RAW_URI", get("REQUEST_URI")), get("QUERY_STRING", ""), str(get("REMOTE_PORT", 0))
        is_plain = type(target) is type(query) is str and target and not usual.may_have_secret(f"{target}?{query}")
        is_plain = is_plain and port.isdecimal() and get("REMOTE_PORT") != "0"
        is_plain = is_plain and not get("REMOTE_HOST") and type(get("HTTP_USER_AGENT", "")) is str
        if not is_plain or (any(options.values()) and captures_request_headers()):
            return stock_collect(environ, sem_conv_opt_in_mode, **options)
        steady, conventions = steady_attributes(sem_conv_opt_in_mode, *map(get, _STEADY_KEYS))
        attributes = steady.copy()
        add_target(attributes, conventions, target, get("PATH_INFO"), query)
        add_client(attributes, conventions, get("REMOTE_ADDR"), int(port))
        return attributes

    wsgi.collect_request_attributes = collect
