// The panels beside a search say what their figures rest on, and open what they count.

import assert from "node:assert/strict";
import { test } from "node:test";

import { NO_EXPORT_DELAY, alterAnswers, page, sendChain, shows, site, startCluster, stored, until } from "./harness.js";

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

test("changes in latency are those since the range's start, and a rise that holds at that start", async () => {
  const changed = (operation, hours) => ({
    ...{ service: "rates", operation, named: true, slow_ns: 2e6, samples: 500, slowdown: null },
    changes: [{ time: new Date(Date.now() - hours * 3_600_000), from_ns: 1e6, to_ns: 2e6 }],
  });
  const all = [changed("lately", 1), changed("today", 5), changed("long ago", 50)];
  await page.route(/v1\/thresholds/, (route) =>
    route.fulfill({ json: { thresholds: route.request().url().includes("news") ? all.slice(0, 2) : all } }),
  );
  for (const [start, rows] of Object.entries({ "30m": 2, "2h": 2, "6h": 2, "7d": 3 })) {
    await page.goto(`${site}/?start=${start}`);
    await shows("h2", "Changes in latency");
    assert.equal(await page.locator("tr", { hasText: "The usual rose" }).count(), rows, start);
  }
});

test("the fleet says how long a host may be gone before it counts as silent", async () => {
  await page.goto(`${site}/fleet`);
  await shows(".findings", "none silent for over 15 s");
});

test("a sample's count is scaled to all the traces, and marked", async () => {
  await fail("sampled");
  const values = [{ value: "host-1", traces: 1991, resource_of: null }];
  await alterAnswers(/breakdown.*by=/, (found) => ({ ...found, values, examined: 2000, total: 4300 }));
  await page.goto(`${site}/?service=sampled`);
  await shows(".counted tr", "about 4,281");
});

test("a request that the hosts have kept is listed though the range has ended", async () => {
  const id = await sendChain([{ service: "bygone", name: "work", kind: 2 }]);
  const end = Date.now() + 1500;
  await until(() => Date.now() > end + 500);
  await page.goto(`${site}/?service=bygone&start=1h&end=${new Date(end).toJSON()}`);
  assert.equal(await page.getByLabel("Live").isChecked(), false);
  await page.getByText("Search the hosts").click();
  await shows(".newest tr", id);
});

test("the form shows its whole values in a window of 1280 px", async () => {
  await page.setViewportSize({ width: 1280, height: 720 });
  const range = { start: "2027-01-05T02:40:00.000Z", end: "2027-01-05T02:55:00.000Z" };
  const names = { service: "checkout-gateway", operation: "GET /quote/{parcel}", attribute: "service.version=1.5.0" };
  await page.goto(`${site}/?${new URLSearchParams({ ...range, ...names })}`);
  await shows(".filters", "Service");
  const isCut = (inputs) => inputs.filter((it) => it.scrollWidth > it.clientWidth).map((it) => it.name);
  assert.deepEqual(await page.locator(".filters input").evaluateAll(isCut), []);
});

test("a range that reaches past the retention says so", async () => {
  await page.goto(`${site}/?service=nothing&start=30d`);
  await shows(".note", "The retention keeps no traces from before");
});

test("a search for errors leads to the undecided traces beside them", async () => {
  const stamp = `1 2a cancelled 0\nbegin entry ${Date.now() - 100}000000 0  watch\nend 2\n.`;
  const attributes = { "backtrail.visit": stamp, "backtrail.ended_by": "unknown" };
  const id = await sendChain([{ service: "streams", name: "watch", kind: 2, attributes }]);
  assert.equal((await stored(id)).class, "undecided");
  await page.goto(`${site}/?service=streams&class=error`);
  await page.locator(".warning a", { hasText: "1 undecided trace" }).click();
  await page.locator(".newest tr", { hasText: "undecided" }).getByText(id).click();
  await shows(".findings", "the records cannot tell");
  await shows(".trigger .badge", "undecided");
});

test("a comparison under a filter on a service takes healthy requests of the cause's own place", async () => {
  const through = (error) =>
    sendChain(["door", "middle", "deep"].map((service) => ({ service, name: "work", kind: 2, error })));
  await through();
  await stored(await through("broken"));
  await page.goto(`${site}/?service=middle&class=error`);
  await page.getByText("Compare with healthy requests").click();
  await shows(".apart", "against 1 span of healthy requests");
});

test("on a laptop's screen, selected values, a cause's words and a refusal's reason are whole", async () => {
  const long = "many words that do not fit on one line ".repeat(4);
  const isWhole = (selector) =>
    page
      .locator(selector)
      .first()
      .evaluate((element) => {
        const range = element.ownerDocument.createRange();
        range.selectNodeContents(element);
        return range.getBoundingClientRect().right <= element.closest("td").getBoundingClientRect().right;
      });
  await stored(await sendChain([{ service: "wordy", name: "work", kind: 2, error: "broken", attributes: { long } }]));
  await page.setViewportSize({ width: 1280, height: 720 });
  await alterAnswers(/v1\/kinds/, (found) => ({
    ...found,
    kinds: found.kinds.map((kind) => ({ ...kind, error: long })),
  }));
  await page.goto(`${site}/?service=wordy&q={} | select(span.long)`);
  assert.ok(await isWhole(".matched small"));
  assert.ok(await isWhole("tr:has(.example) .cause small"));
  const refusals = [{ class: "error", reason: "unreachable", host: "host-0", count: 1 }];
  await alterAnswers(/v1\/ledger\?/, (ledger) => ({ ...ledger, refusals }));
  await page.goto(`${site}/fleet`);
  assert.ok(await isWhole("td small:has-text('stayed silent')"));
});
