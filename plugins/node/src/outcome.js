"use strict";
// How a request or a call ended, where its span's status does not say.

const { SpanStatusCode } = require("@opentelemetry/api");
const { mayFollowLeaving } = require("./bodies.js");
const { erred, isStockServerSpan, leftUnanswered } = require("./grpc.js");
const { endedHere, errorOrigins } = require("./http.js");
const { StreamResponse } = require("./http2.js");
const { message } = require("./message.js");
const native = require("./native.js");

/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */

/** @typedef {"server" | "client" | "unknown"} Side */

/**
 * @typedef {object} Interruption
 * @property {string} [error] The type of the error with which this server failed the request.
 * @property {string} [message]
 * @property {number} [status] The HTTP status that was sent, if that is the failure.
 * @property {Side} [endedBy] Who was seen to end the response early. The agent judges that.
 * @property {boolean} [hasBegun] The response had begun by then.
 */

// The gRPC codes that a client also makes up when it has had no answer.
const GRPC_UNANSWERED = [1, 4, 13, 14];
const DATABASE_KEYS = ["db.system.name", "db.system"];
const STATUS_KEYS = ["http.response.status_code", "http.status_code"];
const CLIENT_LEFT = /^(ECONNRESET|EPIPE|ETIMEDOUT|HPE_|ERR_HTTP_REQUEST_TIMEOUT)/;

/**
 * By the agent's own rule.
 * @param {ReadableSpan} span
 * @returns {boolean}
 */
function hasFailed(span) {
  const { numbers, texts } = message.clear().span(span);
  return native.hasFailed(span.parentSpanContext !== undefined && !span.parentSpanContext.isRemote, numbers, texts);
}

/**
 * @param {ReadableSpan} span
 * @returns {number | null}
 */
function grpcCode(span) {
  const { numbers, texts } = message.clear().span(span);
  return native.grpcCode(numbers, texts);
}

/**
 * Whether a client span shows that its call, which was not plain HTTP, has had its answer.
 * @param {ReadableSpan} span
 * @returns {boolean}
 */
function isAnswered(span) {
  const [code, { status, attributes }] = [grpcCode(span), span];
  if (code !== null) return !GRPC_UNANSWERED.includes(code);
  // An SQL commenter makes a query a call.
  return status.code !== SpanStatusCode.ERROR && DATABASE_KEYS.some((key) => key in attributes);
}

/**
 * What became of a response that closed unfinished, for which the stock instrumentation reports the status 200, or whose
 * status its span may lack.
 * @param {import("./http.js").Exchange} exchange
 * @returns {Interruption | undefined}
 */
function httpFailure(exchange) {
  const { socket, response, body } = exchange;
  // A handler may change `statusCode` after the head has left.
  const status = response.headersSent ? Number(Object(response)._header?.slice(9, 12) ?? response.statusCode) : 0;
  if (status >= 500) return { error: String(status), message: "the server answered with an error", status };
  if (body?.isShort) return { error: "ERR_HTTP_CONTENT_LENGTH_MISMATCH", endedBy: "server" };
  if (body instanceof StreamResponse) {
    const { endedBy, hasBegun, grpcCode } = body;
    if (native.blamesServer(grpcCode & 0xff)) return { error: `gRPC ${grpcCode}`, message: "the server answered with an error" };
    return endedBy === "server" ? { error: String(socket.errored?.name ?? "ResponseBrokenOff"), endedBy } : endedBy && { endedBy, hasBegun };
  }
  if ((response.writableEnded && !body?.isLate && !body?.isPending) || !(response.destroyed || socket.destroyed)) return undefined;
  // Node 24 gives this error to each response that waits behind another when their connection closes.
  const isDropped = !response.socket && socket.destroyed && response.errored?.message === "aborted";
  /** @type {(NodeJS.ErrnoException | null)[]} */
  const [own, sockets] = [isDropped ? null : response.errored, socket.errored];
  // A handler may destroy the socket with the error of its own call. A reset that Node makes up has no system call.
  const isCallees = sockets && (errorOrigins.get(sockets) === "callee" || (sockets.code === "ECONNRESET" && !("syscall" in sockets)));
  const isClients = CLIENT_LEFT.test(String(sockets?.code)) && !isCallees;
  const hasLeft = !endedHere.get(socket) && (socket.readableEnded || isClients);
  if (hasLeft && (!own || mayFollowLeaving(own))) return { endedBy: "client", hasBegun: body?.hasBegun };
  const error = own ?? sockets;
  return { error: String(error?.code ?? error?.name ?? "ResponseBrokenOff"), endedBy: "server" };
}

/**
 * The stock instrumentation gives a gRPC server's span a code, unless its handler's error has none. The client then gets UNKNOWN.
 * @param {ReadableSpan} span
 * @returns {Interruption | undefined}
 */
function grpcFailure(span) {
  if (!isStockServerSpan(span)) return undefined;
  if (leftUnanswered.has(span)) return { endedBy: "client" };
  if (!erred.has(span) || grpcCode(span) !== null) return undefined;
  return { error: String(span.attributes["grpc.error_name"] ?? "Error"), message: "the handler's error has no code" };
}

/**
 * How a request was cut short, unless its span already says that it has failed. The status OK was set before that.
 * @param {ReadableSpan} span
 * @param {import("./http.js").Exchange | undefined} exchange
 * @returns {Interruption | undefined}
 */
function interruption(span, exchange) {
  const found = exchange ? httpFailure(exchange) : grpcFailure(span);
  return found && !hasFailed(span) ? found : undefined;
}

/**
 * The span as it is recorded. Exporters get it as the SDK made it.
 * @param {ReadableSpan} span
 * @param {Interruption} interruption
 * @returns {ReadableSpan}
 */
function amended(span, { error, message = "the server broke off its response", status }) {
  if (!error) return span;
  const sent = Object.fromEntries(STATUS_KEYS.filter((key) => status && key in span.attributes).map((key) => [key, status]));
  return Object.assign(Object.create(span), { attributes: { ...span.attributes, ...sent, "error.type": error }, status: { code: SpanStatusCode.ERROR, message } });
}

/**
 * A span that ended before its response, as if it ended now. It cannot have known that the request would succeed.
 * @param {ReadableSpan} span
 * @returns {ReadableSpan}
 */
function prolonged(span) {
  const nowMs = Math.max(Date.now(), Math.ceil(span.endTime[0] * 1e3 + span.endTime[1] / 1e6));
  return Object.assign(Object.create(span), { endTime: [Math.trunc(nowMs / 1e3), (nowMs % 1e3) * 1e6], status: { code: SpanStatusCode.UNSET } });
}

module.exports = { amended, grpcFailure, hasFailed, interruption, isAnswered, prolonged };
