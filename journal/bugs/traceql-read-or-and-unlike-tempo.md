# TraceQL read `a || b && c` unlike Tempo

**Found by** a tester, in Tempo's grammar. A saved query also listed requests that had not failed.

**Cause.** Tempo gives both operators one level. Backtrail bound `&&` more tightly.

**Fix.** `&&` after `||` is refused without brackets. `a && b || c` means the same either way, and stays. Taking Tempo's order would have silently changed the queries that followed Backtrail's manual. A query also travels as its text, so old and new nodes would have read it differently during an upgrade.

**Test.** `a_mistake_is_explained_at_its_place`.
