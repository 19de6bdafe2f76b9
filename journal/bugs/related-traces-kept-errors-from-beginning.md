# Related traces kept errors from beginning

**Found by** a tester of the history.

**How it showed.** One bystander was dead, and failed batches linked to traces that no host had. With `--max-traces 400`, errors of healthy hosts then took 51 s on an idle coordinator.

**Cause.** Each of those related traces waited a minute for the dead host, and never gave up its place. Every rank shared one bound on the traces that walk.

**Fix.** Related traces may fill only half of that bound, and errors may walk in a further quarter of `--max-traces`. The first try let errors pass `--max-traces` itself, which an existing test rightly forbade.

**Cost.** Half as many related traces can walk at once.

**Test.** `traces_whose_host_never_answers_keep_no_higher_rank_from_beginning`.
