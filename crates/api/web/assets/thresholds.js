// Slowdowns, and lasting changes in what is usual. After a rise fewer requests are flagged, which is no recovery.

import { ask } from "./api.js";
import { h, note, panel, table } from "./dom.js";
import { clock, duration, number } from "./format.js";
import { now } from "./now.js";

/** @typedef {{time: string, from_ns: number, to_ns: number}} Change */
/** @typedef {{service: string, operation: string, named: boolean, slow_ns: number, samples: number, slowdown: {since: string, recent_ns: number} | null, changes: Change[]}} Threshold */

const ROWS = 5;
/** How far back the API's news goes. */
const NEWS_MS = 86_400_000;

/** @param {Threshold} threshold */
export function hasNews({ slowdown, changes }) {
  return slowdown !== null || changes.length > 0;
}

/** @param {Threshold} threshold */
export function operationLink({ service, operation, named }) {
  const query = new URLSearchParams({ service, ...(named && { operation }), class: "slow" });
  return h("a", { href: `/?${query}` }, h("b", {}, service), ` ${operation}`);
}

/** @param {Threshold} threshold */
export function news({ slowdown, changes }) {
  const lines = changes.toReversed().map(({ time, from_ns: from, to_ns: to }) => {
    const change = `The usual ${to > from ? "rose" : "fell"} from ${duration(from)} to ${duration(to)} at ${clock(time)}.`;
    return to > from ? `${change} Fewer requests are flagged since, which is no recovery.` : change;
  });
  if (slowdown) lines.unshift(`Slower than usual since ${clock(slowdown.since)}: ${duration(slowdown.recent_ns)}.`);
  return h("div", {}, ...lines.map((line) => h("div", {}, line)));
}

/**
 * The changes in a range, and a rise of the day before that still held at its start.
 * @param {Threshold} threshold
 * @param {number} from
 * @param {number} to
 */
function changesFor({ changes }, from, to) {
  const last = changes.findLast(({ time }) => Date.parse(time) < from && Date.parse(time) >= from - NEWS_MS);
  const rise = last && last.to_ns > last.from_ns ? last : undefined;
  return changes.filter((it) => it === rise || (Date.parse(it.time) >= from && Date.parse(it.time) <= to));
}

/**
 * The news that bears on a search, if there is any. The search works without it.
 * @param {URLSearchParams} filters
 * @param {number} from
 * @param {number} to
 */
export async function newsPanel(filters, from, to) {
  if (from > to) return false;
  const path = now() - from < NEWS_MS ? "thresholds/news" : "thresholds";
  /** @type {{thresholds: Threshold[]}} */
  const { thresholds } = await ask(path).catch(() => ({ thresholds: [] }));
  const [service, operation] = [filters.get("service"), filters.get("operation")];
  const shown = thresholds
    .filter((threshold) => !service || `/${threshold.service}`.endsWith(`/${service}`))
    .filter((threshold) => !operation || !threshold.named || threshold.operation === operation)
    .map((threshold) => ({
      ...threshold,
      slowdown: threshold.slowdown && Date.parse(threshold.slowdown.since) <= to ? threshold.slowdown : null,
      changes: changesFor(threshold, from, to),
    }))
    .filter(hasNews)
    .sort((a, b) => b.samples - a.samples);
  const rows = shown.slice(0, ROWS).map((it) => [operationLink(it), duration(it.slow_ns), news(it)]);
  const more = shown.length > ROWS && note(h("a", { href: "/fleet" }, `and ${number(shown.length - ROWS)} more`));
  return rows.length > 0 && panel("Changes in latency", "", table(["Operation", "#Slow above", "Lately"], rows), more);
}
