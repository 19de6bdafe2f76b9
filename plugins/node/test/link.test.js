"use strict";
// Where a process's records go, and what a spool does when it is full or removed.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const { test } = require("node:test");
const { Link } = require("../src/link.js");
const otlp = require("../src/otlp.js");
const { Spool } = require("../src/spool.js");
const { spools, stampOf, startAgent } = require("./agent.js");

const SOURCE = '{"scopeSpans":[{"scope":{}}]}';
const HEARTBEAT = "1 1 note 700\n.";
const dropped = (folder) => spools(folder).map(({ bytes }) => bytes.readUInt32LE(8));

async function start(t, { mounted, up = 1, counts = true } = {}) {
  const agent = await startAgent({ mounted });
  t.after(agent.stop);
  agent.up[0] = up;
  process.env.BACKTRAIL_DATA_DIR = agent.dataDir;
  // The tests make each tick themselves.
  const timer = t.mock.method(globalThis, "setInterval", () => ({ unref() {} }));
  const link = new Link(agent.address, { source: () => SOURCE, seesCalls: () => counts, onAgent() {} });
  timer.mock.restore();
  await link.flush();
  return { agent, link };
}

test("a process that starts while its agent is down writes to a spool", async (t) => {
  const { agent, link } = await start(t, { up: 0 });
  const outlet = link.outlet();
  agent.up[0] = 1;
  await link.flush();
  assert.ok(outlet instanceof Spool && link.outlet() === outlet);
  assert.deepEqual(await agent.received(), []);
});

test("with no agent and no folder, spans are left to the exporter", async (t) => {
  const { agent, link } = await start(t, { up: 0 });
  fs.rmdirSync(agent.rings);
  assert.equal(link.outlet(), undefined);
});

test("without the agent's folder, lines go by OTLP after a heartbeat and wait for the agent", async (t) => {
  const { agent, link } = await start(t, { mounted: false });
  link.outlet().write(SOURCE, otlp.stamped(otlp.note("1"), "line"));
  for (agent.up[0] of [0, 1]) await link.flush();
  assert.deepEqual((await agent.received()).map(stampOf), [HEARTBEAT, "line", HEARTBEAT]);
});

test("a process that cannot count its calls sends heartbeats despite its spool", async (t) => {
  const { agent, link } = await start(t, { counts: false });
  assert.ok(link.outlet() instanceof Spool);
  assert.deepEqual((await agent.received()).map(stampOf), [HEARTBEAT]);
});

test("a full spool counts its drops until the agent has read it", async (t) => {
  const { agent, link } = await start(t);
  const line = "x".repeat(12 << 20);
  for (let count = 0; count < 4; count++) link.outlet().write(SOURCE, line);
  const [{ path, bytes }] = spools(agent.rings);
  fs.writeSync(fs.openSync(path, "r+"), BigUint64Array.of(BigInt(bytes.length)), 0, 8, 16);
  link.outlet().write(SOURCE, line);
  assert.deepEqual([dropped(agent.rings), fs.statSync(path).size], [[2], bytes.length + line.length + 3]);
});

for (const lines of [0, 1]) {
  test(`a removed spool is replaced, and its ${lines} unread lines are a loss`, async (t) => {
    const { agent, link } = await start(t);
    if (lines) link.outlet().write(SOURCE, "{}");
    fs.rmSync(agent.rings, { recursive: true });
    link.outlet().maintain();
    assert.deepEqual(dropped(agent.rings), [lines]);
  });
}

test("a line that the agent refuses holds up no other", async (t) => {
  const { agent, link } = await start(t, { mounted: false });
  for (const line of ["1", "", "2", "3"]) link.outlet().write(SOURCE, line ? otlp.stamped(otlp.note("1"), line) : "{");
  await link.flush();
  assert.deepEqual((await agent.received()).map(stampOf).filter((stamp) => stamp !== HEARTBEAT), ["1", "2", "3"]);
});

test("a full spool keeps room for failures, and then counts them", async (t) => {
  const { agent, link } = await start(t);
  link.outlet().write(SOURCE, "x".repeat(31 << 20));
  for (const isFailure of [false, true, true]) link.outlet().write(SOURCE, "x".repeat(3 << 20), isFailure);
  assert.equal(spools(agent.rings)[0].bytes.readBigUInt64LE(8), (1n << 32n) + 2n);
});

test("an emptied spool is replaced under its name, with its sources and the lines written since", async (t) => {
  const { agent, link } = await start(t);
  link.outlet().write(SOURCE, "lost");
  const [{ path }] = spools(agent.rings);
  fs.truncateSync(path);
  link.outlet().write(SOURCE, "kept");
  link.outlet().maintain();
  assert.equal(fs.readFileSync(path, "latin1").slice(128).replaceAll("\0", ""), `${SOURCE}\n0 kept\n`);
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
  link.outlet().write(SOURCE, otlp.stamped(otlp.note("1"), "failure"), true);
  while (!(await agent.received()).map(stampOf).includes("failure")) t.signal.throwIfAborted();
});

test("failures that a full outbox drops are told to the agent once", async (t) => {
  const { agent, link } = await start(t, { mounted: false });
  for (const isFailure of [true, false, true]) link.outlet().write(SOURCE, "x".repeat(21 << 20), isFailure);
  for (let round = 0; round < 2; round++) await link.flush();
  assert.deepEqual((await agent.received()).map(stampOf).filter((stamp) => stamp.startsWith("dropped")), ["dropped 2"]);
});

/** The stamps that reach the agent from a process that has no folder, and is killed just after a visit has failed. */
async function stampsBeforeKill(t, padding = 0, isAwaited = false) {
  const { agent } = await start(t, { mounted: false });
  const program = `
    const link = new (require("../src/link.js").Link)("${agent.address}", { source: () => ${JSON.stringify(SOURCE)}, seesCalls: () => true, onAgent() {} });
    link.flush().then(() => {
      link.outlet().write(${JSON.stringify(SOURCE)}, " ".repeat(${padding}) + ${JSON.stringify(otlp.stamped(otlp.note("1"), "earlier"))});
      link.outlet().write(${JSON.stringify(SOURCE)}, ${JSON.stringify(otlp.stamped(otlp.note("1"), "failure"))}, true);
      process.kill(process.pid, "SIGKILL");
    });`;
  assert.equal(require("node:child_process").spawnSync(process.execPath, ["-e", program], { cwd: __dirname }).signal, "SIGKILL");
  const deadline = AbortSignal.timeout(20_000);
  while (!(await agent.received()).map(stampOf).includes("failure")) deadline.throwIfAborted();
  while (isAwaited && !(await agent.received()).map(stampOf).includes("earlier")) deadline.throwIfAborted();
  return (await agent.received()).map(stampOf);
}

test("without the folder, a failure just before a kill reaches the agent", async (t) => {
  assert.ok((await stampsBeforeKill(t)).includes("failure"));
});

test("a failure takes its visit's unsent lines with it", async (t) => {
  assert.ok((await stampsBeforeKill(t)).includes("earlier"));
});

test("what does not fit beside a failure follows it at once", async (t) => {
  assert.ok((await stampsBeforeKill(t, 60 << 10, true)).includes("earlier"));
});

test("a failure just before a kill reaches the agent, though its visit is too large to follow", async (t) => {
  assert.ok((await stampsBeforeKill(t, 2 << 20)).includes("failure"));
});

test("a failure that the agent does not read keeps no process from ending", async (t) => {
  const deaf = require("node:net").createServer({ pauseOnConnect: true }, (socket) => t.after(() => socket.destroy()));
  await require("node:events").once(deaf.listen(0, "127.0.0.1").unref(), "listening");
  const program = `
    const hotline = new (require("../src/agent.js").Hotline)();
    hotline.keepOpen("127.0.0.1:${deaf.address().port}").then(() => hotline.post("x".repeat(64 << 20)));`;
  const run = require("node:util").promisify(require("node:child_process").execFile);
  await assert.doesNotReject(run(process.execPath, ["-e", program], { cwd: __dirname, timeout: 20_000 }));
});
