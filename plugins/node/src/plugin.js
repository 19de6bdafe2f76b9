"use strict";
// Sets the SDK's defaults, and joins each tracer provider as it is registered.

const { SpanKind, diag, trace } = require("@opentelemetry/api");
const { addressOf, agentAddress } = require("./agent.js");
const { watchConsumers } = require("./consumers.js");
const { watchDiverted } = require("./diverted.js");
const { IDLE_PROCESSOR, keepProviders, onceProviderIsDue, retireStandIn } = require("./exporterless.js");
const { watchGlobals } = require("./globals.js");
const { watchGrpcHandlers } = require("./grpc.js");
const { guarded } = require("./guard.js");
const { watchRequests } = require("./http.js");
const { losesJobs, noteRoot, watchJobs } = require("./jobs.js");
const { Link } = require("./link.js");
const { originOf } = require("./origins.js");
const { Propagators } = require("./propagators.js");
const { quickenHttp } = require("./quick/http.js");
const { quickenUndici } = require("./quick/undici.js");
const { Recorder, delivers } = require("./recorder.js");
const { watchReplies } = require("./replies.js");
const { patchTracers } = require("./tracers.js");
const { watchUndici } = require("./undici.js");
const { watchUntraced } = require("./untraced.js");

/**
 * The private fields in which an OTLP exporter keeps its endpoint.
 * @typedef {{_transport?: Transport, _parameters?: {url?: string, address?: string}}} Transport
 * @typedef {import("@opentelemetry/sdk-trace-base").SpanProcessor & {_exporter?: {_delegate?: Transport}}} Exporting
 */

/**
 * What is used of the SDK's tracer provider, which has no public way to add a processor.
 * @typedef {object} Private
 * @property {Exporting & {_spanProcessors: Exporting[]}} [_activeSpanProcessor]
 * @property {import("@opentelemetry/sdk-trace-base").ReadableSpan["resource"]} _resource
 * @typedef {Private & import("./tracers.js").Provider} Provider
 */

/** @typedef {{recorder: Recorder, link: Link}} Recording A thread has one for all its providers, as it has one table of slots. */

/** @type {Map<Provider, ReturnType<typeof join>>} A provider that has been replaced stays, since its tracers are still in use. */
const joined = new Map();
let [hasUnjoined, lacksProvider] = [false, false];
const skippers = new WeakSet();

/**
 * Saves the SDK from exporting to the agent the spans that the plug-in has delivered there.
 * @param {Exporting} exporting
 * @param {string} address
 * @returns {boolean} Whether the processor has no use for those spans.
 */
function skipCopies(exporting, address) {
  let transport = exporting._exporter?._delegate;
  while (transport?._transport) transport = transport._transport;
  const endpoint = transport?._parameters?.url ?? transport?._parameters?.address ?? "";
  if (addressOf(endpoint) === address && !Object.hasOwn(exporting, "onEnd")) {
    const stockEnd = exporting.onEnd.bind(exporting);
    skippers.add((exporting.onEnd = (span) => (delivers(span) ? undefined : stockEnd(span))));
  }
  // An application's subclass may do more as a span starts.
  return skippers.has(exporting.onEnd) && /^(Batch|Simple)SpanProcessor$/.test(exporting.constructor.name) && !Object.hasOwn(exporting, "onStart");
}

/**
 * Has the recorder take a provider's spans.
 * @param {Required<Provider>} provider
 * @param {Recording} recording
 * @returns {() => void} Call it whenever the agent has introduced itself.
 */
function join(provider, { recorder, link }) {
  const { _activeSpanProcessor: active, _resource: resource } = provider;
  const others = [...active._spanProcessors];
  let isAlone = others.length === 0;
  const countLoss = () => link.countLoss();
  // The stamp comes before every exporter, and the record after whatever the application's processors change.
  active._spanProcessors.unshift({ ...IDLE_PROCESSOR, onEnd: guarded((span) => recorder.stamp(span), countLoss) });
  /** @type {Exporting} */
  const own = {
    onStart: guarded((span, context) => recorder.onStart(span, context), countLoss),
    onEnd: guarded((span) => recorder.onEnd(span), countLoss),
    forceFlush: () => link.flush(),
    // A server may go on with its requests after the SDK has been shut down, so the link stays.
    shutdown: () => link.flush(),
  };
  const count = active._spanProcessors.push(own);
  /** @type {import("./quick/spans.js").Processor} A span that no other processor wants needs no stamp. */
  const direct = { onStart: own.onStart, onEnd: (span) => (delivers(span) ? own : active).onEnd(span) };
  patchTracers(provider, () => (isAlone && active._spanProcessors.length === count ? direct : active));
  resource.waitForAsyncAttributes?.().catch(diag.warn);
  return () => void (isAlone = !others.map((each) => skipCopies(each, link.address)).includes(false));
}

/**
 * @param {Provider["_resource"]} resource The process's own.
 * @param {() => boolean} seesCalls
 * @returns {Recording}
 */
function beginRecording(resource, seesCalls) {
  const [seesWork, onAgent] = [() => !lacksProvider && !hasUnjoined && !losesJobs(), () => joined.forEach((tell) => tell())];
  const link = new Link(agentAddress(), { origin: originOf(resource, { name: "" }), seesCalls, seesWork, onAgent });
  const [recorder, countLoss] = [new Recorder(link, seesCalls), () => link.countLoss()];
  watchRequests(guarded((exchange) => recorder.beginBare(exchange, resource), countLoss));
  return { recorder, link };
}

function start() {
  process.env.OTEL_TRACES_SAMPLER ||= "always_on";
  /** @type {Recording | undefined} */
  let installed;
  const countLoss = () => installed?.link.countLoss();
  const propagators = new Propagators(
    guarded((context) => installed?.recorder.call(context), countLoss),
    guarded((lines, tracestate) => installed?.link.outlet()?.signedParent(lines, tracestate), countLoss),
  );
  /** @type {(tracestate: string) => void} Undici's stock instrumentation does not end the span of an upgrade. */
  const endCall = (tracestate) => installed?.recorder.reply(tracestate, "", false)?.end();
  // Subscribers are called in order, and the instrumentation's ends the span of a failed call.
  watchReplies((tracestate, trail, isProxied) => installed?.recorder.reply(tracestate, trail, isProxied), endCall, countLoss);
  watchUndici(countLoss);
  let hasWarned = false;
  watchUntraced((callers) => {
    if (!trace.getSpan(callers)) return noteRoot(SpanKind.CLIENT);
    // No callee can answer for this call, so its trace has a gap.
    if (!installed?.recorder.call(callers) || hasWarned) return;
    hasWarned = true;
    process.emitWarning("backtrail-opentelemetry: a request made an HTTP call that no instrumentation traced, so its trace has a gap");
  }, countLoss);
  watchDiverted();
  watchJobs();
  watchConsumers(guarded((span, failure) => installed?.recorder.failMessage(span, failure), countLoss));
  watchGrpcHandlers({
    onLateFailure: guarded((...failure) => installed?.recorder.failLate(...failure), countLoss),
    onStrayReply: guarded((tracestate, trail) => void installed?.recorder.reply(tracestate, trail, true), countLoss),
  });
  quickenHttp();
  quickenUndici();
  /** @type {(registered: unknown) => void} */
  const onProvider = (registered) => {
    const provider = /** @type {Required<Provider>} */ (registered);
    retireStandIn(provider);
    if (joined.has(provider)) return;
    if (!provider._activeSpanProcessor) {
      hasUnjoined = true;
      return process.emitWarning("backtrail-opentelemetry is off: it needs a tracer provider of OpenTelemetry SDK 2.x or 3.x");
    }
    installed ??= beginRecording(provider._resource, () => propagators.seesCalls());
    const onAgent = join(provider, installed);
    joined.set(provider, onAgent);
    lacksProvider = false;
    if (installed.link.hasMetAgent()) onAgent();
    // The propagator must be patched before it extracts the first request, whether it is set before or after this.
    propagators.seesCalls();
  };
  const checkProvider = () => {
    if (installed || hasUnjoined) return;
    process.emitWarning("backtrail-opentelemetry records nothing: the SDK has registered no tracer provider, as with OTEL_TRACES_EXPORTER=none");
    lacksProvider = true;
    installed = beginRecording(Object({ getRawAttributes: () => [["service.name", process.env.OTEL_SERVICE_NAME]] }), () => propagators.seesCalls());
  };
  keepProviders();
  watchGlobals(onProvider, () => (installed ? propagators.seesCalls() : onceProviderIsDue(guarded(checkProvider, countLoss))));
}

exports.start = start;
