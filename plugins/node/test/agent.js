"use strict";
// A stand-in agent on loopback. It has a thread of its own, since the plug-in blocks for its first answer.
const { once } = require("node:events");
const fs = require("node:fs");
const { tmpdir } = require("node:os");
const { join } = require("node:path");
const { json } = require("node:stream/consumers");
const { Worker, isMainThread, parentPort, workerData } = require("node:worker_threads");

const OWN = "OWNOWNOWNOWN";
const { key: KEY } = require("../../../docs/trail-vectors.json");

/** `agent.up[0] = 0` makes it answer 503, and `agent.received()` gives the spans that were posted to it. */
async function startAgent({ mounted = true } = {}) {
  const dataDir = fs.mkdtempSync(join(tmpdir(), "backtrail-"));
  const [rings, up] = [join(dataDir, "rings"), new Int32Array(new SharedArrayBuffer(4)).fill(1)];
  fs.mkdirSync(rings);
  const worker = new Worker(__filename, { workerData: { rings, up, mounted } });
  const [port] = await once(worker, "message");
  async function received() {
    worker.postMessage("");
    return (await once(worker, "message"))[0];
  }
  const stop = () => worker.terminate().then(() => fs.rmSync(dataDir, { recursive: true, force: true }));
  return { address: `127.0.0.1:${port}`, dataDir, rings, up, received, stop };
}

/** The contents of the spools in a folder. */
function spools(folder) {
  const names = fs.readdirSync(folder).filter((name) => name.endsWith(".spool"));
  return names.map((name) => ({ path: join(folder, name), bytes: fs.readFileSync(join(folder, name)) }));
}

const stampOf = (span) => span.attributes.at(-1).value.stringValue;

if (!isMainThread) {
  const { rings, up, mounted } = workerData;
  const { dev, ino } = fs.statSync(rings, { bigint: true });
  const spans = [];
  const server = require("node:http").createServer(async (request, response) => {
    const body = request.method === "POST" && (await json(request).catch(() => null));
    if (body === null) return response.writeHead(400).end();
    if (body && up[0]) spans.push(...body.resourceSpans.flatMap((each) => each.scopeSpans[0].spans));
    response.writeHead(up[0] ? 200 : 503);
    response.end(JSON.stringify({ crumb: OWN, trail_key: KEY, rings, rings_id: mounted ? `${dev}:${ino}` : "0:0" }));
  });
  server.listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));
  parentPort.on("message", () => parentPort.postMessage(spans));
}

module.exports = { OWN, spools, stampOf, startAgent };
