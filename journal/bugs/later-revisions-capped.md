# Later revisions were capped at 512 a second for each shard

**Found by** a review of the code. It was not shown on a running cluster.

**Cause.** The task that batches reads of earlier revisions slept 125 ms after every batch, even with a full one waiting. When a crowd of
hosts comes back, their traces' revisions would queue behind that sleep.

**Fix.** It sleeps only when less than a batch waits. That sleep had also paced the retries of failed reads, so they now wait by themselves.
The queue has no bound of its own and needs none, since a collection has one read outstanding at most.

**Test.** `full_batches_do_not_wait`, on a paused clock.
