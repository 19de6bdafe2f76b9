"use strict";
// Spans as OTLP/JSON text.

const { linksOf } = require("./links.js");

/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */
/** @typedef {import("@opentelemetry/api").SpanContext} SpanContext */

const ATTRIBUTE = "backtrail.visit";
const KNOWS_IF_REMOTE = 0x100;
const IS_REMOTE = 0x200;
const STATUS_ERROR = 2;
// The agent refuses a whole span for a value that is nested much deeper, or for being over 16 MiB.
const MAX_DEPTH = 24;
const MAX_SPAN_BYTES = 15 << 20;
const MAX_BARE_TEXT_LEN = 2048;

/**
 * A `ResourceSpans` with one scope and no spans. Attributes that are still being detected are left out.
 * @param {ReadableSpan["resource"]} resource
 * @param {ReadableSpan["instrumentationScope"]} scope
 * @returns {string}
 */
function source(resource, { name, version, schemaUrl }) {
  const known = resource.getRawAttributes().filter(([, value]) => value != null && !(value instanceof Promise));
  // The first value of a key is the one that counts.
  const [own] = attributes(Object.fromEntries(known.toReversed()));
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
 * The span, left open at the end of its attributes for `stamped` to close. The SDK checks little of what it is given,
 * so an attribute, event or link that cannot be written is left out, and counted in the span as dropped.
 * @param {ReadableSpan} span
 * @param {{error?: string, message?: string, isCancelled?: boolean}} [interruption] How its request ended, if the span does not say.
 * @param {number} [maxLength] Of any one text. Events and links are then dropped.
 * @returns {string}
 */
function unstamped(span, interruption = {}, maxLength = Infinity) {
  const [{ parentSpanContext: parent }, { error, isCancelled }, isWhole] = [span, interruption, maxLength === Infinity];
  const status = error ? { code: STATUS_ERROR, message: interruption.message ?? "the server broke off its response" } : span.status;
  const added = error ? { "error.type": error } : isCancelled && { "backtrail.cancelled": true };
  const [own, lostAttributes] = attributes(added ? { ...span.attributes, ...added } : span.attributes, maxLength);
  const [events, lostEvents] = isWhole ? each(span.events, event) : ["", span.events.length];
  const [allLinks, droppedLinks] = linksOf(span);
  const [links, lostLinks] = isWhole ? each(allLinks, link) : ["", allLinks.length];
  let json =
    `{${ids(span.spanContext())},"parentSpanId":${text(parent?.spanId)},"name":${text(span.name, maxLength)},` +
    `"kind":${oneOf(span.kind, 5, -1) + 1},"startTimeUnixNano":"${nanoseconds(span.startTime)}",` +
    `"endTimeUnixNano":"${nanoseconds(span.endTime)}","flags":${flags(span.spanContext(), parent)},` +
    `"status":{"code":${oneOf(status.code, 3, 0)},"message":${text(status.message, maxLength)}},`;
  if (events) json += `"events":[${events}],`;
  if (links) json += `"links":[${links}],`;
  const dropped = [span.droppedAttributesCount + lostAttributes, span.droppedEventsCount + lostEvents, droppedLinks + lostLinks];
  if (dropped.some(Boolean)) {
    json += `"droppedAttributesCount":${dropped[0]},"droppedEventsCount":${dropped[1]},"droppedLinksCount":${dropped[2]},`;
  }
  json += `"attributes":[${own}${own && ","}`;
  const isTooLarge = isWhole && 3 * json.length > MAX_SPAN_BYTES && Buffer.byteLength(json) > MAX_SPAN_BYTES;
  return isTooLarge ? unstamped(span, interruption, MAX_BARE_TEXT_LEN) : json;
}

/** @type {(event: ReadableSpan["events"][number]) => string} */
const event = (event) => `{"timeUnixNano":"${nanoseconds(event.time)}","name":${text(event.name)},${ownAttributes(event)}}`;

/** @type {(link: ReadableSpan["links"][number]) => string} */
const link = (link) => {
  if (!/^[0-9a-f]{32}-[0-9a-f]{16}$/i.test(`${link.context.traceId}-${link.context.spanId}`)) throw new Error("malformed IDs");
  return `{${ids(link.context)},"flags":${flags(link.context, link.context)},${ownAttributes(link)}}`;
};

/** @type {(choice: number, count: number, otherwise: number) => number} */
const oneOf = (choice, count, otherwise) => (Number.isInteger(choice) && choice >= 0 && choice < count ? choice : otherwise);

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
 * @returns {string} Zero, which is OTLP's word for a time that is not known, if it is out of range.
 */
function nanoseconds([seconds, nanos]) {
  if (!(seconds >= 0 && seconds < 18e9 && nanos >= 0 && nanos < 1e9)) return "0";
  return `${Math.trunc(seconds)}${String(Math.trunc(nanos)).padStart(9, "0")}`;
}

/** @type {(context: SpanContext) => string} */
const ids = ({ traceId, spanId, traceState }) =>
  `"traceId":${text(traceId)},"spanId":${text(spanId)},"traceState":${text(traceState?.serialize?.())}`;

/** @type {(own: SpanContext, other: SpanContext | undefined) => number} */
const flags = (own, other) => (own.traceFlags & 0xff) | KNOWS_IF_REMOTE | (other?.isRemote ? IS_REMOTE : 0);

/** @type {(item: {attributes?: Record<string, unknown>, droppedAttributesCount?: number}) => string} */
const ownAttributes = (item) => {
  const [own, lost] = attributes(item.attributes ?? {});
  return `"attributes":[${own}],"droppedAttributesCount":${((item.droppedAttributesCount ?? 0) >>> 0) + lost}`;
};

/** @type {(value: unknown, maxLength?: number) => string} */
const text = (value, maxLength) => (value ? JSON.stringify(String(value).slice(0, maxLength)) : '""');

/**
 * @param {object} pairs
 * @param {number} [maxLength] Of one pair's text.
 * @returns {[string, number]}
 */
function attributes(pairs, maxLength = Infinity) {
  const kept = Object.entries(pairs).filter(([key]) => key !== ATTRIBUTE);
  return each(kept, ([key, item]) => {
    const json = pair(key, item, 0);
    if (json.length > maxLength) throw new Error("too long");
    return json;
  });
}

/**
 * @template Item
 * @param {Item[]} items
 * @param {(item: Item) => string} write
 * @returns {[string, number]} The items that can be written, and how many cannot.
 */
function each(items, write) {
  let [json, lost] = ["", 0];
  for (const item of items) {
    try {
      json += `${json && ","}${write(item)}`;
    } catch {
      lost++;
    }
  }
  return [json, lost];
}

/** @type {(key: string, item: unknown, depth: number) => string} */
const pair = (key, item, depth) => `{"key":${JSON.stringify(key)},"value":${value(item, depth)}}`;

/**
 * @param {unknown} item
 * @param {number} depth
 * @returns {string}
 */
function value(item, depth) {
  if (typeof item === "string") return `{"stringValue":${JSON.stringify(item)}}`;
  // In quotes, so that it may be infinite or not a number.
  if (typeof item === "number") return Number.isInteger(item) ? `{"intValue":${item}}` : `{"doubleValue":"${item}"}`;
  if (typeof item === "boolean") return `{"boolValue":${item}}`;
  if (item instanceof Uint8Array) return `{"bytesValue":"${Buffer.from(item).toString("base64")}"}`;
  if (!item || typeof item !== "object") return "{}";
  if (depth === MAX_DEPTH) throw new Error("nested too deeply");
  if (Array.isArray(item)) return `{"arrayValue":{"values":[${Array.from(item, (inner) => value(inner, depth + 1))}]}}`;
  return `{"kvlistValue":{"values":[${Object.entries(item).map(([key, inner]) => pair(key, inner, depth + 1))}]}}`;
}

module.exports = { ATTRIBUTE, nanoseconds, note, source, stamped, unstamped, withSpans };
