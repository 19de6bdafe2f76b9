"use strict";
// Ways to load the plug-in and to set the SDK up.
const assert = require("node:assert/strict");
const { test } = require("node:test");
const { runAlone, stampOf, startAgent } = require("./agent.js");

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

test("without the folder, a visit that ends after the SDK's shutdown is still sent", async (t) => {
  const own = await startAgent({ mounted: false });
  t.after(own.stop);
  const program = `require("../src/register.js");
    const sdk = new (require("@opentelemetry/sdk-node").NodeSDK)({ autoDetectResources: false });
    sdk.start();
    const tracer = require("@opentelemetry/api").trace.getTracer("test");
    sdk.shutdown().then(() => tracer.startSpan("drained", { kind: 1 }).end());
    process.stdin.resume();`;
  const env = { ...process.env, OTEL_EXPORTER_OTLP_TRACES_ENDPOINT: `http://${own.address}/v1/traces`, OTEL_METRICS_EXPORTER: "none", OTEL_LOGS_EXPORTER: "none" };
  const child = require("node:child_process").spawn(process.execPath, ["-e", program], { cwd: __dirname, env });
  t.after(() => child.kill());
  const [deadline, { setTimeout: sleep }] = [AbortSignal.timeout(30_000), require("node:timers/promises")];
  while (!(await own.received()).some((span) => span.name === "drained")) await sleep(20, null, { signal: deadline });
});

const JOB = `
  require("../src/register.js");
  new (require("@opentelemetry/sdk-trace-node").NodeTracerProvider)().register();
  require("@opentelemetry/api").trace.getTracer("").startSpan("job").end();`;

test("each worker thread records in a ring of its own, and the process outlives them", async () => {
  // The SDK's own thread wakes five times a second, in code that Node would have unloaded with the last worker.
  const program = `
    const work = () => require("node:events").once(new (require("node:worker_threads").Worker)(${JSON.stringify(JOB)}, { eval: true }), "exit");
    Promise.all([work(), work()]).then(() => setTimeout(work, 500));`;
  assert.deepEqual((await runAlone(program)).lines.flatMap((span) => span.name ?? []), ["job", "job", "job"]);
});

test("a process goes on recording after it has started another", async () => {
  const program = `${JOB}
    const span = require("@opentelemetry/api").trace.getTracer("").startSpan("parent");
    require("node:child_process").execFile(process.execPath, ["-e", ${JSON.stringify(JOB)}], () => span.end());`;
  assert.deepEqual((await runAlone(program)).lines.flatMap((span) => span.name ?? []).sort(), ["job", "job", "parent"]);
});

test("a native module that cannot be loaded leaves the stock SDK running, with a warning", async () => {
  const { stdout, lines } = await runAlone(`process.on("warning", ({ message }) => console.log(message)); ${JOB}`, "--no-addons");
  assert.match(stdout, /is off: its native module cannot be loaded/);
  assert.deepEqual(lines, []);
});

test("a resource's late attributes, and a processor's changes, are recorded", async () => {
  const program = `
    require("../src/register.js");
    const resource = require("@opentelemetry/resources").resourceFromAttributes({ "host.id": Promise.resolve("7") });
    const scrubber = { onStart() {}, onEnd: (span) => delete span.attributes.card };
    new (require("@opentelemetry/sdk-trace-node").NodeTracerProvider)({ resource, spanProcessors: [scrubber] }).register();
    const work = () => require("@opentelemetry/api").trace.getTracer("").startSpan("job", { attributes: { card: 4111 } }).end();
    work();
    setImmediate(work);`;
  const keys = ({ attributes = [] } = {}) => attributes.map(({ key }) => key);
  const spans = (await runAlone(program)).lines.filter((span) => span.name);
  assert.deepEqual(spans.map((span) => [...keys(span.origin.resource), ...keys(span)]), [["backtrail.visit"], ["host.id", "backtrail.visit"]]);
});

const NEW_PROVIDER = 'new (require("@opentelemetry/sdk-trace-node").NodeTracerProvider)().register();';
const RELOAD = `for (const path of Object.keys(require.cache)) if (path.includes("/node/src/")) delete require.cache[path];
  require("../src/register.js");`;
for (const [name, again] of [
  ["a second provider", NEW_PROVIDER],
  ["the same provider again", "trace.setGlobalTracerProvider(provider);"],
  ["a second copy of the plug-in", RELOAD + NEW_PROVIDER],
]) {
  test(`each span is recorded once, in its own trace, after ${name}`, async () => {
    const program = `
      require("../src/register.js");
      const { ROOT_CONTEXT, trace } = require("@opentelemetry/api");
      ${NEW_PROVIDER}
      const [first, provider] = [trace.getTracer("first"), trace.getTracerProvider().getDelegate()];
      trace.disable();
      ${again}
      const requests = [1, 2].map(() => first.startSpan("", { kind: 1 }));
      const children = requests.toReversed().map((request) => trace.getTracer("second").startSpan("", {}, trace.setSpan(ROOT_CONTEXT, request)));
      for (const span of [...children, ...requests]) span.updateName(span.spanContext().traceId).end();`;
    const spans = (await runAlone(program)).lines.filter((span) => span.name);
    const found = spans.map((span) => [span.name === span.traceId, stampOf(span).split(" ")[2], /end \d+/.exec(stampOf(span))?.[0]]);
    assert.deepEqual(found, [...Array(2).fill([true, "span", undefined]), ...Array(2).fill([true, "entry", "end 2"])]);
  });
}

test("an SDK whose exporter is turned off still records, and exports nothing", async () => {
  const { lines, posted } = await runAlone(`
    process.env.OTEL_TRACES_EXPORTER = "none";
    require("../src/register.js");
    const sdk = new (require("@opentelemetry/sdk-node").NodeSDK)({ autoDetectResources: false });
    sdk.start();
    require("@opentelemetry/api").trace.getTracer("").startSpan("job").end();
    sdk.shutdown();`);
  assert.deepEqual([lines.at(-1)?.name, posted], ["job", []]);
});

test("a server whose SDK has registered no provider warns, and does not vouch", async () => {
  const { stdout, posted } = await runAlone(`
    process.on("warning", ({ message }) => console.log(message));
    require("../src/register.js");
    require("@opentelemetry/api").propagation.setGlobalPropagator(new (require("@opentelemetry/core").W3CTraceContextPropagator)());
    const server = http.createServer((_, response) => response.end()).unref().listen(0, "127.0.0.1", () => fetch("http://127.0.0.1:" + server.address().port));`);
  assert.ok(stdout.includes("no tracer provider") && posted.length > 0);
});

test("a propagator that is listed twice makes one call", async () => {
  const { lines } = await runAlone(`
    require("../src/register.js");
    const [{ ROOT_CONTEXT, propagation, trace }, core] = [require("@opentelemetry/api"), require("@opentelemetry/core")];
    const propagator = new core.CompositePropagator({ propagators: [1, 2].map(() => new core.W3CTraceContextPropagator()) });
    new (require("@opentelemetry/sdk-trace-node").NodeTracerProvider)().register({ propagator });
    propagation.inject(trace.setSpan(ROOT_CONTEXT, trace.getTracer("").startSpan("job")), {});`);
  assert.equal(lines.filter((line) => stampOf(line).includes("\ncall ")).length, 1);
});

test("an SDK without an exporter gives way to the application's own provider", async () => {
  const { stdout, lines } = await runAlone(`
    require("../src/register.js");
    // From API 1.10 on, the version cannot be redefined.
    require("@opentelemetry/api").diag.setLogger({});
    Object.defineProperty(globalThis[Symbol.for("opentelemetry.js.api.1")], "version", { configurable: false, writable: false });
    new (require("@opentelemetry/sdk-node").NodeSDK)({ autoDetectResources: false, spanProcessors: [] }).start();
    const { trace } = require("@opentelemetry/api");
    const early = trace.getTracer("early");
    const printer = { onStart() {}, onEnd: ({ name }) => console.log(name) };
    new (require("@opentelemetry/sdk-trace-node").NodeTracerProvider)({ spanProcessors: [printer] }).register();
    early.startActiveSpan("early", (span) => span.end());
    trace.getTracer("late").startSpan("late").end();`);
  assert.deepEqual([stdout, lines.flatMap((span) => span.name ?? [])], ["early\nlate\n", ["early", "late"]]);
});
