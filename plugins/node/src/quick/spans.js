"use strict";
// A quicker start and end for a usual span. It inherits all else from the SDK's own span, and has the same fields.

const { performance } = require("node:perf_hooks");
const { SpanKind, SpanStatusCode, TraceFlags, context, isSpanContextValid, trace } = require("@opentelemetry/api");
const { SUPPRESS_TRACING } = require("../agent.js");
const { withState } = require("../bundled.js");
const { placeOf } = require("../place.js");
const { isNoop } = require("./usual.js");

/** @typedef {import("@opentelemetry/api").Attributes} Attributes */
/** @typedef {import("@opentelemetry/api").SpanContext} SpanContext */
/** @typedef {import("@opentelemetry/sdk-trace-base").Span} Span */
/** @typedef {Pick<import("@opentelemetry/sdk-trace-base").SpanProcessor, "onStart" | "onEnding" | "onEnd">} Processor */
/** @typedef {import("../tracers.js").Tracer} Tracer */

const NS_A_SECOND = 1e9;
const { timeOrigin } = performance;
const { getSpanContext } = trace;
// Some versions of the SDK lack these fields.
const OPTIONAL_FIELDS = ["_attributesCount", "_attributeValueLengthLimit", "_recordEndMetrics"];

/** @type {(key: string, value: unknown, longest: number) => boolean} Whether the SDK would take the attribute as it is. */
const isPlain = (key, value, longest) =>
  key !== "" && (typeof value === "string" ? value.length <= longest : typeof value === "number" || typeof value === "boolean");

/** @param {Span} stock The prototype of the SDK's spans. */
function classOn(stock) {
  class QuickSpan {
    /**
     * @param {Tracer} tracer
     * @param {Processor} processor
     * @param {string} name
     * @param {SpanKind} kind
     * @param {SpanContext | undefined} parent
     */
    constructor(tracer, processor, name, kind, parent) {
      const ids = tracer._idGenerator;
      const now = Date.now();
      const traceId = parent?.traceId ?? ids.generateTraceId();
      this._spanContext = withState({ traceId, spanId: ids.generateSpanId(), traceFlags: TraceFlags.SAMPLED }, parent?.traceState);
      this.parentSpanContext = parent;
      this.name = name;
      this.kind = kind;
      /** @type {Attributes} */
      this.attributes = {};
      /** @type {unknown[]} */
      this.links = [];
      /** @type {unknown[]} */
      this.events = [];
      this.status = { code: SpanStatusCode.UNSET };
      this.resource = tracer._resource;
      this.instrumentationScope = tracer.instrumentationScope;
      this.startTime = [Math.trunc(now / 1000), (now % 1000) * 1e6];
      this.endTime = [0, 0];
      this._duration = [-1, -1];
      this._ended = this._startTimeProvided = false;
      this._attributesCount = this._droppedAttributesCount = this._droppedEventsCount = this._droppedLinksCount = 0;
      this._spanProcessor = processor;
      this._spanLimits = tracer._spanLimits;
      this._attributeValueLengthLimit = tracer._spanLimits.attributeValueLengthLimit ?? 0;
      this._performanceStartTime = performance.now();
      this._performanceOffset = now - (this._performanceStartTime + timeOrigin);
    }

    /**
     * @param {Attributes | undefined} given The first ones.
     * @returns {boolean} False if the SDK may have to cut, copy or drop something.
     */
    takeAttributes(given) {
      // Node 20 makes a new hidden class whenever a spread copy gains a property.
      const own = Object.assign(this.attributes, given);
      for (const key in own) {
        if (!isPlain(key, own[key], this._attributeValueLengthLimit)) return false;
        this._attributesCount++;
      }
      return this._attributesCount <= (this._spanLimits.attributeCountLimit ?? Infinity);
    }

    /** @param {import("@opentelemetry/api").TimeInput} [time] */
    end(time) {
      const span = /** @type {Span} */ (/** @type {unknown} */ (this));
      if (time !== undefined || this._ended || this._droppedEventsCount + this._droppedLinksCount > 0) return stock.end.call(span, time);
      const ns = Math.round((performance.now() - this._performanceStartTime) * 1e6);
      const endNs = this.startTime[1] + ns;
      this._duration = [Math.trunc(ns / NS_A_SECOND), ns % NS_A_SECOND];
      this.endTime = [this.startTime[0] + Math.trunc(endNs / NS_A_SECOND), endNs % NS_A_SECOND];
      this._spanProcessor.onEnding?.(span);
      this._ended = true;
      this._spanProcessor.onEnd(span);
    }
  }
  Object.setPrototypeOf(QuickSpan.prototype, stock);
  return QuickSpan;
}

/** @type {Map<Span, ReturnType<typeof classOn> | undefined>} By the SDK's prototype. */
const classes = new Map();

/**
 * Gives nothing if this version of the SDK has other fields.
 * @param {import("@opentelemetry/api").Span} sample One of the SDK's own spans.
 * @param {Tracer} tracer
 */
function classLike(sample, tracer) {
  const stock = Object.getPrototypeOf(sample);
  if (!classes.has(stock)) {
    const QuickSpan = classOn(stock);
    const own = new QuickSpan({ ...tracer, _idGenerator: { generateSpanId: String, generateTraceId: String } }, tracer._spanProcessor, "", 0, undefined);
    const [ours, theirs] = [own, sample].map((span) => [...new Set([...Object.keys(span), ...OPTIONAL_FIELDS])].sort().join());
    classes.set(stock, ours === theirs ? QuickSpan : undefined);
  }
  return classes.get(stock);
}

/**
 * @param {Tracer} tracer
 * @param {() => Processor} processor Gives the one for a new span.
 */
function startQuickly(tracer, processor) {
  const { _sampler: sampler, _tracerMetrics: metrics } = tracer;
  // A subclass inherits the description, but decides for itself.
  if (String(sampler) !== "AlwaysOnSampler" || !Object.hasOwn(Object.getPrototypeOf(sampler), "toString")) return;
  if (metrics && !isNoop(metrics.startedSpans)) return;
  const stockStart = tracer.startSpan.bind(tracer);
  /** @type {ReturnType<typeof classLike>} */
  let QuickSpan;
  tracer.startSpan = (name, options = {}, current = context.active()) => {
    const isUsual = !options.root && !options.links && options.startTime == null && tracer._sampler === sampler;
    if (QuickSpan && isUsual && !current.getValue(SUPPRESS_TRACING)) {
      const given = getSpanContext(current);
      const parent = given && (placeOf(given) || isSpanContextValid(given)) ? given : undefined;
      const quick = new QuickSpan(tracer, processor(), name, options.kind ?? SpanKind.INTERNAL, parent);
      const span = /** @type {Span} */ (/** @type {unknown} */ (quick));
      if (quick.takeAttributes(options.attributes)) {
        quick._spanProcessor.onStart(span, current);
        return span;
      }
    }
    const span = stockStart(name, options, current);
    if (span.isRecording()) QuickSpan ??= classLike(span, tracer);
    return span;
  };
}

exports.startQuickly = startQuickly;
