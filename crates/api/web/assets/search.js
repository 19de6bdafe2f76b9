// The first view: recent flagged traces. Its filters are its address, so a search can be shared.

import { Invalid, ask, traceLink } from "./api.js";
import { breakdownPanel } from "./breakdown.js";
import { causeLink, causesPanel, countCauses, shardWarning } from "./causes.js";
import { badge, button, fill, h, note, panel, settlingBadge, table, verdictBadge, warning } from "./dom.js";
import { address, filterForm, isEdited } from "./filters.js";
import { clock, count, duration } from "./format.js";
import { keepPanel } from "./keep.js";
import { deleteMatches } from "./lifetime.js";
import { keepFresh, whileInUse } from "./live.js";
import { matchedSpans } from "./matched.js";
import { now } from "./now.js";
import { durationPlot } from "./plot.js";
import { parseRange, withDates } from "./range.js";
import { ratesPanel } from "./rates.js";
import { newsPanel } from "./thresholds.js";

/** @import { Found, Summary } from "./api.js" */
/** @import { Counted } from "./causes.js" */

/** @typedef {{rows: number, range: [number, number]}} Paged */
/**
 * @typedef {object} Paging
 * @property {Paged | null} left how far the list had been paged, if the reader has come back to it
 * @property {(paged: Paged) => void} hold stops the refreshes, and remembers the list for Back
 * @property {[number, number] | null} listed the range from the search's start to its newest trace on the screen
 */

const NEWEST = 400;
const ROWS = 50;
const [SLICES, PER_SLICE] = [24, 25];
const SHORTEST_RANGE_MS = 60_000;
/** The parameters that mail and chat add to a shared link. Any other unknown one is refused, as a misspelt filter must be. */
const TRACKING = /^(utm_\w+|gclid|fbclid)$/;
const ATTRIBUTE_FORMS =
  "A value must match exactly, and * or quotes are part of it. Other forms are key!=value, key^=prefix and key>5.";

/**
 * @param {HTMLElement} main
 * @param {URLSearchParams} typed
 */
export async function showSearch(main, typed) {
  let query = typed;
  try {
    query = withDates(new URLSearchParams([...typed].filter(([name]) => !TRACKING.test(name))), now());
  } catch (problem) {
    return fill(main, [filterForm(typed), warning(problem)]);
  }
  if (String(query) !== String(typed)) history.replaceState(history.state, "", `?${query}`);
  const [problems, paused] = [h("div", {}, note("Searching…")), h("div", { class: "paused", role: "status" })];
  const results = h("div", { class: "stack" });
  const [visit] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  /** @type {Paging} */
  const paging = { left: visit?.type === "back_forward" ? history.state : null, hold: () => {}, listed: null };
  const live = h("input", { type: "checkbox", checked: parseRange(query, now())[1] > now() && !paging.left });
  live.addEventListener("change", () => history.replaceState((paging.left = null), ""));
  /** @param {Paged} paged */
  paging.hold = (paged) => {
    // The form is reset on Back.
    live.checked = live.defaultChecked = false;
    history.replaceState(paged, "");
  };
  const form = filterForm(query, h("label", { class: "inline" }, live, "Live"));
  const shown = () => {
    if (isEdited(form))
      throw new Error("The form has changed since this search, so nothing was deleted. Search first.");
    if (!paging.listed) throw new Error("The search has no results yet, so nothing was deleted.");
    return apiFilters(query, paging.listed);
  };
  fill(main, [
    form,
    paused,
    problems,
    // A range that has ended is not live, so nothing else would list what the hosts have kept.
    keepPanel(query, () => refresh()),
    results,
    deleteMatches(query, shown, () => refresh()),
  ]);
  /** @param {Record<string, string>} changes */
  const linkWith = (changes) =>
    address([...[...query].filter(([name]) => !(name in changes)), ...Object.entries(changes)]);
  const breakdown = breakdownPanel(query);
  let hasFailed = false;
  const refresh = async () => {
    try {
      fill(results, await panels(query, results.clientWidth - 26, linkWith, paging, breakdown));
      fill(problems, []);
      hasFailed = false;
    } catch (problem) {
      fill(problems, [warning(problem), results.hasChildNodes() && note("The results below are from before this.")]);
      hasFailed = !(problem instanceof Invalid);
    }
  };
  const isInUse = whileInUse(results, paused);
  await keepFresh(refresh, () => (live.checked ? isInUse() : (fill(paused, []), !hasFailed)));
}

/**
 * @param {URLSearchParams} query
 * @param {[number, number]} range
 */
function apiFilters(query, [from, end]) {
  const filters = new URLSearchParams([...query].filter(([, value]) => value));
  filters.set("start", new Date(from).toJSON());
  filters.delete("end");
  filters.delete("sort");
  if (end < Infinity) filters.set("end", new Date(end).toJSON());
  return filters;
}

/**
 * @param {URLSearchParams} query
 * @param {number} width
 * @param {(changes: Record<string, string>) => string} linkWith
 * @param {Paging} paging
 * @param {ReturnType<typeof breakdownPanel>} breakdown
 */
async function panels(query, width, linkWith, paging, breakdown) {
  const [from, end] = paging.left?.range ?? parseRange(query, now());
  const to = Math.min(end, now());
  const filters = apiFilters(query, [from, end]);
  /** @param {number} start @param {number} end */
  const narrow = (start, end) =>
    location.assign(linkWith({ start: new Date(start).toJSON(), end: new Date(end).toJSON() }));
  const counting = countInRange(filters, !query.get("start"), from, to);
  // The rates behind one cause are those of its service.
  const kind = query.get("kind")
    ? counting.then(
        ({ kinds }) => kinds[0],
        () => undefined,
      )
    : Promise.resolve(undefined);
  const sort = query.get("sort") || "time";
  const listed = new URLSearchParams([...filters, ["sort", sort]]);
  const [found, longest, causes, latency, rates] = await Promise.all([
    search(filters, { limit: String(NEWEST), draft: "true" }),
    sort !== "time" && search(listed, { limit: String(ROWS) }),
    counting.then((kinds) => causesPanel(kinds, to, linkWith)).catch(warning),
    newsPanel(filters, from, to),
    kind.then((cause) => ratesPanel(filters, cause?.service, width, narrow)).catch(warning),
  ]);
  if (!found.traces.length && !found.next) {
    const advice = note(
      found.unreachable_shards.length > 0
        ? "Nothing matches in the shards that answered. "
        : "Nothing that matches was flagged in this time. ",
      h("a", { href: address([["start", "7d"]]) }, "Show the last week, unfiltered"),
    );
    paging.listed = null;
    const syntax = query.get("attribute") && note(ATTRIBUTE_FORMS);
    return [
      shardWarning(found),
      ...asides(found, linkWith),
      latency,
      panel("No traces", "", advice, syntax, draftsNote(found)),
      rates,
    ];
  }
  const plotted = found.traces.concat(
    found.next ? await sampleEarlier(filters, from, Date.parse(found.traces.at(-1)?.time ?? "") || to) : [],
  );
  const times = plotted.map((trace) => Date.parse(trace.time));
  /** @type {[number, number]} */
  const range = [query.has("start") ? from : Math.min(to - SHORTEST_RANGE_MS, ...times), Math.max(to, ...times)];
  const listedUntil = Math.min(end, Date.parse(found.traces[0]?.time) + 1 || to);
  const legend = h(
    "span",
    {},
    badge("error"),
    plotted.some((trace) => trace.class === "undecided") && badge("undecided"),
    badge("slow"),
    badge("manual"),
    ...["sampled", "related", "baseline", "cleared"].map(
      (name) => plotted.some((trace) => trace.class === name) && badge(name),
    ),
    ` hollow if partial${found.next ? ", with busy times sampled at intervals" : ""}; drag to narrow`,
  );
  const list = await listPanel(listed, longest || found, linkWith, paging.left?.rows ?? ROWS, (rows) =>
    paging.hold({ rows, range: [from, listedUntil] }),
  );
  paging.listed = [from, listedUntil];
  const overview = [
    causes,
    breakdown(
      filters,
      await counting.then(
        ({ kinds }) => kinds,
        () => [],
      ),
      found.next ? Infinity : found.traces.filter((trace) => trace.revision).length,
    ),
    latency,
    rates,
    plotted.length > 0 && panel("Duration over time", legend, durationPlot(width, plotted, range, narrow)),
  ];
  // The list is the answer to a query about spans, and the overview to any other search.
  return [...asides(found, linkWith), ...(filters.has("q") || longest ? [list, ...overview] : [...overview, list])];
}

/**
 * What the search leaves out by its class and by its range.
 * @param {Found} found
 * @param {(changes: Record<string, string>) => string} linkWith
 */
function asides({ undecided, expired_before: expiry, traces: listed }, linkWith) {
  const exception = listed.some((trace) => trace.kept) ? ", apart from those that someone has kept" : "";
  const traces = undecided?.count
    ? `${undecided.exact ? "" : "about "}${count(undecided.count, "undecided trace")}`
    : "any undecided traces";
  const link = h("a", { href: linkWith({ class: "undecided" }) }, traces);
  return [
    undecided &&
      (undecided.count > 0 || !undecided.exact) &&
      h("p", { class: "warning" }, "This leaves out ", link, ", which may have failed too."),
    expiry && note(`The retention keeps no traces from before ${clock(expiry)}${exception}.`),
  ];
}

/**
 * Traces that fill under half of the default range are counted again over their own, for finer bars.
 * @param {URLSearchParams} filters
 * @param {boolean} isDefault
 * @param {number} from
 * @param {number} to
 * @returns {Promise<Counted>}
 */
async function countInRange(filters, isDefault, from, to) {
  const found = await countCauses(filters);
  const first = Math.min(to - SHORTEST_RANGE_MS, ...found.kinds.map((kind) => Date.parse(kind.first)));
  const isWhole = !found.truncated && found.unlisted + found.unread === 0 && found.unreachable_shards.length === 0;
  if (!isDefault || !isWhole || first < (from + to) / 2) return found;
  const narrower = new URLSearchParams(filters);
  narrower.set("start", new Date(first).toJSON());
  return countCauses(narrower);
}

/**
 * @param {URLSearchParams} filters
 * @param {Record<string, string>} changes
 * @returns {Promise<Found>}
 */
function search(filters, changes) {
  const query = new URLSearchParams(filters);
  for (const [name, value] of Object.entries(changes)) query.set(name, value);
  return ask("traces", query);
}

/**
 * In a storm the newest traces cover a few milliseconds, so the plot takes some from each slice of the rest.
 * @param {URLSearchParams} filters
 * @param {number} from
 * @param {number} to
 * @param {number} passes how often to look closer while most of the range is empty
 * @returns {Promise<Summary[]>}
 */
async function sampleEarlier(filters, from, to, passes = 2) {
  /** @param {number} slice */
  const edge = (slice) => new Date(to - ((to - from) * slice) / SLICES).toJSON();
  const slices = Array.from({ length: SLICES }, (_, slice) =>
    search(filters, { start: edge(slice + 1), end: edge(slice), limit: String(PER_SLICE) }),
  );
  const samples = (await Promise.allSettled(slices)).map((slice) =>
    slice.status === "fulfilled" ? slice.value.traces : [],
  );
  const used = samples.findLastIndex((traces) => traces.length > 0) + 1;
  const isCoarse = passes > 0 && used < SLICES / 2 && samples.some((traces) => traces.length === PER_SLICE);
  return isCoarse ? sampleEarlier(filters, Date.parse(edge(used)), to, passes - 1) : samples.flat();
}

/**
 * @param {URLSearchParams} filters
 * @param {Found} found
 * @param {(changes: Record<string, string>) => string} linkWith
 * @param {number} firstRows
 * @param {(rows: number) => void} hold
 */
async function listPanel(filters, found, linkWith, firstRows, hold) {
  const isByDuration = filters.get("sort") === "duration";
  const body = h("div", { class: "newest" });
  let { traces, next, unreachable_shards: shards } = found;
  /** @param {number} rows */
  const show = async (rows) => {
    for (let pages = Math.ceil((rows - traces.length) / NEWEST); rows > ROWS && pages > 0 && next; pages--) {
      const page = await search(filters, { limit: String(NEWEST), draft: "true", page: next });
      [traces, next, shards] = [traces.concat(page.traces), page.next, shards.concat(page.unreachable_shards)];
    }
    const older = button(isByDuration ? "Shorter" : "Older", async () => {
      hold(rows + ROWS);
      // A second click before the page has come would add that page twice.
      older.disabled = true;
      await show(rows + ROWS).catch((problem) => body.append(warning(problem)));
      older.disabled = false;
    });
    const headings = ["Time (UTC)", "Class", "Request", "Cause", "#Took", "#Spans", "#Hosts", "Verdict", "Trace"];
    if (filters.has("q")) headings.splice(3, 0, "Matching spans");
    fill(body, [
      shardWarning({ ...found, unreachable_shards: shards }),
      draftsNote(found),
      table(headings, traces.slice(0, rows).map(row)),
      next && traces.length < rows && note("Time ran out before the search had looked at every trace."),
      isByDuration &&
        found.searched_back_to &&
        warning(`Time ran out, so traces from before ${clock(found.searched_back_to)} were not compared.`),
      (next || rows < traces.length) && older,
    ]);
  };
  await show(firstRows);
  const other = isByDuration ? ["", "newest first"] : ["duration", "longest first"];
  const reorder = h("a", { href: linkWith({ sort: other[0] }) }, other[1]);
  return panel(isByDuration ? "Longest traces" : "Newest traces", reorder, body);
}

/** @param {Found} found */
function draftsNote(found) {
  return (
    found.unsearched_drafts && note("Some traces of the last few seconds are not stored yet, and were not searched.")
  );
}

/** @param {Summary} trace */
function row(trace) {
  const href = traceLink(trace.trace_id);
  return [
    h(
      "span",
      {},
      clock(trace.start),
      trace.time !== trace.start &&
        h(
          "small",
          { title: "It is sorted and counted by its latest work or trigger" },
          `listed at ${clock(trace.time)}`,
        ),
    ),
    badge(trace.class),
    h("a", { href }, h("b", {}, trace.service), ` ${trace.operation}`, !trace.service && "unknown"),
    ...(trace.matched ? [matchedSpans(trace)] : []),
    causeLink(trace.cause, href),
    duration(trace.duration_ns),
    trace.span_count,
    trace.host_count,
    h(
      "span",
      {},
      settlingBadge(trace),
      verdictBadge(trace),
      Number(trace.revision) > 1 && h("small", {}, `revision ${trace.revision}`),
    ),
    h("a", { href, class: "quiet" }, h("code", {}, trace.trace_id)),
  ];
}
