"""An application's time limit, which a signal handler raises in whatever code is running."""

import functools
import signal

import pytest
from conftest import outlines
from opentelemetry import propagate
from opentelemetry.trace import SpanKind, StatusCode

from backtrail_opentelemetry import details, outcome, processor, spans


def expire(number, frame):
    raise TimeoutError


@pytest.fixture(params=[expire, lambda *_: expire(0, None), functools.partial(expire)])
def expire_in(request, monkeypatch):
    """Has the signal arrive in the next call of a function of the plug-in."""

    def arm(module, name):
        def interrupted(*_):
            monkeypatch.undo()
            signal.raise_signal(signal.SIGUSR1)

        monkeypatch.setattr(module, name, interrupted)

    previous = signal.signal(signal.SIGUSR1, request.param)
    yield arm
    signal.signal(signal.SIGUSR1, previous)


def test_a_time_limit_that_expires_as_a_visit_begins_reaches_the_application(sdk, expire_in):
    sdk.processor.hub.forget()
    expire_in(processor.Link, "outlet")
    with pytest.raises(TimeoutError):
        sdk.tracer.start_span("task")
    assert outlines(sdk) == []


@pytest.mark.parametrize("where", [(outcome, "ending_error"), (spans.Span, "_export"), (details.Details, "fields")])
def test_a_time_limit_that_expires_as_a_span_ends_reaches_the_application_and_leaves_no_gap(
    sdk, exporter, expire_in, where
):
    with sdk.tracer.start_as_current_span("task", kind=SpanKind.CONSUMER):
        expire_in(*where)
        with pytest.raises(TimeoutError), sdk.tracer.start_as_current_span("query", kind=SpanKind.CLIENT) as span:
            span.set_status(StatusCode.OK)
            propagate.inject({})
    assert outlines(sdk)[-2:] == [["span"], ["entry", "end 3"]]
