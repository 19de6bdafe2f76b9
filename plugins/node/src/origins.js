"use strict";
// The native module's numbers for pairs of a resource and a scope.

const { message } = require("./message.js");
const native = require("./native.js");

/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */

// A ring names far fewer. Further origins get the first, which is the process's own.
const MAX_ORIGINS = 4096;
/** @type {WeakMap<object, {resource: object, isPending: boolean | undefined, number: number}>} By scope. */
const latest = new WeakMap();
/** @type {Map<string, number>} */
const byContent = new Map();

/**
 * Attributes that are still being detected are left out. It overwrites the shared message.
 * @param {ReadableSpan["resource"]} resource
 * @param {ReadableSpan["instrumentationScope"]} scope
 * @returns {number}
 */
function originOf(resource, scope) {
  const known = latest.get(scope);
  const isPending = resource.asyncAttributesPending;
  if (known?.resource === resource && known.isPending === isPending) return known.number;
  const settled = resource.getRawAttributes().filter(([, value]) => value != null && !(value instanceof Promise));
  const content = JSON.stringify([settled, resource.schemaUrl, scope], (_, value) => (typeof value === "bigint" ? null : value));
  if (!byContent.has(content) && byContent.size < MAX_ORIGINS) {
    // The first value of a key is the one that counts.
    message.clear().attributes(Object.fromEntries(settled.toReversed())).text(resource.schemaUrl);
    message.text(scope.name).text(scope.version).text(scope.schemaUrl);
    byContent.set(content, native.addOrigin(message.numbers, message.texts));
  }
  const number = byContent.get(content) ?? 0;
  latest.set(scope, { resource, isPending, number });
  return number;
}

exports.originOf = originOf;
