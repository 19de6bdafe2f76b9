// The first view: recent flagged traces. Its filters are its address, so a search can be shared.

import { ask, traceLink } from "./api.js";
import { badge, button, fill, h, keepFresh, note, panel, table, verdictBadge, warning } from "./dom.js";
import { clock, duration, parseTime } from "./format.js";
import { kindsPanel, shardWarning } from "./kinds.js";
import { durationPlot } from "./plot.js";

/** @import { Found, Summary } from "./api.js" */

const DEFAULT_START = "1h";
const NEWEST = 400;
const ROWS = 50;
const [SLICES, PER_SLICE] = [24, 25];
/** @type {[string, string, string | string[]][]} */
const FIELDS = [
  ["start", "Since (UTC)", "1h or 02:40"],
  ["end", "Until", "now"],
  ["service", "Service", "any"],
  ["operation", "Operation", "any"],
  ["host", "Host", "any"],
  ["attribute", "Attribute", "key=value"],
  ["min_duration", "Slower than", "250ms"],
  ["class", "Class", ["error", "slow", "manual"]],
  ["verdict", "Verdict", ["complete", "partial", "unverified"]],
];

/**
 * @param {HTMLElement} main
 * @param {URLSearchParams} query
 */
export async function showSearch(main, query) {
  const [problems, results] = [h("div"), h("div", { class: "stack" }, note("Searching…"))];
  const live = h("input", { type: "checkbox", checked: !query.has("end") });
  fill(main, [filterForm(query, live), problems, results]);
  /** @param {Record<string, string>} changes */
  const linkWith = (changes) =>
    address([...[...query].filter(([name]) => !(name in changes)), ...Object.entries(changes)]);
  const refresh = async () => {
    try {
      fill(results, await findings(query, results.clientWidth - 26, linkWith, () => (live.checked = false)));
      fill(problems, []);
    } catch (problem) {
      fill(problems, [warning(problem)]);
    }
  };
  await keepFresh(
    refresh,
    () => !live.checked || results.querySelector("table:hover, svg:hover, details[open], :focus-visible") !== null,
  );
}

/** @param {string[][]} filters */
function address(filters) {
  return `/?${new URLSearchParams(filters.filter(([, value]) => value))}`;
}

/**
 * @param {URLSearchParams} query
 * @param {HTMLInputElement} live
 */
function filterForm(query, live) {
  const rest = [...query];
  const fields = FIELDS.map(([name, label, hint]) => {
    const place = rest.findIndex(([given]) => given === name);
    const value = place < 0 ? "" : rest.splice(place, 1)[0][1];
    const control = Array.isArray(hint)
      ? h(
          "select",
          { name },
          ...["", ...hint].map((choice) => h("option", { value: choice, selected: choice === value }, choice || "any")),
        )
      : h("input", { name, value, placeholder: hint, spellcheck: "false" });
    return h("label", {}, label, control);
  });
  const chips = rest.map(([name, value], place) => {
    const without = [...query].filter((filter) => filter[0] !== name || filter[1] !== rest[place][1]);
    return h(
      "a",
      { class: "badge", href: address(without), title: "Remove this filter" },
      `${name} ${value} ✕`,
      h("input", { type: "hidden", name, value }),
    );
  });
  const form = h(
    "form",
    { class: "filters" },
    ...fields,
    h("button", { class: "primary" }, "Search"),
    h("label", { class: "inline" }, live, "Live"),
    ...chips,
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    location.href = address([...new FormData(form)].map(([name, value]) => [name, String(value).trim()]));
  });
  for (const select of form.querySelectorAll("select")) select.addEventListener("change", () => form.requestSubmit());
  return form;
}

/**
 * @param {URLSearchParams} query
 * @param {number} width
 * @param {(changes: Record<string, string>) => string} linkWith
 * @param {() => void} hold stops the refreshes
 */
async function findings(query, width, linkWith, hold) {
  const [now, end] = [Date.now(), query.get("end")];
  const [from, to] = [parseTime(query.get("start") || DEFAULT_START, now), end ? parseTime(end, now) : now];
  const filters = new URLSearchParams([...query].filter(([name, value]) => value && name !== "end"));
  filters.set("start", new Date(from).toJSON());
  if (end) filters.set("end", new Date(to).toJSON());
  const found = await search(filters, { limit: String(NEWEST) });
  if (!found.traces.length && !found.next) {
    const advice = note(
      "Nothing that matches was flagged in this time. ",
      h("a", { href: address([["start", "7d"]]) }, "Show the last week, unfiltered"),
    );
    return [shardWarning(found.unreachable_shards), panel("No traces", "", advice)];
  }
  const plotted = found.traces.concat(
    found.next ? await sampleEarlier(filters, from, Date.parse(found.traces.at(-1)?.start ?? "") || to) : [],
  );
  const times = plotted.map((trace) => Date.parse(trace.start));
  /** @type {[number, number]} */
  const range = [query.has("start") ? from : Math.min(to - 60_000, ...times), Math.max(to, ...times)];
  /** @param {number} start @param {number} end */
  const narrow = (start, end) =>
    location.assign(linkWith({ start: new Date(start).toJSON(), end: new Date(end).toJSON() }));
  const legend = h(
    "span",
    {},
    badge("error"),
    badge("slow"),
    badge("manual"),
    ` hollow if partial${found.next ? ", with busy times sampled at intervals" : ""}; drag to narrow`,
  );
  return [
    await kindsPanel(filters, plotted, linkWith).catch(warning),
    plotted.length > 0 && panel("Duration over time", legend, durationPlot(width, plotted, range, narrow)),
    listPanel(filters, found, hold),
  ];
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
 * @param {() => void} hold
 */
function listPanel(filters, found, hold) {
  const body = h("div");
  let { traces, next, unreachable_shards: shards } = found;
  /** @param {number} rows */
  const show = async (rows) => {
    if (rows > Math.max(traces.length, ROWS) && next) {
      const page = await search(filters, { limit: String(NEWEST), page: next });
      [traces, next, shards] = [traces.concat(page.traces), page.next, shards.concat(page.unreachable_shards)];
    }
    const more = () => (hold(), show(rows + ROWS).catch((problem) => body.append(warning(problem))));
    const headings = ["Start (UTC)", "Class", "Request", "#Took", "#Spans", "#Hosts", "Verdict", "Trace"];
    fill(body, [
      shardWarning(shards),
      table(headings, traces.slice(0, rows).map(row)),
      (next || rows < traces.length) && button("Older", more),
    ]);
  };
  show(ROWS);
  return panel("Newest traces", "", body);
}

/** @param {Summary} trace */
function row(trace) {
  const href = traceLink(trace.trace_id);
  return [
    clock(trace.start),
    badge(trace.class),
    h("a", { href }, h("b", {}, trace.service), ` ${trace.operation}`, h("small", {}, trace.cause.error)),
    duration(trace.duration_ns),
    trace.span_count,
    trace.host_count,
    h("span", {}, verdictBadge(trace.verdict), trace.revision > 1 && h("small", {}, `revision ${trace.revision}`)),
    h("a", { href, class: "quiet" }, h("code", {}, trace.trace_id)),
  ];
}
