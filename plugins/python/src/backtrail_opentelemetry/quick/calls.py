"""What the hooks for HTTP clients share."""

from typing import Any

from opentelemetry import context

from .. import api
from ..headers import PROXY_HEADERS, REPLY_HEADER
from . import usual

SUPPRESS_HTTP = context._SUPPRESS_HTTP_INSTRUMENTATION_KEY
SUPPRESSING_KEYS = frozenset((SUPPRESS_HTTP, context._SUPPRESS_INSTRUMENTATION_KEY, "suppress_instrumentation"))

_OUR_HEADERS = {REPLY_HEADER, *PROXY_HEADERS}
_UNUSUAL_SETTINGS = (
    "request_hook",
    "response_hook",
    "async_request_hook",
    "async_response_hook",
    "captured_request_headers",
)


def is_usual(settings: dict[str, Any], method: str, url: str) -> bool:
    return (
        method in usual.METHODS
        and SUPPRESSING_KEYS.isdisjoint(api.get_current())
        and not any(map(settings.get, _UNUSUAL_SETTINGS))
        and _OUR_HEADERS.issuperset(settings["captured_response_headers"] or ())
        and usual.is_unread(settings["duration_histogram_old"] or settings["duration_histogram_new"])
        and not (settings["excluded_urls"] and settings["excluded_urls"].url_disabled(url))
    )


def attributes_of(stock: Any, conventions: tuple[bool, bool], method: str, url: str) -> dict[str, Any]:
    if usual.may_have_secret(url):
        url = stock.redact_url(url)
    attributes = {"http.method": method, "http.url": url} if conventions[0] else {}
    return attributes | {"http.request.method": method, "url.full": url} if conventions[1] else attributes


def server_attributes(stock: Any, mode: object, host: str | None, port: int | None) -> dict[str, Any]:
    """Only the stable conventions have these."""
    attributes: dict[str, Any] = {}
    if host:
        stock._set_http_host_client(attributes, host, mode)
        attributes["network.peer.address"] = host
    if port:
        stock._set_http_peer_port_client(attributes, port, mode)
        attributes["network.peer.port"] = port
    return attributes
