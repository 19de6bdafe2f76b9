"""The plug-in's own hooks against the stock ones."""

import json
import subprocess
import sys
from pathlib import Path

import flask
import pytest
from conftest import stamps
from opentelemetry.instrumentation.flask import FlaskInstrumentor
from opentelemetry.sdk.metrics import MeterProvider
from opentelemetry.sdk.metrics.export import InMemoryMetricReader

from backtrail_opentelemetry.headers import CAPTURE_SETTING


@pytest.mark.parametrize("conventions", ["", "http", "http/dup"])
def test_they_give_the_stock_spans_and_responses_and_record_each_reply(sdk, monkeypatch, conventions):
    monkeypatch.setenv("OTEL_SEMCONV_STABILITY_OPT_IN", conventions)
    monkeypatch.setenv("OTEL_PYTHON_EXCLUDED_URLS", "health")
    monkeypatch.setenv("no_proxy", "*")
    monkeypatch.delenv(CAPTURE_SETTING)
    program = [sys.executable, Path(__file__).with_name("exchanges.py")]
    runs = [subprocess.Popen([*program, variant], stdout=subprocess.PIPE) for variant in ("stock", "plug-in")]
    stock, ours = (json.loads(run.communicate()[0]) for run in runs)
    assert sum(result["ran stock hooks"] for result in stock.values()) == 24
    for case, result in stock.items():
        assert ours[case]["spans"] == result["spans"], case
        assert ours[case] == result | {"ran stock hooks": False}, case
    lines = [line for stamp in stamps(sdk) for line in stamp.split("\n")]
    begins, ends, calls, replies = (
        [it for it in lines if it.startswith(word)] for word in ("begin", "end", "call", "reply")
    )
    assert len(begins) == len(ends) and len(calls) == len(replies)
    refused = [reply for reply in replies if not reply.endswith(" 1CALLEECALLEE")]
    assert len(refused) == 4


def test_metrics_are_recorded_from_when_a_reader_is_added_and_the_applications_hooks_run(sdk):
    app, meters, reader, seen = flask.Flask("app"), MeterProvider(), InMemoryMetricReader(), []
    app.get("/")(lambda: "ok")
    FlaskInstrumentor.instrument_app(
        app, lambda span, _: seen.append(span.name), None, sdk.provider, meter_provider=meters
    )
    app.test_client().get("/")
    meters.add_metric_reader(reader)
    app.test_client().get("/")
    found = reader.get_metrics_data().resource_metrics[0].scope_metrics[0].metrics
    assert [metric.data.data_points[0].count for metric in found if "duration" in metric.name] == [1]
    assert seen == ["GET /"] * 2
