"use strict";
// Requests to the agent. Both of its OTLP ports answer plain HTTP.

// Taken before the SDK patches the module, so that these requests are not traced.
const { Agent, request } = require("node:http");
const { text } = require("node:stream/consumers");
const { MessageChannel, Worker, receiveMessageOnPort, workerData } = require("node:worker_threads");

const INTRODUCTION_PATH = "/api/v1/crumb";
const TIMEOUT_MS = 2000;
const connections = new Agent({ keepAlive: true });

/**
 * @param {string} endpoint
 * @returns {string} Its `host:port`.
 */
function addressOf(endpoint) {
  return endpoint.trim().replace(/^\w+:\/\//, "").split("/")[0];
}

/** @returns {string} The `host:port` to which the SDK exports. */
function agentAddress() {
  const { OTEL_EXPORTER_OTLP_TRACES_ENDPOINT: traces, OTEL_EXPORTER_OTLP_ENDPOINT: all } = process.env;
  return addressOf(traces || all || "localhost:4318");
}

/**
 * @param {string} url
 * @param {string} [body] Makes it a POST.
 * @returns {Promise<string>}
 */
async function send(url, body) {
  const [method, headers] = [body ? "POST" : "GET", { "content-type": "application/json" }];
  const options = { method, headers, agent: connections, signal: AbortSignal.timeout(TIMEOUT_MS) };
  /** @type {import("node:http").IncomingMessage} */
  const response = await new Promise((resolve, reject) => request(url, options, resolve).on("error", reject).end(body));
  const content = await text(response);
  if (response.statusCode !== 200) throw new Error(`${method} ${url} answered ${response.statusCode}`);
  return content;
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
 * @returns {string} Empty if no agent answers.
 */
function askAndWait(address) {
  const [done, { port1, port2: port }] = [new Int32Array(new SharedArrayBuffer(4)), new MessageChannel()];
  // With no options from the environment, the worker does not load the SDK.
  const options = { workerData: { address, done, port }, transferList: [port], env: {}, execArgv: [] };
  new Worker(__filename, options).on("error", () => {}).unref();
  Atomics.wait(done, 0, 0, 2 * TIMEOUT_MS);
  return receiveMessageOnPort(port1)?.message ?? "";
}

if (require.main === module && workerData) {
  const { address, done, port } = workerData;
  ask(address)
    .catch(() => "")
    .then((answer) => {
      port.postMessage(answer);
      Atomics.store(done, 0, 1);
      Atomics.notify(done, 0);
    });
}

module.exports = { addressOf, agentAddress, ask, askAndWait, send };
