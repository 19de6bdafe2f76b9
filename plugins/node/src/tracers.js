"use strict";
// Makes the SDK's tracers record every span, mark their IDs, and start a usual span quickly.

const { SamplingDecision, SpanKind, TraceFlags, context, isSpanContextValid, trace } = require("@opentelemetry/api");
const { SUPPRESS_TRACING } = require("./agent.js");
const { raiseLimit } = require("./links.js");
const native = require("./native.js");
const { placeOf } = require("./place.js");
const { isNoop } = require("./quick/usual.js");

/** @typedef {import("@opentelemetry/sdk-trace-base").Sampler} Sampler */
/** @typedef {import("@opentelemetry/sdk-trace-base").IdGenerator} IdGenerator */
/** @typedef {import("@opentelemetry/sdk-trace-base").SpanLimits} SpanLimits */
/** @typedef {import("@opentelemetry/sdk-trace-base").SpanProcessor} SpanProcessor */
/** @typedef {import("@opentelemetry/sdk-trace-base").Span} Span */
/** @typedef {import("@opentelemetry/api").Attributes} Attributes */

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
 * @param {Attributes} attributes
 * @param {SpanLimits} limits
 * @returns {number} How many there are, or -1 if the SDK may have to cut, copy or drop something.
 */
function countPlain(attributes, { attributeCountLimit: most = Infinity, attributeValueLengthLimit: longest = Infinity }) {
  let count = 0;
  for (const key in attributes) {
    const value = attributes[key];
    const isPlain = typeof value === "string" ? value.length <= longest : typeof value === "number" || typeof value === "boolean";
    if (!isPlain || key === "" || ++count > most) return -1;
  }
  return count;
}

/** Stands before a tracer's processors, and gives each new span its attributes whole. */
class Filler {
  /** @type {Attributes} */
  attributes = {};
  count = 0;
  #processor;

  /** @param {SpanProcessor} processor */
  constructor(processor) {
    this.#processor = processor;
  }

  /**
   * @param {Span} span
   * @param {import("@opentelemetry/api").Context} current
   */
  onStart(span, current) {
    const own = /** @type {{attributes: Attributes, _attributesCount?: number}} */ (span);
    own.attributes = this.attributes;
    own._attributesCount = this.count;
    this.#processor.onStart(span, current);
  }

  /** @param {Span} span */
  onEnding(span) {
    this.#processor.onEnding?.(span);
  }

  /** @param {Span} span */
  onEnd(span) {
    this.#processor.onEnd(span);
  }
}

/**
 * The SDK copies and checks a new span's attributes three times, for a sampler that does not look. This does so once.
 * The span is still the SDK's own, whose class the tracer's first span shows.
 * @param {Tracer} tracer
 */
function startQuickly(tracer) {
  const { _sampler: sampler, _tracerMetrics: metrics } = tracer;
  // A subclass inherits the description, but decides for itself.
  if (String(sampler) !== "AlwaysOnSampler" || !Object.hasOwn(Object.getPrototypeOf(sampler), "toString")) return;
  if (metrics && !isNoop(metrics.startedSpans)) return;
  const [stockStart, filler] = [tracer.startSpan.bind(tracer), new Filler(tracer._spanProcessor)];
  /** @type {(new (options: object) => import("@opentelemetry/api").Span) | undefined} */
  let StockSpan;
  tracer.startSpan = (name, options = {}, current = context.active()) => {
    const isUsual = !options.root && !options.links && tracer._sampler === sampler && !current.getValue(SUPPRESS_TRACING);
    // Node 20 makes a new hidden class whenever a spread copy gains a property.
    const attributes = Object.assign({}, options.attributes);
    const count = countPlain(attributes, tracer._spanLimits);
    if (!StockSpan || !isUsual || count < 0) {
      const span = stockStart(name, options, current);
      if (span.isRecording()) StockSpan ??= Object(span).constructor;
      return span;
    }
    const given = trace.getSpanContext(current);
    const parent = given && (placeOf(given) || isSpanContextValid(given)) ? given : undefined;
    const ids = tracer._idGenerator;
    const traceId = parent?.traceId ?? ids.generateTraceId();
    const spanId = ids.generateSpanId();
    filler.attributes = attributes;
    filler.count = count;
    return new StockSpan({
      resource: tracer._resource,
      scope: tracer.instrumentationScope,
      context: current,
      spanContext: { traceId, spanId, traceFlags: TraceFlags.SAMPLED, traceState: parent?.traceState },
      name,
      kind: options.kind ?? SpanKind.INTERNAL,
      parentSpanContext: parent,
      startTime: options.startTime,
      spanProcessor: filler,
      spanLimits: tracer._spanLimits,
    });
  };
}

/**
 * In early SDKs of 2.x the tracers do not share their sampler and ID generator.
 * @param {Provider} provider
 */
function patchTracers(provider) {
  const [patched, stockGet] = [new WeakSet(), provider.getTracer.bind(provider)];
  /** @type {(tracer: Tracer) => Tracer} */
  const patch = (tracer) => {
    if (patched.has(tracer)) return tracer;
    if (!patched.has(tracer._sampler)) recordAll(tracer._sampler);
    if (!patched.has(tracer._idGenerator)) markIds(tracer._idGenerator, provider);
    raiseLimit(tracer);
    startQuickly(tracer);
    patched.add(tracer).add(tracer._sampler).add(tracer._idGenerator);
    return tracer;
  };
  provider._tracers.forEach(patch);
  provider.getTracer = (...names) => patch(stockGet(...names));
}

exports.patchTracers = patchTracers;
