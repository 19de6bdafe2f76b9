"use strict";
// Responses that are ended too soon or too late. Node raises no error for either, and their clients wait or fail.

const CONTENT_LENGTH = /\r\ncontent-length: *(\d+)/i;
// With such a header, a proxy sends the file.
const LEFT_TO_PROXY = /\r\nx-[\w-]*(send-?file|accel-redirect|litespeed-location|reproxy)/i;
// What a pipeline or a write gives for a response that its client has closed.
const CLOSED_STREAM = /^ERR_STREAM_(PREMATURE_CLOSE|DESTROYED|UNABLE_TO_PIPE)$/;

/** @type {(error: unknown) => boolean} A handler that aborts its work with such an error, once its client has left, has not failed. */
const mayFollowLeaving = (error) => Object(error).name === "AbortError" || CLOSED_STREAM.test(String(Object(error).code));

/**
 * @typedef {object} Body
 * @property {boolean} [hasBegun] Some of the response was written while its socket was open.
 * @property {number} sent How many of its bytes have been written.
 * @property {number} promised Its `Content-Length`, if that many bytes must be written to it.
 * @property {boolean} [isShort] It was ended before its `Content-Length`.
 * @property {boolean} [isLate] It was ended after its socket had been destroyed.
 * @property {boolean} [isPending] It has been ended, and its last bytes have not reached the kernel.
 */

/** An object literal with a getter would have no hidden class. */
class CountedBody {
  sent = 0;
  #response;
  #socket;
  #earlierBytes;

  /** @param {Pick<import("./http.js").Exchange, "response" | "socket">} exchange */
  constructor({ response, socket }) {
    this.#response = response;
    this.#socket = socket;
    this.#earlierBytes = socket.bytesWritten;
    // A pipelined response gets the socket once those before it have been sent.
    if (!response.socket) response.once("socket", () => (this.#earlierBytes = socket.bytesWritten));
  }

  get promised() {
    const response = this.#response;
    if (response.chunkedEncoding || !Reflect.get(response, "_hasBody")) return 0;
    const head = String(Reflect.get(response, "_header"));
    const promised = LEFT_TO_PROXY.test(head) ? 0 : Number(CONTENT_LENGTH.exec(head)?.[1] ?? 0);
    // A handler may also write to the socket itself.
    return this.sent < promised && this.#socket.bytesWritten - this.#earlierBytes >= head.length + promised ? 0 : promised;
  }
}

/**
 * Counts beneath `write` and `end`, which a middleware may replace to compress the body.
 * @param {import("./http.js").Exchange} exchange
 * @returns {Body} It is filled in as the response is sent.
 */
function watchBody({ response, socket }) {
  const stockSend = Reflect.get(response, "_send");
  /** @type {Body} */
  const body = new CountedBody({ response, socket });
  /** @type {(data: string | Uint8Array, encoding?: BufferEncoding, ...rest: unknown[]) => boolean} */
  const send = (data, encoding, ...rest) => {
    body.hasBegun ||= !socket.destroyed;
    body.sent += typeof data === "string" ? Buffer.byteLength(data, encoding) : (data?.byteLength ?? 0);
    return stockSend.call(response, data, encoding, ...rest);
  };
  Object(response)._send = send;
  response.on("prefinish", () => {
    body.isLate = socket.destroyed;
    body.isPending = socket.writableLength > 0;
    if (body.isPending && Reflect.get(socket, "encrypted")) watchTls({ response, socket }, body);
    // A handler may end its response because its client has left.
    body.isShort = socket.writable && body.sent < body.promised;
  });
  // A response also finishes when its socket is destroyed and drops those bytes.
  response.prependListener("finish", () => void (body.isPending &&= socket.destroyed));
  return body;
}

/**
 * TLS counts bytes as unwritten for a while after the kernel has taken them. So the queues above and beneath it are read
 * as the socket is destroyed.
 * @param {Pick<import("./http.js").Exchange, "response" | "socket">} exchange
 * @param {Body} body
 */
function watchTls({ response, socket }, body) {
  const stockDestroy = socket._destroy;
  body.isPending = false;
  socket._destroy = (...args) => {
    body.isPending = Reflect.get(socket, "_handle")?._parent?.writeQueueSize > 0 || Reflect.get(socket, "writableBuffer")?.length > 0;
    stockDestroy.apply(socket, args);
  };
  // This comes before a later response on the same socket is ended.
  response.prependOnceListener("finish", () => void (socket._destroy = stockDestroy));
}

module.exports = { LEFT_TO_PROXY, mayFollowLeaving, watchBody };
