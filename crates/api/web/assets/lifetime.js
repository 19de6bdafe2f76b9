// When a trace expires, and the controls that keep it or delete it. A store without a bucket has no such controls.

import { Absent, Forbidden, Invalid, ask, askCluster } from "./api.js";
import { causeLink } from "./causes.js";
import { button, fill, h, warning } from "./dom.js";
import { clock, count, number } from "./format.js";
import { now } from "./now.js";

/** @import { Found, Outline, Summary, Unreachable } from "./api.js" */

/** The most traces that one request lists or deletes. */
const PAGE = "1000";
/** The page's clock may be this far behind the store's. */
const CLOCK_SLACK_MS = 1000;

const hasBucket = () =>
  askCluster().then(
    (cluster) => cluster.has_bucket,
    () => false,
  );

/**
 * A change that failed for any reason but a refusal may still have been committed.
 * @param {unknown} problem
 */
function changeWarning(problem) {
  const isRefusal = problem instanceof Invalid || problem instanceof Forbidden;
  const { message } = /** @type {Error} */ (problem);
  return warning(
    isRefusal
      ? problem
      : `The change was not confirmed, and may or may not have been made. Asking again is safe. (${message})`,
  );
}

/** @param {Outline} trace a stored one */
export function lifetime(trace) {
  const [path, element] = [`traces/${trace.trace_id}`, h("span", { class: "lifetime" })];
  const offering = hasBucket();
  /** @param {string | null | undefined} expiry @param {unknown} [problem] */
  const show = async (expiry, problem) => {
    // It has expired or been deleted since the page was loaded.
    if (problem instanceof Absent) return location.reload();
    if (expiry && Date.parse(expiry) <= now() + CLOCK_SLACK_MS) return fill(element, ["expired"]);
    const said = expiry === null ? "kept " : expiry && `expires ${clock(expiry)} UTC `;
    fill(element, [said]);
    if (!(await offering)) return;
    /** @param {string} method */
    const change = (method) =>
      ask(`${path}/keep`, {}, { method }).then(
        (answer) => show(/** @type {Outline} */ (answer).expires_at),
        (problem) => show(expiry, problem),
      );
    const remove = () =>
      confirm("Delete this trace for good?") &&
      ask(path, {}, { method: "DELETE" }).then(
        () => location.reload(),
        (problem) => show(expiry, problem),
      );
    const release = () =>
      confirm("Stop keeping this trace? If it is past its retention, it expires at once.") && change("DELETE");
    const keep = expiry === null ? button("Release", release) : button("Keep", () => change("PUT"));
    fill(element, [said, keep, " ", button("Delete", remove), problem ? changeWarning(problem) : null]);
  };
  show(trace.expires_at);
  return element;
}

/**
 * Every trace that matches, stored or settling.
 * @param {URLSearchParams} filters
 */
async function allMatches(filters) {
  /** @type {Map<string, Summary>} */
  const traces = new Map();
  for (const search = new URLSearchParams([...filters, ["limit", PAGE], ["draft", "true"]]); ;) {
    /** @type {Found} */
    const page = await ask("traces", search);
    if (page.unreachable_shards.length > 0) throw new Error("A shard could not be searched, so nothing was deleted.");
    for (const trace of page.traces) traces.set(trace.trace_id, trace);
    if (!page.next) return [...traces.values()];
    search.set("page", page.next);
  }
}

/**
 * @param {URLSearchParams} filters
 * @param {Summary[]} traces that match
 */
function question(filters, traces) {
  const kept = traces.filter((trace) => trace.kept).length;
  const conditions = [...filters].map(([name, value]) =>
    name === "kind" ? `cause: ${causeLink(traces[0].cause, "").textContent}` : `${name}: ${value}`,
  );
  return `Delete ${count(traces.length, "trace")} for good, of which ${number(kept)} ${kept === 1 ? "is" : "are"} kept?\n\n${conditions.join("\n")}`;
}

/**
 * Deletes the stored traces by the search, which the store refuses unless it has a condition, and then the settling ones by their IDs.
 * @param {URLSearchParams} filters
 * @param {Summary[]} traces that match
 * @param {(deleted: number, isDone: boolean) => void} report
 */
async function deleteAll(filters, traces, report) {
  const deleted = new Set();
  for (const search = new URLSearchParams([...filters, ["limit", PAGE]]); ;) {
    /** @type {{deleted: string[], next: string | null, unreachable_shards: Unreachable[]}} */
    const page = await ask("traces", search, { method: "DELETE" });
    for (const id of page.deleted) deleted.add(id);
    report(deleted.size, false);
    if (page.unreachable_shards.length > 0) throw new Error("A shard was not searched.");
    if (!page.next) break;
    search.set("page", page.next);
  }
  for (const { trace_id: id } of traces.filter((trace) => trace.settling && !deleted.has(trace.trace_id))) {
    await ask(`traces/${id}`, {}, { method: "DELETE" });
    report(deleted.add(id).size, false);
  }
  report(deleted.size, true);
}

/**
 * It is empty unless the search has a condition beside its time.
 * @param {URLSearchParams} query as the reader gave it
 * @param {() => URLSearchParams} shown the API's filters for the results on the screen. It throws if the form shows others.
 * @param {() => void} onDeleted
 */
export function deleteMatches(query, shown, onDeleted) {
  const [element, told] = [h("div", { class: "deletion" }), h("span", { role: "status" })];
  const remove = async () => {
    fill(told, [" Counting…"]);
    const filters = shown();
    const traces = await allMatches(filters);
    fill(told, [traces.length === 0 && " No trace matches."]);
    if (traces.length === 0 || !confirm(question(filters, traces))) return;
    await deleteAll(filters, traces, (deleted, isDone) =>
      fill(told, [` Deleted ${count(deleted, "trace")}${isDone ? "" : " so far"}.`]),
    ).catch((problem) => told.append(changeWarning(problem)));
    onDeleted();
  };
  const control = button("Delete all matches", async () => {
    control.disabled = true;
    await remove().catch((problem) => fill(told, [warning(problem)]));
    control.disabled = false;
  });
  const isNarrowed = [...query].some(
    ([name, value]) =>
      value && !["start", "end", "sort"].includes(name) && !(name === "q" && /^\s*\{\s*\}\s*$/.test(value)),
  );
  if (isNarrowed) hasBucket().then((has) => has && fill(element, [control, told]));
  return element;
}
