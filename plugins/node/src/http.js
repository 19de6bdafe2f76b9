"use strict";
// Response trails, in and out, through the diagnostics channels of `node:http` and `fetch`.

const channels = require("node:diagnostics_channel");
const { errorMonitor } = require("node:events");
const { guarded } = require("./guard.js");
const trail = require("./trail.js");

/** @typedef {import("node:http").IncomingMessage} IncomingMessage */
/**
 * @typedef {object} Exchange
 * @property {IncomingMessage} request
 * @property {import("node:http").ServerResponse} response
 * @property {import("node:net").Socket} socket
 * @property {import("./bodies.js").Body} [body]
 */

/** @type {WeakMap<import("node:net").Socket, boolean>} Whether this server had ended it before its client did. */
const endedHere = new WeakMap();
/** @type {WeakMap<object, "client" | "callee">} Whose connection had an error first. A proxy passes it to the other. */
const errorOrigins = new WeakMap();

/** @type {(origin: "client" | "callee") => (error: unknown) => void} */
const notingErrors = (origin) => (error) => void (error instanceof Object && !errorOrigins.has(error) && errorOrigins.set(error, origin));
const [noteClientsError, noteCalleesError] = [notingErrors("client"), notingErrors("callee")];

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
 * Takes the trail off each of the three views of a response's headers.
 * @param {IncomingMessage} response
 * @returns {string}
 */
function takeTrail(response) {
  const header = response.headers[trail.REPLY_HEADER];
  if (header === undefined) return "";
  // Each of these is made from the raw headers on first use, by their first count.
  for (const view of [response.headers, response.headersDistinct]) delete view[trail.REPLY_HEADER];
  response.rawHeaders = response.rawHeaders.filter((_, place, all) => all[place & ~1].toLowerCase() !== trail.REPLY_HEADER);
  return String(header);
}

/**
 * Reports each response to a traced request, and takes its trail off so that a proxying handler cannot pass it on.
 * A failure to connect is reported as a response with no trail, since that call can have no receiver running on.
 * @param {(tracestate: string, header: string, proxied: boolean) => void} onReply
 * @param {(tracestate: string) => void} onUpgrade
 * @param {() => void} countLoss
 */
function watchReplies(onReply, onUpgrade, countLoss) {
  /** @type {(name: string, hook: (message: unknown) => void) => void} */
  const subscribe = (name, hook) => channels.subscribe(name, guarded(hook, countLoss));
  subscribe("http.client.response.finish", (message) => {
    const { request, response } =
      /** @type {{request: import("node:http").ClientRequest, response: IncomingMessage}} */ (message);
    const proxied = trail.PROXY_HEADERS.some((name) => name in response.headers);
    onReply(String(request.getHeader("tracestate")), takeTrail(response), proxied);
  });
  subscribe("http.client.request.start", (message) => {
    const { request } = /** @type {{request: import("node:http").ClientRequest & {res?: IncomingMessage & {upgrade?: boolean}}}} */ (message);
    // No channel tells of an upgrade, and a listener for one would keep its connection open.
    const noteUpgrade = () => void (request.res?.upgrade && onReply(String(request.getHeader("tracestate")), "", false));
    request.prependOnceListener("close", guarded(noteUpgrade, countLoss));
  });
  subscribe("undici:request:create", (message) => {
    const { request } = /** @type {{request: {headers: unknown[], upgrade?: unknown}}} */ (message);
    // No channel tells of this upgrade either. The method's name depends on the version.
    for (const name of request.upgrade ? ["onUpgrade", "onRequestUpgrade"] : []) {
      const [stock, note] = [Reflect.get(request, name), guarded(() => onUpgrade(undiciTracestate(request) ?? ""), countLoss)];
      /** @type {(...answer: unknown[]) => unknown} */
      const upgrade = (...answer) => {
        queueMicrotask(note);
        return stock.apply(request, answer);
      };
      if (stock) Object.defineProperty(request, name, { value: upgrade, configurable: true, writable: true });
    }
  });
  subscribe("undici:request:headers", (message) => {
    // Names and values in turn, as strings or buffers.
    const { request, response } = /** @type {Record<string, {headers: unknown[]}>} */ (message);
    if (!Array.isArray(response.headers)) return;
    const names = response.headers.map((text, place) => (place % 2 ? "" : String(text).toLowerCase()));
    const place = names.indexOf(trail.REPLY_HEADER);
    const header = place < 0 ? "" : String(response.headers.splice(place, 2)[1]);
    const proxied = trail.PROXY_HEADERS.some((name) => names.includes(name));
    onReply(undiciTracestate(request) ?? "", header, proxied);
  });
  subscribe("net.client.socket", (message) => {
    /** @type {{socket: import("node:events").EventEmitter}} */ (message).socket.on(errorMonitor, noteCalleesError);
  });
  subscribe("http.client.request.error", (message) => {
    const { request, error } = /** @type {{request: import("node:http").ClientRequest, error: object}} */ (message);
    noteCalleesError(error);
    if (failedToConnect(error ?? {})) onReply(String(request.getHeader("tracestate")), "", false);
  });
  subscribe("undici:request:error", (message) => {
    const { request, error } = /** @type {{request: {headers: unknown[]}, error?: object}} */ (message);
    noteCalleesError(error);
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
  channels.subscribe("http.server.request.start", (message) => {
    const { request, response, socket } = /** @type {Exchange} */ (message);
    latest = { request, response, socket };
    if (endedHere.has(socket)) return;
    endedHere.set(socket, false);
    /** @type {import("node:events").EventEmitter} */ (socket).on(errorMonitor, noteClientsError);
    // The server's own listener answers a client's end with its own.
    socket.prependOnceListener("end", () => endedHere.set(socket, socket.writableEnded));
  });
  return () => {
    const exchange = latest;
    latest = undefined;
    return exchange?.response.closed ? undefined : exchange;
  };
}

/**
 * Gives a trail to the response of a request that had one. Only a caller inside the fleet is told of hosts.
 * @param {Exchange} exchange
 * @param {import("./visit.js").Visit} visit
 * @param {{crumb: string}} link
 */
function answerTrail({ request, response, socket }, visit, link) {
  const [{ isSigned, inbound, traceId }, tracestate] = [visit.begin, String(request.headers.tracestate ?? "")];
  const stray = isSigned ? undefined : trail.strayReply(tracestate, traceId);
  if (!stray && !(isSigned && tracestate.includes(inbound))) return;
  const { localAddress = "", localPort } = socket;
  const host = localAddress.replace(/^::ffff:/, "");
  const address = host && (host.includes(":") ? `[${host}]:${localPort}` : `${host}:${localPort}`);
  // Every head is written through this method. After a `setHeader`, `writeHead` would read its arguments otherwise.
  const stockStore = Reflect.get(response, "_storeHeader");
  /** @type {(statusLine: string, headers: unknown) => void} */
  const store = (statusLine, headers) => {
    const header = stray ?? trail.reply(link.crumb, visit.served, address, trail.echo(inbound));
    stockStore.call(response, `${statusLine}${trail.REPLY_HEADER}: ${header}\r\n`, headers);
  };
  Object.defineProperty(response, "_storeHeader", { value: store, configurable: true, writable: true });
}

module.exports = { answerTrail, endedHere, errorOrigins, watchReplies, watchRequests };
