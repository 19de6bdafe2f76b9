"use strict";
// The way to the agent: a spool if this process can reach the agent's folder, and otherwise OTLP from a timer.

const { randomBytes } = require("node:crypto");
const { readFileSync, statSync } = require("node:fs");
const { resolve } = require("node:path");
const { diag } = require("@opentelemetry/api");
const agent = require("./agent.js");
const otlp = require("./otlp.js");
const { FAILURES_BYTES, Spool } = require("./spool.js");
const { UNKNOWN_CRUMB } = require("./trail.js");

const INTERVAL_MS = 200;
const INTRODUCTION_LIFE_MS = 1000;
const MAX_UNSENT_CHARACTERS = 16 << 20;
// A failure takes this much of its visit with it, which an idle connection holds without waiting.
const MAX_COMPANION_CHARACTERS = 48 << 10;
// The rest follows on a connection of its own, which may not take it.
const MAX_REST_CHARACTERS = 1 << 20;
const KEY_FILE = "trail.key";
// The agent lists its host as one that may hold unreported visits for as long as it gets this note.
const HEARTBEAT_TRACE = "f".repeat(32);

/** @typedef {[source: string, span: string, visit: string]} Line */

/** An outlet whose lines wait for the link's timer. A line that finds it full leaves its visit short, and a failure is counted. */
class Outbox {
  /** How long a line may wait in this process, with time to send it. */
  delayMs = 700;
  /** @type {Line[]} */
  #lines = [];
  /** @type {Map<string, Set<Line>>} Those of each visit that have not been sent, or gone with a failure. */
  #byVisit = new Map();
  #characters = 0;
  /** The failures that were dropped since the last note about them, and the source of the latest. */
  #dropped = { failures: 0, source: "" };
  /** Takes each failure at once. The agent counts a line once, though it comes by both ways. */
  hotline = new agent.Hotline();
  /** Takes what did not fit beside a failure. */
  overflow = new agent.Hotline();
  #hurry;

  /** @param {() => void} hurry Has the lines sent without waiting for the timer. */
  constructor(hurry) {
    this.#hurry = hurry;
  }

  /**
   * @param {string} source
   * @param {string} span
   * @param {boolean} [isFailure]
   * @param {string} [visit]
   */
  write(source, span, isFailure, visit = "") {
    if (this.#characters + span.length > MAX_UNSENT_CHARACTERS + (isFailure ? FAILURES_BYTES : 0)) {
      if (isFailure) this.#dropped = { failures: this.#dropped.failures + 1, source };
      return;
    }
    /** @type {Line} */
    const line = [source, span, visit];
    const unsent = this.#byVisit.get(visit) ?? new Set();
    this.#queue(line);
    if (!isFailure) return void this.#byVisit.set(visit, unsent.add(line));
    this.#byVisit.delete(visit);
    const earlier = [...unsent];
    this.hotline.post(requestOf([...takeFirst(earlier, MAX_COMPANION_CHARACTERS), line]));
    const rest = takeFirst(earlier, MAX_REST_CHARACTERS);
    if (rest.length > 0) this.overflow.post(requestOf(rest));
    this.#hurry();
  }

  /** @param {Line} line */
  #queue(line) {
    this.#characters += line[1].length;
    this.#lines.push(line);
  }

  /** @param {Line} line */
  #forget(line) {
    const [, span, visit] = line;
    const unsent = this.#byVisit.get(visit);
    this.#characters -= span.length;
    if (unsent?.delete(line) && unsent.size === 0) this.#byVisit.delete(visit);
  }

  /** Queues a note of the dropped failures. The agent knows one that is sent again by its random trace ID. */
  noteDrops() {
    const { failures, source } = this.#dropped;
    this.#dropped = { failures: 0, source: "" };
    if (failures > 0) this.#queue([source, otlp.stamped(otlp.note(randomBytes(16).toString("hex")), `dropped ${failures}`), ""]);
  }

  /**
   * Keeps the lines if the request fails, but drops each that the agent refuses, since it would hold up all others.
   * @param {string} url
   * @param {number} count How many of the oldest lines to send.
   */
  async send(url, count = this.#lines.length) {
    if (count === 0) return;
    try {
      await agent.send(url, requestOf(this.#lines.slice(0, count)));
    } catch (error) {
      if (!(error instanceof agent.Refusal)) throw error;
      if (count > 1) {
        for (const half of [count >> 1, count - (count >> 1)]) await this.send(url, half);
        return;
      }
    }
    for (const line of this.#lines.splice(0, count)) this.#forget(line);
  }
}

/**
 * Removes and returns the first lines that fit in so many characters.
 * @param {Line[]} lines
 * @param {number} room
 * @returns {Line[]}
 */
function takeFirst(lines, room) {
  return lines.splice(0, lines.filter(([, span]) => (room -= span.length) >= 0).length);
}

/**
 * @param {Line[]} lines
 * @returns {string} An export request.
 */
function requestOf(lines) {
  /** @type {Record<string, string[]>} */
  const bySource = {};
  for (const [source, span] of lines) (bySource[source] ??= []).push(span);
  return `{"resourceSpans":[${Object.entries(bySource).map((pair) => otlp.withSpans(...pair)).join(",")}]}`;
}

/**
 * @typedef {object} Hooks
 * @property {() => string} source The process's resource, as OTLP/JSON.
 * @property {() => boolean} seesCalls Whether visits are being counted.
 * @property {() => void} onAgent Called whenever the agent has introduced itself.
 */

class Link {
  crumb = UNKNOWN_CRUMB;
  /** The fleet's key for trails, once it is known. */
  key = "";
  #address;
  #hooks;
  #folder = resolve(process.env.BACKTRAIL_DATA_DIR || "/dev/shm/backtrail", "rings");
  /** @type {Spool | undefined} */
  #spool;
  /** @type {Map<string, Spool>} Open visits may still write to a spool that has been given up, so each is kept. */
  #spools = new Map();
  // While the agent is down, failures wait for the timer like the rest.
  #outbox = new Outbox(() => this.#introductionExpires > 0 && queueMicrotask(() => this.flush()));
  #introductionExpires = 0;
  #warning = "";
  /** @type {Promise<void> | undefined} */
  #sending;

  /**
   * @param {string} address
   * @param {Hooks} hooks
   */
  constructor(address, hooks) {
    this.#address = address;
    this.#hooks = hooks;
    setInterval(() => this.#tick(), INTERVAL_MS).unref();
    try {
      this.#meetAgent(agent.askAndWait(address));
    } catch {
      // The tick asks again, and warns. Meanwhile the key may be in the folder that the agent has left.
      this.key = keyIn(this.#folder);
    }
    this.#tick();
  }

  /**
   * Where a new visit goes. With none, its spans are left to the SDK's exporter.
   * @returns {Spool | Outbox | undefined}
   */
  outlet() {
    if (this.#spool || this.crumb !== UNKNOWN_CRUMB) return this.#spool ?? this.#outbox;
    // The agent is down. If it has left a folder here, it will read that when it is back.
    this.#attach(this.#folder);
    return this.#spool;
  }

  /** Without a spool, the agent learns of a loss from the visit that it leaves short or open. */
  countLoss() {
    this.#spool?.countLoss();
  }

  /** @returns {Promise<void>} */
  async flush() {
    await this.#sending;
    await this.#tick();
  }

  /** @returns {Promise<void>} */
  #tick() {
    try {
      this.#spool?.maintain();
    } catch {
      this.#spool = undefined;
    }
    return (this.#sending ??= this.#send().finally(() => (this.#sending = undefined)));
  }

  async #send() {
    try {
      // Spans go only to an endpoint that has just shown itself to be an agent.
      if (performance.now() >= this.#introductionExpires) {
        const folder = this.#meetAgent(await agent.ask(this.#address));
        this.#introductionExpires = performance.now() + INTRODUCTION_LIFE_MS;
        if (!(this.#spool && this.#hooks.seesCalls())) {
          const stamp = `1 1 note ${this.#outbox.delayMs}\n.`;
          this.#outbox.write(this.#hooks.source(), otlp.stamped(otlp.note(HEARTBEAT_TRACE), stamp));
        }
        this.#warn(this.#spool ? "" : `Backtrail cannot see this process die, because it cannot write to ${folder}`);
      }
      this.#outbox.noteDrops();
      await this.#outbox.send(`http://${this.#address}/v1/traces`);
      for (const line of this.#spool ? [] : [this.#outbox.hotline, this.#outbox.overflow]) await line.keepOpen(this.#address);
    } catch (error) {
      this.#introductionExpires = 0;
      this.#warn(`No Backtrail agent answers at ${this.#address}; still trying: ${error}`);
    }
  }

  /**
   * @param {string} introduction
   * @returns {string} The agent's own name for its folder.
   */
  #meetAgent(introduction) {
    const { crumb, rings, rings_id: id, trail_key: key } = JSON.parse(introduction);
    if (!/^[\w-]{12}$/.test(crumb)) throw new Error("malformed crumb");
    this.#attach([this.#folder, rings].find((folder) => identify(folder) === id));
    [this.crumb, this.key] = [crumb, checkedKey(key)];
    this.#hooks.onAgent();
    return rings;
  }

  /** @param {string | undefined} folder */
  #attach(folder) {
    this.#spool = undefined;
    if (!folder || !identify(folder)) return;
    try {
      const spool = this.#spools.get(folder) ?? new Spool(folder);
      this.#spools.set(folder, spool);
      spool.maintain();
      this.#spool = spool;
    } catch {
      // The folder is not this user's to write in, or is full. The next introduction tries again.
    }
  }

  /** @param {string} warning */
  #warn(warning) {
    if (warning && warning !== this.#warning) diag.warn(warning);
    this.#warning = warning;
  }
}

/**
 * @param {string} folder
 * @returns {string} Its device and inode, or nothing.
 */
function identify(folder) {
  try {
    const found = statSync(folder, { bigint: true, throwIfNoEntry: false });
    return found ? `${found.dev}:${found.ino}` : "";
  } catch {
    return "";
  }
}

/** @type {(key: string | undefined) => string} */
const checkedKey = (key = "") => (/^[0-9a-f]{32}$/.test(key) ? key : "");

/**
 * @param {string} folder
 * @returns {string}
 */
function keyIn(folder) {
  try {
    return checkedKey(readFileSync(resolve(folder, KEY_FILE), "latin1"));
  } catch {
    return "";
  }
}

exports.Link = Link;
