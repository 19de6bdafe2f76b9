// Finds the trace in whatever was pasted into the header's box.

import { traceLink } from "./api.js";

/**
 * The ways in which text can name a trace, surest first. Each captures the ID, and an address also its query.
 * A log line often has other hex IDs, such as a request's, so a bare one counts only where nothing is labelled.
 */
const FORMS = [
  /^\W*(?:https?:\/\/)?\S*?\/traces?\/([0-9a-f]{1,32})\b(\?[^\s"'`<>]*)?\S*$/gi,
  /(?<![a-z0-9_-])trace[ ._-]?id\W{1,6}([0-9a-f]{32}|[0-9a-f]{16})\b/gi,
  /\b[0-9a-f]{2}-([0-9a-f]{32})-[0-9a-f]{16}-[0-9a-f]{2}\b/gi,
  /trace[ ._-]?id\W{1,6}([0-9a-f]{32}|[0-9a-f]{16})\b/gi,
  /\/traces?\/([0-9a-f]{16,32})\b(\?[^\s"'`<>]*)?/gi,
  /\b([0-9a-f]{32})\b/gi,
  /^\W*([0-9a-f]{1,32})\W*$/gi,
];

/**
 * The page for a trace's address here or in another tool, a `traceparent`, a log line, or an ID in quotes.
 * @param {string} text
 * @throws {Error} unless the text names exactly one trace
 */
export function pastedLink(text) {
  const found = FORMS.map((form) => [...text.trim().matchAll(form)]).find((matches) => matches.length > 0);
  if (!found) throw new Error("This has no trace ID, which is up to 32 hex digits.");
  const ids = new Set(found.map(([, id]) => id.toLowerCase()));
  if (ids.size > 1) throw new Error(`This has ${ids.size} IDs that may be the trace's. Paste only one.`);
  const [[, id, query = ""]] = found;
  const kept = new URLSearchParams(
    [...new URLSearchParams(query)].filter(([name]) => ["revision", "span", "row"].includes(name)),
  );
  return traceLink(id) + (kept.size ? `?${kept}` : "");
}
