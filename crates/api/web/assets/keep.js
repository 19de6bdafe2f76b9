// Has the hosts search their own memory for requests that nothing flagged.

import { otherToken } from "./absent.js";
import { Forbidden, askToTrigger, traceLink } from "./api.js";
import { button, fill, h, note, warning } from "./dom.js";
import { clock, count, someOf } from "./format.js";

/**
 * @typedef {{trace_ids: string[], more: boolean, searched_hosts: number, unanswered_hosts: string[],
 *   unfinished_hosts: {host: string, searched_back_to: string}[]}} Kept
 */

const LINKS_SHOWN = 5;

/**
 * The offer to search the hosts by a search's filters, if it has any that they can test.
 * @param {URLSearchParams} query
 * @returns {HTMLElement | false}
 */
export function keepPanel(query) {
  const [service, operation, duration, host] = ["service", "operation", "min_duration", "host"].map(
    (name) => query.get(name) || undefined,
  );
  const attributes = [...query.getAll("attribute"), host && `host.name==${host}`].filter(Boolean);
  if (!(service || operation || duration || attributes.length)) return false;
  const outcome = h("div", { role: "status" });
  const search = button("Search the hosts", async () => {
    search.disabled = true;
    fill(outcome, [note("Asking every host…")]);
    fill(
      outcome,
      await askToTrigger({ service, operation, min_duration: duration, attributes }).then(describe, refusal),
    );
    search.disabled = false;
  });
  const offer = "They still hold the last minute's requests, flagged or not. Those that match are kept.";
  return h("section", { class: "panel keep" }, h("p", { class: "actions" }, search, offer), outcome);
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
