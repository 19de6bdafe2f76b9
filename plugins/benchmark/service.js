"use strict";
// The Node service of plugins/cases/bench.py. With no arguments it times a batch of spans for each line of input, for run.py.

const [client, hasLayers] = process.argv.slice(2);
const isTraced = process.env.TRACING !== "none";
if (isTraced) {
  const { ExpressInstrumentation } = require("@opentelemetry/instrumentation-express");
  const { HttpInstrumentation } = require("@opentelemetry/instrumentation-http");
  const { UndiciInstrumentation } = require("@opentelemetry/instrumentation-undici");
  const ignoreLayersType = hasLayers ? [] : ["router", "middleware", "request_handler"];
  const instrumentations = [new HttpInstrumentation(), new UndiciInstrumentation(), new ExpressInstrumentation({ ignoreLayersType })];
  new (require("@opentelemetry/sdk-node").NodeSDK)({ instrumentations }).start();
}
const http = require("node:http");
const { setTimeout: sleep } = require("node:timers/promises");
const { trace } = require("@opentelemetry/api");

const tracer = trace.getTracer("rates");

const ATTRIBUTES = {
  "db.system.name": "postgresql",
  "db.namespace": "rates",
  "db.operation.name": "SELECT",
  "db.query.text": "SELECT cents, currency FROM rates WHERE lane = $1 AND weight_limit >= $2 ORDER BY cents LIMIT 1",
  "shipment.id": "5f0c2a9be4d17736",
  "shipment.weight_kg": 18.5,
  "shipment.pieces": 3,
  "shipment.is_fragile": false,
  "lane.origin": "antwerp-terminal-2",
  "lane.destination": "lyon-depot-11",
};

/** Each reads a URL, and gives its status. */
const clients = {
  fetch: (url) => fetch(url).then((response) => response.text().then(() => response.status)),
  http: (url) => new Promise((resolve, reject) => http.get(url, (response) => response.resume().on("end", () => resolve(response.statusCode))).on("error", reject)),
};

/** Spins. A pause between two looks at the clock is another's time, and does not count. */
function compute(microseconds) {
  let state = 1;
  for (let leftMs = microseconds / 1000, last = performance.now(); leftMs > 0; ) {
    // Each look leaves garbage, so these steps lie between two.
    for (let round = 0; round < 1500; round++) state = Math.imul(state ^ (state >>> 15), 0x2c1b3c6d) >> 1;
    const step = performance.now() - last;
    last += step;
    leftMs -= step < 0.01 ? step : 0;
  }
  return state;
}

function serve() {
  const app = require("express")();
  app.get("/*plan", async (request, response) => {
    const words = request.params.plan;
    let [status, cents] = [200, 1250];
    while (words.length > 0) {
      const step = words.shift();
      if (step === "price" && isTraced) tracer.startActiveSpan("look up", { attributes: ATTRIBUTES }, (span) => span.end());
      else if (step === "compute") cents = compute(Number(words.shift()));
      else if (step === "wait") await sleep(Number(words.shift()));
      else if (step === "call") status = await clients[client](`http://${words.splice(0).join("/")}`);
    }
    response.status(status).json({ cents });
  });
  const server = app.listen(0, "127.0.0.1", () => console.log(`listening 127.0.0.1:${server.address().port}`));
  server.keepAliveTimeout = 0;
}

function timeSpans() {
  const [REQUESTS, SPANS] = [15, 100];
  // What a process does between its turns, such as collecting garbage, counts towards its next.
  let last = process.cpuUsage();
  require("node:readline").createInterface(process.stdin).on("line", async () => {
    for (let requests = 0; requests < REQUESTS; requests++) {
      tracer.startActiveSpan("request", (request) => {
        for (let spans = 1; spans < SPANS; spans++) tracer.startSpan("look up", { attributes: ATTRIBUTES }).end();
        request.end();
      });
    }
    if (!process.env.NODE_OPTIONS) await trace.getTracerProvider().getDelegate().forceFlush();
    const { user, system } = process.cpuUsage(last);
    last = process.cpuUsage();
    console.log((user + system) / REQUESTS / SPANS);
  });
}

if (client) serve();
else timeSpans();
