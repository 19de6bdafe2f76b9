// The waterfall. Only the rows in view exist as elements.

import { badge, fill, h } from "./dom.js";
import { gapBadge } from "./findings.js";
import { duration, number } from "./format.js";
import { NONE } from "./tree.js";

/** @import { CriticalPath, Tree } from "./tree.js" */

const ROW_PX = 26;
/** Browsers cap an element's height, so past this the scroll bar moves more than a pixel of rows for each pixel. */
const TALLEST_PX = 8_000_000;
/** Levels share a quarter of the label's width, so that names keep the rest. Past this one they would be too narrow to see. */
const DEEPEST_INDENT = 60;
const HUES = [210, 160, 265, 190, 95, 310, 235, 130, 55, 285];

export class Waterfall {
  #rows = h("div", { class: "rows" });
  #extent = h("div", {}, this.#rows);
  #scroller = h("div", { class: "scroller", tabindex: 0, role: "tree", "aria-label": "Spans" }, this.#extent);
  #axis = h("div", { class: "lane" });
  element = h(
    "div",
    { class: "waterfall" },
    h("div", { class: "axis" }, h("div", {}, "Service and span"), this.#axis),
    this.#scroller,
  );
  selected = NONE;
  /** The nodes that have a row, in order. */
  #shown = new Int32Array();
  /** @type {Map<string, number>} */
  #hues = new Map();
  #onlyCritical = false;
  #window = [0, 1];
  #tree;
  #path;
  #folded;
  #onSelect;

  /**
   * @param {Tree} tree
   * @param {CriticalPath} path
   * @param {(node: number) => void} onSelect
   */
  constructor(tree, path, onSelect) {
    this.#tree = tree;
    this.#path = path;
    this.#onSelect = onSelect;
    this.#folded = new Uint8Array(tree.order.length);
    for (const node of tree.order) {
      const service = tree.spans.sources[node]?.service;
      if (!this.#hues.has(service)) this.#hues.set(service, HUES[this.#hues.size % HUES.length]);
    }
    const levels = tree.depth.reduce((deepest, depth) => Math.max(deepest, depth), 1);
    this.element.style.setProperty("--levels", String(Math.min(levels, DEEPEST_INDENT)));
    this.#scroller.addEventListener("scroll", () => this.#draw());
    this.#scroller.addEventListener("keydown", (event) => this.#press(event));
    this.#scroller.addEventListener("click", (event) => this.#click(event));
    new ResizeObserver(() => this.#draw()).observe(this.#scroller);
    this.#list();
    this.zoom(NONE);
  }

  focus() {
    this.#scroller.focus({ preventScroll: true });
  }

  /**
   * Selects a node, unfolding and scrolling as needed.
   * @param {number} node
   */
  select(node) {
    if (node === NONE) return;
    if (!this.#shown.includes(node)) {
      for (let above = this.#tree.parent[node]; above !== NONE; above = this.#tree.parent[above])
        this.#folded[above] = 0;
      this.selected = node;
      this.#list();
    }
    this.selected = node;
    const [top, height, offset] = [this.#shown.indexOf(node) * ROW_PX, this.#scroller.clientHeight, this.#offset()];
    if (top < offset || top + ROW_PX > offset + height) this.#scroller.scrollTop = (top - height / 2) / this.#stretch();
    this.#draw();
    this.#onSelect(node);
  }

  /**
   * Selects the next node that passes a test, going round at the end.
   * @param {(node: number) => unknown} test
   * @param {1 | -1} step
   */
  seek(test, step = 1) {
    const { order, place } = this.#tree;
    const start = place[this.selected] ?? (step > 0 ? -1 : 0);
    for (let moved = 1; moved <= order.length; moved++) {
      const node = order[(start + step * moved + order.length) % order.length];
      if (test(node)) return this.select(node);
    }
  }

  /**
   * Fits the time axis to a span, or with NONE to the whole trace.
   * @param {number} node
   */
  zoom(node) {
    const tree = this.#tree;
    const [from, to] =
      tree.spans.durations[node] > 0 ? [tree.spans.starts[node], tree.end(node)] : [tree.from, tree.to];
    this.#window = [from, Math.max(to - from, 1)];
    const ticks = [0, 1, 2, 3, 4].map((quarter) => duration(((to - from) * quarter) / 4));
    if (from > tree.from) ticks[0] = `from ${duration(from - tree.from)}`;
    fill(
      this.#axis,
      ticks.map((tick) => h("span", {}, tick)),
    );
    this.#draw();
  }

  /** @param {boolean} only */
  showOnlyCritical(only) {
    this.#onlyCritical = only;
    this.#list();
  }

  /** @param {boolean} folded */
  foldAll(folded) {
    this.#folded = this.#folded.map((_, node) => Number(folded && this.#tree.depth[node] > 0));
    this.#list();
  }

  /**
   * @param {number} node
   * @param {boolean} folded
   */
  #fold(node, folded) {
    this.#folded[node] = Number(folded);
    this.#list();
  }

  #list() {
    const { order, descendants } = this.#tree;
    const shown = new Int32Array(order.length);
    let length = 0;
    for (
      let place = 0;
      place < order.length;
      place += 1 + (this.#folded[order[place]] ? descendants[order[place]] : 0)
    ) {
      const node = order[place];
      if (!this.#onlyCritical || this.#path.includes[node] || node === this.selected || this.#tree.gap(node))
        shown[length++] = node;
    }
    this.#shown = shown.subarray(0, length);
    this.#extent.style.height = `${Math.min(length * ROW_PX, TALLEST_PX)}px`;
    this.#draw();
  }

  #stretch() {
    const [full, view] = [this.#shown.length * ROW_PX, this.#scroller.clientHeight];
    return full > TALLEST_PX ? (full - view) / (TALLEST_PX - view) : 1;
  }

  #offset() {
    return this.#scroller.scrollTop * this.#stretch();
  }

  #draw() {
    const [offset, height] = [this.#offset(), this.#scroller.clientHeight];
    const first = Math.floor(offset / ROW_PX);
    const nodes = this.#shown.subarray(first, first + Math.ceil(height / ROW_PX) + 1);
    fill(
      this.#rows,
      Array.from(nodes, (node) => this.#row(node)),
    );
    this.#rows.style.top = `${this.#scroller.scrollTop - (offset % ROW_PX)}px`;
    this.#scroller.setAttribute("aria-activedescendant", `node-${this.selected}`);
  }

  /** @param {number} node */
  #row(node) {
    const tree = this.#tree;
    const { spans } = tree;
    const [gap, below] = [tree.gap(node), tree.descendants[node]];
    const isFolded = below > 0 && this.#folded[node] === 1;
    const label = h("div", { class: "label" }, h("span", { class: "twisty" }, below > 0 && (isFolded ? "▸" : "▾")));
    label.style.setProperty("--depth", String(Math.min(tree.depth[node], DEEPEST_INDENT)));
    const lane = h("div", { class: "lane" });
    const row = h(
      "div",
      {
        class: gap ? "row gap" : spans.failed[node] ? "row failed" : "row",
        "data-doubt": gap?.reason === "unverified",
        id: `node-${node}`,
        role: "treeitem",
        "aria-level": tree.depth[node] + 1,
        "aria-selected": String(node === this.selected),
        "aria-expanded": below > 0 && String(!isFolded),
      },
      label,
      lane,
    );
    if (gap) {
      const parent = tree.parent[node];
      label.append(gapBadge(gap), h("b", {}, gap.host ?? "unknown host"), h("span", { class: "name" }, gap.detail));
      lane.append(parent === NONE ? "" : this.#span("bar", spans.starts[parent], tree.end(parent)));
      return row;
    }
    const { service, host } = spans.sources[node];
    row.style.setProperty("--hue", String(this.#hues.get(service)));
    label.title = `${service} ${spans.names[node]} on ${host}`;
    label.append(h("b", {}, service), h("span", { class: "name" }, spans.names[node]));
    if (spans.failed[node]) label.append(badge("error", "failed"));
    if (tree.isOrphan(node)) label.append(badge("plain", "parent absent"));
    if (isFolded) label.append(badge("plain", `+${number(below)}`));
    label.append(h("span", { class: "host" }, host), h("span", { class: "took" }, duration(spans.durations[node])));
    lane.append(this.#span("bar", spans.starts[node], tree.end(node)), ...this.#criticalMarks(node));
    return row;
  }

  /**
   * Stretches less than a pixel or so apart are drawn as one.
   * @param {number} node
   */
  #criticalMarks(node) {
    if (!this.#path.includes[node]) return [];
    const stretches = this.#path.stretches.get(node) ?? [this.#tree.end(node), this.#tree.spans.starts[node]];
    const [left, length] = this.#window;
    /** @type {number[][]} */
    const merged = [];
    for (let at = 0; at < stretches.length; at += 2) {
      const to = stretches[at],
        from = stretches[at + 1],
        last = merged.at(-1);
      if (to <= from || to < left || from > left + length) continue;
      if (last && last[0] - to < length / 500) last[0] = from;
      else merged.push([from, to]);
    }
    return merged.map(([from, to]) => this.#span("critical", from, to));
  }

  /**
   * @param {string} kind
   * @param {number} from
   * @param {number} to
   */
  #span(kind, from, to) {
    const [left, right] = [from, to].map((ns) => (100 * (ns - this.#window[0])) / this.#window[1]);
    if (!(right >= 0 && left <= 100)) return "";
    const element = h("div", { class: kind });
    element.style.left = `${Math.max(left, 0)}%`;
    element.style.width = `${Math.min(right, 100) - Math.max(left, 0)}%`;
    return element;
  }

  /** @param {MouseEvent} event */
  #click(event) {
    const target = /** @type {HTMLElement} */ (event.target);
    const node = Number(target.closest(".row")?.id.replace("node-", "") ?? NONE);
    if (node === NONE) return;
    if (target.matches(".twisty")) this.#fold(node, !this.#folded[node]);
    else if (event.detail === 2) this.zoom(node);
    else this.select(node);
  }

  /** @param {KeyboardEvent} event */
  #press(event) {
    const node = this.selected;
    const [at, last] = [this.#shown.indexOf(node), this.#shown.length - 1];
    const page = Math.floor(this.#scroller.clientHeight / ROW_PX);
    const moves = new Map([
      ["ArrowDown", 1],
      ["ArrowUp", -1],
      ["PageDown", page],
      ["PageUp", -page],
      ["Home", -Infinity],
      ["End", Infinity],
    ]);
    const move = moves.get(event.key);
    if (event.altKey || event.ctrlKey || event.metaKey || last < 0) return;
    if (move) this.select(this.#shown[Math.max(0, Math.min(last, at + move))]);
    else if (event.key === "ArrowRight") this.#fold(node, false);
    else if (event.key !== "ArrowLeft" || node === NONE) return;
    else if (this.#tree.descendants[node] && !this.#folded[node]) this.#fold(node, true);
    else this.select(this.#tree.parent[node]);
    event.preventDefault();
  }
}
