# A shared case made its request before the new ring was in use

**How it showed.** `test_a_spool_that_is_harmed_is_replaced[rust-emptied]` failed once on a busy machine: its failed request was never stored.

**Cause.** The fault was the test's. It took the new ring's name in the folder for the end of the replacement, but the SDK names the file first and moves its writers next. A record written between the two goes to the emptied ring, which the SDK reports as a loss.
With a pause of 0.7 s after each `rename`, the case failed in Rust and in Python.

**Fix.** The test waits until the new ring lists the request that is still open. With the same pause it passes in every language.
