"use strict";
// The requests that `node:http` serves, and their responses' trails.

const { AsyncLocalStorage } = require("node:async_hooks");
const channels = require("node:diagnostics_channel");
const { errorMonitor } = require("node:events");
const { SpanStatusCode } = require("@opentelemetry/api");
const { watchBody } = require("./bodies.js");
const { StreamResponse, watchHttp2 } = require("./http2.js");
const native = require("./native.js");
const { NO_SLOT } = require("./place.js");

/**
 * @typedef {object} Exchange
 * @property {import("node:http").IncomingMessage} request
 * @property {import("node:http").ServerResponse} response
 * @property {import("node:net").Socket} socket
 * @property {import("./bodies.js").Body} [body]
 * @property {number} slot Of the span that stands for the request.
 * @property {import("node:events").EventEmitter} [compatible] The response that an HTTP/2 handler has in place of its stream.
 * @property {import("./place.js").Place} [bare] That of the span from bare.js, until a framework's span takes the request.
 * @property {boolean} [hasLostWork] Before that, some work of its has begun a trace of its own.
 * @property {() => string | null} [trail] Gives the response's trail.
 */

const REPLY_HEADER = "backtrail-trail";

/** @type {WeakMap<import("node:net").Socket, boolean>} Whether this server had ended it before its client did. */
const endedHere = new WeakMap();
/** @type {WeakMap<object, "client" | "callee">} Whose connection had an error first. A proxy passes it to the other. */
const errorOrigins = new WeakMap();

/** @type {(origin: "client" | "callee") => (error: unknown) => void} */
const notingErrors = (origin) => (error) => void (error instanceof Object && !errorOrigins.has(error) && errorOrigins.set(error, origin));
const [noteClientsError, noteCalleesError] = [notingErrors("client"), notingErrors("callee")];

/** @type {AsyncLocalStorage<{exchange?: Exchange}>} A framework may start a request's span after others have arrived. */
const arrival = new AsyncLocalStorage();

/** @param {(exchange: Exchange) => void} onBare For each request of a `node:http2` server, for which no stock instrumentation makes a span. */
function watchRequests(onBare) {
  watchHttp2({
    onStream(parts) {
      const [store, stream] = [{ exchange: { ...parts, slot: NO_SLOT } }, parts.socket];
      const stockEmit = stream.emit;
      // A framework may start its span once it has read the body.
      stream.emit = (/** @type {string} */ event, /** @type {unknown[]} */ ...given) => arrival.run(store, () => Reflect.apply(stockEmit, stream, [event, ...given]));
      arrival.enterWith(store);
      onBare(store.exchange);
    },
    onRequest(request, response) {
      const exchange = arriving();
      if (exchange?.socket === Object(request).stream) Object(exchange).compatible = response;
      if (exchange?.request !== request || exchange.body) return;
      exchange.body = watchBody(exchange);
      onBare(exchange);
    },
  });
  // The channel fires before the instrumentation starts the request's span.
  channels.subscribe("http.server.request.start", (message) => {
    const { request, response, socket } = /** @type {Exchange} */ (message);
    arrival.enterWith({ exchange: { request, response, socket, body: undefined, trail: undefined, slot: NO_SLOT } });
    if (endedHere.has(socket)) return;
    endedHere.set(socket, false);
    /** @type {import("node:events").EventEmitter} */ (socket).on(errorMonitor, noteClientsError);
    // The server's own listener answers a client's end with its own.
    socket.prependOnceListener("end", () => endedHere.set(socket, socket.writableEnded));
  });
}

/** @type {() => Exchange | undefined} The request that is being served, until a span takes it. */
const arriving = () => arrival.getStore()?.exchange;

/**
 * Call it as a request's span starts. The response's body is watched from then on.
 * @returns {Exchange | undefined}
 */
function takeExchange() {
  const untaken = arrival.getStore() ?? {};
  const { exchange } = untaken;
  untaken.exchange = undefined;
  if (!exchange || exchange.response.closed) return undefined;
  exchange.body ??= watchBody(exchange);
  return exchange;
}

/** @type {<Result>(work: () => Result) => Result} A span that starts in there takes no request. */
const apartFromArrivals = (work) => arrival.run({}, work);

/** @type {WeakMap<import("node:net").Socket, Map<Exchange["response"], import("@opentelemetry/api").Span>>} */
const pipelined = new WeakMap();

/**
 * Ends a pipelined request's span with its connection. Before Node 24, a response that waits behind another is never closed.
 * @param {Exchange} exchange
 * @param {import("@opentelemetry/api").Span} span
 */
function endWithConnection({ response, socket }, span) {
  if (response.socket || response instanceof StreamResponse) return;
  const waiting = pipelined.get(socket) ?? new Map();
  if (!pipelined.has(socket)) socket.once("close", () => setImmediate(() => waiting.forEach(endUnsent)));
  pipelined.set(socket, waiting.set(response, span));
  response.once("close", () => waiting.delete(response));
}

/**
 * @param {import("@opentelemetry/api").Span} span
 * @param {Exchange["response"]} response
 */
function endUnsent(span, { statusCode }) {
  if (!span.isRecording()) return;
  if (statusCode >= 500) span.setStatus({ code: SpanStatusCode.ERROR });
  span.setAttribute("http.response.status_code", statusCode).end();
}

/**
 * Gives the response a trail, if its request has earned one.
 * @param {Exchange} exchange
 * @param {string} tracestate The one with which the span began.
 */
function answerTrail(exchange, tracestate) {
  const { request, response, socket } = exchange;
  if (response instanceof StreamResponse) return;
  const header = String(request.headers.tracestate);
  // A message's span may begin while an outsider's request that has no span is being served.
  if (header !== tracestate && !tracestate.split(",").every((member) => header.includes(member))) return;
  const host = socket.localAddress?.replace(/^::ffff:/, "") ?? "";
  const address = host && `${host.includes(":") ? `[${host}]` : host}:${socket.localPort}`;
  exchange.trail = () => native.replyTrail(exchange.slot, address);
  // Every head is written through this method. After a `setHeader`, `writeHead` would read its arguments otherwise.
  const own = /** @type {{_storeHeader(statusLine: string, headers: unknown): void}} */ (/** @type {unknown} */ (response));
  const stockStore = own._storeHeader;
  own._storeHeader = (statusLine, headers) => {
    const trail = exchange.trail?.();
    stockStore.call(response, trail ? `${statusLine}${REPLY_HEADER}: ${trail}\r\n` : statusLine, headers);
  };
}

/**
 * Call it before the request's span is recorded, in case its response begins after that.
 * @param {Exchange} exchange
 */
function keepTrail(exchange) {
  if (!exchange.trail || exchange.response.headersSent) return;
  const trail = exchange.trail();
  exchange.trail = () => trail;
}

/** @type {(exchange: Exchange) => boolean} Whether its client still waits for more. */
const isUnfinished = ({ response, socket }) => !(response.writableEnded || response.destroyed || response.closed || socket.destroyed);

/**
 * @param {Exchange} exchange
 * @param {() => void} callback Called once, when the response or its connection has closed.
 */
function onClosed({ response, socket }, callback) {
  const closed = () => {
    for (const emitter of [response, socket]) emitter.removeListener("close", closed);
    callback();
  };
  for (const emitter of response.socket ? [response] : [response, socket]) emitter.once("close", closed);
}

module.exports = { REPLY_HEADER, answerTrail, apartFromArrivals, arriving, endWithConnection, endedHere, errorOrigins, isUnfinished, keepTrail, noteCalleesError, onClosed, takeExchange, watchRequests };
