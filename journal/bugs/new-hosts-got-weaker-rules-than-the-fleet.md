# New hosts got weaker rules than the fleet

**Found by** a tester of the operator's tools, in two ways. After a restore of a backup from before `rules --set`, a new host stored the hidden value. So did a host of 0.7.0 that joined after the upgrade.

**Causes.** A coordinator gave a new host the store's rules, though other hosts had later ones. And it took spans from an agent that knows no rules.

**Fix.** A new host goes on waiting while any host of the fleet has shown later rules than the store, which ends when the rules are set again. The first fix counted only hosts with a link, and its tester ended the wait by restarting the one older agent. This release refuses 0.7.0, as each refuses all but the one before it.

**What was rejected.** Hosts could hand their rules back, with no operator. But then any host could set the fleet's rules.

**Cost.** After such a restore, a new host's triggers stay pending until someone sets the rules. `backtrail status` already asks for that.

**Left.** A new host that reaches a restarted coordinator before any other host does still gets the store's rules.

**Tests.** `a_new_host_is_not_given_a_restored_stores_rules_while_another_host_has_later_ones`, `this_program_speaks_with_0_8_0_and_refuses_0_7_0`.
