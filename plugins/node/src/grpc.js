"use strict";
// What the stock instrumentation of gRPC servers misses: a handler that throws, the start of a stream, a client that
// leaves one, and a response that cannot be encoded.

const { SpanKind, SpanStatusCode, trace } = require("@opentelemetry/api");
const { onLoad } = require("./modules.js");

/** @typedef {import("@opentelemetry/api").Span} Span */

// The instrumentation may be an ES module, which cannot be changed. So these hooks lie between it and the handler.
const SERVER_FILE = /\/@grpc\/grpc-js\/.*\/server\.js$/;
const [CANCELLED, UNKNOWN, INTERNAL] = [1, 2, 13];
const CODE_KEY = "rpc.grpc.status_code";
/** @type {WeakSet<object>} The spans of streams whose client left before their first message. */
const leftUnanswered = new WeakSet();

/** @typedef {{sendStatus?(status: {code: number}): void, nextCall?: Transport}} Transport The call beneath a handler's, or an interceptor's. */
/** @typedef {import("node:stream").Duplex & {cancelled?: boolean, call?: Transport}} Call */
/** @typedef {(...answer: unknown[]) => unknown} Answer */

/**
 * @param {Span} span
 * @param {number} code
 * @param {string} [type] Of the error, if the server is at fault.
 */
function endWith(span, code, type) {
  if (!span.isRecording()) return;
  span.setAttribute(CODE_KEY, code);
  if (type) span.setAttribute("error.type", type).setStatus({ code: SpanStatusCode.ERROR });
  span.end();
}

/**
 * The server answers INTERNAL by itself when it cannot encode a response.
 * @param {Span} span
 * @param {Call} call
 */
function watchEncoding(span, call) {
  let base = call.call;
  while (base?.nextCall) base = base.nextCall;
  const stockSend = base?.sendStatus;
  if (!base || !stockSend) return;
  base.sendStatus = function (status) {
    if (status.code === INTERNAL) endWith(span, INTERNAL, "InternalError");
    stockSend.call(this, status);
  };
}

/**
 * The stock instrumentation ends a span before it passes on the answer, which may yet fail. This ends it afterwards.
 * @param {Span} span
 * @param {Answer} stockAnswer
 * @returns {Answer}
 */
function endingLast(span, stockAnswer) {
  return (error, ...rest) => {
    if (error) return stockAnswer(error, ...rest);
    const stockEnd = span.end;
    span.end = () => {};
    try {
      return stockAnswer(error, ...rest);
    } finally {
      span.end = stockEnd;
      if (span.isRecording()) span.end();
    }
  };
}

/**
 * @param {Partial<import("@opentelemetry/sdk-trace-base").ReadableSpan>} span
 * @returns {boolean}
 */
function isStockServerSpan({ kind, instrumentationScope: scope }) {
  return kind === SpanKind.SERVER && scope?.name === "@opentelemetry/instrumentation-grpc";
}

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
  /** @type {(handler: Answer) => (this: unknown, call: Call, answer?: Answer) => unknown} */
  const watched = (handler) =>
    function (call, answer) {
      const span = trace.getActiveSpan();
      if (!(span?.isRecording() && isStockServerSpan(/** @type {object} */ (span)))) return Reflect.apply(handler, this, arguments);
      /** @type {import("./streams.js").Response | undefined} */
      let response;
      if (typeof call.write === "function") onStream(span, () => (response = responseOf(call)));
      watchEncoding(span, call);
      call.once("close", () => {
        // A handler that has read all of its request may still answer. Nothing else would end the others' spans.
        if (!call.cancelled || (answer && call.readableEnded)) return;
        if (!response?.headersSent) leftUnanswered.add(span);
        endWith(span, CANCELLED);
      });
      try {
        return answer ? handler.call(this, call, endingLast(span, answer)) : handler.call(this, call);
      } catch (error) {
        // The server answers UNKNOWN, and nothing else would end the span.
        endWith(span, UNKNOWN, error instanceof Error ? error.name : "Error");
        throw error;
      }
    };
  onLoad(SERVER_FILE, ({ Server }) => {
    const stockRegister = Server?.prototype.register;
    /** @type {(this: unknown, name: string, handler: Answer, ...rest: unknown[]) => boolean} */
    const register = function (name, handler, ...rest) {
      return stockRegister.call(this, name, watched(handler), ...rest);
    };
    if (stockRegister) Server.prototype.register = register;
  });
}

module.exports = { isStockServerSpan, leftUnanswered, watchGrpcHandlers };
