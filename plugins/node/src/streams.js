"use strict";
// Tells the agent which of the requests that stay open are streams, so that it does not take them for hung.
// The agent looks for an internal span with the response's status.

const { ROOT_CONTEXT, trace } = require("@opentelemetry/api");

/** @typedef {{headersSent: boolean, statusCode: number, once(event: "close", listener: () => void): unknown}} Response */

// Younger requests are left alone, so that an ordinary response gets no extra span.
const STREAM_AGE_MS = 1000;

class Streams {
  /** @type {Map<import("@opentelemetry/api").Span, {response: Response, sinceMs: number}>} */
  #unmarked = new Map();

  /**
   * @param {import("@opentelemetry/api").Span} span The span of an entry request.
   * @param {Response} response
   */
  watch(span, response) {
    this.#unmarked.set(span, { response, sinceMs: performance.now() });
    response.once("close", () => this.#unmarked.delete(span));
  }

  mark() {
    for (const [span, { response, sinceMs }] of this.#unmarked) {
      if (!response.headersSent || performance.now() < sinceMs + STREAM_AGE_MS) continue;
      this.#unmarked.delete(span);
      const attributes = { "http.response.status_code": response.statusCode };
      trace.getTracer("backtrail").startSpan("http send", { attributes }, trace.setSpan(ROOT_CONTEXT, span)).end();
    }
  }
}

exports.Streams = Streams;
