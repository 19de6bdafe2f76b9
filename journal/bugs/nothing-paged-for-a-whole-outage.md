# Nothing paged when every coordinator or store node was down

**Found by** a tester of the operator's tools, with `promtool` on real scrapes.

**How it showed.** With every coordinator dead and 50 failures waiting, and then every store node too, only a ticket fired in 20 minutes.

**Cause.** The page for that case reads a metric of the agents, whose HTTP port is on loopback as `init` leaves it. The other pages need a running coordinator or store node.

**Fix.** `BacktrailTierDown` pages when no node of either kind can be scraped for three minutes.

**Test.** "a tier that is all down pages though no agent is scraped", in `deploy/prometheus/alerts.test.yml`, failed without the rule.
