"use strict";
// Ways in which the stock instrumentation of undici and `fetch` sends a call into the wrong trace.

const channels = require("node:diagnostics_channel");
const { context } = require("@opentelemetry/api");
const { guarded } = require("./guard.js");
const { onLoad } = require("./modules.js");

/** @typedef {{headers: unknown[], addHeader?(name: string, value: string): unknown}} Request Its names and values are in turn. */
/** @typedef {(this: unknown, options: unknown, handler: object) => boolean} Dispatch */

const TRACE_HEADER = /^trace(parent|state)$/i;
const POOL_FILE = /\/undici\/lib\/(dispatcher\/)?pool-base\.js$/;
const CLIENT_FILE = /\/undici\/lib\/(dispatcher\/)?client\.js$/;
const HANDLER_FILE = /\/undici\/lib\/handler\/(retry|redirect)-handler\.js$/;

/**
 * The instrumentation adds its headers to those that a gateway passes on, and a callee that gets two begins a new trace.
 * @param {Request} request
 */
function replaceTraceHeaders(request) {
  const { headers, addHeader: stockAdd } = request;
  if (!stockAdd || !Array.isArray(headers) || !headers.some((text, place) => place % 2 === 0 && TRACE_HEADER.test(String(text)))) return;
  /** @type {(name: string, value: string) => unknown} */
  const add = (name, value) => {
    for (let place = TRACE_HEADER.test(name) ? headers.length - 2 : -1; place >= 0; place -= 2) {
      if (String(headers[place]).toLowerCase() === name) headers.splice(place, 2);
    }
    return stockAdd.call(request, name, value);
  };
  Object.defineProperty(request, "addHeader", { value: add, configurable: true, writable: true });
}

/**
 * @param {Record<symbol, Dispatch> | undefined} prototype
 * @param {(stock: Dispatch) => Dispatch} wrap
 */
function wrapDispatch(prototype = {}, wrap) {
  const key = Object.getOwnPropertySymbols(prototype).find((symbol) => symbol.description === "dispatch");
  if (key) prototype[key] = wrap(prototype[key]);
}

/** A call that waits in a pool gets its span once a connection is free, in the context of that connection's first user. */
function keepWaitingCallsContexts() {
  /** @type {WeakMap<object, import("@opentelemetry/api").Context>} */
  const contexts = new WeakMap();
  /** @type {(stock: Dispatch) => Dispatch} */
  const noting = (stock) =>
    function (options, handler) {
      if (!contexts.has(handler)) contexts.set(handler, context.active());
      return stock.call(this, options, handler);
    };
  /** @type {(stock: Dispatch) => Dispatch} */
  const restoring = (stock) =>
    function (options, handler) {
      const own = contexts.get(handler) ?? context.active();
      contexts.delete(handler);
      return context.with(own, stock, this, options, handler);
    };
  onLoad(POOL_FILE, ({ PoolBase }) => wrapDispatch(PoolBase?.prototype, noting));
  onLoad(CLIENT_FILE, (Client) => wrapDispatch(Client?.prototype, restoring));
}

/**
 * A retry or a redirect is sent from its connection's events. Its handler is given `dispatch` in the call's own context.
 * @param {{prototype?: object}} Handler
 */
function bindRepeats({ prototype }) {
  /** @type {(this: object, dispatch: unknown) => void} */
  const set = function (dispatch) {
    const value = typeof dispatch === "function" ? context.bind(context.active(), dispatch) : dispatch;
    Object.defineProperty(this, "dispatch", { value, configurable: true, enumerable: true, writable: true });
  };
  if (prototype) Object.defineProperty(prototype, "dispatch", { set, configurable: true });
}

/** @param {() => void} countLoss */
function watchUndici(countLoss) {
  /** @type {(message: unknown) => void} */
  const onCreate = (message) => replaceTraceHeaders(/** @type {{request: Request}} */ (message).request);
  channels.subscribe("undici:request:create", guarded(onCreate, countLoss));
  keepWaitingCallsContexts();
  onLoad(HANDLER_FILE, bindRepeats);
}

exports.watchUndici = watchUndici;
