// Traces grouped by kind of failure, so that a storm reads as a few lines, each with the service it points to.

import { ask, traceLink } from "./api.js";
import { badge, h, note, panel, table, warning } from "./dom.js";
import { clock, count, number } from "./format.js";
import { NONE, Spans, Tree, criticalPath, firstFailure } from "./tree.js";

/** @import { Kind, Outline, Summary, Unreachable } from "./api.js" */

const KINDS_SHOWN = 8;
const EXAMPLES = 5;
const LARGEST_EXAMPLE = 5000;
/** The API groups without these, which need a trace's spans. */
const SPAN_FILTERS = ["service", "operation", "host", "attribute"];

/** @type {Map<string, Promise<string | undefined>>} */
const suspects = new Map();

/** @param {Unreachable[]} shards */
export function shardWarning(shards) {
  return (
    shards.length > 0 &&
    warning(`Traces are missing here: ${count(shards.length, "shard")} could not be reached (${shards[0].error}).`)
  );
}

/**
 * @param {URLSearchParams} filters as the API takes them
 * @param {Summary[]} traces those that the page has, newest first
 * @param {(changes: Record<string, string>) => string} linkWith
 */
export async function kindsPanel(filters, traces, linkWith) {
  const isOfListed = SPAN_FILTERS.some((name) => filters.has(name));
  /** @type {{kinds: Kind[], total: number, truncated: boolean, unreachable_shards: Unreachable[]}} */
  const found = isOfListed
    ? { kinds: group(traces), total: traces.length, truncated: false, unreachable_shards: [] }
    : await ask("kinds", filters);
  /** @param {Kind} kind @param {number} place */
  const row = async (kind, place) => [
    h(
      "span",
      { class: "share" },
      h("b", {}, number(kind.count)),
      h("meter", { value: kind.count, max: found.total, "data-kind": kind.class }),
    ),
    badge(kind.class),
    h(
      "a",
      { href: linkWith({ kind: kind.kind }) },
      h("b", {}, kind.service),
      ` ${kind.operation} `,
      h("small", {}, kind.error || (!kind.service && "by ID")),
    ),
    place < KINDS_SHOWN && (await pointsTo(kind, traces)),
    kind.partial > 0 &&
      h("a", { href: linkWith({ kind: kind.kind, verdict: "partial" }) }, badge("partial", number(kind.partial))),
    clock(kind.first),
    h("a", { href: traceLink(kind.example), title: "Open the newest" }, clock(kind.last)),
  ];
  const rows = await Promise.all(found.kinds.map(row));
  const headings = ["#Traces", "Class", "Flagged at", "Points to", "#Partial", "#First", "#Newest"];
  const rest =
    rows.length > KINDS_SHOWN &&
    h(
      "details",
      {},
      h("summary", {}, count(rows.length - KINDS_SHOWN, "rarer kind")),
      table(headings, rows.slice(KINDS_SHOWN)),
    );
  const scope = isOfListed ? `among the ${count(found.total, "trace")} in the plot` : count(found.total, "trace");
  const cut = found.truncated && note("Time ran out, so the oldest traces are not counted.");
  return panel(
    "What is going wrong",
    scope,
    shardWarning(found.unreachable_shards),
    table(headings, rows.slice(0, KINDS_SHOWN)),
    rest,
    cut,
  );
}

/** @param {Summary[]} traces */
function group(traces) {
  /** @type {Map<string, Kind>} */
  const kinds = new Map();
  for (const { kind, cause, start, verdict, trace_id: example, class: name } of traces) {
    const sum = kinds.get(kind) ?? {
      ...cause,
      kind,
      class: name,
      count: 0,
      partial: 0,
      first: start,
      last: start,
      example,
    };
    kinds.set(kind, {
      ...sum,
      count: sum.count + 1,
      partial: sum.partial + Number(verdict === "partial"),
      first: start,
    });
  }
  return [...kinds.values()].sort((a, b) => b.count - a.count);
}

/**
 * A failure is flagged where the request came in, which is rarely where it began. A few examples tell where that is.
 * @param {Kind} kind
 * @param {Summary[]} traces
 */
async function pointsTo(kind, traces) {
  const listed = traces.filter((trace) => trace.kind === kind.kind).slice(0, EXAMPLES);
  const examples = listed.length ? listed.map((trace) => trace.trace_id) : [kind.example];
  const names = await Promise.all(examples.map(suspect));
  /** @param {string | undefined} name */
  const votes = (name) => (name ? names.filter((other) => other === name).length : 0);
  const [top] = names.toSorted((a, b) => votes(b) - votes(a));
  const link = top && h("a", { href: traceLink(examples[names.indexOf(top)]), class: "suspect" }, top);
  return link && h("span", {}, link, h("small", {}, `in ${votes(top)} of ${names.length} sampled`));
}

/** @param {string} id */
function suspect(id) {
  if (suspects.size > 1000) suspects.clear();
  const found =
    suspects.get(id) ??
    ask(`traces/${id}/outline`, { revision: "latest", limit: String(LARGEST_EXAMPLE) }).then(blame, () => undefined);
  suspects.set(id, found);
  return found;
}

/** @param {Outline} trace */
function blame(trace) {
  if (trace.more_spans) return undefined;
  if (trace.cause.rule === "crash") return `${trace.triggers[0].host} (crashed)`;
  const tree = new Tree(new Spans(trace), trace.gaps);
  const failure = trace.class === "slow" ? NONE : firstFailure(tree);
  const node = failure === NONE ? criticalPath(tree).longest : failure;
  if (node === NONE) return undefined;
  const gap = tree
    .children(node)
    .map((child) => tree.gap(child))
    .find((gap) => gap?.host && gap.reason !== "unverified");
  return gap ? `${gap.host} (${gap.reason})` : `${tree.spans.sources[node].service} ${tree.spans.names[node]}`;
}
