"use strict";
const assert = require("node:assert/strict");
const { test } = require("node:test");
const { SpanKind, SpanStatusCode } = require("@opentelemetry/api");
const { hasFailed } = require("../src/failure.js");
const trail = require("../src/trail.js");
const { own, key, echo, ...vectors } = require("../../../docs/trail-vectors.json");

// Parsing `traceparent` is the SDK's work.
for (const vector of vectors.down) {
  test(`down: ${vector.name}`, () => {
    const inbound = vector.parent ? vector.tracestate : "";
    const down = trail.findDown(inbound);
    assert.equal(down?.text ?? null, vector.trail);
    assert.equal(trail.tracestate(vector.span, vector.number, own, down?.passed ?? "", inbound), vector.tracestate_out);
  });
}

for (const vector of vectors.back) {
  test(`back: ${vector.name}`, () => {
    const served = [];
    for (const back of vector.replies.map(trail.parseBack).filter(Boolean)) trail.addServed(served, back, own);
    assert.equal(trail.reply(own, served, vector.address, echo), vector.reply);
  });
}

for (const vector of vectors.direct) {
  test(`direct: ${vector.name}`, () => {
    const back = trail.parseBack(vector.reply);
    assert.equal(back !== undefined && trail.provesDirect(back, vector.dialled, own), vector.direct);
  });
}

for (const vector of vectors.signed) {
  test(`signed: ${vector.name}`, () => {
    const down = trail.parseDown(vector.trail);
    assert.equal(trail.signature(key, vector.trace_id), vector.signature);
    assert.deepEqual([key, ""].map((key) => trail.isSigned(down, key, vector.trace_id)), [vector.signed, false]);
    assert.equal(trail.echo(down.text), echo);
  });
}

for (const { name, kind = "server", status = "unset", parent, attributes = {}, exception, failed } of require("../../../docs/failure-vectors.json").cases) {
  test(`failed: ${name}`, () => {
    const parentSpanContext = parent === "none" ? undefined : { isRemote: parent === "remote" };
    const events = exception ? [{ name: "exception" }] : [];
    const span = { kind: SpanKind[kind.toUpperCase()], status: { code: SpanStatusCode[status.toUpperCase()] }, parentSpanContext, attributes, events };
    assert.equal(hasFailed(span), failed);
  });
}
