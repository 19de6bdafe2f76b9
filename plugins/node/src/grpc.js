"use strict";
// What the stock instrumentation of gRPC servers misses: a handler that throws, the start of a stream, a client that
// leaves one, and a response that cannot be encoded.

const { SpanStatusCode } = require("@opentelemetry/api");
const { onLoad } = require("./modules.js");

/** @typedef {import("@opentelemetry/api").Span} Span */

const HANDLERS_FILE = /\/instrumentation-grpc\/.*\/serverUtils\.c?js$/;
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
 * The stock instrumentation ends a span before it passes on the answer, which may yet fail. This passes it on first.
 * @param {Span} span
 * @param {(call: Call, answer: Answer) => unknown} handler
 * @param {Answer} answer
 * @returns {[unknown, Answer]} The handler and the answer for the instrumentation.
 */
function answeringFirst(span, handler, answer) {
  let isSent = false;
  /** @type {(call: Call, stockAnswer: Answer) => unknown} */
  const watched = (call, stockAnswer) =>
    handler.call({}, call, (error, value) => {
      isSent = !error;
      try {
        if (isSent) answer(error, value);
      } finally {
        if (!isSent || span.isRecording()) stockAnswer(error, value);
      }
    });
  return [watched, (...answered) => (isSent ? undefined : answer(...answered))];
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
  onLoad(HANDLERS_FILE, (stock) => {
    const stockHandle = stock.handleServerFunction;
    /** @type {(span: Span, type: string, handler: (call: Call, answer: Answer) => unknown, call: Call, answer?: Answer) => unknown} */
    const handle = (span, type, handler, call, answer) => {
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
      const [watched, watchedAnswer] = answer ? answeringFirst(span, handler, answer) : [handler];
      try {
        return stockHandle(span, type, watched, call, watchedAnswer);
      } catch (error) {
        // The server answers UNKNOWN, and nothing else would end the span.
        endWith(span, UNKNOWN, error instanceof Error ? error.name : "Error");
        throw error;
      }
    };
    if (stockHandle) Reflect.set(stock, "handleServerFunction", handle);
  });
}

module.exports = { leftUnanswered, watchGrpcHandlers };
