# An agent forgot a stock SDK that was still running

**Found by** a tester of the core, in three shapes.

**How it showed.** Each time a call went to a stock SDK, and three of three traces were `complete` without the callee.

- The same service also ran on the plug-in, and the stock instance had been idle for ten minutes.
- The agent had a new pool, and the stock SDK had been idle for ten minutes.
- The agent had a new pool, and another stock service, whose routes were declared, had exported since.

**Cause.** The agent ended its doubt once every stock service's name also had a process that keeps counts. A name says nothing about a process,
and a new pool knew no names, so the test passed on an empty list. For the same reason the first declared service to export cleared the host.

**Fix.** The doubt lasts a week from the last export, as the manual says. A new pool that hears of earlier exporters keeps a source that stands
for their names, which no route matches, for a week. So does a full table that evicts the last source of a service. Being a source, it is in
the pool's journal without a new format.

**Tests.** `an_idle_exporter_is_announced_for_a_week_though_its_service_also_keeps_counts`, which replaces a test that asserted the bug,
`a_new_pool_doubts_the_old_ones_exporters_for_a_week_whatever_else_exports` and `an_exporter_whose_source_made_room_is_still_doubted`.

**Cost.** After a service moves from a stock SDK to a plug-in, its host stays in doubt for a week, where it was ten minutes. After a new pool,
routes do not clear a host for a week. Carrying the names to the new pool would end the second cost.
