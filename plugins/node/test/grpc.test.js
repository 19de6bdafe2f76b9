"use strict";
// gRPC's servers and clients.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const { test } = require("node:test");
const { SpanKind, propagation } = require("@opentelemetry/api");
const { outlines, recorded, running, stamps, tracer, under } = require("./sdk.js");
const VECTORS = require("../../../docs/trail-vectors.json");

for (const [code, replies] of [[5, ["reply indirect"]], [4, []]]) {
  test(`a gRPC call that ends with the code ${code} has ${replies.length} replies`, () => {
    const span = tracer.startSpan("rpc", { kind: SpanKind.CLIENT });
    propagation.inject(under(span), {});
    span.setAttribute("rpc.grpc.status_code", code).end();
    assert.deepEqual(outlines().at(-1).slice(1, -1), replies);
  });
}

/** The code with which a gRPC handler answers a caller that is not traced. */
async function callGrpc(handler, responseStream, leaving, { headers, onResponse = () => {}, options, onServer } = {}) {
  const [grpc, same] = [require("@grpc/grpc-js"), (bytes) => bytes];
  const own = new grpc.Server(options);
  own.addService({ one: { path: "/S/one", responseStream, requestDeserialize: same, responseSerialize: same } }, { one: handler });
  const port = await require("node:util").promisify(own.bindAsync.bind(own))("127.0.0.1:0", grpc.ServerCredentials.createInsecure());
  const session = require("node:http2").connect(`http://127.0.0.1:${port}`);
  const request = session.request({ ":method": "POST", ":path": "/S/one", "content-type": "application/grpc", te: "trailers", ...headers });
  request.on("response", onResponse);
  onServer?.(own, `127.0.0.1:${port}`, request);
  const code = await new Promise((resolve) => {
    const note = (headers) => "grpc-status" in headers && resolve(Number(headers["grpc-status"]));
    leaving?.then(() => resolve(1));
    request.on("response", note).on("trailers", note).resume().end(Buffer.alloc(5));
  });
  session.destroy();
  await new Promise((resolve) => own.tryShutdown(resolve));
  return code;
}

const throwing = () => assert.fail("the database is down");

for (const [name, handler, isStream, expected] of [
  ["gives an error with no code", (_, answer) => answer(new Error("the database is down")), false, [2, 2]],
  ["throws", throwing, false, [2, 2]],
  ["throws in a stream", throwing, true, [2, 2]],
  ["answers what cannot be encoded", (_, answer) => answer(null, undefined), false, [13, 2]],
  ["writes what cannot be encoded", (call) => call.write({}), true, [13, 2]],
  ["ends its stream at once", (call) => call.end(), true, [0, 0]],
  ["answers", (_, answer) => answer(null, Buffer.alloc(0)), false, [0, 0]],
]) {
  test(`a gRPC handler that ${name} is recorded as its client saw it`, async () => {
    assert.deepEqual([await callGrpc(handler, isStream), recorded().at(-1).status?.code], expected);
    assert.deepEqual(outlines().at(-1), ["entry", "end 1"]);
  });
}

for (const [writes, role] of [[true, "entry"], [false, "cancelled"]]) {
  test(`a gRPC stream that its client leaves ends as ${role}, and has not failed`, async () => {
    let closed, leave;
    const handler = (call) => {
      closed = once(call, "close");
      if (writes) call.write(Buffer.alloc(1));
      leave();
    };
    await callGrpc(handler, true, new Promise((resolve) => (leave = resolve)));
    await closed;
    await new Promise(setImmediate);
    assert.deepEqual([outlines().at(-1), recorded().at(-1).status?.code], [[role, "end 1"], 0]);
  });
}

for (const [how, cut, options] of [
  ["a forced shutdown", (own) => own.forceShutdown()],
  ["a drain", (own, address) => own.drain(address, 1)],
  ["its connection's age", () => {}, { "grpc.max_connection_age_ms": 1000, "grpc.max_connection_age_grace_ms": 1 }],
]) {
  for (const isStream of [false, true]) {
    test(`a gRPC ${isStream ? "stream" : "call"} that is cut off by ${how} has failed`, async () => {
      let server, leave;
      const onServer = (own, address, request) => ((server = [own, address]), request.on("error", () => {}).on("close", leave).session.on("error", () => {}));
      const handler = (call) => (isStream && call.write(Buffer.alloc(1)), setImmediate(cut, ...server));
      await callGrpc(handler, isStream, new Promise((resolve) => (leave = resolve)), { options, onServer });
      assert.deepEqual([outlines().at(-1)[0], recorded().at(-1).status?.code], ["entry", 2]);
    });
  }
}

test("a gRPC stream that its client leaves during a graceful shutdown has not failed", async () => {
  let server, closed, leave;
  const handler = (call) => ((closed = once(call, "close")), call.write(Buffer.alloc(1)), server.tryShutdown(() => {}), leave());
  await callGrpc(handler, true, new Promise((resolve) => (leave = resolve)), { onServer: (own) => (server = own) });
  await closed;
  await new Promise(setImmediate);
  assert.deepEqual([outlines().at(-1), recorded().at(-1).status?.code], [["entry", "end 1"], 0]);
});

/** Calls a handler that does nothing, leaves it, and gives its arguments once the call's visit has ended. */
async function leftCall(responseStream) {
  let [given, leave] = [];
  await callGrpc((...own) => leave((given = own)), responseStream, new Promise((resolve) => (leave = resolve)));
  const deadline = AbortSignal.timeout(30_000);
  while (!stamps().at(-1).includes("\nend ")) await require("node:timers/promises").setTimeout(10, null, { signal: deadline });
  return given;
}

for (const [kind, fail] of [
  ["unary call", (_, answer) => answer({ code: 13 })],
  ["stream", (call) => call.emit("error", { code: "ETIMEDOUT" })],
]) {
  test(`a gRPC ${kind} that its client leaves ends, and still fails if its handler does`, async () => {
    const given = await leftCall(kind === "stream");
    assert.deepEqual(outlines().at(-1), ["cancelled", "end 1"]);
    fail(...given);
    assert.deepEqual([outlines().at(-1), recorded().at(-1).status?.code], [["entry", "end 1"], 2]);
  });
}

test("a gRPC stream whose write fails since its client has left has not failed", async () => {
  let [base] = await leftCall(true);
  while (base.call ?? base.nextCall) base = base.call ?? base.nextCall;
  // The server does this from Node 22 on, where a write that is cut off gets an error.
  base.sendStatus({ code: 13 });
  assert.deepEqual(outlines().at(-1), ["cancelled", "end 1"]);
});

for (const [name, error] of [["an answer", null], ["an error", { code: 5 }]]) {
  test(`a gRPC server answers a stray trail with ${name}`, async () => {
    const replies = [];
    for (const { traceparent, tracestate } of ["restarted", "untouched"].map((hop) => VECTORS.hops.find((it) => it.name === hop))) {
      const onResponse = (headers) => replies.push(headers["backtrail-trail"]);
      await callGrpc((_, answer) => answer(error, Buffer.alloc(0)), false, undefined, { headers: { traceparent, tracestate }, onResponse });
    }
    assert.deepEqual(replies, ["1AAAAAAAAAAAA0ba902b7.0af7651916cd43dd8448eb211c80319c", undefined]);
  });
}

for (const [name, code] of [["its headers", 0], ["its only trailers", 5]]) {
  test(`a gRPC client records a stray reply from ${name}`, async () => {
    const [grpc, same, callee] = [require("@grpc/grpc-js"), (bytes) => bytes, require("node:http2").createServer()];
    callee.on("stream", (stream, { traceparent }) => {
      const reply = `1AAAAAAAAAAAA${traceparent.split("-")[2].slice(8)}.${"cd".repeat(16)}`;
      const head = { "content-type": "application/grpc", "backtrail-trail": reply };
      if (code) return stream.resume().respond({ ...head, "grpc-status": code }, { endStream: true });
      stream.resume().respond(head, { waitForTrailers: true });
      stream.on("wantTrailers", () => stream.sendTrailers({ "grpc-status": 0 })).end(Buffer.alloc(5));
    });
    await new Promise((resolve) => callee.listen(0, "127.0.0.1", resolve));
    const Client = grpc.makeGenericClientConstructor({ one: { path: "/S/one", requestSerialize: same, responseDeserialize: same } }, "S");
    const client = new Client(`127.0.0.1:${callee.address().port}`, grpc.credentials.createInsecure(), { "grpc.enable_http_proxy": 0 });
    const status = await new Promise((resolve) => client.one(Buffer.alloc(0), () => {}).on("status", resolve));
    client.close();
    callee.close();
    assert.equal(status.code, code);
    assert.match(stamps().join("\n"), /reply indirect 1 1AAAAAAAAAAAA/);
  });
}

test("a gRPC stream whose pipeline breaks since its client has left has not failed", async () => {
  const { promises, Readable } = require("node:stream");
  let broken, leave;
  const handler = (call) => {
    const rows = new Readable({ objectMode: true, read() {} });
    rows.once("data", leave).push(Buffer.alloc(1));
    broken = promises.pipeline(rows, call).catch((error) => call.emit("error", error));
  };
  await callGrpc(handler, true, new Promise((resolve) => (leave = resolve)));
  await broken;
  assert.deepEqual([outlines().at(-1).at(-1), recorded().flatMap((span) => span.status?.code ?? [])], ["end 1", [0]]);
});

/** Calls an echo that reads with `for await`, and stops the request at its first answer. Gives the status codes once `isOver`. */
async function stoppedEcho(stop, isOver, isSilent = false, createConnection = undefined) {
  const [grpc, same] = [require("@grpc/grpc-js"), (bytes) => bytes];
  const [own, method] = [new grpc.Server(), { path: "/S/echo", requestStream: true, responseStream: true }];
  let closed;
  const echo = async (call) => {
    call.once("cancelled", () => setImmediate(closed));
    try {
      for await (const message of call) call.write(message);
      call.end();
    } catch (error) {
      call.emit("error", error);
    }
  };
  own.addService({ echo: { ...method, requestDeserialize: same, responseSerialize: same } }, { echo });
  const port = await require("node:util").promisify(own.bindAsync.bind(own))("127.0.0.1:0", grpc.ServerCredentials.createInsecure());
  const session = require("node:http2").connect(`http://127.0.0.1:${port}`, { createConnection });
  const request = session.request({ ":method": "POST", ":path": method.path, "content-type": "application/grpc", te: "trailers" });
  if (isSilent) stop(request);
  else request.once("data", () => stop(request)).write(Buffer.alloc(5));
  try {
    await isOver(new Promise((resolve) => (closed = resolve)));
    return recorded().map((span) => span.status?.code);
  } finally {
    session.destroy();
    own.forceShutdown();
  }
}

test("a gRPC loop that ends since its client has left has not failed", async () => {
  const { setTimeout: sleep } = require("node:timers/promises");
  const cancel = (request) => request.close(require("node:http2").constants.NGHTTP2_CANCEL);
  const codes = await stoppedEcho(cancel, (closed) => closed.then(() => sleep(600)));
  assert.deepEqual([outlines().at(-1).at(-1), codes.includes(2)], ["end 1", false]);
});

for (const [when, isSilent] of [["after", false], ["before", true]]) {
  test(`a gRPC loop that aborts its call ${when} its first answer, while its client still waits, fails once`, async () => {
    const [deadline, { setTimeout: sleep }] = [AbortSignal.timeout(30_000), require("node:timers/promises")];
    const hasFailed = async () => {
      while (!recorded().some((span) => span.status?.code === 2)) await sleep(10, null, { signal: deadline });
    };
    assert.equal((await stoppedEcho((request) => request.end(), hasFailed, isSilent)).at(-1), 2);
    assert.ok(outlines().every(([role]) => role !== "cancelled"));
  });
}

test("a gRPC loop that aborts its call has failed, though its client gives up soon after", async () => {
  const { setTimeout: sleep } = require("node:timers/promises");
  const giveUp = async (request) => {
    request.end();
    while (!stamps().at(-1).includes("\nend ")) await sleep(1);
    await sleep(50);
    await sleep(50);
    request.close(require("node:http2").constants.NGHTTP2_CANCEL);
  };
  assert.ok((await stoppedEcho(giveUp, (closed) => closed.then(() => sleep(300)))).includes(2));
});

test("a gRPC loop whose client cancels before its first answer has not failed", async () => {
  const cancel = (request) => setTimeout(() => request.close(require("node:http2").constants.NGHTTP2_CANCEL), 50);
  const isBegun = async (request) => {
    while (!stamps().length) await require("node:timers/promises").setTimeout(1);
    cancel(request);
  };
  const hasEnded = async () => {
    while (!stamps().at(-1)?.includes("\nend ")) await require("node:timers/promises").setTimeout(1);
  };
  assert.ok(!(await stoppedEcho(isBegun, hasEnded, true)).includes(2));
  assert.deepEqual(outlines().at(-1), ["cancelled", "end 1"]);
});

test("a gRPC loop whose client's reset is delayed on its way has not failed", async () => {
  const { setTimeout: sleep } = require("node:timers/promises");
  const RESET_HEAD = Buffer.from([0, 0, 4, 3, 0, 0, 0, 0, 1]);
  const connect = ({ port }) => {
    const socket = require("node:net").connect({ port, host: "127.0.0.1", noDelay: true }).on("error", () => {});
    const write = async (bytes, _, done) => {
      const cut = Math.max(bytes.indexOf(RESET_HEAD), 0);
      socket.write(bytes.subarray(0, cut));
      if (bytes.includes(RESET_HEAD)) await sleep(200);
      socket.write(bytes.subarray(cut), () => done());
    };
    const delaying = new (require("node:stream").Duplex)({ read() {}, write });
    socket.on("data", (bytes) => delaying.push(bytes));
    return delaying;
  };
  const cancel = (request) => request.close(require("node:http2").constants.NGHTTP2_CANCEL);
  assert.ok(!(await stoppedEcho(cancel, (closed) => closed.then(() => sleep(500)), false, connect)).includes(2));
});

test("a_grpc_loop_that_aborts_its_call_is_kept_though_its_client_gives_up_at_once", async () => {
  const giveUp = (request) => request.end().close(require("node:http2").constants.NGHTTP2_CANCEL);
  await stoppedEcho(giveUp, async () => {
    while (!stamps().at(-1)?.includes("\nend ")) await require("node:timers/promises").setTimeout(1);
  });
  const { attributes, status } = recorded().at(-1);
  const endedBy = attributes.find(({ key }) => key === "backtrail.ended_by")?.value.stringValue;
  assert.deepEqual([outlines().at(-1), status.code, endedBy], [["cancelled", "end 1"], 0, "unknown"]);
});

test("a gRPC stream is marked once it has sent a message", async () => {
  const isMarked = () => running.exporter.getFinishedSpans().some((span) => span.name === "http send");
  const handler = async (call) => {
    call.write(Buffer.alloc(0));
    for (let waits = 0; waits < 600 && !isMarked(); waits++) await require("node:timers/promises").setTimeout(50);
    call.end();
  };
  assert.deepEqual([await callGrpc(handler, true), isMarked()], [0, true]);
});
