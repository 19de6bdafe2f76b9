// A trace that is shown before it is stored.

import assert from "node:assert/strict";
import { test } from "node:test";

import { api, page, quote, shows, site, startCluster, stored, until } from "./harness.js";

startCluster("--demo", "--coordinators", "1", "--stores", "1");

/** A real draft and a search that lists it. The tests replay them, since a busy machine may outlast a draft. */
const capture = () =>
  until(async () => {
    const id = await quote("atlantis");
    const draft = await until(() => api(`traces/${id}/outline?draft=true`).then((trace) => trace.spans && trace));
    const found = await api("traces?draft=true&class=error");
    const isListed = found.traces?.some((trace) => trace.trace_id === id && trace.settling);
    const [first, same] = [await stored(id), ["span_count", "trigger_count"]];
    const isKept = first.revision === 1 && first.complete && draft.doubt === "remote";
    return (
      draft.settling && isListed && isKept && same.every((key) => first[key] === draft[key]) && { id, draft, found }
    );
  });
let captured;

/** Gives this answer to the requests that ask for drafts, until the routes are removed. */
const replay = (path, json) =>
  page.route(
    (url) => url.pathname.endsWith(path) && url.searchParams.get("draft") === "true",
    (route) => route.fulfill({ json, status: json.state ? 404 : 200 }),
  );

test("a draft is listed and shown, and becomes revision 1 without losing the reader's place", async () => {
  const { id, draft, found } = (captured ??= await capture());
  await replay("/traces", found);
  await replay("/outline", draft);
  await page.goto(site);
  await page.locator(".newest tr", { hasText: id }).filter({ hasText: "settling" }).getByText(id).click();
  await shows("h1", "settling");
  await shows(".facts", "not stored yet");
  await shows(".details", "no tariff table for atlantis");
  await page.getByLabel("Find a span").fill("tariff");

  await page.unrouteAll({ behavior: "ignoreErrors" });
  await shows("h1", "complete");
  await shows(".facts", "revision 1 of");
  assert.equal(await page.locator("[data-kind=settling], .bystanders").count(), 0);
  assert.equal(await page.getByLabel("Find a span").inputValue(), "tariff");
});

test("a draft that lacked spans is drawn again, and one that is not stored after all says so", async () => {
  const { id, draft } = (captured ??= await capture());
  await replay("/outline", { ...draft, spans: draft.spans.slice(0, 1), span_count: 1 });
  await page.goto(`${site}/trace/${id}`);
  await shows(".facts", "1 span");
  await replay("/outline", { state: "refused" });
  await page.getByText("The trace is not stored: refused.").waitFor();

  await page.unrouteAll({ behavior: "ignoreErrors" });
  await shows(".facts", `${draft.span_count} spans`);
  await page.locator(".row").nth(1).waitFor();
  assert.equal(await page.getByText(/settling|not stored/).count(), 0);
});
