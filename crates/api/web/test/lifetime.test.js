// Keeping and deleting traces, in a store with a bucket.

import assert from "node:assert/strict";
import { test } from "node:test";

import { NO_EXPORT_DELAY, api, dir, page, sendChain, shows, site, startCluster, stored } from "./harness.js";

const bucket = `--store-flags=--bucket file://${dir}/bucket`;
startCluster("--hosts", "2", "--coordinators", "1", "--stores", "1", bucket, ...NO_EXPORT_DELAY);

async function failure(service) {
  const id = await sendChain([{ service, name: "pay", kind: 2, error: "declined" }]);
  await stored(id);
  return id;
}

const press = (name) => page.getByRole("button", { name, exact: true }).click();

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
  page.once("dialog", (dialog) => dialog.dismiss());
  await press("Delete all matches");
  assert.deepEqual(await states(), [undefined, undefined, undefined]);
  page.once("dialog", (dialog) => dialog.accept());
  await press("Delete all matches");
  await shows(".deletion", "Deleted 2 traces.");
  assert.deepEqual(await states(), ["deleted", "deleted", undefined]);
});
