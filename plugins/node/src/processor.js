"use strict";
// Sorts spans into visits, counts their calls, and records each span as it ends.

const { randomBytes } = require("node:crypto");
const { SpanKind, SpanStatusCode, trace } = require("@opentelemetry/api");
const failure = require("./failure.js");
const { abortedUnanswered } = require("./grpc.js");
const { guarded } = require("./guard.js");
const { applyLimit } = require("./links.js");
const otlp = require("./otlp.js");
const outcome = require("./outcome.js");
const { W3C_PARENT } = require("./propagators.js");
const trail = require("./trail.js");
const { Unended } = require("./unended.js");
const { Visit } = require("./visit.js");

/** @typedef {import("@opentelemetry/sdk-trace-base").Span} Span */
/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */
/** @typedef {import("@opentelemetry/api").SpanContext} SpanContext */
/** @typedef {import("@opentelemetry/api").Context} Context */
/** @typedef {{visit: Visit, number: number, spanId: string, dialled: string, span: WeakRef<Span>}} Call */

/**
 * A span's part in its visit. Without a visit, the span is left to the SDK's exporter.
 * @typedef {object} Place
 * @property {Span} span
 * @property {Visit | undefined} visit
 * @property {string} role
 * @property {Span | undefined} server The span itself or its nearest ancestor that takes a request.
 * @property {string} [awaits] The `tracestate` of its last call, which is the one that a response answers.
 * @property {import("./http.js").Exchange} [exchange] The request that it takes, until it ends.
 */

// The stamp that tells the agent to ignore the SDK's export of a span.
const COPY = "copy";
// Past this, a call's reply goes unrecorded, which costs a roll call if its trace is flagged.
const MAX_AWAITED = 100_000;
const URL_START = /^(https?):\/\/(?:[^/?#@]*@)?([^/?#]*?)(?::(\d+))?(?:[/?#]|$)/;

class Processor {
  /** @type {WeakMap<object, Place>} By span context, which a span shares with the wrappers that stand in for it. */
  #places = new WeakMap();
  /** @type {Map<string, Call>} */
  #awaited = new Map();
  /** @type {WeakMap<object, string>} By scope. */
  #sources = new WeakMap();
  /** @type {Unended<{visit: Visit, role: string}>} It has no request's own span, since a request that is dropped has hung. */
  #unended = new Unended(guarded(this.#recordUnended.bind(this), () => this.#link.countLoss()));
  #link;
  #hooks;

  /**
   * @param {import("./link.js").Link} link
   * @param {{seesCalls(): boolean, onRequest(span: Span, visit: Visit): import("./http.js").Exchange | undefined}} hooks
   */
  constructor(link, hooks) {
    this.#link = link;
    this.#hooks = hooks;
  }

  /**
   * @param {Span} span
   * @param {Context} context
   */
  onStart(span, context) {
    const parent = span.parentSpanContext;
    const above = parent && this.#places.get(parent);
    // A request that finds some other span current, such as the one that started its server, is new all the same.
    const takesRequest = span.kind === SpanKind.SERVER && (above?.server?.ended ?? true);
    const server = takesRequest ? span : above?.server;
    const consumes = span.kind === SpanKind.CONSUMER;
    if (above && !takesRequest) {
      const visit = this.#enter(above, span.name, span.startTime);
      const role = consumes ? "entry" : visit === above.visit ? "span" : "top";
      this.#places.set(span.spanContext(), { span, visit, role, server });
      if (visit && !consumes) this.#unended.add(span, { visit, role });
      return;
    }
    const [found, { traceId }] = [trailOf(parent, context), span.spanContext()];
    // An outsider can send a trail too. One with no signature is recorded: its sender may only lack the key.
    const isSigned = found !== undefined && trail.isSigned(found, this.#link.key, traceId);
    const down = found && (isSigned || !trail.isForeign(found, this.#link.key, traceId)) ? found : undefined;
    // An application may continue a message's trace in a span of any kind. Nobody waits for a message, so no caller's
    // failure would stand for this one's.
    const entry = !takesRequest || !isSigned;
    const outlet = this.#hooks.seesCalls() ? this.#link.outlet() : undefined;
    const visit =
      outlet &&
      new Visit(outlet, {
        traceId,
        source: this.#sourceOf(span),
        entry,
        start: span.startTime,
        parentId: parent?.spanId,
        inbound: down?.text ?? "",
        isSigned,
        passed: down?.passed ?? "",
        operation: span.name,
      });
    /** @type {Place} */
    const place = { span, visit, role: entry ? "entry" : "top", server };
    this.#places.set(span.spanContext(), place);
    if (visit && (found || takesRequest)) place.exchange = this.#hooks.onRequest(span, visit);
  }

  /**
   * Call it before any exporter has the span.
   * @param {ReadableSpan} span
   */
  stamp(span) {
    applyLimit(span);
    // Not through `setAttribute`, whose limits could cut the stamp or drop it.
    if (this.delivers(span)) span.attributes[otlp.ATTRIBUTE] = COPY;
  }

  /** @param {ReadableSpan} span */
  onEnd(span) {
    const place = this.#places.get(span.spanContext());
    if (!place?.visit) return;
    const [visit, isReset] = [place.visit, abortedUnanswered.get(span)];
    if (!isReset) return this.#record(span, place, visit);
    // The record waits, since it must fire either `cancelled` or `failed`, and not both.
    const aborted = { error: "AbortError", message: "the call was aborted while its client waited" };
    const record = (/** @type {boolean} */ isReset) => this.#record(span, place, visit, isReset ? undefined : aborted);
    void isReset.then(guarded(record, () => this.#link.countLoss()));
  }

  /**
   * @param {ReadableSpan} span
   * @param {Place} place
   * @param {Visit} visit
   * @param {{error: string, message: string}} [known] How it has failed, if its span does not say.
   */
  #record(span, place, visit, known) {
    const { exchange, awaits } = place;
    place.exchange = undefined;
    this.#unended.discard(span);
    let record = { role: "note", source: visit.begin.source, text: otlp.note(visit.begin.traceId), isFailure: false };
    try {
      if (awaits && outcome.isAnswered(span)) this.reply(awaits, "", false);
      const hasFailed = failure.hasFailed(span);
      const isUndecided = !hasFailed && span.status.code !== SpanStatusCode.OK;
      /** @type {ReturnType<typeof outcome.grpcFailure>} */
      const interruption = known ?? (isUndecided ? (exchange ? outcome.interruption(exchange) : outcome.grpcFailure(span)) : {});
      const isEntry = place.role === "entry";
      record = {
        role: isEntry && interruption.isCancelled ? "cancelled" : place.role,
        source: this.#sourceOf(span),
        text: otlp.unstamped(span, interruption),
        isFailure: isEntry && (hasFailed || interruption.error !== undefined),
      };
    } finally {
      if (awaits) this.#awaited.delete(awaits);
      // After an error the visit counts the span and lacks it, which is a gap. It must still end.
      visit.endSpan(record.role, record.source, record.text, record.isFailure);
    }
  }

  /**
   * Fails a gRPC request whose span has ended, by one more span of the same name, if `code` blames the server. No exporter gets that span.
   * @param {import("@opentelemetry/api").Span} request
   * @param {number} code
   * @param {string} type Of the error.
   */
  failLate(request, code, type) {
    const place = this.#places.get(request.spanContext());
    if (!place || failure.hasFailed(place.span) || outcome.grpcFailure(place.span).error || !failure.blamesServer(code)) return;
    const { name, endTime, attributes } = place.span;
    const late = { name, startTime: endTime, attributes: { ...attributes, "rpc.grpc.status_code": code } };
    this.#addChild(place, place.role, late, { error: type, message: "the call failed after its span had ended" });
  }

  /**
   * Tells the agent the name of a request that is still open, by one more span. No exporter gets that span.
   * @param {Span} request
   * @param {string} name
   * @param {string | undefined} route
   */
  rename(request, name, route) {
    const place = this.#places.get(request.spanContext());
    // Redaction finds a value in a name by the span's own attributes. A status would make the request a stream.
    const own = Object.entries(route ? { "http.route": route } : request.attributes).filter(([key]) => !failure.STATUS_KEYS.includes(key));
    const attributes = { ...Object.fromEntries(own), "backtrail.names_request": true };
    if (place) this.#addChild(place, "span", { name, startTime: request.startTime, attributes });
  }

  /**
   * Records a span of the plug-in's own, which lasts no time.
   * @param {Place} parent
   * @param {string} role
   * @param {Pick<ReadableSpan, "name" | "startTime" | "attributes">} fields
   * @param {{error: string, message: string}} [interruption]
   */
  #addChild(parent, role, fields, interruption) {
    const parentSpanContext = parent.span.spanContext();
    const own = { ...parentSpanContext, spanId: trail.SPAN_ID_MARK + randomBytes(6).toString("hex") };
    const text = otlp.unstamped(instant({ ...fields, spanContext: () => own, parentSpanContext }), interruption);
    this.#enter(parent, fields.name, fields.startTime)?.endSpan(role, this.#sourceOf(parent.span), text, role === "entry");
  }

  /**
   * @param {{visit: Visit, role: string}} place
   * @param {ReadableSpan} sketch
   */
  #recordUnended({ visit, role }, sketch) {
    const text = otlp.unstamped(instant({ ...sketch, attributes: { ...sketch.attributes, "backtrail.unended": true } }));
    visit.endSpan(role, this.#sourceOf(sketch), text, false);
  }

  /**
   * Whether the plug-in takes the span to the agent itself.
   * @param {ReadableSpan} span
   * @returns {boolean}
   */
  delivers(span) {
    return this.#places.get(span.spanContext())?.visit !== undefined;
  }

  /**
   * @param {import("@opentelemetry/api").Span} span
   * @returns {boolean}
   */
  isEntry(span) {
    return this.#places.get(span.spanContext())?.role === "entry";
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
    const [{ span }, { spanId }] = [place, own];
    const [dialled, inbound] = [dialledBy(span), own.traceState?.serialize?.() ?? ""];
    const visit = this.#enter(place, span.name);
    if (!visit) return undefined;
    const number = visit.call(spanId, span.kind === SpanKind.PRODUCER, dialled);
    const rest = visit.begin.passed + trail.signature(this.#link.key, own.traceId);
    const tracestate = trail.tracestate(spanId, number, this.#link.crumb, rest, inbound);
    if (place.awaits) this.#awaited.delete(place.awaits);
    if (span.kind === SpanKind.CLIENT && !span.ended && this.#awaited.size < MAX_AWAITED) {
      place.awaits = tracestate;
      this.#awaited.set(tracestate, { visit, number, spanId, dialled, span: new WeakRef(span) });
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
    call?.visit.reply(proxied ? { ...call, dialled: "" } : call, header, this.#link.crumb);
  }

  /**
   * The same for an upgrade through undici, whose stock instrumentation does not end the call's span.
   * @param {string} tracestate
   */
  upgrade(tracestate) {
    const span = this.#awaited.get(tracestate)?.span.deref();
    this.reply(tracestate, "", false);
    if (span && !span.ended) span.end();
  }

  /**
   * Enters the visit of `place`. Work that begins after its end is a visit with that one as its parent.
   * @param {Place} place
   * @param {string} operation
   * @param {[number, number]} [start]
   * @returns {Visit | undefined}
   */
  #enter({ visit }, operation, start) {
    if (!visit || visit.enter()) return visit;
    const [outlet, now] = [this.#link.outlet(), Date.now()];
    start ??= [Math.floor(now / 1000), (now % 1000) * 1e6];
    const late = { entry: false, start, parentId: visit.id, inbound: "", isSigned: false, operation };
    return outlet && new Visit(outlet, { ...visit.begin, ...late });
  }

  /**
   * @param {ReadableSpan} span
   * @returns {string}
   */
  #sourceOf({ resource, instrumentationScope: scope }) {
    const known = this.#sources.get(scope);
    if (known) return known;
    const source = otlp.source(resource, scope);
    if (!resource.asyncAttributesPending) this.#sources.set(scope, source);
    return source;
  }
}

/**
 * A span that ends as it starts.
 * @param {Partial<ReadableSpan>} fields
 * @returns {ReadableSpan}
 */
function instant(fields) {
  const empty = { events: [], links: [], droppedAttributesCount: 0, droppedEventsCount: 0, droppedLinksCount: 0 };
  const defaults = { ...empty, kind: SpanKind.INTERNAL, status: { code: SpanStatusCode.UNSET } };
  return /** @type {ReadableSpan} */ ({ ...defaults, ...fields, endTime: fields.startTime });
}

/**
 * @param {SpanContext | undefined} parent
 * @param {Context} context
 * @returns {import("./trail.js").Down | undefined}
 */
function trailOf(parent, context) {
  if (!parent?.isRemote) return undefined;
  const w3c = /** @type {SpanContext | undefined} */ (context.getValue(W3C_PARENT));
  const { traceState } = w3c?.traceId === parent.traceId ? w3c : parent;
  return trail.parseDown(traceState?.get?.(trail.TRACESTATE_KEY) ?? "");
}

/**
 * @param {Span} span
 * @returns {string}
 */
function dialledBy({ kind, attributes }) {
  // The address on such a span is where its own work came in.
  if (kind === SpanKind.SERVER || kind === SpanKind.CONSUMER) return "";
  const url = URL_START.exec(String(attributes["url.full"] ?? attributes["http.url"] ?? ""));
  const host = url ? url[2] : (attributes["server.address"] ?? attributes["net.peer.name"] ?? "");
  const port = url ? (url[3] ?? (url[1] === "https" ? 443 : 80)) : (attributes["server.port"] ?? attributes["net.peer.port"]);
  const address = host && port ? `${host}:${port}` : String(host);
  return /^[!-~]{1,255}$/.test(address) ? address : "";
}

exports.Processor = Processor;
