"use strict";
// Hands each span to the native module as it starts and ends, with its calls and their replies.

const { ROOT_CONTEXT, SpanKind, SpanStatusCode, trace } = require("@opentelemetry/api");
const { bareSpan, isSibling, withStatus } = require("./bare.js");
const { watchBundledInjects } = require("./bundled.js");
const { handlings } = require("./consumers.js");
const { abortedCalls } = require("./grpc.js");
const { guarded } = require("./guard.js");
const { answerTrail, apartFromArrivals, arriving, endWithConnection, isUnfinished, keepTrail, onClosed, takeExchange } = require("./http.js");
const { noteRoot } = require("./jobs.js");
const { describeLasting } = require("./lasting.js");
const { filterResponse } = require("./leaks.js");
const { applyLimit } = require("./links.js");
const { STAMP_KEY, message } = require("./message.js");
const native = require("./native.js");
const { OpenSpans } = require("./open-spans.js");
const { originOf } = require("./origins.js");
const outcome = require("./outcome.js");
const { NO_SLOT, Place, Placed, placeOf } = require("./place.js");
const { inboundOf } = require("./propagators.js");

/** @typedef {import("@opentelemetry/sdk-trace-base").Span} Span */
/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */
/** @typedef {import("@opentelemetry/api").Context} Context */

// Past this, a call's reply goes unrecorded, which costs a roll call if its trace is flagged.
const MAX_AWAITED = 100_000;
// A span's context has its visit's token under this key, which a spread copies and JSON leaves out.
const VISIT = Symbol("backtrail-visit");
// JSON gets only the visit's ID, since the rest of a token names hosts.
const VISIT_ID = /^[\da-f]{16}$/;
/** @type {WeakMap<Place, Span>} A place lets its span go, and late work still needs it. */
const bareSpans = new WeakMap();

class Recorder {
  /** @type {Map<string, number>} The slots of the spans whose calls await a response, by the calls' `tracestate`. */
  #awaited = new Map();
  /** @type {import("./native.js").Outlet | undefined} */
  #outlet;
  #open;
  #link;
  #seesCalls;
  /** @type {(place: Place) => string | undefined} */
  #callFrom = guarded((place) => this.call(trace.setSpan(ROOT_CONTEXT, /** @type {Span} */ (place.span))), () => this.#link.countLoss());

  /**
   * @param {import("./link.js").Link} link
   * @param {() => boolean} seesCalls
   */
  constructor(link, seesCalls) {
    this.#link = link;
    this.#seesCalls = seesCalls;
    this.#open = new OpenSpans({
      onLasting: guarded((place) => describeLasting(place, this), () => link.countLoss()),
      onUnended: guarded(recordUnended, () => link.countLoss()),
    });
  }

  /**
   * @param {Span} span
   * @param {Context} context
   * @returns {Place}
   */
  onStart(span, context) {
    const { kind, parentSpanContext: parent } = span;
    const own = span.spanContext();
    const arrived = kind === SpanKind.SERVER || !parent || parent.isRemote ? arriving() : undefined;
    const bare = arrived?.bare;
    // A handler that has read its request's headers itself continues the request.
    const isStep = kind !== SpanKind.SERVER && kind !== SpanKind.CONSUMER && isSibling(span, bare?.span);
    const parents = isStep ? bare : this.#placeOf(parent);
    if (!parent) noteRoot(kind);
    // A request that finds some other span current, such as the one that started its server, is new all the same.
    const takesRequest = kind === SpanKind.SERVER && !parents?.request?.isHeld && (parents?.request?.span?.ended ?? true);
    if (arrived && bare?.span && takesRequest) {
      if (this.#replaceBare(arrived, bare, span)) return bare;
    } else if (arrived && bare && !parent && !takesRequest) this.#noteLostWork(arrived, bare);
    const place = new Place(span);
    new Placed(own, place);
    const above = takesRequest ? undefined : parents;
    const inbound = above ? undefined : inboundOf(parent, context);
    place.request = takesRequest ? place : above?.request;
    place.isChild = above !== undefined && kind !== SpanKind.CONSUMER;
    if (above && !above.visit) return place;
    const inherited = own.traceState === parent?.traceState ? (above?.tracestate ?? inbound?.serialized) : undefined;
    place.tracestate = inherited ?? own.traceState?.serialize?.() ?? "";
    place.origin = originOf(span.resource, span.instrumentationScope);
    this.#beginMessage(above, own.traceId, parent?.spanId).text(own.spanId).number(parent?.isRemote === true && !isStep);
    // Only a new visit needs the name.
    message.text(above && above.slot !== NO_SLOT ? "" : span.name).choice(kind).time(span.startTime).number(place.origin);
    message.number(takesRequest).text(inbound?.tracestate).number(inbound?.isParents ?? false);
    // A queue may have pushed the request with its message's trail.
    const shown = takesRequest && inbound?.tracestate ? span.attributes : undefined;
    message.number(showsDelivery(shown));
    message.text(shown?.["user_agent.original"] ?? shown?.["http.user_agent"]);
    this.#start(place, above);
    nameVisit(own, place);
    const isCall = kind === SpanKind.CLIENT || kind === SpanKind.PRODUCER;
    if (above?.isCopy && !isCall) native.setRole(place.slot, "entry");
    // A stock instrumentation's call uses the global propagator.
    if (!isCall || !span.instrumentationScope.name?.startsWith("@opentelemetry/")) watchBundledInjects(own, place, this.#callFrom);
    if (place.visit && inbound && (takesRequest || (inbound.isParents && inbound.tracestate && !bare))) {
      giveExchange(place, takeExchange());
      if (place.exchange && takesRequest) endWithConnection(place.exchange, span);
      if (place.exchange && inbound.tracestate) answerTrail(place.exchange, inbound.tracestate);
    }
    const outer = kind === SpanKind.SERVER ? above?.request : undefined;
    if (outer && !outer.inner?.span) outer.inner = place;
    if (outer?.isHeld) this.#endRequest(/** @type {Span} */ (outer.span), outer);
    return place;
  }

  /**
   * Begins the visit of a request for which no span may come.
   * @param {import("./http.js").Exchange} exchange
   * @param {ReadableSpan["resource"]} resource
   */
  beginBare(exchange, resource) {
    const [fields, context] = bareSpan(exchange, resource);
    const span = instant(fields);
    const place = apartFromArrivals(() => this.onStart(span, context));
    if (!place.visit) return;
    giveExchange((exchange.bare = place), exchange);
    const record = () => {
      if (exchange.bare !== place) return;
      // Nothing can answer for this call, so the trace has a gap.
      if (exchange.hasLostWork) this.call(trace.setSpan(ROOT_CONTEXT, span));
      this.#record(withStatus(outcome.prolonged(span), exchange.response), place);
    };
    bareSpans.set(place, span);
    onClosed(exchange, guarded(record, () => this.#link.countLoss()));
  }

  /**
   * Gives such a request to its framework's span.
   * @param {import("./http.js").Exchange} exchange
   * @param {Place} bare
   * @param {Span} span
   * @returns {boolean} Whether that span has joined the visit. Otherwise it must begin its own.
   */
  #replaceBare(exchange, bare, span) {
    exchange.bare = undefined;
    if (!isSibling(span, bare.span) || showsDelivery(span.attributes)) {
      native.withdraw(bare.slot);
      this.#open.remove(bare.slot);
      Object.assign(bare, { slot: NO_SLOT, span: undefined, exchange: undefined, response: undefined });
      return false;
    }
    const own = span.spanContext();
    native.handTo(bare.slot, own.spanId);
    Object.assign(bare, { span, origin: originOf(span.resource, span.instrumentationScope), tracestate: own.traceState?.serialize?.() ?? "" });
    new Placed(own, bare);
    nameVisit(own, bare);
    watchBundledInjects(own, bare, this.#callFrom);
    takeExchange();
    answerTrail(exchange, String(exchange.request.headers.tracestate));
    return true;
  }

  /**
   * @param {import("./http.js").Exchange} exchange Some of its work begins a trace of its own.
   * @param {Place} bare
   */
  #noteLostWork(exchange, bare) {
    const ended = !bare.span && !exchange.hasLostWork && bareSpans.get(bare);
    exchange.hasLostWork = true;
    if (ended) this.call(trace.setSpan(ROOT_CONTEXT, ended));
  }

  /**
   * Another provider's span gets a place in the visit around it.
   * @param {import("@opentelemetry/api").SpanContext | undefined} own
   * @returns {Place | undefined}
   */
  #placeOf(own) {
    const known = placeOf(own);
    if (known || !own || own.isRemote) return known;
    const around = this.#outlet?.visitAround(String(own.traceId), String(own.spanId));
    const visit = around || Object(own)[VISIT] || VISIT_ID.exec(String(Object(own).backtrailVisit))?.[0];
    if (!visit) return undefined;
    const place = Object.assign(new Place(), { visit, isCopy: !around, tracestate: own.traceState?.serialize?.() ?? "" });
    new Placed(own, place);
    return place;
  }

  /**
   * @param {Place} place
   * @param {Place | undefined} above
   */
  #start(place, above) {
    const slot = this.#open.add(place);
    try {
      place.visit = native.start(slot, message.numbers, message.texts) ?? above?.visit ?? "";
    } finally {
      if (place.visit) place.slot = slot;
      else this.#open.remove(slot);
    }
  }

  /**
   * Begins a message with the span under which some work begins. Unless that is open, the work may need a new visit.
   * @param {Place | undefined} above
   * @param {string} traceId
   * @param {string | undefined} spanId
   */
  #beginMessage(above, traceId, spanId) {
    if (above && above.slot !== NO_SLOT) return message.clear().number(above.slot);
    const outlet = above || this.#seesCalls() ? this.#link.outlet() : undefined;
    if (outlet !== this.#outlet) native.useOutlet((this.#outlet = outlet));
    return message.clear().number(NO_SLOT).text(traceId).text(spanId).text(above?.visit);
  }

  /**
   * Call it before any exporter has the span.
   * @param {ReadableSpan} span
   */
  stamp(span) {
    if (span.links.length > 0) applyLimit(span);
    // Not through `setAttribute`, whose limits could cut the stamp or drop it.
    if (delivers(span)) span.attributes[STAMP_KEY] = this.#link.copyStamp;
  }

  /** @param {ReadableSpan} span */
  onEnd(span) {
    const place = placeOf(span.spanContext());
    if (!place) return;
    const handling = span.kind === SpanKind.CONSUMER && handlings.get(span);
    if (handling && !outcome.hasFailed(span)) return void handling.then(guarded((failure) => this.#record(outcome.prolonged(span), place, failure), () => this.#link.countLoss()));
    const isReset = span.kind === SpanKind.SERVER && abortedCalls.get(span);
    if (!isReset) return place.request === place ? this.#endRequest(span, place) : this.#record(span, place);
    // The record waits, since a client that still waits shows a failure. One that gives up at once sends the same bytes as a cancel.
    /** @type {import("./outcome.js").Interruption} */
    const aborted = { error: "AbortError", message: "the call was aborted while its client waited", endedBy: "server" };
    const record = (/** @type {boolean} */ isReset) => this.#record(span, place, isReset ? { endedBy: "unknown" } : aborted);
    void isReset.then(guarded(record, () => this.#link.countLoss()));
  }

  /**
   * A request's first span may end before the request does, as a Next.js middleware's. A server span inside it that goes
   * on then stands for the request. With none, the record waits for one, or for the end of the response.
   * @param {ReadableSpan} span
   * @param {Place} place
   */
  #endRequest(span, place) {
    const { exchange, inner } = place;
    const isEarly = exchange !== undefined && isUnfinished(exchange) && !outcome.hasFailed(span);
    place.inner = undefined;
    place.isHeld = isEarly && !inner?.span;
    if (exchange && place.isHeld) {
      const release = () => place.isHeld && this.#record(outcome.prolonged(span), place);
      return onClosed(exchange, guarded(release, () => this.#link.countLoss()));
    }
    if (isEarly && inner) {
      Object.assign(inner, { request: inner, isChild: false });
      if (native.isEntry(place.slot)) {
        native.setRole(inner.slot, "entry");
        native.setRole(place.slot, "span");
      }
      giveExchange(inner, exchange);
      giveExchange(place, undefined);
    }
    this.#record(span, place);
  }

  /**
   * @param {ReadableSpan} span
   * @param {Place} place
   * @param {import("./outcome.js").Interruption} [known] How it has failed, if its span does not say.
   */
  #record(span, place, known) {
    const { slot, exchange } = place;
    place.span = undefined;
    place.isHeld = false;
    if (slot === NO_SLOT) return;
    try {
      if (place.awaits && outcome.isAnswered(span)) native.replied(slot, "", false);
      if (exchange) keepTrail(exchange);
      const interruption = known ?? outcome.interruption(span, exchange);
      if (interruption?.endedBy) native.endEarly(slot, interruption.endedBy, interruption.hasBegun === true);
      end(slot, interruption ? outcome.amended(span, interruption) : span, place.tracestate);
    } catch (error) {
      native.leaveShort(slot);
      throw error;
    } finally {
      if (place.awaits) this.#awaited.delete(place.awaits);
      place.awaits = place.exchange = place.response = undefined;
      place.slot = NO_SLOT;
      place.name = span.name;
      this.#open.remove(slot);
    }
    if (!place.isChild || known) this.#link.relay();
  }

  /**
   * Fails a gRPC request whose span has ended, by one more span of the same name, if `code` blames the server.
   * @param {ReadableSpan} request
   * @param {number} code
   * @param {string} type Of the error.
   * @param {boolean} isEntry
   */
  failLate(request, code, type, isEntry) {
    if (outcome.hasFailed(request) || outcome.grpcFailure(request)?.error || !native.blamesServer(code)) return;
    const late = { name: request.name, startTime: request.endTime, attributes: { ...request.attributes, "rpc.grpc.status_code": code } };
    this.addChild(request, late, { error: type, message: "the call failed after its span had ended" }, isEntry);
  }

  /**
   * Fails a message whose span has ended, in the same way.
   * @param {ReadableSpan} span
   * @param {import("./outcome.js").Interruption} failure
   */
  failMessage(span, failure) {
    if (delivers(span) && !outcome.hasFailed(span)) this.addChild(span, { name: span.name, startTime: span.endTime, attributes: span.attributes }, failure, true);
  }

  /**
   * Records a span of the plug-in's own, which lasts no time. No exporter gets it.
   * @param {ReadableSpan} parent
   * @param {Pick<ReadableSpan, "name" | "startTime" | "attributes">} fields
   * @param {import("./outcome.js").Interruption} [failure]
   * @param {boolean} [isEntry]
   */
  addChild(parent, fields, failure, isEntry) {
    const [{ resource, instrumentationScope }, parentSpanContext] = [parent, parent.spanContext()];
    const own = { ...parentSpanContext, spanId: native.newSpanIds(1) };
    const span = instant({ ...fields, resource, instrumentationScope, parentSpanContext, spanContext: () => own });
    const place = this.onStart(span, ROOT_CONTEXT);
    if (isEntry) native.setRole(place.slot, "entry");
    this.#record(span, place, failure);
  }

  /**
   * Records a call from the context's span, and returns its `tracestate`.
   * @param {Context} context
   * @returns {string | undefined}
   */
  call(context) {
    const own = trace.getSpanContext(context);
    const place = this.#placeOf(own);
    if (!own || !place?.visit) return undefined;
    /** @type {import("@opentelemetry/api").Attributes} */
    const known = (place.span ?? Object(trace.getSpan(context))).attributes ?? {};
    this.#beginMessage(place, own.traceId, own.spanId).text(place.name).choice(place.kind).number(place.origin).text(place.tracestate);
    message.text(known["url.full"] ?? known["http.url"]);
    message.text(known["server.address"] ?? known["net.peer.name"]).text(known["server.port"] ?? known["net.peer.port"]);
    const tracestate = native.call(message.numbers, message.texts) ?? undefined;
    if (place.awaits) this.#awaited.delete(place.awaits);
    const exchange = place.request?.exchange;
    if (exchange && place.kind !== SpanKind.CLIENT && place.kind !== SpanKind.PRODUCER) filterResponse(exchange);
    const isAwaited = place.kind === SpanKind.CLIENT && place.slot !== NO_SLOT && this.#awaited.size < MAX_AWAITED;
    place.awaits = isAwaited ? tracestate : undefined;
    if (place.awaits) this.#awaited.set(place.awaits, place.slot);
    return tracestate;
  }

  /**
   * Records the response to the request that carried `tracestate`.
   * @param {string} tracestate
   * @param {string} trail
   * @param {boolean} isProxied
   * @returns {Span | undefined} The calling span.
   */
  reply(tracestate, trail, isProxied) {
    const slot = this.#awaited.get(tracestate);
    const place = slot !== undefined && this.#awaited.delete(tracestate) ? this.#open.get(slot) : undefined;
    // The slot of a span that was never ended may be another's by now.
    if (place?.awaits !== tracestate) return undefined;
    place.awaits = undefined;
    native.replied(place.slot, trail, isProxied);
    return place.span;
  }
}

/** @type {(attributes: import("@opentelemetry/api").Attributes | undefined) => boolean} */
const showsDelivery = (attributes) => (attributes?.["messaging.system"] ?? attributes?.["cloudevents.event_id"]) !== undefined;

/**
 * Lets work under a copy of a span's context find the span's visit.
 * @param {import("@opentelemetry/api").SpanContext} own
 * @param {Place} place
 */
function nameVisit(own, { visit }) {
  Object(own)[VISIT] = visit;
  Object(own).backtrailVisit = visit.slice(0, 16);
}

/**
 * @param {Place} place
 * @param {Place["exchange"]} exchange
 */
function giveExchange(place, exchange) {
  place.exchange = exchange;
  place.response = exchange?.response;
  if (exchange) exchange.slot = place.slot;
}

/**
 * Whether the plug-in takes the span to the agent itself.
 * @param {ReadableSpan} span
 * @returns {boolean}
 */
function delivers(span) {
  return Boolean(placeOf(span.spanContext())?.visit);
}

/**
 * @param {number} slot
 * @param {ReadableSpan} span
 * @param {string | undefined} tracestate
 */
function end(slot, span, tracestate) {
  const origin = originOf(span.resource, span.instrumentationScope);
  message.clear().span(span, tracestate).number(origin);
  native.end(slot, message.numbers, message.texts);
}

/**
 * A child that nothing can end would keep its visit open, and make the process's exit a crash.
 * @param {number} slot
 * @param {Partial<ReadableSpan> | undefined} sketch
 * @param {boolean} [mayBeCut] An exit has ended it, and nothing shows whether its work was going on.
 */
function recordUnended(slot, sketch, mayBeCut) {
  if (!sketch) return native.abandon(slot);
  try {
    if (mayBeCut) native.fireAborted(slot);
    const span = instant({ ...sketch, attributes: { ...sketch.attributes, "backtrail.unended": true } });
    end(slot, span, span.spanContext().traceState?.serialize?.());
  } finally {
    native.leaveShort(slot);
  }
}

/**
 * A span that ends as it starts.
 * @param {Partial<ReadableSpan>} fields
 * @returns {Span}
 */
function instant(fields) {
  const empty = { events: [], links: [], droppedAttributesCount: 0, droppedEventsCount: 0, droppedLinksCount: 0 };
  const defaults = { ...empty, kind: SpanKind.INTERNAL, status: { code: SpanStatusCode.UNSET } };
  return /** @type {Span} */ ({ ...defaults, ...fields, endTime: fields.startTime });
}

exports.Recorder = Recorder;
exports.delivers = delivers;
