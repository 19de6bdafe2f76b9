"use strict";
// Tells the agent about a request that stays open: that it is a stream and has not hung, that its body has stalled, or else its route.

const { ROOT_CONTEXT, context, createContextKey, trace } = require("@opentelemetry/api");
const native = require("./native.js");

// Frameworks' instrumentations leave the route under this key.
const RPC_METADATA = createContextKey("OpenTelemetry SDK Context Key RPC_METADATA");
const ASKED = Symbol("backtrail-route");
// An inner request is left alone for so many looks. It can hang for the agent only if a `[[push]]` table names it.
const INNER_LOOKS = 5;
// Half the default horizon, as for a request that has not begun its response.
const STALLED_AFTER_MS = 30_000;
/** @type {WeakMap<object, {sent: number, dueMs: number}>} By body. */
const progress = new WeakMap();

/**
 * Says so once for each pause of a body that owes bytes of its `Content-Length`.
 * @param {import("./bodies.js").Body} body
 * @returns {boolean}
 */
function hasStalled(body) {
  const [known, nowMs] = [progress.get(body), performance.now()];
  if (known?.sent !== body.sent) return (progress.set(body, { sent: body.sent, dueMs: nowMs + STALLED_AFTER_MS }), false);
  if (nowMs < known.dueMs) return false;
  known.dueMs = Infinity;
  return body.sent < body.promised;
}

/**
 * @param {import("./place.js").Place} place
 * @param {import("./recorder.js").Recorder} recorder
 */
function describeLasting(place, recorder) {
  const { span, response, exchange } = place;
  if (!span || (span.ended && !place.isHeld)) return;
  if (exchange?.body?.hasBegun && native.isEntry(place.slot) && hasStalled(exchange.body)) {
    const route = routeOf(exchange.compatible ?? exchange.response);
    tell(recorder, span, route && `${exchange.request.method} ${route}`, route, "backtrail.stalled");
  }
  if (!response) return;
  if (!native.isEntry(place.slot) && place.looks++ <= INNER_LOOKS) return;
  // `writeHead` sets `headersSent`, though it only stores the head.
  if (exchange ? exchange.body?.hasBegun : response.headersSent) {
    place.response = undefined;
    // The agent looks for an internal span with the response's status.
    const attributes = { "http.response.status_code": response.statusCode };
    trace.getTracer("backtrail").startSpan("http send", { attributes }, trace.setSpan(ROOT_CONTEXT, span)).end();
  } else if (exchange) {
    // The stock span is only named `GET` until it ends.
    const route = routeOf(exchange.compatible ?? exchange.response);
    const name = route ? `${exchange.request.method} ${route}` : span.name;
    if (name === place.name) return;
    place.name = name;
    tell(recorder, span, name, route, "backtrail.names_request");
  }
}

/**
 * Adds a child with the request's name and the attribute `key`.
 * @param {import("./recorder.js").Recorder} recorder
 * @param {import("./place.js").Span} span
 * @param {string | undefined} name
 * @param {string | undefined} route
 * @param {string} key
 */
function tell(recorder, span, name, route, key) {
  // Redaction finds a value in a name by the span's own attributes. A status would make the request a stream.
  const own = Object.entries(route ? { "http.route": route } : span.attributes).filter(([key]) => !native.isStatusKey(key));
  recorder.addChild(span, { name: name || span.name, startTime: span.startTime, attributes: { ...Object.fromEntries(own), [key]: true } });
}

/**
 * A response's listeners run in its request's context.
 * @param {import("node:events").EventEmitter} response
 * @returns {string | undefined}
 */
function routeOf(response) {
  /** @type {unknown} */
  let route;
  const listener = () => (route = Object(context.active().getValue(RPC_METADATA)).route);
  response.on(ASKED, listener).emit(ASKED);
  response.removeListener(ASKED, listener);
  return typeof route === "string" ? route : undefined;
}

module.exports = { RPC_METADATA, describeLasting };
