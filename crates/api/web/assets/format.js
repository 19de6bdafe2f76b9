// Figures and times as text. Every time on the page is UTC, as in the API and the terminal.

const DAY_MS = 86_400_000;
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
  return text.slice(text.startsWith(new Date().toJSON().slice(0, 10)) ? 11 : 0, 19).replace("T", " ");
}

/**
 * Reads `15m` (ago), `02:40` (the last such time) or a date and time, which is UTC unless it says otherwise.
 * @param {string} text
 * @param {number} now
 * @returns {number} milliseconds since 1970
 */
export function parseTime(text, now) {
  const ago = /^(\d+(?:\.\d+)?)\s*(s|m|min|h|d)$/.exec(text);
  const seconds = new Map([
    ["s", 1],
    ["m", 60],
    ["min", 60],
    ["h", 3600],
    ["d", 86_400],
  ]);
  if (ago) return Math.max(0, now - Number(ago[1]) * 1000 * (seconds.get(ago[2]) ?? NaN));
  let time = NaN;
  if (/^\d\d?:\d\d(:\d\d)?$/.test(text)) {
    const sinceMidnight = Date.parse(`1970-01-01T${text.replace(/^\d:/, "0$&")}Z`);
    time = now - ((now + DAY_MS - sinceMidnight) % DAY_MS);
  } else if (/^\d{4}-\d\d-\d\d[T ]\d\d:\d\d/.test(text)) {
    time = Date.parse(text.replace(" ", "T") + (/(Z|[+-]\d\d:\d\d)$/.test(text) ? "" : "Z"));
  }
  if (Number.isNaN(time)) throw new Error(`“${text}” is not a time. Give 15m, 02:40 or 2027-01-05 02:40, in UTC.`);
  return time;
}
