// Every matching trace counted by its stored cause, so that a storm reads as a few lines.

import { ask, traceLink } from "./api.js";
import { badge, h, note, panel, table, warning } from "./dom.js";
import { clock, count, duration, number } from "./format.js";
import { countsPlot } from "./plot.js";

/** @import { Cause, Kind, Kinds, Shortfall } from "./api.js" */

/** @typedef {Omit<Kinds, "kinds"> & {kinds: (Kind & Pick<Kinds, "timeline">)[], since: string, unlisted: number, baselines: number, cleared: number}} Counted */

const ROWS_SHOWN = 12;
/** The most that the API lists. */
const MOST_KINDS = 1000;
/** The classes that come first. */
const FAILURES = ["error", "undecided"];
const HEADINGS = ["#Traces", "Class", "Cause", "Over time", "#First", "#Newest", "#Partial"];

/** Whether the reader has opened the further causes. Each refresh builds the panel anew. */
let showsAll = false;

/** @param {Shortfall} answer */
export function shardWarning({ unreachable_shards: shards, maybe_lost_shards: lossy }) {
  const reasons = [
    shards.length > 0 &&
      `Traces are missing here: ${count(shards.length, "shard")} could not be reached (${shards[0].error}).`,
    lossy.length > 0 && `${count(lossy.length, "shard")} may have lost traces of this time.`,
  ].filter(Boolean);
  return reasons.length > 0 && warning(reasons.join(" "));
}

/**
 * A cause on one line. A long operation is cut short, so that the error stays in view.
 * @param {Pick<Cause, "basis" | "service" | "operation" | "error">} cause
 * @param {string} href
 * @param {string} more words to follow the error
 */
export function causeLink(cause, href, more = "") {
  const words = symptom(cause) + more;
  const title = `${cause.service} ${cause.operation} ${words}`;
  return h(
    "a",
    { href, title, class: "cause" },
    h("b", {}, cause.service),
    " ",
    h("span", {}, cause.operation),
    " ",
    h("small", {}, words),
  );
}

/**
 * What went wrong, in the words that follow the cause's service and operation.
 * @param {Pick<Cause, "basis" | "service" | "error" | "approximate" | "timed_out" | "dependency"> &
 *   Pick<Kind, "example_dependency">} cause
 */
export function symptom({
  basis,
  service,
  error,
  approximate,
  timed_out: isLate,
  dependency,
  example_dependency: newest,
}) {
  if (dependency || newest) return `${newest ? "the newest " : ""}waited for ${dependency ?? newest}`;
  if (isLate) return `did not answer in time (${error})`;
  if (approximate) return `${error}, or its callee`;
  if (basis === "missing") return error ? `missing (${error})` : "missing";
  return error || (basis === "wait" ? "longest wait" : service ? "" : "triggered by ID");
}

/**
 * The API lists the largest kinds. Where it leaves some out, failures are asked for by themselves, since the rarest
 * of them matters more than any number of slow requests.
 * @param {URLSearchParams} filters as the API takes them, with a `start`
 * @returns {Promise<Counted>}
 */
export async function countCauses(filters) {
  const query = new URLSearchParams(filters);
  query.set("limit", String(MOST_KINDS));
  /** @type {Kinds} */
  const found = await ask("kinds", query);
  let kinds = withTimeline(found);
  if (traceCount(kinds) < found.total && !query.has("class")) {
    const ofClass = FAILURES.map((name) => ask("kinds", new URLSearchParams([...query, ["class", name]])));
    const failures = (await Promise.all(ofClass)).flatMap(withTimeline);
    kinds = [...new Map([...failures, ...kinds].map((kind) => [kind.kind, kind])).values()];
  }
  const since = found.searched_back_to ?? filters.get("start") ?? "";
  const unlisted = Math.max(0, found.total - traceCount(kinds));
  // Nothing is wrong with these requests.
  const [baselines, cleared] = ["baseline", "cleared"].map((name) =>
    kinds.filter((kind) => kind.class === name && !filters.has("class") && !filters.has("kind")),
  );
  const shown = kinds.filter((kind) => !baselines.includes(kind) && !cleared.includes(kind));
  const total = found.total - traceCount(kinds) + traceCount(shown);
  return {
    ...found,
    kinds: shown,
    total,
    baselines: traceCount(baselines),
    cleared: traceCount(cleared),
    since,
    unlisted,
  };
}

/** @param {Kinds} found */
function withTimeline({ kinds, timeline }) {
  return kinds.map((kind) => ({ ...kind, timeline }));
}

/** @param {Kind[]} kinds */
function traceCount(kinds) {
  return kinds.reduce((sum, kind) => sum + kind.count, 0);
}

/**
 * @param {Counted} found
 * @param {number} end of the range
 * @param {(changes: Record<string, string>) => string} linkWith
 */
export function causesPanel(found, end, linkWith) {
  /** @param {Counted["kinds"][number]} kind */
  const row = (kind) => [
    h("b", {}, number(kind.count)),
    badge(kind.class),
    causeLink(
      kind,
      linkWith({ kind: kind.kind }),
      kind.basis === "wait" ? `, in requests of up to ${duration(kind.max_duration_ns)}` : "",
    ),
    countsPlot(kind.counts, Date.parse(kind.timeline.start), kind.timeline.step_ns / 1e6, end, kind.class),
    clock(kind.first),
    h("a", { href: traceLink(kind.example), class: "example", title: "Open the newest" }, clock(kind.last)),
    kind.partial > 0 &&
      h("a", { href: linkWith({ kind: kind.kind, verdict: "partial" }) }, badge("partial", number(kind.partial))),
  ];
  // A healthy fleet has slow requests in every operation, which must not push a rare failure off the screen.
  const kinds = found.kinds.toSorted(
    (a, b) => Number(FAILURES.includes(b.class)) - Number(FAILURES.includes(a.class)) || b.count - a.count,
  );
  const further = kinds.slice(ROWS_SHOWN);
  const rest = h(
    "details",
    { open: showsAll },
    h("summary", {}, `${count(further.length, "more cause")}, of ${count(traceCount(further), "trace")}`),
    table(HEADINGS, further.map(row)),
  );
  rest.addEventListener("toggle", () => (showsAll = rest.open));
  const total = `${found.unconfirmed > 0 ? "about " : found.unread > 0 ? "at least " : ""}${count(found.total, "trace")}`;
  return panel(
    "What is going wrong",
    `${total} since ${clock(found.since)}, in bars of ${duration(found.timeline.step_ns)}`,
    shardWarning(found),
    found.short_by > 0 &&
      warning(`The causes are too many to count exactly: any one may lack up to ${count(found.short_by, "trace")}.`),
    found.unread > 0 &&
      warning(
        `Up to ${count(found.unread, "more trace")} may match, and there was no time to read them. Choose a shorter range.`,
      ),
    found.truncated && warning("Time ran out, so the oldest traces are not counted. Choose a shorter range."),
    kinds.length ? table(HEADINGS, kinds.slice(0, ROWS_SHOWN).map(row)) : note("No trace has been counted yet."),
    further.length > 0 && rest,
    found.baselines > 0 &&
      note(
        "This leaves out ",
        h("a", { href: linkWith({ class: "baseline" }) }, count(found.baselines, "healthy request")),
        ", kept for comparison.",
      ),
    found.cleared > 0 &&
      note(
        "This leaves out ",
        h("a", { href: linkWith({ class: "cleared" }) }, count(found.cleared, "cleared request")),
        ", whose silent host has since answered.",
      ),
    found.unlisted > 0 &&
      warning(
        `The causes are too many to list, so the rows leave out ${count(found.unlisted, "trace")}. Add a filter.`,
      ),
  );
}
