// Builds elements. Strings only ever become text nodes, so nothing in a span can become markup.

import { someOf } from "./format.js";

import { number } from "./format.js";

/** @typedef {Node | string | null | undefined | false} Child */
/** @typedef {Record<string, string | number | boolean | undefined>} Attributes */

/**
 * @template {Element} E
 * @param {E} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 * @returns {E}
 */
function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) element.setAttribute(name, value === true ? "" : String(value));
  }
  fill(element, children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[T]}
 */
export function h(tag, attributes = {}, ...children) {
  return build(document.createElement(tag), attributes, children);
}

/**
 * @template {keyof SVGElementTagNameMap} T
 * @param {T} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 * @returns {SVGElementTagNameMap[T]}
 */
export function svg(tag, attributes = {}, ...children) {
  return build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @param {Element} element
 * @param {Child[]} children
 */
export function fill(element, children) {
  element.replaceChildren(...children.flatMap((child) => (child ? [child] : [])));
}

/**
 * @param {string} label
 * @param {() => unknown} action
 * @param {Attributes} attributes
 */
export function button(label, action, attributes = {}) {
  const element = h("button", { type: "button", ...attributes }, label);
  element.addEventListener("click", action);
  return element;
}

/**
 * @param {string} kind
 * @param {string} label
 */
export function badge(kind, label = kind) {
  return h("span", { class: "badge", "data-kind": kind }, label);
}

/**
 * A trace with no spans lacks everything, whatever its hosts could say.
 * @param {import("./api.js").Summary} trace
 */
export function verdictBadge({ verdict, doubt, may_lack: calls, span_count: spans }) {
  if (spans === 0) return badge("partial", "no spans");
  if (verdict !== "unverified") return badge(verdict);
  if (doubt === "remote") return badge("remote", "all known calls accounted for");
  return badge("near", `may lack ${someOf([...new Set(calls.map(calleeOf))], 1) || "spans"}`);
}

/** @param {import("./api.js").Summary} trace */
export function settlingBadge({ settling }) {
  const title = "It is not stored yet: it waits a few seconds for spans that a stock SDK may still export.";
  return settling && h("span", { class: "badge", "data-kind": "settling", title }, "settling");
}

/** @param {import("./api.js").MayLack} call */
export function calleeOf({ callee, received }) {
  return `${received ? "more of " : ""}${callee ?? "a callee"}`;
}

/**
 * @param {string} title
 * @param {Child} aside
 * @param {Child[]} children
 */
export function panel(title, aside, ...children) {
  return h("section", { class: "panel" }, h("h2", {}, title, aside && h("small", {}, aside)), ...children);
}

/** @param {Child[]} children */
export function note(...children) {
  return h("p", { class: "note" }, ...children);
}

/** @param {unknown} problem */
export function warning(problem) {
  return h("p", { class: "warning", role: "alert" }, problem instanceof Error ? problem.message : String(problem));
}

/**
 * A heading that starts with # is a column of figures.
 * @param {string[]} headings
 * @param {(Child | number)[][]} rows
 */
export function table(headings, rows) {
  /** @param {number} column */
  const style = (column) => ({ class: headings[column].startsWith("#") && "figure" });
  /** @param {(Child | number)[]} cells */
  const row = (cells) =>
    h("tr", {}, ...cells.map((cell, column) => h("td", style(column), typeof cell === "number" ? number(cell) : cell)));
  const head = h("tr", {}, ...headings.map((heading, column) => h("th", style(column), heading.replace(/^#/, ""))));
  return h("div", { class: "table" }, h("table", {}, h("thead", {}, head), h("tbody", {}, ...rows.map(row))));
}
