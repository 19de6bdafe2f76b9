"use strict";
// An SDK that has no exporter for traces registers no tracer provider, though the plug-in needs no exporter.

const channels = require("node:diagnostics_channel");
const { onLoad } = require("./modules.js");

const SDK_FILE = /\/@opentelemetry\/sdk-node\/(build\/src|dist)\/sdk\.c?js$/;
// An SDK registers its propagator and its provider at about the same time.
const PROVIDER_WAIT_MS = 1000;
const IDLE_PROCESSOR = { onStart() {}, onEnd() {}, async forceFlush() {}, async shutdown() {} };

/** Gives such a `NodeSDK` a span processor that does nothing. */
function keepProviders() {
  onLoad(SDK_FILE, ({ NodeSDK: { prototype } = class {} }) => {
    const stockStart = prototype.start;
    prototype.start = function () {
      const { spanProcessors, spanProcessor, traceExporter } = this._configuration ?? {};
      const isOff = !spanProcessor && !traceExporter && process.env.OTEL_TRACES_EXPORTER?.trim() === "none";
      if (spanProcessors ? spanProcessors.length === 0 : isOff) this._configuration = { ...this._configuration, spanProcessors: [IDLE_PROCESSOR] };
      return stockStart.apply(this, arguments);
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

module.exports = { IDLE_PROCESSOR, keepProviders, onceProviderIsDue };
