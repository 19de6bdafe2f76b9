// The cards above a waterfall: the trace's stored cause, what it lacks, and why it was kept.

import { ask, traceLink } from "./api.js";
import { symptom } from "./causes.js";
import { badge, button, calleeOf, h } from "./dom.js";
import { clock, duration, number, someOf } from "./format.js";
import { NONE } from "./tree.js";

/** @import { Found, Gap, MayLack, Outline, Site, Trigger } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { Tree } from "./tree.js" */

const GAPS_NAMED = 4;
const CLOCK_SLACK_MS = 60_000;

/**
 * Why a host is listed, with the cause of an `unverified` gap.
 * @param {Gap} gap
 */
function gapLabel({ reason, cause }) {
  return cause ? `${reason} (${cause.replace("_", " ")})` : reason;
}

/** @param {Gap} gap */
export function gapBadge(gap) {
  return badge(gap.reason === "unverified" ? "near" : "gap", gapLabel(gap));
}

/**
 * The row of the trace's cause: its span, or the gap of a service that never answered.
 * @param {Outline} trace
 * @param {Tree} tree
 */
export function causeNode({ cause, gaps }, tree) {
  const span = tree.spanAt(cause);
  if (cause.basis !== "missing") return span;
  /** @param {Gap} gap */
  const isOfHost = (gap) => gap.reason !== "unverified" && (!cause.host || gap.host === cause.host);
  const underCaller = gaps.findIndex((gap) => isOfHost(gap) && gap.parent_span_id === cause.span_id);
  // A process that died has sent no span for its visit, so its host's gap stands for it.
  const crash = span === NONE ? gaps.findIndex((gap) => isOfHost(gap) && gap.reason === "crashed") : NONE;
  const gap = underCaller === NONE ? crash : underCaller;
  return gap === NONE ? span : tree.spanCount + gap;
}

/**
 * @param {Outline} trace
 * @param {Tree} tree
 * @param {(node: number) => void} select
 */
export function findings(trace, tree, select) {
  const { cause, longest_wait: wait } = trace;
  /** @param {string} label @param {number} node */
  const jump = (label, node) =>
    node === NONE ? h("b", {}, label) : button(label, () => select(node), { class: "link" });
  /** @param {Site} site @param {number} node */
  const where = (site, node) => [
    jump(`${site.service} ${site.operation}`.trim(), node),
    site.host && ` on ${site.host}`,
  ];
  const { pod } = cause;
  const owner = pod?.workload ? ` of ${pod.workload}` : "";
  const inPod = pod && `, in pod ${pod.namespace ? `${pod.namespace}/` : ""}${pod.name}${owner}`;

  const gaps = trace.gaps.map((gap, place) => ({ gap, node: tree.spanCount + place }));
  // Hosts that are only in doubt are counted beside those that are known to be missing, and named otherwise.
  const known = gaps.filter(({ gap }) => gap.reason !== "unverified");
  const listed = known.length ? known : gaps;
  const named = listed
    .slice(0, GAPS_NAMED)
    .map(({ gap, node }) => jump(`${gap.host ?? "unknown host"}: ${gapLabel(gap)}`, node));
  const unnamed = listed.length > GAPS_NAMED && h("span", {}, `and ${number(listed.length - GAPS_NAMED)} more`);
  const doubts = gaps.length > listed.length && h("small", {}, `${number(gaps.length - listed.length)} unverified`);
  const isKnownMissing = known.length > 0 || trace.span_count === 0;
  /** @param {MayLack} call */
  const mayLack = (call) =>
    h(
      "div",
      {},
      jump(calleeOf(call), tree.byId.get(call.parent_span_id ?? "") ?? NONE),
      call.hosts.length > 0 && ` on ${someOf(call.hosts, GAPS_NAMED)}`,
      h("small", {}, call.received ? "such calls have had a further receiver" : "a call has no receiver here"),
    );
  const calls = isKnownMissing ? [] : trace.may_lack.map(mayLack);
  return h(
    "div",
    { class: "findings" },
    classCard(trace.class),
    ["failure", "missing"].includes(cause.basis) &&
      card(
        trace.class === "undecided" ? "undecided" : "error",
        "Cause",
        ...where(cause, causeNode(trace, tree)),
        inPod,
        h("small", {}, symptom(cause)),
      ),
    wait &&
      card(
        cause.basis === "wait" ? "slow" : "plain",
        "Longest wait",
        ...where(wait, tree.spanAt(wait)),
        h(
          "small",
          {},
          wait.least_ns !== undefined && `${duration(wait.least_ns)} to `,
          `${duration(wait.duration_ns)} of ${duration(trace.duration_ns)}`,
          cause.dependency && `, for ${cause.dependency}`,
        ),
      ),
    gaps.length > 0 &&
      card(
        isKnownMissing ? "gap" : "near",
        isKnownMissing ? "Missing" : "May lack",
        ...(calls.length ? calls : [h("span", { class: "list" }, ...named, unnamed, doubts)]),
      ),
    triggerCard(trace),
    relatedCard(trace),
  );
}

/**
 * Explains the two classes that no span shows.
 * @param {string} name
 */
function classCard(name) {
  if (name === "undecided") return card(name, "Undecided", "The request may have failed, and the records cannot tell.");
  return (
    name === "cleared" && card("plain", "Cleared", "It was kept for a host's silence, and that host has answered.")
  );
}

/** @param {Outline} trace */
function triggerCard({ triggers, trigger_count, may_have_more_triggers }) {
  const unlisted = trigger_count - triggers.length;
  const own = triggers.filter((trigger) => !trigger.related_to);
  const bringers = [...new Set(triggers.flatMap((trigger) => trigger.related_to ?? []))];
  return (
    triggers.length > 0 &&
    card(
      "plain",
      "Kept because",
      ...own.map(triggerLine),
      unlisted > 0 && h("div", {}, `and ${may_have_more_triggers ? "at least " : ""}${unlisted} more`),
      bringers.length > 0 && h("div", {}, "related to ", h("span", { class: "list" }, ...bringers.map(otherTrace))),
    )
  );
}

/** @param {Trigger} trigger */
function triggerLine(trigger) {
  const what = trigger.threshold_ns
    ? `${trigger.operation} took over ${duration(trigger.threshold_ns)}`
    : trigger.error;
  return h(
    "div",
    { class: "trigger" },
    badge(trigger.undecided ? "undecided" : trigger.class),
    ` ${what} on ${trigger.host}`,
    trigger.rule && h("small", {}, `rule ${trigger.rule}`),
    h("small", {}, clock(trigger.time)),
  );
}

/**
 * The traces that its own triggers name.
 * @param {Outline} trace
 */
function relatedCard({ triggers }) {
  const ids = new Set(triggers.flatMap((trigger) => (trigger.related_to ? [] : trigger.related)));
  return ids.size > 0 && card("plain", "Related requests", h("span", { class: "list" }, ...[...ids].map(otherTrace)));
}

/**
 * The traces whose triggers name this one, but for those that it was kept for. Only a search knows them, since being
 * named makes no revision.
 * @param {Outline} trace
 */
export async function namedByCard({ trace_id: related, time, duration_ns: tookNs, triggers }) {
  const start = new Date(Date.parse(time) - tookNs / 1e6 - CLOCK_SLACK_MS).toJSON();
  /** @type {Found} */
  const found = await ask("traces", { related, start });
  const ids = found.traces.map((trace) => trace.trace_id).filter((id) => triggers.every((it) => it.related_to !== id));
  return ids.length > 0 && card("plain", "Named by", h("span", { class: "list" }, ...ids.map(otherTrace)));
}

/** @param {string} id */
function otherTrace(id) {
  return h("a", { href: traceLink(id), title: id }, h("code", {}, `…${id.slice(-8)}`));
}

/**
 * @param {string} kind
 * @param {string} title
 * @param {Child[]} children
 */
export function card(kind, title, ...children) {
  return h("div", { class: "panel", "data-kind": kind }, h("h3", {}, title), h("div", {}, ...children));
}
