# After the upgrade from 0.5.0, its last traces stayed `complete` for a minute

**Symptom.** The upgrade empties the pools. Traces that 0.5.0 had sealed in its last minute got their gaps for those pools only 50 to 70 s later.

**Cause.** An heir rules on a loss at once, but a ruling names seals by their batch, and 0.5.0 filed none. Such seals were judged again only at the last look, when their watch ended.
Closed traces under `--all-calls-direct` had the same delay after a coordinator's death.

**Fix.** The heir hands those seals over as soon as it learns of a loss. One verdict takes in all earlier losses, so 2,000 emptied pools do not make 2,000 verdicts.

**What is left.** Each such trace is read and judged by itself, at up to 2,000 a second. After an upgrade in a storm, the last of them still waits for its turn.

Test: `an_heir_judges_a_seal_that_no_ruling_can_name_as_soon_as_it_learns_of_each_loss`.
