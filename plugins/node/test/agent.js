"use strict";
// A stand-in agent on loopback. It has a thread of its own, since the plug-in blocks for its first answer.
const { once } = require("node:events");
const fs = require("node:fs");
const { tmpdir } = require("node:os");
const { join } = require("node:path");
const { buffer } = require("node:stream/consumers");
const { Worker, isMainThread, parentPort, workerData } = require("node:worker_threads");
const { Relay } = require("../src/native.js");
const { spansOf, stampOf } = require("./otlp.js");

const OWN = "OWNOWNOWNOWN";
/** In `agent.up[0]`, makes it take exports and answer all else with 404. */
const COLLECTOR = 2;
const { key: KEY } = require("../../../docs/trail-vectors.json");

/** `agent.up[0] = 0` makes it answer 503, and 404 makes it answer that. `agent.received()` gives the spans that were posted to it. */
async function startAgent({ mounted = true, token } = {}) {
  const dataDir = fs.mkdtempSync(join(tmpdir(), "backtrail-"));
  const [rings, up] = [join(dataDir, "rings"), new Int32Array(new SharedArrayBuffer(4)).fill(1)];
  fs.mkdirSync(rings);
  const worker = new Worker(__filename, { workerData: { rings, up, mounted, token } });
  const [port] = await once(worker, "message");
  async function received() {
    worker.postMessage("");
    return (await once(worker, "message"))[0];
  }
  const stop = () => worker.terminate().then(() => fs.rmSync(dataDir, { recursive: true, force: true }));
  return { address: `127.0.0.1:${port}`, dataDir, rings, up, received, stop };
}

const ringsIn = (folder) => fs.readdirSync(folder).filter((name) => name.endsWith(".ring")).map((name) => join(folder, name));

/** Returns a function that gives all that a ring has held so far, as stamped spans and notes. */
function follow(ring) {
  const [relay, lines, replies] = [new Relay(ring), [], new Map()];
  return () => {
    for (const { request, visit } of relay.read(0)) {
      const [span] = spansOf(request);
      const stamp = (span.attributes.at(-1).value.stringValue = stampOf(span).replace("\n", `\n${replies.get(visit) ?? ""}`));
      // A reply goes with its visit's next line, whenever the ring is read.
      replies.set(visit, /^1 \w+ note 0\n((reply .*\n)+)\.$/.exec(stamp)?.[1]);
      if (!replies.get(visit)) lines.push(span);
    }
    return lines;
  };
}

/** Runs a program with an agent of its own. Gives its output, the bytes and lines of its rings, and the lines that it posted. */
async function runUntil(exitCode, program, ...options) {
  const own = await startAgent();
  const env = { ...process.env, OTEL_EXPORTER_OTLP_TRACES_ENDPOINT: `http://${own.address}/v1/traces`, BACKTRAIL_DATA_DIR: own.dataDir };
  Object.assign(env, { OTEL_TRACES_SAMPLER: "always_on", OTEL_METRICS_EXPORTER: "none", OTEL_LOGS_EXPORTER: "none" });
  const run = require("node:util").promisify(require("node:child_process").execFile);
  try {
    const { stdout } = await run(process.execPath, [...options, "-e", program], { cwd: __dirname, env }).catch((error) => {
      if (error.code !== exitCode) throw error;
      return error;
    });
    const rings = Buffer.concat(ringsIn(own.rings).map((ring) => fs.readFileSync(ring)));
    return { stdout, rings, lines: ringsIn(own.rings).flatMap((ring) => follow(ring)()), posted: await own.received() };
  } finally {
    await own.stop();
  }
}

const runAlone = (...given) => runUntil(0, ...given);

if (!isMainThread) {
  const { rings, up, mounted, token } = workerData;
  const { dev, ino } = fs.statSync(rings, { bigint: true });
  const spans = [];
  const server = require("node:http").createServer(async (request, response) => {
    if (request.headers.authorization !== token) return response.writeHead(401).end();
    if (up[0] === 404 || (up[0] === COLLECTOR && request.method === "GET")) return response.writeHead(404).end();
    // The SDK's own exporter sends JSON.
    const read = request.headers["content-type"] === "application/json" ? (json) => JSON.parse(json).resourceSpans.flatMap((each) => each.scopeSpans[0].spans) : spansOf;
    const body = request.method === "POST" && (await buffer(request).then(read).catch(() => null));
    if (body === null) return response.writeHead(400).end();
    if (body && up[0]) spans.push(...body);
    response.writeHead(up[0] ? 200 : 503);
    response.end(JSON.stringify({ crumb: OWN, trail_key: KEY, rings, rings_id: mounted ? `${dev}:${ino}` : "0:0" }));
  });
  server.listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));
  parentPort.on("message", () => parentPort.postMessage(spans));
}

module.exports = { COLLECTOR, OWN, follow, ringsIn, runAlone, runUntil, stampOf, startAgent };
