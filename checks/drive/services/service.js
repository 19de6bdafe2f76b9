"use strict";
// Plays the visit that each request describes, under the Node plug-in. service.py is its twin.

const { openSync, writeSync } = require("node:fs");
const { randomBytes } = require("node:crypto");
const { setTimeout: sleep } = require("node:timers/promises");
const { trace } = require("@opentelemetry/api");
const { HttpInstrumentation } = require("@opentelemetry/instrumentation-http");
const { UndiciInstrumentation } = require("@opentelemetry/instrumentation-undici");
const { NodeSDK } = require("@opentelemetry/sdk-node");

const [address, port, stepsPath] = process.argv.slice(2);
const steps = openSync(stepsPath, "a");
let arriving;

new NodeSDK({
  idGenerator: { generateTraceId: () => arriving.trace, generateSpanId: () => randomBytes(8).toString("hex") },
  instrumentations: [new HttpInstrumentation(), new UndiciInstrumentation()],
}).start();
const tracer = trace.getTracer("checks");

const note = (visit, what, ms) => writeSync(steps, `${visit.trace} ${visit.place} ${what} ${ms / 1000}\n`);

async function play(visit) {
  trace.getActiveSpan().setAttributes({ "lab.visit": visit.place, "lab.span": 0 });
  for (const number of visit.inner) tracer.startSpan("inner", { attributes: { "lab.visit": visit.place, "lab.span": number } }).end();
  note(visit, "begun", Date.now() + 1);
  await sleep(visit.work_seconds * 1000);
  for (const callee of visit.calls) {
    await fetch(`${callee.url}?${new URLSearchParams({ plan: JSON.stringify(callee) })}`)
      .then((answer) => answer.text())
      .catch(() => {});
    note(callee, "called", Date.now());
  }
  note(visit, "ending", Date.now());
  for (const work of visit.late) setTimeout(playLate, work.delay_seconds * 1000, work);
}

const playLate = (visit) => tracer.startActiveSpan("late", (span) => play(visit).then(() => span.end()));

const server = require("node:http").createServer(async (request, response) => {
  const visit = arriving;
  await play(visit);
  response.writeHead(visit.fails ? 500 : 200).end();
});
const emitTraced = server.emit.bind(server);
server.emit = (event, ...parts) => {
  if (event === "request") {
    const [request, response] = parts;
    if (request.url === "/ready") return response.end();
    arriving = JSON.parse(new URLSearchParams(request.url.split("?")[1]).get("plan"));
  }
  return emitTraced(event, ...parts);
};
server.listen(port, address);
