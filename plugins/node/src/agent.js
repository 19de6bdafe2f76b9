"use strict";
// Requests to the agent. Both of its OTLP ports answer plain HTTP.

const { randomBytes } = require("node:crypto");
// Taken before the SDK patches the module, so that these requests are not traced.
const { Agent, request } = require("node:http");
const { connect } = require("node:net");
const { unescape } = require("node:querystring");
const { text } = require("node:stream/consumers");
const { MessageChannel, Worker, receiveMessageOnPort } = require("node:worker_threads");
const { ROOT_CONTEXT, context, createContextKey } = require("@opentelemetry/api");

const INTRODUCTION_PATH = "/api/v1/crumb";
const TIMEOUT_MS = 2000;
// A name that HTTP allows, but for those that describe a body, since the plug-in's bodies are its own.
const LISTED_HEADER = /^\s*(?!content-|transfer-encoding\b)([\w!#$%&'*+.^`|~-]+)\s*=(.*)$/is;
const HEADER_VALUE = /^[\t -~]*$/;
// By this the agent notices the death of a process or thread that lacks its folder.
const PROCESS = randomBytes(8).toString("hex");
const connections = new Agent({ keepAlive: true });
/** @type {WeakSet<object>} The workers and requests that are made here, which are no work of the application's. */
const ownWork = new WeakSet();
// The instrumentations of `net` and `dns` lie beneath that module. This key is how the SDK's exporters avoid them.
const SUPPRESS_TRACING = createContextKey("OpenTelemetry SDK Context Key SUPPRESS_TRACING");
const UNTRACED = ROOT_CONTEXT.setValue(SUPPRESS_TRACING, true);
// It is text, and not this file, because a bundler makes this file the whole application.
const ASKING_WORKER = `
  const { url, headers, done, port, timeoutMs } = require("node:worker_threads").workerData;
  const { text } = require("node:stream/consumers");
  const finish = (answer) => {
    port.postMessage(answer);
    Atomics.store(done, 0, 1);
    Atomics.notify(done, 0);
  };
  const read = (response) => response.statusCode === 200 ? text(response).then(finish, () => finish("")) : finish(response.statusCode < 500 && response.statusCode !== 401 ? false : "");
  require("node:http").get(url, { headers, agent: false, signal: AbortSignal.timeout(timeoutMs) }, read).on("error", ({ code }) => finish(/^HPE_/.test(code) ? false : ""));
`;

/** The agent has read a request, and will never take it. */
class Refusal extends Error {}

/** The agent has answered 401. */
class Unauthorized extends Error {}

/** The endpoint has answered as neither an agent does, nor a proxy whose agent is down. */
class Stranger extends Error {}

/** @type {(error: unknown) => boolean} */
const isOtherProtocol = (error) => /^HPE_/.test(Object(error).code);

/** @type {(error: unknown) => boolean} Also for an answer in another protocol, or one that is not JSON. */
const isStrangers = (error) => error instanceof Stranger || error instanceof SyntaxError || isOtherProtocol(error);

/**
 * @param {string} endpoint
 * @returns {string} Its `host:port`.
 */
function addressOf(endpoint) {
  return endpoint.trim().replace(/^\w+:\/\//, "").split("/")[0];
}

/** @type {(name: string) => string} */
const setting = (name) => process.env[`OTEL_EXPORTER_OTLP_TRACES_${name}`] || process.env[`OTEL_EXPORTER_OTLP_${name}`] || "";

/** @returns {string} The `host:port` to which the SDK exports. */
function agentAddress() {
  return addressOf(setting("ENDPOINT") || "localhost:4318");
}

/** @returns {Record<string, string>} The headers with which the SDK exports, such as the agent's token. */
function agentHeaders() {
  /** @type {Record<string, string>} */
  const headers = { "content-type": "application/x-protobuf", "backtrail-process": PROCESS };
  const endpoint = (setting("ENDPOINT") || "http://").trim().toLowerCase();
  // What the SDK sends by TLS must not go out in clear.
  if (!(endpoint.includes("://") ? endpoint.startsWith("http://") : setting("INSECURE").toLowerCase() === "true")) return headers;
  for (const member of setting("HEADERS").split(",")) {
    const [, name, encoded = ""] = LISTED_HEADER.exec(member) ?? [];
    const value = unescape(encoded).trim();
    if (name && HEADER_VALUE.test(value)) headers[name.toLowerCase()] = value;
  }
  return headers;
}

/**
 * @param {string} url
 * @param {Buffer} [body] Makes it a POST.
 * @returns {Promise<string>}
 */
async function send(url, body) {
  const [method, headers] = [body ? "POST" : "GET", agentHeaders()];
  const options = { method, headers, agent: connections, signal: AbortSignal.timeout(TIMEOUT_MS) };
  /** @type {import("node:http").IncomingMessage} */
  const response = await new Promise((resolve, reject) => {
    context.with(UNTRACED, () => ownWork.add(request(url, options, resolve).on("error", reject).end(body)));
  });
  const content = await text(response);
  if (response.statusCode === 200) return content;
  if (response.statusCode === 401) throw new Unauthorized();
  const status = Number(response.statusCode);
  const Failure = !body && status < 500 ? Stranger : status === 400 || status === 413 ? Refusal : Error;
  throw new Failure(`${method} ${url} answered ${response.statusCode}`);
}

/**
 * Posts an empty export, unless the endpoint's last answer was in another protocol, such as gRPC.
 * @param {string} address
 * @param {unknown} error
 * @returns {Promise<boolean>}
 */
async function takesExports(address, error) {
  return isOtherProtocol(error) || send(`http://${address}/v1/traces`, Buffer.alloc(0)).then(() => true, () => false);
}

/**
 * Asks for the agent's crumb and folder.
 * @param {string} address
 * @returns {Promise<string>}
 */
function ask(address) {
  return send(`http://${address}${INTRODUCTION_PATH}`);
}

/**
 * The same through a worker thread, for a process that may begin its work before its event loop runs.
 * @param {string} address
 * @param {number} [timeoutMs]
 * @returns {string | false} Empty if no agent answers, and false if the answer is one that no agent gives.
 */
function askAndWait(address, timeoutMs = TIMEOUT_MS) {
  const [done, { port1, port2: port }] = [new Int32Array(new SharedArrayBuffer(4)), new MessageChannel()];
  // With no options from the environment, the worker does not load the SDK.
  const workerData = { url: `http://${address}${INTRODUCTION_PATH}`, headers: agentHeaders(), done, port, timeoutMs };
  const options = { eval: true, workerData, transferList: [port], env: {}, execArgv: [] };
  const worker = new Worker(ASKING_WORKER, options);
  ownWork.add(worker);
  worker.on("error", () => {}).unref();
  Atomics.wait(done, 0, 0, timeoutMs);
  return receiveMessageOnPort(port1)?.message ?? "";
}

/**
 * A connection that is kept open, because a write to one reaches the kernel at once, and so outlives this process. A new
 * connection needs a turn of the event loop. Its answers are not read, so whatever it takes must be sent again.
 */
class Hotline {
  /** @type {import("node:net").Socket | undefined} */
  #socket;

  /**
   * @param {string} address
   * @returns {Promise<void>} Also if it fails.
   */
  async keepOpen(address) {
    if (this.#socket?.writable) return;
    const { hostname, port } = new URL(`http://${address}`);
    const options = { host: hostname.replace(/^\[|]$/g, ""), port: Number(port || 80), noDelay: true, timeout: TIMEOUT_MS };
    const socket = context.with(UNTRACED, () => connect(options));
    socket.on("error", () => {}).on("timeout", () => socket.destroy());
    await new Promise((resolve) => socket.on("connect", resolve).on("close", resolve));
    this.#socket = socket.setTimeout(0).resume().unref();
  }

  /** @param {Buffer} body An export request. It is left out while the agent is not reading. */
  post(body) {
    if (!this.#socket?.writable) return;
    const headers = Object.entries({ host: "agent", ...agentHeaders(), "content-length": body.length });
    const head = `POST /v1/traces HTTP/1.1\r\n${headers.map(([name, value]) => `${name}: ${value}\r\n`).join("")}\r\n`;
    this.#socket.write(Buffer.concat([Buffer.from(head), body]));
    // A write that the kernel has not taken would keep the process from ending.
    if (this.#socket.writableLength > 0) this.#socket.destroy();
  }
}

module.exports = { Hotline, PROCESS, Refusal, SUPPRESS_TRACING, Unauthorized, addressOf, agentAddress, agentHeaders, ask, askAndWait, isStrangers, ownWork, send, takesExports };
