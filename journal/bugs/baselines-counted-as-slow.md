# A baseline's triggers counted as slow

**Symptom.** The ledger, the metrics and lookups gave them the class `slow`. Baselines are refused first, so they raised `BacktrailSlowRefused` while no slow request was lost.

**Fix.** The ledger leaves them out: an agent counts none, a seal names no such trigger as its cause, and the store counts none of the API's. Agents have two metrics for them, and a coordinator counts its refusals under `related`, whose rank they share.
A lookup of one that the API asked for says `refused` with the class `baseline`. Nobody knows the IDs that a rule sampled, so those refusals are not named.

**Not chosen.** A fourth class would change every stored ledger, account and refusal.

**Tests.** `the_ledger_counts_no_baseline_as_slow` and `a_baseline_rule_takes_only_healthy_requests_at_the_lowest_rank_and_is_shed_first`.
