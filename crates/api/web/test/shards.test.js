// A search while only some shards can be reached.

import assert from "node:assert/strict";
import { test } from "node:test";

import { api, named, page, quote, shows, startCluster, stored } from "./harness.js";

startCluster("--demo", "--stores", "5");

test("a search says that shards are out of reach, and shows the traces of the others", async () => {
  const ids = await Promise.all(Array.from({ length: 40 }, () => quote("atlantis")));
  await Promise.all(ids.map(stored));
  // With every replica of one shard gone, that shard is out of reach, and one with both survivors has its quorum.
  const { groups, stores } = await api("cluster");
  const shards = groups.filter((group) => group.shard !== null).map((group) => group.nodes);
  const survivors = (lost) => stores.filter((store) => !lost.includes(store.address));
  const left = (lost) => shards.filter((nodes) => survivors(lost).every((store) => nodes.includes(store.address)));
  // A single shard may have none of the traces.
  const [lost] = shards.toSorted((one, other) => left(other).length - left(one).length);
  for (const store of stores) if (lost.includes(store.address)) process.kill(named(store.name).pid, "SIGKILL");

  const survivor = named(survivors(lost)[0].name).http;
  await page.goto(`${survivor}/?class=error`);
  await shows(".newest .warning", /Traces are missing here: \d+ shards? could not be reached/);
  await shows(".panel:has(.example) .warning", "Traces are missing here");
  await shows(".newest td", "gateway");
  await page.goto(`${survivor}/?service=nobody`);
  await shows(".warning", "Traces are missing here");
  assert.equal(await page.getByText("Nothing that matches was flagged").count(), 0);
});
