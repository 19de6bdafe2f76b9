"use strict";
// The requests that `node:http2` serves. No diagnostics channel tells of them.

const { EventEmitter, errorMonitor } = require("node:events");
const { LEFT_TO_PROXY } = require("./bodies.js");
const { onEmitterClass } = require("./modules.js");

/** @typedef {import("./http.js").Exchange} Exchange Its socket is the request's stream. */
/** @typedef {import("./outcome.js").Side} Side */
/** @typedef {import("node:http2").ServerHttp2Stream} Stream */

/** @type {WeakMap<object, {side?: Side}>} Who was seen to end each session first. */
const sessionEnds = new WeakMap();

/** @param {import("node:http2").Http2Session} session */
function watchSession(session) {
  /** @type {{side?: Side}} */
  const end = {};
  const [{ socket }, stockDestroy] = [session, session.destroy];
  sessionEnds.set(session, end);
  socket.prependListener("end", () => (end.side ??= socket.writableEnded ? "server" : "client"));
  socket.prependListener("close", () => (end.side ??= "unknown"));
  /** @type {EventEmitter} */ (socket).on(errorMonitor, (error) => (end.side ??= /^(ECONNRESET|EPIPE)$/.test(error?.code) ? "client" : "unknown"));
  /** @type {(cause?: unknown) => void} */
  session.destroy = function (cause) {
    // Node calls this too, for a client's GOAWAY with an error and for a broken protocol.
    const code = String(Object(cause).code);
    if (code === "ERR_HTTP2_SESSION_ERROR") end.side ??= "client";
    end.side ??= code.startsWith("ERR_HTTP2_") || !session.socket?.readable ? "unknown" : "server";
    return Reflect.apply(stockDestroy, this, arguments);
  };
  return end;
}

/** A stream, as far as it is like a response of `node:http` and its body. It closes once nothing more can leave. */
class StreamResponse extends EventEmitter {
  /** @type {Side | undefined} Who closed the stream before its last byte had left. */
  endedBy;
  sent = 0;
  closed = false;
  #isOver = false;
  /** The application has ended the body. Node ends it too, as the stream closes. */
  #isEnded = false;
  #hasFile = false;
  #isHead;
  #stream;
  #sessionEnd;

  /**
   * @param {Stream} stream
   * @param {string | undefined} method
   */
  constructor(stream, method) {
    super();
    const session = /** @type {import("node:http2").Http2Session} */ (stream.session);
    this.#stream = stream;
    this.#isHead = method === "HEAD";
    this.#sessionEnd = sessionEnds.get(session) ?? watchSession(session);
    this.#before("write", (data, encoding) => this.#count(data, encoding));
    this.#before("end", (data, encoding) => {
      this.#count(data, encoding);
      this.#isEnded ||= !stream.closed && !stream.destroyed;
    });
    for (const name of ["respondWithFD", "respondWithFile"]) this.#before(name, () => (this.#hasFile = true));
    // Without a code, `close` lets a body that has been ended leave.
    this.#before("close", (code) => (code || !this.#isEnded) && this.#noteEnd());
    this.#before("destroy", () => this.#noteEnd());
    stream.once("close", () => this.#close());
    // A stream stays open while its client goes on sending. Trailers leave a turn after the body.
    stream.once("finish", () => setImmediate(() => setImmediate(() => !stream.closed && stream.state.localClose && this.#close())));
  }

  /**
   * @param {string} name Of the stream's method.
   * @param {(first: unknown, second: unknown) => unknown} look
   */
  #before(name, look) {
    const [stream, stock] = [this.#stream, Reflect.get(this.#stream, name)];
    /** @type {(...given: unknown[]) => unknown} */
    const watched = (...given) => (look(given[0], given[1]), Reflect.apply(stock, stream, given));
    Object.defineProperty(stream, name, { value: watched, configurable: true, writable: true });
  }

  /** @type {(data: unknown, encoding: unknown) => void} */
  #count(data, encoding) {
    this.sent += typeof data === "string" ? Buffer.byteLength(data, /** @type {BufferEncoding} */ (encoding)) : (Object(data).byteLength ?? 0);
  }

  /** Call it before the stream is closed or destroyed. Node does either too, once the stream or its session is over. */
  #noteEnd() {
    const stream = this.#stream;
    if (this.#isOver) return;
    this.#isOver = true;
    // Only a frame closes a stream without such a call: this response's last, or the client's reset.
    if (stream.closed) return void (this.endedBy = this.#isEnded && !stream.rstCode ? undefined : "client");
    if (this.#isEnded && stream.state.localClose) return;
    const side = this.#sessionEnd.side ?? "server";
    // Node sends what the client has room for before it resets a stream, so the last bytes may yet leave.
    const mayLeave = this.#isEnded && stream.writableLength <= (stream.session?.state.remoteWindowSize ?? 2 ** 16);
    this.endedBy = side === "server" && mayLeave ? "unknown" : side;
  }

  #close() {
    if (this.closed) return;
    this.closed = this.#isOver = true;
    this.emit("close");
  }

  get headersSent() {
    return this.#stream.headersSent;
  }

  get hasBegun() {
    return this.headersSent;
  }

  get statusCode() {
    return Number(this.#stream.sentHeaders?.[":status"] ?? 200);
  }

  /** The outcome of a gRPC call, whose HTTP status is 200 even if it has failed. */
  get grpcCode() {
    const fields = Object.entries({ ...this.#stream.sentHeaders, ...this.#stream.sentTrailers });
    return Number(fields.findLast(([name]) => name.toLowerCase() === "grpc-status")?.[1] ?? 0);
  }

  /** Its `Content-Length`, if that many bytes must be written to it. */
  get promised() {
    const head = Object.entries(this.#stream.sentHeaders ?? {});
    if (this.#isHead || this.#hasFile || [204, 205, 304].includes(this.statusCode) || head.some(([name]) => LEFT_TO_PROXY.test(`\r\n${name}`))) return 0;
    return Number(head.find(([name]) => name.toLowerCase() === "content-length")?.[1] ?? 0);
  }

  get isShort() {
    return this.#isEnded && this.sent < this.promised;
  }
}

/**
 * @param {object} hooks
 * @param {(exchange: Omit<Exchange, "slot">) => void} hooks.onStream
 * @param {(request: object, response: EventEmitter) => void} hooks.onRequest Follows that in the compatible API, and comes alone for HTTP/1.
 */
function watchHttp2({ onStream, onRequest }) {
  onEmitterClass((prototype) => {
    if (!/^Http2(Secure)?Server$/.test(prototype.constructor?.name)) return;
    const stockEmit = prototype.emit;
    /** @type {(this: EventEmitter, event: unknown, first: Stream, second: import("node:http2").IncomingHttpHeaders) => boolean} */
    prototype.emit = function (event, first, second) {
      if (event === "request") onRequest(first, Object(second));
      // grpc.js watches the calls of `@grpc/grpc-js`, which listens only to streams.
      if (event === "stream" && first?.session && (this.listenerCount("request") > 0 || !second["content-type"]?.startsWith("application/grpc"))) {
        const request = { headers: second, method: second[":method"], url: second[":path"] };
        const response = new StreamResponse(first, request.method);
        onStream({ request: Object(request), response: Object(response), body: response, socket: Object(first) });
      }
      return Reflect.apply(stockEmit, this, arguments);
    };
  });
}

module.exports = { StreamResponse, watchHttp2 };
