"use strict";
// The plug-in inside the real SDK and HTTP instrumentation, with a stand-in agent on loopback.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const { after, before, beforeEach, test } = require("node:test");
const { ROOT_CONTEXT, SpanKind, context, propagation, trace } = require("@opentelemetry/api");
const { OWN, spools, stampOf, startAgent } = require("./agent.js");
const { knownIssue } = require("./known-issue.js");
const VECTORS = require("../../../docs/trail-vectors.json");

const INBOUND = "100000000000000aa1.CALLERCALLER";
const SIGNATURE = "tCsnL6uw";
const HEADERS = { traceparent: `00-${"ab".repeat(16)}-00000000000000aa-00`, tracestate: `other=1,bt=${INBOUND}${SIGNATURE}` };
const INNER_VISIT = [["note", "begin inner"], ["top", "end 1"]];
const tracer = trace.getTracer("test");
const under = (span) => trace.setSpan(ROOT_CONTEXT, span);
let agent, server, sdk, exporter, http, address, spoolStart;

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

/** Runs a program with an agent of its own. Gives its output, and the lines of its spool. */
async function runAlone(program, ...options) {
  const own = await startAgent();
  const env = { ...process.env, OTEL_EXPORTER_OTLP_TRACES_ENDPOINT: `http://${own.address}/v1/traces`, BACKTRAIL_DATA_DIR: own.dataDir };
  const run = require("node:util").promisify(require("node:child_process").execFile);
  try {
    const { stdout } = await run(process.execPath, [...options, "-e", program], { cwd: __dirname, env });
    return { stdout, lines: spools(own.rings).flatMap(({ bytes }) => linesOf(bytes.subarray(1 << 20))) };
  } finally {
    await own.stop();
  }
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
  exporter = new InMemorySpanExporter();
  sdk = new NodeSDK({
    autoDetectResources: false,
    spanProcessors: [new SimpleSpanProcessor(exporter), new SimpleSpanProcessor(new OTLPTraceExporter())],
    // It drops what a caller has not sampled.
    sampler: new samplers.ParentBasedSampler({ root: new samplers.AlwaysOnSampler() }),
    instrumentations: [new HttpInstrumentation(), new UndiciInstrumentation(), new GrpcInstrumentation()],
  });
  sdk.start();
  http = require("node:http");
  server = await listen((request, response) => {
    if (request.url === "/hang") return;
    if (request.url === "/stream") return response.flushHeaders();
    if (request.url === "/reset") return request.socket.destroy();
    response.writeHead(200, request.url === "/proxied" ? { via: "proxy" } : {}).end(request.headers.tracestate);
  });
  address = `127.0.0.1:${server.address().port}`;
});

beforeEach(() => {
  spoolStart = spools(agent.rings)[0].bytes.length;
  exporter.reset();
});

after(async () => {
  await sdk.shutdown();
  server.close().closeAllConnections();
  assert.deepEqual(await agent.received(), [], "the SDK exported copies");
  await agent.stop();
});

function linesOf(bytes) {
  return String(bytes).split("\n").slice(0, -1).map((line) => JSON.parse(line.slice(line.indexOf(" "))));
}

/** The spans and notes that have been written since the test began. */
const spooled = () => linesOf(spools(agent.rings)[0].bytes.subarray(spoolStart));
const stamps = () => spooled().map(stampOf);
const outlines = () => stamps().map(outline);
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
        return get(`http://${address}${path}`);
      });
      while (stamps().length < 6) await new Promise(setImmediate);
      root.end();
      const client = spooled().findLast((span) => span.kind === SpanKind.CLIENT + 1).spanId;
      assert.equal(received, `bt=1${client}1.${OWN}CALLERCALLER${SIGNATURE},other=1`);
      assert.equal(header, undefined);
      const visit = visitOf(stamps()[0]);
      const [own, callee] = [true, false].map((is) => stamps().filter((stamp) => (visitOf(stamp) === visit) === is));
      assert.deepEqual(
        own.map((stamp) => stamp.replace(/5\/\d+ /, "5/BOOT ")),
        [
          `1 ${visit} note 0\nbegin inner 1000000005/BOOT 00000000000000aa ${INBOUND} GET /\n.`,
          `1 ${visit} span 0\n.`,
          `1 ${visit} note 0\ncall request ${client} 1 ${address} \n.`,
          `1 ${visit} span 0\nreply ${route} 1 1${OWN}\n.`,
          `1 ${visit} top 0\nend 5\n.`,
        ],
      );
      assert.deepEqual(callee.map(outline), INNER_VISIT);
      assert.deepEqual(exporter.getFinishedSpans(), [], "the sampler no longer decides what is exported");
    });
  }

  test(`${name} records a reply for a refused call, and none for one that is reset`, async () => {
    const closed = await listen();
    const { port } = closed.address();
    await once(closed.close(), "close");
    for (const url of [`http://127.0.0.1:${port}/`, `http://${address}/reset`]) await assert.rejects(get(url));
    const entries = () => outlines().filter(([role]) => role === "entry");
    while (entries().length < 2 || outlines().length < 8) await new Promise(setImmediate);
    assert.deepEqual(entries(), [
      ["entry", "reply indirect", "end 3"],
      ["entry", "end 2"],
    ]);
  });
}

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
    const { traceId } = spooled()[0];
    assert.ok(vector.trace_id ? traceId === vector.trace_id : !traceparent.includes(traceId));
    const reply = /backtrail-trail: (.*?)(\.127\.0\.0\.1:\d+)?\r/.exec(answer)?.[1];
    assert.equal(reply, vector.reply?.replace("TRACE", traceId).replace(VECTORS.own, OWN));
    assert.deepEqual(outlines()[0], ["note", vector.signed ? "begin inner" : "begin entry"]);
    assert.equal(stamps()[0].includes("BBBBBBBBBBBB"), vector.signed);
  });
}

test("a stray reply counts only from another trace", () => {
  const trail = require("../src/trail.js");
  const [spanId, traceId] = ["b7ac0000000000aa", "ab".repeat(16)];
  const from = (id) => trail.parseBack(trail.strayReply(`bt=1${spanId}1.CALLERCALLER`, id));
  assert.deepEqual(["cd".repeat(16), traceId].map((id) => trail.answers(from(id), spanId, traceId)), [true, false]);
});

test("an outsider is an entry and gets no trail", async () => {
  assert.doesNotMatch(await exchange((_, response) => response.end()), /backtrail/);
  assert.deepEqual(outlines(), [["note", "begin entry"], ["entry", "end 1"]]);
  assert.equal(exporter.getFinishedSpans()[0].attributes["backtrail.visit"], "copy");
});

test("only a request that stays open after its response began is marked as a stream", async () => {
  const sockets = ["/hang", "/stream"].map((path) => {
    const socket = require("node:net").connect(server.address().port, "127.0.0.1");
    socket.write(`GET ${path} HTTP/1.1\r\nhost: x\r\n\r\n`);
    return socket;
  });
  const until = async (count) => {
    while (exporter.getFinishedSpans().length < count) await new Promise((resolve) => setTimeout(resolve, 20));
  };
  await until(1);
  for (const socket of sockets) socket.destroy();
  await until(3);
  const [mark, ...requests] = exporter.getFinishedSpans();
  const parent = requests.find((span) => span.spanContext().spanId === mark.parentSpanContext.spanId);
  assert.equal(parent.attributes["url.path"] ?? parent.attributes["http.target"], "/stream");
  assert.deepEqual([mark.kind, mark.attributes["http.response.status_code"]], [SpanKind.INTERNAL, 200]);
  assert.deepEqual(requests.map((span) => span.kind), [SpanKind.SERVER, SpanKind.SERVER]);
});

test("a child that outlives the root keeps the visit open", () => {
  const root = tracer.startSpan("root");
  const child = tracer.startSpan("child", {}, under(root));
  root.end();
  child.end();
  assert.deepEqual(outlines(), [["note", "begin entry"], ["entry"], ["span", "end 2"]]);
});

test("work after the end is a new visit", () => {
  const root = tracer.startSpan("root");
  root.end();
  tracer.startSpan("late", {}, under(root)).end();
  propagation.inject(under(root), {});
  assert.deepEqual(outlines().slice(2), [...INNER_VISIT, ["note", "begin inner"], ["note", "call request", "end 1"]]);
  assert.equal(new Set(stamps().map(visitOf)).size, 3);
  const [first, ...late] = stamps().filter((stamp) => stamp.includes("\nbegin"));
  assert.deepEqual(late.map((stamp) => stamp.split(/\s/)[7]), [visitOf(first), visitOf(first)]);
});

test("the beginning and a call are written before the application goes on", () => {
  const send = tracer.startSpan("send", { kind: SpanKind.PRODUCER });
  assert.deepEqual(outlines(), [["note", "begin entry"]]);
  propagation.inject(under(send), {});
  assert.deepEqual(outlines().slice(1), [["note", "call message"]]);
  send.end();
});

test("a request is an entry whatever span is current, unless that is the same request", () => {
  const serve = (parent) => tracer.startSpan("request", { kind: SpanKind.SERVER }, under(parent));
  const main = tracer.startSpan("main");
  const first = serve(main);
  serve(first).end();
  first.end();
  serve(first).end();
  main.end();
  serve(main).end();
  const roles = outlines().flatMap(([role], place) => (spooled()[place].name === "request" ? [role] : []));
  assert.deepEqual(roles, ["span", "entry", "entry", "entry"]);
});

test("a trail survives a later propagator that replaces the parent", () => {
  const extracted = propagation.extract(ROOT_CONTEXT, HEADERS);
  const asB3Would = { ...trace.getSpanContext(extracted), traceState: undefined };
  tracer.startSpan("GET", { kind: SpanKind.SERVER }, trace.setSpanContext(extracted, asB3Would)).end();
  assert.deepEqual(outlines(), INNER_VISIT);
});

test("a span with every field equals the SDK's export", () => {
  const attributes = { 'q"\n': "é\n\\", whole: -(2 ** 40), half: 0.5, yes: true, list: ["a", "b"] };
  const parent = propagation.extract(ROOT_CONTEXT, { ...HEADERS, traceparent: HEADERS.traceparent.replace(/0$/, "1") });
  const links = [{ context: trace.getSpanContext(parent), attributes }];
  const span = tracer.startSpan("na\nme", { kind: SpanKind.CONSUMER, attributes, links }, parent);
  span.addEvent("event", attributes).setStatus({ code: 2, message: "why" }).end();
  const { JsonTraceSerializer } = require("@opentelemetry/otlp-transformer");
  const request = JSON.parse(Buffer.from(JsonTraceSerializer.serializeRequest([span])));
  const [theirs, ours] = [request.resourceSpans[0].scopeSpans[0].spans[0], spooled()[1]].map((each) => {
    each.attributes.pop();
    // A zero may be left out, and a number may be a string.
    return JSON.parse(JSON.stringify(each), (_, value) => (typeof value === "object" ? value : String(value || "") || undefined));
  });
  assert.deepEqual(ours, theirs);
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

const ENDINGS = {
  "its socket is destroyed midway": [(request, response) => response.write("row", () => request.socket.destroy()), "entry", 2],
  "the server ends its socket midway": [(request, response) => response.write("row", () => request.socket.end()), "entry", 2],
  "it is destroyed with an error": [(_, response) => response.destroy(new Error("no file")), "entry", 2],
  "it is destroyed and then ended, as by hapi": [(_, response) => response.write("row", () => response.destroy().end()), "entry", 2],
  "it is ended since its client gave up": [
    (request, response) => request.socket.prependListener("close", () => response.destroy().end()),
    "cancelled",
    0,
    (socket, own) => own.on("request", () => socket.destroy()),
  ],
  "its client gives up": [() => {}, "cancelled", 0, (socket, own) => own.on("request", () => socket.destroy())],
  "its client leaves a stream": [(_, response) => response.write("row"), "entry", 0, (socket) => socket.once("data", () => socket.destroy())],
};
for (const [name, [handler, role, code, onSocket]] of Object.entries(ENDINGS)) {
  test(`a response is recorded as ${role} with the status ${code} if ${name}`, async () => {
    await exchange(handler, {}, onSocket);
    assert.deepEqual([outlines().at(-1)[0], spooled().at(-1).status.code], [role, code]);
    assert.equal(exporter.getFinishedSpans().at(-1).status.code, 0);
  });
}

test("odd data throws nothing, and costs only itself", () => {
  const restored = JSON.parse(JSON.stringify(trace.getSpanContext(propagation.extract(ROOT_CONTEXT, HEADERS))));
  const links = [{ context: undefined }, { context: { traceId: "x", spanId: "y" } }, { context: restored }];
  const span = tracer.startSpan("job", { links, kind: "client" }, trace.setSpanContext(ROOT_CONTEXT, restored));
  propagation.inject(under(span), {});
  span.addEvent("invalid", new Date(NaN)).addEvent("early", new Date(-5000)).setStatus({ code: "ECONNRESET" }).end();
  const { kind, status, events, links: kept, droppedLinksCount } = spooled().at(-1);
  assert.deepEqual([kind, status.code, kept.length, droppedLinksCount], [0, 0, 1, 2]);
  assert.deepEqual(events.map((event) => event.timeUnixNano), ["0", "0"]);
});

test("a span that cannot be written throws nothing, and leaves its visit short", () => {
  const root = tracer.startSpan("root", { kind: SpanKind.SERVER }, propagation.extract(ROOT_CONTEXT, HEADERS));
  tracer.startSpan(Object.create(null), {}, under(root)).end();
  root.end();
  assert.deepEqual(outlines(), [["note", "begin inner"], ["note"], ["top", "end 2"]]);
});

test("a call through a second copy of the propagator is counted", () => {
  const path = Object.keys(require.cache).find((path) => /W3CTraceContextPropagator\.c?js$/.test(path));
  delete require.cache[path];
  const span = tracer.startSpan("rpc", { kind: SpanKind.CLIENT });
  new (require(path).W3CTraceContextPropagator)().inject(under(span), {}, { set() {} });
  span.end();
  assert.deepEqual(outlines()[1], ["note", "call request"]);
});

for (const [code, replies] of [[5, ["reply indirect"]], [4, []]]) {
  test(`a gRPC call that ends with the code ${code} has ${replies.length} replies`, () => {
    const span = tracer.startSpan("rpc", { kind: SpanKind.CLIENT });
    propagation.inject(under(span), {});
    span.setAttribute("rpc.grpc.status_code", code).end();
    assert.deepEqual(outlines().at(-1).slice(1, -1), replies);
  });
}

test("a cached reply's trail is not this call's", async () => {
  const head = "HTTP/1.1 200 OK\r\ncontent-length: 0\r\nbacktrail-trail: 1CALLEECALLEE000000aa\r\n\r\n";
  const cache = require("node:net").createServer((socket) => socket.resume().end(head)).listen(0, "127.0.0.1");
  await once(cache, "listening");
  await clients.http(`http://127.0.0.1:${cache.address().port}/`);
  cache.close();
  while (!stamps().at(-1).includes("\nend ")) await new Promise(setImmediate);
  assert.equal(stamps().at(-1).split("\n")[1], "reply indirect 1 ");
});

test("a response that is broken off with its callee's reset has failed", async () => {
  const reset = Object.assign(new Error("aborted"), { code: "ECONNRESET" });
  await exchange((request, response) => response.write("x", () => request.socket.destroy(reset)));
  assert.equal(spooled().at(-1).status?.code, 2);
});

function leaveMidway(socket, own) {
  // Closing the server would otherwise cut the response off, before it has seen the client leave.
  own.closeIdleConnections = () => {};
  socket.once("data", () => socket.destroy());
}

for (const [name, size, afterEnd, onSocket, code] of [
  ["that the server cuts off after its end has failed", 64 << 20, (socket) => socket.destroy(), undefined, 2],
  ["that is sent before the server destroys its socket has not failed", 3, (socket) => socket.destroy(), undefined, 0],
  ["whose client leaves after its end has not failed", 64 << 20, () => {}, leaveMidway, 0],
  ["that takes a while to send has not failed", 16 << 20, () => {}, undefined, 0],
]) {
  test(`a response ${name}`, async () => {
    const answer = (request, response) => {
      response.end(Buffer.alloc(size));
      afterEnd(request.socket);
    };
    await exchange(answer, {}, onSocket);
    assert.equal(spooled().at(-1).status.code, code);
  });
}

/** The span's status code, and what the client got, for an HTTPS response whose socket is destroyed after its end. */
async function cutOffTls(body) {
  const [tls, psk] = [{ ciphers: "PSK-AES128-GCM-SHA256", maxVersion: "TLSv1.2" }, Buffer.alloc(16, 1)];
  const own = require("node:https").createServer({ ...tls, pskCallback: () => psk }, (request, response) => {
    response.end(body);
    request.socket.destroy();
  });
  await once(own.listen(0, "127.0.0.1"), "listening");
  const client = { ...tls, pskCallback: () => ({ psk, identity: "test" }), checkServerIdentity() {} };
  const socket = require("node:tls").connect(own.address().port, "127.0.0.1", client);
  await once(socket, "secureConnect");
  socket.write("GET / HTTP/1.1\r\nhost: x\r\n\r\n");
  const answer = await socket.toArray().catch(() => []);
  await once(own.close(), "close");
  while (!stamps().at(-1)?.includes("\nend ")) await new Promise(setImmediate);
  return [spooled().at(-1).status.code, answer.join("").split("\r\n\r\n")[1]];
}

test("an HTTPS response that is sent before the server destroys its socket has not failed", async () => {
  assert.deepEqual(await cutOffTls("whole"), [0, "whole"]);
});

test("an HTTPS response that the server cuts off after its end has failed", async () => {
  assert.equal((await cutOffTls(Buffer.alloc(64 << 20)))[0], 2);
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

test("an SDK that has a copy of the API to itself, as an ES module does, is joined all the same", async () => {
  const program = `
    require("../src/register.js");
    for (const path of Object.keys(require.cache)) if (path.includes("@opentelemetry")) delete require.cache[path];
    const { propagation, trace, ROOT_CONTEXT } = require("@opentelemetry/api");
    new (require("@opentelemetry/sdk-node").NodeSDK)({ autoDetectResources: false }).start();
    const headers = {};
    propagation.inject(trace.setSpan(ROOT_CONTEXT, trace.getTracer("").startSpan("quote")), headers);
    require("node:fs").writeSync(1, String(headers.tracestate));
    process.exit();`;
  assert.match((await runAlone(program)).stdout, /^bt=/);
});

for (const kind of ["INTERNAL", "CLIENT", "CONSUMER", "SERVER"]) {
  test(`a first span of kind ${kind} under a signed trail is judged unless it is a server's`, () => {
    tracer.startSpan("print label", { kind: SpanKind[kind] }, propagation.extract(ROOT_CONTEXT, HEADERS)).end();
    assert.deepEqual(outlines(), kind === "SERVER" ? INNER_VISIT : [["note", "begin entry"], ["entry", "end 1"]]);
  });
}

test("the agent gets every link of a batch, and exporters keep their limit", () => {
  const ids = Array.from({ length: 500 }, (_, place) => String(place + 1).padStart(16, "0"));
  const links = ids.map((spanId) => ({ context: { traceId: spanId.repeat(2), spanId, traceFlags: 1 } }));
  tracer.startSpan("process", { kind: SpanKind.CONSUMER, links: links.slice(0, 300) }).addLinks(links.slice(300)).end();
  const [line, exported] = [spooled().at(-1), exporter.getFinishedSpans().at(-1)];
  assert.deepEqual([line.links.map((link) => link.spanId), line.droppedLinksCount], [ids, undefined]);
  assert.deepEqual([exported.links.map((link) => link.context.spanId), exported.droppedLinksCount], [ids.slice(-128), 372]);
});

test("a call from a server's or consumer's span does not name that span's own address", () => {
  for (const kind of [SpanKind.SERVER, SpanKind.CONSUMER]) {
    const span = tracer.startSpan("GET", { kind, attributes: { "server.address": "rates", "server.port": 80 } });
    propagation.inject(under(span), {});
    span.end();
  }
  assert.ok(outlines().flat().includes("call request") && !stamps().join().includes("rates:80"));
});

/** The code with which a gRPC handler answers a caller that is not traced. */
async function callGrpc(handler, responseStream, leaving, { headers, onResponse = () => {} } = {}) {
  const [grpc, same] = [require("@grpc/grpc-js"), (bytes) => bytes];
  const own = new grpc.Server();
  own.addService({ one: { path: "/S/one", responseStream, requestDeserialize: same, responseSerialize: same } }, { one: handler });
  const port = await require("node:util").promisify(own.bindAsync.bind(own))("127.0.0.1:0", grpc.ServerCredentials.createInsecure());
  const session = require("node:http2").connect(`http://127.0.0.1:${port}`);
  const request = session.request({ ":method": "POST", ":path": "/S/one", "content-type": "application/grpc", te: "trailers", ...headers });
  request.on("response", onResponse);
  const code = await new Promise((resolve) => {
    const note = (headers) => "grpc-status" in headers && resolve(Number(headers["grpc-status"]));
    leaving?.then(() => resolve(1));
    request.on("response", note).on("trailers", note).resume().end(Buffer.alloc(5));
  });
  session.destroy();
  own.forceShutdown();
  return code;
}

const throwing = () => assert.fail("the database is down");

for (const [name, handler, isStream, expected] of [
  ["gives an error with no code", (_, answer) => answer(new Error("the database is down")), false, [2, 2]],
  ["throws", throwing, false, [2, 2]],
  ["throws in a stream", throwing, true, [2, 2]],
  ["answers what cannot be encoded", (_, answer) => answer(null, undefined), false, [13, 2]],
  ["writes what cannot be encoded", (call) => call.write({}), true, [13, 2]],
  ["ends its stream at once", (call) => call.end(), true, [0, 0]],
  ["answers", (_, answer) => answer(null, Buffer.alloc(0)), false, [0, 0]],
]) {
  test(`a gRPC handler that ${name} is recorded as its client saw it`, async () => {
    assert.deepEqual([await callGrpc(handler, isStream), spooled().at(-1).status?.code], expected);
    assert.deepEqual(outlines().at(-1), ["entry", "end 1"]);
  });
}

for (const [writes, role] of [[true, "entry"], [false, "cancelled"]]) {
  test(`a gRPC stream that its client leaves ends as ${role}, and has not failed`, async () => {
    let closed, leave;
    const handler = (call) => {
      closed = once(call, "close");
      if (writes) call.write(Buffer.alloc(1));
      leave();
    };
    await callGrpc(handler, true, new Promise((resolve) => (leave = resolve)));
    await closed;
    await new Promise(setImmediate);
    assert.deepEqual([outlines().at(-1), spooled().at(-1).status?.code], [[role, "end 1"], 0]);
  });
}

/** Calls a handler that does nothing, leaves it, and gives its arguments once the call's visit has ended. */
async function leftCall(responseStream) {
  let [given, leave] = [];
  await callGrpc((...own) => leave((given = own)), responseStream, new Promise((resolve) => (leave = resolve)));
  const deadline = AbortSignal.timeout(30_000);
  while (!stamps().at(-1).includes("\nend ")) await require("node:timers/promises").setTimeout(10, null, { signal: deadline });
  return given;
}

for (const [kind, fail] of [
  ["unary call", (_, answer) => answer({ code: 13 })],
  ["stream", (call) => call.emit("error", { code: "ETIMEDOUT" })],
]) {
  test(`a gRPC ${kind} that its client leaves ends, and still fails if its handler does`, async () => {
    const given = await leftCall(kind === "stream");
    assert.deepEqual(outlines().at(-1), ["cancelled", "end 1"]);
    fail(...given);
    assert.deepEqual([outlines().at(-1), spooled().at(-1).status?.code], [["entry", "end 1"], 2]);
  });
}

for (const [name, error] of [["an answer", null], ["an error", { code: 5 }]]) {
  test(`a gRPC server answers a stray trail with ${name}`, async () => {
    const replies = [];
    for (const { traceparent, tracestate } of ["restarted", "untouched"].map((hop) => VECTORS.hops.find((it) => it.name === hop))) {
      const onResponse = (headers) => replies.push(headers["backtrail-trail"]);
      await callGrpc((_, answer) => answer(error, Buffer.alloc(0)), false, undefined, { headers: { traceparent, tracestate }, onResponse });
    }
    assert.deepEqual(replies, ["1AAAAAAAAAAAA0ba902b7.0af7651916cd43dd8448eb211c80319c", undefined]);
  });
}

for (const [name, code] of [["its headers", 0], ["its only trailers", 5]]) {
  test(`a gRPC client records a stray reply from ${name}`, async () => {
    const [grpc, same, callee] = [require("@grpc/grpc-js"), (bytes) => bytes, require("node:http2").createServer()];
    callee.on("stream", (stream, { traceparent }) => {
      const reply = `1AAAAAAAAAAAA${traceparent.split("-")[2].slice(8)}.${"cd".repeat(16)}`;
      const head = { "content-type": "application/grpc", "backtrail-trail": reply };
      if (code) return stream.resume().respond({ ...head, "grpc-status": code }, { endStream: true });
      stream.resume().respond(head, { waitForTrailers: true });
      stream.on("wantTrailers", () => stream.sendTrailers({ "grpc-status": 0 })).end(Buffer.alloc(5));
    });
    await new Promise((resolve) => callee.listen(0, "127.0.0.1", resolve));
    const Client = grpc.makeGenericClientConstructor({ one: { path: "/S/one", requestSerialize: same, responseDeserialize: same } }, "S");
    const client = new Client(`127.0.0.1:${callee.address().port}`, grpc.credentials.createInsecure(), { "grpc.enable_http_proxy": 0 });
    const status = await new Promise((resolve) => client.one(Buffer.alloc(0), () => {}).on("status", resolve));
    client.close();
    callee.close();
    assert.equal(status.code, code);
    assert.match(stamps().join("\n"), /reply indirect 1 1AAAAAAAAAAAA/);
  });
}

test("a gRPC stream whose pipeline breaks since its client has left has not failed", async () => {
  const { promises, Readable } = require("node:stream");
  let broken, leave;
  const handler = (call) => {
    const rows = new Readable({ objectMode: true, read() {} });
    rows.once("data", leave).push(Buffer.alloc(1));
    broken = promises.pipeline(rows, call).catch((error) => call.emit("error", error));
  };
  await callGrpc(handler, true, new Promise((resolve) => (leave = resolve)));
  await broken;
  assert.deepEqual([outlines().at(-1).at(-1), spooled().flatMap((span) => span.status?.code ?? [])], ["end 1", [0]]);
});

/** Calls an echo that reads with `for await`, and stops the request at its first answer. Gives the status codes once `isOver`. */
async function stoppedEcho(stop, isOver, isSilent = false) {
  const [grpc, same] = [require("@grpc/grpc-js"), (bytes) => bytes];
  const [own, method] = [new grpc.Server(), { path: "/S/echo", requestStream: true, responseStream: true }];
  let closed;
  const echo = async (call) => {
    call.once("cancelled", () => setImmediate(closed));
    try {
      for await (const message of call) call.write(message);
      call.end();
    } catch (error) {
      call.emit("error", error);
    }
  };
  own.addService({ echo: { ...method, requestDeserialize: same, responseSerialize: same } }, { echo });
  const port = await require("node:util").promisify(own.bindAsync.bind(own))("127.0.0.1:0", grpc.ServerCredentials.createInsecure());
  const session = require("node:http2").connect(`http://127.0.0.1:${port}`);
  const request = session.request({ ":method": "POST", ":path": method.path, "content-type": "application/grpc", te: "trailers" });
  if (isSilent) stop(request);
  else request.once("data", () => stop(request)).write(Buffer.alloc(5));
  try {
    await isOver(new Promise((resolve) => (closed = resolve)));
    return spooled().map((span) => span.status?.code);
  } finally {
    session.destroy();
    own.forceShutdown();
  }
}

test("a gRPC loop that ends since its client has left has not failed", async () => {
  const { setTimeout: sleep } = require("node:timers/promises");
  const cancel = (request) => request.close(require("node:http2").constants.NGHTTP2_CANCEL);
  const codes = await stoppedEcho(cancel, (closed) => closed.then(() => sleep(600)));
  assert.deepEqual([outlines().at(-1).at(-1), codes.includes(2)], ["end 1", false]);
});

for (const [when, isSilent] of [["after", false], ["before", true]]) {
  test(`a gRPC loop that aborts its call ${when} its first answer, while its client still waits, fails once`, async () => {
    const [deadline, { setTimeout: sleep }] = [AbortSignal.timeout(30_000), require("node:timers/promises")];
    const hasFailed = async () => {
      while (!spooled().some((span) => span.status?.code === 2)) await sleep(10, null, { signal: deadline });
    };
    assert.equal((await stoppedEcho((request) => request.end(), hasFailed, isSilent)).at(-1), 2);
    assert.ok(outlines().every(([role]) => role !== "cancelled"));
  });
}

test("a gRPC loop that aborts its call has failed, though its client gives up soon after", async () => {
  const { setTimeout: sleep } = require("node:timers/promises");
  const giveUp = async (request) => {
    request.end();
    while (!stamps().at(-1).includes("\nend ")) await sleep(1);
    await sleep(50);
    await sleep(50);
    request.close(require("node:http2").constants.NGHTTP2_CANCEL);
  };
  assert.ok((await stoppedEcho(giveUp, (closed) => closed.then(() => sleep(300)))).includes(2));
});

test("a gRPC loop whose client cancels before its first answer has not failed", async () => {
  const cancel = (request) => setTimeout(() => request.close(require("node:http2").constants.NGHTTP2_CANCEL), 50);
  const isBegun = async (request) => {
    while (!stamps().length) await require("node:timers/promises").setTimeout(1);
    cancel(request);
  };
  const hasEnded = async () => {
    while (!stamps().at(-1)?.includes("\nend ")) await require("node:timers/promises").setTimeout(1);
  };
  assert.ok(!(await stoppedEcho(isBegun, hasEnded, true)).includes(2));
  assert.deepEqual(outlines().at(-1), ["cancelled", "end 1"]);
});

test("a gRPC stream is marked once it has sent a message", async () => {
  const isMarked = () => exporter.getFinishedSpans().some((span) => span.name === "http send");
  const handler = async (call) => {
    call.write(Buffer.alloc(0));
    for (let waits = 0; waits < 600 && !isMarked(); waits++) await require("node:timers/promises").setTimeout(50);
    call.end();
  };
  assert.deepEqual([await callGrpc(handler, true), isMarked()], [0, true]);
});

const promising = (response, status = 200, headers = {}) => response.writeHead(status, { "content-length": 3, ...headers });
for (const [name, code, handler, onSocket] of [
  ["ends before its length", 2, (_, response) => promising(response).end("xx")],
  ["has none of its length", 2, (_, response) => promising(response).end()],
  ["has its length in parts", 0, (_, response) => promising(response).write("é", () => response.end(Buffer.alloc(1)))],
  ["is written to its socket", 0, (request, response) => promising(response).write("x", () => request.socket.write("xx", () => response.end()))],
  ["may have no body", 0, (_, response) => promising(response, 304).end()],
  ["leaves its file to a proxy", 0, (_, response) => promising(response, 200, { "X-Accel-Redirect": "/file" }).end()],
  [
    "is ended early since its client has left",
    0,
    (request, response) => promising(response).write("x", () => request.socket.on("end", () => response.end())),
    (socket) => socket.once("data", () => socket.end()),
  ],
]) {
  test(`a response that ${name} has the status ${code}`, async () => {
    await exchange(handler, {}, onSocket);
    assert.deepEqual([spooled().at(-1).status.code, exporter.getFinishedSpans().at(-1).status.code], [code, 0]);
  });
}

test("a response that is broken off with a reset that the kernel gave its callee's connection has failed", async (t) => {
  const net = require("node:net");
  const callee = net.createServer((socket) => socket.once("data", () => socket.resetAndDestroy())).listen(0, "127.0.0.1");
  t.after(() => callee.close());
  await once(callee, "listening");
  await exchange((request, response) => {
    response.write("x");
    net.connect(callee.address().port, "127.0.0.1").on("error", (error) => request.socket.destroy(error)).write("query");
  });
  assert.equal(spooled().at(-1).status.code, 2);
});

test("a response whose client resets its connection has not failed, though it passes the error to its callee's", async () => {
  const proxy = (request, response) => {
    const call = require("node:net").connect(server.address().port, "127.0.0.1", () => response.write("x"));
    request.socket.once("error", (error) => call.on("error", () => {}).destroy(error));
  };
  await exchange(proxy, {}, (socket) => socket.once("data", () => socket.resetAndDestroy()));
  assert.equal(spooled().at(-1).status.code, 0);
});

for (const [name, generator, expected] of [
  ["the SDK's generator are marked though a bundler has renamed it", 'new (Object.defineProperty(RandomIdGenerator, "name", { value: "a" }))()', /^.{8}b7acb7ac/],
  ["the application's generator are left alone", '{ generateTraceId: () => "1".repeat(32), generateSpanId: () => "1".repeat(16) }', /^1+$/],
]) {
  test(`the trace IDs of ${name}`, async () => {
    const program = `
      require("../src/register.js");
      const { BasicTracerProvider, RandomIdGenerator } = require("@opentelemetry/sdk-trace-base");
      const { trace } = require("@opentelemetry/api");
      trace.setGlobalTracerProvider(new BasicTracerProvider({ idGenerator: ${generator} }));
      require("node:fs").writeSync(1, trace.getTracer("").startSpan("quote").spanContext().traceId);`;
    assert.match((await runAlone(program)).stdout, expected);
  });
}

const LEAKING = `
  require("../src/register.js");
  const { ROOT_CONTEXT, trace } = require("@opentelemetry/api");
  new (require("@opentelemetry/sdk-node").NodeSDK)({ autoDetectResources: false, spanProcessors: [new (require("@opentelemetry/sdk-trace-base").NoopSpanProcessor)()] }).start();
  const request = trace.getTracer("").startSpan("request");
  globalThis.leaked = trace.getTracer("").startSpan("publish", {}, trace.setSpan(ROOT_CONTEXT, request)).setAttribute("topic", "parcels");
  request.end();`;
const COLLECTING = `
  delete globalThis.leaked;
  const isRecorded = () => require("./agent.js").spools(process.env.BACKTRAIL_DATA_DIR + "/rings")[0].bytes.includes("publish");
  setInterval(() => (isRecorded() || process.uptime() > 20 ? process.exit() : gc()), 10);`;
for (const [name, rest, isEnded] of [
  ["is recorded once it has been collected", COLLECTING, true],
  ["is recorded when its process runs out of work", "", true],
  ["stays open if its process is made to exit", "process.exit();", false],
]) {
  test(`a span that is never ended ${name}`, async () => {
    const last = (await runAlone(LEAKING + rest, "--expose-gc")).lines.at(-1);
    const expected = isEnded ? [["span", "end 2"], "publish", ["topic", "backtrail.unended"]] : [["entry"], "request", []];
    assert.deepEqual([outline(stampOf(last)), last.name, last.attributes.slice(0, -1).map(({ key }) => key)], expected);
  });
}

test("a request that stays open tells its route once", async () => {
  const naming = () => spooled().filter((span) => span.attributes.some(({ key }) => key === "backtrail.names_request"));
  await exchange(async (_, response) => {
    // As a framework's instrumentation does.
    require("@opentelemetry/core").getRPCMetadata(context.active()).route = "/poll";
    const deadline = performance.now() + 20_000;
    while (naming().length === 0 && performance.now() < deadline) await require("node:timers/promises").setTimeout(50);
    response.end();
  });
  assert.deepEqual([naming().map((span) => span.name), outlines().at(-1)], [["GET /poll"], ["entry", "end 2"]]);
  assert.equal(exporter.getFinishedSpans().length, 1);
});

test("a fetch that passes on its request's headers sends one parent and one trail", async () => {
  const own = await listen((request, response) => response.end(JSON.stringify(request.headersDistinct)));
  const root = tracer.startSpan("GET", {}, propagation.extract(ROOT_CONTEXT, HEADERS));
  const headers = { Traceparent: HEADERS.traceparent, tracestate: HEADERS.tracestate, accept: "traceparent" };
  const seen = await context.with(under(root), async () => (await fetch(`http://127.0.0.1:${own.address().port}`, { headers })).json());
  root.end();
  own.close().closeAllConnections();
  assert.deepEqual([seen.traceparent.length, seen.tracestate.length, seen.accept], [1, 1, ["traceparent"]]);
  assert.ok(seen.traceparent[0] !== HEADERS.traceparent && seen.tracestate[0].includes(OWN));
});

test("a call that waits in an undici pool stays in its own request's trace", async () => {
  const own = await listen((request, response) => response.end(request.headers.traceparent.split("-")[1]));
  const pool = new (require("undici").Pool)(`http://127.0.0.1:${own.address().port}`, { connections: 1 });
  const [options, roots] = [{ method: "GET", path: "/" }, [1, 2, 3].map(() => tracer.startSpan("GET", {}, ROOT_CONTEXT))];
  const seen = await Promise.all(roots.map((root) => context.with(under(root), async () => (await pool.request(options)).body.text())));
  roots.forEach((root) => root.end());
  await pool.close();
  own.close();
  assert.deepEqual(seen, roots.map((root) => root.spanContext().traceId));
});

for (const [kind, status] of [["retry", 503], ["redirect", 302]]) {
  test(`undici's ${kind} on an older connection stays in its own request's trace`, async () => {
    const [{ Agent, interceptors }, seen] = [require("undici"), []];
    const own = await listen((request, response) => {
      const count = seen.push(request.headers.traceparent.split("-")[1]);
      response.writeHead(count % 2 ? status : 200, { location: "/next" }).end();
    });
    const dispatcher = new Agent({ connections: 1 }).compose(interceptors[kind]({ minTimeout: 1, maxRedirections: 1 }));
    const [options, expected] = [{ origin: `http://127.0.0.1:${own.address().port}`, method: "GET", path: "/" }, []];
    for (const root of [1, 2].map(() => tracer.startSpan("GET", {}, ROOT_CONTEXT))) {
      await context.with(under(root), async () => (await dispatcher.request(options)).body.text());
      root.end();
      expected.push(root.spanContext().traceId, root.spanContext().traceId);
    }
    await dispatcher.close();
    own.close();
    assert.deepEqual(seen, expected);
  });
}

test("without the folder, a visit that ends after the SDK's shutdown is still sent", async (t) => {
  const own = await startAgent({ mounted: false });
  t.after(own.stop);
  const program = `require("../src/register.js");
    const sdk = new (require("@opentelemetry/sdk-node").NodeSDK)({ autoDetectResources: false });
    sdk.start();
    const tracer = require("@opentelemetry/api").trace.getTracer("test");
    sdk.shutdown().then(() => tracer.startSpan("drained", { kind: 1 }).end());
    process.stdin.resume();`;
  const env = { ...process.env, OTEL_EXPORTER_OTLP_TRACES_ENDPOINT: `http://${own.address}/v1/traces` };
  const child = require("node:child_process").spawn(process.execPath, ["-e", program], { cwd: __dirname, env });
  t.after(() => child.kill());
  const [deadline, { setTimeout: sleep }] = [AbortSignal.timeout(30_000), require("node:timers/promises")];
  while (!(await own.received()).some((span) => span.name === "drained")) await sleep(20, null, { signal: deadline });
});

test("a call through undici that is answered by an upgrade has its reply, and ends", async () => {
  const head = "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: websocket\r\n\r\n";
  const other = require("node:net").createServer((socket) => socket.once("data", () => socket.end(head))).listen(0, "127.0.0.1");
  await once(other, "listening");
  // This loads the dispatcher that `fetch` and `WebSocket` share.
  new Headers();
  const request = { origin: `http://127.0.0.1:${other.address().port}`, path: "/", method: "GET", upgrade: "websocket" };
  await new Promise((resolve, onError) => {
    const onUpgrade = (_status, _headers, socket) => resolve(socket.on("error", () => {}).destroy());
    globalThis[Symbol.for("undici.globalDispatcher.1")].dispatch(request, { onConnect() {}, onUpgrade, onError });
  });
  other.close();
  await new Promise(setImmediate);
  assert.deepEqual(outlines().at(-1), ["entry", "reply indirect", "end 3"]);
});

knownIssue("a_call_through_a_bundled_copy_of_the_propagator_is_counted", "no file of its own is loaded", async (_, issue) => {
  const path = Object.keys(require.cache).find((path) => /W3CTraceContextPropagator\.c?js$/.test(path));
  const [bundled, headers] = [{}, {}];
  new Function("exports", "require", require("node:fs").readFileSync(path, "utf8"))(bundled, require("node:module").createRequire(path));
  const span = tracer.startSpan("rpc", { kind: SpanKind.CLIENT });
  new bundled.W3CTraceContextPropagator().inject(under(span), headers, { set: (carrier, key, value) => (carrier[key] = value) });
  span.end();
  assert.ok(headers.traceparent);
  if (!outlines().flat().includes("call request")) throw issue;
});

knownIssue("tracing_adds_at_most_three_percent_to_a_handler_of_600_microseconds", "a span in Node costs more", async (_, issue) => {
  // About 500 bytes, as a span of the usual instrumentations has.
  const attributes = Object.fromEntries(Array.from({ length: 12 }, (_, place) => [`attribute.${place}`, "v".repeat(24)]));
  function nanoseconds() {
    const began = process.hrtime.bigint();
    const top = tracer.startSpan("GET /", { kind: SpanKind.SERVER, attributes }, ROOT_CONTEXT);
    for (const name of ["SELECT", "render"]) tracer.startSpan(name, { attributes }, under(top)).end();
    top.end();
    return Number(process.hrtime.bigint() - began);
  }
  // Every request pays at least the least of these, so the p99 does too. A busy machine only makes it longer.
  const added = Math.min(...Array.from({ length: 500 }, nanoseconds));
  assert.ok(spooled().length >= 1500);
  if (added > 0.03 * 600_000) throw issue;
});
