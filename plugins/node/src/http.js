"use strict";
// Response trails, in and out, through the diagnostics channels of `node:http` and `fetch`.

const { subscribe } = require("node:diagnostics_channel");
const trail = require("./trail.js");

/** @typedef {import("node:http").IncomingMessage} IncomingMessage */
/** @typedef {{request: IncomingMessage, response: import("node:http").ServerResponse}} Exchange */

/**
 * Whether a request failed before any of it was sent.
 * @param {{syscall?: string, errors?: object[]}} error With several addresses to try, it holds an error for each.
 * @returns {boolean}
 */
function failedToConnect({ syscall, errors }) {
  return syscall === "connect" || syscall === "getaddrinfo" || (Array.isArray(errors) && errors.every(failedToConnect));
}

/**
 * @param {{headers: unknown[]}} request Its names and values are in turn. Before undici 6 they are one string.
 * @returns {string | undefined}
 */
function undiciTracestate({ headers }) {
  const place = Array.isArray(headers) ? headers.lastIndexOf("tracestate") : -1;
  return place < 0 ? undefined : String(headers[place + 1]);
}

/**
 * Reports each response to a traced request, and takes its trail off so that a proxying handler cannot pass it on.
 * A failure to connect is reported as a response with no trail, since that call can have no receiver running on.
 * @param {(tracestate: string, header: string, proxied: boolean) => void} onReply
 */
function watchReplies(onReply) {
  subscribe("http.client.response.finish", (message) => {
    const { request, response } =
      /** @type {{request: import("node:http").ClientRequest, response: IncomingMessage}} */ (message);
    const tracestate = request.getHeader("tracestate");
    if (typeof tracestate !== "string") return;
    const { headers } = response;
    const proxied = trail.PROXY_HEADERS.some((name) => name in headers);
    onReply(tracestate, String(headers[trail.REPLY_HEADER] ?? ""), proxied);
    delete headers[trail.REPLY_HEADER];
  });
  subscribe("undici:request:headers", (message) => {
    // Names and values in turn, as strings or buffers.
    const { request, response } = /** @type {Record<string, {headers: unknown[]}>} */ (message);
    const tracestate = undiciTracestate(request);
    if (!tracestate || !Array.isArray(response.headers)) return;
    const names = response.headers.map((text, place) => (place % 2 ? "" : String(text).toLowerCase()));
    const place = names.indexOf(trail.REPLY_HEADER);
    const header = place < 0 ? "" : String(response.headers.splice(place, 2)[1]);
    const proxied = trail.PROXY_HEADERS.some((name) => names.includes(name));
    onReply(tracestate, header, proxied);
  });
  subscribe("http.client.request.error", (message) => {
    const { request, error } = /** @type {{request: import("node:http").ClientRequest, error: object}} */ (message);
    if (failedToConnect(error ?? {})) onReply(String(request.getHeader("tracestate")), "", false);
  });
  subscribe("undici:request:error", (message) => {
    const { request, error } = /** @type {{request: {headers: unknown[]}, error?: object}} */ (message);
    if (failedToConnect(error ?? {})) onReply(undiciTracestate(request) ?? "", "", false);
  });
}

/**
 * Returns a function that, called as a request's span starts, gives the request and its response.
 * @returns {() => Exchange | undefined}
 */
function watchRequests() {
  // The channel fires just before the instrumentation starts the request's span.
  /** @type {Exchange | undefined} */
  let latest;
  subscribe("http.server.request.start", (message) => {
    latest = /** @type {Exchange} */ (message);
  });
  return () => {
    const exchange = latest;
    latest = undefined;
    return exchange?.response.closed ? undefined : exchange;
  };
}

/**
 * Gives a trail to the response of a request that had one.
 * @param {Exchange} exchange
 * @param {import("./visit.js").Visit} visit
 * @param {{crumb: string}} link
 */
function answerTrail({ request, response }, visit, link) {
  if (!visit.begin.inbound || !request.headers.tracestate?.includes(visit.begin.inbound)) return;
  const { localAddress = "", localPort } = request.socket;
  const host = localAddress.replace(/^::ffff:/, "");
  const address = host && (host.includes(":") ? `[${host}]:${localPort}` : `${host}:${localPort}`);
  visit.onServed = () => {
    if (!response.headersSent) response.setHeader(trail.REPLY_HEADER, trail.reply(link.crumb, visit.served, address));
  };
  visit.onServed();
}

module.exports = { answerTrail, watchReplies, watchRequests };
