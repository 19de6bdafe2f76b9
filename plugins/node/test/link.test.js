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
  const link = new Link(agent.address, { source: () => SOURCE, seesCalls: () => counts, onAgent() {} });
  await link.stop();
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
