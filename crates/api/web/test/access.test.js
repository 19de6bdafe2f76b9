// A trace past its retention, and the page behind a token and TLS.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import {
  X_IS_NEVER_SLOW,
  api,
  browser,
  dir,
  named,
  page,
  quote,
  restart,
  rules,
  shows,
  site,
  startCluster,
  stored,
  until,
} from "./harness.js";

startCluster("--demo", "--tls", "--stores", "1", "--store-flags=--retention 10s", ...rules(X_IS_NEVER_SLOW));

test("an expired trace says so, and is no longer listed", async () => {
  const id = await quote("atlantis");
  await stored(id);
  await until(async () => (await api(`traces/${id}`)).state === "expired");
  await page.goto(`${site}/trace/${id}`);
  await shows("h1", "Expired");
  await stored(await quote("atlantis"));
  await page.goto(`${site}/?class=error`);
  await shows("h2", /Newest traces|No traces/);
  assert.equal(await page.getByText(id).count(), 0);
});

const tokenIn = (file) => readFileSync(`${dir}/tls/${file}`, "utf8");

test("a reader sees traces, and is told which token a trigger needs", async (context) => {
  const tab = await browser.newPage({ httpCredentials: { username: "me", password: tokenIn("reader/read.token") } });
  context.after(() => tab.close());
  tab.setDefaultTimeout(60_000);
  await tab.goto(`${site}/sign-in`);
  await tab.locator("h2", { hasText: /Newest traces|No traces/ }).waitFor();
  await tab.goto(`${site}/trace/${await quote("x")}`);
  await tab.getByText("Trigger it now").click();
  await tab.locator(".absent", { hasText: /only reads.*api\.token.*backtrail trigger/ }).waitFor();
  await tab.goto(`${site}/?service=rates`);
  await tab.getByText("Search the hosts").click();
  await tab.locator(".keep", { hasText: /only reads.*api\.token.*backtrail trigger/ }).waitFor();
  const headers = { authorization: `Bearer ${tokenIn("reader/read.token").trim()}` };
  assert.equal((await fetch(`${site}/api/v1/alerts`, { method: "POST", headers, body: "{}" })).status, 403);
});

test("over TLS the token signs in, and a wrong one does not", async (context) => {
  const [{ command }, { port }, token] = [named("store-0"), new URL(site), tokenIn("oncall/api.token")];
  // A node serves HTTPS only where it listens off loopback.
  const http = command.findIndex((word) => word.endsWith(`127.0.0.1:${port}`));
  command[http] = command[http].replace("127.0.0.1", "0.0.0.0");
  await restart("store-0");

  const secure = `https://127.0.0.1:${port}`;
  const signIn = async (password) => {
    const tab = await browser.newPage({ ignoreHTTPSErrors: true, httpCredentials: { username: "me", password } });
    context.after(() => tab.close());
    tab.setDefaultTimeout(60_000);
    return tab;
  };
  const [stranger, user] = [await signIn("wrong"), await signIn(token)];
  await until(() =>
    user.request.get(`${secure}/ready`).then(
      (answer) => answer.ok(),
      () => false,
    ),
  );
  assert.equal((await stranger.goto(secure)).status(), 401);
  assert.match(await stranger.textContent("body"), /token is missing or wrong.*reader\/read\.token/s);

  await user.goto(`${secure}/trace/${await quote("x")}`);
  await user.getByText("Trigger it now").click();
  await user.locator(".findings", { hasText: "manual" }).waitFor();

  const reader = await signIn(tokenIn("reader/read.token"));
  await reader.goto(`${secure}/sign-in`);
  await reader.locator("h2", { hasText: /Newest traces|No traces/ }).waitFor();
  await reader.goto(`${secure}/?service=rates`);
  await reader.getByText("Search the hosts").click();
  await reader.locator(".keep", { hasText: "only reads" }).waitFor();
});
