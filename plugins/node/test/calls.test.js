"use strict";
// Calls and their replies.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const { test } = require("node:test");
const { ROOT_CONTEXT, SpanKind, context, propagation } = require("@opentelemetry/api");
const { OWN } = require("./agent.js");
const { HEADERS, INBOUND, INNER_VISIT, SIGNATURE, listen, outline, outlines, recorded, running, stamps, tracer, under, visitOf } = require("./sdk.js");

const clients = {
  async http(url) {
    const [response] = await once(require("node:http").get(url), "response");
    const views = JSON.stringify([response.headers, response.rawHeaders, response.headersDistinct]);
    return [views.match(/backtrail-trail/)?.[0], (await response.toArray()).join("")];
  },
  async fetch(url) {
    const response = await fetch(url);
    return [response.headers.get("backtrail-trail") ?? undefined, await response.text()];
  },
};

for (const [name, get] of Object.entries(clients)) {
  for (const [path, route] of Object.entries({ "/": "direct", "/proxied": "indirect" })) {
    test(`${name} records a call and its ${route} reply`, async () => {
      const root = tracer.startSpan("GET\n/", { kind: SpanKind.SERVER, startTime: [1, 5] }, propagation.extract(ROOT_CONTEXT, HEADERS));
      const [header, received] = await context.with(under(root), () => {
        tracer.startSpan("SELECT", { kind: SpanKind.CLIENT }).end();
        return get(`http://${running.address}${path}`);
      });
      while (stamps().length < 6) await new Promise(setImmediate);
      root.end();
      const client = recorded().findLast((span) => span.kind === SpanKind.CLIENT + 1).spanId;
      assert.match(received, new RegExp(`^bt=1${client}[89a-f]..00001\\.${OWN}CALLERCALLER${SIGNATURE},other=1$`));
      assert.equal(header, undefined);
      const visit = visitOf(stamps()[0]);
      const [own, callee] = [true, false].map((is) => stamps().filter((stamp) => (visitOf(stamp) === visit) === is));
      assert.deepEqual(
        own.map((stamp) => stamp.replace(/5\/\d+ /, "5/BOOT ")),
        [
          `1 ${visit} note 0\nbegin inner 1000000005/BOOT aa ${INBOUND} GET /\n.`,
          `1 ${visit} span 0\n.`,
          `1 ${visit} note 0\ncall request ${client} 1 ${running.address} \n.`,
          `1 ${visit} span 0\nreply ${route} 1 1${OWN}\n.`,
          `1 ${visit} top 0\nend 5\n.`,
        ],
      );
      assert.deepEqual(callee.map(outline), INNER_VISIT);
      assert.deepEqual(running.exporter.getFinishedSpans(), [], "the sampler no longer decides what is exported");
    });
  }

  test(`${name} records a reply for a refused call, and none for one that is reset`, async () => {
    const closed = await listen();
    const { port } = closed.address();
    await once(closed.close(), "close");
    for (const url of [`http://127.0.0.1:${port}/`, `http://${running.address}/reset`]) await assert.rejects(get(url));
    const entries = () => outlines().filter(([role]) => role === "entry");
    while (entries().length < 2 || outlines().length < 8) await new Promise(setImmediate);
    assert.deepEqual(entries(), [
      ["entry", "reply indirect", "end 3"],
      ["entry", "end 2"],
    ]);
  });
}

test("a stray reply counts only from another trace", async () => {
  for (const [from, counted] of [["cd".repeat(16), "1AAAAAAAAAAAA"], [undefined, ""]]) {
    const answer = (socket, [, traceId, echo]) => socket.end(`HTTP/1.1 200 OK\r\ncontent-length: 0\r\nbacktrail-trail: 1AAAAAAAAAAAA${echo}.${from ?? traceId}\r\n\r\n`);
    const callee = require("node:net").createServer((socket) => socket.once("data", (head) => answer(socket, /00-(\w{32})-\w{8}(\w{8})/.exec(head))));
    await once(callee.listen(0, "127.0.0.1"), "listening");
    await clients.http(`http://127.0.0.1:${callee.address().port}/`);
    callee.close();
    while (!stamps().at(-1).includes("\nend ")) await new Promise(setImmediate);
    assert.equal(stamps().at(-1).split("\n")[1], `reply indirect 1 ${counted}`);
  }
});

test("a call through a second copy of the propagator is counted", () => {
  const path = Object.keys(require.cache).find((path) => /W3CTraceContextPropagator\.c?js$/.test(path));
  delete require.cache[path];
  const span = tracer.startSpan("rpc", { kind: SpanKind.CLIENT });
  new (require(path).W3CTraceContextPropagator)().inject(under(span), {}, { set() {} });
  span.end();
  assert.deepEqual(outlines()[1], ["note", "call request"]);
});

test("a cached reply's trail is not this call's", async () => {
  const head = "HTTP/1.1 200 OK\r\ncontent-length: 0\r\nbacktrail-trail: 1CALLEECALLEE000000aa\r\n\r\n";
  const cache = require("node:net").createServer((socket) => socket.resume().end(head)).listen(0, "127.0.0.1");
  await once(cache, "listening");
  await clients.http(`http://127.0.0.1:${cache.address().port}/`);
  cache.close();
  while (!stamps().at(-1).includes("\nend ")) await new Promise(setImmediate);
  assert.equal(stamps().at(-1).split("\n")[1], "reply indirect 1 ");
});

test("a call that is answered by an upgrade has its reply", async () => {
  const head = "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: websocket\r\n\r\n";
  const other = require("node:net").createServer((socket) => socket.resume().end(head)).listen(0, "127.0.0.1");
  await once(other, "listening");
  const request = require("node:http").get(`http://127.0.0.1:${other.address().port}/`, { headers: { connection: "upgrade", upgrade: "websocket" } });
  (await once(request, "upgrade"))[1].destroy();
  other.close();
  while (!stamps().at(-1).includes("\nend ")) await new Promise(setImmediate);
  assert.equal(stamps().at(-1).split("\n")[1], "reply indirect 1 ");
});

test("a call from a server's or consumer's span does not name that span's own address", () => {
  for (const kind of [SpanKind.SERVER, SpanKind.CONSUMER]) {
    const span = tracer.startSpan("GET", { kind, attributes: { "server.address": "rates", "server.port": 80 } });
    propagation.inject(under(span), {});
    span.end();
  }
  assert.ok(outlines().flat().includes("call request") && !stamps().join().includes("rates:80"));
});

/** Injects through a copy of the propagator that no loader has seen, and then through the global one. Gives the first's headers. */
function injectBundled(kind) {
  const path = Object.keys(require.cache).find((path) => /W3CTraceContextPropagator\.c?js$/.test(path));
  const [bundled, headers] = [{}, {}];
  new Function("exports", "require", require("node:fs").readFileSync(path, "utf8"))(bundled, require("node:module").createRequire(path));
  const span = tracer.startSpan("rpc", { kind });
  new bundled.W3CTraceContextPropagator().inject(under(span), headers, { set: (carrier, key, value) => (carrier[key] = value) });
  propagation.inject(under(span), {});
  tracer.startSpan(JSON.stringify(span.spanContext()), {}, under(span)).end();
  span.end();
  return headers;
}
const countCalls = () => outlines().flat().filter((line) => line === "call request").length;

test("a call through a bundled copy of the propagator is counted, and no other reading of its span's state", () => {
  assert.match(injectBundled(SpanKind.CLIENT).tracestate, /^bt=/);
  assert.equal(countCalls(), 2);
});

test("a_bundled_propagators_call_with_no_client_span_is_counted", () => {
  for (const kind of [SpanKind.SERVER, SpanKind.INTERNAL]) assert.match(injectBundled(kind).tracestate, /^bt=/);
  assert.equal(countCalls(), 4);
});

test("a call that is aborted before it has a socket has its reply, and ends", () => {
  require("node:http").get(`http://${running.address}/`).on("error", () => {}).abort();
  assert.deepEqual(outlines().at(-1), ["entry", "reply indirect", "end 3"]);
});

for (const [when, send] of [
  ["before it is made", (get) => get({ signal: AbortSignal.abort() })],
  ["while it connects", (get) => get({ lookup() {} }).on("socket", function () { this.destroy(new Error("too slow")); })],
]) {
  test(`a call that is aborted ${when} is closed`, async () => {
    const request = send((options) => require("node:http").get({ host: "localhost", port: running.server.address().port, agent: false, ...options }));
    await new Promise((resolve) => request.on("error", resolve));
    assert.deepEqual(outlines().at(-1), ["entry", "reply indirect", "end 3"]);
  });
}
