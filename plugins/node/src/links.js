"use strict";
// Keeps the links that the SDK's limit would drop, for the agent alone. A batch's links show that its messages arrived.

/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */
/** @typedef {import("@opentelemetry/sdk-trace-base").SpanLimits} SpanLimits */
/** @typedef {ReadableSpan & {_spanLimits?: SpanLimits, _droppedLinksCount?: number}} StockSpan */

// With their trails, this many fit in a span that the agent takes.
const MOST_KEPT = 32_768;
/** @type {WeakMap<SpanLimits, number>} The application's limit on links, by the limits that replace it. */
const ownLimits = new WeakMap();
/** @type {WeakMap<object, ReadableSpan["links"]>} By the span's own list. */
const kept = new WeakMap();

/** @param {{_spanLimits?: SpanLimits}} tracer */
function raiseLimit(tracer) {
  const limit = tracer._spanLimits?.linkCountLimit;
  if (limit === undefined || limit >= MOST_KEPT) return;
  tracer._spanLimits = { ...tracer._spanLimits, linkCountLimit: MOST_KEPT };
  ownLimits.set(tracer._spanLimits, limit);
}

/**
 * Applies the application's limit, as the SDK would have: the last links stay. Call it before any exporter has the span.
 * @param {StockSpan} span
 */
function applyLimit(span) {
  const excess = span.links.length - ((span._spanLimits && ownLimits.get(span._spanLimits)) ?? Infinity);
  if (excess <= 0) return;
  kept.set(span.links, span.links.splice(0, excess));
  span._droppedLinksCount = span.droppedLinksCount + excess;
}

/**
 * @param {ReadableSpan} span
 * @returns {ReadableSpan["links"]} With those that the limit has taken off.
 */
function linksOf(span) {
  const more = span.droppedLinksCount > 0 && kept.get(span.links);
  return more ? [...more, ...span.links] : span.links;
}

module.exports = { applyLimit, linksOf, raiseLimit };
