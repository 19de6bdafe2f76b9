"use strict";
// Patches the W3C propagator's class, because applications also use instances of their own.

const { ServerResponse } = require("node:http");
const { SpanKind, createContextKey, defaultTextMapGetter, trace } = require("@opentelemetry/api");
const { injections } = require("./bundled.js");
const { API_GLOBALS } = require("./globals.js");
const { withoutTrail } = require("./leaks.js");
const { onLoad } = require("./modules.js");

/** @typedef {import("@opentelemetry/api").TextMapPropagator & {_propagators?: Propagator[]}} Propagator */
/** @typedef {import("@opentelemetry/api").Context} Context */
/** @typedef {import("@opentelemetry/api").SpanContext} SpanContext */
/** @typedef {{parent: SpanContext | undefined, tracestate: string}} Extracted */

// What the W3C propagator read. A later propagator replaces the parent, and loses its trail.
const EXTRACTED = createContextKey("backtrail-extracted");
// The SDK would write such a `tracestate` as it is.
const ONLY_TRAIL = /^bt=[\w.-]{1,256}$/;
const CLASS_FILE = /\/W3CTraceContextPropagator\.c?js$/;
const ownSetters = new WeakSet();

class Propagators {
  #patched = new WeakSet();
  /** @type {Propagator | undefined} */
  #checked;
  #seesCalls = false;
  #call;
  #signedParent;

  /**
   * Patches the class in each copy of `@opentelemetry/core`, since npm gives a library its own for another version.
   * @param {(context: Context) => string | undefined} call Records a call, and returns its `tracestate`.
   * @param {(lines: string, tracestate: string) => string | null | undefined} signedParent Picks the caller's among several `traceparent` lines.
   */
  constructor(call, signedParent) {
    this.#call = call;
    this.#signedParent = signedParent;
    onLoad(CLASS_FILE, ({ W3CTraceContextPropagator: found }) => found?.prototype && this.#patchClass(found.prototype));
  }

  /**
   * Whether the global propagator's calls are being counted. It is patched here if no file of its own was loaded.
   * @returns {boolean}
   */
  seesCalls() {
    /** @type {Propagator | undefined} */
    const propagator = Reflect.get(globalThis, API_GLOBALS)?.propagation;
    if (propagator !== this.#checked) {
      this.#checked = propagator;
      this.#seesCalls = propagator !== undefined && this.#patch(propagator);
      if (!this.#seesCalls) process.emitWarning("Backtrail cannot prove traces complete unless OTEL_PROPAGATORS includes tracecontext");
    }
    return this.#seesCalls;
  }

  /**
   * @param {Propagator} propagator
   * @returns {boolean} Whether it is, or holds, the W3C propagator.
   */
  #patch(propagator) {
    if (propagator._propagators) {
      const injects = propagator._propagators.map((inner) => this.#patch(inner) && inner.inject);
      // Each W3C propagator in a list would count a call, though only the last one's headers leave.
      propagator._propagators = propagator._propagators.filter((inner, place) => inner._propagators || !injects.includes(inner.inject, place + 1));
      return injects.some(Boolean);
    }
    /** @type {Propagator} */
    const prototype = Object.getPrototypeOf(propagator);
    if (!propagator.fields?.().includes("traceparent") || propagator.inject !== prototype.inject) return false;
    this.#patchClass(prototype);
    return true;
  }

  /** @param {Propagator} prototype */
  #patchClass(prototype) {
    if (this.#patched.has(prototype)) return;
    this.#patched.add(prototype);
    const [{ inject, extract: stockExtract }, call, signedParent] = [prototype, this.#call, this.#signedParent];
    /** @type {(this: unknown, ...given: Parameters<Propagator["inject"]>) => void} */
    const stockInject = function (...given) {
      injections.running++;
      try {
        inject.apply(this, given);
      } finally {
        injections.running--;
      }
    };
    prototype.extract = function (context, carrier, getter) {
      // `String` joins an array's items by commas.
      const tracestate = String(getter.get(carrier, "tracestate") ?? "");
      if (!tracestate) return stockExtract.call(this, context, carrier, getter);
      // Where a hop has added a second `traceparent`, the stock propagator would begin a new trace.
      const lines = String(getter.get(carrier, "traceparent"));
      const traceparent = lines.includes(",") && signedParent(lines, tracestate);
      const extracted = stockExtract.call(this, context, traceparent ? { traceparent, tracestate } : carrier, traceparent ? defaultTextMapGetter : getter);
      return extracted.setValue(EXTRACTED, { parent: extracted === context ? undefined : trace.getSpanContext(extracted), tracestate });
    };
    prototype.inject = function (context, carrier, setter) {
      if (isForResponse(context, carrier)) {
        /** @type {import("@opentelemetry/api").TextMapSetter["set"]} The span's state has its caller's trail. */
        const set = (carrier, key, value) => {
          const kept = key === "tracestate" ? withoutTrail(value) : value;
          if (kept) setter.set(carrier, key, kept);
        };
        return stockInject.call(this, withoutBrokenState(context), carrier, { set });
      }
      /** @type {string | undefined} */
      let tracestate;
      /** @type {import("@opentelemetry/api").TextMapSetter} */
      const counting = {
        set(carrier, key, value) {
          // An application's propagator may wrap the stock one, and both are patched. Only the outer makes a call.
          if (key === "traceparent" && !ownSetters.has(setter)) tracestate = call(context);
          if (key !== "tracestate" || !tracestate) setter.set(carrier, key, value);
        },
      };
      ownSetters.add(counting);
      stockInject.call(this, withoutBrokenState(context), carrier, counting);
      if (tracestate) setter.set(carrier, "tracestate", tracestate);
    };
  }
}

/**
 * Whether the context goes back to the client, and so is no call. Next.js collects it in a list for each page's `<meta>` tags.
 * @param {Context} context
 * @param {unknown} carrier
 * @returns {boolean}
 */
function isForResponse(context, carrier) {
  if (!Array.isArray(carrier)) return carrier instanceof ServerResponse;
  const { instrumentationScope: scope, kind } = Object(trace.getSpan(context));
  return scope?.name === "next.js" && kind !== SpanKind.CLIENT;
}

/**
 * The `tracestate` that came with a request or a message.
 * @param {SpanContext | undefined} parent
 * @param {Context} context
 * @returns {{tracestate: string, isParents: boolean, serialized?: string}} Unless it is the parent's, a hop has dropped or replaced
 *   the `traceparent`. `serialized` is the parent's own state, if that is known without parsing it.
 */
function inboundOf(parent, context) {
  const read = /** @type {Extracted | undefined} */ (context.getValue(EXTRACTED));
  if (!parent?.isRemote) return { tracestate: parent ? "" : (read?.tracestate ?? ""), isParents: false };
  if (read?.parent?.traceId === parent.traceId) {
    const { tracestate } = read;
    return { tracestate, isParents: true, serialized: read.parent === parent && ONLY_TRAIL.test(tracestate) ? tracestate : undefined };
  }
  const serialized = parent.traceState?.serialize?.() ?? "";
  return { tracestate: serialized || (read?.tracestate ?? ""), isParents: serialized !== "", serialized };
}

/**
 * A span context that was kept as JSON has a `traceState` with no methods, which it owes to the caller's trail.
 * @param {Context} context
 * @returns {Context}
 */
function withoutBrokenState(context) {
  const own = trace.getSpanContext(context);
  return own?.traceState && !own.traceState.serialize ? trace.setSpanContext(context, { ...own, traceState: undefined }) : context;
}

module.exports = { Propagators, inboundOf };
