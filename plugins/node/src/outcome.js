"use strict";
// How a request or a call ended, where its span's status does not say.

const { SpanStatusCode } = require("@opentelemetry/api");
const { grpcCodes } = require("./failure.js");
const { isStockServerSpan, leftUnanswered } = require("./grpc.js");
const { endedHere, errorOrigins } = require("./http.js");

/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */

// The gRPC codes that a client also makes up when it has had no answer.
const GRPC_UNANSWERED = [1, 4, 13, 14];
const DATABASE_KEYS = ["db.system.name", "db.system"];
const CLIENT_LEFT = /^(ECONNRESET|EPIPE|ETIMEDOUT|HPE_|ERR_HTTP_REQUEST_TIMEOUT)/;

/**
 * Whether a client span shows that its call, which was not plain HTTP, has had its answer.
 * @param {ReadableSpan} span
 * @returns {boolean}
 */
function isAnswered({ status, attributes }) {
  const [code] = grpcCodes(attributes);
  if (code !== undefined) return !GRPC_UNANSWERED.includes(code);
  // An SQL commenter makes a query a call.
  return status.code !== SpanStatusCode.ERROR && DATABASE_KEYS.some((key) => key in attributes);
}

/**
 * What became of a response that closed unfinished, for which the stock instrumentation reports the status 200.
 * @param {import("./http.js").Exchange} exchange
 * @returns {{error?: string, isCancelled?: boolean}} The type of the error with which this server broke it off, or
 *   whether the client gave up before it began. A client that leaves a stream has done neither.
 */
function interruption({ socket, response, body }) {
  if (body?.isShort) return { error: "ERR_HTTP_CONTENT_LENGTH_MISMATCH" };
  if ((response.writableEnded && !body?.isLate && !body?.isPending) || !(response.destroyed || socket.destroyed)) return {};
  /** @type {(NodeJS.ErrnoException | null)[]} */
  const [own, sockets] = [response.errored, socket.errored];
  // A handler may destroy the socket with the error of its own call. A reset that Node makes up has no system call.
  const isCallees = sockets && (errorOrigins.get(sockets) === "callee" || (sockets.code === "ECONNRESET" && !("syscall" in sockets)));
  const isClients = CLIENT_LEFT.test(String(sockets?.code)) && !isCallees;
  const hasBegun = body?.isLate ? body.hasBegun : response.headersSent;
  if (!own && !endedHere.get(socket) && (socket.readableEnded || isClients)) return { isCancelled: !hasBegun };
  const error = own ?? sockets;
  return { error: String(error?.code ?? error?.name ?? "ResponseBrokenOff") };
}

/**
 * The stock instrumentation gives a gRPC server's span a code, unless its handler's error has none. The client then gets UNKNOWN.
 * @param {ReadableSpan} span
 * @returns {{error?: string, message?: string, isCancelled?: boolean}}
 */
function grpcFailure(span) {
  if (leftUnanswered.has(span)) return { isCancelled: true };
  const { attributes } = span;
  if (!isStockServerSpan(span) || grpcCodes(attributes).length) return {};
  return { error: String(attributes["grpc.error_name"] ?? "Error"), message: "the handler's error has no code" };
}

module.exports = { grpcFailure, interruption, isAnswered };
