# With the first store node hung, `backtrail trace` took 88 s

**Found by** a tester of the operator's tools.

**Cause.** Each request began again at the first address and waited 8 s for it, and the command makes one request for each failed span.

**Fix.** The client asks the node that answered last. A hung node now costs a command one wait.

**Test.** `a_command_asks_a_store_node_that_has_failed_it_only_once`.
