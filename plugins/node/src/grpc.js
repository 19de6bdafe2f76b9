"use strict";
// What the stock instrumentation of gRPC servers misses: a handler that throws, the start of a stream, a client that
// leaves, and a response that cannot be encoded. It also neither writes nor reads the reply to a stray trail.

const { errorMonitor } = require("node:events");
const { NGHTTP2_CANCEL } = require("node:http2").constants;
const { ROOT_CONTEXT, SpanKind, SpanStatusCode, propagation, trace } = require("@opentelemetry/api");
const { mayFollowLeaving } = require("./bodies.js");
const { REPLY_HEADER } = require("./http.js");
const { onLoad } = require("./modules.js");
const native = require("./native.js");
const { NO_SLOT, placeOf } = require("./place.js");

/** @typedef {import("@opentelemetry/api").Span} Span */
/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */

// The instrumentation may be an ES module, which cannot be changed. So these hooks lie between it and the handler.
const SERVER_FILE = /\/@grpc\/grpc-js\/.*\/server\.js$/;
const CLIENT_FILE = /\/@grpc\/grpc-js\/.*\/resolving-call\.js$/;
const [CANCELLED, UNKNOWN, UNIMPLEMENTED, INTERNAL, UNAVAILABLE] = [1, 2, 12, 13, 14];
// A handler whose client has left gets this long to answer, and is then taken to have stopped.
const ANSWER_WAIT_MS = 5000;
// Node's client ends its side of a stream just before it resets it. The reset gets this long to follow.
const RESET_WAIT_MS = 25;
// The reply to a stray trail names no host.
const STRAY_REPLY = /^1A{12}/;
const CODE_KEY = "rpc.grpc.status_code";
/** @type {WeakSet<object>} The spans of calls whose client left before their first message. */
const leftUnanswered = new WeakSet();
/** @type {WeakSet<object>} The spans that were open when their handlers gave an error. */
const erred = new WeakSet();
/** @type {WeakMap<object, Promise<boolean>>} The spans of calls that were aborted, and whether a reset followed. */
const abortedCalls = new WeakMap();
/** @type {WeakMap<object, Set<() => void>>} What to tell each open call of a connection, if the server cuts that off. */
const openCalls = new WeakMap();

/** @typedef {{sendStatus?(status: {code: number}): void, nextCall?: Transport, stream?: {rstCode?: number, session?: import("node:http2").Http2Session, closed?: boolean, destroyed?: boolean, once(event: string, listener: () => void): void, respond(headers: object, options?: object): void}}} Transport The call beneath a handler's, or an interceptor's. */
/** @typedef {import("node:stream").Duplex & {cancelled?: boolean, call?: Transport, metadata?: Metadata}} Call */
/** @typedef {{get(key: string): unknown[]}} Metadata */
/** @typedef {{onReceiveMetadata(metadata: Metadata): void, onReceiveMessage(message: unknown): void, onReceiveStatus(status: {metadata?: Metadata}): void}} Listener */
/** @typedef {(...answer: unknown[]) => unknown} Answer */

/**
 * @typedef {object} Hooks
 * @property {(span: ReadableSpan, code: number, type: string, isEntry: boolean) => void} onLateFailure For a span that has ended.
 * @property {(tracestate: string, header: string) => void} onStrayReply For a client's call.
 */

/** @type {(call: Call) => Transport | undefined} The one beneath all interceptors. */
function baseOf(call) {
  let base = call.call;
  while (base?.nextCall) base = base.nextCall;
  return base;
}

/**
 * Whether a reset follows the end of a stream's requests. One that is delayed on its way still comes before a ping's answer.
 * @param {Transport["stream"]} stream
 * @returns {Promise<boolean>}
 */
async function awaitReset(stream) {
  // A timer can run before the reset that has arrived is read.
  await new Promise((resolve) => setTimeout(setImmediate, RESET_WAIT_MS, resolve));
  const session = stream?.rstCode ? undefined : stream?.session;
  if (session && !session.destroyed) await new Promise((resolve) => (session.ping(resolve), setTimeout(resolve, ANSWER_WAIT_MS).unref()));
  return Boolean(stream?.rstCode);
}

/**
 * The server answers INTERNAL by itself when it cannot encode a response.
 * @param {Call} call
 * @param {() => void} onInternal
 */
function watchEncoding(call, onInternal) {
  const base = baseOf(call);
  const stockSend = base?.sendStatus;
  if (!base || !stockSend) return;
  base.sendStatus = function (status) {
    // From Node 22 on it also does so when its client has left during a write.
    if (status.code === INTERNAL && !base.stream?.closed && !base.stream?.destroyed) onInternal();
    stockSend.call(this, status);
  };
}

/**
 * The server destroys a connection at a forced shutdown, and when the grace of a drain or of its age ends. A handler
 * sees only that its call is cancelled.
 * @param {import("node:http2").Http2Session} session
 * @returns {Set<() => void>}
 */
function watchSession(session) {
  const [calls, stockDestroy] = [new Set(), session.destroy];
  openCalls.set(session, calls);
  /** @type {(cause?: unknown) => void} */
  session.destroy = function (cause) {
    const isOwn = cause === NGHTTP2_CANCEL || (session.closed && !cause);
    if (isOwn && !session.destroyed && session.socket?.readable) calls.forEach((onCut) => onCut());
    return Reflect.apply(stockDestroy, session, arguments);
  };
  return calls;
}

/**
 * @param {Call} call
 * @param {() => void} onCut
 */
function watchCutOff(call, onCut) {
  const stream = baseOf(call)?.stream;
  if (!stream?.session) return;
  const [calls, own] = [openCalls.get(stream.session) ?? watchSession(stream.session), () => call.cancelled || stream.closed || onCut()];
  calls.add(own);
  stream.once("close", () => calls.delete(own));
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
 * @returns {import("./place.js").Place["response"]}
 */
function responseOf(call) {
  const [response, stockWrite] = [{ headersSent: false, statusCode: 200 }, call.write];
  /** @type {(...message: unknown[]) => unknown} */
  const write = (...message) => {
    response.headersSent = true;
    return Reflect.apply(stockWrite, call, message);
  };
  Object.defineProperty(call, "write", { value: write, configurable: true, writable: true });
  return response;
}

/**
 * @param {Span} span
 * @param {Call} call
 * @param {Answer | undefined} answer A call with one response has it.
 * @param {Hooks} hooks
 * @returns {[Answer | undefined, (error: unknown, code?: number) => void]} The handler's answer, and what fails the call.
 */
function watchCall(span, call, answer, { onLateFailure }) {
  const place = placeOf(span.spanContext());
  const isEntry = place !== undefined && native.isEntry(place.slot);
  const response = place && typeof call.write === "function" ? (place.response = responseOf(call)) : undefined;
  let hasFailed = false;
  /** @type {(error: unknown, code?: number) => void} */
  const fail = (error, code = UNKNOWN) => {
    if (hasFailed) return;
    hasFailed = true;
    const type = error instanceof Error ? error.name : "Error";
    if (!span.isRecording()) return onLateFailure(Object(span), code, type, isEntry);
    span.setAttributes({ [CODE_KEY]: code, "error.type": type }).setStatus({ code: SpanStatusCode.ERROR }).end();
  };
  let [isLeft, hasAnswered] = [false, false];
  /** @type {(leftMs: number) => void} */
  const leave = (leftMs) => {
    if (!span.isRecording()) return;
    isLeft = true;
    if (!response?.headersSent) leftUnanswered.add(span);
    span.setAttribute(CODE_KEY, CANCELLED).end(new Date(leftMs));
  };
  // The stock instrumentation records a handler's error itself, unless the span was ended here or by the handler.
  /** @type {(error: unknown) => void} */
  const noteError = (error) => {
    const { code } = Object(error);
    if (span.isRecording()) erred.add(span);
    else if ((isLeft || !(hasAnswered || call.writableEnded)) && !mayFollowLeaving(error)) fail(error, Number.isInteger(code) ? code : UNKNOWN);
  };
  // A `for await` aborts a two-way call at the end of its requests. That fails a client which still waits.
  /** @type {(error: unknown) => void} */
  const holdAbort = (error) => {
    if (answer || !call.readableEnded || Object(error).name !== "AbortError" || !span.isRecording()) return;
    abortedCalls.set(span, awaitReset(baseOf(call)?.stream));
    leave(Date.now());
  };
  call.prependListener(errorMonitor, holdAbort);
  watchEncoding(call, () => fail(undefined, INTERNAL));
  watchCutOff(call, () => fail(undefined, UNAVAILABLE));
  call.on(errorMonitor, noteError).once("cancelled", () => {
    // Every call gets this event in the end. A handler that has read all of its request may still answer.
    const mayAnswer = answer && (call.readableEnded ?? true);
    if (!mayAnswer) process.nextTick(leave, Date.now());
    else if (span.isRecording()) setTimeout(leave, ANSWER_WAIT_MS, Date.now()).unref();
  });
  /** @type {Answer} */
  const watchedAnswer = (error, ...rest) => {
    if (error) noteError(error);
    hasAnswered = true;
    return answer?.(error, ...rest);
  };
  return [answer && watchedAnswer, fail];
}

/**
 * Every response begins through its stream, one with only trailers too.
 * @param {Call} call
 * @param {string | null} reply
 */
function addReply(call, reply) {
  const stream = reply && baseOf(call)?.stream;
  if (!stream) return;
  const stockRespond = stream.respond.bind(stream);
  stream.respond = (headers, options) => stockRespond({ ...headers, [REPLY_HEADER]: reply }, options);
}

/** @param {Hooks} hooks */
function watchStrayReplies({ onStrayReply }) {
  onLoad(CLIENT_FILE, ({ ResolvingCall }) => {
    const stockStart = ResolvingCall?.prototype.start;
    /** @type {(this: unknown, request: Metadata, listener: Listener) => void} */
    const start = function (request, listener) {
      /** @type {(response?: Metadata) => void} */
      const read = (response) => {
        const reply = String(response?.get(REPLY_HEADER)[0]);
        if (STRAY_REPLY.test(reply)) onStrayReply(request.get("tracestate").join(), reply);
      };
      /** @type {Listener} */
      const watched = {
        onReceiveMetadata: (metadata) => (read(metadata), listener.onReceiveMetadata(metadata)),
        onReceiveMessage: (message) => listener.onReceiveMessage(message),
        onReceiveStatus: (status) => (read(status.metadata), listener.onReceiveStatus(status)),
      };
      stockStart.call(this, request, watched);
    };
    if (stockStart) ResolvingCall.prototype.start = start;
  });
}

/**
 * No handler runs for a method that the server lacks. The check of the content type is the last step to see its headers.
 * @param {{_verifyContentType?(stream: unknown, headers: Record<string, string>): boolean, handlers?: Map<string, unknown>}} servers
 */
function watchUnknownMethods(servers) {
  const stockVerify = servers._verifyContentType;
  if (!stockVerify) return;
  servers._verifyContentType = function (stream, headers) {
    const isGrpc = stockVerify.call(this, stream, headers);
    if (isGrpc && this.handlers?.has(headers[":path"]) === false) {
      const options = { kind: SpanKind.SERVER, attributes: { "rpc.system": "grpc", [CODE_KEY]: UNIMPLEMENTED } };
      // A client may ask for any number of methods, so none gives the span its name.
      const span = trace.getTracer("backtrail").startSpan("grpc", options, propagation.extract(ROOT_CONTEXT, headers));
      span.setStatus({ code: SpanStatusCode.ERROR, message: `the server has no method ${headers[":path"]}` }).end();
    }
    return isGrpc;
  };
}

/** @param {Hooks} hooks */
function watchGrpcHandlers(hooks) {
  watchStrayReplies(hooks);
  /** @type {(handler: Answer) => (this: unknown, call: Call, answer?: Answer) => unknown} */
  const watched = (handler) =>
    function (call, answer) {
      const span = trace.getActiveSpan();
      if (!(span?.isRecording() && isStockServerSpan(/** @type {object} */ (span)))) return Reflect.apply(handler, this, arguments);
      addReply(call, native.strayReply(placeOf(span.spanContext())?.slot ?? NO_SLOT));
      const [watchedAnswer, fail] = watchCall(span, call, answer, hooks);
      try {
        return watchedAnswer ? handler.call(this, call, watchedAnswer) : handler.call(this, call);
      } catch (error) {
        // The server answers UNKNOWN, and nothing else would end the span.
        fail(error);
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
    watchUnknownMethods(Server?.prototype ?? {});
  });
}

module.exports = { abortedCalls, erred, isStockServerSpan, leftUnanswered, watchGrpcHandlers };
