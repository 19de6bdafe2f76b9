// The page while the store is in trouble. Each test leaves the cluster as it found it, but for the last.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  NO_EXPORT_DELAY,
  api,
  knownIssue,
  named,
  page,
  restart,
  shows,
  site,
  startCluster,
  trigger,
  until,
} from "./harness.js";

startCluster("--hosts", "2", ...NO_EXPORT_DELAY);

test("the page soon says that its store node is paused, and that it is back", async (context) => {
  await page.goto(site);
  await shows("#health", "2 hosts up");
  const { pid } = named("store-0");
  process.kill(pid, "SIGSTOP");
  context.after(() => process.kill(pid, "SIGCONT"));
  // A request that times out would say so too, after 30 s.
  await page.getByText("so this page is stale").waitFor({ timeout: 20_000 });
  process.kill(pid, "SIGCONT");
  await page.getByText("so this page is stale").waitFor({ state: "hidden" });
});

test("the header still shows refusals after its store node restarts", async () => {
  await until(async () => (await api("ledger/history")).samples.length > 0 && (await api("fleet")).hosts);
  await trigger("abc123");
  await page.goto(site);
  await shows("#health", "1 refused");
  await page.goto("about:blank");
  const [first] = (await api("ledger/history")).samples;
  await restart("store-0");
  await until(() =>
    api("ledger/history").then(
      ({ samples }) => samples?.length > 0,
      () => false,
    ),
  );
  await page.goto(site);
  await shows("#health", "1 refused before");
  const { samples } = await api("ledger/history");
  knownIssue("a_restarted_store_node_can_date_earlier_refusals", samples[0].time === first.time);
});

test("without a quorum the fleet view says that it is stale, and calls no host up", async () => {
  await page.goto(`${site}/fleet`);
  await shows("tr:has(.badge[data-kind=up])", "host-1");
  for (const name of ["store-1", "store-2", "host-1"]) process.kill(named(name).pid, "SIGKILL");
  await shows(".warning", /are stale: they are from \d\d:\d\d:\d\d/);
  await shows("tr:has(.badge[data-kind=unknown])", "host-1");
  assert.equal(await page.locator("main").getByText("Hosts up").count(), 0);
});
