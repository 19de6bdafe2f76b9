// The demo's bad deploy and slow instance, explained with no guessing.

import assert from "node:assert/strict";
import { test } from "node:test";

import { NO_EXPORT_DELAY, api, named, page, rules, shows, site, startCluster, until } from "./harness.js";

// On a busy machine, the threshold that the fleet learns in its first seconds can be any.
const LATE = "[[rule]]\nname = 'late'\nspans = 'entry'\nmin_duration = '400ms'";
startCluster("--demo", "--incidents", ...rules(LATE), "--coordinators", "1", "--stores", "1", ...NO_EXPORT_DELAY);

/**
 * Opens a cause from the first view once its incident has 30 traces, and compares it with healthy requests. A baseline's
 * traces have causes too, so the filter must tell the incident's from them.
 */
async function compare(service, operation, filter, hasNone = false) {
  const isWanted = (kind) => kind.service === service && kind.operation === operation && kind.count >= 30;
  const { kind } = await until(async () => (await api(`kinds?${filter}`)).kinds?.find(isWanted));
  await page.goto(site);
  await page.click(`a.cause[href*="kind=${kind}"]`);
  if (hasNone) await shows(".apart", "No healthy request of this kind is stored");
  await page.getByText("Compare with healthy requests").click();
  await shows(".apart", "of healthy requests.");
}

test("two clicks name the bad deploy's version and country, and a third narrows the search", async () => {
  await compare("rates", "GET /price", "class=error");
  await shows(".apart tr", /parcel\.country NO100%/);
  await page
    .locator(".apart tr", { hasText: /service\.version 1\.5\.0100%/ })
    .locator("a")
    .click();
  await page.waitForURL(/kind=.*cause=service.version%3D1.5.0/);
  await shows(".counted tr", named("rates-1").host);
  await page.getByLabel("Count by").fill("parcel.to");
  await page.keyboard.press("Enter");
  await shows(".counted tr", /oslo.*100%/);
});

test("two clicks name the slow instance's host, and another cause's baseline is not used for it", async () => {
  await compare("routing", "SELECT lanes", "class=slow&min_duration=400ms", true);
  await shows(".apart tbody tr:first-child", `host.name ${named("routing-1").host}`);
});

test("the rates show failures as a share, and mark the time before the hosts had started", async () => {
  await until(async () => (await api("rates?service=rates")).points?.some((point) => point.failed));
  await page.goto(`${site}/?service=rates`);
  await shows("h2", /All requests of rates[\d,]+ of [\d,]+ failed \([\d.]+%\)/);
  await shows(".note", "Shaded times lack some requests, of host-");
  assert.equal(await page.locator(".charts figure:has(polyline):has(.lacking)").count(), 3);
});

test("a request that succeeded is found by its parcel's number, and a silent host is named", async () => {
  const { trace_id: id } = await (await fetch(`${named("gateway").http}/quote?to=x&id=8812`)).json();
  await page.goto(`${site}/?attribute=parcel.id%3D8812`);
  await page.getByText("Search the hosts").click();
  await page.locator(".keep a", { hasText: id }).click();
  await shows(".findings", "search");

  process.kill(named("host-2").pid, "SIGKILL");
  await page.goto(`${site}/?attribute=parcel.id%3D1`);
  await page.getByText("Search the hosts").click();
  await shows(".keep", /No request matches.*did not answer: .*host-2/);
});
