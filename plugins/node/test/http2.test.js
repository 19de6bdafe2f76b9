"use strict";
// Requests over HTTP/2, with and without a framework's own instrumentation.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const http2 = require("node:http2");
const { test } = require("node:test");
const { ROOT_CONTEXT, propagation } = require("@opentelemetry/api");
const { HEADERS, outlines, recorded, stamps, tracer, under } = require("./sdk.js");

const cancel = (call) => call.close(http2.constants.NGHTTP2_CANCEL);
for (const [name, act, expected] of [
  ["ends", (response) => response.end("x"), ["entry", 0]],
  ["has no body", (response) => response.writeHead(204), ["entry", 0]],
  ["is a 500", (response) => response.writeHead(500).end(), ["entry", 2]],
  ["is destroyed", (response) => response.write("x", () => response.destroy()), ["entry", 2]],
  ["is reset by its server", (response) => cancel(response.stream), ["entry", 2]],
  ["is given up", (_, call) => cancel(call), ["cancelled", 0]],
  ["is left", (response, call) => response.write("x", () => cancel(call)), ["entry", 0]],
  ["loses its connection", (response, _, socket) => response.write("x", () => socket.destroy()), ["entry", 0]],
]) {
  for (const hasSpan of [true, false]) {
    test(`an HTTP/2 response that ${name} is judged by that${hasSpan ? "" : ", though nothing makes its span"}`, async () => {
      const server = http2.createServer((_, response) => {
        if (hasSpan) tracer.startSpan("request", { kind: 1 }).end();
        act(response, call, socket);
      });
      await once(server.listen(0, "127.0.0.1"), "listening");
      const socket = require("node:net").connect(server.address().port, "127.0.0.1");
      const session = http2.connect("http://rates", { createConnection: () => socket }).on("error", () => {});
      const call = session.request().on("error", () => {}).resume();
      while (!stamps().at(-1)?.includes("\nend ")) await new Promise(setImmediate);
      session.destroy();
      server.close();
      assert.deepEqual([outlines().at(-1)[0], recorded().at(-1).status.code], expected);
      assert.equal(recorded().filter(({ kind }) => kind === 2).length, 1);
    });
  }
}

test("an HTTP/2 request with no span joins its caller's trace, which has a gap if its work has left that", async () => {
  const server = http2.createServer((request, response) => {
    if (request.url === "/works") tracer.startSpan("query").end();
    response.end();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const session = http2.connect(`http://127.0.0.1:${server.address().port}`);
  for (const path of ["/", "/works"]) await session.request({ ...HEADERS, ":path": path }).toArray();
  session.close();
  await new Promise((resolve) => server.close(resolve));
  assert.deepEqual(outlines().filter(([role]) => role === "top"), [["top", "end 1"], ["top", "end 2"]]);
});

test("an_open_http2_request_with_no_span_has_a_visit", async () => {
  const server = http2.createServer(() => {});
  await once(server.listen(0, "127.0.0.1"), "listening");
  const session = http2.connect(`http://127.0.0.1:${server.address().port}`);
  session.request().resume();
  const [, response] = await once(server, "request");
  const hasBegun = stamps().some((stamp) => stamp.includes("\nbegin "));
  response.end();
  session.close();
  await new Promise((resolve) => server.close(resolve));
  assert.ok(hasBegun);
});

const count = (record) => outlines().flat().filter((line) => line.startsWith(record)).length;

/** Serves one request with a listener of `event`, until its visit has ended. `act` gets the client's stream and socket. */
async function serve(event, listener, headers = {}, act = () => {}) {
  const server = http2.createServer().on(event, listener);
  await once(server.listen(0, "127.0.0.1"), "listening");
  const socket = require("node:net").connect(server.address().port, "127.0.0.1");
  const session = http2.connect("http://rates", { createConnection: () => socket }).on("error", () => {});
  const call = session.request(headers).on("error", () => {}).resume();
  act(call, socket, server);
  await new Promise((resolve) => call.on("close", resolve));
  session.destroy();
  await new Promise((resolve) => server.close(resolve));
  await new Promise(setImmediate);
  // A stream with unsent bytes closes after its server.
  while (count("begin ") > count("end ")) await new Promise(setImmediate);
}

const endedBy = (span) => span.attributes.find(({ key }) => key === "backtrail.ended_by")?.value.stringValue;
/** The role, status and early end of each server span. */
const endings = () => recorded().flatMap((span, place) => (span.kind === 2 ? [[outlines()[place][0], span.status.code, endedBy(span)]] : []));
const [WHOLE, CUT] = [["entry", 0, undefined], ["entry", 2, "server"]];
const promising = (stream) => (stream.on("error", () => {}).respond({ "Content-Length": 3 }), stream);

test("a 500 in the request event has failed", async () => {
  await serve("request", (_, response) => response.writeHead(500).end());
  assert.deepEqual(endings(), [["entry", 2, undefined]]);
});

test("a_500_in_the_stream_event_of_http2_has_failed", async () => {
  await serve("stream", (stream) => stream.respond({ ":status": 500 }, { endStream: true }));
  assert.deepEqual(endings(), [["entry", 2, undefined]]);
});

test("an_http2_request_whose_server_destroys_its_session_has_failed", async () => {
  await serve("request", (request) => request.stream.session.destroy());
  assert.deepEqual(endings(), [CUT]);
});

let ownSocket;
for (const [name, listener, expected, headers, act] of [
  ["ends before its length", (stream) => promising(stream).end("xx"), CUT],
  ["has its length in parts", (stream) => promising(stream).write("é", () => stream.end(Buffer.alloc(1))), WHOLE],
  ["answers a HEAD", (stream) => promising(stream).end(), WHOLE, { ":method": "HEAD" }],
  ["sends a file", (stream) => stream.respondWithFile(__filename, { "content-length": require("node:fs").statSync(__filename).size }), WHOLE],
  ["is closed after its end", (stream) => stream.end(Buffer.alloc(1 << 20)).close(), WHOLE],
  ["is whole before its session is destroyed", (stream) => stream.end("x").once("close", ((session) => () => session.destroy())(stream.session)), WHOLE],
  ["is cut off after its end", (stream) => stream.end(Buffer.alloc(1 << 20)).session.destroy(), CUT],
  ["is destroyed with its last bytes on their way", (stream) => stream.end("x").destroy(), ["cancelled", 0, "unknown"]],
  ["meets its server's time limit", () => {}, CUT, {}, (_, __, server) => server.setTimeout(200)],
  ["is left after its end", (stream) => stream.end(Buffer.alloc(16 << 20)), ["entry", 0, "client"], {}, (call) => call.once("response", () => cancel(call))],
  ["loses its client's session", () => {}, ["cancelled", 0, "client"], {}, (call, _, server) => server.once("stream", () => call.session.destroy())],
  ["is reset with its connection", () => {}, ["cancelled", 0, "client"], {}, (_, socket, server) => server.once("stream", () => socket.resetAndDestroy())],
  ["loses its socket unexplained", () => ownSocket.destroy(), ["cancelled", 0, "unknown"], {}, (_, __, server) => server.once("connection", (own) => (ownSocket = own))],
]) {
  test(`an HTTP/2 stream that ${name} reports that`, async () => {
    await serve("stream", listener, headers, act);
    assert.deepEqual(endings(), [expected]);
  });
}

const startUnder = (headers, kind) => tracer.startSpan("own", { kind }, propagation.extract(ROOT_CONTEXT, headers));

test("a framework's span joins an HTTP/2 request's visit, though it starts once the body has been read", async () => {
  const handler = (request, response) => request.resume().on("end", () => (startUnder(request.headers, 1).end(), response.writeHead(500).end()));
  await serve("request", handler, { ...HEADERS, ":method": "POST" }, (call) => call.end("parcel"));
  assert.deepEqual([outlines(), recorded().at(-1).name, recorded().at(-1).status.code], [[["note", "begin inner"], ["top", "end 1"]], "own", 2]);
});

test("a handler's span under its request's headers is a step of that request", async () => {
  await serve("request", (request, response) => (startUnder(request.headers, 0).end(), response.end()), HEADERS);
  assert.deepEqual(outlines(), [["note", "begin inner"], ["span"], ["top", "end 2"]]);
});

test("a consumer's span does not hide the failure of the HTTP/2 request around it", async () => {
  await serve("request", (_, response) => (startUnder(HEADERS, 4).end(), response.writeHead(500).end()));
  assert.deepEqual(endings(), [["entry", 2, undefined]]);
});

test("work that begins a trace after its HTTP/2 request has ended leaves a gap", async () => {
  let work;
  await serve("stream", (stream) => (stream.end("x"), (work = require("node:async_hooks").AsyncResource.bind(() => tracer.startSpan("late").end()))));
  work();
  assert.equal(count("call "), 1);
});

const GRPC = { "content-type": "application/grpc" };
for (const [name, event, listener, code] of [
  ["a header", "stream", (stream) => stream.respond({ "grpc-status": 13 }, { endStream: true }), 2],
  ["a trailer", "request", (_, response) => (response.addTrailers({ "Grpc-Status": "13" }), response.end("x")), 2],
  ["a trailer that blames the caller", "request", (_, response) => (response.addTrailers({ "grpc-status": "5" }), response.end("x")), 0],
]) {
  test(`a gRPC status in ${name} judges an HTTP/2 request`, async () => {
    await serve(event, listener, event === "request" ? GRPC : {});
    assert.deepEqual(endings(), [["entry", code, undefined]]);
  });
}

test("an inject into an HTTP/2 response gives no trail away and is answered", async () => {
  let answer;
  const handler = (request, response) => {
    const span = startUnder(request.headers, 1);
    propagation.inject(under(span), {}, { set: (_, name, value) => response.setHeader(name, value) });
    response.end();
    span.end();
  };
  await serve("request", handler, HEADERS, (call) => call.on("response", (headers) => (answer = headers)));
  assert.deepEqual([answer.tracestate, count("call "), count("reply ")], ["other=1", 1, 1]);
});
