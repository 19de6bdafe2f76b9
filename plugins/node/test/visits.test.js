"use strict";
// When a visit begins and ends, and what the agent is told of one that stays open.
const assert = require("node:assert/strict");
const { test } = require("node:test");
const { ROOT_CONTEXT, SpanKind, context, propagation, trace } = require("@opentelemetry/api");
const { runAlone, runUntil, stampOf } = require("./agent.js");
const { knownIssue } = require("./known-issue.js");
const { HEADERS, INNER_VISIT, exchange, outline, outlines, recorded, running, stamps, tracer, under, visitOf } = require("./sdk.js");

test("only a request that stays open after its response began is marked as a stream", async () => {
  const sockets = ["/hang", "/stream"].map((path) => {
    const socket = require("node:net").connect(running.server.address().port, "127.0.0.1");
    socket.write(`GET ${path} HTTP/1.1\r\nhost: x\r\n\r\n`);
    return socket;
  });
  const until = async (count) => {
    while (running.exporter.getFinishedSpans().length < count) await new Promise((resolve) => setTimeout(resolve, 20));
  };
  await until(1);
  for (const socket of sockets) socket.destroy();
  await until(3);
  const [mark, ...requests] = running.exporter.getFinishedSpans();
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
  const roles = outlines().flatMap(([role], place) => (recorded()[place].name === "request" ? [role] : []));
  assert.deepEqual(roles, ["span", "entry", "entry", "entry"]);
});

for (const kind of ["INTERNAL", "CLIENT", "CONSUMER", "SERVER"]) {
  test(`a first span of kind ${kind} under a signed trail is judged unless it is a server's`, () => {
    tracer.startSpan("print label", { kind: SpanKind[kind] }, propagation.extract(ROOT_CONTEXT, HEADERS)).end();
    assert.deepEqual(outlines(), kind === "SERVER" ? INNER_VISIT : [["note", "begin entry"], ["entry", "end 1"]]);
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
  const isRecorded = () => fs.readFileSync(require("./agent.js").ringsIn(process.env.BACKTRAIL_DATA_DIR + "/rings")[0]).includes("publish");
  setInterval(() => (isRecorded() || process.uptime() > 20 ? process.exit() : gc()), 250);`;
for (const [name, rest, isEnded] of [
  ["is recorded once it has been collected", COLLECTING, true],
  ["is recorded when its process runs out of work", "", true],
  ["stays open if its process is made to exit with an error", "process.exit(1);", false],
]) {
  test(`a span that is never ended ${name}`, async () => {
    const last = (await runUntil(isEnded ? 0 : 1, LEAKING + rest, "--expose-gc")).lines.at(-1);
    const expected = isEnded ? [["span", "end 2"], "publish", ["topic", "backtrail.unended"]] : [["entry"], "request", []];
    assert.deepEqual([outline(stampOf(last)), last.name, last.attributes.slice(0, -1).map(({ key }) => key)], expected);
  });
}

test("an open span does not keep its ancestors that have ended", async () => {
  const program = `${LEAKING.replace("const request", "let request")}
    const parent = new WeakRef(request);
    request = undefined;
    setImmediate(() => (gc(), console.log(parent.deref() === undefined)));`;
  assert.equal((await runAlone(program, "--expose-gc")).stdout, "true\n");
});

test("a_span_that_is_held_and_never_ended_makes_no_crash_of_an_exit", async () => {
  const { lines, rings } = await runAlone(`${LEAKING} process.exit();`);
  assert.deepEqual([outline(stampOf(lines.at(-1))), lines.at(-1).name, rings.includes("aborted")], [["span", "end 2"], "publish", true]);
});

for (const [name, program, last] of [
  ["leaves an open request's visit open", LEAKING.replace("request.end();", "process.exit();"), ["note", "begin entry"]],
  ["lets a listener end a span", `${LEAKING} process.on("exit", () => leaked.end()); process.exit();`, ["span", "end 2"]],
]) {
  test(`an exit ${name}`, async () => {
    const { lines, rings } = await runAlone(program);
    assert.deepEqual([outline(stampOf(lines.at(-1))), rings.includes("aborted")], [last, false]);
  });
}

for (const [name, head, expected] of [["owes bytes", { "content-length": 9 }, 1], ["has no length", {}, 0]]) {
  test(`a body that ${name} and makes no progress is reported as stalled ${expected} times`, async (t) => {
    const stockNow = performance.now.bind(performance);
    let looks = 0;
    // Each look at the open spans finds that a minute has passed.
    t.mock.method(performance, "now", () => {
      if (new Error().stack.includes("hasStalled")) return ++looks * 60_000;
      return stockNow();
    });
    await exchange(async (_, response) => {
      response.writeHead(200, head).write("x");
      while (looks < 3) await require("node:timers/promises").setTimeout(50);
      response.end("12345678");
    });
    assert.equal(recorded().filter((span) => span.attributes.some(({ key }) => key === "backtrail.stalled")).length, expected);
  });
}

test("a request that stays open tells its route once", async () => {
  const naming = () => recorded().filter((span) => span.attributes.some(({ key }) => key === "backtrail.names_request"));
  await exchange(async (_, response) => {
    // As a framework's instrumentation does.
    require("@opentelemetry/core").getRPCMetadata(context.active()).route = "/poll";
    const deadline = performance.now() + 20_000;
    while (naming().length === 0 && performance.now() < deadline) await require("node:timers/promises").setTimeout(50);
    response.end();
  });
  assert.deepEqual([naming().map((span) => span.name), outlines().at(-1)], [["GET /poll"], ["entry", "end 2"]]);
  assert.equal(running.exporter.getFinishedSpans().length, 1);
});

knownIssue("a_queued_node_jobs_call_is_in_its_trace_or_leaves_a_gap", "the request's visit shows nothing of its job's call", async (t, issue) => {
  const jobs = [];
  const timer = setInterval(() => jobs.shift()?.(), 1);
  t.after(() => clearInterval(timer));
  let traceId;
  await exchange((_, response) => {
    traceId = trace.getActiveSpan().spanContext().traceId;
    jobs.push(() => fetch(`http://${running.address}`).then((answer) => answer.text()).then((text) => response.end(text)));
  });
  if (!recorded().some((span, place) => span.traceId === traceId && stamps()[place].includes("\ncall "))) throw issue;
});
