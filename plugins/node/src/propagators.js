"use strict";
// Patches the W3C propagator's class, because applications also use instances of their own.

const { createContextKey, defaultTextMapGetter, diag, trace } = require("@opentelemetry/api");
const { API_GLOBALS } = require("./globals.js");
const { onLoad } = require("./modules.js");
const trail = require("./trail.js");

/** @typedef {import("@opentelemetry/api").TextMapPropagator & {_propagators?: Propagator[]}} Propagator */
/** @typedef {import("@opentelemetry/api").Context} Context */

// The span context that the W3C propagator extracted. A later propagator replaces the parent, and loses its trail.
const W3C_PARENT = createContextKey("backtrail-w3c-parent");
const CLASS_FILE = /\/W3CTraceContextPropagator\.c?js$/;
const ownSetters = new WeakSet();

class Propagators {
  #patched = new WeakSet();
  /** @type {Propagator | undefined} */
  #checked;
  #seesCalls = false;
  #call;
  #key;

  /**
   * Patches the class in each copy of `@opentelemetry/core`, since npm gives a library its own for another version.
   * @param {(context: Context) => string | undefined} call Records a call, and returns its `tracestate`.
   * @param {() => string} key Gives the fleet's trail key, or nothing.
   */
  constructor(call, key) {
    this.#call = call;
    this.#key = key;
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
      if (!this.#seesCalls) diag.warn("Backtrail cannot prove traces complete unless OTEL_PROPAGATORS includes tracecontext");
    }
    return this.#seesCalls;
  }

  /**
   * @param {Propagator} propagator
   * @returns {boolean} Whether it is, or holds, the W3C propagator.
   */
  #patch(propagator) {
    if (propagator._propagators) return propagator._propagators.map((inner) => this.#patch(inner)).includes(true);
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
    const [{ inject: stockInject, extract: stockExtract }, call, trailKey] = [prototype, this.#call, this.#key];
    prototype.extract = function (context, carrier, getter) {
      const single = withOneParent(carrier, getter, trailKey());
      const extracted = stockExtract.call(this, context, single ?? carrier, single ? defaultTextMapGetter : getter);
      const parent = trace.getSpanContext(extracted);
      return parent?.traceState ? extracted.setValue(W3C_PARENT, parent) : extracted;
    };
    prototype.inject = function (context, carrier, setter) {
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
 * The caller's own headers, where a hop has added a second `traceparent`. The stock propagator would begin a new trace.
 * @param {unknown} carrier
 * @param {import("@opentelemetry/api").TextMapGetter} getter
 * @param {string} key
 * @returns {{traceparent: string, tracestate: string} | undefined}
 */
function withOneParent(carrier, getter, key) {
  // `String` joins an array's items by commas.
  const lines = String(getter.get(carrier, "traceparent")).split(",");
  const tracestate = lines.length > 1 ? String(getter.get(carrier, "tracestate")) : "";
  const down = trail.findDown(tracestate);
  const traceparent = down && trail.signedParent(lines, down, key);
  return traceparent ? { traceparent, tracestate } : undefined;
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

module.exports = { Propagators, W3C_PARENT };
