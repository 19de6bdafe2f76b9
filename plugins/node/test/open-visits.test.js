"use strict";
// The visits that a spool lists as open.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const { tmpdir } = require("node:os");
const { join } = require("node:path");
const { test } = require("node:test");
const { Spool } = require("../src/spool.js");
const { spools } = require("./agent.js");

function start(t) {
  const folder = fs.mkdtempSync(join(tmpdir(), "backtrail-"));
  t.after(() => fs.rmSync(folder, { recursive: true }));
  const spool = new Spool(folder);
  function listed() {
    const [{ bytes }] = spools(folder);
    assert.equal(bytes.length, 1 << 20);
    const traces = Array.from({ length: 8192 }, (_, slot) => bytes.readUInt32BE((768 << 10) + slot * 32 + 12));
    return traces.filter(Boolean).sort((a, b) => a - b);
  }
  const begin = (number) => spool.beginVisit(number.toString(16), number.toString(16).padStart(32, "0"));
  return { folder, spool, listed, begin, end: (number) => spool.endVisit(number.toString(16)) };
}

test("a visit is listed from the next tick until its end, also in a new file", (t) => {
  const { folder, spool, listed, begin, end } = start(t);
  [1, 2, 3].forEach(begin);
  end(1);
  assert.deepEqual(listed(), []);
  spool.maintain();
  end(2);
  assert.deepEqual(listed(), [3]);
  begin(4);
  fs.rmSync(folder, { recursive: true });
  spool.maintain();
  assert.deepEqual(listed(), [3, 4]);
  end(3);
  assert.deepEqual(listed(), [4]);
});

test("a spool that drops lines lists at once as many visits as it has slots", (t) => {
  const { spool, listed, begin, end } = start(t);
  spool.countLoss();
  const numbers = Array.from({ length: 8199 }, (_, index) => index + 1);
  numbers.forEach(begin);
  [1, 8199].forEach(end);
  begin(9000);
  assert.deepEqual(listed(), [...numbers.slice(1, 8192), 9000]);
});
