// All requests over time, flagged or not, so that a count of failures reads as a share.

import { ask } from "./api.js";
import { badge, h, note, panel, svg } from "./dom.js";
import { clock, count, duration, number, percent, someOf } from "./format.js";
import { Frame, roundedUp } from "./plot.js";

/**
 * @typedef {{time: string, requests: number, failed: number, p50_ns: number | null, p99_ns: number | null,
 *   slow_ns: number | null, complete: boolean, counted_ns: number, unreported_hosts: string[]}} Point
 */
/** @typedef {{points: Point[], step_ns: number}} Rates */
/** @typedef {{kind: string, label?: string, isDashed?: boolean, value: (point: Point) => number | null}} Line */
/** @typedef {{title: string, format: (value: number) => string, leastTop: number, lines: Line[]}} Chart */

const NARROWEST_CHART = 300;
/** @type {Chart[]} */
const CHARTS = [
  {
    title: "Requests a second",
    format: number,
    leastTop: 1,
    lines: [{ kind: "manual", value: (point) => (point.requests * 1e9) / point.counted_ns }],
  },
  {
    title: "Share that failed",
    format: percent,
    leastTop: 0.01,
    lines: [{ kind: "error", value: (point) => Math.min(1, point.failed / point.requests) }],
  },
  {
    title: "Duration",
    format: duration,
    leastTop: 1e3,
    lines: [
      { kind: "complete", label: "p50", value: (point) => point.p50_ns },
      { kind: "slow", label: "p99", value: (point) => point.p99_ns },
      { kind: "plain", label: "threshold", isDashed: true, value: (point) => point.slow_ns },
    ],
  },
];

/**
 * @param {URLSearchParams} filters as the API takes them
 * @param {string | undefined} causeService stands in where the filters name no service or operation
 * @param {number} width
 * @param {(from: number, to: number) => void} onChoose
 */
export async function ratesPanel(filters, causeService, width, onChoose) {
  const query = new URLSearchParams(
    [...filters].filter(([name]) => ["service", "operation", "start", "end"].includes(name)),
  );
  if (causeService && !query.has("service") && !query.has("operation")) query.set("service", causeService);
  /** @type {Rates} */
  const rates = await ask("rates", query);
  /** @param {"requests" | "failed"} field */
  const sum = (field) => rates.points.reduce((sum, point) => sum + point[field], 0);
  if (sum("requests") === 0) return null;
  const place = [query.get("service"), query.get("operation")].filter(Boolean).join(" ");
  const lacking = [...new Set(rates.points.flatMap((point) => point.unreported_hosts))];
  const columns = Math.max(1, Math.min(CHARTS.length, Math.floor(width / NARROWEST_CHART)));
  return panel(
    place ? `All requests of ${place}` : "All requests",
    `${number(sum("failed"))} of ${number(sum("requests"))} failed (${percent(sum("failed") / sum("requests"))}), counted on the hosts`,
    h("div", { class: "charts" }, ...CHARTS.map((chart) => figure(chart, rates, width / columns, onChoose))),
    rates.points.some((point) => !point.complete) &&
      note(`Shaded times lack some requests${lacking.length ? `, of ${someOf(lacking, 4)}` : ""}.`),
  );
}

/**
 * @param {Chart} chart
 * @param {Rates} rates
 * @param {number} width
 * @param {(from: number, to: number) => void} onChoose
 */
function figure({ title, format, leastTop, lines }, { points, step_ns: stepNs }, width, onChoose) {
  /** @param {number} place */
  const edge = (place) => Date.parse(points[0].time) + (place * stepNs) / 1e6;
  const values = lines.map((line) => points.map((point) => line.value(point) ?? NaN));
  const top = roundedUp(Math.max(leastTop, ...values.flat().filter(Number.isFinite)));
  const frame = new Frame(width, [edge(0), edge(points.length)], [0, top / 2, top].map(format), title);
  lines.forEach(({ kind, isDashed }, line) => {
    // A line breaks where nothing was counted.
    const steps = values[line].map((value, place) =>
      Number.isFinite(value)
        ? [place, place + 1].map((side) => `${frame.x(edge(side))},${frame.y(value / top)} `).join("")
        : "|",
    );
    const runs = steps.join("").split("|").filter(Boolean);
    frame.element.append(
      ...runs.map((run) => svg("polyline", { points: run, "data-kind": kind, class: isDashed && "dashed" })),
    );
  });
  points.forEach((point, place) => {
    const [x, y] = [frame.x(edge(place)), frame.y(1)];
    const box = { x, y, width: frame.x(edge(place + 1)) - x, height: frame.y(0) - y };
    const text = `From ${clock(point.time)}: ${count(point.requests, "request")}, ${number(point.failed)} failed, p99 ${duration(point.p99_ns ?? NaN)}`;
    frame.element.append(
      svg("rect", { ...box, "data-kind": "gap", class: point.complete ? "whole" : "lacking" }, svg("title", {}, text)),
    );
  });
  frame.enableBrush(onChoose);
  const legend = lines.map(
    ({ kind, label }, line) => label && values[line].some(Number.isFinite) && badge(kind, label),
  );
  return h("figure", {}, h("figcaption", {}, `${title} `, ...legend), frame.element);
}
