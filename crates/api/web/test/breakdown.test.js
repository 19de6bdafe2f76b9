// The panels beside a search say what their figures rest on, and open what they count.

import assert from "node:assert/strict";
import { test } from "node:test";

import { NO_EXPORT_DELAY, alterAnswers, page, sendChain, shows, site, startCluster, stored } from "./harness.js";

startCluster("--hosts", "2", "--coordinators", "1", "--stores", "1", ...NO_EXPORT_DELAY);

/** Stores a request that passes through these services, and fails in the last. */
const fail = async (...services) =>
  stored(await sendChain(services.map((service) => ({ service, name: "work", kind: 2, error: "broken" }))));

async function countBy(key) {
  await page.getByLabel("Count by").fill(key);
  await page.keyboard.press("Enter");
}

test("a row of a count opens the traces that it counts", async () => {
  await Promise.all([fail("front"), fail("front", "back"), fail("front", "back")]);
  await page.goto(`${site}/?service=front`);
  await countBy("service");
  await page.locator(".counted tr", { hasText: "front133%" }).locator("a").click();
  await shows("h2", /What is going wrong1 trace since/);
  assert.equal(await page.locator(".newest tbody tr").count(), 1);
});

test("Back remembers the key of a count", async () => {
  await fail("keyed");
  await page.goto(`${site}/?service=keyed`);
  await countBy("operation");
  await shows(".counted tr", "work");
  // A browser loads a page with this listener anew.
  await page.evaluate(() => globalThis.addEventListener("unload", () => {}));
  await page.goto(`${site}/fleet`);
  await page.goBack({ waitUntil: "commit" });
  await shows(".counted tr", "work");
  await page.reload();
  await shows(".counted tr", "work");
});

test("the breakdown follows a new trace as soon as the list does", async () => {
  await fail("rare");
  // Time alone must not refresh it.
  await page.addInitScript(() => (performance.now = () => 0));
  await page.goto(`${site}/?service=rare`);
  await shows(".counted", "1 trace.");
  await fail("rare");
  await shows(".counted", "2 traces.");
});

test("shares of only some traces say so, and a baseline is not what is going wrong", async () => {
  const send = (name, error) => sendChain([{ service: "mixed", name, kind: 2, error }]);
  await send("work");
  await Promise.all([fail("mixed"), send("reload", "broken").then(stored), send("reload", "broken").then(stored)]);
  await page.goto(`${site}/?service=mixed&class=error`);
  await page.getByText("Compare with healthy requests").click();
  await shows(".apart", "Only 1 of 3 traces are compared");
  await page.goto(`${site}/?service=mixed`);
  await shows(".note", "This leaves out 1 healthy request");
  await shows("h2", /What is going wrong3 traces since/);
  assert.equal(await page.locator("tr:has(.example)").count(), 2);
});

test("a search of the hosts keeps to the range of time, and ignores no filter", async () => {
  const id = await sendChain([{ service: "calm", name: "work", kind: 2 }]);
  await alterAnswers(/v1\/fleet/, ({ hosts }) => ({
    hosts: hosts.map((host) => ({ ...host, state: "up", evicting: true, history_ms: 12_000 })),
  }));
  await page.goto(`${site}/?service=calm&start=2h&end=1h`);
  await page.getByText("Search the hosts").click();
  await shows(".keep", /No request matches.*history reaches back only 12.* on host-/);

  await page.goto(`${site}/?service=calm&start=1h&class=error`);
  await shows(".keep", "search without class");
  assert.equal(await page.locator(".keep button").count(), 0);
  await page.click(".keep a");
  await page.getByText("Search the hosts").click();
  await shows(".keep a", id);

  await page.goto(`${site}/?start=1h`);
  await page.locator("tr:has(.example)").first().waitFor();
  assert.equal(await page.getByText("Search the hosts").count(), 0);
});

test("changes in latency are those since the range's start, however long ago that is", async () => {
  const changed = (operation, hours) => ({
    ...{ service: "rates", operation, named: true, slow_ns: 2e6, samples: 500, slowdown: null },
    changes: [{ time: new Date(Date.now() - hours * 3_600_000), from_ns: 1e6, to_ns: 2e6 }],
  });
  const all = [changed("lately", 1), changed("today", 5), changed("long ago", 50)];
  await page.route(/v1\/thresholds/, (route) =>
    route.fulfill({ json: { thresholds: route.request().url().includes("news") ? all.slice(0, 2) : all } }),
  );
  for (const [start, rows] of Object.entries({ "2h": 1, "6h": 2, "7d": 3 })) {
    await page.goto(`${site}/?start=${start}`);
    await shows("h2", "Changes in latency");
    assert.equal(await page.locator("tr", { hasText: "The usual rose" }).count(), rows, start);
  }
});

test("the fleet says how long a host may be gone before it counts as silent", async () => {
  await page.goto(`${site}/fleet`);
  await shows(".findings", "none silent for over 15 s");
});
