"""A copy of the agent's rule for "failed", which docs/triggers.md gives and docs/failure-vectors.json tests.

The agent fires the trigger. This copy decides which spans get the room that is kept for failures.
"""

import re

from opentelemetry.sdk.trace import ReadableSpan
from opentelemetry.trace import SpanKind, StatusCode

from . import otlp

HTTP_STATUS_KEYS = ("http.response.status_code", "http.status_code")
RPC_STATUS_KEYS = (
    "rpc.grpc.status_code",
    "rpc.status_code",
    "rpc.response.status_code",
    "rpc.connect_rpc.error_code",
    "grpc.status_code",
)
#: Every attribute that can show a failure.
STATUS_KEYS = (*HTTP_STATUS_KEYS, *RPC_STATUS_KEYS, "otel.status_code", "error", "error.type", "outcome")
GRPC_SERVER_FAULTS = (2, 4, 12, 13, 14, 15)

_GRPC_NAMES = re.findall(
    r"\w+",
    """OK CANCELLED UNKNOWN INVALIDARGUMENT DEADLINEEXCEEDED NOTFOUND ALREADYEXISTS PERMISSIONDENIED RESOURCEEXHAUSTED
    FAILEDPRECONDITION ABORTED OUTOFRANGE UNIMPLEMENTED INTERNAL UNAVAILABLE DATALOSS UNAUTHENTICATED""",
)
_GRPC_CODES = {text: code for code, name in enumerate(_GRPC_NAMES) for text in (name, str(code))} | {"CANCELED": 1}
_HTTP_CODE = re.compile(r"([1-5]\d\d)(?:\.0)?(?: |$)")
_SPRING_OUTCOMES = {"INFORMATIONAL": 100, "SUCCESS": 200, "REDIRECTION": 300, "CLIENT_ERROR": 400, "SERVER_ERROR": 500}


def has_failed(span: ReadableSpan) -> bool:
    attributes, status = otlp.attributes_of(span), span.status.status_code

    def word(key: str) -> str:
        return str(attributes.get(key, "")).lower()

    http, grpc = _http_code(attributes), grpc_codes(span)
    blames_server = http >= 500 or any(code in GRPC_SERVER_FAULTS for code in grpc)
    if status is StatusCode.ERROR or word("otel.status_code") == "error" or blames_server:
        return True
    if status is StatusCode.OK:
        return False
    blames_caller = http >= 400 or any(grpc)
    if word("error") == "true" or (word("error.type") not in ("", "none") and not blames_caller):
        return True
    is_request = span.kind in (SpanKind.SERVER, SpanKind.CONSUMER) or span.parent is None or span.parent.is_remote
    return is_request and not (http or grpc) and any(event.name == "exception" for event in span.events)


def grpc_codes(span: ReadableSpan) -> list[int]:
    attributes = otlp.attributes_of(span)
    codes = (grpc_code(attributes[key]) for key in RPC_STATUS_KEYS if key in attributes)
    return [code for code in codes if code is not None]


def grpc_code(value: object) -> int | None:
    """From a number, or from a name in gRPC's, Connect's or Go's spelling."""
    return _GRPC_CODES.get(str(int(value) if isinstance(value, int) else value).replace("_", "").upper())


def _http_code(attributes: dict[str, object]) -> int:
    """The worst one, or 0."""
    values = (attributes[key] for key in HTTP_STATUS_KEYS if key in attributes)
    # Before Python 3.11, the text of an `HTTPStatus` is its name.
    found = (_HTTP_CODE.match(str(int(value) if isinstance(value, int) else value)) for value in values)
    return max(
        (int(code[1]) for code in found if code), default=_SPRING_OUTCOMES.get(str(attributes.get("outcome")), 0)
    )
