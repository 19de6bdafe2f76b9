"""The hook for `requests`."""

import functools
from typing import Any
from urllib.parse import urlsplit

from opentelemetry.trace import SpanKind

from .. import api
from ..headers import PROXY_HEADERS, REPLY_HEADER
from ..spans import Span
from . import calls, usual
from .attributes import status_attributes

# Under this key, the stock instrumentation of `http.client` finds the spans that want their peer's address.
_PEER_STATE = "httpbase_instrumentation_state"


def patch(module: Any) -> None:
    stock_instrument = module._instrument

    def instrument(*args: Any, **kwargs: Any) -> None:
        stock_instrument(*args, **kwargs)
        module.Session.send = _sender(module, module.Session.send, usual.settings_of(stock_instrument, args, kwargs))

    module._instrument = instrument


def _sender(module: Any, stock_send: Any, settings: dict[str, Any]) -> Any:
    bare_send, mode = stock_send.__wrapped__, settings["sem_conv_opt_in_mode"]
    conventions, synthetic_type = usual.conventions(mode), functools.lru_cache(module.detect_synthetic_user_agent)

    def describe(request: Any) -> dict[str, Any] | None:
        if request.headers is None or type(agent := request.headers.get("User-Agent", "")) is not str:
            return None
        attributes = calls.attributes_of(module, conventions, request.method, request.url)
        if synthetic := synthetic_type(agent):
            attributes["user_agent.synthetic.type"] = synthetic
        if agent:
            attributes["user_agent.original"] = agent
        try:
            if conventions[1]:
                attributes |= calls.server_attributes(module, mode, (url := urlsplit(request.url)).hostname, url.port)
        except ValueError:
            return None
        return attributes

    def note(span: Span, response: Any) -> None:
        if not (isinstance(response, module.Response) and type(span) is Span):
            return
        if type(code := response.status_code) is int and 100 <= code < 400:
            span.set_attributes(status_attributes(conventions, code))
        else:
            module._set_http_status_code_attribute(span, code, None, mode)
        if conventions[1] and (version := getattr(response.raw, "version", None)):
            attributes: dict[str, str] = {}
            module._set_http_network_protocol_version(attributes, "1.1" if version == 11 else "1.0", mode)
            span.set_attributes(attributes)
        headers = getattr(response.headers, "_store", {})
        span._place.replied(str(headers.get(REPLY_HEADER, ("", ""))[1]), not headers.keys().isdisjoint(PROXY_HEADERS))

    @functools.wraps(stock_send)
    def send(self: object, request: Any, **kwargs: Any) -> Any:
        tracer = usual.native_of(settings["tracer"])
        is_usual = calls.is_usual(settings, request.method, request.url) and _PEER_STATE not in api.get_current()
        if not (tracer and is_usual and (attributes := describe(request))):
            return stock_send(self, request, **kwargs)
        peers: list[Span] = []
        values = {calls.SUPPRESS_HTTP: True, _PEER_STATE: {"need_ip": peers}}
        span, activation = tracer.enter(request.method, None, SpanKind.CLIENT, attributes, None, values)
        with activation:
            peers.append(span)
            usual.inject(tracer, request.headers)
            try:
                response = bare_send(self, request, **kwargs)
            except Exception as error:
                note(span, getattr(error, "response", None))
                if conventions[1]:
                    span.set_attribute("error.type", type(error).__qualname__)
                raise
            note(span, response)
        return response

    # The stock instrumentation puts this back when it is turned off.
    send.__wrapped__ = bare_send
    return send
