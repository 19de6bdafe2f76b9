// What the trace view selects and says, where a trace is out of the ordinary.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { test } from "node:test";

import {
  NO_EXPORT_DELAY,
  api,
  named,
  page,
  quote,
  restart,
  sendChain,
  shows,
  site,
  startCluster,
  stored,
  trigger,
  until,
} from "./harness.js";

startCluster("--demo", ...NO_EXPORT_DELAY);

const SELECTED = ".row[aria-selected=true]";
const spanId = (number) => String(number).padStart(16, "0");

test("every trigger is listed", async () => {
  const id = await quote("atlantis");
  await stored(id);
  await trigger(id);
  const hasManual = ({ triggers }) => triggers.some((one) => one.class === "manual") && triggers;
  const triggers = await until(() => api(`traces/${id}/outline?revision=latest`).then(hasManual));
  await page.goto(`${site}/trace/${id}`);
  const card = await page.locator(".findings .panel", { hasText: "Kept because" }).innerText();
  assert.ok(triggers.length > 1);
  for (const one of triggers) assert.match(card, new RegExp(`${one.class}.* on ${one.host}`));
});

test("of two spans with one ID, the one that is meant is selected", async () => {
  const twin = { spanId: spanId(2), parentSpanId: spanId(1) };
  const id = await sendChain([
    { service: "shop", name: "order", kind: 2, error: "no" },
    { service: "shop", name: "healthy twin", otlp: twin },
    { service: "shop", name: "failed twin", error: "no", otlp: twin },
  ]);
  await stored(id);
  await page.goto(`${site}/trace/${id}`);
  await shows(SELECTED, "failed twin");
  for (const name of ["healthy twin", "failed twin"]) {
    await page.locator(".row", { hasText: name }).click();
    await shows(".details h2", name);
    await page.reload();
    await shows(SELECTED, name);
  }
  await page.goto(`${site}/trace/${id}?span=${spanId(9)}`);
  await shows(".warning", `has no span ${spanId(9)}`);
});

test("the critical path starts at the request, though an orphan began earlier", async () => {
  const early = { parentSpanId: spanId(9), startTimeUnixNano: `${Date.now() - 500}000000` };
  const id = await sendChain([
    { service: "shop", name: "order", kind: 2, error: "no" },
    { service: "shop", name: "charge", error: "no" },
    { service: "shop", name: "stray", otlp: early },
  ]);
  await stored(id);
  await page.goto(`${site}/trace/${id}`);
  await shows(".row", "stray");
  await page.getByLabel("Critical path only").check();
  assert.deepEqual(await page.locator(".row:not(.gap) .name").allTextContents(), ["order", "charge"]);
});

test("a crash's cause leads to the gap of the process that died", async () => {
  // Rates is killed while it waits for customs.
  process.kill(named("customs").pid, "SIGSTOP");
  const id = "c0ffee".padEnd(32, "7");
  const headers = { traceparent: `00-${id}-00f067aa0ba902b7-01` };
  const answer = fetch(`${named("gateway").http}/quote?to=paris`, { headers });
  await trigger(id);
  await until(async () => (await stored(id)).gaps.some((gap) => gap.host === "host-4" && gap.reason === "running"));
  process.kill(named("rates").pid, "SIGKILL");
  await answer;
  process.kill(named("customs").pid, "SIGCONT");
  await until(async () => (await stored(id)).cause.error === "the process died");
  await page.goto(`${site}/trace/${id}`);
  await shows(SELECTED, /crashed\s*host-4/);
  await page.locator(".row").first().click();
  await page.locator(".findings .panel", { hasText: "Cause" }).first().getByRole("button").click();
  await shows(SELECTED, /crashed\s*host-4/);
});

test("a dead host that served the request is not said to have had no part in it", async () => {
  const id = "dead".padEnd(32, "7");
  const headers = { traceparent: `00-${id}-00f067aa0ba902b7-01` };
  await fetch(`${named("depots").http}/capacity?to=paris`, { headers });
  await stored(await trigger(id));
  process.kill(named("host-3").pid, "SIGKILL");
  await fetch(`${named("addresses").http}/validate?to=paris`, { headers });
  await trigger(id);
  await until(async () => (await stored(id)).gaps.some((gap) => gap.host === "host-3"));
  await page.goto(`${site}/trace/${id}`);
  // Host-3 is dead and host-1 has had OTLP from a stock SDK, and the trace has spans of each.
  for (const host of ["host-3", "host-1"]) {
    await shows(".row:not(.gap)", host);
    const line = page.locator(".bystanders li", { hasText: host }).first();
    assert.doesNotMatch(await line.textContent(), /nothing (names|shows)/i);
  }
});

test("a gap for a pool that was lost after the request says when", async () => {
  const id = "1057".padEnd(32, "7");
  const headers = { traceparent: `00-${id}-00f067aa0ba902b7-01` };
  await fetch(`${named("addresses").http}/validate?to=paris`, { headers });
  const host = async () => (await api("fleet")).hosts.find(({ name }) => name === "host-2");
  const [{ epoch }, before] = [await host(), Date.now()];
  await restart("host-2", () => rmSync(named("host-2").data_dir, { recursive: true }));
  await until(async () => (await host()).epoch !== epoch);
  await stored(await trigger(id));
  await page.goto(`${site}/trace/${id}`);
  await page.locator(".bystanders summary").click();
  const text = await page.locator(".bystanders li", { hasText: "host-2" }).innerText();
  assert.match(text, /^host-2: .*This host lost its pool, so it cannot say/);
  const lost = Date.parse(/lost its pool by (\S+Z)/.exec(text)?.[1]);
  assert.ok(before <= lost && lost <= Date.now() + 1000, text);
});
