"use strict";
// A middleware may inject into its own response. A client with that trail could pass for a service of the fleet.

const { StreamResponse } = require("./http2.js");
const native = require("./native.js");

const STATE_LINE = /^(tracestate: )(.*)\r\n/gim;
/** @type {WeakSet<object>} */
const filtered = new WeakSet();

/** @type {(tracestate: string) => string} */
const withoutTrail = (tracestate) => tracestate.split(",").filter((member) => !member.trim().startsWith("bt=")).join();

/**
 * Takes any trail out of the response's `tracestate`, and answers its call.
 * @param {import("./http.js").Exchange} exchange Its request has made a call from a span that is no client's or producer's.
 */
function filterResponse(exchange) {
  if (filtered.has(exchange) || exchange.response.headersSent) return;
  filtered.add(exchange);
  /** @type {(tracestate: string) => string} */
  const takeBack = (tracestate) => (native.takeBack(exchange.slot, tracestate), withoutTrail(tracestate));
  if (exchange.response instanceof StreamResponse) filterStream(Object(exchange.socket), takeBack);
  else filterHead(Object(exchange.response), takeBack);
}

/**
 * @param {{_header: string, _storeHeader(...given: unknown[]): void}} response That method makes the head, however its headers were given.
 * @param {(tracestate: string) => string} takeBack
 */
function filterHead(response, takeBack) {
  const stockStore = response._storeHeader;
  response._storeHeader = (...given) => {
    stockStore.apply(response, given);
    response._header = response._header.replace(STATE_LINE, (_, name, value) => {
      const others = takeBack(value);
      return others && `${name}${others}\r\n`;
    });
  };
}

/**
 * @param {{respond(headers?: object, options?: object): void}} stream
 * @param {(tracestate: string) => string} takeBack
 */
function filterStream(stream, takeBack) {
  const stockRespond = stream.respond;
  stream.respond = (headers, options) => {
    const name = Object.keys(headers ?? {}).find((name) => name.toLowerCase() === "tracestate");
    stockRespond.call(stream, name ? { ...headers, [name]: takeBack(String(Object(headers)[name])) || undefined } : headers, options);
  };
}

module.exports = { filterResponse, withoutTrail };
