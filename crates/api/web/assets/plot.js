// The charts: a cause's traces over time, request durations over time, and triggers a second.

import { traceLink } from "./api.js";
import { svg } from "./dom.js";
import { clock, count, duration, number } from "./format.js";
import { total } from "./health.js";

/** @import { Sample, Summary } from "./api.js" */

const HEIGHT = 170;
const [LEFT, RIGHT, TOP, BOTTOM] = [58, 14, 10, 22];

/** Axes for a range of time, and a value that `levels` names from the bottom to the top. */
export class Frame {
  /**
   * @param {number} width
   * @param {[number, number]} range
   * @param {string[]} levels
   * @param {string} title
   */
  constructor(width, [from, to], levels, title) {
    this.from = from;
    this.pxPerMs = (width - LEFT - RIGHT) / Math.max(to - from, 1);
    this.element = svg("svg", { class: "plot", viewBox: `0 0 ${width} ${HEIGHT}`, role: "group", "aria-label": title });
    levels.forEach((level, place) => {
      const y = this.y(place / (levels.length - 1));
      this.element.append(
        svg("line", { x1: LEFT, x2: width - RIGHT, y1: y, y2: y }),
        svg("text", { x: LEFT - 8, y: y + 4, "text-anchor": "end" }, level),
      );
    });
    const ticks = Math.max(1, Math.floor(width / 220));
    for (let tick = 0; tick <= ticks; tick++) {
      const time = from + ((to - from) * tick) / ticks;
      const anchor = tick === 0 ? "start" : tick === ticks ? "end" : "middle";
      this.element.append(svg("text", { x: this.x(time), y: HEIGHT - 4, "text-anchor": anchor }, clock(time)));
    }
  }

  /** @param {number} time */
  x(time) {
    return LEFT + (time - this.from) * this.pxPerMs;
  }

  /** @param {number} share */
  y(share) {
    return TOP + (1 - share) * (HEIGHT - TOP - BOTTOM);
  }

  /**
   * Lets the pointer drag out a range of time.
   * @param {(from: number, to: number) => void} onChoose
   */
  enableBrush(onChoose) {
    const brush = svg("rect", { class: "brush", y: TOP, height: HEIGHT - TOP - BOTTOM });
    let start = NaN;
    /** @param {PointerEvent} event */
    const dragged = (event) => {
      const { x } = new DOMPoint(event.clientX, 0).matrixTransform(this.element.getScreenCTM()?.inverse());
      if (event.type === "pointerdown") start = x;
      return [Math.min(start, x), Math.max(start, x)];
    };
    this.element.addEventListener("pointerdown", dragged);
    this.element.addEventListener("pointermove", (event) => {
      const [left, right] = dragged(event);
      if (!event.buttons || !(right - left > 6)) return;
      this.element.setPointerCapture(event.pointerId);
      brush.setAttribute("x", String(left));
      brush.setAttribute("width", String(right - left));
      this.element.append(brush);
    });
    this.element.addEventListener("pointerup", (event) => {
      const [from, to] = dragged(event).map((x) => this.from + (x - LEFT) / this.pxPerMs);
      if (brush.isConnected) onChoose(from, to);
    });
  }
}

/**
 * @param {number} width
 * @param {Summary[]} traces
 * @param {[number, number]} range
 * @param {(from: number, to: number) => void} onChoose
 */
export function durationPlot(width, traces, range, onChoose) {
  const powers = traces.map((trace) => Math.log10(trace.duration_ns));
  // A request that never ended has no duration. It lies on the floor, and does not stretch the scale.
  const low = Math.floor(Math.min(9, ...powers.filter(Number.isFinite)));
  const decades = Math.max(1, Math.ceil(Math.max(...powers)) - low);
  const levels = Array.from({ length: decades + 1 }, (_, decade) => duration(10 ** (low + decade)));
  const frame = new Frame(width, range, levels, "Duration of flagged requests over time");
  traces.forEach((trace, place) => {
    const at = { cx: frame.x(Date.parse(trace.time)), cy: frame.y(Math.max(0, powers[place] - low) / decades) };
    const title = svg(
      "title",
      {},
      `${trace.service} ${trace.operation}, ${duration(trace.duration_ns)}, ${trace.class} ${trace.cause.error}`,
    );
    const dot = svg(
      "circle",
      { ...at, r: 3.5, "data-kind": trace.class, class: trace.verdict === "partial" && "hollow" },
      title,
    );
    frame.element.append(svg("a", { href: traceLink(trace.trace_id), tabindex: -1 }, dot));
  });
  frame.enableBrush(onChoose);
  return frame.element;
}

/**
 * One cause's traces in each step of time. Its tallest bar fills the height, and any trace at all shows.
 * @param {number[]} counts
 * @param {number} start
 * @param {number} stepMs
 * @param {number} end the axis reaches this far, so that an outage that is over does not look current
 * @param {string} kind
 */
export function countsPlot(counts, start, stepMs, end, kind) {
  const steps = Math.max(counts.length, (end - start) / stepMs);
  const peak = Math.max(...counts);
  const bars = counts.map((traces, step) => {
    const height = Math.max(traces / peak, 0.15);
    const title = `${count(traces, "trace")} from ${clock(start + step * stepMs)}`;
    return (
      traces > 0 &&
      svg("rect", { x: step, y: 1 - height, width: Math.max(0.9, steps / 150), height }, svg("title", {}, title))
    );
  });
  const frame = { class: "counts", viewBox: `0 0 ${steps} 1`, preserveAspectRatio: "none", "data-kind": kind };
  return svg("svg", { ...frame, role: "img", "aria-label": `At most ${count(peak, "trace")} in a bar` }, ...bars);
}

/**
 * @param {number} width
 * @param {Sample[]} samples at least two
 */
export function ledgerPlot(width, samples) {
  const times = samples.map((sample) => Date.parse(sample.time));
  /** @param {"fired" | "stored" | "refused"} outcome */
  const rates = (outcome) =>
    samples
      .slice(1)
      .map(
        (sample, before) =>
          Math.max(0, total(sample, outcome) - total(samples[before], outcome)) /
          Math.max((times[before + 1] - times[before]) / 1000, 1),
      );
  const lines = { plain: rates("fired"), complete: rates("stored"), error: rates("refused") };
  const top = roundedUp(Math.max(1, ...Object.values(lines).flat()));
  const frame = new Frame(
    width,
    [times[0], times[times.length - 1]],
    [0, top / 2, top].map(number),
    "Triggers a second",
  );
  for (const [kind, values] of Object.entries(lines)) {
    const points = values.flatMap((value, before) =>
      [before, before + 1].map((edge) => `${frame.x(times[edge])},${frame.y(value / top)}`),
    );
    frame.element.append(svg("polyline", { points: points.join(" "), "data-kind": kind }));
  }
  return frame.element;
}

/**
 * The least number of one figure that reaches a peak, for the top of an axis.
 * @param {number} peak
 */
export function roundedUp(peak) {
  const step = 10 ** Math.floor(Math.log10(peak));
  return Math.ceil(peak / step) * step;
}
