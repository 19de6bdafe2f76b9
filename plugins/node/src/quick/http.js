"use strict";
// Quicker hooks inside the stock instrumentation of `http` and `https`. It still gets each unusual request, and each failure.

const { errorMonitor } = require("node:events");
const { ROOT_CONTEXT, SpanKind, SpanStatusCode, context, propagation, trace } = require("@opentelemetry/api");
const { RPC_METADATA } = require("../lasting.js");
const { onLoad } = require("../modules.js");
const { considered } = require("../untraced.js");
const { clientAttributes, optionsOf, serverAttributes } = require("./http-attributes.js");
const { defaultsTest } = require("./usual.js");

/** @typedef {import("@opentelemetry/api").Span} Span */
/** @typedef {import("@opentelemetry/api").Context} Context */
/** @typedef {import("node:http").IncomingMessage} IncomingMessage */
/** @typedef {import("node:http").ServerResponse} ServerResponse */
/** @typedef {import("node:http").ClientRequest} ClientRequest */
/** @typedef {(this: unknown, event: string, request: IncomingMessage, response: ServerResponse) => boolean} Emit */
/** @typedef {(this: unknown, ...given: unknown[]) => ClientRequest} Send */

/**
 * What is used of the stock instrumentation. Only its metrics need `labels` and `start`.
 * @typedef {object} Private
 * @property {object} _httpServerDurationHistogram
 * @property {object} _httpClientDurationHistogram
 * @property {WeakSet<Span>} [_spanNotEnded]
 * @property {(request: IncomingMessage, response: ServerResponse, span: Span, labels: object, start: object) => void} _onServerResponseFinish
 * @property {(span: Span, labels: object, start: object, error: unknown) => void} _onServerResponseError
 * @property {(span: Span, labels: object, start: object, error: unknown) => void} _onOutgoingRequestError
 * @typedef {Private & import("./usual.js").Instrumentation} Instrumentation
 */

const FILE = /\/@opentelemetry\/instrumentation-http\/(build\/src|dist)\/http\.c?js$/;
const VERSIONS = /^0\.(223|30[0-3])\./;
const NO_START = [0, 0];

/**
 * Runs an emitter's listeners in a context. The context manager's way replaces eight methods, and wraps each listener.
 * @param {Context} own
 * @param {import("node:events").EventEmitter} emitter
 */
function bindEvents(own, emitter) {
  const stockEmit = emitter.emit;
  emitter.emit = function (...event) {
    return context.active() === own ? stockEmit.apply(this, event) : context.with(own, Reflect.apply, undefined, stockEmit, this, event);
  };
}

/**
 * Lets the stock instrumentation end a span that it has not started.
 * @param {Instrumentation} stock
 * @param {Span} span
 */
function handOver(stock, span) {
  stock._spanNotEnded?.add(span);
  return stock;
}

/**
 * @param {Instrumentation} stock
 * @param {import("@opentelemetry/api").Attributes} attributes
 * @param {IncomingMessage} request
 * @param {ServerResponse} response
 * @param {() => boolean} handle
 */
function serve(stock, attributes, request, response, handle) {
  const extracted = propagation.extract(ROOT_CONTEXT, request.headers);
  const span = stock.tracer.startSpan(String(request.method), { kind: SpanKind.SERVER, attributes }, extracted);
  /** @type {{type: string, span: Span, route?: string}} */
  const metadata = { type: "http", span };
  const own = trace.setSpan(extracted, span).setValue(RPC_METADATA, metadata);
  let isOver = false;
  /** @type {(error: unknown) => void} */
  const fail = (error) => {
    if (!isOver) handOver(stock, span)._onServerResponseError(span, {}, NO_START, error);
    isOver = true;
  };
  bindEvents(own, request);
  bindEvents(own, response);
  response.on(errorMonitor, fail).on("close", () => {
    if (isOver) return;
    isOver = true;
    const status = response.statusCode;
    if (!(status >= 100 && status < 500)) return handOver(stock, span)._onServerResponseFinish(request, response, span, {}, NO_START);
    span.setAttribute("http.response.status_code", status);
    if (metadata.route !== undefined) span.setAttribute("http.route", metadata.route);
    if (metadata.route) span.updateName(`${request.method} ${metadata.route}`);
    span.end();
  });
  try {
    return context.with(own, handle);
  } catch (error) {
    if (error) fail(error);
    throw error;
  }
}

/**
 * @param {Instrumentation} stock
 * @param {Span} span
 * @param {IncomingMessage} response
 */
function describeResponse(stock, span, { statusCode: status = 0, socket, httpVersion }) {
  span.setAttribute("http.response.status_code", status);
  if (socket) {
    span.setAttributes({ "network.peer.address": socket.remoteAddress, "network.peer.port": socket.remotePort, "network.protocol.version": httpVersion });
  }
  if (status >= 100 && status < 400) return;
  span.setStatus({ code: SpanStatusCode.ERROR });
  if (status >= 400 && status < 600 && stock.instrumentationVersion >= "0.300") span.setAttribute("error.type", String(status));
}

/**
 * @param {Instrumentation} stock
 * @param {import("@opentelemetry/api").Attributes} attributes
 * @param {import("node:http").RequestOptions} options
 * @param {() => ClientRequest} send
 */
function call(stock, attributes, options, send) {
  const callers = context.active();
  const span = stock.tracer.startSpan(options.method ?? "GET", { kind: SpanKind.CLIENT, attributes }, callers);
  const own = trace.setSpan(callers, span);
  propagation.inject(own, (options.headers = Object.assign({}, options.headers)));
  let isOver = false;
  const end = () => {
    if (!isOver) span.end();
    isOver = true;
  };
  /** @type {(error: unknown) => void} */
  const fail = (error) => {
    if (!isOver) handOver(stock, span)._onOutgoingRequestError(span, {}, NO_START, error);
    isOver = true;
  };
  try {
    const request = context.with(own, send);
    bindEvents(callers, request);
    request.prependListener("response", (response) => {
      if (request.listenerCount("response") <= 1) response.resume();
      describeResponse(stock, span, response);
      bindEvents(callers, response);
      response.on(errorMonitor, fail).on("end", () => {
        if (!isOver && response.aborted && !response.complete) span.setStatus({ code: SpanStatusCode.ERROR });
        end();
      });
    });
    return request.on(errorMonitor, fail).on("close", () => request.aborted || end());
  } catch (error) {
    fail(error);
    throw error;
  }
}

function quickenHttp() {
  onLoad(FILE, ({ HttpInstrumentation: { prototype } = class {} }) => {
    const { _incomingRequestFunction: stockIncoming, _outgoingRequestFunction: stockOutgoing } = prototype;
    const [serverHasDefaults, clientHasDefaults] = [defaultsTest(VERSIONS), defaultsTest(VERSIONS)];
    /** @type {(this: Instrumentation, scheme: string, emit: Emit) => Emit} */
    prototype._incomingRequestFunction = function (scheme, emit) {
      const [stock, stockHook] = [this, stockIncoming.apply(this, arguments)];
      if (!VERSIONS.test(stock.instrumentationVersion)) return stockHook;
      return function (event, request, response) {
        const attributes = event === "request" && serverHasDefaults(stock, stock._httpServerDurationHistogram) && serverAttributes(request, scheme);
        if (!attributes) return stockHook.apply(this, arguments);
        return serve(stock, attributes, request, response, () => Reflect.apply(emit, this, arguments));
      };
    };
    /** @type {(this: Instrumentation, scheme: string, send: Send) => Send} */
    prototype._outgoingRequestFunction = function (scheme, send) {
      const [stock, stockSend] = [this, stockOutgoing.apply(this, arguments)];
      /** @type {Send} */
      const stockHook = function (...given) {
        const request = stockSend.apply(this, given);
        considered.add(Object(request));
        return request;
      };
      if (!VERSIONS.test(stock.instrumentationVersion)) return stockHook;
      return function (...given) {
        const callback = typeof given.at(-1) === "function" ? given.slice(-1) : [];
        const options = clientHasDefaults(stock, stock._httpClientDurationHistogram) && optionsOf(given, given.length - callback.length);
        const attributes = options && clientAttributes(options, scheme);
        if (!attributes) return stockHook.apply(this, given);
        return call(stock, attributes, options, () => send.call(this, options, ...callback));
      };
    };
  });
}

exports.quickenHttp = quickenHttp;
