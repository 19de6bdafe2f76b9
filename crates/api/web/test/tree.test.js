import assert from "node:assert/strict";
import { test } from "node:test";

import { Spans, Tree, criticalPath } from "../assets/tree.js";

/** Each span is [ID, parent, start, duration, failed, kind]. */
function tree(rows, gaps = []) {
  const spans = rows.map(([id, parent, start, took, failed = 0, kind = 1]) => [
    id,
    parent,
    0,
    id,
    kind,
    start,
    took,
    failed,
  ]);
  return new Tree(new Spans({ origin_unix_ns: "0", spans, sources: [{ service: "s", host: "h" }] }), gaps);
}

const pathOf = (tree) => criticalPath(tree, tree.order[0]);

function outline(tree) {
  return Array.from(
    tree.order,
    (node) => ".".repeat(tree.depth[node]) + (tree.gap(node)?.host ?? tree.spans.ids[node]),
  ).join(" ");
}

test("children follow their parent by start, and a gap hangs under its span", () => {
  const gaps = [
    { host: "lost", parent_span_id: "b" },
    { host: "loose", parent_span_id: null },
  ];
  assert.equal(
    outline(
      tree(
        [
          ["c", "a", 5, 1],
          ["b", "a", 2, 1],
          ["a", "", 0, 9],
        ],
        gaps,
      ),
    ),
    "a .b ..lost .c loose",
  );
});

test("work behind a missing host hangs under its gap, unless two gaps could hold it", () => {
  const spans = [
    ["a", "", 0, 20, 1],
    ["b", "a", 1, 9, 1],
    ["c", "a", 5, 9],
    ["behind", "gone", 2, 7, 1],
    ["unsure", "gone", 6, 1],
  ];
  const gaps = [
    { host: "lost", parent_span_id: "b" },
    { host: "other", parent_span_id: "c" },
  ];
  assert.equal(outline(tree(spans, gaps)), "a .b ..lost ...behind .c ..other unsure");
});

test("cycles, twins, orphans and unknown times each get one row", () => {
  const broken = tree([
    ["a", "b", 1, 1],
    ["b", "a", 2, 1],
    ["c", "c", null, null],
    ["d", "gone", 3, 1],
    ["d", "", 4, 1],
  ]);
  assert.equal(outline(broken), "d d a .b c");
  assert.equal(pathOf(broken).includes[3], 1);
  assert.equal(pathOf(tree([])).includes.length, 0);
});

test("a chain far deeper than the call stack is arranged", () => {
  const deep = tree(Array.from({ length: 200_000 }, (_, at) => [`${at}`, `${at - 1}`, at, 2 * (200_000 - at), 1]));
  assert.equal(deep.depth[199_999], 199_999);
  assert.ok(pathOf(deep).includes.every(Boolean));
});

test("the critical path takes what was waited for, and stops at a timeout", () => {
  const spans = [
    ["root", "", 0, 100],
    ["first", "root", 0, 20],
    ["quicker twin", "root", 30, 20],
    ["timed out", "root", 30, 60],
    ["runs on", "timed out", 35, 900],
    ["consumer", "root", 95, 500, 0, 5],
  ];
  const path = pathOf(tree(spans));
  assert.deepEqual(
    spans.filter((_, node) => path.includes[node]).map(([id]) => id),
    ["root", "first", "timed out", "runs on"],
  );
  assert.deepEqual(path.stretches.get(4), [90, 35]);
});

test("a shared parent ID is resolved by source, and then by time", () => {
  const sources = ["a", "b"].map((host) => ({ service: "s", host }));
  /** Each span is [ID, parent, source, kind, start, duration]. */
  const parents = (...rows) => {
    const spans = rows.map(([id, parent, source, kind, start, took]) => [id, parent, source, id, kind, start, took, 0]);
    return [...new Tree(new Spans({ origin_unix_ns: "0", spans, sources }), []).parent];
  };
  const twins = [
    ["x", "", 0, 1, 0, 10],
    ["x", "", 1, 1, 1, 10],
    ["x", "", 1, 1, 50, 10],
  ];
  const children = [
    ["p", "x", 1, 1, 5, 1],
    ["q", "x", 1, 1, 55, 1],
    ["visit", "x", 0, 2, 56, 1],
  ];
  assert.deepEqual(parents(...twins, ...children), [-1, -1, -1, 1, 2, 2]);
  assert.deepEqual(parents(["x", "", 0, 3, 0, 9], ["x", "", 1, 2, 1, 7], ["y", "x", 1, 1, 2, 1]), [-1, 0, 1]);
});
