# The manual's backup script waited for ever after the first node

**Found by** a tester of the operator's tools, who ran the line from the manual on a node that `init` had set up for a real address.

**Cause.** Such a node listens on every address, and then speaks only HTTPS, also to 127.0.0.1. The script asked `/ready` over plain HTTP, as works in the project's
own clusters, which are all on loopback. A sentence in the security page read as if that were right.

**Fix.** The script uses HTTPS, and the sentence says which nodes speak plain HTTP. Only the manual changed.

**Test.** `the_manuals_wait_for_a_node_ends_on_one_that_listens_beyond_loopback` runs the manual's own line.
