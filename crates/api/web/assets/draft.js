// Following a draft until its trace is stored.

import { Absent, ask } from "./api.js";
import { sleep } from "./live.js";

/** @import { Outline } from "./api.js" */

const POLL_MS = 500;

/**
 * The parameters that read this trace's spans again. A draft's give revision 1 once that is stored.
 * @param {Outline} trace
 * @returns {Record<string, string>}
 */
export function sameRevision({ revision }) {
  return revision === null ? { draft: "true" } : { revision: String(revision) };
}

/**
 * Waits until a draft is stored or has other spans, and returns the trace without them.
 * @param {Outline} draft
 * @param {(problem: unknown) => void} report is given what keeps the trace from being stored, or null
 * @returns {Promise<Outline>}
 */
export async function successor(draft, report) {
  for (;;) {
    await sleep(POLL_MS);
    try {
      /** @type {Outline} */
      const next = await ask(`traces/${draft.trace_id}/outline`, { draft: "true", limit: "0" });
      report(null);
      if (!next.settling || next.span_count !== draft.span_count) return next;
    } catch (problem) {
      report(problem instanceof Absent && problem.absence.state === "pending" ? null : problem);
    }
  }
}
