"use strict";
// Calls through a copy of the W3C propagator that no loader has seen. All that shows of its `inject` is a reading of the span's state.

/**
 * The function that is reading a property through `getter`. A minifier keeps the names of methods.
 * @param {() => unknown} getter
 * @returns {unknown}
 */
function readerOf(getter) {
  const [{ prepareStackTrace, stackTraceLimit }, holder] = [Error, { stack: undefined }];
  // These may be frozen.
  Reflect.set(Error, "stackTraceLimit", 1);
  Reflect.set(Error, "prepareStackTrace", (/** @type {Error} */ _, /** @type {NodeJS.CallSite[]} */ [site]) => site?.getFunctionName());
  try {
    Error.captureStackTrace(holder, getter);
    return holder.stack;
  } finally {
    Reflect.set(Error, "stackTraceLimit", stackTraceLimit);
    Reflect.set(Error, "prepareStackTrace", prepareStackTrace);
  }
}

/** How many readers are running that need no look: a patched `inject`, which counts its own call, or a span's start. */
const injections = { running: 0 };

/** @typedef {import("@opentelemetry/api").SpanContext} SpanContext */
/** @typedef {import("./place.js").Place} Place */
/**
 * @typedef {object} Watch A span's children keep its context, so this must not keep the span.
 * @property {SpanContext["traceState"]} state
 * @property {Place | undefined} place
 * @property {((place: Place) => string | undefined) | undefined} call
 */

// A spread does not copy this property, and a proxy or an heir of the context finds it.
const WATCH = Symbol("backtrail-watch");

/** @type {(this: {[WATCH]: Watch}) => unknown} Any other reading of an open span's state costs a stack trace. */
function get() {
  const { state, place, call } = this[WATCH];
  if (place?.span?.ended !== false || injections.running > 0 || readerOf(get) !== "inject") return state;
  return Object.assign(Object.create(state ?? null), { serialize: () => call?.(place) ?? state?.serialize() ?? "" });
}

/** @type {(this: {[WATCH]: Watch}, given: Watch["state"]) => void} */
function set(given) {
  this[WATCH].state = given;
}

// With accessors of its own, or with these in the place of a value, a context would have no hidden class.
const TRACE_STATE = { get, set, enumerable: true, configurable: true };

/**
 * Gives a span's context its state, in a form that can be watched.
 * @param {SpanContext} own
 * @param {Watch["state"]} state
 */
function withState(own, state) {
  if (Reflect.defineProperty(own, WATCH, { value: { state, place: undefined, call: undefined } })) Reflect.defineProperty(own, "traceState", TRACE_STATE);
  return own;
}

/**
 * @param {SpanContext} own The span's context.
 * @param {Place} place
 * @param {Watch["call"]} call Records a call, and returns its `tracestate`.
 */
function watchBundledInjects(own, place, call) {
  /** @type {Watch | undefined} */
  const watch = Object(Object.hasOwn(own, WATCH) ? own : withState(own, own.traceState))[WATCH];
  if (!watch) return;
  watch.place = place;
  watch.call = call;
}

module.exports = { injections, watchBundledInjects, withState };
