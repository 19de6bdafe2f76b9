"use strict";
// The Node service of run.py, which does what services.py does. With no port it times a batch of spans for each line of input.

const [port, client, hasLayers] = process.argv.slice(2);
if (process.env.OTEL_SERVICE_NAME) {
  const { ExpressInstrumentation } = require("@opentelemetry/instrumentation-express");
  const { HttpInstrumentation } = require("@opentelemetry/instrumentation-http");
  const { UndiciInstrumentation } = require("@opentelemetry/instrumentation-undici");
  const ignoreLayersType = hasLayers ? [] : ["router", "middleware", "request_handler"];
  const instrumentations = [new HttpInstrumentation(), new UndiciInstrumentation(), new ExpressInstrumentation({ ignoreLayersType })];
  new (require("@opentelemetry/sdk-node").NodeSDK)({ instrumentations }).start();
}
const http = require("node:http");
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

const clients = {
  fetch: async (url) => (await fetch(url)).text(),
  http: (url) =>
    new Promise((resolve, reject) => {
      let text = "";
      http.get(url, (response) => response.on("data", (part) => (text += part)).on("end", () => resolve(text))).on("error", reject);
    }),
};

function serve() {
  const app = require("express")();
  let requests = 0;
  app.get("/rates/:shipment", async (request, response) => {
    for (let lookups = requests++ % 3 ? 1 : 2; lookups > 0 && process.env.OTEL_SERVICE_NAME; lookups--) {
      tracer.startActiveSpan("look up", { attributes: ATTRIBUTES }, (span) => span.end());
    }
    for (const end = performance.now() + request.query.spin_us / 1000; performance.now() < end; );
    const cents = Number(await clients[client](`${process.env.CALLEE}/tariffs/${request.params.shipment}`));
    response.status(request.params.shipment === "bad" ? 500 : 200).json({ cents });
  });
  app.listen(port, "127.0.0.1").keepAliveTimeout = 0;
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

if (port) serve();
else timeSpans();
