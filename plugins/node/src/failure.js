"use strict";
// A copy of the agent's rule for "failed", which docs/triggers.md gives and docs/failure-vectors.json tests.
// The agent fires the trigger. This copy decides which spans get the room that is kept for failures.

const { SpanKind, SpanStatusCode } = require("@opentelemetry/api");

/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */
/** @typedef {import("@opentelemetry/api").Attributes} Attributes */

const HTTP_STATUS_KEYS = ["http.response.status_code", "http.status_code"];
const RPC_STATUS_KEYS = ["rpc.grpc.status_code", "rpc.status_code", "rpc.response.status_code", "rpc.connect_rpc.error_code", "grpc.status_code"];
/** Every attribute that can show a failure. */
const STATUS_KEYS = [...HTTP_STATUS_KEYS, ...RPC_STATUS_KEYS, "otel.status_code", "error", "error.type", "outcome"];
const GRPC_NAMES = `OK CANCELLED UNKNOWN INVALIDARGUMENT DEADLINEEXCEEDED NOTFOUND ALREADYEXISTS PERMISSIONDENIED RESOURCEEXHAUSTED
  FAILEDPRECONDITION ABORTED OUTOFRANGE UNIMPLEMENTED INTERNAL UNAVAILABLE DATALOSS UNAUTHENTICATED`.split(/\s+/);
const GRPC_CODES = new Map([["CANCELED", 1]]);
GRPC_NAMES.forEach((name, code) => GRPC_CODES.set(name, code).set(String(code), code));
const GRPC_SERVER_FAULTS = [2, 4, 12, 13, 14, 15];
const SPRING_OUTCOMES = ["INFORMATIONAL", "SUCCESS", "REDIRECTION", "CLIENT_ERROR", "SERVER_ERROR"];

/** @type {(grpcCode: number) => boolean} */
const blamesServer = (grpcCode) => GRPC_SERVER_FAULTS.includes(grpcCode);

/**
 * @param {ReadableSpan} span
 * @returns {boolean}
 */
function hasFailed({ status, attributes, kind, parentSpanContext: parent, events }) {
  /** @type {(key: string) => string} */
  const word = (key) => String(attributes[key] ?? "").toLowerCase();
  const [http, grpc] = [httpCode(attributes), grpcCodes(attributes)];
  if (status.code === SpanStatusCode.ERROR || word("otel.status_code") === "error" || http >= 500 || grpc.some(blamesServer)) return true;
  if (status.code === SpanStatusCode.OK) return false;
  const blamesCaller = http >= 400 || grpc.some(Boolean);
  if (word("error") === "true" || (!["", "none"].includes(word("error.type")) && !blamesCaller)) return true;
  const isRequest = kind === SpanKind.SERVER || kind === SpanKind.CONSUMER || !parent || parent.isRemote === true;
  return isRequest && !http && !grpc.length && events.some((event) => event.name === "exception");
}

/**
 * From numbers, or from names in gRPC's, Connect's or Go's spelling.
 * @param {Attributes} attributes
 * @returns {number[]}
 */
function grpcCodes(attributes) {
  const present = RPC_STATUS_KEYS.filter((key) => key in attributes);
  return present.flatMap((key) => GRPC_CODES.get(String(attributes[key]).replaceAll("_", "").toUpperCase()) ?? []);
}

/**
 * @param {Attributes} attributes
 * @returns {number} The worst one, or 0.
 */
function httpCode(attributes) {
  const codes = HTTP_STATUS_KEYS.map((key) => Number(/^[1-5]\d\d(?= |$)/.exec(String(attributes[key]))?.[0] ?? 0));
  return Math.max(...codes) || 100 * (SPRING_OUTCOMES.indexOf(String(attributes.outcome)) + 1);
}

module.exports = { STATUS_KEYS, blamesServer, grpcCodes, hasFailed };
