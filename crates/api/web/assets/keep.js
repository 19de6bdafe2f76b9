// Has the hosts search their own memory for requests that nothing flagged.

import { otherToken } from "./absent.js";
import { Forbidden, ask, askToTrigger, traceLink } from "./api.js";
import { button, fill, h, note, warning } from "./dom.js";
import { address } from "./filters.js";
import { clock, count, duration, someOf } from "./format.js";
import { sleep } from "./live.js";
import { now } from "./now.js";
import { parseRange } from "./range.js";

/** @import { Host } from "./api.js" */

/**
 * @typedef {{trace_ids: string[], more: boolean, searched_hosts: number, unanswered_hosts: string[],
 *   unfinished_hosts: {host: string, searched_back_to: string}[]}} Kept
 */

const LINKS_SHOWN = 5;
const LONGEST_COLLECTION_MS = 20_000;
/** The filters that a host can test. The others are of a whole trace, or of why it was kept. */
const HOST_FILTERS = ["service", "operation", "min_duration", "host", "attribute", "start", "end"];

/**
 * The offer to search the hosts by a search's filters, if it has any that they can test.
 * @param {URLSearchParams} query
 * @param {() => unknown} onStored called once the kept requests are stored
 * @returns {HTMLElement | false}
 */
export function keepPanel(query, onStored) {
  const [service, operation, shortest, host] = ["service", "operation", "min_duration", "host"].map(
    (name) => query.get(name) || undefined,
  );
  const attributes = [...query.getAll("attribute"), host && `host.name==${host}`].filter(Boolean);
  if (!(service || operation || shortest || attributes.length)) return false;
  const untestable = new Set(
    [...query].filter(([name, value]) => value && !HOST_FILTERS.includes(name)).map(([name]) => name),
  );
  if (untestable.size > 0) {
    const href = address([...query].filter(([name]) => !untestable.has(name)));
    const link = h("a", { href }, `search without ${[...untestable].join(" and ")}`);
    return h(
      "section",
      { class: "panel keep" },
      note("To look on the hosts for requests that nothing flagged, ", link, "."),
    );
  }
  const outcome = h("div", { role: "status" });
  const search = button("Search the hosts", async () => {
    search.disabled = true;
    fill(outcome, [note("Asking every host…")]);
    const keep = async () => {
      const [from, to] = parseRange(query, now());
      const [since, until] = [from, to].map((time) => new Date(time).toJSON() ?? undefined);
      const kept = await askToTrigger({ service, operation, min_duration: shortest, attributes, since, until });
      if (kept.trace_ids.length > 0) untilStored(kept).then(onStored, onStored);
      return [...describe(kept), await historyNote(from)];
    };
    fill(outcome, await keep().catch(refusal));
    search.disabled = false;
  });
  const offer =
    "They still hold their latest requests, flagged or not. Those that match in this range of time are kept.";
  return h("section", { class: "panel keep" }, h("p", { class: "actions" }, search, offer), outcome);
}

/**
 * Waits a while for the kept requests to be stored, and returns how many are.
 * @param {Kept} kept
 */
export async function untilStored({ trace_ids: ids }) {
  const request = {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ trace_ids: ids }),
  };
  let stored = 0;
  for (const start = performance.now(); stored < ids.length && performance.now() - start < LONGEST_COLLECTION_MS;) {
    await sleep(1000);
    /** @type {{traces: {state: string}[]}} */
    const { traces } = await ask("bulk/status", {}, request);
    stored = traces.filter(({ state }) => state === "stored").length;
  }
  return stored;
}

/**
 * Names the hosts that have dropped requests since this time.
 * @param {number} from
 */
async function historyNote(from) {
  /** @type {{hosts: Host[]}} */
  const { hosts } = await ask("fleet").catch(() => ({ hosts: [] }));
  const short = hosts
    .filter((host) => host.state === "up" && (host.evicting || host.lost_pools > 0) && host.history_ms < now() - from)
    .sort((a, b) => a.history_ms - b.history_ms)
    .map((host) => `${duration(host.history_ms * 1e6)} on ${host.name}`);
  return short.length > 0 && note(`Earlier requests are gone: history reaches back only ${someOf(short, 3)}.`);
}

/** @param {unknown} problem */
export function refusal(problem) {
  return [warning(problem), problem instanceof Forbidden && otherToken("--service NAME")];
}

/** @param {Kept} kept */
export function shortfalls({ unanswered_hosts: silent, unfinished_hosts: unfinished }) {
  const reached = unfinished.map(({ host, searched_back_to: time }) => `${host} at ${clock(time)}`);
  return [
    silent.length > 0 && warning(`${count(silent.length, "host")} did not answer: ${someOf(silent, 8)}.`),
    reached.length > 0 &&
      warning(
        `${count(reached.length, "host")} ran out of time, and did not search older requests: ${someOf(reached, 8)}.`,
      ),
  ];
}

/** @param {Kept} kept */
function describe(kept) {
  const [ids, hosts] = [kept.trace_ids, count(kept.searched_hosts, "host")];
  const links = ids.slice(0, LINKS_SHOWN).map((id) => h("a", { href: traceLink(id) }, h("code", {}, id)));
  return [
    note(
      ids.length
        ? `Searched ${hosts}, and kept ${kept.more ? "the newest " : ""}${count(ids.length, "request")}.`
        : `No request matches on ${hosts}. One host must meet every filter, and a redacted value matches nothing.`,
    ),
    h("p", { class: "list" }, ...links, ids.length > LINKS_SHOWN && "…"),
    ...shortfalls(kept),
  ];
}
