// The search form. The address is the only record of the filters, and the form always shows it.

import { ask } from "./api.js";
import { fill, h } from "./dom.js";
import { DEFAULT_HOURS } from "./range.js";

/** @import { Child } from "./dom.js" */

/** In letters. A field is as wide as its value, and the form wraps. */
const NARROWEST = 6;

/** @type {[string, string, string | string[]][]} */
const FIELDS = [
  ["start", "Since (UTC)", `${DEFAULT_HOURS}h or 02:40`],
  ["end", "Until", "now"],
  ["service", "Service", "any"],
  ["operation", "Operation", "any"],
  ["host", "Host", "any"],
  ["attribute", "Attribute", "key=value, !=, ^=, >"],
  ["min_duration", "Slower than", "250ms"],
  ["class", "Class", ["error", "undecided", "slow", "manual", "sampled", "related", "baseline", "cleared"]],
  ["rule", "Rule", "any"],
  ["verdict", "Verdict", ["complete", "partial", "unverified"]],
  ["doubt", "Doubt", ["near", "remote"]],
  ["q", "TraceQL", '{ resource.service.name = "quote" } > { resource.service.name = "rates" && duration > 1s }'],
];

/** @param {string[][]} filters */
export function address(filters) {
  return `/?${new URLSearchParams(filters.filter(([, value]) => value))}`;
}

/**
 * The filter for an attribute's value. A key that would be misread goes in quotes.
 * @param {string} key
 * @param {string} value
 */
export function attributeFilter(key, value) {
  const spelt = /[="]|[!^<>~*$\s]$/.test(key) ? `"${key.replaceAll('"', '""')}"` : key;
  return `${spelt}${/^[=~]/.test(value) ? "==" : "="}${value}`;
}

/**
 * @param {URLSearchParams} query
 * @param {Child[]} extras shown after the button
 */
export function filterForm(query, ...extras) {
  const rest = [...query];
  const fields = FIELDS.map(([name, label, hint]) => {
    const place = rest.findIndex(([given]) => given === name);
    const value = place < 0 ? "" : rest.splice(place, 1)[0][1];
    const control = Array.isArray(hint)
      ? h(
          "select",
          { name },
          ...["", ...hint].map((choice) => h("option", { value: choice, selected: choice === value }, choice || "any")),
        )
      : h("input", {
          name,
          value,
          placeholder: hint,
          size: Math.max(NARROWEST, (value || hint).length + 2),
          spellcheck: "false",
        });
    return h("label", { "data-field": name }, label, control);
  });
  const chips = rest.map(([name, value]) => {
    const all = [...query];
    const without = all.toSpliced(
      all.findLastIndex((filter) => filter[0] === name && filter[1] === value),
      1,
    );
    return h(
      "a",
      { class: "badge", href: address(without), title: "Remove this filter" },
      name === "kind" ? "one cause ✕" : `${name} ${value} ✕`,
    );
  });
  const search = h("button", { class: "primary" }, "Search");
  // On Back a browser either fills in what was last typed or shows the page as it was left. Both would put the next
  // page's filters over this page's results.
  const form = h("form", { class: "filters", autocomplete: "off" }, ...fields, search, ...extras, ...chips);
  addEventListener("pageshow", (event) => event.persisted && form.reset());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const typed = [...new FormData(form)].map(([name, value]) => [name, String(value).trim()]);
    location.href = address([...typed, ...rest]);
  });
  for (const select of form.querySelectorAll("select")) select.addEventListener("change", () => form.requestSubmit());

  /** @param {string} name */
  const input = (name) => /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
  suggest(input("service"), async () => (await ask("/jaeger/api/services")).data);
  suggest(input("operation"), () => operations(input("service").value.trim()));
  return form;
}

/**
 * Whether the reader has typed a filter and not yet searched by it.
 * @param {HTMLFormElement} form
 */
export function isEdited(form) {
  const fields = /** @type {NodeListOf<HTMLInputElement>} */ (form.querySelectorAll("[data-field] input"));
  return [...fields].some((field) => field.value.trim() !== field.defaultValue.replace(/[\r\n]/g, "").trim());
}

/**
 * The span names of a service, or with none the operations at which requests enter any service.
 * @param {string} service
 * @returns {Promise<string[]>}
 */
async function operations(service) {
  /** @type {{name?: string, operation?: string, named?: boolean}[]} */
  const found = service
    ? (await ask("/jaeger/api/operations", { service })).data
    : (await ask("thresholds")).thresholds;
  return found.filter(({ named }) => named !== false).map(({ name, operation }) => name ?? operation ?? "");
}

/**
 * Loads an input's suggestions each time that it gets the focus. The input works without them.
 * @param {HTMLInputElement} input
 * @param {() => Promise<string[]>} load
 */
function suggest(input, load) {
  const list = h("datalist", { id: `${input.name}-suggestions` });
  input.after(list);
  input.setAttribute("list", list.id);
  input.addEventListener("focus", async () => {
    const options = [...new Set(await load().catch(() => []))].sort().map((value) => h("option", { value }));
    fill(list, options);
  });
}
