"use strict";
// What the stock instrumentation of gRPC servers misses: a handler that throws, and the start of a stream.

const { SpanStatusCode } = require("@opentelemetry/api");
const { onLoad } = require("./modules.js");

/** @typedef {import("@opentelemetry/api").Span} Span */

const HANDLERS_FILE = /\/instrumentation-grpc\/.*\/serverUtils\.c?js$/;
const UNKNOWN = 2;

/**
 * A call, as far as it is like an HTTP response.
 * @param {import("node:stream").Writable} call
 * @returns {import("./streams.js").Response}
 */
function responseOf(call) {
  const [response, stockWrite] = [{ headersSent: false, statusCode: 200, once: call.once.bind(call) }, call.write];
  /** @type {(...message: unknown[]) => unknown} */
  const write = (...message) => {
    response.headersSent = true;
    return Reflect.apply(stockWrite, call, message);
  };
  Object.defineProperty(call, "write", { value: write, configurable: true, writable: true });
  return response;
}

/** @param {(span: Span, respond: () => import("./streams.js").Response) => void} onStream */
function watchGrpcHandlers(onStream) {
  onLoad(HANDLERS_FILE, (stock) => {
    const stockHandle = stock.handleServerFunction;
    /** @type {(span: Span, type: string, handler: unknown, call: import("node:stream").Writable, answer: unknown) => unknown} */
    const handle = (span, type, handler, call, answer) => {
      if (typeof call?.write === "function") onStream(span, () => responseOf(call));
      try {
        return stockHandle(span, type, handler, call, answer);
      } catch (error) {
        // The server answers UNKNOWN, and nothing else would end the span.
        if (span.isRecording()) {
          span.setAttributes({ "rpc.grpc.status_code": UNKNOWN, "error.type": error instanceof Error ? error.name : "Error" });
          span.setStatus({ code: SpanStatusCode.ERROR }).end();
        }
        throw error;
      }
    };
    if (stockHandle) Reflect.set(stock, "handleServerFunction", handle);
  });
}

exports.watchGrpcHandlers = watchGrpcHandlers;
