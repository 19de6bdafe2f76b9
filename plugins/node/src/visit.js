"use strict";
// One stay of a request in this process, and the stamps that carry its records to the agent.

const { randomInt } = require("node:crypto");
const { uptime } = require("node:os");
const otlp = require("./otlp.js");
const trail = require("./trail.js");

const CLOCK_CHECK_MS = 1000;
let visits = randomInt(2 ** 47);
let [suspendedMs, clockCheckedMs] = [0, -Infinity];

/**
 * `CLOCK_BOOTTIME`, which is the monotonic clock plus the time that the machine has been suspended.
 * @returns {number}
 */
function bootMs() {
  const [seconds, nanos] = process.hrtime();
  const monotonicMs = seconds * 1000 + nanos / 1e6;
  if (monotonicMs > clockCheckedMs + CLOCK_CHECK_MS) {
    // In some containers the uptime is the container's own, and so too short.
    [suspendedMs, clockCheckedMs] = [Math.max(uptime() * 1000 - monotonicMs, 0), monotonicMs];
  }
  return Math.floor(monotonicMs + suspendedMs);
}

/**
 * @typedef {object} Begin
 * @property {string} traceId
 * @property {string} source The resource and scope of the visit's first span, as OTLP/JSON.
 * @property {boolean} entry
 * @property {[number, number]} start Seconds and nanoseconds.
 * @property {string | undefined} parentId
 * @property {string} inbound The request's trail, or empty.
 * @property {boolean} isSigned The trail is the fleet's own.
 * @property {string} passed
 * @property {string} operation
 */

/**
 * @typedef {object} Outlet
 * @property {number} delayMs
 * @property {(source: string, span: string, isFailure?: boolean, visit?: string) => void} write
 * @property {(visit: string, traceId: string) => void} [beginVisit]
 * @property {(visit: string) => void} [endVisit]
 */

/**
 * Open from its first span's start until its last span's end.
 *
 * The beginning and each call are written before the application goes on. A reply waits for the next line.
 */
class Visit {
  /** @type {string[]} */
  served = [];
  /** Marked, because it is the parent of the visit's late work, which is not complete without it. */
  id = trail.SPAN_ID_MARK + (++visits).toString(16).padStart(12, "0");
  #outlet;
  #open = 1;
  #calls = 0;
  #records = 0;
  #pending;

  /**
   * Opens the visit with one span in it.
   * @param {Outlet} outlet
   * @param {Begin} begin
   */
  constructor(outlet, begin) {
    const { entry, start, parentId, inbound, operation } = begin;
    const name = String(operation).slice(0, 255).replaceAll("\n", " ");
    const times = `${otlp.nanoseconds(start)}/${bootMs()}`;
    this.begin = begin;
    this.#outlet = outlet;
    this.#pending = `begin ${entry ? "entry" : "inner"} ${times} ${parentId ?? 0} ${inbound} ${name}\n`;
    this.#note();
    outlet.beginVisit?.(this.id, begin.traceId);
  }

  /**
   * Keeps the visit open until a matching `call` or `endSpan`, unless it has ended.
   * @returns {boolean}
   */
  enter() {
    if (this.#open > 0) this.#open++;
    return this.#open > 0;
  }

  /**
   * Records a call, leaves the visit, and returns the call's number.
   * @param {string} spanId
   * @param {boolean} message
   * @param {string} dialled
   * @returns {number}
   */
  call(spanId, message, dialled) {
    this.#pending += `call ${message ? "message" : "request"} ${spanId} ${++this.#calls} ${dialled} \n`;
    this.#countAndLeave();
    this.#note();
    return this.#calls;
  }

  /**
   * Records the answer to a call. The visit must have been entered.
   * @param {import("./processor.js").Call} call
   * @param {string} header
   * @param {string} crumb This host's.
   */
  reply({ number, spanId, dialled }, header, crumb) {
    const parsed = trail.parseBack(header);
    const back = parsed && trail.answers(parsed, spanId, this.begin.traceId) ? parsed : undefined;
    const direct = back && trail.provesDirect(back, dialled, crumb);
    this.#records++;
    this.#pending += `reply ${direct ? "direct" : "indirect"} ${number} ${back?.text ?? ""}\n`;
    if (back) trail.addServed(this.served, back, crumb);
  }

  /**
   * Records a span and leaves the visit.
   * @param {string} role
   * @param {string} source
   * @param {string} unstamped
   * @param {boolean} isFailure The span fires an error trigger.
   */
  endSpan(role, source, unstamped, isFailure) {
    this.#countAndLeave();
    this.#write(role, source, unstamped, isFailure);
  }

  #countAndLeave() {
    this.#records++;
    if (--this.#open > 0) return;
    this.#pending += `end ${this.#records}\n`;
    this.#outlet.endVisit?.(this.id);
  }

  #note() {
    this.#write("note", this.begin.source, otlp.note(this.begin.traceId));
  }

  /**
   * @param {string} role
   * @param {string} source
   * @param {string} unstamped
   * @param {boolean} [isFailure]
   */
  #write(role, source, unstamped, isFailure) {
    const stamp = `1 ${this.id} ${role} ${this.#outlet.delayMs}\n${this.#pending}.`;
    this.#pending = "";
    this.#outlet.write(source, otlp.stamped(unstamped, stamp), isFailure, this.id);
  }
}

exports.Visit = Visit;
