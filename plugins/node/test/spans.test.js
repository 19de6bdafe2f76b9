"use strict";
// A span's IDs and fields.
const assert = require("node:assert/strict");
const { test } = require("node:test");
const { ROOT_CONTEXT, SpanKind, propagation, trace } = require("@opentelemetry/api");
const { knownIssue } = require("./known-issue.js");
const { HEADERS, outlines, recorded, running, tracer, under } = require("./sdk.js");

test("a span with every field equals the SDK's export", () => {
  const attributes = { 'q"\n': "é\n\\", whole: -(2 ** 40), half: 0.5, yes: true, list: ["a", "b"] };
  const parent = propagation.extract(ROOT_CONTEXT, { ...HEADERS, traceparent: HEADERS.traceparent.replace(/0$/, "1") });
  const links = [{ context: trace.getSpanContext(parent), attributes }];
  const span = tracer.startSpan("na\nme", { kind: SpanKind.CONSUMER, attributes, links }, parent);
  span.addEvent("event", attributes).setStatus({ code: 2, message: "why" }).end();
  const { JsonTraceSerializer } = require("@opentelemetry/otlp-transformer");
  const request = JSON.parse(Buffer.from(JsonTraceSerializer.serializeRequest([span])));
  const [theirs, ours] = [request.resourceSpans[0].scopeSpans[0].spans[0], recorded()[1]].map((each) => {
    each.attributes.pop();
    // A zero may be left out, and a number may be a string.
    return JSON.parse(JSON.stringify(each), (_, value) => (typeof value === "object" ? value : String(value || "") || undefined));
  });
  assert.deepEqual(ours, theirs);
});

test("texts stay apart, whatever their characters", () => {
  const texts = ["📦é", "a\ud83d", "", "\udce6b", "\ud83d", "plain"];
  tracer.startSpan("job", { attributes: { texts, after: "whole" } }).end();
  const [list, after] = recorded().at(-1).attributes.map(({ value }) => value);
  // Halves of a pair that meet are joined, and a lone half is replaced.
  assert.deepEqual([...list.arrayValue.values, after].map((value) => value.stringValue), ["📦é", "a📦", "", "b", "\ufffd", "plain", "whole"]);
});

test("bytes, maps and extreme numbers are recorded, and a cycle is counted as dropped", () => {
  const [span, cycle] = [tracer.startSpan("job"), {}];
  Object.assign(span.attributes, { bytes: Uint8Array.of(0, 255), cycle: Object.assign(cycle, { cycle }), map: { list: [null] }, large: 2 ** 63, small: -(2 ** 63) });
  span.end();
  const { attributes, droppedAttributesCount } = recorded().at(-1);
  const map = { kvlistValue: { values: [{ key: "list", value: { arrayValue: { values: [{}] } } }] } };
  assert.deepEqual(attributes.slice(0, -1).map(({ value }) => value), [{ bytesValue: "AP8=" }, map, { doubleValue: 2 ** 63 }, { intValue: "-9223372036854775808" }]);
  assert.equal(droppedAttributesCount, 1);
});

test("a span that is too large loses only what does not fit", () => {
  tracer.startSpan("job", { attributes: { large: "x".repeat(20 << 20), small: 1 } }).end();
  const { attributes, droppedAttributesCount } = recorded().at(-1);
  assert.deepEqual([attributes[0].key, droppedAttributesCount], ["small", 1]);
});

test("span IDs are marked, and differ", () => {
  const spans = [tracer.startSpan("first"), tracer.startSpan("second")];
  const [first, second] = spans.map((span) => span.spanContext().spanId);
  for (const span of spans) span.end();
  assert.match(first, /^b7ac[0-9a-f]{12}$/);
  assert.notEqual(first, second);
});

test("trace IDs are marked, and differ", () => {
  const spans = [tracer.startSpan("first"), tracer.startSpan("second")];
  const [first, second] = spans.map((span) => span.spanContext().traceId);
  for (const span of spans) span.end();
  assert.match(first, /^[0-9a-f]{8}b7acb7ac[0-9a-f]{16}$/);
  assert.notEqual(first, second);
});

test("odd data throws nothing, and costs only itself", () => {
  const restored = JSON.parse(JSON.stringify(trace.getSpanContext(propagation.extract(ROOT_CONTEXT, HEADERS))));
  const links = [{ context: undefined }, { context: { traceId: "x", spanId: "y" } }, { context: restored }];
  const span = tracer.startSpan("job", { links, kind: "client" }, trace.setSpanContext(ROOT_CONTEXT, restored));
  propagation.inject(under(span), {});
  span.addEvent("invalid", new Date(NaN)).addEvent("early", new Date(-5000)).setStatus({ code: "ECONNRESET" }).end();
  const { kind, status, events, links: kept, droppedLinksCount } = recorded().at(-1);
  assert.deepEqual([kind, status.code, kept.length, droppedLinksCount], [0, 0, 1, 2]);
  assert.deepEqual(events.map((event) => event.timeUnixNano), ["0", "0"]);
});

test("a span that cannot be written throws nothing, and leaves its visit short", () => {
  const root = tracer.startSpan("root", { kind: SpanKind.SERVER }, propagation.extract(ROOT_CONTEXT, HEADERS));
  tracer.startSpan(Object.create(null), {}, under(root)).end();
  root.end();
  assert.deepEqual(outlines(), [["note", "begin inner"], ["top", "end 2"]]);
});

test("the agent gets every link of a batch, and exporters keep their limit", () => {
  const ids = Array.from({ length: 500 }, (_, place) => String(place + 1).padStart(16, "0"));
  const links = ids.map((spanId) => ({ context: { traceId: spanId.repeat(2), spanId, traceFlags: 1 } }));
  tracer.startSpan("process", { kind: SpanKind.CONSUMER, links: links.slice(0, 300) }).addLinks(links.slice(300)).end();
  const [line, exported] = [recorded().at(-1), running.exporter.getFinishedSpans().at(-1)];
  assert.deepEqual([line.links.map((link) => link.spanId), line.droppedLinksCount], [ids, undefined]);
  assert.deepEqual([exported.links.map((link) => link.context.spanId), exported.droppedLinksCount], [ids.slice(-128), 372]);
});

knownIssue("tracing_adds_at_most_three_percent_to_a_handler_of_600_microseconds", "a span in Node costs more", async (_, issue) => {
  // About 500 bytes, as a span of the usual instrumentations has.
  const attributes = Object.fromEntries(Array.from({ length: 12 }, (_, place) => [`attribute.${place}`, "v".repeat(24)]));
  function nanoseconds() {
    const began = process.hrtime.bigint();
    const top = tracer.startSpan("GET /", { kind: SpanKind.SERVER, attributes }, propagation.extract(ROOT_CONTEXT, HEADERS));
    for (const name of ["middleware", "handler", "SELECT", "render"]) tracer.startSpan(name, { attributes }, under(top)).end();
    const call = tracer.startSpan("GET", { kind: SpanKind.CLIENT, attributes }, under(top));
    propagation.inject(under(call), {});
    call.end();
    top.end();
    return Number(process.hrtime.bigint() - began);
  }
  // Every request pays at least the least of these, so the p99 does too. A busy machine only makes it longer.
  const added = Math.min(...Array.from({ length: 500 }, nanoseconds));
  assert.ok(recorded().length >= 3000);
  if (added > 0.03 * 600_000) throw issue;
});
