"use strict";
// Spans as OTLP/JSON text.

/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */
/** @typedef {import("@opentelemetry/api").SpanContext} SpanContext */

const ATTRIBUTE = "backtrail.visit";
const KNOWS_IF_REMOTE = 0x100;
const IS_REMOTE = 0x200;

/**
 * A `ResourceSpans` with one scope and no spans. Attributes that are still being detected are left out.
 * @param {ReadableSpan["resource"]} resource
 * @param {ReadableSpan["instrumentationScope"]} scope
 * @returns {string}
 */
function source(resource, { name, version, schemaUrl }) {
  const known = resource.getRawAttributes().filter(([, value]) => value != null && !(value instanceof Promise));
  // The first value of a key is the one that counts.
  const own = attributes(Object.fromEntries(known.toReversed()));
  return (
    `{"resource":{"attributes":[${own}]},"schemaUrl":${text(resource.schemaUrl)},` +
    `"scopeSpans":[{"scope":{"name":${text(name)},"version":${text(version)}},"schemaUrl":${text(schemaUrl)}}]}`
  );
}

/**
 * @param {string} source
 * @param {string[]} spans
 * @returns {string}
 */
function withSpans(source, spans) {
  return `${source.slice(0, -"}]}".length)},"spans":[${spans.join(",")}]}]}`;
}

/**
 * The span, left open at the end of its attributes for `stamped` to close.
 * @param {ReadableSpan} span
 * @returns {string}
 */
function unstamped(span) {
  const { parentSpanContext: parent, status } = span;
  const own = attributes(span.attributes);
  let json =
    `{${ids(span.spanContext())},"parentSpanId":${text(parent?.spanId)},"name":${text(span.name)},` +
    `"kind":${span.kind + 1},"startTimeUnixNano":"${nanoseconds(span.startTime)}",` +
    `"endTimeUnixNano":"${nanoseconds(span.endTime)}","flags":${flags(span.spanContext(), parent)},` +
    `"status":{"code":${status.code},"message":${text(status.message)}},`;
  if (span.events.length > 0) {
    const events = span.events.map(
      (event) => `{"timeUnixNano":"${nanoseconds(event.time)}","name":${text(event.name)},${ownAttributes(event)}}`,
    );
    json += `"events":[${events.join(",")}],`;
  }
  if (span.links.length > 0) {
    const links = span.links.map(
      (link) => `{${ids(link.context)},"flags":${flags(link.context, link.context)},${ownAttributes(link)}}`,
    );
    json += `"links":[${links.join(",")}],`;
  }
  if (span.droppedAttributesCount || span.droppedEventsCount || span.droppedLinksCount) {
    json +=
      `"droppedAttributesCount":${span.droppedAttributesCount},"droppedEventsCount":${span.droppedEventsCount},` +
      `"droppedLinksCount":${span.droppedLinksCount},`;
  }
  return `${json}"attributes":[${own}${own && ","}`;
}

/**
 * As `unstamped`, for a span that only carries its stamp.
 * @param {string} traceId
 * @returns {string}
 */
function note(traceId) {
  return `{"traceId":"${traceId}","spanId":"ffffffffffffffff","attributes":[`;
}

/**
 * @param {string} unstamped
 * @param {string} stamp
 * @returns {string}
 */
function stamped(unstamped, stamp) {
  return `${unstamped}{"key":"${ATTRIBUTE}","value":{"stringValue":${JSON.stringify(stamp)}}}]}`;
}

/**
 * @param {import("@opentelemetry/api").HrTime} time
 * @returns {string}
 */
function nanoseconds([seconds, nanos]) {
  return `${Math.trunc(seconds)}${String(Math.trunc(nanos)).padStart(9, "0")}`;
}

/** @type {(context: SpanContext) => string} */
const ids = ({ traceId, spanId, traceState }) =>
  `"traceId":${text(traceId)},"spanId":${text(spanId)},"traceState":${text(traceState?.serialize())}`;

/** @type {(own: SpanContext, other: SpanContext | undefined) => number} */
const flags = (own, other) => (own.traceFlags & 0xff) | KNOWS_IF_REMOTE | (other?.isRemote ? IS_REMOTE : 0);

/** @type {(item: {attributes?: Record<string, unknown>, droppedAttributesCount?: number}) => string} */
const ownAttributes = (item) =>
  `"attributes":[${attributes(item.attributes ?? {})}],"droppedAttributesCount":${item.droppedAttributesCount ?? 0}`;

/** @type {(value: unknown) => string} */
const text = (value) => (value ? JSON.stringify(String(value)) : '""');

/**
 * @param {object} pairs
 * @returns {string}
 */
function attributes(pairs) {
  let json = "";
  for (const [key, item] of Object.entries(pairs)) {
    if (key !== ATTRIBUTE) json += `${json && ","}{"key":${JSON.stringify(key)},"value":${value(item)}}`;
  }
  return json;
}

/**
 * @param {unknown} item
 * @returns {string}
 */
function value(item) {
  if (typeof item === "string") return `{"stringValue":${JSON.stringify(item)}}`;
  // In quotes, so that it may be infinite or not a number.
  if (typeof item === "number") return Number.isInteger(item) ? `{"intValue":${item}}` : `{"doubleValue":"${item}"}`;
  if (typeof item === "boolean") return `{"boolValue":${item}}`;
  if (item instanceof Uint8Array) return `{"bytesValue":"${Buffer.from(item).toString("base64")}"}`;
  if (Array.isArray(item)) return `{"arrayValue":{"values":[${Array.from(item, value).join(",")}]}}`;
  return item && typeof item === "object" ? `{"kvlistValue":{"values":[${attributes(item)}]}}` : "{}";
}

module.exports = { ATTRIBUTE, nanoseconds, note, source, stamped, unstamped, withSpans };
