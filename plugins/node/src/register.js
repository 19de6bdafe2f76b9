"use strict";
// Loaded before the SDK, this sets its defaults and joins the tracer provider when that is registered.

const { SamplingDecision, diag } = require("@opentelemetry/api");
const { addressOf, agentAddress } = require("./agent.js");
const { watchBody } = require("./bodies.js");
const { API_GLOBALS, watchGlobals } = require("./globals.js");
const { watchGrpcHandlers } = require("./grpc.js");
const { guarded } = require("./guard.js");
const { answerTrail, watchReplies, watchRequests } = require("./http.js");
const { Link } = require("./link.js");
const { raiseLimit } = require("./links.js");
const { Names } = require("./names.js");
const otlp = require("./otlp.js");
const { Processor } = require("./processor.js");
const { Propagators } = require("./propagators.js");
const { Streams } = require("./streams.js");
const { SPAN_ID_MARK, TRACE_ID_MARK, strayReply } = require("./trail.js");
const { watchUndici } = require("./undici.js");

/** @typedef {import("@opentelemetry/sdk-trace-base").ReadableSpan} ReadableSpan */
/** @typedef {import("@opentelemetry/sdk-trace-base").Sampler} Sampler */
/** @typedef {import("@opentelemetry/sdk-trace-base").IdGenerator} IdGenerator */
/** @typedef {{_sampler: Sampler, _idGenerator: IdGenerator, _spanLimits?: object}} Tracer */

/**
 * The private fields in which an OTLP exporter keeps its endpoint.
 * @typedef {{_transport?: Transport, _parameters?: {url?: string, address?: string}}} Transport
 * @typedef {import("@opentelemetry/sdk-trace-base").SpanProcessor & {_exporter?: {_delegate?: Transport}}} Exporting
 */

/**
 * What is used of a tracer provider of SDK 2.x, which has no public way to add a processor or change its sampler.
 * @typedef {object} Provider
 * @property {{_spanProcessors: Exporting[]}} [_activeSpanProcessor]
 * @property {ReadableSpan["resource"]} _resource
 * @property {Map<string, Tracer>} _tracers
 * @property {(...names: unknown[]) => Tracer} getTracer
 */

/**
 * Records every span. The application's sampler still decides which ones its exporters get.
 * @param {Sampler} sampler
 */
function recordAll(sampler) {
  const stockDecide = sampler.shouldSample.bind(sampler);
  sampler.shouldSample = (...question) => {
    const result = stockDecide(...question);
    return { ...result, decision: Math.max(result.decision, SamplingDecision.RECORD) };
  };
}

/**
 * Whether it is the SDK's own generator. A bundler changes the class's name, but a provider with no options still has one.
 * @param {IdGenerator} generator
 * @param {Provider} provider It may be of the application's own subclass.
 * @returns {boolean}
 */
function isStock({ constructor }, provider) {
  if (constructor?.name === "RandomIdGenerator") return true;
  let base = Object.getPrototypeOf(provider);
  while (Object.getPrototypeOf(base)?.getTracer) base = Object.getPrototypeOf(base);
  try {
    return new base.constructor().getTracer("backtrail")._idGenerator.constructor === constructor;
  } catch {
    return false;
  }
}

/**
 * @param {IdGenerator} generator
 * @param {Provider} provider
 */
function markIds(generator, provider) {
  const stockGenerate = generator.generateSpanId.bind(generator);
  generator.generateSpanId = () => SPAN_ID_MARK + stockGenerate().slice(SPAN_ID_MARK.length);
  // The trace IDs of an application's own generator may mean something.
  if (!isStock(generator, provider)) return;
  const generateTraceId = generator.generateTraceId.bind(generator);
  generator.generateTraceId = () => {
    const random = generateTraceId();
    return random.slice(0, 8) + TRACE_ID_MARK + random.slice(16);
  };
}

/**
 * Patches each tracer's sampler, ID generator and limits. In early SDKs of 2.x the tracers do not share them.
 * @param {Provider} provider
 */
function patchTracers(provider) {
  const [patched, stockGet] = [new WeakSet(), provider.getTracer.bind(provider)];
  /** @type {(tracer: Tracer) => Tracer} */
  const patch = (tracer) => {
    if (!patched.has(tracer._sampler)) recordAll(tracer._sampler);
    if (!patched.has(tracer._idGenerator)) markIds(tracer._idGenerator, provider);
    raiseLimit(tracer);
    patched.add(tracer._sampler).add(tracer._idGenerator);
    return tracer;
  };
  provider._tracers.forEach(patch);
  provider.getTracer = (...names) => patch(stockGet(...names));
}

/**
 * Saves the SDK from exporting to the agent the spans that the plug-in has delivered there.
 * @param {Exporting} exporting
 * @param {string} address
 * @param {(span: ReadableSpan) => boolean} isDelivered
 */
function skipCopies(exporting, address, isDelivered) {
  let transport = exporting._exporter?._delegate;
  while (transport?._transport) transport = transport._transport;
  const endpoint = transport?._parameters?.url ?? transport?._parameters?.address ?? "";
  if (addressOf(endpoint) !== address || Object.hasOwn(exporting, "onEnd")) return;
  const stockEnd = exporting.onEnd.bind(exporting);
  exporting.onEnd = (span) => (isDelivered(span) ? undefined : stockEnd(span));
}

/**
 * @param {Provider} provider
 * @param {() => boolean} seesCalls
 * @returns {{processor: Processor, link: Link, streams: Streams} | undefined}
 */
function install(provider, seesCalls) {
  const { _activeSpanProcessor: active, _resource: resource } = provider;
  if (!active) {
    process.emitWarning("backtrail-opentelemetry is off: it needs a tracer provider of OpenTelemetry SDK 2.x");
    return undefined;
  }
  const [address, streams, names, takeExchange] = [agentAddress(), new Streams(), new Names(), watchRequests()];
  /** @type {Link} */
  const link = new Link(address, {
    source: () => otlp.source(resource, { name: "" }),
    seesCalls,
    onAgent() {
      for (const each of active._spanProcessors) skipCopies(each, address, (span) => processor.delivers(span));
      streams.mark();
      guarded(() => names.update((...renamed) => processor.rename(...renamed)), () => link.countLoss())();
    },
  });
  /** @type {Processor} */
  const processor = new Processor(link, {
    seesCalls,
    onRequest(span, visit) {
      const exchange = takeExchange();
      if (!exchange) return undefined;
      answerTrail(exchange, visit, link);
      exchange.body = watchBody(exchange);
      if (!visit.begin.entry) return exchange;
      streams.watch(span, exchange.response);
      names.watch(span, exchange);
      return exchange;
    },
  });
  const countLoss = () => link.countLoss();
  const [onStart, stamp, onEnd] = [processor.onStart.bind(processor), processor.stamp.bind(processor), processor.onEnd.bind(processor)];
  // The stamp comes before every exporter, and the record after whatever the application's processors change.
  active._spanProcessors.unshift({ onStart() {}, onEnd: guarded(stamp, countLoss), async forceFlush() {}, async shutdown() {} });
  active._spanProcessors.push({
    onStart: guarded(onStart, countLoss),
    onEnd: guarded(onEnd, countLoss),
    forceFlush: () => link.flush(),
    // A server may go on with its requests after the SDK has been shut down, so the link stays.
    shutdown: () => link.flush(),
  });
  patchTracers(provider);
  resource.waitForAsyncAttributes?.().catch(diag.warn);

  // The propagator must be patched before it extracts the first request, whether it is set before or after this.
  seesCalls();
  return { processor, link, streams };
}

if (Reflect.get(globalThis, API_GLOBALS)?.trace) {
  process.emitWarning("backtrail-opentelemetry is off: load it before the OpenTelemetry SDK");
} else {
  process.env.OTEL_TRACES_SAMPLER ||= "always_on";
  /** @type {ReturnType<typeof install>} */
  let installed;
  const countLoss = () => installed?.link.countLoss();
  const propagators = new Propagators(guarded((context) => installed?.processor.call(context), countLoss), () => installed?.link.key ?? "");
  // Subscribers are called in order, and the instrumentation's ends the span of a failed call.
  watchReplies((...reply) => installed?.processor.reply(...reply), (call) => installed?.processor.upgrade(call), countLoss);
  watchUndici(countLoss);
  watchGrpcHandlers({
    onStream: guarded((span, respond) => void (installed?.processor.isEntry(span) && installed.streams.watch(span, respond())), countLoss),
    onLateFailure: guarded((span, code, type) => installed?.processor.failLate(span, code, type), countLoss),
    strayReply: guarded((span, tracestate) => (installed?.processor.isEntry(span) ? strayReply(tracestate, span.spanContext().traceId) : undefined), countLoss),
    onStrayReply: guarded((tracestate, header) => installed?.processor.reply(tracestate, header, true), countLoss),
  });
  watchGlobals(
    (provider) => (installed = install(/** @type {Provider} */ (provider), () => propagators.seesCalls())),
    () => installed && propagators.seesCalls(),
  );
}
