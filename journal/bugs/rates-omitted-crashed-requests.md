# The rates omitted the requests of a process that died

**Found by** a tester of the answers.

**How it showed.** A process was killed while it served 50 requests. All were stored as errors, and the rates had none of them and said `complete`.

**Cause.** Only a visit's own span was counted, and a dead process never writes one.

**Fix.** A death counts each open visit as a failed request, unless it is late work or its own span has come. If a visit's beginning is lost, its end may have been, or its trace is too large to read through, the interval is marked as not whole.

**Two traps.** Counting every `crash` trigger would count twice a request that had been answered, and whose visit a background span kept open. And a visit may begin as `GET` and get its route later, so its first name would leave the route's point short and complete. A name that no counted request has had therefore goes among the other operations, which marks each operation's point as `unattributed`.

**Test.** `the_requests_that_a_dead_process_was_serving_count_as_failed` and `a_death_that_leaves_a_visit_unexplained_leaves_its_interval_not_whole`.

**Still open.** A later tester showed that a death after the response, as in a background task, fires `crash` and counts as no failure.
