// What a search's traces have in common: the values that set them apart, and their count by any key.

import { ask, askToTrigger } from "./api.js";
import { shardWarning } from "./causes.js";
import { button, fill, h, note, svg, table, warning } from "./dom.js";
import { address, attributeFilter } from "./filters.js";
import { clock, count, number, percent } from "./format.js";
import { refusal, shortfalls, untilStored } from "./keep.js";

/** @import { Kind, Shortfall } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { Kept } from "./keep.js" */

/** @typedef {{value: string, resource_of: string | null}} Value */
/**
 * @typedef {Shortfall & {total: number, examined: number, approximate: number, searched_back_to: string | null,
 *   values: (Value & {traces: number})[], distinct: number, without_value: number,
 *   distinctive: (Value & {key: string, share: number, usual_share: number})[], compared: number,
 *   usual_examined: number, usual_from: "baseline" | null}} Breakdown
 */

const ROWS = 6;
const KEYS = ["host", "service.version", "service", "operation", "dependency"];
/** A breakdown reads hundreds of traces, so it is refreshed less often than the rest. */
const REFRESH_MS = 20_000;
/** Up to so many traces it is cheap, and each new one refreshes it. */
const FEW_TRACES = 100;
const BASELINE_SIZE = 200;
const MOST_PLACES = 4;
/** Against fewer healthy spans, a real difference may not show. */
const FEWEST_USUAL = 10;

/**
 * Returns a function that gives the panel. The panel is made once and loads by itself, so that it never holds up the
 * other results.
 * @param {URLSearchParams} query as in the address
 */
export function breakdownPanel(query) {
  let [filters, loadedAt, loadedTraces] = [query, -Infinity, 0];
  /** @type {Kind[]} */
  let causes = [];
  const chosen = new URLSearchParams(location.hash.slice(1)).get("by");
  const key = h("input", {
    value: chosen || KEYS[0],
    list: "breakdown-keys",
    "aria-label": "Count by",
    spellcheck: "false",
  });
  const [apart, loadApart] = loader(
    () => filters,
    (found) => distinctiveValues(found, query),
  );
  const [counts, loadCounts] = loader(
    () => new URLSearchParams([...filters, ["by", key.value.trim() || KEYS[0]]]),
    (found, asked) => countedValues(found, asked.get("by") ?? "", query),
  );
  key.addEventListener("change", () => {
    history.replaceState(history.state, "", `#${new URLSearchParams({ by: key.value })}`);
    loadCounts();
  });
  const progress = h("div", { role: "status" });
  const compare = button("Compare with healthy requests", async () => {
    compare.disabled = true;
    await collectBaseline(causes, query, progress).then(loadApart, (problem) => fill(progress, refusal(problem)));
    compare.disabled = false;
  });
  const keys = h("datalist", { id: "breakdown-keys" }, ...KEYS.map((value) => h("option", { value })));
  const element = h(
    "section",
    { class: "panel breakdown" },
    h("h2", {}, "What they have in common"),
    h(
      "div",
      { class: "columns" },
      h("div", { class: "apart" }, h("p", { class: "actions" }, compare), progress, apart),
      h("div", { class: "counted" }, h("label", { class: "actions" }, "Count by the cause's", key, keys), counts),
    ),
  );
  /**
   * @param {URLSearchParams} newFilters as the API takes them
   * @param {Kind[]} newCauses the largest first
   * @param {number} traces how many are stored, or Infinity if there are many
   */
  return (newFilters, newCauses, traces) => {
    if (![...newFilters.keys()].some((name) => !["start", "end"].includes(name))) return null;
    [filters, causes] = [newFilters, newCauses];
    if (performance.now() - loadedAt > REFRESH_MS || (traces !== loadedTraces && loadedTraces < FEW_TRACES)) {
      [loadedAt, loadedTraces] = [performance.now(), traces];
      loadApart().then(loadCounts);
    }
    return element;
  };
}

/**
 * An element, and a function that fills it with the answer to the latest question.
 * @param {() => URLSearchParams} question
 * @param {(found: Breakdown, asked: URLSearchParams) => Child[]} show
 * @returns {[HTMLElement, () => Promise<void>]}
 */
function loader(question, show) {
  const element = h("div", {}, note("Reading traces…"));
  let latest = 0;
  const load = async () => {
    const [own, asked] = [++latest, new URLSearchParams(question())];
    asked.set("limit", String(ROWS));
    /** @param {Breakdown} found */
    const whole = (found) => [
      shardWarning(found),
      ...(found.total ? show(found, asked) : [note("None is stored yet.")]),
      found.approximate > 0 &&
        note(`In ${count(found.approximate, "trace")} the failure may have begun in a callee of the cause.`),
    ];
    const children = await ask("breakdown", asked).then(whole, (problem) => [warning(problem)]);
    if (own === latest) fill(element, children);
  };
  return [element, load];
}

/**
 * Keeps a sample of healthy requests, and waits until they are stored. A sample is fair only to the place that it was picked by,
 * so each of the largest causes gets its own.
 * @param {Kind[]} causes
 * @param {URLSearchParams} query
 * @param {HTMLElement} progress
 */
async function collectBaseline(causes, query, progress) {
  fill(progress, [note("Asking every host…")]);
  // The operation of a service that did not answer is the name of its caller's span.
  const all = causes.map(({ service, operation, basis }) => ({
    service,
    operation: basis === "missing" ? null : operation,
  }));
  const distinct = [...new Map(all.map((place) => [JSON.stringify(place), place])).values()].slice(0, MOST_PLACES);
  const places = distinct.length ? distinct : [{ service: query.get("service"), operation: query.get("operation") }];
  const limit = Math.ceil(BASELINE_SIZE / places.length);
  /** @type {Kept[]} */
  const samples = await Promise.all(places.map((place) => askToTrigger({ baseline: true, ...place, limit })));
  const kept = {
    ...samples[0],
    trace_ids: [...new Set(samples.flatMap((sample) => sample.trace_ids))],
    unanswered_hosts: [...new Set(samples.flatMap((sample) => sample.unanswered_hosts))],
  };
  const wanted = kept.trace_ids.length;
  fill(progress, [note(`Collecting ${count(wanted, "healthy request")}, which takes a few seconds…`)]);
  const stored = await untilStored(kept);
  fill(progress, [
    wanted === 0 && warning("The hosts hold no healthy request of this kind."),
    stored < wanted &&
      warning(`Only ${number(stored)} of ${number(wanted)} were stored. Under overload they are refused first.`),
    ...shortfalls(kept),
  ]);
}

/**
 * A link to the traces that a row counts. Other filters would find the value on any span.
 * @param {URLSearchParams} query
 * @param {string} key
 * @param {Value} value
 * @param {string} label comes before the value
 */
function valueLink(query, key, { value }, label = "") {
  const filter = attributeFilter(key, value);
  const others = [...query].filter(([name, given]) => name !== "cause" || given !== filter);
  return h("a", { href: address([...others, ["cause", filter]]) }, label, h("b", {}, value || "(empty)"));
}

/**
 * @param {number} share
 * @param {string} kind
 */
function shareBar(share, kind) {
  const frame = {
    class: "share",
    viewBox: "0 0 1 1",
    preserveAspectRatio: "none",
    "data-kind": kind,
    "aria-hidden": "true",
  };
  return h("span", {}, percent(share), svg("svg", frame, svg("rect", { width: share, height: 1 })));
}

/** @param {Breakdown} found */
function extent({ examined, total, searched_back_to: since }) {
  const traces =
    examined < total ? `A sample of ${number(examined)} from about ${count(total, "trace")}` : count(total, "trace");
  return since ? `${traces} since ${clock(since)}` : traces;
}

/**
 * @param {Breakdown} found
 * @param {URLSearchParams} query
 */
function distinctiveValues(found, query) {
  if (!found.usual_from)
    return [note("No healthy request of this kind is stored, so there is nothing to compare with yet.")];
  const rows = found.distinctive.map((it) => [
    valueLink(query, it.key, it, `${it.key} `),
    shareBar(it.share, "error"),
    shareBar(it.usual_share, "plain"),
  ]);
  const [uncompared, more] = [found.examined - found.compared, found.distinct - rows.length];
  return [
    uncompared > 0 &&
      warning(
        `Only ${number(found.compared)} of ${count(found.examined, "trace")} are compared. No healthy request is stored for the operations of the other ${number(uncompared)}.`,
      ),
    rows.length
      ? table(["Stands out", "#In these", "#Usually"], rows)
      : note(
          found.usual_examined < FEWEST_USUAL
            ? "Too few healthy requests are stored to tell what stands out."
            : "No value stands out.",
        ),
    note(
      `${extent(found)}, against ${count(found.usual_examined, "span")} of healthy requests.`,
      more > 0 && ` The list leaves out ${count(more, "lesser value")}.`,
    ),
  ];
}

/**
 * @param {Breakdown} found
 * @param {string} key
 * @param {URLSearchParams} query
 */
function countedValues(found, key, query) {
  /** @param {number} traces of the sample */
  const scaled = (traces) =>
    found.examined < found.total ? `about ${number(Math.round((traces * found.total) / found.examined))}` : traces;
  /** @param {Child} label @param {number} traces */
  const row = (label, traces) => [label, scaled(traces), shareBar(traces / found.examined, "manual")];
  const rows = found.values.map((it) => row(valueLink(query, key, it), it.traces));
  if (found.without_value) rows.push(row("no such value", found.without_value));
  const more = found.distinct - found.values.length;
  return [
    table(["Value", "#Traces", "#Share"], rows),
    note(extent(found), more > 0 && `, with ${count(more, "more value")}`, "."),
  ];
}
