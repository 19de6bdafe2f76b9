// Keeping and deleting traces, in a store with a bucket.

import assert from "node:assert/strict";
import { rmSync, writeFileSync } from "node:fs";
import { test } from "node:test";

import {
  NO_EXPORT_DELAY,
  alterAnswers,
  api,
  dir,
  knownIssue,
  page,
  sendChain,
  shows,
  site,
  startCluster,
  stored,
} from "./harness.js";

const bucket = `--store-flags=--bucket file://${dir}/bucket`;
startCluster("--hosts", "2", "--coordinators", "1", "--stores", "1", bucket, ...NO_EXPORT_DELAY);

async function failure(service) {
  const id = await sendChain([{ service, name: "pay", kind: 2, error: "declined" }]);
  await stored(id);
  return id;
}

const press = (name) => page.getByRole("button", { name, exact: true }).click();

/** Presses the button, and returns the question that it has answered. */
async function answerDeletion(answer) {
  const asking = page.waitForEvent("dialog").then((dialog) => dialog[answer]().then(() => dialog.message()));
  await press("Delete all matches");
  return asking;
}

test("a trace is kept, released and deleted from its page", async () => {
  const id = await failure("till");
  page.on("dialog", (dialog) => dialog.accept());
  await page.goto(`${site}/trace/${id}`);
  await shows(".lifetime", /^expires/);
  await press("Keep");
  await shows(".lifetime", /^kept/);
  assert.equal((await api(`traces/${id}`)).expires_at, null);
  await press("Release");
  await shows(".lifetime", /^expires/);
  await press("Delete");
  await shows("h1", "Deleted");
});

test("a search's matches are deleted only once the reader has agreed", async () => {
  const ids = await Promise.all(["leaky", "leaky", "tight"].map(failure));
  const states = () => Promise.all(ids.map(async (id) => (await api(`traces/${id}`)).state));
  await page.goto(`${site}/?service=leaky`);
  await shows(".newest", "leaky");
  await answerDeletion("dismiss");
  assert.deepEqual(await states(), [undefined, undefined, undefined]);
  await answerDeletion("accept");
  await shows(".deletion", "Deleted 2 traces.");
  assert.deepEqual(await states(), ["deleted", "deleted", undefined]);
});

test("a deletion says what it will take, and takes only what the screen shows", async () => {
  const [kept] = await Promise.all(["shown", "shown"].map(failure));
  await fetch(`${site}/api/v1/traces/${kept}/keep`, { method: "PUT" });
  await page.goto(`${site}/?kind=${(await stored(kept)).kind}&utm_source=chat`);
  await shows(".newest", "shown");
  await page.getByLabel("Live").uncheck();
  // It begins after the others have ended, and so would not be deleted even if a last refresh were under way.
  await page.route(/\/traces\?.*limit=400/, (route) => route.abort());
  const later = await sendChain([{ service: "shown", name: "pay", kind: 2, error: "declined" }], Date.now() + 200);
  await stored(later);
  await page.locator("[name=host]").fill("elsewhere");
  await press("Delete all matches");
  await shows(".deletion", "Search first");
  await page.locator("[name=host]").fill("");
  assert.match(
    await answerDeletion("accept"),
    /^Delete 2 traces for good, of which 1 is kept\?\s+cause: shown pay declined/,
  );
  await shows(".deletion", "Deleted 2 traces.");
  assert.equal((await api(`traces/${later}`)).state, undefined);
});

test("a deletion takes the traces that are still settling", async () => {
  const id = await failure("settling");
  // The store's search does not find a settling trace to delete.
  await alterAnswers(/\/traces\?/, (found) => ({
    ...found,
    traces: found.traces.map((it) => ({ ...it, settling: true })),
  }));
  await page.route(/\/traces\?/, (route) =>
    route.request().method() === "DELETE"
      ? route.fulfill({ json: { deleted: [], next: null, unreachable_shards: [] } })
      : route.fallback(),
  );
  await page.goto(`${site}/?service=settling`);
  await shows(".newest", "settling");
  await answerDeletion("accept");
  await shows(".deletion", "Deleted 1 trace.");
  assert.equal((await api(`traces/${id}`)).state, "deleted");
});

test("a query that tests nothing deletes nothing", async () => {
  const id = await failure("spared");
  await page.goto(`${site}/?q={true}`);
  await shows(".newest", "spared");
  await answerDeletion("accept");
  await shows(".deletion", "give a condition");
  assert.equal((await api(`traces/${id}`)).state, undefined);
});

test("a trace's controls say what became of a change", async () => {
  const id = await failure("changed");
  page.on("dialog", (dialog) => dialog.accept());
  await page.goto(`${site}/trace/${id}`);
  await page.route(/v1.*\/keep/, (route) => route.fulfill({ status: 503, json: { error: "no quorum" } }), { times: 1 });
  await press("Keep");
  await shows(".lifetime", "may or may not have been made");
  await press("Keep");
  await shows(".lifetime", /^kept/);
  await alterAnswers(/v1.*\/keep/, (answer) => ({ ...answer, expires_at: "2020-01-01T00:00:00Z" }));
  await press("Release");
  await shows(".lifetime", /^expired$/);
  await page.unrouteAll();
  await page.goto(`${site}/trace/${id}?again`);
  await shows(".lifetime", /^expires/);
  await fetch(`${site}/api/v1/traces/${id}`, { method: "DELETE" });
  await press("Keep");
  await shows("h1", "Deleted");
});

test("the page says where it has too little to go by", async () => {
  await fetch(`${site}/api/v1/traces/${await failure("scant")}/keep`, { method: "PUT" });
  await alterAnswers(/\/traces\?/, (found) => ({ ...found, expired_before: new Date().toJSON() }));
  await alterAnswers(/v1\/breakdown/, (found) => ({ ...found, usual_from: "baseline", usual_examined: 1 }));
  await alterAnswers(/v1\/fleet/, (fleet) => ({
    ...fleet,
    hosts: fleet.hosts.map((host) => ({ ...host, lost_pools: 1 })),
  }));
  await page.goto(`${site}/?service=scant`);
  await shows("main", "apart from those that someone has kept");
  await shows(".apart", "Too few healthy requests");
  await press("Search the hosts");
  await shows(".keep", "Earlier requests are gone");
});

// It leaves the cluster without its bucket, and so comes last.
test("the fleet view is served while the bucket is away", async () => {
  rmSync(`${dir}/bucket`, { recursive: true, force: true, maxRetries: 5 });
  writeFileSync(`${dir}/bucket`, "");
  await page.goto(`${site}/fleet`);
  await shows(".findings", /./);
  knownIssue("the_page_says_that_the_bucket_is_away", /bucket/i.test(await page.locator("body").innerText()));
});
