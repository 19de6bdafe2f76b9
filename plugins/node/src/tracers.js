"use strict";
// Makes the SDK's tracers record every span, mark their IDs, and start a usual span quickly.

const { SamplingDecision } = require("@opentelemetry/api");
const { injections } = require("./bundled.js");
const { raiseLimit } = require("./links.js");
const native = require("./native.js");
const { startQuickly } = require("./quick/spans.js");

/** @typedef {import("@opentelemetry/sdk-trace-base").Sampler} Sampler */
/** @typedef {import("@opentelemetry/sdk-trace-base").IdGenerator} IdGenerator */
/** @typedef {import("@opentelemetry/sdk-trace-base").SpanLimits} SpanLimits */
/** @typedef {import("@opentelemetry/sdk-trace-base").SpanProcessor} SpanProcessor */

/**
 * What is used of the SDK's tracer, which has no public way to change its sampler.
 * @typedef {object} Private
 * @property {Sampler} _sampler
 * @property {IdGenerator} _idGenerator
 * @property {SpanLimits} _spanLimits
 * @property {object} _resource
 * @property {SpanProcessor} _spanProcessor
 * @property {object} instrumentationScope
 * @property {{startedSpans?: object}} [_tracerMetrics]
 * @typedef {Private & import("@opentelemetry/api").Tracer} Tracer
 * @typedef {{_tracers: Map<string, Tracer>, getTracer(...names: unknown[]): Tracer}} Provider
 */

const [ID_LEN, IDS_A_BATCH] = [16, 32];
let [batch, taken] = ["", 0];

/** @returns {string} */
function newSpanId() {
  if (taken === batch.length) [batch, taken] = [native.newSpanIds(IDS_A_BATCH), 0];
  return batch.slice(taken, (taken += ID_LEN));
}

/**
 * Records every span. The application's sampler still decides which ones its exporters get.
 * @param {Sampler} sampler
 */
function recordAll(sampler) {
  const stockDecide = sampler.shouldSample.bind(sampler);
  sampler.shouldSample = (...question) => {
    const result = stockDecide(...question);
    return { ...result, decision: Math.max(result.decision, SamplingDecision.RECORD) };
  };
}

/**
 * Whether it is the SDK's own generator. A bundler changes the class's name, but a provider with no options still has one.
 * @param {IdGenerator} generator
 * @param {Provider} provider It may be of the application's own subclass.
 * @returns {boolean}
 */
function isStock({ constructor }, provider) {
  if (constructor?.name === "RandomIdGenerator") return true;
  let base = Object.getPrototypeOf(provider);
  while (Object.getPrototypeOf(base)?.getTracer) base = Object.getPrototypeOf(base);
  try {
    return new base.constructor().getTracer("backtrail")._idGenerator.constructor === constructor;
  } catch {
    return false;
  }
}

/**
 * @param {IdGenerator} generator
 * @param {Provider} provider
 */
function markIds(generator, provider) {
  if (isStock(generator, provider)) {
    Object.assign(generator, { generateSpanId: newSpanId, generateTraceId: native.newTraceId });
  } else {
    // The trace IDs of an application's own generator may mean something.
    const ownGenerate = generator.generateSpanId.bind(generator);
    generator.generateSpanId = () => native.markSpanId(String(ownGenerate()));
  }
}

/**
 * A span reads its parent's state as it starts, which is no call.
 * @param {Tracer} tracer
 */
function spareStarts(tracer) {
  const stockStart = tracer.startSpan.bind(tracer);
  tracer.startSpan = (name, options, context) => {
    injections.running++;
    try {
      return stockStart(name, options, context);
    } finally {
      injections.running--;
    }
  };
}

/**
 * In early SDKs of 2.x the tracers do not share their sampler and ID generator.
 * @param {Provider} provider
 * @param {() => import("./quick/spans.js").Processor} processor Gives the one for a quick span.
 */
function patchTracers(provider, processor) {
  const [patched, stockGet] = [new WeakSet(), provider.getTracer.bind(provider)];
  /** @type {(tracer: Tracer) => Tracer} */
  const patch = (tracer) => {
    if (patched.has(tracer)) return tracer;
    if (!patched.has(tracer._sampler)) recordAll(tracer._sampler);
    if (!patched.has(tracer._idGenerator)) markIds(tracer._idGenerator, provider);
    raiseLimit(tracer);
    startQuickly(tracer, processor);
    spareStarts(tracer);
    patched.add(tracer).add(tracer._sampler).add(tracer._idGenerator);
    return tracer;
  };
  provider._tracers.forEach(patch);
  provider.getTracer = (...names) => patch(stockGet(...names));
}

exports.patchTracers = patchTracers;
