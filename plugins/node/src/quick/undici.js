"use strict";
// Quicker hooks inside the stock instrumentation of undici and `fetch`. It still gets each unusual request, and each response.

const { SpanKind, context, propagation, trace } = require("@opentelemetry/api");
const { onLoad } = require("../modules.js");
const { considered } = require("../untraced.js");
const { defaultsTest, isPlain } = require("./usual.js");

/** @typedef {{origin: unknown, method: string, path: string, headers: unknown[], addHeader(name: string, value: string): unknown}} Request */
/** @typedef {import("./usual.js").Instrumentation & {_httpClientDurationHistogram: object, _recordFromReq: WeakMap<Request, object>}} Instrumentation */

const FILE = /\/@opentelemetry\/instrumentation-undici\/(build\/src|dist)\/undici\.c?js$/;
const VERSIONS = /^0\.3[3457]\./;
const MAX_ORIGINS = 256;
/** @type {Map<unknown, {scheme: string, host: string, port: number}>} */
const origins = new Map();

/** @param {unknown} origin */
function partsOf(origin) {
  if (!origins.has(origin) && typeof origin === "string" && URL.canParse(origin)) {
    const url = new URL(origin);
    const scheme = url.protocol.slice(0, -1);
    if (url.origin !== origin || !scheme.startsWith("http")) return undefined;
    if (origins.size === MAX_ORIGINS) origins.clear();
    origins.set(origin, { scheme, host: url.hostname, port: Number(url.port || (scheme === "https" ? 443 : 80)) });
  }
  return origins.get(origin);
}

/**
 * @param {Request} request
 * @param {string} version Of the instrumentation.
 * @returns {import("@opentelemetry/api").Attributes | undefined} Nothing for an unusual request.
 */
function attributesOf({ origin, method, path: target, headers, addHeader }, version) {
  const parts = partsOf(origin);
  if (!parts || !isPlain(method, target) || !Array.isArray(headers) || !addHeader) return undefined;
  const mark = target.includes("?") ? target.indexOf("?") : target.length;
  /** @type {import("@opentelemetry/api").Attributes} */
  const attributes = {
    "http.request.method": method,
    "http.request.method_original": method,
    "url.full": origin + target,
    "url.path": target.slice(0, mark),
    "url.scheme": parts.scheme,
    "server.address": parts.host,
    "server.port": parts.port,
  };
  if (version < "0.37") attributes["url.query"] = target.slice(mark);
  else if (mark < target.length) attributes["url.query"] = target.slice(mark + 1);
  const place = headers.findLastIndex((name, place) => place % 2 === 0 && String(name).toLowerCase() === "user-agent");
  const userAgent = place < 0 ? "" : headers[place + 1];
  if (typeof userAgent !== "string") return undefined;
  if (userAgent) attributes["user_agent.original"] = userAgent;
  return attributes;
}

function quickenUndici() {
  onLoad(FILE, ({ UndiciInstrumentation: { prototype } = class {} }) => {
    const [{ onRequestCreated: stockStart, recordRequestDuration: stockMeasure }, hasDefaults] = [prototype, defaultsTest(VERSIONS)];
    /** @type {(this: Instrumentation, message: {request: Request}) => void} */
    prototype.onRequestCreated = function ({ request }) {
      const attributes = hasDefaults(this, this._httpClientDurationHistogram) && attributesOf(request, this.instrumentationVersion);
      if (!attributes) {
        considered.add(request);
        return stockStart.apply(this, arguments);
      }
      const callers = context.active();
      const span = this.tracer.startSpan(request.method, { kind: SpanKind.CLIENT, attributes }, callers);
      /** @type {Record<string, string>} */
      const added = {};
      propagation.inject(trace.setSpan(callers, span), added);
      for (const name in added) request.addHeader(name, added[name]);
      this._recordFromReq.set(request, { span, attributes });
    };
    /** @type {(this: Instrumentation, attributes: object, start: unknown) => void} Only a request that the stock hook began has a start. */
    prototype.recordRequestDuration = function (_, start) {
      if (start !== undefined || !VERSIONS.test(this.instrumentationVersion)) stockMeasure.apply(this, arguments);
    };
  });
}

exports.quickenUndici = quickenUndici;
