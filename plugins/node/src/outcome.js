"use strict";
// How a request or a call ended, where its span's status does not say.

const { SpanStatusCode } = require("@opentelemetry/api");
const { isStockServerSpan, leftUnanswered } = require("./grpc.js");
const { endedHere, errorOrigins } = require("./http.js");

/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */

const HTTP_STATUS_KEYS = ["http.response.status_code", "http.status_code"];
const GRPC_STATUS_KEYS = ["rpc.grpc.status_code", "rpc.response.status_code"];
// The gRPC codes, by number and by name, that a client also makes up when it has had no answer.
const GRPC_UNANSWERED = /^(1|CANCELLED|4|DEADLINE_EXCEEDED|13|INTERNAL|14|UNAVAILABLE)$/;
const GRPC_SERVER_FAULTS = /^(2|UNKNOWN|4|DEADLINE_EXCEEDED|12|UNIMPLEMENTED|13|INTERNAL|14|UNAVAILABLE|15|DATA_LOSS)$/;
const DATABASE_KEYS = ["db.system.name", "db.system"];
const CLIENT_LEFT = /^(ECONNRESET|EPIPE|ETIMEDOUT|HPE_|ERR_HTTP_REQUEST_TIMEOUT)/;

/** @type {(grpcCode: unknown) => boolean} */
const blamesServer = (grpcCode) => GRPC_SERVER_FAULTS.test(String(grpcCode));

/**
 * The agent's rule, which docs/triggers.md gives.
 * @param {ReadableSpan} span
 * @returns {boolean}
 */
function hasFailed({ status, attributes }) {
  if (status.code === SpanStatusCode.ERROR || status.code === SpanStatusCode.OK) return status.code === SpanStatusCode.ERROR;
  return (
    HTTP_STATUS_KEYS.some((key) => String(attributes[key]).startsWith("5")) ||
    GRPC_STATUS_KEYS.some((key) => blamesServer(attributes[key]))
  );
}

/**
 * Whether a client span shows that its call, which was not plain HTTP, has had its answer.
 * @param {ReadableSpan} span
 * @returns {boolean}
 */
function isAnswered({ status, attributes }) {
  const key = GRPC_STATUS_KEYS.find((key) => key in attributes);
  if (key) return !GRPC_UNANSWERED.test(String(attributes[key]));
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
  if (!isStockServerSpan(span) || GRPC_STATUS_KEYS.some((key) => key in attributes)) return {};
  return { error: String(attributes["grpc.error_name"] ?? "Error"), message: "the handler's error has no code" };
}

module.exports = { blamesServer, grpcFailure, hasFailed, interruption, isAnswered };
