// What a slow trace waited for and how it differs from a usual one, on the page and with the command; and the metrics.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import {
  NO_EXPORT_DELAY,
  PROGRAM,
  api,
  dir,
  named,
  page,
  sendChain,
  shows,
  site,
  startCluster,
  stored,
  trigger,
  until,
} from "./harness.js";

startCluster("--hosts", "2", "--stores", "1", "--store-flags=--baseline-every 5s", ...NO_EXPORT_DELAY);

const command = (...words) => execFileSync(PROGRAM, [...words, "--dir", dir], { encoding: "utf8" });
const metrics = async (name) => (await fetch(`${named(name).http}/metrics`)).text();
const DATABASE = "postgresql tariffs at db-1:5432";

/** A request to the service, which waits so long for its database. */
function request(service, ms) {
  const end = Date.now();
  const lasting = (took) => ({ startTimeUnixNano: `${end - took}000000`, endTimeUnixNano: `${end}000000` });
  const attributes = {
    "db.system.name": "postgresql",
    "db.namespace": "tariffs",
    "server.address": "db-1",
    "server.port": "5432",
  };
  return sendChain([
    { service, name: "GET /rates", kind: 2, otlp: lasting(ms + 2) },
    { service, name: "SELECT", kind: 3, attributes, otlp: lasting(ms) },
  ]);
}

test("a slow trace's cause names the database that it waited for", async () => {
  const id = await trigger(await request("waiting", 900));
  await stored(id);
  await page.goto(`${site}/?service=waiting`);
  await shows(".newest .cause", `waited for ${DATABASE}`);
  await shows("tr:has(.example) .cause", `newest waited for ${DATABASE}`);
  await page.goto(`${site}/trace/${id}`);
  await shows(".findings", DATABASE);

  assert.ok(command("trace", id).includes(`Cause: waiting SELECT: waited for ${DATABASE}`));
  assert.ok(command("search", "--service", "waiting", "--kinds").includes(`the newest waited for ${DATABASE}`));
  assert.ok(command("search", "--service", "waiting", "--by", "dependency").includes(DATABASE));
});

test("a slow trace opens beside a usual one from the standing baseline", async () => {
  await request("rates", 10);
  await until(async () => (await api("traces?service=rates&rule=baseline:standing")).traces.length > 0);
  const id = await trigger(await request("rates", 900));
  await stored(id);
  await page.goto(`${site}/trace/${id}`);
  await page.getByRole("link", { name: "beside a usual one" }).click();
  await shows(".note", "the median of 1 baseline");
  const [entry, statement] = await page.locator(".comparison tbody tr").allTextContents();
  assert.match(entry, /^rates GET \/rates 902 ms 12 ms$/);
  assert.match(statement, /rates SELECT.*db-1:5432slower 900 ms 10 ms$/);

  const [, , , , ...steps] = command("trace", id, "--compare").trimEnd().split("\n");
  assert.deepEqual(
    steps.map((line) => line.replace(/ +/g, " ")),
    ["902 ms 12.0 ms rates GET /rates", `900 ms 10.0 ms slower rates SELECT → ${DATABASE}`],
  );
});

test("with no usual trace, the page and the command say how to get one", async () => {
  const id = await trigger(await request("lonely", 900));
  await stored(id);
  await page.goto(`${site}/trace/${id}?compare`);
  await page.getByRole("button", { name: "Take some from the hosts" }).click();
  await shows(".warning", "no healthy request");
  assert.throws(() => execFileSync(PROGRAM, ["trace", id, "--compare", "--dir", dir], { stdio: "pipe" }), /--baseline/);
});

test("a kind of failure gets a metric, and every metric on the dashboards is served", async () => {
  await sendChain([{ service: "tax", name: 'GET "/"', kind: 2, error: "broken" }]);
  const series = /failure_kind_traces{error="broken",kind="\w{16}",operation="GET \\"\/\\"",service="tax"} 1\n/;
  await until(async () => series.test(await metrics("store-0")));
  const read = (name) => JSON.parse(readFileSync(new URL(`../../../../deploy/grafana/${name}.json`, import.meta.url)));
  const used = JSON.stringify(["health", "rates"].map(read)).match(/backtrail_\w+/g);
  assert.ok(used.length > 20);
  await until(async () => (await metrics("store-0")).includes("fleet_request_p99_seconds{"));
  const served = (await Promise.all(["store-0", "coordinator-0", "host-1"].map(metrics))).join("");
  assert.deepEqual(
    used.filter((name) => !new RegExp(`^${name}[{ ]`, "m").test(served)),
    [],
  );
});
