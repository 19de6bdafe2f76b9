// The spans that match a TraceQL query, as a cell of the list of traces.

import { traceLink } from "./api.js";
import { h } from "./dom.js";
import { count, duration } from "./format.js";

/** @param {import("./api.js").Summary} trace */
export function matchedSpans({ trace_id: id, matched }) {
  if (!matched) return "";
  const lines = matched.spans.map(({ span_id: span, service, name, host, duration_ns: took, fields }) => {
    const shown = Object.entries(fields).filter(([field]) => field !== "resource.service.name");
    const values = shown.map(([field, value]) => `${field}=${JSON.stringify(value)}`).join(" ");
    return h(
      "a",
      { href: traceLink(id) + (span ? `?span=${span}` : ""), title: `${service} ${name} on ${host} ${values}` },
      `${duration(took)} `,
      h("b", {}, service),
      ` ${name}`,
      values && h("small", {}, values),
    );
  });
  const rest = matched.count - matched.spans.length;
  return h("div", { class: "matched" }, ...lines, rest > 0 && h("small", {}, `and ${count(rest, "more span")}`));
}
