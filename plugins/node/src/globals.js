"use strict";
// Sees what any copy of the API registers. An `import` gets another copy than a `require`, and all share one global object.

const API_GLOBALS = Symbol.for("opentelemetry.js.api.1");

/** @typedef {{setDelegate(provider: unknown): void}} ProxyProvider */

/**
 * @param {(provider: unknown) => void} onProvider Called once a tracer provider has been registered.
 * @param {() => void} onPropagator The same for a propagator.
 */
function watchGlobals(onProvider, onPropagator) {
  /** @type {(globals: object, name: PropertyKey, value: unknown) => void} */
  const define = (globals, name, value) =>
    void Object.defineProperty(globals, name, { value, configurable: true, enumerable: true, writable: true });
  // On the prototype, these outlast the `delete` with which the API unregisters.
  const setters = {
    /** @param {ProxyProvider} proxy It gets its provider next. */
    set trace(proxy) {
      define(this, "trace", proxy);
      const stockSet = proxy.setDelegate;
      proxy.setDelegate = (provider) => {
        stockSet.call(proxy, provider);
        onProvider(provider);
      };
    },
    /** @param {unknown} propagator */
    set propagation(propagator) {
      define(this, "propagation", propagator);
      onPropagator();
    },
  };
  /** @type {(globals: object) => void} */
  const set = (globals) => define(globalThis, API_GLOBALS, Object.setPrototypeOf(globals, setters));
  const present = Reflect.get(globalThis, API_GLOBALS);
  if (present) set(present);
  else Object.defineProperty(globalThis, API_GLOBALS, { set, configurable: true });
}

module.exports = { API_GLOBALS, watchGlobals };
