"use strict";
// The Node service of the cases. README.md says what it must do.

const { ROOT_CONTEXT, SpanKind, SpanStatusCode, context, propagation, trace } = require("@opentelemetry/api");
const { GrpcInstrumentation } = require("@opentelemetry/instrumentation-grpc");
const { HttpInstrumentation } = require("@opentelemetry/instrumentation-http");
const { UndiciInstrumentation } = require("@opentelemetry/instrumentation-undici");
const { NodeSDK } = require("@opentelemetry/sdk-node");

new NodeSDK({ instrumentations: [new GrpcInstrumentation(), new HttpInstrumentation(), new UndiciInstrumentation()] }).start();
const tracer = trace.getTracer("cases");
const waiting = [];
const released = () => new Promise((resolve) => waiting.push(resolve));

async function call(target) {
  const answer = await fetch(`http://${target}`).catch(() => new Response("", { status: 502 }));
  return [answer.status, await answer.text()];
}

const work = (span, target) => context.with(trace.setSpan(context.active(), span), () => call(target).then(() => span.end()));

const steps = {
  ok: () => {},
  missing: () => [404],
  fail: () => [500],
  panic() {
    throw new Error("out of parcels");
  },
  hang() {
    console.log("hanging");
    return released();
  },
  end: (plan) => (trace.getActiveSpan().end(), steps[plan]()),
  release: () => waiting.shift()(),
  call,
  retry: (target) => call(target).then(() => call(target)),
  outlive(target) {
    const span = tracer.startSpan("work");
    released().then(() => work(span, target));
    return [500];
  },
  late(target) {
    released().then(() => work(tracer.startSpan("work"), target));
    return [500];
  },
  publish() {
    const [span, message] = [tracer.startSpan("publish", { kind: SpanKind.PRODUCER }), {}];
    propagation.inject(trace.setSpan(context.active(), span), message);
    span.end();
    return [200, `${message.traceparent}/${message.tracestate}`];
  },
  consume(message) {
    const [traceparent, tracestate] = message.split("/");
    const sender = propagation.extract(ROOT_CONTEXT, { traceparent, tracestate });
    tracer.startSpan("consume", { kind: SpanKind.CONSUMER }, sender).setStatus({ code: SpanStatusCode.ERROR }).end();
  },
};

const writers = {
  stream: (response) => response.write(".", () => released().then(() => response.end())),
  inject(response) {
    const headers = {};
    propagation.inject(context.active(), headers);
    response.writeHead(200, headers).end();
  },
  short: (response) => response.writeHead(200, { "content-length": 2 }).end("."),
  break: (response) => response.write(".", () => response.destroy(new Error("out of parcels"))),
  restate: (response) => void (response.writeHead(500).end().statusCode = 200),
  stall: (response) => response.writeHead(200),
  timeout: (response) => response.setTimeout(1),
};

const server = require("node:http").createServer(async (request, response) => {
  const [, step, ...rest] = request.url.split("/");
  if (step in writers) return writers[step](response);
  try {
    const [status, body] = (await steps[step](rest.join("/"))) ?? [200];
    response.writeHead(status).end(body);
  } catch (error) {
    response.destroy(error);
  }
});

const grpc = require("@grpc/grpc-js");
const [rpcServer, same] = [new grpc.Server(), (bytes) => bytes];
const rpcSteps = {
  ok: (answer) => answer(null, Buffer.alloc(0)),
  fail: (answer) => answer({ code: grpc.status.UNAVAILABLE, message: "out of parcels" }),
  "end/ok": (answer) => (trace.getActiveSpan().end(), rpcSteps.ok(answer)),
  "end/fail": (answer) => (trace.getActiveSpan().end(), rpcSteps.fail(answer)),
  silent: (answer) => answer(null),
  panic: steps.panic,
  hang: steps.hang,
};
rpcServer.addService(
  { run: { path: "/cases.Plans/Run", requestDeserialize: same, responseSerialize: same } },
  { run: ({ request }, answer) => rpcSteps[request.subarray(2)](answer) },
);
rpcServer.bindAsync("127.0.0.1:0", grpc.ServerCredentials.createInsecure(), (_, rpcPort) => {
  server.listen(0, "127.0.0.1", () => console.log(`listening 127.0.0.1:${server.address().port} 127.0.0.1:${rpcPort}`));
});
