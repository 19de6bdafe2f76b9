// The cards above a waterfall: the trace's stored cause, what it lacks, and why it was kept.

import { traceLink } from "./api.js";
import { symptom } from "./causes.js";
import { badge, button, h } from "./dom.js";
import { clock, count, duration, number } from "./format.js";
import { NONE } from "./tree.js";

/** @import { Gap, Outline, Site } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { Tree } from "./tree.js" */

const GAPS_NAMED = 4;

/**
 * Why a host is listed, with the cause of an `unverified` gap.
 * @param {Gap} gap
 */
export function gapLabel({ reason, cause }) {
  return cause ? `${reason} (${cause.replace("_", " ")})` : reason;
}

/**
 * The row of the trace's cause: its span, or the gap of a service that never answered.
 * @param {Outline} trace
 * @param {Tree} tree
 */
export function causeNode({ cause, gaps }, tree) {
  /** @param {Gap} gap */
  const isCause = (gap) =>
    gap.reason !== "unverified" && gap.parent_span_id === cause.span_id && (!cause.host || gap.host === cause.host);
  const gap = cause.basis === "missing" ? gaps.findIndex(isCause) : NONE;
  return gap === NONE ? (tree.byId.get(cause.span_id ?? "") ?? NONE) : tree.spanCount + gap;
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
  return h(
    "div",
    { class: "findings" },
    ["failure", "missing"].includes(cause.basis) &&
      card("error", "Cause", ...where(cause, causeNode(trace, tree)), h("small", {}, symptom(cause))),
    wait &&
      card(
        cause.basis === "wait" ? "slow" : "plain",
        "Longest wait",
        ...where(wait, tree.byId.get(wait.span_id ?? "") ?? NONE),
        h("small", {}, `${duration(wait.duration_ns)} of ${duration(trace.duration_ns)}`),
      ),
    gaps.length > 0 &&
      card(
        "gap",
        isKnownMissing ? "Missing" : "Not proven complete",
        h("span", { class: "list" }, ...named, unnamed, doubts),
      ),
    triggerCard(trace),
    relatedCard(trace),
  );
}

/** @param {Outline} trace */
function triggerCard({ triggers }) {
  const [first, ...others] = triggers;
  if (!first) return null;
  const all = triggers.map((trigger) => `${clock(trigger.time)} ${trigger.class} on ${trigger.host} ${trigger.rule}`);
  if (first.related_to && triggers.every((trigger) => trigger.related_to)) {
    const links = [...new Set(triggers.map((trigger) => trigger.related_to ?? ""))].map(otherTrace);
    return card("plain", "Kept because", "related to ", h("span", { class: "list" }, ...links));
  }
  const what = first.threshold_ns ? `${first.operation} took over ${duration(first.threshold_ns)}` : first.error;
  return card(
    "plain",
    "Kept because",
    badge(first.class),
    ` ${what} on ${first.host}`,
    first.rule && h("small", {}, `rule ${first.rule}`),
    others.length > 0 && h("small", { title: all.join("\n") }, `and ${count(others.length, "more trigger")}`),
  );
}

/**
 * The traces that its triggers name, and those that brought it, unless the trigger's card has them.
 * @param {Outline} trace
 */
function relatedCard({ triggers }) {
  if (triggers.every((trigger) => trigger.related_to)) return null;
  const ids = new Set(triggers.flatMap((trigger) => trigger.related_to ?? trigger.related));
  return ids.size > 0 && card("plain", "Related requests", h("span", { class: "list" }, ...[...ids].map(otherTrace)));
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
