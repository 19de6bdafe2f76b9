"use strict";
// An SDK that has no exporter for traces registers no tracer provider, though the plug-in needs no exporter.

const channels = require("node:diagnostics_channel");
const { API_GLOBALS } = require("./globals.js");
const { onLoad } = require("./modules.js");

const SDK_FILE = /\/@opentelemetry\/sdk-node\/(build\/src|dist)\/sdk\.c?js$/;
// An SDK registers its propagator and its provider at about the same time.
const PROVIDER_WAIT_MS = 1000;
const IDLE_PROCESSOR = { onStart() {}, onEnd() {}, async forceFlush() {}, async shutdown() {} };

/** @type {import("./tracers.js").Provider | undefined} The provider that the SDK has registered only for the plug-in. */
let standIn;

/**
 * Lets any copy of the API register a provider in the stand-in's place. To register, the API assigns its global object and
 * then looks for an earlier provider.
 */
function yieldGlobalPlace() {
  let isRegistering = false;
  const globals = new Proxy(Reflect.get(globalThis, API_GLOBALS), {
    get(stock, name) {
      if (isRegistering && standIn && name === "trace") delete stock.trace;
      isRegistering = false;
      return stock[name];
    },
  });
  const set = () => void (isRegistering = true);
  Reflect.defineProperty(globalThis, API_GLOBALS, { get: () => globals, set });
}

/**
 * Sends the spans of the stand-in's tracers to the application's own provider, as the API's proxies would have.
 * @param {import("./tracers.js").Provider} successor
 */
function retireStandIn(successor) {
  if (!standIn || standIn === successor) return;
  for (const tracer of standIn._tracers.values()) {
    const { name, version, schemaUrl } = Object(tracer.instrumentationScope);
    const next = successor.getTracer(name, version, { schemaUrl });
    tracer.startSpan = (...given) => next.startSpan(...given);
  }
  standIn.getTracer = (...names) => successor.getTracer(...names);
  standIn = undefined;
}

/** Gives such a `NodeSDK` a span processor that does nothing. */
function keepProviders() {
  onLoad(SDK_FILE, ({ NodeSDK: { prototype } = class {} }) => {
    const stockStart = prototype.start;
    prototype.start = function () {
      const { spanProcessors, spanProcessor, traceExporter } = this._configuration ?? {};
      const isOff = !spanProcessor && !traceExporter && process.env.OTEL_TRACES_EXPORTER?.trim() === "none";
      const isNeeded = (spanProcessors ? spanProcessors.length === 0 : isOff) && !Reflect.get(globalThis, API_GLOBALS)?.trace;
      if (isNeeded) this._configuration = { ...this._configuration, spanProcessors: [IDLE_PROCESSOR] };
      const result = stockStart.apply(this, arguments);
      if (isNeeded && (standIn = this._tracerProvider)) yieldGlobalPlace();
      return result;
    };
  });
}

/** @param {() => void} callback Called once, when an SDK that has just registered its propagator should have a provider. */
function onceProviderIsDue(callback) {
  const due = () => {
    clearTimeout(timer);
    channels.unsubscribe("http.server.request.start", onRequest);
    callback();
  };
  // A subscriber that leaves during a message makes the channel pass over the next one.
  const onRequest = () => queueMicrotask(due);
  const timer = setTimeout(due, PROVIDER_WAIT_MS).unref();
  channels.subscribe("http.server.request.start", onRequest);
}

module.exports = { IDLE_PROCESSOR, keepProviders, onceProviderIsDue, retireStandIn };
