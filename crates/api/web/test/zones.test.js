// Whether each zone could be lost.

import { test } from "node:test";

import { named, page, shows, site, startCluster } from "./harness.js";

startCluster("--zones", "3", "--hosts", "1", "--coordinators", "1");

test("the fleet view says what the loss of each zone would cost", async () => {
  await page.goto(`${site}/fleet`);
  await shows("tr", /zone-0store-0no: no other zone has a coordinator/);
  await shows("tr", /zone-1store-1yes/);
  process.kill(named("store-2").pid, "SIGKILL");
  await shows("tr", /zone-1store-1no: 13 groups would stop storing/);
  await shows("tr", /zone-2store-2yes/);
});
