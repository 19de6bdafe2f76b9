"use strict";
// Loaded before the SDK, this sets its defaults and joins the tracer provider when that is registered.

const { SamplingDecision, diag, propagation, trace } = require("@opentelemetry/api");
const { addressOf, agentAddress } = require("./agent.js");
const { answerTrail, watchReplies, watchRequests } = require("./http.js");
const { Link } = require("./link.js");
const otlp = require("./otlp.js");
const { Processor, W3C_PARENT } = require("./processor.js");
const { Streams } = require("./streams.js");
const { SPAN_ID_MARK } = require("./trail.js");

/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */
/** @typedef {import("@opentelemetry/sdk-trace-base").Sampler} Sampler */
/** @typedef {import("@opentelemetry/sdk-trace-base").IdGenerator} IdGenerator */
/** @typedef {import("@opentelemetry/api").TextMapPropagator & {_propagators?: Propagator[]}} Propagator */

/**
 * The private fields in which an OTLP exporter keeps its endpoint.
 * @typedef {{_transport?: Transport, _parameters?: {url?: string, address?: string}}} Transport
 * @typedef {import("@opentelemetry/sdk-trace-base").SpanProcessor & {_exporter?: {_delegate?: Transport}}} Exporting
 */

/**
 * What is used of a tracer provider of SDK 2.x, which has no public way to add a processor or change its sampler.
 * @typedef {object} Provider
 * @property {{_spanProcessors: Exporting[]}} [_activeSpanProcessor]
 * @property {ReadableSpan["resource"]} _resource
 * @property {(name: string) => {_sampler: Sampler, _idGenerator: IdGenerator}} getTracer
 */

const API_GLOBALS = Symbol.for("opentelemetry.js.api.1");

/**
 * Returns a function that says whether calls are being counted, and patches the W3C propagator's class when it
 * first appears. The class, because applications also use instances of their own.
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
    const { inject: stockInject, extract: stockExtract } = prototype;
    prototype.extract = function (context, carrier, getter) {
      const extracted = stockExtract.call(this, context, carrier, getter);
      const parent = trace.getSpanContext(extracted);
      return parent?.traceState ? extracted.setValue(W3C_PARENT, parent) : extracted;
    };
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

/**
 * Records every span. The application's sampler still decides which ones its exporters get.
 * @param {Sampler} sampler The one that all the provider's tracers share.
 */
function recordAll(sampler) {
  const stockDecide = sampler.shouldSample.bind(sampler);
  sampler.shouldSample = (...question) => {
    const result = stockDecide(...question);
    return { ...result, decision: Math.max(result.decision, SamplingDecision.RECORD) };
  };
}

/** @param {IdGenerator} generator The one that the provider's tracers share. */
function markSpanIds(generator) {
  const stockGenerate = generator.generateSpanId.bind(generator);
  generator.generateSpanId = () => SPAN_ID_MARK + stockGenerate().slice(SPAN_ID_MARK.length);
}

/**
 * Saves the SDK from exporting to the agent the spans that the plug-in has delivered there.
 * @param {Exporting} exporting
 * @param {string} address
 * @param {(span: ReadableSpan) => boolean} isDelivered
 */
function skipCopies(exporting, address, isDelivered) {
  let transport = exporting._exporter?._delegate;
  while (transport?._transport) transport = transport._transport;
  const endpoint = transport?._parameters?.url ?? transport?._parameters?.address ?? "";
  if (addressOf(endpoint) !== address || Object.hasOwn(exporting, "onEnd")) return;
  const stockEnd = exporting.onEnd.bind(exporting);
  exporting.onEnd = (span) => (isDelivered(span) ? undefined : stockEnd(span));
}

/**
 * @param {Provider} provider
 * @returns {Processor | undefined}
 */
function install(provider) {
  const { _activeSpanProcessor: active, _resource: resource } = provider;
  if (!active) {
    process.emitWarning("backtrail-opentelemetry is off: it needs a tracer provider of OpenTelemetry SDK 2.x");
    return undefined;
  }
  const [address, seesCalls] = [agentAddress(), countCalls((context) => processor.call(context))];
  const [streams, takeExchange] = [new Streams(), watchRequests()];
  /** @type {Link} */
  const link = new Link(address, {
    source: () => otlp.source(resource, { name: "" }),
    seesCalls,
    onAgent() {
      for (const each of active._spanProcessors) skipCopies(each, address, (span) => processor.delivers(span));
      streams.mark();
    },
  });
  /** @type {Processor} */
  const processor = new Processor(link, {
    seesCalls,
    onRequest(span, visit) {
      const exchange = takeExchange();
      if (exchange) answerTrail(exchange, visit, link);
      if (exchange && visit.begin.entry) streams.watch(span, exchange.response);
    },
  });
  active._spanProcessors.push(processor);
  recordAll(provider.getTracer("backtrail")._sampler);
  markSpanIds(provider.getTracer("backtrail")._idGenerator);
  resource.waitForAsyncAttributes?.().catch(diag.warn);

  // The propagator must be patched before it extracts the first request, whether it is set before or after this.
  seesCalls();
  const stockSet = propagation.setGlobalPropagator.bind(propagation);
  propagation.setGlobalPropagator = (propagator) => {
    const isSet = stockSet(propagator);
    seesCalls();
    return isSet;
  };
  return processor;
}

if (Reflect.get(globalThis, API_GLOBALS)?.trace) {
  process.emitWarning("backtrail-opentelemetry is off: load it before the OpenTelemetry SDK");
} else {
  process.env.OTEL_TRACES_SAMPLER ||= "always_on";
  /** @type {Processor | undefined} */
  let processor;
  // Subscribers are called in order, and the instrumentation's ends the span of a failed call.
  watchReplies((...reply) => processor?.reply(...reply));
  const stockRegister = trace.setGlobalTracerProvider.bind(trace);
  trace.setGlobalTracerProvider = (provider) => {
    const registered = stockRegister(provider);
    if (registered) processor = install(/** @type {Provider} */ (/** @type {unknown} */ (provider)));
    return registered;
  };
}
