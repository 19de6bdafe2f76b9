"use strict";
// Sees what any copy of the API registers. An `import` gets another copy than a `require`, and all share one global object.

const API_GLOBALS = Symbol.for("opentelemetry.js.api.1");

/** @typedef {{setDelegate(provider: unknown): void}} ProxyProvider */

/**
 * @param {(provider: unknown) => void} onProvider Called once a tracer provider has been registered.
 * @param {() => void} onPropagator The same for a propagator.
 */
function watchGlobals(onProvider, onPropagator) {
  /** @type {(globals: object, name: string, value: unknown) => void} */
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
  /** @type {unknown} */
  let current;
  /** @type {(globals: unknown) => void} */
  const set = (globals) => void (current = globals instanceof Object ? Object.setPrototypeOf(globals, setters) : globals);
  set(Reflect.get(globalThis, API_GLOBALS));
  Object.defineProperty(globalThis, API_GLOBALS, { get: () => current, set, configurable: true, enumerable: true });
}

module.exports = { API_GLOBALS, watchGlobals };
