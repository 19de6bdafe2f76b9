"use strict";
// The way to the agent: a ring if this process can reach the agent's folder, and otherwise OTLP from a timer.

const { existsSync, mkdirSync, statSync } = require("node:fs");
const { dirname, resolve } = require("node:path");
const agent = require("./agent.js");
const native = require("./native.js");
const { Outbox } = require("./outbox.js");

/** @typedef {import("./native.js").Outlet} Outlet */

const INTERVAL_MS = 200;
const INTRODUCTION_LIFE_MS = 1000;
// The agent lists its host as one that may hold unreported visits for as long as it gets this note.
const HEARTBEAT_TRACE = "f".repeat(32);

/**
 * @typedef {object} Hooks
 * @property {number} origin The process's own.
 * @property {() => boolean} seesCalls Whether visits are being counted.
 * @property {() => boolean} seesWork Whether all that requests do stays in their traces.
 * @property {() => void} onAgent Called whenever the agent has introduced itself.
 */

class Link {
  /** What an exporter's copy of a recorded span says. */
  copyStamp = "copy";
  /** @type {[crumb: string, key: string] | undefined} The agent's crumb and the fleet's key for trails, once it has answered. */
  #introduction;
  /** The endpoint has answered as no agent does. It may be a Collector, which passes the exporter's spans on. */
  #isMisdirected = false;
  /** The endpoint has shown that it takes exports. Until then it may be a proxy whose agent has yet to start. */
  #isCollector = false;
  #hooks;
  #folder = resolve(process.env.BACKTRAIL_DATA_DIR || "/dev/shm/backtrail", "rings");
  /** @type {Outlet | undefined} The one in the agent's folder. */
  #ring;
  /** @type {Map<string, Outlet>} By folder. Open visits may still write to a ring that has been given up, so each is kept. */
  #rings = new Map();
  /** @type {Outlet | undefined} A private ring, for when there is no other. */
  #relayed;
  /** @type {import("./native.js").Relay | null} Reads that ring. */
  #relay = null;
  /** @type {{outlet: Outlet, relay: import("./native.js").Relay} | undefined} The ring of a folder that was taken for the agent's before any had answered, and is not. */
  #stray;
  // While the agent is down, failures wait for the timer like the rest.
  #outbox = new Outbox(() => this.#introductionExpires > 0 && queueMicrotask(() => this.flush()));
  #introductionExpires = 0;
  #unfitDue = 0;
  #vouches = true;
  #warning = "";
  /** @type {Promise<void> | undefined} */
  #sending;

  /**
   * @param {string} address
   * @param {Hooks} hooks
   */
  constructor(address, hooks) {
    this.address = address;
    this.#hooks = hooks;
    setInterval(() => this.#tick(), INTERVAL_MS).unref();
    try {
      const answer = agent.askAndWait(address);
      if (answer === false) this.#isMisdirected = true;
      else this.#meetAgent(answer);
    } catch {
      // The tick asks again, and warns.
    }
    this.#tick();
  }

  /**
   * Where a new visit goes. With none, its spans are left to the SDK's exporter.
   * @returns {Outlet | undefined}
   */
  outlet() {
    if (!this.#ring && !this.#introduction && this.#mayAwaitAgent()) {
      try {
        // The agent is down, or has yet to start. It will read its folder when it is up.
        mkdirSync(this.#folder, { recursive: true, mode: 0o700 });
      } catch {
        // The spans are then left to the SDK's exporter.
      }
      this.#attach(this.#folder);
    }
    if (this.#ring || (!this.#introduction && (this.#isCollector || this.#mayAwaitAgent()))) return this.#ring;
    if (!this.#introduction) this.copyStamp = `copy 0 ${agent.PROCESS}`;
    if (!this.#relayed) {
      this.#relayed = native.Outlet.relayed(this.#hooks.origin);
      if (this.#introduction) this.#relayed.introduce(...this.#introduction);
      this.#relay = this.#relayed.takeRelay();
    }
    return this.#relayed;
  }

  #mayAwaitAgent() {
    return !this.#isMisdirected || existsSync(resolve(this.#folder, "trail.key"));
  }

  #noteStranger() {
    this.#isMisdirected = true;
    if (this.#introduction || !this.#ring || this.#mayAwaitAgent()) return;
    this.#withdraw(this.#ring);
    this.#ring = undefined;
  }

  /**
   * Removes the ring's file. Its records wait in the outbox, for an agent that may yet answer.
   * @param {Outlet} outlet
   */
  #withdraw(outlet) {
    try {
      this.#stray = { outlet, relay: outlet.takeOver() };
      this.#rings.delete(this.#folder);
    } catch {
      // The exporter has had the same spans.
    }
  }

  hasMetAgent() {
    return this.#introduction !== undefined;
  }

  /** Tells the agent at once if the plug-in has begun to miss work. The host is then `unverified`, like a stock SDK's. */
  #checkVouching() {
    if (this.#vouches === this.#hooks.seesWork()) return;
    this.#vouches = !this.#vouches;
    if (this.#vouches) return;
    this.#writeHeartbeat();
    if (this.#introductionExpires === 0) this.#reportUnfit();
    void this.flush();
  }

  /** No agent answers at the endpoint, which may be a Collector's. One may still read the folder. */
  #reportUnfit() {
    if (performance.now() < this.#unfitDue || (this.#vouches && this.#hooks.seesCalls())) return;
    this.#unfitDue = performance.now() + INTRODUCTION_LIFE_MS;
    const reason = this.#vouches ? "OTEL_PROPAGATORS lacks tracecontext" : "a child, a thread or a tracer provider does work that the plug-in cannot follow";
    try {
      native.reportUnfit(this.#hooks.origin, this.#folder, reason);
    } catch {
      // The folder is not this user's to write in, or is full. The next tick tries again.
    }
  }

  #writeHeartbeat() {
    const stamp = `1 1 note ${this.#outbox.delayMs}\n.`;
    this.#outbox.write({ request: native.note(this.#hooks.origin, HEARTBEAT_TRACE, stamp) });
  }

  /** Moves what has been recorded without the agent's folder to the outbox, which sends a failure at once. */
  relay() {
    this.#checkVouching();
    for (const relay of [this.#stray?.relay, this.#relay]) relay?.read(this.#outbox.delayMs).forEach((line) => this.#outbox.write(line));
  }

  /** Without the folder, the agent learns of a loss from the visit that it leaves short or open. */
  countLoss() {
    this.#ring?.countLoss();
  }

  /** @returns {Promise<void>} */
  async flush() {
    await this.#sending;
    await this.#tick();
  }

  /** @returns {Promise<void>} */
  #tick() {
    try {
      this.#ring?.maintain();
    } catch {
      this.#ring = undefined;
    }
    this.relay();
    return (this.#sending ??= this.#send().finally(() => (this.#sending = undefined)));
  }

  async #send() {
    try {
      // Spans go only to an endpoint that has just shown itself to be an agent.
      if (performance.now() >= this.#introductionExpires) {
        const folder = this.#meetAgent(await agent.ask(this.address));
        this.#introductionExpires = performance.now() + INTRODUCTION_LIFE_MS;
        if (!(this.#ring && this.#vouches && this.#hooks.seesCalls())) this.#writeHeartbeat();
        this.#warn(this.#ring ? "" : `Backtrail cannot prove traces complete, or see this process die, because it cannot write to ${folder}`);
      }
      this.#outbox.noteDrops(this.#hooks.origin);
      await this.#outbox.send(`http://${this.address}/v1/traces`);
      for (const line of this.#ring ? [] : [this.#outbox.hotline, this.#outbox.overflow]) await line.keepOpen(this.address);
    } catch (error) {
      this.#introductionExpires = 0;
      this.#reportUnfit();
      if (agent.isStrangers(error)) {
        this.#noteStranger();
        if (!this.#introduction) this.#isCollector ||= await agent.takesExports(this.address, error);
      }
      if (error instanceof agent.Unauthorized) {
        const advice = "Set OTEL_EXPORTER_OTLP_HEADERS to authorization=Bearer%20TOKEN";
        return this.#warn(`The Backtrail agent at ${this.address} answers 401, since it wants its token. ${advice}`);
      }
      this.#warn(`No Backtrail agent answers at ${this.address}; still trying`);
    }
  }

  /**
   * @param {string} introduction
   * @returns {string} The agent's own name for its folder.
   */
  #meetAgent(introduction) {
    const { crumb, rings, rings_id: id, trail_key: key } = JSON.parse(introduction);
    if (!/^[\w-]{12}$/.test(crumb)) throw new Error("malformed crumb");
    const guessed = this.#introduction ? undefined : this.#ring;
    this.#attach([this.#folder, rings].find((folder) => identify(folder) === id));
    [this.#introduction, this.copyStamp] = [[crumb, String(key)], "copy"];
    if (guessed && guessed !== this.#ring) this.#withdraw(guessed);
    for (const outlet of [...this.#rings.values(), this.#relayed]) outlet?.introduce(...this.#introduction);
    this.#hooks.onAgent();
    return rings;
  }

  /** @param {string | undefined} folder */
  #attach(folder) {
    this.#ring = undefined;
    if (!folder || !identify(folder)) return;
    try {
      const ring = this.#rings.get(folder) ?? native.Outlet.shared(dirname(folder), this.#hooks.origin);
      this.#rings.set(folder, ring);
      ring.maintain();
      this.#ring = ring;
      if (!this.#introduction) this.copyStamp = ring.copyStamp(agent.PROCESS);
    } catch {
      // The folder is not this user's to write in, or is full. The next introduction tries again.
    }
  }

  /**
   * The SDK's own log is off by default.
   * @param {string} warning
   */
  #warn(warning) {
    if (warning && warning !== this.#warning) process.emitWarning(warning);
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

exports.Link = Link;
