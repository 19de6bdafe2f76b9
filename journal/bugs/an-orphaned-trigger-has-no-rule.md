# An orphaned trigger has no rule

**Found by** the tester who checks clients' histories. 0.6.0 has it too.

**How it shows.** A trigger's agent stops, and its coordinator is killed during the wait for a first export. A callee's pin stores the trace, with an empty rule. `rule=failed` misses it, and a sampled request has the class `slow`.

**Cause.** An ask carries the trigger without its cause, so only those two nodes knew the rule.

**Fix.** A trigger carries its rule in two bytes, in every ask and in every pin in the pool's journal: a built-in rule's number, or a hash that the offering agent looks up in its own rules.
It could wait no longer, since an orphaned `aborted` would have read as an error.

| Option | Verdict |
| --- | --- |
| The rule's name | Rejected. It costs its length on each host of each trace, and a pin has a fixed width. |
| Some bits of the trigger's kind | Rejected. An older agent's kinds are random, so some would read as a wrong rule. |

**What is left.** A name that an application chose for its own trigger is in no agent's rules, and neither is the threshold of a sampled request that was also slow. Such a trigger keeps its right class, and gets its rule when its host returns.

**Tests.** `a_trigger_keeps_its_rule_when_its_host_and_its_coordinator_die`, `an_orphan_has_its_triggers_rule_from_the_rules_file_even_after_a_restart`.
