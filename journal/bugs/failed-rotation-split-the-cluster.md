# A failed rotation split the cluster

**Found by** the tester of the operator's tools. `init --rotate-authority` failed on a typo in a node's settings. Run again, it said to retire the former authority first. After that, no new folder trusted the authority that the hosts had, and 0 of 20 failures were stored.

**Cause.** `init` changes the authority before it writes any folder, and nothing recorded that the writing had failed.

**Fix.** A file in `authority/` marks a rotation until every folder is written. Meanwhile `--rotate-authority` goes on with it, and `--retire-authority` is refused. Reading all settings first would have covered typos, but not a full disk or Ctrl-C.
The message for a rotation that is really under way now names the steps before retiring.

**Test.** `a_rotation_that_failed_goes_on_when_it_is_run_again_and_cannot_be_retired`.
