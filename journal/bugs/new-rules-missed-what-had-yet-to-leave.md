# New rules missed what had yet to leave

**Found by** a tester. Triggers that waited on a host kept a newly hidden value in their names and labels. And `rules --set` exited with 0 on "0 of 0 hosts" beside ready hosts, and also when no host had the rules.

**Causes.** Waiting triggers were redacted again only on a host that had never had the fleet's rules. A returning host made its offers as its link came up, one round trip before the rules arrived. The command asked the store at once, before any coordinator had named a new host, and ignored the answer.

**Fix.** Every change of the redactor redacts the waiting triggers again, also at a start. That had to become idempotent, or each restart would have made an alias of an alias. A new link's offers wait for its `Welcome`, for at most 300 ms, so that a coordinator which hangs there is still found silent in time.
The command first waits for five syncs' time. It fails while a host that is not silent lacks the rules, or while all do.

**Cost.** A trigger with no span, such as an open request's, loses its label and gets an alias if it waits through a change of rules, or through a restart under rules that list keys. `--set` takes at least a second.

**Left.** A host that only coordinators without the store know is in no count.

**Tests.** `a_trigger_that_waits_leaves_under_the_rules_that_are_in_force_by_then`, `a_host_that_returns_offers_nothing_before_the_rules_that_come_with_its_welcome`, `setting_rules_succeeds_only_once_every_live_host_has_them`.
