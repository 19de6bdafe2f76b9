// Questions about single spans, each asked on the page and with the command.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { test } from "node:test";

import { NO_EXPORT_DELAY, PROGRAM, dir, page, sendChain, shows, site, startCluster, stored } from "./harness.js";

startCluster("--hosts", "2", ...NO_EXPORT_DELAY);

const command = (...words) => execFileSync(PROGRAM, ["search", ...words, "--dir", dir], { encoding: "utf8" });
const listed = () => page.locator(".newest tbody code").allTextContents();

/** A failed request in which `caller` calls `callee`, which takes so long and runs one statement. */
async function call(caller, callee, ms, rows = 1, statement = "SELECT 1") {
  const end = Date.now();
  const lasting = (took) => ({ startTimeUnixNano: `${end - took}000000`, endTimeUnixNano: `${end}000000` });
  const attributes = [
    { key: "db.response.returned_rows", value: { intValue: rows } },
    { key: "db.query.text", value: { stringValue: statement } },
  ];
  const id = await sendChain([
    { service: caller, name: "GET /", kind: 2, error: "broken", otlp: lasting(ms + 2) },
    { service: caller, name: "GET", kind: 3, otlp: lasting(ms + 1) },
    { service: callee, name: "lookup", kind: 2, otlp: lasting(ms) },
    { service: callee, name: "SELECT", kind: 3, otlp: { ...lasting(1), attributes } },
  ]);
  await stored(id);
  return id;
}

async function ask(query) {
  await page.goto(site);
  await page.getByLabel("TraceQL").fill(query);
  await page.keyboard.press("Enter");
  await page.waitForURL(/q=/);
}

test("which calls from one service to another took over a second, and which took longest", async () => {
  const [longest, long] = [await call("quote", "rates", 9000), await call("quote", "rates", 1500)];
  await Promise.all([call("quote", "rates", 900), call("batch", "rates", 3000), call("quote", "tax", 3000)]);
  const query = '{ resource.service.name = "quote" } > { resource.service.name = "rates" && duration > 1s }';
  await ask(query);
  await shows("h2", "Newest traces");
  await shows("h2", "2 traces");
  assert.deepEqual(await listed(), [long, longest]);
  await page.getByRole("link", { name: "longest first" }).click();
  await shows("h2", "Longest traces");
  assert.deepEqual(await listed(), [longest, long]);
  assert.deepEqual(await page.locator(".matched a").allTextContents(), ["9 s rates lookup", "1.5 s rates lookup"]);
  await page.locator(".matched a").first().click();
  await page.waitForURL(new RegExp(`/trace/${longest}\\?.*span=0000000000000003`));
  await shows(".details", "lookup");

  const lines = command(query, "--sort", "duration").split("\n").slice(1, -1);
  assert.deepEqual(
    lines.map((line) => line.replace(/^(\w{32}) .* unverified.*/, "$1").trim()),
    [longest, "9.00 s  rates lookup on host-1", long, "1.50 s  rates lookup on host-1"],
  );
});

test("which statements read many rows, with their text left as text", async () => {
  const text = "SELECT <b>\u001b[2J</b>";
  const [many] = await Promise.all([call("report", "db", 10, 5000, text), call("report", "db", 10, 999)]);
  const query = '{ name =~ "SEL.*" && span.db.response.returned_rows > 1000 } | select(span.db.query.text)';
  await ask(query);
  await shows(".matched a", "span.db.response.returned_rows=5000");
  await shows(".matched a", "SELECT <b>");
  assert.deepEqual(await listed(), [many]);

  assert.match(command(query), /db SELECT on host-1 {2}span.db.query.text="SELECT <b>\\u001b.*rows=5000\n$/);
  const { traces } = JSON.parse(command("--attribute", "db.response.returned_rows>1000", "--json"));
  assert.deepEqual(
    traces.map((trace) => trace.trace_id),
    [many],
  );
  assert.match(command('{ resource.service.name = "report" } >> {}', "--spans", "1"), /and {2}2 more matching spans/);
});

test("a query that cannot be run is explained", async () => {
  await ask("{} | rate()");
  await shows(".warning", "at character 6: rate() is not supported");
  const { status, stderr } = spawnSync(PROGRAM, ["search", "{ status = 'error' }", "--dir", dir], { encoding: "utf8" });
  assert.notEqual(status, 0);
  assert.match(stderr, /at character 12: write a string in double quotes/);
});
