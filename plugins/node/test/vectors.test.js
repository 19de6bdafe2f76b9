"use strict";
// The rules are Rust's, and crates/sdk runs the vectors of trails. These show that a span reaches the rule for "failed" whole.
const assert = require("node:assert/strict");
const { test } = require("node:test");
const { INVALID_SPAN_CONTEXT, ROOT_CONTEXT, SpanKind, SpanStatusCode, trace } = require("@opentelemetry/api");
const { BasicTracerProvider } = require("@opentelemetry/sdk-trace-base");
const { hasFailed } = require("../src/outcome.js");

const tracer = new BasicTracerProvider().getTracer("");

for (const { name, kind = "server", status = "unset", parent, attributes, exception, failed } of require("../../../docs/failure-vectors.json").cases) {
  test(`failed: ${name}`, () => {
    const above = parent === "none" ? INVALID_SPAN_CONTEXT : { traceId: "1".repeat(32), spanId: "1".repeat(16), traceFlags: 1, isRemote: parent === "remote" };
    const span = tracer.startSpan(name, { kind: SpanKind[kind.toUpperCase()], attributes }, trace.setSpanContext(ROOT_CONTEXT, above));
    if (exception) span.addEvent("exception");
    assert.equal(hasFailed(span.setStatus({ code: SpanStatusCode[status.toUpperCase()] })), failed);
  });
}
