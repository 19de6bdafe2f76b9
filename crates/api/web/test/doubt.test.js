// What the page and the command line say of an unverified trace, beside hosts that are dead.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import {
  NO_EXPORT_DELAY,
  PROGRAM,
  dir,
  named,
  page,
  sendChain,
  shows,
  site,
  startCluster,
  stored,
  until,
} from "./harness.js";

startCluster("--coordinators", "1", "--stores", "1", ...NO_EXPORT_DELAY);

const BILLING = "<i>billing</i>";
const ORDER = { service: "shop", name: "order", kind: 2, error: "no" };
const CHARGE = { service: "shop", name: "charge", kind: 3, attributes: { "peer.service": BILLING } };
const command = (...words) => execFileSync(PROGRAM, [...words, "--dir", dir], { encoding: "utf8" });

test("a trace says whether its own calls are accounted for, and bystanders get one line", async () => {
  await stored(await sendChain([{ ...ORDER, service: BILLING }], Date.now(), "host-2"));
  for (const host of ["host-2", "host-3", "host-4"]) process.kill(named(host).pid, "SIGKILL");
  // A busy machine may seal a trace before the coordinator has seen the deaths, or before a first export is due.
  const beside = (spans) =>
    until(async () => {
      const { trace_id: id, gaps } = await stored(await sendChain(spans));
      return String([...new Set(gaps.map((gap) => gap.host))].sort()) === "host-1,host-2,host-3,host-4" && id;
    });
  const [remote, near] = [await beside([ORDER]), await beside([ORDER, CHARGE])];

  await page.goto(`${site}/trace/${remote}`);
  await shows("h1", "all known calls accounted for");
  await shows(".bystanders summary", "Further spans not ruled out on host-1, host-2, host-3, host-4");
  await shows(".row", "order");
  assert.equal(await page.locator(".row.gap, [data-kind=gap], [data-kind=near]").count(), 0);
  await page.locator(".bystanders summary").click();
  await shows(".bystanders li", /host-1.*stock OpenTelemetry SDK/);
  assert.match(command("trace", remote), /all known calls accounted for\n[^]*\nFurther .* on host-1 .*\n$/);

  await page.goto(`${site}/trace/${near}`);
  await shows("h1", `may lack ${BILLING}`);
  await shows(".findings [data-kind=near]", `${BILLING} on host-2`);
  await shows(".row.gap[aria-level='3']", "host-2");
  await shows(".bystanders summary", /ruled out on host-1(?!.*host-2)/);
  assert.ok(command("trace", near).includes(`[may lack] ${BILLING}, called by shop, on host-2\n`));

  await page.goto(site);
  await page.getByLabel("Doubt").selectOption("near");
  await page.waitForURL(/doubt=near/);
  await shows(".newest tr", near);
  assert.equal(await page.getByText(remote).count(), 0);
  const listed = command("search", "--doubt", "remote");
  assert.ok(listed.includes(remote) && !listed.includes(near), listed);
});
