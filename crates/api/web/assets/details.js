// The side panel: everything that one span holds, or what one gap means.

import { ask, traceLink } from "./api.js";
import { h, note, warning } from "./dom.js";
import { sameRevision } from "./draft.js";
import { attributeFilter } from "./filters.js";
import { gapBadge } from "./findings.js";
import { duration } from "./format.js";
import { searchAround } from "./range.js";

/** @import { Gap, Outline } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { Tree } from "./tree.js" */

/**
 * @typedef {{stringValue?: string, boolValue?: boolean, intValue?: string, doubleValue?: number | string,
 *   bytesValue?: string, arrayValue?: {values?: Value[]}, kvlistValue?: {values?: Pair[]}}} Value
 */
/** @typedef {{key?: string, value?: Value}} Pair */
/** @typedef {{attributes?: Pair[], name?: string}} Described */
/**
 * @typedef {Described & {spanId?: string, status?: {message?: string}, startTimeUnixNano?: string,
 *   events?: (Described & {timeUnixNano?: string})[], links?: (Described & {traceId?: string, spanId?: string})[]}} Span
 */
/** @typedef {{resourceSpans: {resource?: Described, scopeSpans: {scope?: Described, spans: Span[]}[]}[]}} Page */

const KINDS = ["unspecified", "internal", "server", "client", "producer", "consumer"];
const GAP_MEANINGS = new Map([
  ["crashed", "The host lost its pool, or the process died during the request. What it had not recorded is gone."],
  ["evicted", "The host recorded this request, and no longer has all of it."],
  [
    "unreachable",
    "The host did not answer in time. If it comes back with its pool, a later revision can add its spans.",
  ],
  ["late", "The host was being heard, and its records had not come by the deadline. A later revision can add them."],
  ["unrecorded", "These spans never reached the host's pool, so a larger pool would not have kept them."],
  ["running", "The work had not ended when this revision was sealed. A later revision has the rest."],
  ["unanswered", "A call or a span is known to exist, and no host that answered has the other end or the span."],
  ["unverified", "Nothing is known to be missing, but this host cannot prove that it has everything."],
]);

/** Each holds whether or not the host has spans in the trace. The gap's own detail says what is known of that. */
const DOUBT_MEANINGS = new Map([
  ["unreachable", "This host did not answer, so it could not say whether it holds more of this trace."],
  ["late", "This host's answer had not come by the deadline. The host or the coordinator may only be slow."],
  ["crashed", "This host lost its pool, so it cannot say whether that held more of this trace."],
  ["joined", "This host joined the fleet after the request began, so it cannot say that it had no part."],
  ["evicted", "This host has lost records that may have been of this trace."],
  [
    "no_counts",
    "This host runs a stock OpenTelemetry SDK, which does not say when it has sent all of a request's spans.",
  ],
]);

const DROP_REMEDY =
  "It dropped records before they reached its pool. Give its agent more CPU, or the application a larger ring.";
const EVICTION_REMEDY = "A larger pool keeps more history.";

/** @param {Gap} gap */
export function gapMeaning({ host, reason, cause, detail }) {
  if (cause && !host) return "Nothing is known to be missing, but that cannot be proven.";
  const text = cause ? DOUBT_MEANINGS.get(cause) : GAP_MEANINGS.get(reason);
  if ((cause ?? reason) !== "evicted") return text;
  return `${text} ${/\bdropped\b/.test(detail) ? DROP_REMEDY : EVICTION_REMEDY}`;
}

/**
 * @param {Outline} trace
 * @param {Gap} gap
 */
export function gapDetails(trace, gap) {
  const title = h("h2", {}, gapBadge(gap), " ", gap.host ?? "unknown host");
  const traces =
    gap.host && h("p", {}, h("a", { href: searchAround(trace, { host: gap.host }) }, "Other traces through this host"));
  return [title, h("p", {}, gap.detail), note(gapMeaning(gap)), traces];
}

/**
 * @param {Outline} trace
 * @param {Tree} tree
 * @param {number} node
 * @returns {Promise<Child[]>}
 */
export async function spanDetails(trace, tree, node) {
  const { spans } = tree;
  const { service, host } = spans.sources[node];
  /** @type {Page} */
  const page = await ask(`traces/${trace.trace_id}`, {
    ...sameRevision(trace),
    offset: String(node),
    limit: "1",
  });
  const {
    resource,
    scopeSpans: [
      {
        scope,
        spans: [span],
      },
    ],
  } = page.resourceSpans[0];
  if (trace.settling && span.spanId !== spans.ids[node]) throw new Error("The draft has changed.");
  const events = (span.events ?? []).map((event) => {
    const after = Number(BigInt(event.timeUnixNano ?? 0) - BigInt(span.startTimeUnixNano ?? 0));
    return h("div", {}, h("h4", {}, event.name, h("small", {}, `after ${duration(after)}`)), attributes(trace, event));
  });
  const links = (span.links ?? []).map((link) => {
    const href = `${traceLink(link.traceId ?? "")}?${new URLSearchParams({ span: link.spanId ?? "" })}`;
    return h("div", {}, h("a", { href }, link.traceId), attributes(trace, link));
  });
  return [
    h("h2", {}, `${service} ${spans.names[node]}`),
    spans.failed[node] === 1 && warning(span.status?.message || "Failed, with no message."),
    pairs([
      ["host", filterLink(trace, "host", host, host)],
      ["took", duration(spans.durations[node])],
      ["began after", duration(spans.starts[node] - tree.from)],
      ["kind", KINDS[spans.kinds[node]]],
      ["span ID", spans.ids[node]],
      ["scope", scope?.name],
    ]),
    ...section("Attributes", [attributes(trace, span)]),
    ...section("Events", events),
    ...section("Links", links),
    ...section("Resource", [attributes(trace, resource, service)]),
  ];
}

/**
 * @param {string} title
 * @param {Child[]} children
 */
function section(title, children) {
  return children.some(Boolean) ? [h("h3", {}, title), ...children] : [];
}

/** @param {[string, Child][]} entries */
function pairs(entries) {
  const known = entries.filter(([, value]) => value);
  return known.length > 0 && h("dl", {}, ...known.flatMap(([name, value]) => [h("dt", {}, name), h("dd", {}, value)]));
}

/**
 * @param {Outline} trace
 * @param {Described | undefined} owner
 * @param {string} [service] that of a resource, whose version or pod means nothing for other services
 */
function attributes(trace, owner, service) {
  return pairs(
    (owner?.attributes ?? []).map(({ key = "", value }) => {
      const shown = text(value);
      const term = searchText(value);
      // The attribute of a malformed span is not stored with it.
      const isKey = key !== "" && key !== "backtrail.malformed";
      const isSearchable = term !== null && term.length < 200 && isKey;
      const filter = attributeFilter(key, term ?? "");
      // U+FFFD stands for bytes that are no UTF-8, which a filter cannot spell.
      return isSearchable && !filter.includes("\uFFFD")
        ? [key, filterLink(trace, "attribute", filter, shown, service)]
        : [key, shown && h("span", { title: "A search cannot ask for this" }, shown)];
    }),
  );
}

/**
 * A value as the attribute filter spells it, or null for one that is no single value.
 * @param {Value} value
 */
function searchText({ stringValue, boolValue, intValue, doubleValue, bytesValue } = {}) {
  if (bytesValue !== undefined) {
    const bytes = Uint8Array.from(atob(bytesValue), (character) => character.charCodeAt(0));
    return new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
  }
  // Without an exponent, a large double's rounded digits would be read as an exact integer.
  if (typeof doubleValue === "number" && Math.abs(doubleValue) > Number.MAX_SAFE_INTEGER)
    return doubleValue.toExponential();
  return (stringValue ?? boolValue ?? intValue ?? doubleValue)?.toString() ?? null;
}

/**
 * @param {Outline} trace
 * @param {string} filter
 * @param {string} value
 * @param {string} label
 * @param {string} [service]
 */
function filterLink(trace, filter, value, label, service) {
  return h(
    "a",
    {
      href: searchAround(trace, { ...(service && { service }), [filter]: value }),
      class: "quiet",
      title: "Find traces with this",
    },
    label,
  );
}

/**
 * @param {Value} value
 * @returns {string}
 */
function text(value = {}) {
  if (value.arrayValue) return `[${(value.arrayValue.values ?? []).map((item) => text(item)).join(", ")}]`;
  if (value.kvlistValue)
    return `{${(value.kvlistValue.values ?? []).map((pair) => `${pair.key}: ${text(pair.value)}`).join(", ")}}`;
  return String(Object.values(value)[0] ?? "");
}
