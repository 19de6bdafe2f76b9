# A renamed host's old name stays in every trace (open)

**Found by** a tester of the operator's tools.

**Cause.** To the fleet the old name is a host that has gone silent, and may still be serving.

**Fix.** None. Only the new agent could say that it is the same machine, and only if it found the old pool, which a rename by reboot does not leave. A copied image would find one too, and would then remove a live host
that is merely cut off, which gives a false `complete`. The pool's progress files would tell a copied folder, but not a clone of a running machine. A host's certificate also lets it speak for its own name alone. So the gap stays until an operator runs `backtrail remove-host`. No attempt was made.

**Test.** `known_issue_a_renamed_host_leaves_its_old_name_behind`.
