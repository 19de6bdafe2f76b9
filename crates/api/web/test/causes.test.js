// The first screen and the terminal, over failures whose numbers are known.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { PROGRAM, dir, page, sendChain, shows, site, startCluster } from "./harness.js";

startCluster("--hosts", "2");

/** Every request fails at the gateway in the same words, whatever failed behind it. */
const fail = (service, name, error) =>
  sendChain([
    { service: "gateway", name: "GET /quote", kind: 2, error: "upstream failed" },
    { service: "gateway", name: "GET", kind: 3, error: "upstream failed" },
    { service, name: "GET /work", kind: 2, error: "internal error" },
    { service, name, error },
  ]);

test("two outages and a trickle are each named, with their true counts and times", async () => {
  const causes = [
    { words: ["rates", "load table", "no table"], count: 0 },
    { words: ["customs", "SELECT tariffs", "deadlock detected"], count: 0 },
    { words: ["depots", "reserve slot", "depot is full"], count: 0 },
  ];
  const [first, trickle, second] = [causes[0], causes[2], causes[1]];
  for (const [outage, length] of [
    [first, 300],
    [second, 15],
  ]) {
    for (let request = 0; request < length; request++) {
      for (const cause of request % 50 ? [outage] : [outage, trickle]) {
        cause.from ??= Date.now();
        await fail(...cause.words);
        [cause.to, cause.count] = [Date.now(), cause.count + 1];
      }
    }
  }
  await page.goto(site);
  await shows("h2", "322 traces");
  const search = ["search", "--kinds", "--dir", dir];
  const { kinds } = JSON.parse(execFileSync(PROGRAM, [...search, "--json"], { encoding: "utf8" }));
  const lines = execFileSync(PROGRAM, search, { encoding: "utf8" }).split("\n");
  const rows = page.locator("tr:has(.example)");
  assert.equal(await rows.count(), 3);
  for (const [place, { words, count, from, to }] of causes.entries()) {
    const { first, last } = kinds[place];
    assert.ok(from - 100 <= Date.parse(first) && Date.parse(last) <= to, `${words}: ${first} to ${last}`);
    const times = [first, last].map((time) => time.slice(11, 19)).join(".*");
    const cells = await rows.nth(place).locator("td").allTextContents();
    assert.deepEqual(cells.slice(0, 3), [`${count}`, "error", words.join(" ")]);
    assert.match(cells.slice(4).join(" "), new RegExp(times));
    const line = lines.find((line) => words.every((word) => line.includes(word)));
    for (const part of [`\\b${count}\\b`, times]) assert.match(line, new RegExp(part));
    const bars = await rows.nth(place).locator("rect title").allTextContents();
    assert.equal(
      bars.reduce((sum, bar) => sum + parseInt(bar), 0),
      count,
    );
  }

  await page.goto(`${site}/?service=customs`);
  await shows("h2", "15 traces");
  await page.locator(".example").click();
  await shows(".findings", /Cause.*customs SELECT tariffs.*deadlock detected/);
  await shows(".row[aria-selected=true]", "SELECT tariffs");
});
