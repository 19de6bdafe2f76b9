// What on-call types and pastes.

import assert from "node:assert/strict";
import { test } from "node:test";

import { duration } from "../assets/format.js";
import { pastedLink } from "../assets/pasted.js";
import { parseRange, withDates } from "../assets/range.js";

const NOW = Date.parse("2027-01-05T08:30:00Z");
const query = (start, end = "") => new URLSearchParams({ start, end });

test("a range is read as it is meant", () => {
  for (const [start, end, expected] of [
    ["15m", "", "05T08:15 to now"],
    ["2:40", "", "05T02:40 to now"],
    ["23:00", "", "04T23:00 to now"],
    ["2027-01-01T08:00:00+02:00", "2027-01-01 08:00", "01T06:00 to 01T08:00"],
    ["08:27", "08:35", "05T08:27 to 05T08:35"],
    ["23:50", "00:10", "04T23:50 to 05T00:10"],
    ["2027-01-01 08:00", "09:00", "01T08:00 to 01T09:00"],
    ["07:00", "2027-01-01 08:00", "01T07:00 to 01T08:00"],
    ["", "", "05T02:30 to now"],
    ["", "08:35", "05T02:30 to 05T08:35"],
    ["", "20:00", "04T14:00 to 04T20:00"],
  ]) {
    const range = parseRange(query(start, end), NOW).map((time) => new Date(time).toJSON()?.slice(8, 16) ?? "now");
    assert.equal(range.join(" to "), expected, `${start} to ${end}`);
  }
  for (const bad of ["15", "25:00", "01/02/2027"]) assert.throws(() => parseRange(query(bad), NOW), /is not a time/);
  assert.throws(() => parseRange(query("5m", "1h"), NOW), /Since .* is after Until/);
  for (const same of ["08:27", "5m", "2027-01-01 08:00"])
    assert.throws(() => parseRange(query(same, same), NOW), /the range is empty/);
  for (const day of ["2026-02-29", "2026-04-31", "2026-13-01"])
    assert.throws(() => parseRange(query(`${day} 08:00`), NOW), /There is no day/);
  assert.equal(parseRange(query("2024-02-29 00:30+02:00"), NOW)[0], Date.parse("2024-02-28T22:30Z"));
});

test("an address with times of day means the same the next day", () => {
  const pasted = withDates(query("08:27", "08:35:30"), NOW);
  assert.deepEqual([...pasted.values()], ["2027-01-05 08:27", "2027-01-05 08:35:30"]);
  assert.deepEqual(parseRange(pasted, NOW + 86_400_000), parseRange(query("08:27", "08:35:30"), NOW));
  assert.equal(withDates(query("15m"), NOW).get("start"), "15m");
});

test("the ID box finds the trace in whatever is pasted", () => {
  const id = "5f0c1e7a9b3d4c2e8a6f0b1d2c3e4f50";
  const other = "0123456789abcdef".repeat(2);
  for (const text of [
    ` "${id}", `,
    `“${id}”`,
    `trace_id=${id} level=error`,
    `00-${id}-00f067aa0ba902b7-01`,
    `https://s:7431/api/v1/traces/${id}?format=json`,
    `request_id=${other} trace_id=${id}`,
    `{"etag": "${other}", "parent_trace_id": "${other}", "traceId": "${id}"}`,
    `session ${other} traceparent: 00-${id}-00f067aa0ba902b7-01`,
    `GET /traces/add failed, otelTraceID=${id}`,
    `${other} see http://store-1/trace/${id} for more`,
    `${id} retried as ${id}`,
  ])
    assert.equal(pastedLink(text), `/trace/${id}`, text);
  assert.equal(pastedLink(`<https://store-1/trace/${id}?revision=1&span=ab>`), `/trace/${id}?revision=1&span=ab`);
  assert.equal(pastedLink("'abc'"), "/trace/abc");
  assert.throws(() => pastedLink(`${other} ${id}`), /2 IDs/);
  for (const text of ["???", "..", "no such thing"]) assert.throws(() => pastedLink(text), /no trace ID/);
});

test("durations have three figures", () => {
  assert.deepEqual([51_240_000, 0, NaN].map(duration), ["51.2 ms", "0 ms", "?"]);
});
