// The range of time that a search covers, as on-call types it. Every time is UTC unless it says otherwise.

const HOUR_MS = 3_600_000;
const DAY_MS = 24 * HOUR_MS;
/** Long enough to show the outages of one shift side by side. */
export const DEFAULT_HOURS = 6;
const NOW = /^now$/i;
const TIME_OF_DAY = /^\d\d?:\d\d(:\d\d)?$/;
/** @type {Record<string, number>} */
const UNIT_MS = { s: 1000, m: 60_000, min: 60_000, h: HOUR_MS, d: DAY_MS };

/**
 * Reads `now`, `15m` (ago), `02:40` (the last such time up to `latest`), or a date, whose time is midnight unless it has one.
 * @param {string} text
 * @param {number} now
 * @param {number} latest
 * @returns {number} milliseconds since 1970
 */
function parseTime(text, now, latest) {
  if (NOW.test(text)) return now;
  const ago = /^(\d+(?:\.\d+)?)\s*(s|m|min|h|d)$/.exec(text);
  if (ago) return Math.max(0, now - Number(ago[1]) * UNIT_MS[ago[2]]);
  let time = NaN;
  if (TIME_OF_DAY.test(text)) {
    const sinceMidnight = Date.parse(`1970-01-01T${text.replace(/^\d:/, "0$&")}Z`);
    time = latest - ((latest + DAY_MS - sinceMidnight) % DAY_MS);
  } else if (/^\d{4}-\d\d-\d\d([T ]\d\d:\d\d|$)/.test(text)) {
    // `Date.parse` takes 30 February for a day in March.
    const day = text.slice(0, 10);
    if (new Date(day).toJSON()?.slice(0, 10) !== day) throw new Error(`There is no day ${day}.`);
    time = Date.parse(
      (text === day ? `${day}T00:00` : text.replace(" ", "T")) + (/(Z|[+-]\d\d:\d\d)$/.test(text) ? "" : "Z"),
    );
  }
  if (Number.isNaN(time)) throw new Error(`“${text}” is not a time. Give 15m, 02:40 or 2027-01-05 02:40, in UTC.`);
  return time;
}

/**
 * A time of day in `end` is the first such time from the start on. At 08:30, 08:27 to 08:35 is thus today's.
 * @param {URLSearchParams} query
 * @param {number} now
 * @returns {[number, number]} the end is Infinity if none is given
 */
export function parseRange(query, now) {
  const [start, end] = ["start", "end"].map((name) => {
    const [value, ...more] = query.getAll(name).filter(Boolean);
    if (more.length > 0) throw new Error(`Give ${name} only once.`);
    return name === "end" && NOW.test(value ?? "") ? undefined : value;
  });
  if (!start) {
    const to = end ? parseTime(end, now, now + HOUR_MS) : Infinity;
    return [Math.min(to, now) - DEFAULT_HOURS * HOUR_MS, to];
  }
  const datedEnd = end && !TIME_OF_DAY.test(end) ? parseTime(end, now, now) : now;
  const from = parseTime(start, now, Math.min(datedEnd, now));
  const to = end ? parseTime(end, now, from + DAY_MS - 1) : Infinity;
  if (from === to) throw new Error(`Since and Until are both ${dated(from)}, so the range is empty.`);
  if (from > to) throw new Error(`Since (${dated(from)}) is after Until (${dated(to)}).`);
  return [from, to];
}

/**
 * Gives each time of day in a query its date, so that the address means the same tomorrow.
 * @param {URLSearchParams} query
 * @param {number} now
 */
export function withDates(query, now) {
  const [range, result] = [parseRange(query, now), new URLSearchParams(query)];
  ["start", "end"].forEach((name, side) => {
    if (TIME_OF_DAY.test(query.get(name) ?? "")) result.set(name, dated(range[side]));
  });
  return result;
}

/**
 * The address of a search over the hour before and after a trace.
 * @param {{start: string, last: string}} trace
 * @param {Record<string, string>} filters
 */
export function searchAround(trace, filters) {
  const [start, end] = [dated(Date.parse(trace.start) - HOUR_MS), dated(Date.parse(trace.last) + HOUR_MS)];
  return `/?${new URLSearchParams({ ...filters, start, end })}`;
}

/** @param {number} time */
function dated(time) {
  return new Date(time).toJSON().slice(0, 19).replace("T", " ").replace(/:00$/, "");
}
