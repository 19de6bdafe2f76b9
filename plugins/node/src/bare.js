"use strict";
// The span that stands for a request of a `node:http2` server from its arrival, until a framework's own takes its place.

const { ROOT_CONTEXT, SpanKind, SpanStatusCode, TraceFlags, propagation, trace } = require("@opentelemetry/api");
const native = require("./native.js");

/** @typedef {import("./http.js").Exchange} Exchange */
/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */

const SCOPE = { name: "backtrail" };

/**
 * No tracer makes it, since a processor that had seen it start would wait for its end.
 * @param {Exchange} exchange
 * @param {ReadableSpan["resource"]} resource
 * @returns {[Partial<ReadableSpan>, import("@opentelemetry/api").Context]} Its fields, and the context in which it starts.
 */
function bareSpan({ request }, resource) {
  const context = propagation.extract(ROOT_CONTEXT, request.headers);
  const [parent, nowMs] = [trace.getSpanContext(context), Date.now()];
  const own = { traceId: parent?.traceId ?? native.newTraceId(), spanId: native.newSpanIds(1), traceFlags: TraceFlags.SAMPLED, traceState: parent?.traceState };
  const known = { "http.request.method": request.method, "url.path": request.url?.split("?")[0], "user_agent.original": request.headers["user-agent"] };
  const attributes = Object.fromEntries(Object.entries(known).filter(([, value]) => value !== undefined));
  const named = { name: "HTTP", kind: SpanKind.SERVER, attributes, resource, instrumentationScope: SCOPE, ended: false };
  return [{ ...named, parentSpanContext: parent, spanContext: () => own, startTime: [Math.trunc(nowMs / 1e3), (nowMs % 1e3) * 1e6] }, context];
}

/**
 * @param {ReadableSpan} span That span, with its end's time.
 * @param {Exchange["response"]} response
 * @returns {ReadableSpan}
 */
function withStatus(span, { headersSent, statusCode }) {
  if (!headersSent) return span;
  const status = { code: statusCode >= 500 ? SpanStatusCode.ERROR : SpanStatusCode.UNSET };
  return Object.assign(span, { attributes: { ...span.attributes, "http.response.status_code": statusCode }, status });
}

/** @type {(span: ReadableSpan, other: ReadableSpan | undefined) => boolean} Whether both continue one remote span. */
const isSibling = ({ parentSpanContext: own }, other) =>
  own?.isRemote === true && own.traceId === other?.parentSpanContext?.traceId && own.spanId === other.parentSpanContext.spanId;

module.exports = { bareSpan, isSibling, withStatus };
