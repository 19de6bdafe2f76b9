"""Celery's failures that its stock instrumentation gives no status, or no span."""

import contextvars
from unittest.mock import Mock

import celery
import pytest
from celery.exceptions import Ignore, Reject
from celery.worker.consumer import Consumer
from conftest import INBOUND, outlines
from kombu.exceptions import EncodeError
from opentelemetry import context as contexts
from opentelemetry.trace import SpanKind, set_span_in_context


@pytest.fixture
def app():
    with celery.Celery(broker="memory://", set_as_current=False, fixups=[]) as app:
        yield app


def test_a_celery_publish_that_raises_ends_its_span(sdk, app):
    publishes = []

    def before_publish(**_):
        # As its instrumentation does, which keeps the span.
        publishes.append(sdk.tracer.start_span("apply_async", kind=SpanKind.PRODUCER))
        contexts.attach(set_span_in_context(publishes[0]))

    celery.signals.before_task_publish.connect(before_publish)
    with sdk.tracer.start_as_current_span("POST", kind=SpanKind.SERVER), pytest.raises(EncodeError):
        contextvars.copy_context().run(app.send_task, "route", [object()])
    celery.signals.before_task_publish.disconnect(before_publish)
    assert (outlines(sdk)[-1], publishes[0].status.is_ok) == (["entry", "end 2"], False)


@pytest.mark.parametrize(("error", "status"), [(Reject("no depot"), 2), (Reject(requeue=True), 0), (Ignore(), 0)])
def test_a_task_that_rejects_its_message_for_good_has_failed(sdk, exporter, app, error, status):
    @app.task(name="route", shared=False)
    def route():
        raise error

    with sdk.tracer.start_as_current_span("run/route", kind=SpanKind.CONSUMER):
        route.apply()
    assert (outlines(sdk)[-1], sdk.recorded()[-1]["status"]["code"]) == (["entry", "end 1"], status)
    assert exporter.get_finished_spans()[0].status.is_unset


@pytest.mark.parametrize("headers", [INBOUND, {}])
@pytest.mark.parametrize(("method", "body"), [("unknown_task", [None]), ("invalid_task", [None]), ("decode_error", [])])
def test_a_task_that_its_worker_discards_has_failed_in_its_senders_trace(sdk, method, body, headers):
    message = Mock(headers=headers | {"id": "1", "task": "route", "retries": 0}, body=b"")
    getattr(Consumer, f"on_{method}")(Mock(), *body, message, KeyError("route"))
    assert message.ack.called or message.reject_log_error.called
    spans = [(span["traceId"], span["name"], span["status"]["code"]) for span in sdk.recorded() if "status" in span]
    assert spans == ([("ab" * 16, "run/route", 2)] if headers else [])
    assert outlines(sdk)[1:] == ([["entry", "end 1"]] if headers else [])
