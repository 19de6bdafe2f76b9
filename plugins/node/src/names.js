"use strict";
// Tells the agent the route of a request that stays open. The stock span is only named `GET` until it ends.

const { context, createContextKey } = require("@opentelemetry/api");

/** @typedef {import("@opentelemetry/sdk-trace-base").Span} Span */
/** @typedef {import("./http.js").Exchange} Exchange */

// Frameworks' instrumentations leave the route under this key.
const RPC_METADATA = createContextKey("OpenTelemetry SDK Context Key RPC_METADATA");
const ASKED = Symbol("backtrail-route");
// Younger requests are left alone, so that an ordinary one gets no extra span.
const AGE_MS = 1000;

class Names {
  /** @type {Map<Span, {exchange: Exchange, name: string, sinceMs: number}>} With the name that the agent has. */
  #open = new Map();

  /**
   * @param {Span} span The span of an entry request.
   * @param {Exchange} exchange
   */
  watch(span, exchange) {
    this.#open.set(span, { exchange, name: span.name, sinceMs: performance.now() });
    exchange.response.once("close", () => this.#open.delete(span));
  }

  /** @param {(span: Span, name: string, route: string | undefined) => void} rename */
  update(rename) {
    for (const [span, known] of this.#open) {
      const { request, response } = known.exchange;
      if (span.ended || response.headersSent) this.#open.delete(span);
      if (!this.#open.has(span) || performance.now() < known.sinceMs + AGE_MS) continue;
      const route = routeOf(response);
      const name = route ? `${request.method} ${route}` : span.name;
      if (name !== known.name) rename(span, (known.name = name), route);
    }
  }
}

/**
 * The stock instrumentation runs a response's listeners in its request's context.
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

exports.Names = Names;
