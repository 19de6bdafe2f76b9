// Gives a test file a real `backtrail up`, and each of its tests a page in headless Chromium. Build the program first.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, afterEach, before, beforeEach } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

export const PROGRAM =
  process.env.BACKTRAIL_PROGRAM ?? fileURLToPath(new URL("../../../../target/debug/backtrail", import.meta.url));
export const dir = mkdtempSync(`${tmpdir()}/backtrail-page-`);
let up, cluster, complaints;
const restarted = [];
export let browser, site, page;

export const named = (name) => [...cluster.nodes, ...(cluster.demo ?? [])].find((node) => node.name === name);
export const quote = async (to) => (await (await fetch(`${named("gateway").http}/quote?to=${to}`)).json()).trace_id;
export const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

export const api = async (path) => (await fetch(`${site}/api/v1/${path}`)).json();

/** Takes a name from docs/known-issues.md, and fails once what it names holds. */
export const knownIssue = (name, holds) => assert.ok(!holds, `${name} is fixed: make this an ordinary test`);

/** Asks until the answer is truthy, and returns it. */
export async function until(ask) {
  for (const deadline = Date.now() + 60_000; Date.now() < deadline; await sleep(100)) {
    const answer = await ask();
    if (answer) return answer;
  }
  assert.fail(`never true: ${ask}`);
}

/** Waits for a trace to be stored, and returns its outline. */
export const stored = (id) =>
  until(() => api(`traces/${id}/outline?revision=latest`).then((trace) => trace.revision && trace));

export async function trigger(id) {
  const body = JSON.stringify({ trace_id: id });
  assert.equal((await fetch(`${site}/api/v1/triggers`, { method: "POST", body })).status, 202);
  return id;
}

/** Kills a node, calls `meanwhile`, and starts its `command` again. */
export async function restart(name, meanwhile = () => {}) {
  const node = named(name);
  process.kill(node.pid, "SIGKILL");
  await until(() => !existsSync(`/proc/${node.pid}`));
  meanwhile();
  restarted.push(spawn(node.command[0], node.command.slice(1), { stdio: "ignore" }));
  node.pid = restarted.at(-1).pid;
}

/** Changes the real answers to some of the page's requests. */
export const alterAnswers = (url, change) =>
  page.route(url, async (route) => {
    const response = await route.fetch();
    await route.fulfill(response.ok() ? { json: change(await response.json()) } : { response });
  });
export const alterOutline = (change) => alterAnswers(/\/outline/, change);

/** For a cluster whose tests send their OTLP at once, so that no trace waits for an exporter. */
export const NO_EXPORT_DELAY = ["--agent-flags=--otlp-export-delay 200ms", "--coordinator-flags=--export-delay 200ms"];

/** The flags that give every host these rules. */
export function rules(text) {
  writeFileSync(`${dir}/rules.toml`, text);
  return ["--rules", `${dir}/rules.toml`];
}

/** The demo refuses a parcel to `x`, which flags nothing unless a busy machine makes the refusal slow. */
export const X_IS_NEVER_SLOW = "[[ignore]]\nattributes = { 'parcel.to' = 'x' }\ntriggers = ['slow']";

export const startCluster = (...flags) =>
  before(async () => {
    up = spawn(PROGRAM, ["up", ...flags, "--dir", dir], { stdio: ["ignore", "ignore", "inherit"] });
    while (!existsSync(`${dir}/cluster.json`)) {
      assert.equal(up.exitCode, null);
      await sleep(50);
    }
    cluster = JSON.parse(readFileSync(`${dir}/cluster.json`, "utf8"));
    site = named("store-0").http;
    // Playwright turns off the cache from which Back restores a page, and users have it on.
    browser = await chromium.launch({
      ignoreDefaultArgs: ["--disable-back-forward-cache"],
      executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    });
  });

after(async () => {
  await browser?.close();
  for (const node of restarted) if (node.kill("SIGKILL")) await once(node, "exit");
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
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.close();
  assert.deepEqual(complaints, []);
});

/**
 * Sends one request's spans to an agent, each the child of the one before, and returns the trace ID. Each span has
 * `service`, `name`, and optionally `kind`, `error`, `attributes`, `links` and `otlp`, which overrides any of its
 * OTLP fields.
 */
export async function sendChain(spans, unixMs = Date.now(), host = "host-1") {
  const traceId = randomBytes(16).toString("hex");
  const spanId = (depth) => (depth + 1).toString(16).padStart(16, "0");
  const pairs = (object) => Object.entries(object).map(([key, stringValue]) => ({ key, value: { stringValue } }));
  const resourceSpans = spans.map(({ service, name, kind = 1, error, attributes = {}, links, otlp }, depth) => {
    const span = {
      traceId,
      spanId: spanId(depth),
      parentSpanId: depth ? spanId(depth - 1) : "",
      name,
      kind,
      attributes: pairs(attributes),
      links,
      status: error && { code: 2, message: error },
      startTimeUnixNano: `${unixMs - 100 + depth}000000`,
      endTimeUnixNano: `${unixMs - depth}000000`,
      ...otlp,
    };
    return { resource: { attributes: pairs({ "service.name": service }) }, scopeSpans: [{ spans: [span] }] };
  });
  const request = {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ resourceSpans }),
  };
  assert.equal((await fetch(`${named(host).otlp_http}/v1/traces`, request)).status, 200);
  return traceId;
}
