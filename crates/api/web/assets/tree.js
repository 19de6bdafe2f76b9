// A trace as a tree, in flat arrays and without recursion, so that a million spans in any shape are fine.

/** @import { Gap, Outline, Site, Source } from "./api.js" */

export const NONE = -1;
const [SERVER, CLIENT, CONSUMER] = [2, 3, 5];
/** Of the spans that share an ID, only so many are considered as parents. */
const MOST_TWINS = 64;
const MOST_ADOPTERS = 100;

/** A trace's spans, in the API's order. Times are in nanoseconds after `origin`, and NaN where unknown. */
export class Spans {
  /** @type {string[]} */ ids = [];
  /** @type {string[]} */ parents = [];
  /** @type {string[]} */ names = [];
  /** @type {Source[]} */ sources = [];
  /** @type {number[]} */ kinds = [];
  /** @type {number[]} */ starts = [];
  /** @type {number[]} */ durations = [];
  /** @type {number[]} */ failed = [];

  /** @param {Outline} first */
  constructor(first) {
    this.origin = BigInt(first.origin_unix_ns);
    this.add(first);
  }

  /** @param {Outline} page */
  add(page) {
    const shift = Number(BigInt(page.origin_unix_ns) - this.origin);
    for (const [id, parent, source, name, kind, start, duration, failed] of page.spans) {
      this.ids.push(id);
      this.parents.push(parent);
      this.sources.push(page.sources[source]);
      this.names.push(name);
      this.kinds.push(kind);
      this.starts.push((start ?? NaN) + shift);
      this.durations.push(duration ?? NaN);
      this.failed.push(failed);
    }
  }
}

/** Its nodes are numbered: the spans first, then the gaps. */
export class Tree {
  /** @type {Map<number, number>} the next span with the same ID */
  #nextTwin = new Map();

  /**
   * @param {Spans} spans
   * @param {Gap[]} gaps
   */
  constructor(spans, gaps) {
    this.spans = spans;
    this.gaps = gaps;
    this.spanCount = spans.ids.length;
    const size = this.spanCount + gaps.length;
    /** NONE for a root, which a span also is when it has no place or is its own descendant. */
    this.parent = new Int32Array(size).fill(NONE);
    this.depth = new Int32Array(size);
    /** The nodes, each before its descendants, siblings by their start. */
    this.order = new Int32Array(size);
    /** Each node's place in `order`. */
    this.place = new Int32Array(size).fill(NONE);
    this.descendants = new Int32Array(size);
    /** @type {Map<string, number>} */
    this.byId = new Map();
    this.from = Infinity;
    this.to = -Infinity;
    for (let node = this.spanCount - 1; node >= 0; node--) {
      const twin = this.byId.get(spans.ids[node]);
      if (twin !== undefined) this.#nextTwin.set(node, twin);
      this.byId.set(spans.ids[node], node);
      if (spans.starts[node] < this.from) this.from = spans.starts[node];
      if (this.end(node) > this.to) this.to = this.end(node);
    }
    for (let node = 0; node < size; node++) {
      this.parent[node] = this.byId.get(this.gap(node)?.parent_span_id ?? spans.parents[node]) ?? NONE;
    }
    if (this.#nextTwin.size > 0) for (let node = 0; node < this.spanCount; node++) this.#chooseParent(node);
    this.#adoptOrphans();
    this.#arrange();
  }

  /** @param {string} id */
  #withId(id) {
    const nodes = [];
    for (let node = this.byId.get(id); node !== undefined && nodes.length < MOST_TWINS; node = this.#nextTwin.get(node))
      nodes.push(node);
    return nodes;
  }

  /**
   * Of the spans with its parent's ID, takes one of its own source unless it begins a visit, and then the nearest in
   * time. In Zipkin's model a server span has the ID and the parent of the client span that called it.
   * @param {number} child
   */
  #chooseParent(child) {
    const { ids, parents, kinds, sources, starts } = this.spans;
    const [{ service, host }, kind, start] = [sources[child], kinds[child], starts[child]];
    const callers = kind === SERVER ? this.#withId(ids[child]) : [];
    const caller = callers.find((node) => kinds[node] === CLIENT && parents[node] === parents[child]);
    if (caller !== undefined) this.parent[child] = caller;
    if (caller !== undefined || !this.#nextTwin.has(this.parent[child])) return;
    /** @param {number} node */
    const isForeign = (node) =>
      Number(
        kind !== SERVER && kind !== CONSUMER && (sources[node].service !== service || sources[node].host !== host),
      );
    /** @param {number} node */
    const apart = (node) => Math.max(0, starts[node] - start, start - this.end(node));
    this.parent[child] = this.#withId(parents[child]).reduce((best, node) =>
      (isForeign(node) - isForeign(best) || apart(node) - apart(best)) < 0 ? node : best,
    );
  }

  /**
   * Whether a span names a parent that the trace lacks.
   * @param {number} node
   */
  isOrphan(node) {
    return Boolean(this.spans.parents[node]) && !this.byId.has(this.spans.parents[node]);
  }

  /**
   * The span that a site names. Spans may share an ID, and then the site's other fields tell them apart.
   * @param {Site} site
   */
  spanAt({ span_id: id, service, operation, host }) {
    const { ids, names, sources } = this.spans;
    const first = this.byId.get(id ?? "") ?? NONE;
    for (let node = first; node !== NONE; node = ids.indexOf(ids[first], node + 1)) {
      if (names[node] === operation && sources[node].service === service && sources[node].host === host) return node;
    }
    return first;
  }

  /**
   * The root at which the request entered. An orphan may have begun earlier by its own host's clock, and the entry is
   * itself an orphan if its caller is outside the fleet.
   * @param {{service: string, operation: string}} request
   */
  entry({ service, operation }) {
    const { names, sources, starts } = this.spans;
    const roots = this.order.filter((node) => node < this.spanCount && this.parent[node] === NONE);
    const named = roots.filter((node) => names[node] === operation && sources[node].service === service);
    return (
      named.find((node) => starts[node] === 0) ??
      named[0] ??
      roots.find((node) => !this.isOrphan(node)) ??
      this.order[0] ??
      NONE
    );
  }

  /** Work behind a missing host goes under that host's gap, where only one gap's call was open at the time. */
  #adoptOrphans() {
    const { starts } = this.spans;
    const gaps = this.gaps
      .map((_, place) => this.spanCount + place)
      .filter((gap) => this.parent[gap] !== NONE && this.gap(gap)?.reason !== "unverified");
    if (gaps.length > MOST_ADOPTERS) return;
    for (let node = 0; node < this.spanCount; node++) {
      if (this.parent[node] !== NONE || !this.isOrphan(node)) continue;
      const open = gaps.filter(
        (gap) => starts[this.parent[gap]] < starts[node] && starts[node] < this.end(this.parent[gap]),
      );
      if (open.length && open.every((gap) => this.parent[gap] === this.parent[open[0]])) this.parent[node] = open[0];
    }
  }

  /**
   * @param {number} node
   * @returns {Gap | undefined}
   */
  gap(node) {
    return node >= this.spanCount ? this.gaps[node - this.spanCount] : undefined;
  }

  /** @param {number} node */
  end(node) {
    return this.spans.starts[node] + (this.spans.durations[node] || 0);
  }

  /** @param {number} node */
  children(node) {
    const children = [];
    const last = this.place[node] + this.descendants[node];
    for (let place = this.place[node] + 1; place <= last; place += this.descendants[this.order[place]] + 1) {
      children.push(this.order[place]);
    }
    return children;
  }

  #arrange() {
    const { parent, order, place, depth, descendants } = this;
    const starts = Float64Array.from(order, (_, node) => this.spans.starts[node]).map((start) =>
      Number.isNaN(start) ? Number.MAX_VALUE : start,
    );
    const byStart = Array.from(order, (_, node) => node).sort((a, b) => starts[a] - starts[b]);
    // Each list of siblings runs from the latest to the earliest, which a stack then reverses.
    const latestChild = new Int32Array(order.length).fill(NONE);
    const earlierSibling = new Int32Array(order.length).fill(NONE);
    for (const node of byStart.filter((node) => parent[node] !== NONE)) {
      earlierSibling[node] = latestChild[parent[node]];
      latestChild[parent[node]] = node;
    }
    let placed = 0;
    for (const root of byStart.filter((node) => parent[node] === NONE).concat(byStart)) {
      if (place[root] !== NONE) continue;
      parent[root] = NONE;
      const stack = [root];
      for (let node = stack.pop(); node !== undefined; node = stack.pop()) {
        place[node] = placed;
        order[placed++] = node;
        depth[node] = node === root ? 0 : depth[parent[node]] + 1;
        for (let child = latestChild[node]; child !== NONE; child = earlierSibling[child]) {
          if (place[child] === NONE) stack.push(child);
        }
      }
    }
    for (const node of order.toReversed()) {
      if (parent[node] !== NONE) descendants[parent[node]] += descendants[node] + 1;
    }
  }
}

/**
 * @typedef {object} CriticalPath
 * @property {Uint8Array} includes whether each node is on it
 * @property {Map<number, number[]>} stretches for a node with children: (to, from) pairs in which it waited for none
 */

/**
 * Walks back from the end of the root, always into the child that finished last: the work that the request
 * was really waiting for. A queue's consumer is never waited for.
 * @param {Tree} tree
 * @param {number} root
 * @returns {CriticalPath}
 */
export function criticalPath(tree, root) {
  const { starts, kinds } = tree.spans;
  const path = { includes: new Uint8Array(tree.order.length), stretches: new Map() };
  const stack = starts[root] >= tree.from ? [[root, starts[root], tree.end(root)]] : [];
  for (let top = stack.pop(); top; top = stack.pop()) {
    const [node, from, to] = top;
    /** @param {number} child */
    const end = (child) => Math.min(tree.end(child), to);
    const awaited = tree
      .children(node)
      .flatMap((child) => (tree.gap(child) ? tree.children(child) : child))
      .filter((child) => kinds[child] !== CONSUMER && starts[child] < to && end(child) > from);
    const stretches = [];
    let cursor = to;
    for (const child of awaited.sort((a, b) => end(b) - end(a))) {
      if (end(child) > cursor) continue;
      stretches.push(cursor, end(child));
      cursor = Math.max(starts[child], from);
      stack.push([child, cursor, end(child)]);
    }
    path.includes[node] = 1;
    if (stretches.length || to < tree.end(node)) path.stretches.set(node, stretches.concat(cursor, from));
  }
  return path;
}
