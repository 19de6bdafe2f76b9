"""An application's time limit, which a signal handler raises in whatever code is running."""

import functools
import signal

import pytest
from conftest import KnownIssue, outlines
from opentelemetry import propagate
from opentelemetry.trace import SpanKind

from backtrail_opentelemetry import otlp, processor, trail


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


@pytest.mark.parametrize(
    "where", [(processor, "_takes_request"), (trail, "tracestate"), (otlp, "unstamped"), (otlp, "_pair")]
)
def test_a_time_limit_that_expires_in_a_hook_reaches_the_application(sdk, expire_in, where):
    with sdk.tracer.start_as_current_span("task"):
        expire_in(*where)
        with pytest.raises(TimeoutError), sdk.tracer.start_as_current_span("query", attributes={"rows": 1}):
            propagate.inject({})
    assert outlines(sdk)[-1][-1].startswith("end")


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="a hook cannot put off a signal")
def test_known_issue_a_time_limit_that_expires_as_a_span_ends_leaves_no_gap(sdk, expire_in):
    with sdk.tracer.start_as_current_span("task", kind=SpanKind.CONSUMER):
        expire_in(processor.outcome, "ending_error")
        with pytest.raises(TimeoutError):
            sdk.tracer.start_span("query").end()
    if outlines(sdk)[-1][-1] != "end 2":
        raise KnownIssue
