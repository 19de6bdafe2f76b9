"use strict";
// One stay of a request in this process, and the stamps that carry its records to the agent.

const { randomBytes } = require("node:crypto");
const trail = require("./trail.js");

const ATTRIBUTE = "backtrail.visit";
// The agent's link empties the queue several times a second. If it is starved, further visits go unannounced.
const MAX_CHANGED = 100_000;

/** What the visits of one process share. */
class Process {
  crumb = trail.UNKNOWN_CRUMB;
  /** @type {Set<Visit>} */
  changed = new Set();
  #idPrefix = randomBytes(4).toString("hex");
  #visits = 0;

  /** @param {number} exportDelayMs */
  constructor(exportDelayMs) {
    this.exportDelayMs = exportDelayMs;
  }

  /** @returns {string} */
  nextVisitId() {
    this.#visits = (this.#visits % 0xffff_ffff) + 1;
    return this.#idPrefix + this.#visits.toString(16).padStart(8, "0");
  }
}

/**
 * @typedef {object} Begin
 * @property {string} traceId
 * @property {boolean} entry
 * @property {[number, number]} start Seconds and nanoseconds.
 * @property {string | undefined} parentId
 * @property {string} inbound The request's trail, or empty.
 * @property {string} passed
 * @property {string} operation
 */

/**
 * Open from its first span's start until its last span's end.
 *
 * Each record leaves on the next span that ends, or in a note if that comes first. Begin leaves both ways, so that
 * the agent hears of a visit even if the SDK drops all its spans.
 */
class Visit {
  /** @type {string[]} */
  served = [];
  /** @type {(() => void) | undefined} Keeps the response's trail up to date. */
  onServed;
  #process;
  #id;
  #begin;
  #hasParent;
  #open = 1;
  #calls = 0;
  #records = 0;
  #pending = "";
  #stamped = false;
  #announced = false;

  /**
   * Opens the visit with one span in it.
   * @param {Process} process
   * @param {Begin} begin
   */
  constructor(process, { traceId, entry, start, parentId, inbound, passed, operation }) {
    const startNs = `${Math.trunc(start[0])}${String(Math.trunc(start[1])).padStart(9, "0")}`;
    const name = String(operation).slice(0, 255).replaceAll("\n", " ");
    this.traceId = traceId;
    this.passed = passed;
    this.#process = process;
    this.#id = process.nextVisitId();
    this.#begin = `begin ${entry ? "entry" : "inner"} ${startNs} ${parentId ?? 0} ${inbound} ${name}\n`;
    this.#hasParent = parentId !== undefined;
    this.#add("");
  }

  /**
   * Keeps the visit open until a matching `leave`, unless it has ended.
   * @returns {boolean}
   */
  enter() {
    if (this.#open > 0) this.#open++;
    return this.#open > 0;
  }

  /**
   * Records a call and returns its number. The visit must have been entered.
   * @param {string} spanId
   * @param {boolean} message
   * @param {string} dialled
   * @returns {number}
   */
  call(spanId, message, dialled) {
    this.#records++;
    this.#add(`call ${message ? "message" : "request"} ${spanId} ${++this.#calls} ${dialled} \n`);
    return this.#calls;
  }

  /**
   * Records the answer to a call. The visit must have been entered.
   * @param {number} number
   * @param {string} header
   * @param {string} dialled
   */
  reply(number, header, dialled) {
    const back = trail.parseBack(header);
    const direct = back && trail.provesDirect(back, dialled, this.#process.crumb);
    this.#records++;
    this.#add(`reply ${direct ? "direct" : "indirect"} ${number} ${back?.text ?? ""}\n`);
    if (back && this.onServed) {
      trail.addServed(this.served, back, this.#process.crumb);
      this.onServed();
    }
  }

  leave() {
    if (--this.#open > 0) return;
    this.onServed = undefined;
    this.#add(`end ${this.#records}\n`);
  }

  /**
   * Counts a span, leaves the visit, and returns the span's stamp.
   * @param {string} role
   * @returns {string}
   */
  endSpan(role) {
    this.#records++;
    this.leave();
    const withBegin = !this.#stamped;
    this.#stamped = true;
    return this.#stamp(role, withBegin);
  }

  /**
   * A stamp with what the agent may not hear otherwise, if there is any.
   * @returns {string | undefined}
   */
  note() {
    // A trace without its first visit is never called complete, so that one needs no second way.
    const withBegin = !this.#announced && (this.#hasParent || this.#open > 0);
    this.#announced = true;
    return withBegin || this.#pending ? this.#stamp("note", withBegin) : undefined;
  }

  /** @param {string} line */
  #add(line) {
    this.#pending += line;
    if (this.#process.changed.size < MAX_CHANGED) this.#process.changed.add(this);
  }

  /**
   * @param {string} role
   * @param {boolean} withBegin
   * @returns {string}
   */
  #stamp(role, withBegin) {
    const lines = (withBegin ? this.#begin : "") + this.#pending;
    this.#pending = "";
    return `1 ${this.#id} ${role} ${this.#process.exportDelayMs}\n${lines}.`;
  }
}

exports.ATTRIBUTE = ATTRIBUTE;
exports.Process = Process;
exports.Visit = Visit;
