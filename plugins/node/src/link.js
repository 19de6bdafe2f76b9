"use strict";
// The timer that learns the host's crumb and sends notes: spans that carry only a stamp.

// Taken before the SDK patches the module, so that these requests are not traced.
const { Agent, request } = require("node:http");
const { text } = require("node:stream/consumers");
const { diag } = require("@opentelemetry/api");
const { ATTRIBUTE } = require("./visit.js");

const INTERVAL_MS = 200;
const CRUMB_LIFE_MS = 1000;
const TIMEOUT_MS = 2000;
// While the agent is away the oldest notes are dropped, which leaves their visits short.
const MAX_UNSENT = 50_000;

/**
 * The `host:port` to which the SDK exports. Both of the agent's OTLP ports answer plain HTTP.
 * @returns {string}
 */
function agentAddress() {
  const { OTEL_EXPORTER_OTLP_TRACES_ENDPOINT: traces, OTEL_EXPORTER_OTLP_ENDPOINT: all } = process.env;
  return (traces || all || "localhost:4318").trim().replace(/^\w+:\/\//, "").split("/")[0];
}

/**
 * @param {string} key
 * @param {string} stringValue
 * @returns {object[]}
 */
function attributes(key, stringValue) {
  return [{ key, value: { stringValue } }];
}

class Link {
  service = "unknown_service";
  #process;
  #address;
  #agent = new Agent({ keepAlive: true });
  /** @type {object[]} */
  #unsent = [];
  #crumbExpires = 0;
  #warned = false;
  /** @type {Promise<void> | undefined} */
  #sending;
  /** @type {NodeJS.Timeout | undefined} */
  #timer;

  /**
   * @param {import("./visit.js").Process} process
   * @param {string} address
   */
  constructor(process, address) {
    this.#process = process;
    this.#address = address;
  }

  start() {
    this.#timer = setInterval(() => this.#tick(), INTERVAL_MS).unref();
    this.#tick();
  }

  /** @returns {Promise<void>} */
  stop() {
    clearInterval(this.#timer);
    return this.flush();
  }

  /** @returns {Promise<void>} */
  async flush() {
    await this.#sending;
    await this.#tick();
  }

  /** @returns {Promise<void>} */
  #tick() {
    for (const visit of this.#process.changed) {
      const stamp = visit.note();
      if (!stamp) continue;
      this.#unsent.push({ traceId: visit.traceId, spanId: "f".repeat(16), attributes: attributes(ATTRIBUTE, stamp) });
    }
    this.#process.changed.clear();
    this.#unsent.splice(0, this.#unsent.length - MAX_UNSENT);
    return (this.#sending ??= this.#send().finally(() => (this.#sending = undefined)));
  }

  async #send() {
    const spans = this.#unsent.splice(0);
    try {
      // Notes go only to an endpoint that has just shown itself to be an agent.
      if (performance.now() >= this.#crumbExpires) {
        const { crumb } = JSON.parse(await this.#request("GET", "/api/v1/crumb"));
        if (!/^[\w-]{12}$/.test(crumb)) throw new Error("malformed crumb");
        this.#process.crumb = crumb;
        this.#crumbExpires = performance.now() + CRUMB_LIFE_MS;
      }
      if (spans.length > 0) {
        const resource = { attributes: attributes("service.name", this.service) };
        const body = JSON.stringify({ resourceSpans: [{ resource, scopeSpans: [{ spans }] }] });
        await this.#request("POST", "/v1/traces", body);
      }
      this.#warned = false;
    } catch (error) {
      this.#unsent = spans.concat(this.#unsent);
      this.#crumbExpires = 0;
      if (!this.#warned) diag.warn(`No Backtrail agent answers at ${this.#address}; still trying: ${error}`);
      this.#warned = true;
    }
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {string} [body]
   * @returns {Promise<string>}
   */
  async #request(method, path, body) {
    const headers = { "content-type": "application/json" };
    const options = { method, headers, agent: this.#agent, signal: AbortSignal.timeout(TIMEOUT_MS) };
    /** @type {import("node:http").IncomingMessage} */
    const response = await new Promise((resolve, reject) => {
      request(`http://${this.#address}${path}`, options, resolve).on("error", reject).end(body);
    });
    const content = await text(response);
    if (response.statusCode !== 200) throw new Error(`${method} ${path} answered ${response.statusCode}`);
    return content;
  }
}

exports.INTERVAL_MS = INTERVAL_MS;
exports.Link = Link;
exports.agentAddress = agentAddress;
