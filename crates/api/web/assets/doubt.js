// Tells the hosts that may hold a part of an unverified trace from its bystanders.

import { gapMeaning } from "./details.js";
import { h } from "./dom.js";
import { someOf } from "./format.js";

/** @import { Gap, Outline } from "./api.js" */

/**
 * The trace with only the gaps that get a row. A host that may hold a call's receiver is put under that call.
 * @param {Outline} trace
 * @returns {Outline}
 */
export function withoutBystanders(trace) {
  /** @param {Gap} gap */
  const placed = (gap) => {
    const call = trace.may_lack.find(({ hosts }) => (gap.host ? hosts.includes(gap.host) : hosts.length === 0));
    return { ...gap, parent_span_id: gap.parent_span_id ?? call?.parent_span_id ?? null };
  };
  return { ...trace, gaps: trace.gaps.filter((gap) => !gap.bystander).map(placed) };
}

/**
 * One line, which opens to each bystander's reason.
 * @param {Outline} trace
 */
export function bystandersLine(trace) {
  const gaps = trace.gaps.filter((gap) => gap.bystander);
  const hosts = [...new Set(gaps.map((gap) => gap.host ?? "other hosts"))];
  /** @param {Gap} gap */
  const item = (gap) => h("li", {}, h("b", {}, gap.host ?? "other hosts"), `: ${gap.detail}. ${gapMeaning(gap)}`);
  return (
    gaps.length > 0 &&
    h(
      "details",
      { class: "bystanders" },
      h("summary", {}, `Further spans not ruled out on ${someOf(hosts, 6)}`),
      h("ul", {}, ...gaps.map(item)),
    )
  );
}
