"use strict";
// Requests' trails, and those that their responses get.
const assert = require("node:assert/strict");
const { test } = require("node:test");
const { ROOT_CONTEXT, SpanKind, propagation, trace } = require("@opentelemetry/api");
const { OWN } = require("./agent.js");
const { HEADERS, INBOUND, INNER_VISIT, exchange, outlines, recorded, running, stamps, tracer } = require("./sdk.js");
const VECTORS = require("../../../docs/trail-vectors.json");

for (const signature of ["", "forgedxx"]) {
  test(`an outsider's trail with the signature "${signature}" makes an entry and earns no trail`, async () => {
    const headers = { ...HEADERS, tracestate: `bt=${INBOUND}${signature}` };
    assert.doesNotMatch(await exchange((_, response) => response.end(), headers), /backtrail/);
    assert.deepEqual(outlines(), [["note", "begin entry"], ["entry", "end 1"]]);
  });
}

for (const vector of VECTORS.hops) {
  test(`through a hop: ${vector.name}`, async () => {
    const { traceparent, tracestate } = vector;
    const answer = await exchange((_, response) => response.end(), traceparent ? { traceparent, tracestate } : { tracestate });
    const { traceId } = recorded()[0];
    assert.ok(vector.trace_id ? traceId === vector.trace_id : !traceparent.includes(traceId));
    const reply = /backtrail-trail: (.*?)(\.127\.0\.0\.1:\d+)?\r/.exec(answer)?.[1];
    assert.equal(reply, vector.reply?.replace("TRACE", traceId).replace(VECTORS.own, OWN));
    assert.deepEqual(outlines()[0], ["note", vector.signed ? "begin inner" : "begin entry"]);
    assert.equal(stamps()[0].includes("BBBBBBBBBBBB"), vector.signed);
  });
}

test("an outsider is an entry and gets no trail", async () => {
  assert.doesNotMatch(await exchange((_, response) => response.end()), /backtrail/);
  assert.deepEqual(outlines(), [["note", "begin entry"], ["entry", "end 1"]]);
  assert.equal(running.exporter.getFinishedSpans()[0].attributes["backtrail.visit"], "copy");
});

test("a trail survives a later propagator that replaces the parent", () => {
  const extracted = propagation.extract(ROOT_CONTEXT, HEADERS);
  const asB3Would = { ...trace.getSpanContext(extracted), traceState: undefined };
  tracer.startSpan("GET", { kind: SpanKind.SERVER }, trace.setSpanContext(extracted, asB3Would)).end();
  assert.deepEqual(outlines(), INNER_VISIT);
});

const COOKIES = [["Set-Cookie", "a=1"], ["set-cookie", "b=2"]];
for (const [form, headers] of Object.entries({ pairs: COOKIES, flat: COOKIES.flat(), object: Object.fromEntries(COOKIES) })) {
  test(`headers given to writeHead as ${form} gain only the trail`, async () => {
    const handler = (_, response) => {
      response.sendDate = false;
      response.writeHead(200, headers).end(JSON.stringify(response.getHeaders()));
    };
    const [plain, traced] = [await exchange(handler), await exchange(handler, HEADERS)];
    assert.notEqual(traced, plain);
    assert.equal(traced.replace(/backtrail-trail: 1\w{12}000000aa\.[\d.:]+\r\n/, ""), plain);
  });
}
