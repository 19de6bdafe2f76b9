// The page in headless Chromium, served by a real `backtrail up --demo`. Build the program first.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const PROGRAM =
  process.env.BACKTRAIL_PROGRAM ?? fileURLToPath(new URL("../../../../target/debug/backtrail", import.meta.url));
const dir = mkdtempSync(`${tmpdir()}/backtrail-page-`);
let up, cluster, site, browser, page, complaints;

const named = (name) => [...cluster.nodes, ...cluster.demo].find((node) => node.name === name);
const quote = async (to) => (await (await fetch(`${named("gateway").http}/quote?to=${to}`)).json()).trace_id;
const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

before(async () => {
  up = spawn(PROGRAM, ["up", "--demo", "--dir", dir], { stdio: ["ignore", "ignore", "inherit"] });
  while (!existsSync(`${dir}/cluster.json`)) {
    assert.equal(up.exitCode, null);
    await sleep(50);
  }
  cluster = JSON.parse(readFileSync(`${dir}/cluster.json`, "utf8"));
  site = named("store-0").http;
  browser = await chromium.launch({ executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim() });
});

after(async () => {
  await browser?.close();
  if (up.kill()) await once(up, "exit");
  rmSync(dir, { recursive: true });
});

beforeEach(async () => {
  page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  page.setDefaultTimeout(60_000);
  complaints = [];
  page.on("pageerror", (error) => complaints.push(error.stack));
  page.on(
    "console",
    (line) => !/Failed to load resource|CORS policy/.test(line.text()) && complaints.push(line.text()),
  );
  page.on("request", (request) => new URL(request.url()).hostname === "127.0.0.1" || complaints.push(request.url()));
});

afterEach(async () => {
  await page.close();
  assert.deepEqual(complaints, []);
});

test("the first view names the failing service, and leads to its span", async () => {
  await page.goto(`${site}/trace/${await quote("atlantis")}`);
  await shows("h1", "complete");
  await page.goto(site);
  await page.locator(".suspect", { hasText: "customs" }).click();
  await shows(".findings", "customs load tariff table on host-5");
  await shows(".details .warning", "no tariff table for atlantis");
  await page.keyboard.press("ArrowLeft");
  await page.locator(".details a", { hasText: "atlantis" }).click();
  await shows("h2", "Newest traces");
  assert.equal(new URL(page.url()).searchParams.get("attribute"), "parcel.to=atlantis");
});

test("filters live in the address, and a bad one is explained", async () => {
  await page.goto(`${site}/?service=customs`);
  await page.selectOption("[name=class]", "error");
  await page.waitForURL(`${site}/?service=customs&class=error`);
  await shows("h2", "Duration over time");
  const { x, y } = await page.locator(".plot").boundingBox();
  await page.mouse.move(x + 100, y + 5);
  await page.mouse.down();
  await page.mouse.move(x + 400, y + 5, { steps: 3 });
  await page.mouse.up();
  await page.waitForURL(/service=customs&class=error&start=.*&end=/);
  await page.goto(`${site}/?start=yesterdayish`);
  await shows(".warning", "is not a time");
});

test("an ID that is not stored says so, and can be triggered", async () => {
  await page.goto(site);
  await page.fill("#open input", `00-${(await quote("x")).toUpperCase()}-00f067aa0ba902b7-01`);
  await page.keyboard.press("Enter");
  await shows("h1", "Not stored");
  await page.getByText("Trigger it now").click();
  await shows(".findings", "manual");
});

test("markup in a span stays text", async () => {
  const markup = '<img src=x id="injected"><script>throw 1</script>';
  const [traceId, now] = ["ab".repeat(16), BigInt(Date.now()) * 1_000_000n];
  const attributes = ["service.name", markup].map((key) => ({ key, value: { stringValue: markup } }));
  const times = { startTimeUnixNano: `${now}`, endTimeUnixNano: `${now + 9000n}` };
  const span = {
    traceId,
    spanId: "cd".repeat(8),
    name: markup,
    kind: 2,
    attributes,
    status: { code: 2, message: markup },
    ...times,
  };
  const body = JSON.stringify({ resourceSpans: [{ resource: { attributes }, scopeSpans: [{ spans: [span] }] }] });
  await fetch(`${named("host-1").otlp_http}/v1/traces`, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body,
  });
  for (const [path, selector] of [
    [`/trace/${traceId}`, ".details dt"],
    ["/", "td"],
    ["/fleet", "td"],
  ]) {
    await page.goto(site + path);
    await shows(selector, markup);
    assert.equal(await page.locator("#injected").count(), 0);
  }
});

test("a page of another origin can neither read nor trigger", async (context) => {
  const stranger = createServer((_, answer) => answer.setHeader("content-type", "text/html").end()).listen(
    0,
    "127.0.0.1",
  );
  context.after(() => stranger.close());
  await once(stranger, "listening");
  await page.goto(`http://127.0.0.1:${stranger.address().port}/`);
  assert.equal(
    await page.evaluate(
      (url) =>
        fetch(url).then(
          () => "read",
          () => "refused",
        ),
      `${site}/api/v1/traces`,
    ),
    "refused",
  );
  const answer = page.waitForResponse(/triggers/);
  const blind = { method: "POST", mode: "no-cors", body: '{"trace_id":"ef"}' };
  await page.evaluate(([url, options]) => fetch(url, options).catch(String), [`${site}/api/v1/triggers`, blind]);
  assert.equal((await answer).status(), 403);
});

test("a million spans can be scrolled, searched and folded with a screenful of rows", async () => {
  const [id, total] = [await quote("atlantis"), 1_000_000];
  const row = (at) => [
    `${at}`,
    at ? `${Math.floor((at - 1) / 1000)}` : "",
    0,
    `step ${at}.`,
    1,
    at,
    at > 1000 ? 1 : total,
    0,
  ];
  await page.route(/\/outline/, async (route) => {
    const query = new URL(route.request().url()).searchParams;
    const real = await route.fetch({ url: `${site}/api/v1/traces/${id}/outline` });
    if (!real.ok()) return route.fulfill({ response: real });
    const offset = Number(query.get("offset"));
    const spans = Array.from({ length: Math.min(Number(query.get("limit")), total - offset) }, (_, at) =>
      row(offset + at),
    );
    await route.fulfill({
      json: { ...(await real.json()), spans, span_count: total, more_spans: offset + spans.length < total },
    });
  });
  await page.goto(`${site}/trace/${id}`);
  await shows("h1", "gateway");
  await page.locator(".loading").waitFor({ state: "detached" });
  await page.locator(".scroller").evaluate((scroller) => scroller.scrollTo(0, scroller.scrollHeight));
  await shows(".row", "step 999999.");
  await page.fill(".toolbar input", "step 654321.");
  await page.keyboard.press("Enter");
  await shows(".row[aria-selected=true]", "step 654321.");
  assert.ok((await page.locator(".row").count()) < 50);
  await page.getByText("Fold or unfold").click();
  await shows(".row .badge", "+");
});

test("a host that is killed is named as a gap, in the tree and in the fleet", async () => {
  process.kill(named("host-4").pid, "SIGKILL");
  await page.goto(`${site}/trace/${await quote("atlantis")}`);
  await shows("h1", "partial");
  await page.locator(".findings button", { hasText: "host-4: unreachable" }).click();
  await shows(".row.gap[aria-selected=true]:not([aria-level='1'])", "host-4");
  await page.goto(`${site}/fleet`);
  await shows("tr:has(.badge[data-kind=silent])", "host-4");
  await shows("#health", "host-4 silent");
});
