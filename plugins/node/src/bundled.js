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

/**
 * Any other reading of an open span's state costs a stack trace.
 * @param {import("@opentelemetry/api").SpanContext} own The span's context. Its children keep it, so it must not keep the span.
 * @param {import("./place.js").Place} place
 * @param {() => string | undefined} call Records a call, and returns its `tracestate`.
 */
function watchBundledInjects(own, place, call) {
  let state = own.traceState;
  const counting = () => Object.assign(Object.create(state ?? null), { serialize: () => call() ?? state?.serialize() ?? "" });
  /** @type {() => unknown} */
  const get = () => (place.span?.ended !== false || injections.running > 0 || readerOf(get) !== "inject" ? state : counting());
  /** @type {(given: typeof state) => void} */
  const set = (given) => void (state = given);
  Reflect.defineProperty(own, "traceState", { get, set, enumerable: true, configurable: true });
}

module.exports = { injections, watchBundledInjects };
