// The search view's counts, times and input, over traces whose numbers are known.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";

import {
  NO_EXPORT_DELAY,
  alterAnswers,
  api,
  page,
  sendChain,
  shows,
  site,
  startCluster,
  stored,
  trigger,
  until,
} from "./harness.js";

startCluster("--hosts", "2", ...NO_EXPORT_DELAY);

const timeOfDay = (time) => new Date(time).toJSON().slice(11, 19);
const fail = (service, name, more = {}) => sendChain([{ service, name, kind: 2, error: "broken", ...more }]);
const counted = (service, total) => until(async () => (await api(`kinds?service=${service}`)).total === total);
/** Letters, since a number in a name may be taken for a variable part of one cause. */
const word = (number) => String(number).replace(/\d/g, (digit) => "ghijklmnop"[digit]);

test("a rare failure is listed among many causes, and the counts add up", async () => {
  await fail("many", "rare");
  for (let cause = 0; cause < 120; cause++)
    await trigger(await sendChain([{ service: "many", name: word(cause % 60) }]));
  await counted("many", 121);
  await page.goto(`${site}/?service=many`);
  await shows("h2", "121 traces");
  await shows("summary", "49 more causes, of 98 traces");
  assert.match(await page.locator("tr:has(.example)").first().textContent(), /^1errormany rare broken/);

  // As when there are more causes than the API can list.
  await page.route(/\/kinds/, (route) =>
    route.continue({ url: route.request().url().replace("limit=1000", "limit=5") }),
  );
  await page.reload();
  await shows(".warning", "the rows leave out 110 traces");
  assert.match(await page.locator("tr:has(.example)").first().textContent(), /^1errormany rare broken/);
});

test("the count says since when it counts", async () => {
  await stored(await fail("since", "GET /"));
  const start = new Date(Math.floor(Date.now() / 600_000) * 600_000 - 5 * 3_600_000 + 77_000).toJSON();
  await page.goto(`${site}/?service=since&start=${start}`);
  await shows("h2", "1 trace since");
  assert.match(await page.locator("h2 small").first().textContent(), new RegExp(`${timeOfDay(start)},`));

  const reached = "2020-01-01T08:00:01Z";
  await alterAnswers(/\/kinds/, (kinds) => ({ ...kinds, truncated: true, searched_back_to: reached }));
  await page.reload();
  await shows("h2", "1 trace since 2020-01-01 08:00:01");
});

test("an old request that is triggered by hand is listed with its own time", async () => {
  const id = await trigger(await sendChain([{ service: "old", name: "GET /" }], Date.now() - 600_000));
  const { start } = await stored(id);
  await page.goto(`${site}/?service=old`);
  assert.match(await page.locator(".newest td").first().textContent(), new RegExp(`^([\\d-]+ )?${timeOfDay(start)}`));
});

test("a double click on Older adds one page", async () => {
  for (let request = 0; request < 60; request++) await fail("paged", "GET /");
  await counted("paged", 60);
  // The first answer has 50 traces, and the second is held until both clicks are made.
  let release;
  const clicks = new Promise((resolve) => (release = resolve));
  await page.route(/\/traces\?.*limit=400/, async (route) => {
    if (route.request().url().includes("&page=")) await clicks;
    await route.continue({ url: route.request().url().replace("limit=400", "limit=50") });
  });
  await page.goto(`${site}/?service=paged`);
  let asked = 0;
  page.on("request", (request) => (asked += request.url().includes("&page=")));
  await page.getByRole("button", { name: "Older" }).dblclick();
  release();
  await page.locator(".newest code").nth(59).waitFor();
  const ids = await page.locator(".newest code").allTextContents();
  assert.deepEqual([asked, ids.length, new Set(ids).size], [1, 60, 60]);
});

test("an empty range and a day that does not exist are explained", async () => {
  await page.goto(`${site}/?start=08:27&end=08:27`);
  await shows(".warning", "the range is empty");
  await page.goto(`${site}/?start=2026-02-30+08:00`);
  await shows(".warning", "There is no day 2026-02-30");
});

test("ages count from the store's clock, whatever the browser's says", async () => {
  const id = await fail("clock", "GET /");
  await stored(id);
  await page.clock.setSystemTime(Date.now() + 7 * 3_600_000);
  for (const range of ["&start=15m", ""]) {
    await page.goto(`${site}/?service=clock${range}`);
    await shows(".newest code", id);
  }
});

test("every attribute that is a link finds its trace", async () => {
  const values = {
    text: { stringValue: "a=b" },
    bytes: { bytesValue: Buffer.from("käse").toString("base64") },
    large: { doubleValue: 1e20 },
    flag: { boolValue: false },
    binary: { bytesValue: "/wD+" },
    "a=b": { stringValue: "c" },
  };
  const attributes = Object.entries(values).map(([key, value]) => ({ key, value }));
  const id = await fail("attributes", "GET /", { otlp: { attributes } });
  await stored(id);
  await page.goto(`${site}/trace/${id}`);
  await shows(".details dt", "binary");
  const list = page.locator(".details dl", { hasText: "binary" });
  const links = await list.locator("a").evaluateAll((all) => all.map((link) => link.href));
  const unsearchable = await list.getByTitle("A search cannot ask for this").allTextContents();
  for (const link of links) {
    await page.goto(link);
    await shows(".newest code", id);
  }
  assert.deepEqual([links.length, unsearchable], [5, ["/wD+"]]);
  await page.goto(`${site}/?service=attributes`);
  await page.getByLabel("Count by").fill("a=b");
  await page.keyboard.press("Enter");
  await page.locator(".counted a", { hasText: /^c$/ }).click();
  await page.waitForURL(/cause=/);
  await shows(".newest code", id);
});

test("a filter that is given twice is explained, and can be removed", async () => {
  for (const [query, message, left] of [
    ["service=a&service=a", "give service only once", "service=a"],
    ["start=5m&start=1h", "Give start only once", "start=5m"],
    ["host=a&elements=b", "is not a parameter", "host=a"],
  ]) {
    await page.goto(`${site}/?${query}`);
    await shows(".warning", message);
    await page.getByTitle("Remove this filter").click();
    await page.waitForURL(`${site}/?${left}`);
  }
});

test("the ID box explains text with no one ID, and takes a log line's trace ID", async () => {
  const [id, other] = [await fail("pasted", "GET /"), randomBytes(16).toString("hex")];
  await page.goto(site);
  const box = page.locator("#open input");
  for (const [text, message] of [
    ["???", /no trace ID/],
    [`${other} ${id}`, /2 IDs/],
  ]) {
    await box.fill(text);
    await box.press("Enter");
    assert.match(await box.evaluate((input) => input.validationMessage), message);
  }
  await box.fill(`level=error request_id=${other} trace_id=${id}`);
  await box.press("Enter");
  await shows("h1", "pasted");
});

test("an attribute can be compared, and a filter that makes no sense gets a message", async () => {
  const [light, heavy] = await Promise.all(["2", "30"].map((kg) => fail("scales", "weigh", { attributes: { kg } })));
  await counted("scales", 2);
  const search = async (filter) => {
    await page.goto(`${site}/?service=scales&rule=failed`);
    await page.fill("[name=attribute]", filter);
    await page.keyboard.press("Enter");
    await page.waitForURL(/attribute=/);
  };
  for (const [filter, id] of Object.entries({ "kg != 2": heavy, "kg<10": light, "kg = 30": heavy })) {
    await search(filter);
    await shows(".newest code", id);
    assert.equal(await page.locator(".newest code").count(), 1);
  }
  await search("kg>heavy");
  await shows("main", "need a number");
  await search("kg=3*");
  await shows("main", "key^=prefix");
});
