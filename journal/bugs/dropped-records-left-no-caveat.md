# Requests that a full ring kept from their rules read `unknown` with no caveat

**Found by** a tester of the core.

**How it showed.** A ring filled during a restart of its agent. 40 requests that met an error or a duration rule read `unknown`, and nothing said that a trigger might be missing.

**Cause.** The SDK fires only `failed` for a span that it drops. Rules run in the agent, which never saw those spans. Their count reached the store, but no read used it.

**Fix.** When a host's count of dropped records rises, the time since its last status becomes a stretch under `unreported`. A pool keeps four, and joins its oldest. Nobody can know which rules would have fired, so the ledger's counts do not change.

**Test.** `the_time_in_which_a_host_dropped_records_is_a_blind_spot`.
