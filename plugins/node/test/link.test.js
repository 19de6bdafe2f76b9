"use strict";
// Where a process's records go. crates/ring and crates/plugin test what a ring does when it is full or removed.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const { test } = require("node:test");
const { Link } = require("../src/link.js");
const native = require("../src/native.js");
const { originOf } = require("../src/origins.js");
const { Outbox } = require("../src/outbox.js");
const { COLLECTOR, follow, ringsIn, stampOf, startAgent } = require("./agent.js");

const origin = originOf({ getRawAttributes: () => [] }, { name: "" });
const HEARTBEAT = "1 1 note 700\n.";
const nameOf = (span) => span.name;
const noteOf = (stamp) => native.note(origin, "1".repeat(32), stamp);

/** A tracer that records through the link. */
function tracerOf(link) {
  const { BasicTracerProvider } = require("@opentelemetry/sdk-trace-base");
  return new BasicTracerProvider({ spanProcessors: [new (require("../src/recorder.js").Recorder)(link, () => true)] }).getTracer("");
}

async function start(t, { mounted, token, up = 1, counts = true } = {}) {
  const agent = await startAgent({ mounted, token });
  t.after(agent.stop);
  agent.up[0] = up;
  process.env.BACKTRAIL_DATA_DIR = agent.dataDir;
  // The tests make each tick themselves.
  const timer = t.mock.method(globalThis, "setInterval", () => ({ unref() {} }));
  const link = new Link(agent.address, { origin, seesWork: () => true, seesCalls: () => counts, onAgent() {} });
  timer.mock.restore();
  await link.flush();
  return { agent, link };
}

test("a process that starts while its agent is down writes to a ring", async (t) => {
  const { agent, link } = await start(t, { up: 0 });
  const outlet = link.outlet();
  agent.up[0] = 1;
  await link.flush();
  assert.ok(outlet && ringsIn(agent.rings).length === 1 && link.outlet() === outlet);
  assert.deepEqual(await agent.received(), []);
});

test("with no agent and no folder, the plug-in makes the folder and its ring", async (t) => {
  const { agent, link } = await start(t, { up: 0 });
  fs.rmdirSync(agent.rings);
  assert.ok(link.outlet() && ringsIn(agent.rings).length === 1);
});

test("a process whose endpoint is a Collector makes no folder, and leaves its spans to the exporter", async (t) => {
  const { agent, link } = await start(t, { up: COLLECTOR });
  fs.rmdirSync(agent.rings);
  assert.deepEqual([link.outlet(), fs.existsSync(agent.rings)], [undefined, false]);
});

test("a span outlasts a proxy that answers 404 until the first agent starts", async (t) => {
  const { agent, link } = await start(t, { up: 404 });
  tracerOf(link).startSpan("quote").end();
  assert.deepEqual([link.copyStamp.slice(0, 7), ringsIn(agent.rings)], ["copy 0 ", []]);
  agent.up[0] = 1;
  await link.flush();
  await link.flush();
  assert.ok((await agent.received()).map(nameOf).includes("quote"));
});

test("with no agent and no way to make a folder, spans are left to the exporter", async (t) => {
  const { agent, link } = await start(t, { up: 0 });
  fs.rmdirSync(agent.rings);
  fs.writeFileSync(agent.rings, "");
  assert.equal(link.outlet(), undefined);
});

test("what was written to a folder that turns out not to be the agent's goes by OTLP", async (t) => {
  const { agent, link } = await start(t, { up: 0, mounted: false });
  tracerOf(link).startSpan("quote").end();
  agent.up[0] = 1;
  await link.flush();
  await link.flush();
  assert.ok((await agent.received()).map(nameOf).includes("quote"));
});

test("each request to the agent names its process", () => {
  const { agentHeaders } = require("../src/agent.js");
  assert.match(agentHeaders()["backtrail-process"], /^[\da-f]{16}$/);
  assert.equal(agentHeaders()["backtrail-process"], agentHeaders()["backtrail-process"]);
});

test("without the agent's folder, lines go by OTLP after a heartbeat and wait for the agent", async (t) => {
  const { agent, link } = await start(t, { mounted: false });
  tracerOf(link).startSpan("quote").end();
  for (agent.up[0] of [0, 1]) await link.flush();
  assert.deepEqual((await agent.received()).map((span) => /begin|end/.exec(stampOf(span))?.[0] ?? stampOf(span)), [HEARTBEAT, "begin", "end", HEARTBEAT]);
});

test("a process that cannot count its calls sends heartbeats despite its ring", async (t) => {
  const { agent } = await start(t, { counts: false });
  assert.equal(ringsIn(agent.rings).length, 1);
  assert.deepEqual((await agent.received()).map(stampOf), [HEARTBEAT]);
});

for (const [name, harm] of Object.entries({ removed: (_, folder) => fs.rmSync(folder, { recursive: true }), emptied: (ring) => fs.truncateSync(ring) })) {
  test(`a ring that is ${name} is replaced, and its open visits go on`, async (t) => {
    const { agent, link } = await start(t);
    const span = tracerOf(link).startSpan("quote");
    const [old] = ringsIn(agent.rings);
    harm(old, agent.rings);
    link.outlet().maintain();
    span.end();
    assert.equal(follow(ringsIn(agent.rings).find((ring) => ring !== old))().at(-1).name, "quote");
  });
}

test("a line that the agent refuses holds up no other", async (t) => {
  const [{ agent }, outbox] = [await start(t), new Outbox(() => {})];
  for (const stamp of ["1", "", "2", "3"]) outbox.write({ request: stamp ? noteOf(stamp) : Buffer.of(0x0f) });
  await outbox.send(`http://${agent.address}/v1/traces`);
  assert.deepEqual((await agent.received()).map(stampOf), ["1", "2", "3"]);
});

test("a full ring keeps room for failures, and takes other spans again once it has been read", async (t) => {
  const { agent, link } = await start(t);
  const [tracer, lines, attributes] = [tracerOf(link), follow(ringsIn(agent.rings)[0]), { padding: "x".repeat(1 << 20) }];
  for (let count = 0; count < 70; count++) tracer.startSpan("filler", { attributes }).end();
  tracer.startSpan("dropped", { attributes }).end();
  tracer.startSpan("failed", { attributes }).setStatus({ code: 2 }).end();
  lines();
  tracer.startSpan("later", { attributes }).end();
  assert.deepEqual(new Set(lines().flatMap((span) => span.name ?? [])), new Set(["filler", "failed", "later"]));
});

test("the first question to the agent does not run the plug-in's file, which a bundle makes the application", async (t) => {
  const { agent } = await start(t);
  const [bundle, starts] = ["bundle.js", "starts"].map((name) => `${agent.dataDir}/${name}`);
  const plugin = fs.readFileSync(require.resolve("../src/agent.js"), "utf8");
  const api = JSON.stringify(require.resolve("@opentelemetry/api"));
  const application = `require("fs").appendFileSync(${JSON.stringify(starts)}, "x");`;
  fs.writeFileSync(bundle, application + plugin.replace('"@opentelemetry/api"', api));
  require(bundle).askAndWait(agent.address);
  assert.equal(fs.readFileSync(starts, "utf8"), "x");
});

test("requests to the agent are made with tracing suppressed", async (t) => {
  const { agent } = await start(t);
  const { context } = require("@opentelemetry/api");
  const entered = t.mock.method(context, "with");
  await require("../src/agent.js").ask(agent.address);
  assert.ok(require("@opentelemetry/core").isTracingSuppressed(entered.mock.calls[0].arguments[0]));
});

test("without the folder, a failure is sent without waiting for the timer", { timeout: 20_000 }, async (t) => {
  const { agent, link } = await start(t, { mounted: false });
  tracerOf(link).startSpan("failure").setStatus({ code: 2 }).end();
  while (!(await agent.received()).map(nameOf).includes("failure")) t.signal.throwIfAborted();
});

test("failures that a full outbox drops are told to the agent once", async (t) => {
  const [{ agent }, outbox] = [await start(t), new Outbox(() => {})];
  for (const isFailure of [true, false, true]) outbox.write({ request: Buffer.alloc(21 << 20), isFailure });
  for (let round = 0; round < 2; round++) {
    outbox.noteDrops(origin);
    await outbox.send(`http://${agent.address}/v1/traces`);
  }
  assert.deepEqual((await agent.received()).map(stampOf).filter((stamp) => stamp.startsWith("dropped")), ["dropped 2"]);
});

/** The names of the spans that reach the agent from a process that has no folder, and is killed just after a visit has failed. */
async function namesBeforeKill(t, padding = 0, isAwaited = false) {
  const { agent } = await start(t, { mounted: false });
  const program = `
    require("../src/register.js");
    const { ROOT_CONTEXT, trace } = require("@opentelemetry/api");
    const provider = new (require("@opentelemetry/sdk-trace-node").NodeTracerProvider)();
    provider.register();
    provider.forceFlush().then(() => {
      const failure = provider.getTracer("").startSpan("failure").setStatus({ code: 2 });
      provider.getTracer("").startSpan("earlier", { attributes: { padding: " ".repeat(${padding}) } }, trace.setSpan(ROOT_CONTEXT, failure)).end();
      failure.end();
      process.kill(process.pid, "SIGKILL");
    });`;
  const env = { ...process.env, OTEL_EXPORTER_OTLP_TRACES_ENDPOINT: agent.address };
  assert.equal(require("node:child_process").spawnSync(process.execPath, ["-e", program], { cwd: __dirname, env }).signal, "SIGKILL");
  const deadline = AbortSignal.timeout(20_000);
  while (!(await agent.received()).map(nameOf).includes("failure")) deadline.throwIfAborted();
  while (isAwaited && !(await agent.received()).map(nameOf).includes("earlier")) deadline.throwIfAborted();
  return (await agent.received()).map(nameOf);
}

test("without the folder, a failure just before a kill reaches the agent", async (t) => {
  assert.ok((await namesBeforeKill(t)).includes("failure"));
});

test("a failure takes its visit's unsent lines with it", async (t) => {
  assert.ok((await namesBeforeKill(t)).includes("earlier"));
});

test("what does not fit beside a failure follows it at once", async (t) => {
  assert.ok((await namesBeforeKill(t, 60 << 10, true)).includes("earlier"));
});

test("a failure just before a kill reaches the agent, though its visit is too large to follow", async (t) => {
  assert.ok((await namesBeforeKill(t, 2 << 20)).includes("failure"));
});

test("a failure that the agent does not read keeps no process from ending", async (t) => {
  const deaf = require("node:net").createServer({ pauseOnConnect: true }, (socket) => t.after(() => socket.destroy()));
  await require("node:events").once(deaf.listen(0, "127.0.0.1").unref(), "listening");
  const program = `
    const hotline = new (require("../src/agent.js").Hotline)();
    hotline.keepOpen("127.0.0.1:${deaf.address().port}").then(() => hotline.post(Buffer.alloc(64 << 20)));`;
  const run = require("node:util").promisify(require("node:child_process").execFile);
  await assert.doesNotReject(run(process.execPath, ["-e", program], { cwd: __dirname, timeout: 20_000 }));
});

for (const [traces, general] of [
  ["", "Authorization=Bearer%20a+b%3D"],
  [" x = 1 , authorization = Bearer a+b= ", "authorization=other"],
  ["odd,x=a%0D%0A%0D%0Ab,y=%E2%82%AC,z=%,a b=1,Content-Length=1,authorization=Bearer%20a+b=,", ""],
]) {
  test(`every request to the agent has the exporter's headers: ${traces || general}`, { timeout: 20_000 }, async (t) => {
    const settings = { OTEL_EXPORTER_OTLP_TRACES_HEADERS: traces, OTEL_EXPORTER_OTLP_HEADERS: general };
    Object.assign(process.env, settings);
    t.after(() => Object.keys(settings).forEach((name) => delete process.env[name]));
    const { Hotline, askAndWait } = require("../src/agent.js");
    const [{ agent }, hotline] = [await start(t, { mounted: false, token: "Bearer a+b=" }), new Hotline()];
    assert.deepEqual((await agent.received()).map(stampOf), [HEARTBEAT]);
    assert.match(askAndWait(agent.address, 15_000), /crumb/);
    await hotline.keepOpen(agent.address);
    hotline.post(noteOf("failure"));
    while (!(await agent.received()).map(stampOf).includes("failure")) t.signal.throwIfAborted();
  });
}

test("a wrong token gives one warning", async (t) => {
  const warn = t.mock.method(process, "emitWarning", () => {});
  const { link } = await start(t, { token: "Bearer a" });
  await link.flush();
  assert.deepEqual(warn.mock.calls.map((call) => /401.*OTEL_EXPORTER_OTLP_HEADERS/.test(call.arguments[0])), [true]);
});

test("headers for an endpoint with TLS are not sent in clear", (t) => {
  const names = ["OTEL_EXPORTER_OTLP_HEADERS", "OTEL_EXPORTER_OTLP_ENDPOINT"];
  t.after(() => names.forEach((name) => delete process.env[name]));
  process.env[names[0]] = "key=secret";
  for (process.env[names[1]] of ["https://vendor.test", "vendor.test:443"]) assert.equal(require("../src/agent.js").agentHeaders().key, undefined);
});
