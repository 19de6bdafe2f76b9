// The page over the demo's traffic.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";

import {
  X_IS_NEVER_SLOW,
  alterAnswers,
  alterOutline,
  named,
  page,
  quote,
  rules,
  sendChain,
  shows,
  site,
  startCluster,
  stored,
} from "./harness.js";

startCluster("--demo", "--coordinators", "2", ...rules(X_IS_NEVER_SLOW));

test("the first view names the failing service, and leads to its span", async () => {
  await page.goto(`${site}/trace/${await quote("atlantis")}`);
  await shows("h1", "complete");
  await page.goto(site);
  await page.locator("tr:has(.example)", { hasText: "customs load tariff table" }).first().locator(".example").click();
  await shows(".findings", "customs load tariff table on host-5");
  await shows(".details .warning", "no tariff table for atlantis");
  await page.keyboard.press("ArrowLeft");
  // The failed span stays on show until its parent has loaded, and its own message names the place too.
  await page.locator(".details").getByRole("link", { name: "atlantis", exact: true }).click();
  await shows("h2", "Newest traces");
  assert.equal(new URL(page.url()).searchParams.get("attribute"), "parcel.to=atlantis");
});

test("filters live in the address, and a bad one is explained", async () => {
  await page.goto(`${site}/?service=customs`);
  await page.selectOption("[name=class]", "error");
  await page.waitForURL(`${site}/?service=customs&class=error`);
  await shows("h2", "Duration over time");
  const plot = page.getByRole("group", { name: "Duration of flagged requests" });
  await plot.hover({ position: { x: 100, y: 5 } });
  const { x, y } = await plot.boundingBox();
  await page.mouse.down();
  await page.mouse.move(x + 400, y + 5, { steps: 3 });
  await page.mouse.up();
  await page.waitForURL(/service=customs&class=error&start=.*&end=/);
  await page.goto(`${site}/?start=yesterdayish`);
  await shows(".warning", "is not a time");
  await page.goto(`${site}/?min_duration=long`);
  await shows(".warning", "min_duration");
  assert.equal(await page.getByText("Searching…").count(), 0);
  await page.goto(`${site}/?start=02:40`);
  await page.waitForURL(/start=\d{4}-\d\d-\d\d\+02%3A40$/);
});

test("an ID that is not stored says so, and can be triggered", async () => {
  await page.goto(site);
  await page.fill("#open input", `"00-${(await quote("x")).toUpperCase()}-00f067aa0ba902b7-01"`);
  await page.keyboard.press("Enter");
  await shows("h1", "Not stored");
  await page.getByText("Trigger it now").click();
  await shows(".findings", "manual");
});

test("after Back the form shows the filters of the results", async () => {
  await page.goto(`${site}/?service=customs`);
  await page.fill("[name=attribute]", "parcel.to=atlantis");
  await page.keyboard.press("Enter");
  await page.waitForURL(/attribute=/);
  await page.evaluate(() => history.back());
  await page.waitForFunction(() => location.search === "?service=customs" && document.querySelector("td"));
  assert.equal(await page.inputValue("[name=attribute]"), "");
  await page.selectOption("[name=class]", "error");
  await page.waitForURL(`${site}/?service=customs&class=error`);
});

test("services and their operations are suggested", async () => {
  await page.goto(site);
  await page.fill("[name=service]", "customs");
  await page.locator("#service-suggestions [value=depots]").waitFor({ state: "attached" });
  await page.focus("[name=operation]");
  await page.locator("#operation-suggestions [value='load tariff table']").waitFor({ state: "attached" });
});

test("a trace page outlasts failed requests", async () => {
  const [id, failed] = [await quote("atlantis"), new Set()];
  await page.route(/\/api\/v1\/traces\//, (route) => {
    const url = route.request().url();
    return failed.has(url) ? route.continue() : (failed.add(url), route.abort());
  });
  await page.goto(`${site}/trace/${id}`);
  await shows(".absent", "Trying again");
  await shows(".details dt", "span ID");
  await page.goto(`${site}/trace/nonsense`);
  await shows("main > .warning", "trace ID");
});

test("selected text pauses only the results that hold it, and says so", async () => {
  await page.goto(site);
  await page.locator("td b").first().selectText();
  await shows(".paused", "Paused while text is selected");
  await page.waitForRequest(/\/api\/v1\/cluster/);
  await page.locator(".brand").selectText();
  await page.waitForRequest(/\/api\/v1\/kinds/);
  await page.locator(".paused").waitFor({ state: "hidden" });
});

test("long names and deep spans leave the verdict and each name in view", async () => {
  const steps = Array.from({ length: 40 }, (_, depth) => ({
    service: "warehouse-allocation",
    name: `step ${depth}`,
    error: "no",
  }));
  const id = await sendChain([{ ...steps[0], name: "GET /very/long ".repeat(40), kind: 2 }, ...steps.slice(1)]);
  /** How many pixels of an element's width can really be seen. */
  const seen = (selector) =>
    page
      .locator(selector)
      .evaluate(
        (element) =>
          new Promise((resolve) =>
            new IntersectionObserver(([entry]) => resolve(entry.intersectionRect.width)).observe(element),
          ),
      );
  await stored(id);
  for (const width of [1024, 375]) {
    await page.setViewportSize({ width, height: 900 });
    await page.goto(`${site}/trace/${id}?span=${"28".padStart(16, "0")}`);
    await shows(".details h2", "step 39");
    assert.ok((await seen("h1 .badge")) > 40, `the verdict at ${width}`);
    await page.locator(".waterfall").evaluate((waterfall) => waterfall.scrollIntoView());
    assert.ok((await seen("[aria-selected=true] .name")) > 50, `the name at ${width}`);
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  }
});

test("a trace says why it is in doubt, until when it holds, and what counted as slow", async () => {
  const id = await quote("atlantis");
  const gaps = [{ host: "host-7", reason: "unverified", cause: "no_counts", detail: "", parent_span_id: null }];
  const times = { as_of: "2020-01-01T08:00:01Z", watched_until: "2020-01-01T08:05:01Z" };
  await alterOutline((trace) => {
    const triggers = [{ ...trace.triggers[0], class: "slow", threshold_ns: 48e6 }];
    return { ...trace, ...times, gaps, triggers, verdict: "unverified", doubt: "near", may_lack: [] };
  });
  await stored(id);
  await page.goto(`${site}/trace/${id}`);
  await shows("h1", "may lack spans");
  await shows(".facts", /as of 2020-01-01 08:00:01.*until 2020-01-01 08:05:01/);
  await shows(".findings", "took over 48 ms");
  await page.getByRole("button", { name: "host-7: unverified (no counts)" }).click();
  await shows(".details", "stock OpenTelemetry SDK");

  await alterOutline((trace) => ({ ...trace, gaps, verdict: "unverified", spans: [], span_count: 0 }));
  await page.reload();
  await shows("h1", "no spans");
  assert.equal(await page.getByText(/may lack spans|accounted for/).count(), 0);
});

test("a failed consumer and its producer open from each other's pages, as do traces that a trigger names", async () => {
  const producer = await sendChain([{ service: "shop", name: "order", kind: 4 }]);
  const links = [{ traceId: producer, spanId: "0000000000000001" }];
  const consumer = await sendChain([{ service: "mailer", name: "send", kind: 5, error: "bounced", links }]);
  await page.goto(`${site}/trace/${consumer}`);
  await page.getByRole("link", { name: producer }).click();
  await shows("h1", "shop order");
  await page.locator(".findings .panel", { hasText: "related to" }).getByRole("link").click();
  await shows("h1", "mailer send");

  const [named, flagged] = await Promise.all(["named", "flagged"].map((name) => sendChain([{ service: "job", name }])));
  const body = JSON.stringify({ trace_id: flagged, related: [named] });
  assert.equal((await fetch(`${site}/api/v1/triggers`, { method: "POST", body })).status, 202);
  await page.goto(`${site}/trace/${flagged}`);
  await page.locator(".findings .panel", { hasText: "Related requests" }).getByRole("link").click();
  await shows("h1", "job named");
});

test("links on an old trace search around its time", async () => {
  const id = await quote("atlantis");
  await stored(id);
  await page.goto(`${site}/trace/${id}`);
  await shows(".details dt", "span ID");
  const links = await page.locator("main a[href^='/?']").evaluateAll((all) => all.slice(0, 3).map((link) => link.href));
  assert.equal(links.length, 3);
  const later = Date.now() + 2 * 86_400_000;
  await page.clock.setFixedTime(later);
  await alterAnswers(/\/cluster/, (cluster) => ({ ...cluster, now: new Date(later).toJSON() }));
  for (const link of links) {
    await page.goto(link);
    await shows(".newest .quiet", id);
  }
});

test("markup in a span stays text", async () => {
  const markup = '<img src=x id="injected"><script>throw 1</script>';
  const traceId = await sendChain([
    { service: markup, name: markup, kind: 2, error: markup, attributes: { [markup]: markup } },
  ]);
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
  await shows(".findings", /Cause\s*customs load tariff table/);
  await page.locator(".findings button", { hasText: "host-4: unreachable" }).click();
  await shows(".row.gap[aria-selected=true]:not([aria-level='1'])", "host-4");
  await page.goto(`${site}/fleet`);
  await shows("tr:has(.badge[data-kind=silent])", "host-4");
  await shows("#health", "host-4 silent");
});

test("the time in which a lost host's triggers are unknown is shown", async () => {
  const stretches = [{ from: "2020-02-03T04:05:06.000000Z", to: "2020-02-03T04:07:08.000000Z" }];
  await page.route(/\/ledger\?/, async (route) => {
    const ledger = await (await route.fetch()).json();
    await route.fulfill({ json: { ...ledger, unknown: [{ host: "host-9", lost_pools: 1, stretches }] } });
  });
  await page.goto(`${site}/fleet`);
  await shows("tr", /host-9\s*2020-02-03 04:05:06\s*2020-02-03 04:07:08/);
});

test("a slowdown, and a rise that has become the usual, are told beside the chart and in the fleet", async () => {
  const time = new Date(Date.now() - 5000).toJSON();
  const threshold = { service: "rates", operation: "<b>quote", named: true, slow_ns: 874e6, samples: 1 };
  const news = { slowdown: { since: time, recent_ns: 2e9 }, changes: [{ time, from_ns: 34e6, to_ns: 874e6 }] };
  const path = /\/api\/v1\/thresholds/;
  await page.route(path, (route) => route.fulfill({ json: { thresholds: [{ ...threshold, ...news }] } }));
  for (const view of ["/", "/?service=rates&operation=<b>quote", "/fleet"]) {
    await page.goto(site + view);
    await shows("tr", /rates <b>quote.*Slower than usual since .*2 s.*rose from 34 ms to 874 ms.*no recovery/);
  }
  await page.unroute(path);
});

test("dead nodes are named, and with no quorum the revision that can be read is offered", async () => {
  const id = await quote("atlantis");
  await stored(id);
  await page.goto(`${site}/trace/${id}`);
  await shows("h1", "gateway");
  process.kill(named("coordinator-1").pid, "SIGKILL");
  await page.goto(`${site}/fleet`);
  await shows("tr:has(.badge[data-kind=error])", /coordinator-1.*down/);
  await shows("#health", "coordinator-1 down");

  for (const name of ["store-1", "store-2"]) process.kill(named(name).pid, "SIGKILL");
  await shows("#health", /store-\d, store-\d down/);
  await shows("#health", "no quorum");
  await page.goto(`${site}/trace/${id}`);
  await page.getByRole("link", { name: /Open revision \d/ }).click();
  await shows("h1", "gateway");
  await shows(".row", "gateway");
});
