"use strict";
// The stock instrumentation's attributes for a usual request. Each function gives nothing for any other request.

const { isPlain } = require("./usual.js");

/** @typedef {import("@opentelemetry/api").Attributes} Attributes */
/** @typedef {import("node:http").RequestOptions} RequestOptions */

const BYTE = String.raw`(?:25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)`;
const IPV4 = String.raw`(?:${BYTE}\.){3}${BYTE}`;
// A URL with such a host is valid. In a name, the last label must not be a number.
const HOST = new RegExp(String.raw`^(?!.*xn--)(${IPV4}|(?:[\w-]+\.)*[a-z][\w-]*)(?::([1-9]\d{0,4}))?$`, "i");
const PLAIN_URL = new RegExp(String.raw`^(https?:)//(?!.*xn--)((${IPV4}|(?:[a-z\d-]+\.)*[a-z][a-z\d-]*)(?::([1-9]\d{0,4}))?)(/.*)?$`);
const FIRST_CLIENT = new RegExp(`^${IPV4}(?=,|$)`);

/**
 * @param {import("node:http").IncomingMessage} request
 * @param {string} scheme
 * @returns {Attributes | undefined}
 */
function serverAttributes({ method, url: target, headers, socket, httpVersion }, scheme) {
  const host = HOST.exec(headers.host ?? "");
  if (!host || !isPlain(method, target) || "forwarded" in headers || "x-forwarded-host" in headers) return undefined;
  const { "x-forwarded-for": clients, "user-agent": userAgent } = headers;
  const peer = socket.remoteAddress;
  const client = clients ? FIRST_CLIENT.exec(String(clients))?.[0] : peer;
  const port = Number(host[2] ?? (scheme === "https" ? 443 : 80));
  if (!client || port > 65_535) return undefined;
  const mark = target.indexOf("?");
  /** @type {Attributes} */
  const attributes = {
    "http.request.method": method,
    "url.scheme": scheme,
    "server.address": host[1],
    "server.port": port,
    "client.address": client,
    "network.peer.address": peer,
    "network.peer.port": socket.remotePort,
    "network.protocol.version": httpVersion,
    "url.path": mark < 0 ? target : target.slice(0, mark),
  };
  if (userAgent !== undefined) attributes["user_agent.original"] = userAgent;
  if (mark >= 0) attributes["url.query"] = target.slice(mark + 1);
  return attributes;
}

/**
 * A copy of the options of `http.request`.
 * @param {unknown[]} given Its arguments.
 * @param {number} count How many of them come before the callback.
 * @returns {RequestOptions | undefined}
 */
function optionsOf([first, second], count) {
  if (count === 1 && first?.constructor === Object && !("href" in Object(first))) {
    /** @type {RequestOptions} */
    const options = first;
    return { protocol: options.host ? "http:" : undefined, ...options };
  }
  const isText = typeof first === "string";
  const url = (isText || first instanceof URL) && PLAIN_URL.exec(isText ? first : first.href);
  if (!url || count > 2 || (count === 2 && second?.constructor !== Object) || url[4] === "80" || url[4] === "443") return undefined;
  /** @type {RequestOptions} */
  const options = { protocol: url[1], hostname: url[3], path: url[5] ?? "/" };
  if (url[4]) options.port = Number(url[4]);
  if (isText) options.host = url[2];
  return count === 2 ? Object.assign(options, second) : options;
}

/**
 * @param {RequestOptions} options
 * @param {string} scheme
 * @returns {Attributes | undefined}
 */
function clientAttributes({ method = "GET", protocol, host, hostname, port, path = "/", auth, headers = {} }, scheme) {
  const named = typeof (host || hostname) === "string" && HOST.exec(host || hostname || "");
  if (!named || auth || !isPlain(method, path) || !headers || Array.isArray(headers)) return undefined;
  const number = Number(port || (host && named[2]) || (protocol === "https:" ? 443 : 80));
  if (!(Number.isInteger(number) && number > 0 && number <= 65_535) || (port && String(port) !== String(number))) return undefined;
  const shownPort = port && !named[2] && number !== 80 && number !== 443 ? `:${port}` : "";
  /** @type {Attributes} */
  const attributes = {
    "http.request.method": method,
    "server.address": hostname || named[1],
    "server.port": number,
    "url.full": `${protocol || `${scheme}:`}//${named[0]}${shownPort}${path}`,
  };
  const userAgent = Object(headers)["user-agent"];
  if (userAgent !== undefined) attributes["user_agent.original"] = userAgent;
  return attributes;
}

module.exports = { clientAttributes, optionsOf, serverAttributes };
