"use strict";
// The plug-in inside the real SDK and HTTP instrumentation, with a stand-in agent on loopback.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const { json } = require("node:stream/consumers");
const { after, before, beforeEach, test } = require("node:test");
const { ROOT_CONTEXT, SpanKind, context, propagation, trace } = require("@opentelemetry/api");

const OWN = "OWNOWNOWNOWN";
const tracer = trace.getTracer("test");
const notes = [];
let agentIsUp = true;
let agent, server, sdk, exporter, http, address;

async function listen(handler) {
  const server = require("node:http").createServer(handler).listen(0, "127.0.0.1");
  await once(server, "listening");
  return server;
}

before(async () => {
  agent = await listen(async (request, response) => {
    const body = request.method === "POST" && (await json(request));
    const spans = body && agentIsUp ? body.resourceSpans[0].scopeSpans[0].spans : [];
    notes.push(...spans.map((span) => span.attributes[0].value.stringValue));
    response.writeHead(agentIsUp ? 200 : 503).end(JSON.stringify({ crumb: OWN }));
  });
  const agentPort = agent.address().port;
  process.env.OTEL_EXPORTER_OTLP_TRACES_ENDPOINT = `http://127.0.0.1:${agentPort}/v1/traces`;
  process.env.OTEL_METRICS_EXPORTER = process.env.OTEL_LOGS_EXPORTER = "none";
  // Tests send notes when they choose.
  const timer = test.mock.method(globalThis, "setInterval", () => ({ unref() {} }));
  require("../src/register.js");
  const { NodeSDK } = require("@opentelemetry/sdk-node");
  const { InMemorySpanExporter, SimpleSpanProcessor } = require("@opentelemetry/sdk-trace-base");
  const { HttpInstrumentation } = require("@opentelemetry/instrumentation-http");
  const { UndiciInstrumentation } = require("@opentelemetry/instrumentation-undici");
  exporter = new InMemorySpanExporter();
  sdk = new NodeSDK({
    autoDetectResources: false,
    spanProcessors: [new SimpleSpanProcessor(exporter)],
    instrumentations: [
      new HttpInstrumentation({ ignoreIncomingRequestHook: (request) => request.socket.localPort === agentPort }),
      new UndiciInstrumentation(),
    ],
  });
  sdk.start();
  timer.mock.restore();
  http = require("node:http");
  server = await listen((request, response) => {
    response.writeHead(200, request.url === "/proxied" ? { via: "proxy" } : {}).end(request.headers.tracestate);
  });
  address = `127.0.0.1:${server.address().port}`;
});

beforeEach(async () => {
  await flush();
  notes.length = 0;
  exporter.reset();
});

after(async () => {
  await sdk.shutdown();
  for (const each of [agent, server]) each.close().closeAllConnections();
});

const flush = () => trace.getTracerProvider().getDelegate().forceFlush();
const stamps = (kind) =>
  exporter
    .getFinishedSpans()
    .filter((span) => kind === undefined || span.kind === kind)
    .map((span) => span.attributes["backtrail.visit"]);
const visitOf = (stamp) => stamp.split(" ")[1];

/** The role, then the first two words of each record. */
function outline(stamp) {
  const [head, ...lines] = stamp.split("\n");
  assert.equal(lines.pop(), ".");
  return [head.split(" ")[2], ...lines.map((line) => line.split(" ", 2).join(" "))];
}

const clients = {
  async http(url) {
    const [response] = await once(http.get(url), "response");
    return [response.headers["backtrail-trail"], (await response.toArray()).join("")];
  },
  async fetch(url) {
    const response = await fetch(url);
    return [response.headers.get("backtrail-trail") ?? undefined, await response.text()];
  },
};

for (const [name, get] of Object.entries(clients)) {
  for (const [path, route] of Object.entries({ "/": "direct", "/proxied": "indirect" })) {
    test(`${name} records a call and its ${route} reply`, async () => {
      const inbound = "100000000000000aa1.CALLERCALLER";
      const headers = { traceparent: `00-${"ab".repeat(16)}-00000000000000aa-00`, tracestate: `other=1,bt=${inbound}` };
      const root = tracer.startSpan("GET\n/", { startTime: [1, 5] }, propagation.extract(ROOT_CONTEXT, headers));
      const [header, received] = await context.with(trace.setSpan(ROOT_CONTEXT, root), () => {
        tracer.startSpan("SELECT", { kind: SpanKind.CLIENT }).end();
        return get(`http://${address}${path}`);
      });
      while (stamps().length < 3) await new Promise(setImmediate);
      root.end();
      const client = exporter.getFinishedSpans().findLast((span) => span.kind === SpanKind.CLIENT).spanContext().spanId;
      assert.equal(received, `bt=1${client}1.${OWN}CALLERCALLER,other=1`);
      assert.equal(header, undefined);
      const visit = visitOf(stamps()[0]);
      assert.deepEqual(
        [...stamps(SpanKind.CLIENT), ...stamps(SpanKind.INTERNAL)],
        [
          `1 ${visit} span 700\nbegin inner 1000000005 00000000000000aa ${inbound} GET /\n.`,
          `1 ${visit} span 700\ncall request ${client} 1 ${address} \nreply ${route} 1 1${OWN}\n.`,
          `1 ${visit} top 700\nend 5\n.`,
        ],
      );
      assert.deepEqual(stamps(SpanKind.SERVER).map(outline), [["top", "begin inner", "end 1"]]);
    });
  }
}

test("an outsider is an entry and gets no trail", async () => {
  const socket = require("node:net").connect(server.address().port, "127.0.0.1");
  socket.write("GET / HTTP/1.1\r\nhost: x\r\nconnection: close\r\n\r\n");
  assert.doesNotMatch((await socket.toArray()).join(""), /backtrail/);
  while (stamps().length < 1) await new Promise(setImmediate);
  assert.deepEqual(stamps().map(outline), [["entry", "begin entry", "end 1"]]);
});

test("a child that outlives the root keeps the visit open", () => {
  const root = tracer.startSpan("root");
  const child = tracer.startSpan("child", {}, trace.setSpan(ROOT_CONTEXT, root));
  root.end();
  child.end();
  assert.deepEqual(stamps().map(outline), [
    ["entry", "begin entry"],
    ["span", "end 2"],
  ]);
});

test("work after the end is a new visit that notes announce", async () => {
  const root = tracer.startSpan("root");
  root.end();
  tracer.startSpan("late", {}, trace.setSpan(ROOT_CONTEXT, root)).end();
  propagation.inject(trace.setSpan(ROOT_CONTEXT, root), {});
  await flush();
  assert.deepEqual(outline(stamps()[1]), ["top", "begin inner", "end 1"]);
  assert.deepEqual(notes.map(outline), [
    ["note", "begin inner"],
    ["note", "begin inner", "call request", "end 1"],
  ]);
  assert.equal(new Set([...stamps(), ...notes].map(visitOf)).size, 3);
});

test("a running visit is announced even if the agent was away", async () => {
  const send = tracer.startSpan("send", { kind: SpanKind.PRODUCER });
  propagation.inject(trace.setSpan(ROOT_CONTEXT, send), {});
  agentIsUp = false;
  await flush();
  agentIsUp = true;
  await flush();
  assert.deepEqual(notes.map(outline), [["note", "begin entry", "call message"]]);
  send.end();
  assert.deepEqual(stamps().map(outline), [["entry", "begin entry", "end 2"]]);
});
