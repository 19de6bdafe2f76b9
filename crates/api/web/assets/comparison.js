// A trace beside a usual one, step by step, with the differences marked.

import { ask, askToTrigger, traceLink } from "./api.js";
import { badge, button, fill, h, note, panel, svg, table, verdictBadge, warning } from "./dom.js";
import { clock, count, duration } from "./format.js";
import { sleep } from "./live.js";

/** @import { Summary } from "./api.js" */

/** @typedef {{spans: number, duration_ns: number, span_id: string | null, dependency: string | null}} Side */
/** @typedef {{depth: number, service: string, name: string, trace: Side, usual: Side, differences: string[]}} Step */
/** @typedef {{trace: Summary, usual: Summary | null, chosen_among: number | null, steps: Step[], omitted_steps: number}} Comparison */

const DEEPEST_INDENT = 12;
const BASELINES_TAKEN = 20;
const LONGEST_COLLECTION_S = 20;
/** @type {Record<string, string>} */
const TONES = { failed: "error", slower: "slow", added: "manual", more: "manual", faster: "complete" };

/**
 * @param {HTMLElement} main
 * @param {string} id
 * @param {string} other the trace to compare with, or empty for a usual one
 */
export async function showComparison(main, id, other) {
  fill(main, [note("Loading…")]);
  /** @returns {Promise<Comparison>} */
  const compare = () => ask(`traces/${encodeURIComponent(id)}/comparison`, { with: other });
  /** @param {Comparison} found */
  const show = (found) => fill(main, [found.usual ? sideBySide(found, found.usual) : offer(found.trace, retry)]);
  const retry = async () => {
    for (let second = 0; second < LONGEST_COLLECTION_S; second++, await sleep(1000)) {
      const found = await compare();
      if (found.usual) return show(found);
    }
    throw new Error("None of the healthy requests that were found has been stored as an entry of this operation.");
  };
  show(await compare());
}

/**
 * @param {Summary} trace
 * @param {() => Promise<unknown>} onTaken
 */
function offer({ service, operation, trace_id: id }, onTaken) {
  const outcome = h("div", { role: "status" });
  const take = button("Take some from the hosts", async () => {
    take.disabled = true;
    fill(outcome, [note("Asking every host…")]);
    try {
      const { trace_ids: ids } = await askToTrigger({ baseline: true, service, operation, limit: BASELINES_TAKEN });
      if (ids.length === 0) throw new Error("The hosts hold no healthy request of this operation.");
      await onTaken();
    } catch (problem) {
      fill(outcome, [warning(problem)]);
    }
    take.disabled = false;
  });
  return panel(
    "No usual trace",
    h("a", { href: traceLink(id) }, "back to the trace"),
    note(`No healthy request of ${service} ${operation} is stored. `, take),
    note("To have some from before the next incident, give the store nodes --baseline-every 5m."),
    outcome,
  );
}

/**
 * @param {Comparison} comparison
 * @param {Summary} usual
 */
function sideBySide({ trace, chosen_among: among, steps, omitted_steps: omitted }, usual) {
  const scale = Math.max(1, ...steps.flatMap((step) => [step.trace.duration_ns, step.usual.duration_ns]));
  /** @param {string} label @param {Summary} it @param {string} more */
  const introduce = (label, it, more = "") =>
    note(
      h("a", { href: traceLink(it.trace_id) }, label),
      ` took ${duration(it.duration_ns)} at ${clock(it.start)} UTC${more} `,
      verdictBadge(it),
    );
  /** @param {Summary} of @param {Side} side @param {string | undefined} tone */
  const cell = (of, { spans, duration_ns: took, span_id: span }, tone) =>
    spans > 0 &&
    h(
      "a",
      { href: traceLink(of.trace_id) + (span ? `?span=${span}` : "") },
      svg(
        "svg",
        { class: "share", viewBox: "0 0 1 1", preserveAspectRatio: "none", "data-kind": tone ?? "plain" },
        svg("rect", { width: took / scale, height: 1 }),
      ),
      ` ${duration(took)}`,
      spans > 1 && h("small", {}, `in ${count(spans, "span")}`),
    );
  /** @param {Step} step */
  const row = ({ depth, service, name, trace: own, usual: its, differences }) => [
    h(
      "span",
      { title: `${service} ${name}` },
      "\u2003".repeat(Math.min(depth, DEEPEST_INDENT)),
      h("b", {}, service),
      ` ${name}`,
      (own.dependency ?? its.dependency) && h("small", {}, own.dependency ?? its.dependency),
    ),
    h("span", {}, ...differences.map((word) => badge(TONES[word] ?? "plain", word))),
    cell(trace, own, TONES[differences[0]]),
    cell(usual, its, undefined),
  ];
  return panel(
    `${trace.service} ${trace.operation}`,
    "beside a usual trace",
    introduce("This trace", trace),
    introduce("The usual one", usual, among ? `, the median of ${count(among, "baseline")}` : ""),
    [trace, usual].some(({ verdict }) => verdict === "partial") &&
      warning("A partial trace lacks spans, so a step may only seem to be added, absent or slower."),
    h("div", { class: "comparison" }, table(["Step", "Difference", "This trace", "Usual"], steps.map(row))),
    omitted > 0 && note(`${count(omitted, "more step")} differ less, and are left out.`),
  );
}
