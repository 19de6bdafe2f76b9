// Says why a trace is not stored, and offers to collect it.

import { Forbidden, askToTrigger, traceLink } from "./api.js";
import { button, fill, h, note, warning } from "./dom.js";

/** @import { Absence } from "./api.js" */

export const REFUSALS = new Map([
  ["overload", "the coordinators were at capacity"],
  ["pin_space", "a host had no room left to pin it"],
  ["lane_full", "the application fired triggers faster than its agent read them"],
  ["store_full", "the store's disks had no room for its class"],
  ["lost", "the store has lost the trace"],
  ["origin_lost", "the host that flagged it lost its pool"],
  ["not_found", "no host holds any of it: it is older than their history, or the ID is wrong"],
  [
    "unreachable",
    "no host that answered holds any of it, and another stayed silent: trigger it again when that is back",
  ],
  ["unproven", "its request was presumed healthy, though a stock SDK's spans could not prove that"],
  ["too_large", "it is past a limit on size, or on the number of related traces"],
]);

/**
 * @param {Absence} absence
 * @returns {[string, string]}
 */
function explain({ state, reason = "", host, class: kind, latest_revision: latest, awaited_hosts: awaited, caveat }) {
  switch (state) {
    case "pending":
      if (awaited) return ["On no host that answers", `A silent host may have it: ${awaited.join(", ")}.`];
      return ["Being collected", "It opens here as soon as it is stored."];
    case "refused":
      return [
        "Refused",
        `Its ${kind} trigger${host ? ` from ${host}` : ""} was refused, because ${REFUSALS.get(reason) ?? reason}.`,
      ];
    case "maybe_lost":
      return ["Perhaps lost", "It is not stored, but may have been lost with abandoned store nodes or in a restore."];
    case "expired":
      return ["Expired", "It was stored, and has passed the retention period."];
    case "deleted":
      return ["Deleted", "Someone has deleted it. The store's audit log says who."];
    case "no_such_revision":
      return ["No such revision", `The latest is revision ${latest}.`];
    default:
      return [
        "Not stored",
        `No trigger is known for this trace${caveat ? `, but ${caveat}` : ""}. If the request ran moments ago, its hosts still hold it.`,
      ];
  }
}

/**
 * A browser keeps a password until it is closed, so the page cannot ask for another.
 * @param {string} words those of the command that triggers the same
 */
export function otherToken(words) {
  const command = h("code", {}, `backtrail trigger ${words} --credentials oncall`);
  return note("Sign in with that token in a private window, or run ", command);
}

/**
 * @param {string} id
 * @param {Absence} absence
 * @param {() => void} onTriggered
 */
export function absencePanel(id, absence, onTriggered) {
  const [title, reason] = explain(absence);
  const action = h("p");
  const trigger = async () => {
    fill(action, ["Triggering…"]);
    await askToTrigger({ trace_id: id }).then(onTriggered, (problem) =>
      fill(action, [warning(problem), problem instanceof Forbidden && otherToken(id)]),
    );
  };
  if (["unknown", "maybe_lost", "refused"].includes(absence.state))
    action.append(button("Trigger it now", trigger, { class: "primary" }));
  if (absence.state === "no_such_revision") action.append(h("a", { href: traceLink(id) }, "Open it"));
  return h("section", { class: "panel absent" }, h("h1", {}, title), h("code", {}, id), note(reason), action);
}
