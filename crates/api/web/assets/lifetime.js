// When a trace expires, and the controls that keep it or delete it. A store without a bucket has no such controls.

import { ask, askCluster } from "./api.js";
import { button, fill, h, warning } from "./dom.js";
import { clock, count } from "./format.js";

/** @import { Outline, Unreachable } from "./api.js" */

const hasBucket = () =>
  askCluster().then(
    (cluster) => cluster.has_bucket,
    () => false,
  );

/** @param {Outline} trace a stored one */
export function lifetime(trace) {
  const [path, element] = [`traces/${trace.trace_id}`, h("span", { class: "lifetime" })];
  const offering = hasBucket();
  /** @param {string | null | undefined} expiry @param {unknown} [problem] */
  const show = async (expiry, problem) => {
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
    fill(element, [said, keep, " ", button("Delete", remove), problem ? warning(problem) : null]);
  };
  show(trace.expires_at);
  return element;
}

/**
 * It is empty unless the search has a condition beside its time.
 * @param {URLSearchParams} query as the reader gave it
 * @param {() => URLSearchParams} filters the same as the API takes it
 * @param {() => void} onDeleted
 */
export function deleteMatches(query, filters, onDeleted) {
  const [element, told] = [h("div", { class: "deletion" }), h("span", { role: "status" })];
  const remove = async () => {
    const search = filters();
    const conditions = [...search].map(([name, value]) => `${name}: ${value}`).join("\n");
    if (!confirm(`Delete every stored trace that matches, for good?\n\n${conditions}`)) return;
    let deleted = 0;
    try {
      for (search.set("limit", "1000"); ;) {
        /** @type {{deleted: string[], next: string | null, unreachable_shards: Unreachable[]}} */
        const page = await ask("traces", search, { method: "DELETE" });
        deleted += page.deleted.length;
        fill(told, [` Deleted ${count(deleted, "trace")}${page.next ? " so far" : ""}.`]);
        if (page.unreachable_shards.length > 0) throw new Error("A shard was not searched, so delete again.");
        if (!page.next) break;
        search.set("page", page.next);
      }
    } catch (problem) {
      told.append(warning(problem));
    }
    onDeleted();
  };
  const isNarrowed = [...query].some(([name, value]) => value && !["start", "end", "sort"].includes(name));
  if (isNarrowed) hasBucket().then((has) => has && fill(element, [button("Delete all matches", remove), told]));
  return element;
}
