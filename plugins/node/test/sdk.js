"use strict";
// Runs the plug-in inside the real SDK and instrumentations for a file of tests, with a stand-in agent on loopback.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const { after, before, beforeEach } = require("node:test");
const { ROOT_CONTEXT, trace } = require("@opentelemetry/api");
const { follow, ringsIn, stampOf, startAgent } = require("./agent.js");

const INBOUND = "100000000000000aa1.CALLERCALLER";
const SIGNATURE = "tCsnL6uw";
const HEADERS = { traceparent: `00-${"ab".repeat(16)}-00000000000000aa-00`, tracestate: `other=1,bt=${INBOUND}${SIGNATURE}` };
const INNER_VISIT = [["note", "begin inner"], ["top", "end 1"]];
const tracer = trace.getTracer("test");
const under = (span) => trace.setSpan(ROOT_CONTEXT, span);
/** The `exporter` that gets the sampled spans, and a `server` with its `address`. */
const running = {};
let agent, sdk, allLines, earlierLines;

/** The bytes with which a handler answers. `onSocket` gets the client's end. */
async function exchange(handler, headers = {}, onSocket = () => {}) {
  const own = await listen(handler);
  const socket = require("node:net").connect(own.address().port, "127.0.0.1");
  const lines = Object.entries({ host: "x", connection: "close", ...headers }).map((pair) => `${pair.join(": ")}\r\n`);
  socket.write(`GET / HTTP/1.1\r\n${lines.join("")}\r\n`);
  onSocket(socket, own);
  const answer = await socket.toArray().catch(() => []);
  await once(own.close(), "close");
  while (!stamps().at(-1)?.includes("\nend ")) await new Promise(setImmediate);
  return answer.join("");
}

async function listen(handler) {
  const server = require("node:http").createServer(handler).listen(0, "127.0.0.1");
  await once(server, "listening");
  return server;
}

before(async () => {
  agent = await startAgent();
  process.env.OTEL_EXPORTER_OTLP_TRACES_ENDPOINT = `http://${agent.address}/v1/traces`;
  process.env.OTEL_METRICS_EXPORTER = process.env.OTEL_LOGS_EXPORTER = "none";
  // The plug-in must learn the agent's folder from the agent.
  process.env.BACKTRAIL_DATA_DIR = `${agent.dataDir}/elsewhere`;
  require("../src/register.js");
  const { NodeSDK } = require("@opentelemetry/sdk-node");
  const { InMemorySpanExporter, SimpleSpanProcessor, ...samplers } = require("@opentelemetry/sdk-trace-base");
  const { OTLPTraceExporter } = require("@opentelemetry/exporter-trace-otlp-http");
  const { HttpInstrumentation } = require("@opentelemetry/instrumentation-http");
  const { UndiciInstrumentation } = require("@opentelemetry/instrumentation-undici");
  const { GrpcInstrumentation } = require("@opentelemetry/instrumentation-grpc");
  running.exporter = new InMemorySpanExporter();
  sdk = new NodeSDK({
    autoDetectResources: false,
    spanProcessors: [new SimpleSpanProcessor(running.exporter), new SimpleSpanProcessor(new OTLPTraceExporter())],
    // It drops what a caller has not sampled.
    sampler: new samplers.ParentBasedSampler({ root: new samplers.AlwaysOnSampler() }),
    instrumentations: [new HttpInstrumentation(), new UndiciInstrumentation(), new GrpcInstrumentation()],
  });
  sdk.start();
  allLines = follow(ringsIn(agent.rings)[0]);
  running.server = await listen((request, response) => {
    if (request.url === "/hang") return;
    if (request.url === "/stream") return response.flushHeaders();
    if (request.url === "/reset") return request.socket.destroy();
    response.writeHead(200, request.url === "/proxied" ? { via: "proxy" } : {}).end(request.headers.tracestate);
  });
  running.address = `127.0.0.1:${running.server.address().port}`;
});

beforeEach(() => {
  earlierLines = allLines().length;
  running.exporter.reset();
});

after(async () => {
  await sdk.shutdown();
  running.server.close().closeAllConnections();
  assert.deepEqual(await agent.received(), [], "the SDK exported copies");
  await agent.stop();
});

/** The spans and notes that have been written since the test began. */
const recorded = () => allLines().slice(earlierLines);
/** Of a call's number, a stamp shows only the count. */
const withoutTime = (stamp) =>
  stamp.replace(/(?<=^(?:call \w+ \w+|reply \w+) )\d+/gm, (number) => (number >= 2 ** 31 ? number % 2 ** 20 : "untimed"));
const stamps = () => recorded().map(stampOf).map(withoutTime);
const outlines = () => stamps().map(outline);
const visitOf = (stamp) => stamp.split(" ")[1];

/** The role, then the first two words of each record. */
function outline(stamp) {
  const [head, ...lines] = stamp.split("\n");
  assert.equal(lines.pop(), ".");
  return [head.split(" ")[2], ...lines.map((line) => line.split(" ", 2).join(" "))];
}

module.exports = { HEADERS, INBOUND, INNER_VISIT, SIGNATURE, exchange, listen, outline, outlines, recorded, running, stamps, tracer, under, visitOf };
