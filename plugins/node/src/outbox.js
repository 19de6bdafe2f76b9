"use strict";
// The way to the agent for a process that cannot reach its folder.

const agent = require("./agent.js");
const native = require("./native.js");

/** @typedef {import("./native.js").Line} Line */

const MAX_UNSENT_BYTES = 16 << 20;
// The room beyond that bound, which only the spans of failed requests may take.
const FAILURES_BYTES = 4 << 20;
// A failure takes this much of its visit with it, which an idle connection holds without waiting.
const MAX_COMPANION_BYTES = 48 << 10;
// The rest follows on a connection of its own, which may not take it.
const MAX_REST_BYTES = 1 << 20;

/** Lines that wait for the link's timer. A line that finds it full leaves its visit short, and a failure is counted. */
class Outbox {
  /** How long a line may wait in this process, with time to send it. */
  delayMs = 700;
  /** @type {Line[]} */
  #lines = [];
  /** @type {Map<string, Set<Line>>} Those of each visit that have not been sent, or gone with a failure. */
  #byVisit = new Map();
  #bytes = 0;
  /** The failures that were dropped since the last note about them. */
  #dropped = 0;
  /** Takes each failure at once. The agent counts a line once, though it comes by both ways. */
  hotline = new agent.Hotline();
  /** Takes what did not fit beside a failure. */
  overflow = new agent.Hotline();
  #hurry;

  /** @param {() => void} hurry Has the lines sent without waiting for the timer. */
  constructor(hurry) {
    this.#hurry = hurry;
  }

  /** @param {Line} line */
  write(line) {
    const { request, isFailure, visit = "" } = line;
    if (this.#bytes + request.length > MAX_UNSENT_BYTES + (isFailure ? FAILURES_BYTES : 0)) {
      if (isFailure) this.#dropped++;
      return;
    }
    const unsent = this.#byVisit.get(visit) ?? new Set();
    this.#queue(line);
    if (!isFailure) return void this.#byVisit.set(visit, unsent.add(line));
    this.#byVisit.delete(visit);
    const earlier = [...unsent];
    this.hotline.post(requestOf([...takeFirst(earlier, MAX_COMPANION_BYTES), line]));
    const rest = takeFirst(earlier, MAX_REST_BYTES);
    if (rest.length > 0) this.overflow.post(requestOf(rest));
    this.#hurry();
  }

  /** @param {Line} line */
  #queue(line) {
    this.#bytes += line.request.length;
    this.#lines.push(line);
  }

  /** @param {Line} line */
  #forget(line) {
    const { request, visit = "" } = line;
    const unsent = this.#byVisit.get(visit);
    this.#bytes -= request.length;
    if (unsent?.delete(line) && unsent.size === 0) this.#byVisit.delete(visit);
  }

  /**
   * Queues a note of the dropped failures. The agent knows one that is sent again by its random trace ID.
   * @param {number} origin
   */
  noteDrops(origin) {
    if (this.#dropped > 0) this.#queue({ request: native.note(origin, native.newTraceId(), `dropped ${this.#dropped}`) });
    this.#dropped = 0;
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
 * Removes and returns the first lines that fit in so many bytes.
 * @param {Line[]} lines
 * @param {number} room
 * @returns {Line[]}
 */
function takeFirst(lines, room) {
  return lines.splice(0, lines.filter(({ request }) => (room -= request.length) >= 0).length);
}

/** @type {(lines: Line[]) => Buffer} */
const requestOf = (lines) => Buffer.concat(lines.map((line) => line.request));

exports.Outbox = Outbox;
