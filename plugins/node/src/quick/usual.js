"use strict";
// When a quick hook may stand in for the stock one. test/quick.test.js compares the two.

/** @typedef {{instrumentationVersion: string, getConfig(): object, tracer: import("@opentelemetry/api").Tracer}} Instrumentation */

// No parser of URLs changes such a path and query.
const PLAIN_TARGET = /^(?:\/[\w~-][\w.:~-]*)*\/?(?:\?[\w.-]+=[\w.-]*(?:&[\w.-]+=[\w.-]*)*)?$/;
// Part of the name of each parameter that the stock hooks redact.
const SECRET = /[?&](?:sig|Signature|AWSAccessKeyId|X-Goog-|X-Amz-)/;
const METHODS = new Set(["GET", "HEAD", "POST", "PUT", "DELETE", "OPTIONS", "PATCH"]);

/**
 * Whether nothing reads a metric.
 * @param {object | undefined} instrument
 * @returns {boolean}
 */
function isNoop(instrument) {
  return instrument?.constructor.name.startsWith("Noop") ?? false;
}

/**
 * Whether the stock hooks would record this method and target as they are.
 * @param {unknown} method
 * @param {unknown} target
 * @returns {target is string}
 */
function isPlain(method, target) {
  return typeof target === "string" && METHODS.has(/** @type {string} */ (method)) && target[0] === "/" && PLAIN_TARGET.test(target) && !SECRET.test(target);
}

/**
 * Returns a test of whether an instrumentation has no settings, no metric reader, and a version that has been compared.
 * @param {RegExp} versions
 * @returns {(instrumentation: Instrumentation, histogram: object) => boolean}
 */
function defaultsTest(versions) {
  /** @type {{config?: object, histogram?: object, hasDefaults: boolean}} */
  let last = { hasDefaults: false };
  return (instrumentation, histogram) => {
    const config = instrumentation.getConfig();
    if (config !== last.config || histogram !== last.histogram) {
      const isUnset = Object.entries(config).every(([key, value]) => (key === "enabled" ? value : !value));
      last = { config, histogram, hasDefaults: isUnset && isNoop(histogram) && versions.test(instrumentation.instrumentationVersion) };
    }
    return last.hasDefaults;
  };
}

module.exports = { defaultsTest, isNoop, isPlain };
