"use strict";
// Sorts spans into visits, counts their calls, and stamps each span as it ends.

const { SpanKind, trace } = require("@opentelemetry/api");
const trail = require("./trail.js");
const { ATTRIBUTE, Visit } = require("./visit.js");

/** @typedef {import("@opentelemetry/sdk-trace-base").Span} Span */
/** @typedef {import("@opentelemetry/api").Context} Context */
/** @typedef {{visit: Visit, number: number, dialled: string}} Call */

/**
 * A span's part in its visit.
 * @typedef {object} Place
 * @property {Span} span
 * @property {Visit} visit
 * @property {string} role
 * @property {string} [awaits] The `tracestate` of its last call, which is the one that a response answers.
 */

// Past this, a call's reply goes unrecorded, which costs a roll call if its trace is flagged.
const MAX_AWAITED = 100_000;
const URL_START = /^(https?):\/\/(?:[^/?#@]*@)?([^/?#]*?)(?::(\d+))?(?:[/?#]|$)/;

class Processor {
  /** @type {WeakMap<object, Place>} By span context, which a span shares with the wrappers that stand in for it. */
  #places = new WeakMap();
  /** @type {Map<string, Call>} */
  #awaited = new Map();
  #process;
  #link;
  #hooks;

  /**
   * @param {import("./visit.js").Process} process
   * @param {import("./link.js").Link} link
   * @param {{seesCalls(): boolean, onTrail(visit: Visit, inbound: string): void}} hooks
   */
  constructor(process, link, hooks) {
    this.#process = process;
    this.#link = link;
    this.#hooks = hooks;
  }

  /** @param {Span} span */
  onStart(span) {
    const parent = span.parentSpanContext;
    const above = parent && this.#places.get(parent);
    const consumes = span.kind === SpanKind.CONSUMER;
    if (above) {
      const visit = this.#enter(above, span.name, span.startTime);
      const role = consumes ? "entry" : visit === above.visit ? "span" : "top";
      this.#places.set(span.spanContext(), { span, visit, role });
    } else if (this.#hooks.seesCalls()) {
      const down = parent?.isRemote ? trail.parseDown(parent.traceState?.get(trail.TRACESTATE_KEY) ?? "") : undefined;
      const entry = consumes || !down;
      const visit = new Visit(this.#process, {
        traceId: span.spanContext().traceId,
        entry,
        start: span.startTime,
        parentId: parent?.spanId,
        inbound: down?.text ?? "",
        passed: down?.passed ?? "",
        operation: span.name,
      });
      this.#places.set(span.spanContext(), { span, visit, role: entry ? "entry" : "top" });
      if (down) this.#hooks.onTrail(visit, down.text);
    }
  }

  /** @param {Span} span */
  onEnding(span) {
    const place = this.#places.get(span.spanContext());
    if (!place) return;
    if (place.awaits) this.#awaited.delete(place.awaits);
    // Not through `setAttribute`, whose limits could cut the stamp or drop it.
    span.attributes[ATTRIBUTE] = place.visit.endSpan(place.role);
  }

  onEnd() {}

  /** @returns {Promise<void>} */
  forceFlush() {
    return this.#link.flush();
  }

  /** @returns {Promise<void>} */
  shutdown() {
    return this.#link.stop();
  }

  /**
   * Records a call from the context's span, and returns its `tracestate`.
   * @param {Context} context
   * @returns {string | undefined}
   */
  call(context) {
    const own = trace.getSpanContext(context);
    const place = own && this.#places.get(own);
    if (!place) return undefined;
    const { span } = place;
    const dialled = dialledBy(span.attributes);
    const visit = this.#enter(place, span.name);
    const number = visit.call(own.spanId, span.kind === SpanKind.PRODUCER, dialled);
    visit.leave();
    const inbound = own.traceState?.serialize() ?? "";
    const tracestate = trail.tracestate(own.spanId, number, this.#process.crumb, visit.passed, inbound);
    if (place.awaits) this.#awaited.delete(place.awaits);
    if (span.kind === SpanKind.CLIENT && !span.ended && this.#awaited.size < MAX_AWAITED) {
      place.awaits = tracestate;
      this.#awaited.set(tracestate, { visit, number, dialled });
    }
    return tracestate;
  }

  /**
   * Records the response to the request that carried `tracestate`.
   * @param {string} tracestate
   * @param {string} header
   * @param {boolean} proxied
   */
  reply(tracestate, header, proxied) {
    const call = this.#awaited.get(tracestate);
    this.#awaited.delete(tracestate);
    call?.visit.reply(call.number, header, proxied ? "" : call.dialled);
  }

  /**
   * Enters the visit of `place`. Work that begins after its end becomes a visit of its own.
   * @param {Place} place
   * @param {string} operation
   * @param {[number, number]} [start]
   * @returns {Visit}
   */
  #enter({ span, visit }, operation, start) {
    if (visit.enter()) return visit;
    const now = Date.now();
    return new Visit(this.#process, {
      traceId: visit.traceId,
      entry: false,
      start: start ?? [Math.floor(now / 1000), (now % 1000) * 1e6],
      parentId: span.spanContext().spanId,
      inbound: "",
      passed: visit.passed,
      operation,
    });
  }
}

/**
 * @param {import("@opentelemetry/api").Attributes} attributes
 * @returns {string}
 */
function dialledBy(attributes) {
  const url = URL_START.exec(String(attributes["url.full"] ?? attributes["http.url"] ?? ""));
  const host = url ? url[2] : (attributes["server.address"] ?? attributes["net.peer.name"] ?? "");
  const port = url ? (url[3] ?? (url[1] === "https" ? 443 : 80)) : (attributes["server.port"] ?? attributes["net.peer.port"]);
  const address = host && port ? `${host}:${port}` : String(host);
  return /^[!-~]{1,255}$/.test(address) ? address : "";
}

exports.Processor = Processor;
