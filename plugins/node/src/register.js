"use strict";
// Loaded before the SDK, this sets its defaults and joins the tracer provider when that is registered.

const { diag, trace } = require("@opentelemetry/api");
const { answerTrails, watchReplies } = require("./http.js");
const { INTERVAL_MS, Link, agentAddress } = require("./link.js");
const { Processor } = require("./processor.js");
const { Process } = require("./visit.js");

/** @typedef {import("@opentelemetry/api").TextMapPropagator & {_propagators?: Propagator[]}} Propagator */

/**
 * What is used of a tracer provider of SDK 2.x, which has no public way to add a processor.
 * @typedef {object} Provider
 * @property {{_spanProcessors: import("@opentelemetry/sdk-trace-base").SpanProcessor[]}} [_activeSpanProcessor]
 * @property {{attributes: Record<string, unknown>, waitForAsyncAttributes?(): Promise<void>}} _resource
 */

const STOCK_DELAY_MS = 5000;
// The time that the exporter needs to encode and send a batch, once its delay is over.
const EXPORT_MARGIN_MS = 500;
const API_GLOBALS = Symbol.for("opentelemetry.js.api.1");

/**
 * Returns a function that says whether calls are being counted, and patches the W3C propagator's class when it
 * first appears. The class, because applications also inject through instances of their own.
 * @param {(context: import("@opentelemetry/api").Context) => string | undefined} call
 * @returns {() => boolean}
 */
function countCalls(call) {
  const patched = new WeakSet();
  /** @type {Propagator | undefined} */
  let checked;
  let seesCalls = false;

  /** @type {(propagator: Propagator) => boolean} */
  const patch = (propagator) => {
    if (propagator._propagators) return propagator._propagators.map(patch).includes(true);
    /** @type {Propagator} */
    const prototype = Object.getPrototypeOf(propagator);
    if (!propagator.fields().includes("traceparent") || propagator.inject !== prototype.inject) return false;
    if (patched.has(prototype)) return true;
    patched.add(prototype);
    const stockInject = prototype.inject;
    prototype.inject = function (context, carrier, setter) {
      /** @type {string | undefined} */
      let tracestate;
      stockInject.call(this, context, carrier, {
        set(carrier, key, value) {
          if (key === "traceparent") tracestate = call(context);
          if (key !== "tracestate" || !tracestate) setter.set(carrier, key, value);
        },
      });
      if (tracestate) setter.set(carrier, "tracestate", tracestate);
    };
    return true;
  };

  return () => {
    /** @type {Propagator | undefined} */
    const propagator = Reflect.get(globalThis, API_GLOBALS)?.propagation;
    if (propagator !== checked) {
      checked = propagator;
      seesCalls = propagator !== undefined && patch(propagator);
      if (!seesCalls) diag.warn("Backtrail cannot prove traces complete unless OTEL_PROPAGATORS includes tracecontext");
    }
    return seesCalls;
  };
}

/** @param {Provider} provider */
function install({ _activeSpanProcessor: active, _resource: resource }) {
  if (!active) {
    process.emitWarning("backtrail-opentelemetry is off: it needs a tracer provider of OpenTelemetry SDK 2.x");
    return;
  }
  const setting = Number(process.env.OTEL_BSP_SCHEDULE_DELAY);
  const delayMs = Math.ceil(Math.max(setting >= 0 ? setting : STOCK_DELAY_MS, INTERVAL_MS));
  const shared = new Process(delayMs + EXPORT_MARGIN_MS);
  const link = new Link(shared, agentAddress());
  /** @type {Processor} */
  const processor = new Processor(shared, link, {
    seesCalls: countCalls((context) => processor.call(context)),
    onTrail: answerTrails(shared),
  });
  watchReplies(processor.reply.bind(processor));
  active._spanProcessors.push(processor);
  Promise.resolve(resource.waitForAsyncAttributes?.()).then(() => {
    link.service = String(resource.attributes["service.name"]);
  }, diag.warn);
  link.start();
}

if (Reflect.get(globalThis, API_GLOBALS)?.trace) {
  process.emitWarning("backtrail-opentelemetry is off: load it before the OpenTelemetry SDK");
} else {
  process.env.OTEL_TRACES_SAMPLER ||= "always_on";
  process.env.OTEL_BSP_SCHEDULE_DELAY ||= String(INTERVAL_MS);
  const stockRegister = trace.setGlobalTracerProvider.bind(trace);
  trace.setGlobalTracerProvider = (provider) => {
    const registered = stockRegister(provider);
    if (registered) install(/** @type {Provider} */ (/** @type {unknown} */ (provider)));
    return registered;
  };
}
