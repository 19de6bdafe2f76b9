// Figures and times as text. Every time on the page is UTC, as in the API and the terminal.

import { now } from "./now.js";

/** @type {[number, string][]} */
const UNITS = [
  [3600e9, "h"],
  [60e9, "min"],
  [1e9, "s"],
  [1e6, "ms"],
  [1e3, "µs"],
  [1, "ns"],
];

/** @param {number} ns */
export function duration(ns) {
  if (!Number.isFinite(ns)) return "?";
  const [size, unit] = UNITS.find(([size]) => Math.abs(ns) >= size) ?? [1e6, "ms"];
  return `${Number((ns / size).toPrecision(3))} ${unit}`;
}

/** @param {number} value */
export function number(value) {
  return value.toLocaleString("en-US", { maximumFractionDigits: 1 });
}

/**
 * A share that is not quite none or all never reads as 0% or 100%.
 * @param {number} share
 */
export function percent(share) {
  return `${share < 0.1 ? Number((100 * share).toPrecision(2)) : Math.min(Math.round(100 * share), share < 0.999999 ? 99 : 100)}%`;
}

/**
 * @param {number} value
 * @param {string} noun
 */
export function count(value, noun) {
  return `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
}

/** @param {number} value */
export function bytes(value) {
  const power = Math.min(3, Math.floor(Math.log2(Math.max(value, 1)) / 10));
  return `${number(value / 1024 ** power)} ${["B", "KiB", "MiB", "GiB"][power]}`;
}

/**
 * The time of day, with the date unless it is today.
 * @param {string | number} time
 */
export function clock(time) {
  const text = new Date(time).toJSON() ?? "";
  return text.slice(text.startsWith(new Date(now()).toJSON().slice(0, 10)) ? 11 : 0, 19).replace("T", " ");
}

/**
 * The first names, and a count of the rest.
 * @param {string[]} names
 * @param {number} most
 */
export function someOf(names, most) {
  return names.slice(0, most).join(", ") + (names.length > most ? ` and ${number(names.length - most)} more` : "");
}
